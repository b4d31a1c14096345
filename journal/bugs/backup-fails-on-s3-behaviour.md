# One reset, a folder marker or missing root certificates ended a backup

- **Found by:** a review of release 0.6.0
- **Symptom:** A reset during the `PUT` of a manifest ended it at once. The key `PREFIX/` made a location "not empty". An `http://` endpoint failed without certificates, for traces too.
- **Cause:** The library repeats only the requests that it knows to be idempotent, and loads the certificates when it builds a client.
- **Fix:** One function repeats every request to a location. A marker and `lost+found` are ignored. Plain HTTP loads no certificates, and the image has them.
- **Test:** `repeat_each_request_that_fails_before_or_after_its_effect`, and `back_up_to_s3_and_restore_a_new_cluster`.
