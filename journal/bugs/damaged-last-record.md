# A damaged last log record passed for a torn write, and the reverse

**Found by** a review of the documented caveats, and by a tester of disks.

**Symptoms.** The power failed within a second of a commit whose record was also damaged on every node: the commit was gone,
with no error. And a torn record whose missing sector had one nonzero byte made all three nodes stale, although nothing
synced was lost.

**Cause.** The watermark was synced once a second, so for the newest records a heuristic on the checksum had to guess between
damage and a tear. It erred in both directions.

**Fix.** The watermark is synced after each record and before its acknowledgement, and the heuristic is deleted. A record after
the watermark was never acknowledged, and any other that is invalid was damaged. If the watermark itself is lost at a reboot,
the node is stale unless the file exists and nothing follows the last valid record.

**Cost.** Two syncs in sequence for each batch of the log, instead of one.

**Tests** in `jovial-log`: `sync_before_a_write_returns`, `drop_any_torn_record_after_a_power_loss`,
`detect_any_wrong_byte_of_an_acknowledged_record_after_a_power_loss` and `distrust_an_end_that_no_watermark_confirms`. The second
and third replace a test whose damaged record lay after the watermark: such a
record can no longer have been acknowledged.
