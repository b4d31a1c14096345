# An interrupted `init` never finished

**Found by** a tester of the operator's tools.

**Symptoms.** The last request reached one of five nodes. The cluster had no catalog, and a repeat was `already_exists`.

**Cause.** Only a node with the parameters of `init` can write a control group's first entry. The others passed the leadership among
themselves, and with six nodes the one that had them could be no voter.

**Fix.** A leader without them asks every node, and one that has them answers while the group is new.

**Test.** `finish_an_init_that_reached_only_a_node_without_a_control_replica`.
