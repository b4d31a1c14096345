# A restart replayed changes of savepoints for over 30 s

- **Found by** a tester of the limits.
- **Symptom.** After 4,000 changes of 2,048 savepoints with 512 tables each, a restart of all nodes served nothing for 27 to 41 s.
- **Cause.** Each change, and the aging before it, visited every savepoint. Checkpoints follow the log's bytes, so a restart spent that time again.
- **Fix.** `savepoint_table.rs` indexes the savepoints by collection and since, and by expiry. Aging advances one clock. A change now takes time
  in proportion to its own entry, so the bytes of the log bound the replay. The stored form and all results are unchanged.
- **Cost,** counted: about 30 bytes for each collection of each savepoint, or 30 MB at the limit, on the catalog's replicas.
- **Tests.** `test_change_savepoint_at_cost_independent_of_other_savepoints`, and `match_a_plain_map_across_changes_and_checkpoints` for the results.
- **The first test was too close to the noise,** and failed in CI with 0.21 s against a limit of 0.21. With 128 other savepoints, the fixed build took 1.2 to 1.8 times its baseline and the bug 5 times, against a limit of 2.
  It now has 384 and a limit of 4, which allows the same cost for each. The fixed build takes 1.8 times its baseline, and the bug 14 to 18.
