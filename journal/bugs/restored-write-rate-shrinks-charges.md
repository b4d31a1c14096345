# Lowering and restoring a write rate shrank charges and the debt of key maintenance

- **Found by** a review of the fix of [restored-write-rate-erases-debt.md](restored-write-rate-erases-debt.md). Only unit tests have shown it.
- **Symptoms.** After a rate went from 1,000 B/s to 10 and back, a write in flight was refunded, or charged on other nodes, at 1% of its cost.
  The debt of key maintenance fell to 1%, and a peer's repeated charge was counted twice.
- **Cause.** That fix kept the rates of the tenant's main debt only. The raise still scaled every other amount by the ratio of the last two rates.
- **Fix.** Every debt keeps the rates of its parts, and every charge its own rate.
- **Cost.** None.
- **Later fix.** A charge that was sent between the two changes named the lower rate, so the raise shortened it on the other nodes.
  Debts and charges are now [in bytes](../flow-control.md#write-rates), so nothing is converted.
- **Tests.** `keep_whole_charge_that_is_sent_while_write_rate_is_lowered` and `keep_maintenance_debt_after_write_rate_is_lowered_and_restored`.
