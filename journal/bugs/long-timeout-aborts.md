# A very long `--timeout` aborted `ready` and `init`

**Found by** a tester of limits. **Cause.** The deadline overflowed; only the client library cut its timeout.

**Fix.** The option's parser cuts it to a year, for every command. **Test.** `accept_timeout_beyond_any_deadline`.
