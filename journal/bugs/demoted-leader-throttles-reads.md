# A node that had lost its leaderships throttled its reads

- **Found by:** a tester of the limits, in 0.6.0.
- **Symptom:** After a restart at 85% of the peak, reads failed for 15 to 46 s, while other replicas had spare capacity.
- **Causes:** The node's unanswered transaction parts expired after 2 s, and counted as write latencies. With no writes left, its share for reads fell to almost nothing.
  The rate then stayed frozen, because anything in flight without a latency counted as a stall, and the read of a read-then-write never has one.
- **Fix:** An expired part gives no latency. Only small writes in flight make a stall, and that read counts as a read. [backlogs.md](../backlogs.md) has the needless demotion.
- **Cost:** None known.
- **Tests:** `reduce_no_grant_for_parts_that_lost_their_leader` and `restore_read_rate_beside_requests_that_give_no_latency`.
