# A move delays a staged commit for just over 5 s (open)

- **Found by:** the simulator, with `slow-network` and moves
- **Symptom:** In 30 seeds, two staged commits took 4.7 and 5.03 s, and all others under 2.8 s. Nothing is lost or answered wrongly.
- **Cause:** Their first chunks were refused with `Moved` for 4.6 s, by leaders that answered promptly. While a move waits for the stages of its
  collection, it refused new ones for up to 5 s. The client's backoff and any slow node add to that.
  Seed 2 of `slow-link` showed the same, with a wait of 5.12 s.
- **Partial fix:** From cluster version 7 the refusal lasts `MAX_DRAIN_TIME`, 4 s. It cannot go, since it keeps overlapping stages from
  [starving the move](../moves.md).
- **Why it is open:** The freeze, of up to 5 s, can directly follow the refusal. One limit of 5 s for both would leave the freeze 1 s, and so fail moves that now succeed.
- **Test:** `keep_promises_of_moves_on_slow_networks` allows 5 s, which its seeds have met since the partial fix.
  `accept_a_new_stage_within_five_seconds_during_a_move` is expected to fail: the freeze directly follows the refusal.
