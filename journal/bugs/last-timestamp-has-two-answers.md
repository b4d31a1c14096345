# A replaced source answered its last timestamp twice

- **Found by:** a tester of the core
- **Symptom:** A closed source was read at its last timestamp, dropped and created again. The same read, racing with the new source's close, returned the new rows.
- **Cause:** The library let a time above the upper pass, since the predecessor's interval covers what was answered there. But that omits the last timestamp.
- **Fix:** On a replaced source, the last timestamp always needs the history version.
- **Test:** `refuse_last_timestamp_of_replaced_source_before_it_is_closed`
