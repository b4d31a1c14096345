# On a full disk, a drop freed no file that had rows of another table

**Found by** a tester of full disks.

**Symptoms.** Each commit wrote a 60 MiB table and a 6 MiB table of one partition, and another file took all free space. After the drop of
the large table, 68 of 68 MiB stayed, and writes stayed `overloaded`.

**Cause.** Only a file without a live run was deleted. The others needed a full merge, and so free space for all live rows of the partition.

**First fix.** On a nearly full disk where no full merge starts, the file with the most dropped bytes among those whose live rows fit is rewritten
alone. That freed the tester's case with 8 MiB left, but not with under 1 MiB. It stays for file systems without holes.

**Fix.** A nearly full node punches holes in the dropped runs, which needs no free space and moves no live byte. No stored format changes.

- The runs of one owner are adjacent, so the dropped ranges follow from a file's directory and the manifest's drops. A directory that does
  not prove this layout gives no range.
- A range is punched only once its drop is in the synced manifest, and no read, merge or snapshot from before the drop has the file.
- Only whole file system blocks go, so no block with a live byte is written. A file whose header has another salt is left alone.
- The scrub and both ends of a snapshot skip dropped ranges, punched or not. So a crash may keep any part of a hole. The receiver of a snapshot
  refuses it unless the manifest confirms that each range that it skipped is dropped.

**Cost.** A snapshot's chunks list their dropped ranges (wire version 4). Damage within dropped runs no longer makes a replica corrupt.
A snapshot still carries holes as zeros, until a merge has replaced the file.

**Tests.** `free_a_file_whose_live_rows_exceed_the_free_space`, `free_a_shared_file_after_a_power_failure_at_each_operation`, the rest of the
engine's `tests/shared_files.rs`, and `match_reference_model_with_holes`.
