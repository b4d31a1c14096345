# A continuous backup kept the incomplete origins of release 0.6.0

- **Found by** a tester of the operator's tools, with no fault.
- **Shows as** a restored stream that skips lines. Its table was created again while the backup ran 0.6.0, which does not record that a name was reused.
- **Cause:** an origin was read again only when its table changed. The missing ends of losses also defaulted to "no loss".
- **Fix:** the first segment of each capture reads every origin. A missing end is bounded by `lost_until`.
- **Cost:** at each start, one lookup in the catalog for the tables that were renamed, replaced or recovered.
- **Tests:** `complete_the_origins_that_an_older_release_has_saved`, `bound_the_orphans_of_an_origin_without_loss_ends_by_its_recoveries`.
