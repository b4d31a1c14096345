# `jovial status` omitted a partial table whose move was being undone

- **Found by** a tester of recoveries, once in 19.
- **Symptom.** Directly after `recover quorum` had named a table, the status was healthy and did not list it. That lasted for up to a second.
- **Cause.** The status skipped frozen copies. When a recovery loses an import, the only copy is frozen until its origin has applied the undone move.
- **Fix.** A partition also lists a frozen partial table whose destination has lost an interval since the freeze. The client removes duplicate names.
- **Cost.** None.
- **Not covered.** Only leaders list tables, so a table is missing while its partition changes its leader. So is one that was already frozen for
  a move between two intact partitions, until that move ends. `recover quorum` names both.
  `list_a_partial_table_that_moves_between_intact_partitions` shows the second case, and is expected to fail. The first has no test.
- **Test.** `list_a_frozen_partial_table_only_if_its_destination_has_lost_an_interval`.
