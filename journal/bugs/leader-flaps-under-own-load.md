# Steady writes on narrow links depose one leader after another

- **Found by:** a tester of slow links
- **Symptom:** With three nodes, every link at 2 MB/s and 16 clients that commit 50 KB to one table, the four partitions of its leader's
  node had 8 to 34 term changes in 20 s. Commits stalled for under 2 s, and none failed. Release 0.4.0 keeps its leaders under that load.
  With commits of 30 KB at 1 MB/s, another tester saw other tenants stall for 3.5 to 14 s, and commits end as `indeterminate`, in 0.4.0 too.
- **Cause:** Round trips are ignored only behind messages of 64 KiB or more. Smaller appends queue for 400 ms on the leader's links while
  the link between the followers is idle, so the leader counts as [slow](leader-below-slow-threshold.md). The load follows the leadership.
- **Fix:** Heartbeats [overtake the appends](../link-priorities.md), so a leader's own load does not lengthen its round trip.
- **Test:** `keep_leader_whose_small_appends_saturate_its_links`.
