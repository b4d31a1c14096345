# Ordinary events made a short outage of the backup unrestorable

- **Found by:** a tester of backups, of tenants and of the services
- **Symptom:** A whole tenant was `compacted` after one swap, two openings of a stream, the drop of an unwritten source or of a tenant, or the advances of other savepoints. With many ids or drops, the savepoints were missing or expired.
- **Cause:** The savepoints kept only rows, of fixed sets, and one was written for each segment.
- **Fix:** One [scoped savepoint](../scoped-savepoints.md), from before the first upper. A gap affects only its collections, and is printed with the next upper.
- **Test:** The random tests in `continuous_backup` and in `partition/tests/change_log.rs`, and `save_a_tenant_that_is_dropped_in_an_outage_and_not_its_successor`.
