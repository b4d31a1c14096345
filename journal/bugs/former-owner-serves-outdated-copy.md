# A former owner served an outdated copy, and so a partial transaction

- **Found by:** a tester of the operator's tools
- **Symptom:** A table moved from A to C, shared a transaction there, and moved back to A and on to D. A was rebuilt from a replaced voter, and D
  from one that had missed the import. The table returned to A, and was neither named nor refused, in 3 of 3 runs.
- **Cause:** As the former owner, A gave its copy the `move_count` of the last move, so the copy looked current when it returned.
- **Fix:** The copy is compared with that move before it takes the count. The [rule that needs no catalog](outdated-catalog-misses-move.md) covers the case too.
- **Cost:** The table is named while the outdated copy exists, even if its owner serves a current one.
- **Tests:** [The refusal of all that a recovery rebuilds](../forced-recovery.md) has replaced this rule.
  `refuse_every_collection_of_a_rebuilt_partition_until_it_is_accepted` and `prefer_the_former_owner_to_a_copy_from_before_a_move_back`.
