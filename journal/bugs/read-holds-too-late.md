# A read was `compacted` while it waited for a source

- **Found by** a tester of the client library.
- **Symptom:** a read of a large table and of a source that lagged by more than the retention failed.
- **Cause:** the read took its hold only after every first page had arrived, and never repeated a failed acquire.
- **Fix:** a read of a source and another target that has waited 500 ms holds all targets ([at which timestamp](waiting-reads-stop-compaction.md)), and
  obstructs no writer's gap. Acquires are repeated. **Cost:** such a read needs a lease, as a paged one does.
- **Test:** `hold_targets_while_read_waits_for_source`.
