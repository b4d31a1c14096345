# Writes stopped on a kernel without `sync_file_range`

**Found by** a tester of deployments.

**Symptoms.** After 42 MB, every row was refused as `overloaded`.

**Cause.** The call only paces a file's write-back, and its `ENOSYS` failed every flush.

**Fix.** `ENOSYS` and `EOPNOTSUPP` are ignored. The sync at the end of the file makes it durable as before.

**Test.** `ignore_only_an_unsupported_write_back`.
