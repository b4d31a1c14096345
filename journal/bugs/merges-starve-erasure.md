# Other tenants' writes postponed an erasure

- **Found by** a tester of storage.
- **Symptom.** `tenant drop --wait` had not returned after 200 s beside 20 MiB/s of writes.
- **Cause.** Free merge threads went to the groups with the most files, and the rate of merges keeps a backlog on purpose. The full merge of an idle group starved in the same way.
- **Fix.** A free thread goes first to a group that an erasure waits for, or to an idle one that has waited 10 s. One such merge runs at a time. **Cost:** the busy groups have one thread meanwhile.
- **Test.** `finish_erasure_beside_a_backlog_of_merges`, `merge_idle_group_with_garbage_beside_a_backlog_of_merges`.
