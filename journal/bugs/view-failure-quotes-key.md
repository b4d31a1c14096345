# A view's failure kept a row's key after an erasure

- **Found by** testers of storage and of the design.
- **Symptom.** After `tenant drop --wait`, every node still had the key in `system/replicas.CLUSTER`.
- **Cause.** The message of an overflow quoted the key, and workers store and log it.
- **Fix.** The message has only the timestamp. A custom workload's errors are still stored as they are. **Cost:** the operator has to find the row among the inputs' updates.
- **Test.** `never_retry_failed_replacement_on_another_worker`.
