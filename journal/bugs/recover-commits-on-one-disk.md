# After `recover quorum`, commits were acknowledged on one disk

**Found by** a tester of recovery.

**Symptoms.** The command succeeded, a commit was acknowledged while the empty nodes still copied the survivor, and the loss of that one disk lost it.

**Cause.** A forced replica is its group's only voter until a copy has caught up, and so a quorum by itself.

**Fix.** Until it has a second voter, a forced partition refuses transactions, appends and metadata as `unavailable`, and a forced catalog refuses
changes of collections. Reads and holds go on, so a backup can be taken. The command waits up to 30 s for the copies.

**Cost.** Writes to a large partition resume only after one snapshot transfer.

**Tests.** `report_a_sole_survivor_until_it_has_a_second_voter` and `acknowledge_no_write_on_the_last_disk_alone`.
