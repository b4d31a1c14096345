# A late open fences a shared write handle

**Symptom.** A lease gives up an attempt to open a write handle, opens another and shares it. The first attempt then arrives, and fences that handle and all that joined it.
No data was wrong, since the attempt had been `indeterminate`, but an unshared handle is protected from this.

**Cause.** A partition refuses an open whose sequence number is below that of the current writer of the same lease. Each append under a shared generation replaces the writer's lease, so
`ShareWriter` reset the number, which would otherwise have refused other leases' opens.

**Fix.** From stored version 5 on, a source keeps the `opener` of its generation beside that number. Keeping only the number was not enough: the protection would end at another lease's first append.

**Test.** `late_open_does_not_fence_a_shared_handle_of_its_lease`.
