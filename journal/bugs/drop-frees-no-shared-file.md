# On a full disk, a drop frees no file that has rows of another table (partly open)

**Found by** a tester of full disks.

**Symptoms.** Each commit wrote a 60 MiB table and a 6 MiB table of one partition, and another file took all free space. After the drop of
the large table, 68 of 68 MiB stayed, and writes stayed `overloaded`.

**Cause.** Only a file without a live run was deleted. The others needed a full merge, and so free space for all live rows of the partition.

**Fix.** On a nearly full disk where no full merge starts, the file with the most dropped bytes among those whose live rows fit is rewritten
alone. Each rewrite makes room for the next. With 8 MiB left free, the tester's case now frees 60 MiB, where it freed nothing.

**Still open.** A merge may take only half of the last free space, so nothing is freed if each shared file has more live rows than that. Without
a free byte, that is half of the ballast, about 0.6 MiB. So the tester's case, with under 1 MiB free, still fails.
A larger ballast would only move the limit. Punching holes in the dropped runs needs
no space, but the scrub and snapshots read whole files, so it changes both. It was not tried.

**Tests.** `rewrite_one_file_at_a_time_if_a_full_merge_does_not_fit`. `free_a_file_whose_live_rows_exceed_the_free_space` is expected to fail.
