# A time that a source answered in advance showed its successor

- **Found by:** exploratory testing of views and of the Rust client
- **Symptom:** A source was read ahead of the present, and then re-created, restored or recovered. Once that time had passed, a read
  without a history version returned the new history.
- **Cause:** The gap that a replacement leaves ends at the present, and nothing recorded how far ahead the old source had been.
- **Fix:**
  - *A drop.* The partition reports the times above the drop that the source may have answered for, and the catalog logs them before the
    name is created again. Every later collection of the name refuses them without a history version. A leader that has served the
    source since its creation reports only what was read or held, and any other reports all up to the upper.
  - *A restore.* A backup saves that interval. A source that is ahead in the backup gets one from the backup to the restore, plus its lead.
  - *A forced recovery.* A source's gap extends past the recovery by the lead of its last surviving append.
- **Cost:** A successor of a closed source can need the history version at every given timestamp. The catalog keeps 26 bytes for each
  such name. Beyond 262,144 in one tenant it merges the older ones, which then apply to every name that the tenant reuses.
- **Tests:** `refuse_passed_time_that_replaced_source_answered_in_advance`, `answer_ahead_of_the_present_only_with_a_history_version` in `history_versions.rs`,
  `refuse_passed_time*` in `backup.rs`, `refuse_times_that_lost_append_of_leading_source_answered_in_advance`, and
  `compute_views_that_read_or_are_successors_of_sources_that_answered_in_advance`.

## A lead that only the lost history had

This stayed open in 0.5.0. [History identifiers](../history-identifiers.md) closed it, and replaced the fix above.

`refuse_passed_time_that_lost_append_answered_in_advance` was expected to fail, and now passes. A forced recovery, or a restore into a new cluster, can lose the
append that closed a source or raised its lead, or the catalog's record of a dropped one.

Take two runs that are equal up to the last surviving entry. In the first, a lost append closes the source, and a client reads it at a
future time `t`. In the second, nothing happens. After the recovery the store has the same state in both, and a read at `t` without a version is
the same request. So the store either answers in both runs, which is a second answer in the first, or refuses in both. `t` has no bound, and the lost
history may have created any name as a source. To be safe, the store would thus have to refuse every given timestamp of every collection, for
good, after any recovery or restore. The alternative is never to answer ahead of the present, so that no listen could report that a source is closed.
A caller that passes the history version is refused in the first run.
