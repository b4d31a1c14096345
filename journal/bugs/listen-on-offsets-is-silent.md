# A listen on a source with offsets stayed silent

- **Found by:** a tester of the clients
- **Symptom:** A listen through a session, without `from_timestamp`, delivered nothing and reported no error.
- **Cause:** Its snapshot waited, without a deadline, for the latest time, which offsets never reach.
- **Fix:** While it waits, it checks the sources every 5 s, and ends with `invalid` if one has offsets.
- **Test:** `end_listen_that_waits_for_the_latest_time_of_source_with_offsets`.
