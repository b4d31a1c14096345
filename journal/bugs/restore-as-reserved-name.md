# A restore gave a table a reserved name

- **Found by** a tester of refusals.
- **Symptom.** After `restore --collection NAME --as TENANT/_idempotency`, the tenant's keyed commits were `invalid`.
- **Cause.** Only a rename checked its new name.
- **Fix.** `--as` refuses the tenant `system`, and the name of a table of keys or of imports for any other table. **Cost:** none.
- **Test.** `test_refuse_restore_as_reserved_name`.
