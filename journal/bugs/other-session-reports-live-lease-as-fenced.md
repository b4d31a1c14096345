# Another session reported a live lease as `fenced`

- **Found by:** a tester of recent fixes
- **Symptom:** A commit under the lease took effect after another session had answered `RenewLease` with `fenced`. `CloseLease` succeeded there too, as at a restarted session.
- **Cause:** A handle was a random number, so a session took each that it lacked for that of an ended lease.
- **Fix:** A handle encodes its lease's id, masked by the cluster and the credential. A session that lacks it asks the authority, and answers `unavailable` until the lease has ended.
  It remembers for 30 s the handles that it has ended itself, since the authority lists a closed lease until its expiry.
- **Not chosen:** Another error for every unknown handle, since a caller then never learns the end after a restart. A fixed wait, since the other session may go on renewing.
- **Cost:** Counted: one query for each call with an unknown handle. After a session's restart, `fenced` comes up to one lease duration later. No successor can lead before that.
- **Tests:** `test_refuse_delayed_commit_after_reported_fence`, `decode_handle_only_for_its_cluster_and_caller`
