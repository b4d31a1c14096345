# Concurrent changes to a `ReadHold` lost a hold

- **Found by** a tester of the client library.
- **Symptom:** after concurrent `add` and `remove` calls, `list_sinces` had a hold that the store had released.
- **Cause:** a removal queued its release while `add` waited for earlier releases. The release then followed the acquire.
- **Fix:** `add` selects its collections only at a moment when none of them has a pending release.
- **Test:** `keep_hold_that_is_added_while_its_release_is_pending`.
