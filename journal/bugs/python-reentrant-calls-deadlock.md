# The Python client deadlocks if a finalizer or a signal handler uses it

**Found by** a tester of the clients. Release 0.4.0 does not have it.

**Symptoms.** A program that leaves a scan to the garbage collector hung in 12 of 32 runs, and one whose signal handler commits in 6 of 7.

**Cause.** The client started threads and gRPC calls under its own locks. Such code can run a finalizer or a handler, on the same thread or on
the one that it waits for, which then needs the lock.

**Fix.** No thread or call is started under a lock, and nobody waits for the monitor's lock. **Cost.** None.

**Tests.** `test_signal_handler_makes_call_while_thread_starts` and `test_scan_is_finalized_on_thread_that_is_starting`.
