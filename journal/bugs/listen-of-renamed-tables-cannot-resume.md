# A listen of several tables could not resume after one was renamed

- **Found by** a tester of the fixes of restores.
- **Symptom.** With its history version, it was `compacted` under the new name, although that had never been used.
- **Cause.** The version of several collections mixes in their name versions, so that a swap changes it. So did every rename.
- **Fix.** A table's name version is mixed in only if another collection may have had the name. No other name can confuse two tables. It has no cost.
- **Limit.** Sources keep the versions that 0.6.0 has issued for them, so a listen of several still needs a new snapshot after a rename.
- **Test.** `test_resume_listen_of_two_tables_after_rename`. `test_resume_listen_of_two_sources_after_rename` is expected to fail.
