# A node's metrics described another node

**Found by** a tester of deployments: with a stale DNS record, an unfit node served `unfit 0` and another node's leaderships.

**Cause.** `/metrics` and `/readyz` dialled the advertised address. An expired certificate also ended the scrapes that would have shown it.

**Fix.** They get the status inside the process, and the console's client connects only to the node's own cluster. `JovialNodeUnfit` is a new rule.

**Test:** `describe_own_node_wherever_its_address_leads`.
