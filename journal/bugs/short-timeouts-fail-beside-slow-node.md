# With a very short timeout, one slow node fails commits for over 5 s

- **Found by:** the simulator, in CI
- **Symptom:** With a timeout of 300 ms, an admission limit of 16 and a log of 32 KiB, 20 of 179 seeds of `slow-network` had no commit of some client
  for 5 to 7 s. Nothing is lost or answered wrongly.
- **Cause:** A commit takes two or three of its leader's round trips, so it exceeds 300 ms from a round trip of about 120 ms. The leader stepped
  down only 2 s after its excess had passed 250 ms. In the three traced seeds the round trip rose slowly, and that took 6 s.
- **Fix:** The 2 s that rule out a burst now count from an excess of 125 ms, so a leader whose round trip rises slowly steps down at 250 ms.
  None of 200 seeds then reached 5 s. The longest wait was 4.87 s, so the tests with short timeouts still need a seeded scheduler.
- **Cost:** A leader with a steady excess of 125 to 250 ms steps down at the first burst above 250 ms. That made [leaders flap on links with jitter](leader-flaps-with-jitter.md).
- **Second cause:** The remaining 4.87 s had two parts. At a rise of 50 ms a second, commits exceeded 300 ms from a round trip of 115 ms and the
  leader left at 315 ms, which is 4 s, and the failover took 0.65 s more. And a transfer to the preferred leader that the slow links made fail
  restarted the 2 s for which a new leader is not judged.
- **Second fix:** Only the election starts those 2 s, and half the margin suffices for a round trip that has risen for 2 s without a break.
  Together they brought the longest wait of 200 seeds to 3.19 s. They were not measured apart.
- **Third fix:** A client now [leaves a gateway](../gateway-suspicion.md) whose service takes over 100 ms, so it commits to the other leaders' partitions meanwhile.
- **Fourth fix:** The margin is [25 ms](../slow-nodes.md), so a leader with a round trip of 240 ms steps down.
- **Tests:** `replace_leader_as_soon_as_its_rising_round_trip_passes_the_margin`, `replace_slow_leader_whose_transfer_has_failed` and `commit_beside_a_slow_node_with_a_timeout_of_300_ms`.
  `commit_beside_a_leader_below_the_slow_margin_with_a_timeout_of_300_ms` tests the last two fixes.
