# The manifests served one namespace, and lost holds

**Found by** a tester of deployments, by reading.

**Cause.** Nodes advertised names without a namespace, which clients elsewhere cannot resolve. The sessions' Service could send a renewal to another session than the hold's.

**Fix.** The names have the namespace, and the Service has `sessionAffinity: ClientIP`. `deploy/check.sh` validates both with an API server; no test runs Kubernetes.

**Tests.** `advertise_name_that_resolves_in_every_namespace` and `route_each_caller_to_one_session` check the text of the manifests.
