# Slow listeners of large rows exhausted a session's memory

- **Found by** exploratory testing of the session API.
- **Showed as** over 1 GiB in a session with 300 unread listens on rows of 1 MB.
- **Cause:** the backlog counted each page as 256 KiB, but a page has at least one row.
- **Fix:** a listen counts the largest chunk that it has had, for every buffer that can hold one. A read counts its first.
  Since listens wait for their memory (`snapshots-evict-each-other.md`), they wait for that of their first batch, and take more for later ones only if it is free.
- **Test:** `count_large_rows_of_unread_listens` in `crates/jovial/tests/session.rs`.
