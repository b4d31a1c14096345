# A stored offset was answered by another cluster

**Found by** a tester of recoveries.

**Symptoms.** A program read a source at `Freshest` and then at a stored offset. After a plain `init`, the same offset gave other rows.

**Cause.** A Rust handle that had observed a source, and a Python client that had created one, supplied its history version unless the name was known to be reused.
A new cluster knows no earlier use.

**Fix.** A position that the caller gives carries only a version that the caller has given.

**Cost.** A Rust program that reads at offsets passes the version, or calls `attach_history_versions`. A Python program passes a `Position`.

**Tests.** `refuse_stored_offset_through_handle_that_has_observed_the_source` and `test_refuse_plain_offset_of_source_that_the_client_has_created`.
