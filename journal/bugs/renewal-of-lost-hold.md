# `RenewHold` succeeded for a timestamp that was unreadable

- **Found by** testers of the session API and of a cluster under faults.
- **Showed as** successful renewals through a session that was cut off from the store, after the timestamp was compacted, and
  after a held table was dropped.
- **Cause:** a renewal only moved a deadline in the session's memory.
- **Fix:** it also needs an active lease, and descriptions in which every collection is live and has the timestamp. Cost: one
  request per partition for each renewal, and renewals fail while a partition has no quorum.
- **Tests:** `refuse_renewal_of_hold_while_store_is_unreachable` and `refuse_renewal_of_hold_on_dropped_table` in
  `crates/jovial/tests/session.rs`.
