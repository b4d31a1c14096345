# A group that needed a slow voter elected leaders without end

- **Found by:** a test of a slow gateway, whose cluster did not start
- **Symptom:** With a round trip of 700 ms to a voter that the quorum needed, as in a first election or with another voter down, each
  leader stepped down after 500 ms.
- **Cause:** A new leader required its first answers within the timeout that applies between two answers.
- **Fix:** It waits for the measured round trip in addition.
- **Test:** `elect_leader_whose_quorum_needs_a_slow_voter`.
