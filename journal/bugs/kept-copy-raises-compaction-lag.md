# A moved collection raised `compaction_lag_seconds` without a hold

**Found by** a tester of the operator's tools.

**Symptoms.** After a move to a partition with a stopped voter, the metric rose by a second each second, with an empty `hold list`.

**Cause.** It included the former owner's frozen copy, whose since never advances.

**Fix.** It leaves out the copies of a move, as the advance of the sinces does.

**Test.** `count_no_compaction_lag_for_a_frozen_copy`.
