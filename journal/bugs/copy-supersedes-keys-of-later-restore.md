# A copy of one table made a later full restore refuse its keys

- **Found by:** a tester of recent fixes, as a regression of [restore-omits-saved-keys.md](restore-omits-saved-keys.md)
- **Symptom:** After `restore --collection --as` and then a full restore, a repeated commit was `compacted` and not a duplicate.
- **Cause:** The first restore added the keys as superseded, and the second added only missing ones.
- **Fix:** A restore that loads all tables of a saved commit also replaces a superseded record of that commit.
- **Cost:** None.
- **Test:** `test_keep_keys_in_full_restore_after_copy_of_one_table`
