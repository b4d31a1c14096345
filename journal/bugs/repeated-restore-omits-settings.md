# A repeated restore omitted the settings

- **Found by:** a tester of the operator's tools
- **Symptom:** It exited with 0 after a warning.
- **Cause:** The interrupted one had created a progress table, which made the cluster count as used. The check for quotas had the exemption.
- **Fix:** Both use one function.
- **Test:** `restore_the_settings_beside_the_progress_table_of_an_interrupted_restore`.
