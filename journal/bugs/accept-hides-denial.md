# `recover accept` reported a denial as `indeterminate`

- **Found by:** a tester of the manual and the operator's tools
- **Symptom:** With a tenant's credential, the command ran for 30 s and said to repeat it later.
- **Cause:** Its loop over the nodes discarded every error, and it took any failure to follow a possible change.
- **Fix:** The loop, which `recover quorum` shares, ends with a denial unless another node serves the request. `recover accept` first sends
  a request without an effect, so only a failure after that one is `indeterminate`.
- **Cost:** One more request to each node. A node that does not answer delays the denial until its request times out.
- **Test:** `report_an_acceptance_with_a_tenant_credential_as_denied`
