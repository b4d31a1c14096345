# A backup did not sync the ancestors that it created

- **Found by:** a tester of recovery, with `strace`
- **Symptom:** `backup a/b/c` synced neither `a` nor its parent, so a power failure could lose the backup.
- **Cause:** Only the parent of the last directory was synced.
- **Fix:** The parent of each new directory is synced.
- **Test:** `list_every_new_directory` in `files.rs`.
