# An idle client lost the store when its nodes were replaced

**Found by** a tester of the operator's tools. After three joins and three removals, every call of an idle leader or session was `unavailable`.

**Cause.** Only calls refreshed the list of nodes.

**Fix.** The task that selects the gateways refreshes it too: when it is old, and when a gateway is lost. **Cost.** One request every 4 to 8 s
for an idle client.

**Test.** `learn_of_new_node_without_call`.
