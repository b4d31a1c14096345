# A leader with a round trip just under 500 ms is not replaced (open)

- **Found by:** a run of 5 and 10 nodes under load, with one node's delay rising gradually
- **Symptom:** Latest reads and read-then-write transactions on that leader's tables take up to 6.7 s, against a limit of 5 s for a stall.
  Blind commits stay under 2 s. Nothing is lost or answered wrongly.
- **Cause:** A [slow leader](slow-leader.md) steps down only if its round trip exceeds twice that of a quorum of followers by 500 ms
  (`Leader::has_faster_quorum`). Below that it stays, and its tables' uppers lag by several round trips.
- **Attempt:** [A longer wait for the upper](latest-read-never-catches-up.md) cut the stall from 28 s to 6.7 s. A lower margin was not tried.
  It must stay above the 250 ms at which a node gets leaderships back, or they would move to and fro, and it takes them from distant zones too.
- **Test:** `replace_leader_whose_round_trip_is_just_under_half_a_second` is expected to fail. It shows that the leader stays, not the latency.
