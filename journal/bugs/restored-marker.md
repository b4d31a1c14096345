# A restored sync marker, and a second process of a node, went unnoticed

**Found by** a review of the documented caveats.

**Symptoms.** A marker that was restored with its disk made a rolled-back log trusted. A process on a copy of a data directory ran beside
the original. Either can lose acknowledged writes.

**Cause.** The marker had nothing that a copy lacks. Only a blank node checked who answers at its address.

**Fix.** The marker names the boot and its own change time, which no copy of a file keeps, and otherwise counts as missing. It is locked
while the node runs. A member checks at its start, and every 2 s, whether another process answers as this node, and then exits.

**What cannot be detected.** A machine that is restored with its memory, a volume with the marker that is restored without a reboot, and a
disk that reported a sync falsely, leave exactly the bytes of an earlier moment. Only a peer that saw the later state can tell. But a peer
that was in touch has the entries too, and then nothing is lost; the loss needs a peer that was not. So peers remember no positions.
Distrusting every marker outside tmpfs would make each restart of such a node a reboot, so it only gets a warning.

**Tests.** `ignore_a_restored_marker`, `ignore_a_marker_of_another_boot_and_accept_one_of_an_earlier_release`,
`refuse_a_second_process_of_the_node` and `refuse_a_second_process_on_a_copy_of_the_data_directory`.
