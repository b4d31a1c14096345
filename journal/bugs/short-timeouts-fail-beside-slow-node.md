# With a very short timeout, one slow node delays commits for up to 7 s (open)

- **Found by:** the simulator, in CI
- **Symptom:** With a timeout of 300 ms, an admission limit of 16 and a log of 32 KiB, 20 of 179 seeds of `slow-network` had no commit of some client
  for 5 to 7 s. Nothing is lost or answered wrongly.
- **Cause:** Not traced. Ten of those seeds were repeated with one of the three settings each, and only the timeout exceeded 5 s alone.
  With none of them, the longest wait was 4.5 s.
- **Tests:** `commit_beside_a_slow_node_with_a_timeout_of_300_ms` is expected to fail. `commit_on_slow_networks_with_short_timeouts_and_low_limits` and
  `commit_while_one_node_has_low_bandwidth` run only with a seeded scheduler, since they would otherwise reach this stall or
  [the other](low-bandwidth-stall-exceeds-limit.md) at random. They should run in both builds once those are fixed.
