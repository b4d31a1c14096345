# A group stays down when every replica has a damaged block (open)

**Found by** a tester of disks.

**Symptoms.** One bit flipped on each of three replicas, in different rows. Every table of the partition is refused, although each row has two
intact copies. Nothing wrong is served, and no file is deleted.

**Cause.** A replica is repaired only from a whole intact one, and a damaged replica stops applying writes.

**Why it is open.** Replicas flush and merge by themselves, so their files differ and a block cannot be copied by its address. A repair needs
damaged replicas that go on applying and serving, and a copy of key ranges at a common timestamp. That is a new protocol and a new manifest, and was
designed but not built. Correcting a bit by the CRC was rejected: one in 65,000 wider errors of an 8 KiB block would pass for one, and be served.
Damage that is only a failed read [now heals](transient-read-error.md).

**Test.** `repair_replicas_that_are_all_damaged_in_different_blocks`, which is expected to fail.
