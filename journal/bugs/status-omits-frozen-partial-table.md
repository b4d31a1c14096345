# `jovial status` omitted a partial table whose move was being undone

- **Found by** exploratory testing of recoveries, once in 19.
- **Symptom.** Directly after `recover quorum` had named a table, the status was healthy and did not list it. That lasted for up to a second.
- **Cause.** The status skipped frozen copies. When a recovery loses an import, the only copy is frozen until its origin has applied the undone move.
- **Fix.** A partition also lists a frozen partial table whose destination has lost an interval since the freeze. The client removes duplicate names.
- **Cost.** None.
- **Later fix.** A table was still missing during a move between intact partitions, and while its partition had no leader. Every replica now
  lists its collections, including each frozen copy with a shared commit, and the status takes the leader's list or else the most current one.
- **Tests.** `list_a_frozen_copy_only_if_its_destination_has_lost_an_interval`, `list_a_partial_table_that_moves_between_intact_partitions` and
  `list_a_partial_table_in_the_status_until_it_is_accepted`.
