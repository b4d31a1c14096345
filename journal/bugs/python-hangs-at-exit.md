# A Python program never exits if it releases a hold during interpreter shutdown

**Found by** a tester of the clients. Release 0.4.0 does not have it.

**Symptoms.** On Python 3.11, a program hangs at its end if a suspended generator or a finalizer still has a hold.

**Cause.** Each call starts the thread that monitors calls. During shutdown, 3.12 raises `RuntimeError`, which the code expected, but 3.11 waits for the thread forever.

**Fix.** `start_thread` raises that error in every version. A streamed transaction, for which gRPC starts a thread, is refused. **Cost.** None.

**Tests.** The two `test_*_during_interpreter_shutdown`.
