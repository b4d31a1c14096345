# Damage to `identity` raised no alert

**Found by** a review of the metrics: a node restored the file from its copy, and its count of corruptions stayed 0.

**Cause.** Only the log and the storage engine counted damage. **Fix.** The data directory counts it too, in either copy.

**Test:** `restore_each_copy_of_the_identity_from_the_other`.
