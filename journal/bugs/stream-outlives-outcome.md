# A streamed commit followed "not committed"

- **Found by** a tester of the session API.
- **Showed as** a `CommitStream` that committed after `GetOutcome` had aborted its key, once the abort record had expired.
- **Cause:** at its end the stream read the key again, and moved its precondition to that time without a look at the history.
- **Fix:** the precondition moves only over history without an update of the key. A stream repeats that check twice per
  retention, so it can last for any time. If the history is gone, it is `unavailable`. Cost: one more read per keyed stream.
- **Test:** `refuse_stream_whose_abort_record_has_expired` in `crates/jovial/tests/session.rs`.
