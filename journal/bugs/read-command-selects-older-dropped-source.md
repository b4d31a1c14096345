# `read --at --history-version` returned the rows of an older dropped source

- **Found by:** a tester of reads
- **Symptom:** A source was held and dropped. Its successor was read with its own history version, and dropped. The same command then returned the first source's rows.
- **Cause:** If no collection had the name at the timestamp, `read` fell back to the latest held one, whatever the version. The store accepts any version at or above a collection's own.
- **Fix:** The fallback requires a given version to lie between the collection's version and its drop, as a session does.
- **Cost:** A version that belongs to no held collection is `not_found`.
- **Test:** `read_dropped_source_only_with_its_own_history_version`
