# A lookup of many names returned dropped collections

- **Found by** a tester who followed up open leads.
- **Symptom:** with one node cut off from the catalog, a read of 1,000 names said that an existing table was dropped.
- **Cause:** such a lookup uses a node's copy of the catalog, and the client took it however old it was.
- **Fix:** the client first asks the catalog's leader for its version, and ignores an older copy. **Cost:** one request.
- **Test:** the simulator looks up each dropped name in this way. Its planted bug is `resolve-in-stale-copy`.
