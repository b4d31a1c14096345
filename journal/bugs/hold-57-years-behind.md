# A hold on an unwritten source was "57 years behind"

**Found by** a tester of deployments: status reported blocked compaction, and that row hid the same owner's stuck hold. Unwritten sources also
filled the console's list of lagging uppers.

**Cause.** A timestamp of 0, or an offset, was subtracted from the present, and rows were ordered by timestamp.

**Fix.** A hold's lag is the history that it keeps, up to a source's upper, and a lease is reported by its highest lag. This costs a description of each
source that is held over 10 s back. The console lists uppers that are no clock times last.

**Tests:** `report_only_history_that_holds_keep`, `list_unwritten_sources_after_other_uppers`.
