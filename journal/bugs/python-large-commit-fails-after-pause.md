# A large Python transaction failed at once after a pause of its session

- **Found by:** a tester of late calls, as a regression of [late-drop-erases-new-tenant.md](late-drop-erases-new-tenant.md)
- **Symptom:** A transaction above 1 MiB that began within 2 s after a long pause raised `UnavailableError`, although another session was healthy.
- **Cause:** A streamed transaction was repeated only after `overloaded`.
- **Fix:** It is repeated after `unavailable` too, within the 16 MiB that it keeps. That costs nothing.
- **Test:** `test_repeat_large_transaction_that_is_unavailable`
