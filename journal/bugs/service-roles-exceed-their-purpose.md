# Workers and controllers could lock, write or publish any tenant's collections

**Found by** a review of release 0.6.0.

**Symptom.** A worker's or a controller's credential could lock any table's keys for a minute. `worker:C` could write every source without a cluster's record, and a controller publish any hidden source, such as a half-restored one.

**Cause.** Locks and preconditions were authorized as reads. A missing record allowed the write, for the views of 0.5.0. The right to publish had outlived its only use.

**Fix.** `Access::Lock` follows the right to write. From cluster version 7 a missing record denies the write, and the finalization and a forced recovery add the records. Controllers publish no source.
It costs nothing for each request, and a listing of the views in those two commands.

**Tests.** `allow_locks_and_preconditions_only_to_writers`, `authorize_each_mutation`, `let_no_controller_publish_a_source`, `let_cluster_worker_write_source_without_cluster_only_until_finalization`.
