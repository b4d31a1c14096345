# A leader with a round trip just under 500 ms was not replaced

- **Found by:** a run of 5 and 10 nodes under load, with one node's delay rising gradually
- **Symptom:** Latest reads and read-then-write transactions on that leader's tables took up to 6.7 s, against a limit of 5 s for a stall.
- **Cause:** A [slow leader](slow-leader.md) stepped down only if its round trip exceeded twice that of a quorum of followers by 500 ms.
  The slowest calls take 10 to 14 of the leader's round trips.
- **Fix:** It also steps down after an excess of 250 ms for 2 s without a break, so a short burst of load moves nothing. It gets the
  leadership back below 125 ms. A voter neither waits for nor gives way to a candidate that is as distant, so two nodes of a distant
  zone do not succeed each other.
- **Result:** On five real nodes, the longest call takes 3.6 s at a round trip of 460 ms, instead of 6.5 s, and 2.6 s at 240 ms.
- **Cost:** A zone whose excess is over 125 ms gets no leaderships back, instead of 250 ms. The threshold is relative, so where the
  other voters are over about 70 ms apart, a leader just below it can still delay such calls by 5 s.
- **Tests:** `replace_leader_whose_round_trip_is_just_under_half_a_second`, `change_leader_at_most_once_at_any_distance_of_its_zone` and
  `stop_returning_leadership_to_voter_whose_round_trip_rises_in_bursts`.
- **Since then:** The [failure detector](../failure-detector.md) has replaced these margins with one of 25 ms, so a burst can move the leadership.
