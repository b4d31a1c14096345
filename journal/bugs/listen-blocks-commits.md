# After a failover, a listen blocked its client's commits

**Found by** a tester of the Rust client. A process that committed after each batch of a listen waited its whole timeout after one election.

**Cause.** One call retries for all that wait for a partition. The listen's request had that permit, and was not polled while the listen waited
for its consumer. The timer that ended a permit was in the same future.

**Fix.** A permit has an expiry, which its owner extends before each retry and the waiting calls watch. No cost.

**Test.** `release_waiting_calls_when_owner_of_permit_is_not_polled`.
