# A re-created source whose writer used `mark_derived` answered an offset twice

- **Found by:** a tester of the core
- **Symptom:** A read at offset 5, without a history version, returned the old rows and then the new ones.
- **Cause:** The library exempted derived sources from the check, since a view has no offsets. But any writer can set that mark.
- **Fix:** The exemption is deleted. It had hidden [a race](read-ahead-is-refused-once-passed.md).
- **Test:** `refuse_offset_of_replaced_source_that_is_marked_derived`
