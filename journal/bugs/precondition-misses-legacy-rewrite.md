# A precondition missed a rewrite from before the upgrade

**Found by** a review of the fix of [precondition-misses-rewrite.md](precondition-misses-rewrite.md).

**Symptoms.** Under 0.4.0, a transaction retracted and inserted one row, and storage flushed it. After the upgrade, a precondition on that key
with an earlier read timestamp held.

**Cause.** The check reads the stored updates, and earlier releases stored nothing for a row whose diffs cancel.

**Fix.** Each table remembers its last write under an earlier release, also across moves. A precondition that reaches below it is a conflict.

**Cost.** That is so whichever keys the write had. The caller reads again once.

**Test.** `read_the_data_directory_and_the_backup_of_every_release`.
