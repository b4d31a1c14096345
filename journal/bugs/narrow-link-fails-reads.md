# One link with low bandwidth made reads fail

- **Found by:** a tester of the network
- **Symptom:** With 100 kB/s between a leader and a gateway, a quarter of the reads of 300 kB timed out or failed as `compacted`.
- **Cause:** Large replies [stayed on that link](narrow-link-stops-large-transactions.md), and the gateway waited up to 40 s for each.
- **Fix:** They take a detour with more bandwidth. A forwarded request then gets the longer timeout only if that detour's link is busy, so
  one whose reply is still queued on the direct link is sent again after about 2 s.
- **Result:** No read fails, and the longest takes 3.8 s.
- **Cost:** None beyond that of the detour.
- **Test:** [Priorities](../link-priorities.md) have replaced this mechanism and its tests.
  `route_large_messages_around_link_after_its_congestion` covers the route, and not the forwarded request's timeout.
