# A drained node served no client

**Found by** a tester of the cluster. A client that reached only that node could not commit, and lost its lease.

**Cause.** A node that was not active redirected every request, so that its clients would learn of the others.

**Fix.** Only a node that is stopping or being removed redirects. Clients learn of a drain from the list of nodes, within 8 s. No cost.

**Test.** `serve_client_that_reaches_only_drained_node`.
