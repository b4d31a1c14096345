# A refused `node remove` removed some of the nodes

**Found by** a tester of the operator's tools.

**Symptoms.** With three of five nodes named, the command failed because too few would remain, and the first two were removed for good.

**Cause.** It sends one change for each node, and the catalog checks each by itself. `node drain` did the same.

**Fix.** The command applies the catalog's rule to the whole list first. Only a concurrent change can still leave it incomplete, which it reports as `indeterminate`.

**Test.** `change_no_node_if_too_few_would_remain`.

**Cost.** None.
