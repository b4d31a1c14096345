# A silent voter is reported as full disks

- **Found by:** CI on a busy machine, in two of four runs
- **Symptom:** With one full disk of three, a commit was refused because "the disk is nearly full on the replicas".
- **Cause:** The other two nodes had lost contact for half a second, so the partition needed the full voter. The refusal is intended: rows
  in that voter's log could keep out the drop that frees it. But the error named the wrong cause, and the test took it for a failure.
- **Fix:** The error says that another replica is silent or behind. The test repeats a commit after that error alone, and it must succeed.
- **Test:** `refuse_rows_without_a_quorum_that_has_space`, `give_up_leaderships_while_one_disk_is_full`. The repeat would hide a brief
  refusal while both other voters answer, so `accept_rows_at_every_moment_after_a_full_leader_is_replaced` and
  `accept_rows_beside_a_full_follower_while_the_other_is_briefly_delayed` forbid that in simulated time.
