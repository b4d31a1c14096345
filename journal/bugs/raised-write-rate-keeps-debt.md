# A tenant's writes stayed refused after its write rate was raised

- **Found by** a tester of the clients. Release 0.4.0 has it too.
- **Symptom.** After a commit of 1 MB at 1 KiB/s, a rate of 1 GiB/s refused a commit of 2 bytes for 16 minutes.
- **Cause.** A node keeps a tenant's debt as a time, and carried it over a change of the rate.
- **Fix.** A raise shortens every debt of the tenant in proportion, and a removal ends it. A charge between nodes names the rate that it
  was computed at, so a late one is shortened too. A lower rate does not lengthen a debt.
- **Cost.** One more number in each charge, in wire version 4.
- **Tests.** `keep_debt_when_write_rate_is_lowered_and_raised`, `pay_charge_that_arrives_after_a_raise_at_the_raised_write_rate` and `forget_debt_and_pending_writes_with_removed_write_rate`.
