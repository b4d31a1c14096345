# A dropped leadership did not resign while one partition had no quorum

**Found by** a tester of the Rust client: the standby was never elected.

**Cause.** The background release of a hold or a stage owned a clone of the lease, and retried without limit.

**Fix.** Background work has clones that do not keep the lease renewed. The last other clone resigns or closes at once, and the releases go on
under the latest token until it runs out. No cost.

**Test.** `give_up_dropped_leadership_and_lease_while_their_holds_cannot_be_released`.
