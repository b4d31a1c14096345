# Conditional commits on two partitions refused each other for seconds

- **Found by** a tester of the core. The fix for [starved writers](guards-starve-writers.md) caused it.
- **Symptom:** with no fault, 60 tasks that transfer between two tables made one commit in 12 s.
- **Cause:** each leader ordered the blocked writers by their arrival, so two transactions could each be first on one partition.
- **Fix:** all leaders order them by the time of their first attempt, which the client sends.
- **Rejected:** the read timestamp as the order. Guards with an old one would starve their writer again.
- **Test:** `prefer_older_transaction_in_any_order_of_arrival`.
