# Replacing the authority undid revocations

- **Found by** two testers of the access rules.
- **Showed as** a revoked credential that worked again after a `cert revoke` under the new authority.
- **Cause:** `cert revoke` and `cert issue` replaced a credential's `ca.crl` with the file of one authority.
- **Fix:** they merge the files by issuer, keep the more complete list of each, and refuse two lists that have diverged. A process
  uses the newest list of an authority if the file has several.
- **Test:** `keep_revocations_of_other_authority_and_of_newer_list` in `crates/tools/jovial-cluster/src/revocation.rs`.
