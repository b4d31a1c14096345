# A moving table counted twice, and an unknown size as 0

**Found by** testers of storage and of tenants.

**Symptom.** A table of 60 MB moved under a quota of 100 MB: `stored_bytes` reached 170 MB, and a fifth of the commits were refused. After an election of the catalog, or a new quota,
`stored_bytes` was 0. A restart of all nodes lifted a quota for a second. Without a quota the figure included any amount of garbage.

**Cause.** Two sums, of which one took a missing report for 0. A node omitted a move's frozen origin and counted its import, and nothing related the two partitions' reports in time.

**Fix.** One sum, in `catalog/sizes.rs`. A node counts a collection only in the partition that its catalog names, and reports that catalog's version. The leader ignores a measurement from before the end of a move
of the tenant from or to that partition. Only a complete sum is shown or clears a quota's flag. A leader measures once its storage queue has run its log. Every tenant's live size is tracked.
[The decision](../tenant-usage.md) has the options and the cost.

**Tests.** `catalog::sizes::tests`, of which one is seeded; `count_only_the_copy_that_the_catalog_names`; `tests/known_issues/test_usage.py`; `match_usage_model_under_moves_drops_and_crashes`.
