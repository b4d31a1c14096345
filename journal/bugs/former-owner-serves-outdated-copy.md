# A former owner served an outdated copy, and so a partial transaction

- **Found by:** a tester of the operator's tools
- **Symptom:** A table moved from A to C, shared a transaction there, and moved back to A and on to D. A was rebuilt from a replaced voter, and D
  from one that had missed the import. The table returned to A, and was neither named nor refused, in 3 of 3 runs.
- **Cause:** As the former owner, A gave its copy the `move_count` of the last move, so the copy looked current when it returned.
- **Fix:** The copy is compared with that move before it takes the count. The [rule that needs no catalog](outdated-catalog-misses-move.md) covers the case too.
- **Cost:** The table is named while the outdated copy exists, even if its owner serves a current one.
- **Test:** `refuse_the_copy_of_a_former_owner_that_missed_earlier_moves`
