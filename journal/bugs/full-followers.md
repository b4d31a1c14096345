# Full followers stopped reads and drops, and never recovered

- **Found by:** a tester of disks and membership
- **Symptom:** When two of four disks filled, a partition served no read and applied no drop. A node whose disk had
  filled kept its files after every table was dropped. With all disks nearly full, a corrupt leader kept its leadership.
- **Cause:** Only the leader's disk refused rows, and a full node handed its leaderships to one that went on writing to it.
  With no free byte, a follower discarded every append, the drop included. Merges and snapshots were refused below half of
  the reserve, however small. A nearly full node counted as failed, so it could succeed nobody.
- **Fix:** Peers exchange a disk level. A leader refuses rows and imports without a quorum that has space, and sends no rows
  to a full follower that it does not need. It offers that follower its checkpoints instead, and one that frees space is
  accepted, in the place of the old data if the other voters are intact. Merges and snapshots may always use half of the free space.
  A ballast file is deleted when a drop finds no free byte for its manifest.
- **Rejected:** Refusing rows when any replica is full would let one disk stop a cell. Destroying the full replica would lose
  its vote and its trust; deleting only its data keeps both.
- **Cost:** While one follower is full, rows are committed on two disks, and status is `degraded`. Rows are refused when one
  voter is down and another is nearly full.
- **Test:** `replica/tests/full_disks.rs` in `jovial-core`, `tests/space.rs` in `jovial-storage`,
  `refuse_rows_and_serve_drops_while_two_disks_are_full` in `tests/failures`, and the simulator's fault `fill-disk`.
