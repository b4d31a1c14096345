# A raised write rate shortened a debt only from the next write

- **Found by** a tester of recent fixes, in the fix of [raised-write-rate-keeps-debt.md](raised-write-rate-keeps-debt.md).
- **Symptom.** A debt of 15 s at the new rate still refused a write after 32 idle seconds.
- **Cause.** A node looked for changed quotas only when it admitted a request, so the idle time counted at the old rate.
- **Fix.** It also looks whenever it checks its timeouts, at least every 100 ms.
- **Cost.** An idle node scans the tenants after a change of the catalog.
- **Test.** `apply_raised_write_rate_while_tenant_is_idle`.
