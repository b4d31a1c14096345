# An expired certificate replaced a valid one in a running process

- **Found by** a tester of deployments.
- **Showed as** "reloaded credentials", after which no client could connect.
- **Cause:** a reload verified the new chain, but ignored every error except a bad revocation list.
- **Fix:** a certificate that fails verification does not replace one that passes, and is tried again each second. The authorities
  and their lists reload separately, since the refused certificate would otherwise block later revocations.
- **Test:** `keep_valid_certificate_and_apply_revocations_beside_bad_replacement` in `crates/common/jovial-net/tests/expiry.rs`.
