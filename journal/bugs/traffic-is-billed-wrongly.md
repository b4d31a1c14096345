# Traffic was lost at a drop or a crash, and cancelled moves were billed

**Found by** testers of storage and of tenants.

**Symptom.** A scratch table's last half second of traffic was never billed, and a crash lost up to 5 s of writes. Five cancelled moves added 14 to 24 MB of reads to an unread table, and sometimes a page of writes.

**Cause.** Bytes were classified when they were collected, not when they were counted: by then the collection was gone, or its move was over. The page that fails a move was counted after its import had been removed.
Only the leader counted writes, in memory.

**Fix.** A partition counts writes in its replicated state, and attributes them before it removes a collection. A read knows whether it is a move's. A node remembers a removed collection's tenant for a minute.
[The decision](../tenant-usage.md) has the options and the cost.

**Tests.** `count_each_applied_write_in_one_seal`, `add_each_seal_once`, `bill_traffic_of_removed_and_of_unknown_collections`, `tests/known_issues/test_usage.py`, `match_usage_model_under_moves_drops_and_crashes`.
