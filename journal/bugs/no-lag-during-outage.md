# The lag of table uppers was 0 during an outage

**Found by** a tester of deployments, in the console and in `jovial_table_upper_lag_seconds`, after killing two of three nodes.

**Cause.** Only leaders reported a lag. They also compared with a present that stops at the timeline's ceiling, and ignored undecided transactions.

**Fix.** A replica without a leader reports too. The lag runs from the lowest undecided proposal or the closed timestamp to the uncapped clock.
The console shows no lag while a group is unavailable. **Test:** `report_lost_quorum`.
