# On a full disk, a drop freed nothing while its partition had unflushed rows

**Found by** a tester of the operator's tools. A review found the case of another table's rows.

**Symptoms.** Another file took all free space within 10 s of a 2 MiB commit. The drop of a 60 MiB table succeeded, but its files stayed
and writes stayed `overloaded`. "a flush failed and will be retried" repeated every second.

**Cause.** Only a checkpoint deleted a dropped collection's files, and a checkpoint first writes the memtables, which did not fit in the
ballast. And no checkpoint with the drop was requested while an earlier one was pending.

**Fix.** A drop requests a checkpoint even then. On a nearly full disk, the flush first removes the dropped collections from the previous
checkpoint, which needs only a manifest. It gives them the highest since there, so a replica that restarts from that checkpoint, or
receives it as a snapshot, refuses their reads until its log repeats the drops. The ballast is spent only on a checkpoint that has a drop.

**Tests.** `free_the_space_of_a_dropped_table_whose_flush_has_failed`, `free_the_space_of_a_dropped_table_beside_unflushed_rows_of_another`
and `refuse_a_table_whose_files_were_deleted_before_the_checkpoint_of_its_drop`.
