# Lowering and restoring a write rate erased the tenant's debt

- **Found by** a tester of recent fixes, as a regression of [raised-write-rate-keeps-debt.md](raised-write-rate-keeps-debt.md).
- **Symptom.** After a commit of 1 MB at 10 KiB/s, the rate was set to 10 B/s and back. Another 1 MB passed after 2 s instead of 97 s.
- **Cause.** A reduction does not lengthen a debt, but the next raise shortened it as if it had.
- **Fix.** A node keeps the rate of each part of a debt, and a raise shortens only the parts at a lower rate.
- **Rejected.** Lengthening the debt: a reduction by a factor of 1,000 would turn the burst of 1 s into a stall of 17 minutes.
- **Cost.** None.
- **Test.** `keep_debt_when_write_rate_is_lowered_and_raised`.
