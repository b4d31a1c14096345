# The simulator rejected a correct report of a waiting freshest read

- **Found by** the simulator, in seed 7037117 at `2b4c750`. The store was right.
- **Symptom.** "A writer was told of a read that does not wait."
- **Cause.** A source was created again, and its writer appended inside the gap before its creation. A `Freshest` read then had no readable
  time, and waited for the end of the gap. The writer was told so. The check knew only the timestamps of `At` reads.
- **Fix.** For a `Freshest` read, the check accepts one more timestamp: the history version in the request, which is the end of that gap. **Cost:** none.
- **Tests.** `accept_a_report_of_a_freshest_read_at_the_end_of_the_gap` and `reject_a_report_of_a_freshest_read_at_another_timestamp`. The seed passes with
  this fix alone. It is in `report_a_freshest_read_of_a_replaced_source_to_its_writer`, but [a fix of the clock](stale-clock-sample-makes-majority.md) has changed its events.
