# A restore forgot a loss if the backup had no table of records

- **Found by** a tester of the operator's tools. The partial restores were a known issue.
- **Shows as** a keyed commit and an import that apply twice after a restore, although the live store refused them. The recovery had lost the creation of `_idempotency` and `_imports`.
  The same happened to a lost key after a partial restore, and to another tenant's key that the backup did not have.
- **Cause:** a restored table had no loss. Only a marker in a restored table of records stood for it.
- **Fix:** a restore gives the table its saved `shared_loss_end`, which keys and new streams check against any table of records that was rebuilt or created since. A backup marks the imports of a tenant without
  `_imports`. Such a table of keys also does not vouch for another tenant's restored table. `journal/lost-keys.md` says why the markers stay.
- **Cost:** one log entry for each restored table that has such a loss. For one retention after a restore, a cross-tenant commit under a tenant's first keys needs `key_created_at`.
- **Test:** `check_repeats_without_record_tables`, in `refuse_unknown_keys_and_imports_whose_rows_a_recovery_may_have_kept_alone`.
