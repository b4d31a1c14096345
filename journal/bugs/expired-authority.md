# Nodes accepted the certificates of an expired authority

- **Found by** a reading of the runbook, which says that they do not.
- **Symptom:** a credential kept working after its root in `ca.crt` had expired.
- **Cause:** rustls does not check the validity of a trust anchor.
- **Fix:** a chain is verified against the authorities that have not expired, and open connections are verified again at each expiry.
  **Cost:** a cluster whose only authority expires stops, as it does when its certificates expire.
- **Tests:** `refuse_chain_of_expired_authority_and_accept_that_of_its_successor`, `end_idle_connection_at_expiry_of_authority`.
