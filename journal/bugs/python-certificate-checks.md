# Three errors in the Python client's checks of certificates

**Found by** a tester of the clients.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With `ca.crl`, a paused or revoked session hid the other addresses of its name | The check used the first address that accepts TCP | It tries all at once, and takes the first that passes | `test_verify_session_behind_silent_address_of_its_name` |
| The first `ca.crl` did not end a connection whose certificate was replaced and then revoked | The session's new certificate was taken for that of the old connection | The first list closes every earlier connection. Cost: a scan or a streamed transaction on one fails | `test_close_channel_of_unknown_certificate_at_first_revocation` |
| A certificate of an unknown authority replaced a valid one | Only its key and dates were checked | So are its issuer and `ca.crl` | `test_keep_certificate_beside_replacement_of_unknown_authority` |
