# A read error of two seconds stopped a partition until a restart

**Found by** a tester of recovery.

**Symptoms.** Reads failed with `EIO` on all three nodes for 2 s. Every replica was marked corrupt, and none could repair another.

**Cause.** A file that had failed once was never read again.

**Fix.** The engine verifies such files every 5 s. Once they are readable, it offers the replica its own checkpoint as a snapshot, and the
ordinary repair installs that and replays the log. Retrying the read in place was rejected: a bad sector would block reads that an intact
peer can serve.

**Tests.** `offer_the_own_checkpoint_once_its_files_are_readable_again` and `repair_a_corrupt_leader_from_its_own_checkpoint`.
