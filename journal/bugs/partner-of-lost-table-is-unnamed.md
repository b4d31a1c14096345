# The other table of a lost table's transaction was served unnamed

**Found by** the model `forced_recovery`, and shown by a tester of recoveries.

**Symptoms.** Two tables shared a commit. One moved, and its destination was rebuilt from a disk image that preceded the move. It was dropped, and the command named nothing.

**Cause.** The commit preceded the lost interval, and only the lost table knew which partitions it had shared commits with.

**Fix.** An origin records when it last deleted a copy for each destination. If that is in the destination's lost interval, every table of the cluster is refused.
The command also prints what the catalog has dropped. A record of commits by table would be exact, but grows without a bound.

**Cost.** Every table is also refused if the survivor failed between receiving a moved table and that deletion. Deletions before cluster version 7 left no record.

**Tests.** `refuse_every_table_if_the_only_copy_of_a_moved_one_may_be_lost`, and the simulator's profile `partial-recovery`.
