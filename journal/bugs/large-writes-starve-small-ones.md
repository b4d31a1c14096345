# At a write rate, large writes starved the tenant's small ones

- **Found by:** a tester of the fixes for quotas
- **Symptom:** At 100 kB/s, a writer of 150 kB transactions delayed a writer of 100 bytes on the same leader for 29 s.
- **Cause:** Both were told to retry at the same time, and the first to arrive took the next 1.5 s. The large writer, whose backoff
  began anew after each success, nearly always arrived first.
- **Fix:** A write that is admitted ahead of refused ones leaves a budget of its own cost, up to one second. Over the rate, a write
  passes if it takes at most half of what remains of that. It is charged as any other, so the mean rate is unchanged.
- **Cost:** A tenant's burst can be one second longer on each leader. Writes of similar size still compete by order of arrival.
- **Test:** `admit_small_writes_beside_large_ones_at_write_rate`.
