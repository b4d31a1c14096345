# An advance passed a lost append

**Found by** a tester of the clients, with one broken connection.
**Showed as** `IndeterminateError`, then `ConflictError` for the repeat, and no row.
**Cause:** Python chose the idle writers once, and its advance could arrive after a later append was lost. A session also forgot an append that was cancelled before it went to the store.
**Fix:** an append first completes its writer's unanswered advances, which costs one call if there are any. A session counts an append as unresolved from its first message.
**Test:** `test_complete_unanswered_advance_before_append` and `test_resolve_appends_despite_late_advances` in `clients/python/tests/test_late_copies.py`, and
`test_skip_source_whose_append_passed_its_deadline` there.
