# A restore gives a collection a reserved name

- **Found by** a tester of the operator's tools.
- **Symptom.** `restore --as` accepted `system`, `system/clusters`, `acme/_imports` and `acme/_idempotency`, which a rename refuses. After the last, a keyed commit failed with "unknown idempotency record format".
- **Cause.** A restore does not apply a rename's check to the new name.
- **Open.** The fix is that check, before the first creation.
- **Expected failure.** `test_refuse_restore_as_reserved_name`.
