# `init` gave nodes with `--cluster-id` another id

**Found by** a tester of the operator's tools.

**Symptoms.** `init` and a restore succeeded, and every node exited at its next restart.

**Cause.** Only joining and restarting checked the option.

**Fix.** Such a node refuses `init`, before anything has changed.

**Test.** `refuse_to_initialize_a_node_that_is_pinned_to_a_cluster`.
