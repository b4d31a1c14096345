# The expiry of the issuing authority was not reported during its replacement

- **Found by** a tester of deployments.
- **Showed as** a validity of one year in the metric and in status, seconds before callers of a session failed.
- **Cause:** the latest expiry in `ca.crt` counted, which was the successor's.
- **Fix:** that of the chain's own issuer counts.
- **Test:** `report_expiry_of_issuing_authority_beside_its_successor` in `crates/common/jovial-net/tests/expiry.rs`.
