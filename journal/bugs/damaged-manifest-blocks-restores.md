# One damaged manifest refused restores that did not need it

- **Found by:** a tester of the operator's tools
- **Symptom:** A flipped bit in the oldest base, or in the newest segment, refused every timestamp.
- **Cause:** Opening the backup decoded both.
- **Fix:** It skips a damaged base. After a damaged last segment, the error names the last timestamp that can be restored.
- **Test:** `refuse_damaged_or_missing_objects_and_other_contents`, and `write_bases_and_delete_what_retention_does_not_need`.
