# A restore forgot that a stream's only opening was lost

- **Found by** a tester of the operator's tools.
- **Shows as** every line committed twice. A forced recovery loses a stream's first opening and keeps its rows, and the store is then backed up and restored.
- **Cause:** a backup records a stream's loss in the metadata of its table, and this table had none.
- **Fix:** a restored table without an opening is refused until the loss is accepted. Metadata could not carry the loss, since any empty table would then become a stream's.
- **Cost:** a stream's table that was created ahead and restored before its first use needs `accepts_loss` once.
- **Test:** `refuse_restored_table_of_a_stream_that_has_no_opening`.
