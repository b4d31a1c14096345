# `JovialWritesRefused` stayed quiet while failing flushes stopped writes

**Found by** a tester of deployments, who failed the writes to data files: commits were `overloaded`, and the gauge was 0.

**Cause.** The status had only the storage engine's pressure, and a Raft log reaches its memory limit first.

**Fix.** A backlogged log counts as a refusal too. **Test:** `report_refusal_of_writes_while_checkpoints_fail`.
