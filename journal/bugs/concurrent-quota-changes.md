# Two concurrent `tenant set-quota` commands lost one limit

- **Found by** a tester who followed up open leads.
- **Symptom:** `--storage` and `--write-rate` both succeeded, and one limit had its old value.
- **Cause:** the command read both limits and wrote both, with no condition.
- **Fix:** it sends only the given limits, and the catalog merges them.
- **Test:** `keep_the_limit_that_an_update_of_a_quota_omits`.
