# One slow follower made its leader refuse writes

- **Found by:** the simulator, with `--profile single-fault --fault slow-link`
- **Symptom:** Behind one link with a delay of up to 2 s, commits waited for up to 11 s, in 3 of 81 seeds for over 5 s. They were
  refused with "writes wait for the snapshot of a replica".
- **Cause:** From a follower's third snapshot in a row, its leader refused rows until it had caught up. That was
  [meant to last](snapshot-loop.md) one transfer, but it lasts as long as the follower takes, and the quorum did not need it.
- **Fix:** The refusal is gone. From the second snapshot in a row, the leader keeps its archive however large it grows, as long as the
  disk has room. The follower then catches up from the archive if its link and disk are faster than the writes.
- **Cost:** A follower that is slower than the writes, or whose leader has no room for the writes of one transfer, lags until the
  writes slow down. `jovial status` does not count it as healthy meanwhile.
- **Test:** `accept_rows_until_a_follower_that_snapshots_overtake_has_caught_up` in `jovial-core`, which replaces the test that required
  the refusal, `keep_required_archive_that_outgrows_a_snapshot` and `commit_across_partitions_while_one_link_is_slow`.
