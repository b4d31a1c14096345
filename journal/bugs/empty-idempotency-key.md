# An empty idempotency key in JSON committed twice

- **Found by** a tester of the session API.
- **Showed as** two commits for `"idempotency_key": ""`, as an unset shell variable gives.
- **Cause:** protobuf takes an empty string for no key, and JSON shared that meaning.
- **Fix:** JSON refuses the empty string. gRPC cannot tell it from an absent field.
- **Test:** `test_reject_invalid_request` in `clients/python/tests/test_http.py`.
