# The upgrade made all history unreadable after a forced recovery under 0.3.0

**Found by** a tester of the operator's tools.

**Symptoms.** A store that had once had `recover quorum` under 0.3.0 refused every read before its upgrade as `compacted`, held or not.

**Cause.** Stored version 1 has no term, so the first term after the upgrade was compared with 0, and the old recovery's increment
of 2^20 passed for a new recovery.

**Fix.** A recovery now adds 2^32, and a partition without a term takes only that for one. Ignoring term 0 altogether would miss a
recovery directly after the upgrade, and the previous term from Raft would have needed a stored field. Entries of 0.4.0 replay as
before, so a gap that 0.4.0 has recorded stays.

**Test.** `keep_history_when_the_first_term_includes_a_recovery_of_stored_version_1`.
