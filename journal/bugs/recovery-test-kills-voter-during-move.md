# A recovery test killed a voter before its set-up had finished

- **Found by:** CI on a busy machine, twice
- **Symptom:** In `acknowledge_no_write_on_the_last_disk_alone`, a move was refused as expected, but no event gave the expected reason.
- **Cause:** From reading, since 32 repeats passed: the set-up's own move had not reached a voter that was then killed. A further move waits for
  that, and is abandoned after 30 s with another reason.
- **Fix:** The set-up waits until every voter has its move. The assertions are unchanged.
