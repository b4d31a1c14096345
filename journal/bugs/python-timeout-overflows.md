# A Python client with a very long timeout hangs

**Found by** a tester of the clients.

**Symptoms.** With `timeout=sys.maxsize` or `1e10`, the first call never returns.

**Cause.** The deadline overflows the 64 bits of nanoseconds in which gRPC keeps it.

**Fix.** The timeout is capped at 31 years. **Cost.** None.

**Test.** `test_timeout_beyond_any_deadline_is_accepted`.
