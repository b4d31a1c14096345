# Preconditions made a request too large

**Found by** a tester of the clients.
**Showed as** `invalid` for 4,000 upserts with keys of 1,100 bytes, and for a Python stream of small transactions with `require_value`.
**Cause:** `cover_targets` bounded the number of preconditions and not their bytes, and Python did not count them or tokens toward a message.
**Fix:** both count bytes. Beyond 1.3 MiB of bounds, neighbouring keys share a precondition, so such a transaction also conflicts with writes between its keys.
**Test:** `bound_bytes_of_cover_with_long_keys` in `transaction/guards.rs`, and `test_count_preconditions_toward_message_size` in `clients/python/tests/test_streams.py`.
