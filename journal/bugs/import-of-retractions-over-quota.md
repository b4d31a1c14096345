# An import could not retract rows over a storage quota

- **Found by:** a tester of the operator's tools
- **Symptom:** It failed as `overloaded`, while `commit` passed.
- **Cause:** Each batch adds a progress row.
- **Fix:** `_imports` draws on the allowance, as `_idempotency` does.
- **Test:** `import_retractions_over_a_storage_quota` in `tests/backup.rs`.
