# A revocation by root had no effect on a service user's nodes

- **Found by** a tester of deployments.
- **Showed as** a revoked credential that kept working, with nothing in the log.
- **Cause:** `cert revoke` wrote a file that only root could read, and a reload discarded read errors.
- **Fix:** a file keeps its owner and mode, and a first `ca.crl` takes those of `ca.crt`. A read error is logged, and does not
  keep the other files from being used.
- **Tests:** `give_list_access_rights_of_credential` in `crates/tools/jovial-cluster/src/revocation.rs`, and
  `keep_valid_certificate_and_apply_revocations_beside_bad_replacement` in `crates/common/jovial-net/tests/expiry.rs`.
