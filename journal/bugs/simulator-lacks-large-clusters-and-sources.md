# The simulator lacked the conditions of several bugs, and three of its checks were loose

- **Found by** a review of the bugs that testers found in a release whose seeds all passed.
- **Symptom.** The seeds passed with a gateway that routed to a dead node for good. No source used offsets, was closed or was far ahead.
  The recovery profile did not run the history checker. One threshold had been kept while its seeds were tripled.
- **Cause.** A crashed node always returned within seconds, and a client could always use another gateway. The checker cannot judge a
  history in which acknowledged writes are lost.
- **Fix.** The profile `lost-node`, and three more ways to advance a source. After a forced recovery, new clients run beside the old ones,
  and their history, without the old clients' rows, goes to the checker. Reads at offsets are repeated with and without a version.
  Each test of a single fault needs 300 commits instead of 100, which in 24 seeds is the original rate. Power losses stop the cluster for
  most of a run, and give about 11 commits a seed, so that test runs 48 seeds.
- **Tests.** The planted bug `route-to-lost-node`, `commit_through_every_gateway_after_a_node_is_lost` and
  `refuse_history_that_forced_recovery_has_lost`.

With offsets, one seed failed the check that a writer is told only of requested reads. A listen from offset 5 had asked for a time above
a recovery's gap, so it did wait for the last offset, as the writer was told. The check now accepts that timestamp, only after such a listen and a forced recovery.

The checker compares a re-created name with its predecessor only for tables. The simulator now also repeats reads of a source's name
without a version. Before a replaced source refused the times that its predecessor had answered for in advance, that failed in seed 306 of `store`.
