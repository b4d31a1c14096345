# A second forced recovery forgot a loss from before the upgrade

- **Found by** a tester of the operator's tools.
- **Shows as** an import that is applied twice. One recovery before the finalization loses its progress, and a later one, which loses nothing, ends the refusal.
- **Cause:** a missing `shared_loss_end` stands for `lost_until`, but the second acceptance took it for no loss.
- **Fix:** it starts from the earlier accepted loss. There is no cost. The first attempt read that at the acceptance, when the recovery had already raised the floor,
  so every rebuilt table refused new keys. It is now read before the floor rises.
- **Tests:** `keep_a_shared_loss_that_was_accepted_before_the_upgrade`, `record_no_shared_loss_for_a_rebuilt_table_without_a_shared_commit`.
