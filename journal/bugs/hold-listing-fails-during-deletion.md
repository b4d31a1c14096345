# A listing of holds failed while a partition deleted or moved one of its collections

**Found by** a browser test of the console: the lookup of a dropped tenant was `unavailable: the request was refused: Moved`.
`jovial explain`, `hold list` and the progress of an erasure make the same call.

**Cause.** `Client::list_holds` asked the partitions that the catalog named, once. A partition refuses a collection that it has deleted or frozen before the catalog knows.

**Fix.** It asks the catalog again after a backoff, until its timeout. That costs nothing without a refusal.

**Test.** `list_holds_while_partitions_delete_other_collections`.
