# One node with an expired certificate made `jovial status` fail

- **Found by** a tester of deployments.
- **Showed as** `denied` and no report, while commits succeeded.
- **Cause:** any node's `denied` became the result, and a failed TLS handshake is one.
- **Fix:** it is the result only if no node answers. Otherwise the report names the node.
- **Test:** `test_report_status_beside_node_with_refused_certificate` in `clients/python/tests/test_security.py`.
