# The rewrite of idempotency keys stopped the writes of a tenant with a write rate

- **Found by** a tester of the clients. The fix for [old keys' timestamps](old-key-timestamp.md) caused it.
- **Symptom:** at half of the rate, every commit was `overloaded` for 20 s out of 30.
- **Cause:** a session's batch of 1,000 keys counted toward a rate whose burst is 1 s. So did their expiry.
- **Fix:** a commit that writes only the key table, and retracts a row there, has its own rate: five times the tenant's, with a burst of 60 s.
- **Rejected:** no limit, since a tenant's own credential can write that table.
- **Test:** `limit_maintenance_of_keys_apart_from_write_rate`.
