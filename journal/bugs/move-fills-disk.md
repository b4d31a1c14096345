# A move under heavy writes filled the disk

- **Found by:** a tester of moves
- **Symptom:** A table with 5 MB of rows and 50 MB/s of inserts and retractions took 6 GiB on one node within 23 s of
  the start of its move. A move that began under 0.3.0 was never abandoned at all.
- **Cause:** The since of a moving collection stands still, and the move failed only after three slow rounds, each
  several times as long as the one before. The catalog ignored every failure of a move of stored version 1.
- **Fix:** The origin's leader fails a move once the bytes written exceed the bytes copied by 128 MiB. A move that
  converges has always copied more than was written. The catalog accepts the failure of an old move from its
  destination, which then is known not to serve the collection.
- **Cost:** A burst of that size, or a wait behind other moves under heavy writes, fails a move that might have finished.
  Staged writes are not counted, and are left to the rule of three rounds.
- **Test:** `fail_a_move_only_if_writes_outpace_half_of_the_copy` and
  `abandon_a_move_of_stored_version_1_when_its_destination_reports_a_failure` in `jovial-core`.
