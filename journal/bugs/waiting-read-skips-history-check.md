# A waiting read showed a replaced source's new history ahead of the present

- **Found by** a tester of recent fixes.
- **Symptom:** a restore into a new cluster lost the append that took a source ahead to `T`. A read at `T` without a history
  version waited above the upper, the writer jumped past `T`, and the read gave a second answer before `T` had passed.
- **Cause:** the library allowed a time above the upper, since the writer may follow the timeline, and did not check it after the wait.
- **Fix:** a read, a read of updates and a listen's snapshot compare that time with the present once their first pages have arrived.
  The check depends only on the source's stable upper, which a forced recovery sets too.
- **Cost:** one request after such a wait.
- **Test:** `refuse_waiting_read_that_replaced_source_answers_ahead_of_the_present`.
