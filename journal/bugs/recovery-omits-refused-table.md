# `recover quorum`, `status` and `explain` misreported what a recovery refuses

- **Found by:** a tester of the fixes for recovery
- **Symptom:** In 3 of 8 runs, the command named no table, although one that had moved away and back was refused until `recover accept`.
  Otherwise it named that table several times. `jovial status` omitted every such table, and `jovial explain` blamed a move or creation
  for a suspended partition.
- **Cause:** The partition marks the table when it applies the catalog, and the command did not wait for that. The mark is a timestamp,
  which was in the lost intervals of other partitions too. No node reported refused tables. A suspended partition described its collections as absent.
- **Fix:** The command waits until every partition has applied the catalog, unless a group is lost for good. An outdated copy is listed with its
  own partition's interval alone. The status names the refused tables, and a suspended partition gives its reason in place of descriptions.
- **Cost:** After a forced recovery, each status visits the collections of the partitions that a node leads.
- **Test:** `name_a_table_once_whose_survivor_missed_its_move_and_return`, `list_a_partial_table_in_the_status_until_it_is_accepted`,
  `list_a_rebuilt_collection_with_the_interval_of_its_own_partition` and `explain_a_table_of_a_suspended_partition`. The omission is a race, which the first does not force.
