# A drop that had timed out erased a new tenant of that name

- **Found by** a tester of tenants.
- **Symptom.** `DropTenant` timed out at a paused session, and the operator repeated it elsewhere. When the session resumed, it dropped a later tenant with acknowledged commits. `DropCollections` did the same.
- **Cause.** The deadline counted from when the session read the request. `DropTenant` and `DropView` also resolved the name in a task that neither a deadline nor a cancellation stops.
- **Fix.** A change by name is refused if the session has just had a stall that began longer ago than the call's timeout. A first version covered only drops, renames and swaps, and a tester showed a late commit that truncated the new tenant's table. The two calls resolve the name before that task starts. This needs no new field, so it protects
  existing callers, but not from a proxy that holds a request past its deadline. For that, the three drops of data take `issued_at`, which Python sets. **Cost:** a query before each of those in Python, five timer ticks a second, a lookup for `DropView`, and `unavailable` for these calls for up to 2 s after a stall that exceeds their timeout.
- **Test.** `test_drop_no_later_owner_of_name_after_pause_of_session`, `count_from_the_start_of_a_stall_until_its_backlog_is_read`.
- **Regressions,** which a tester of these fixes found:
  - The deadline of an admitted call counted from the end of the pause, so a drop still outlasted its timeout. It counts from the pause's start.
  - Stalls of 1.2 s every 2.7 s merged into one, which refused every commit after 10 s. Each now ends after 2 s of running: `forget_a_stall_although_others_follow_it`.
  - An erasure's time was its leader's system time, so a slow clock let a late drop or a restore hit the later tenant. A first fix made it at least the erasure's start on the timeline.
    That start alone missed a drop that is repeated during a long erasure. It now [comes from the timeline](erasure-dated-by-leaders-clock.md).
  - **Cost:** a new call within 2 s of a stall loses the stall's duration from its timeout.
- **Other calls** are in [late-call-without-timeout.md](late-call-without-timeout.md).
