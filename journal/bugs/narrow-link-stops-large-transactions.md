# One link with low bandwidth stopped large transactions

- **Found by:** a tester of the network
- **Symptom:** With 250 kB/s between two participants' leaders, commits of 500 kB to each timed out for 13 to 26 s. Release 0.4.0 took 6.9 s.
- **Cause:** Since [small messages bypass a busy link](low-bandwidth-node-stalls-commits.md), a `ForceVote` overtook the large `Prepare`, which
  stayed on it. The leader answered probes promptly, so the coordinator queued another copy every 400 ms.
- **Fix:** Both ends of a stalled link probe their hop of its detour, and large messages take the detour if both are four times as fast.
  While links are busy, a large `Prepare` is repeated only after a loss, to a new leader or on such a detour. A probe's own padding no
  longer makes its link suspected.
- **Result:** The longest commit takes 2.5 s.
- **Cost:** Two more routing messages. The cut of a link is noticed 1 s later while it is probed.
- **Tests:** [Priorities](../link-priorities.md) have replaced this mechanism and its tests.
  `route_large_messages_around_link_after_its_congestion`, `send_short_messages_past_large_one_on_narrow_link` and `send_large_prepare_once_and_postpone_its_recovery`.
