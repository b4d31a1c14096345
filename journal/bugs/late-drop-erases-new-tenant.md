# A drop that had timed out erased a new tenant of that name

- **Found by** a tester of tenants.
- **Symptom.** `DropTenant` timed out at a paused session, and the operator repeated it elsewhere. When the session resumed, it dropped a later tenant with acknowledged commits. `DropCollections` did the same.
- **Cause.** The deadline counted from when the session read the request. `DropTenant` and `DropView` also resolved the name in a task that neither a deadline nor a cancellation stops.
- **Fix.** A change by name is refused if the session has just had a stall that began longer ago than the call's timeout. A first version covered only drops, renames and swaps, and a tester showed a late commit that truncated the new tenant's table. The two calls resolve the name before that task starts. This needs no new field, so it protects
  existing callers, but not from a proxy that holds a request past its deadline. For that, the three drops of data take `issued_at`, which Python sets. **Cost:** a query before each of those in Python, five timer ticks a second, a lookup for `DropView`, and `unavailable` for these calls for up to 2 s after a stall that exceeds their timeout.
- **Test.** `test_drop_no_later_owner_of_name_after_pause_of_session`, `count_from_the_start_of_a_stall_until_its_backlog_is_read`.
