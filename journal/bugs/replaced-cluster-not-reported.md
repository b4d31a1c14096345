# A replaced cluster was not reported

- **Found by** testers of views and of the Rust client.
- **Symptom.** After another cluster took over the store's addresses, a listen and a worker waited without any output.
- **Cause.** Calls without a deadline retry every transient error, and a node's refusal of the connection was logged only at
  the debug level.
- **Fix.** A client warns once for each node that refuses it. It keeps waiting, since its own cluster may return.
- **Test.** `warn_when_another_cluster_replaces_that_of_a_listen`.
