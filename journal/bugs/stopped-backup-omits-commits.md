# A stopped backup exited with 0 and lacked the last commits

- **Found by:** a tester of backups
- **Symptom:** With 40 MB pending at SIGTERM and a slow location, none of it was saved.
- **Cause:** The stop had a fixed timeout of 5 s, which only logged a warning.
- **Fix:** It goes on while objects become durable, and exits with `unavailable` after 10 s without one. Cost: a stop takes as long as the upload.
- **Test:** `stop_only_after_the_acknowledged_commits_or_with_an_error`.
