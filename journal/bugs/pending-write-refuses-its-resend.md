# A tenant's first commit was refused for its write rate

- **Found by** `resume_appends_when_write_rate_is_removed`, rarely, on a loaded machine.
- **Symptom.** The commit was `overloaded` with a retry-after of 1 s, although the tenant had written nothing.
- **Cause.** That retry-after arises only from a write that a node has admitted and not answered, so it was an earlier send of the same commit. That is inferred, and was not reproduced.
  A first fix (`0ac151fb`) had shortened the retry-after to 1 s. But the client returns any refusal above 100 ms to its caller, as one for a quota.
- **Fix.** While pending writes are the only excess, the retry-after is 100 ms, which the client repeats within its budget of retries.
- **Cost.** A write beside another that exceeds the rate is refused about 100 ms later.
- **Test.** `ask_for_an_early_retry_while_the_excess_is_only_pending`.
