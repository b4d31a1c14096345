# A view's failure kept a row's key after an erasure

- **Found by** testers of storage and of the design.
- **Symptom.** After `tenant drop --wait`, every node still had the key in `system/replicas.CLUSTER`.
- **Cause.** The dataflow's message for an overflow quoted the key, as the store's does for an input's count. Workers store and log both.
- **Fix.** The first has only the timestamp, and a worker cuts any error at a parameter `key`. **Cost:** the operator has to find the row among the inputs' updates.
- **Test.** `never_retry_failed_replacement_on_another_worker`, `remove_key_from_error_of_a_read`.
