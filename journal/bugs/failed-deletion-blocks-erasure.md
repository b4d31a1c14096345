# One failed deletion blocked every erasure until a restart

- **Found by** a tester of storage.
- **Symptom.** After `unlink` had failed with `EIO` for 2 s, the file kept the rows and `tenant drop --wait` did not return.
- **Cause.** The deletion thread tried each file once.
- **Fix.** It retries every second. **Cost:** one error in the log each second while that fails.
- **Test.** `finish_erasure_after_a_failed_deletion`, `test_finish_erasure_after_failed_unlink`.
