# A tenant's credential dropped a view's input without `--force` (open in part)

- **Found by:** a tester of the manual
- **Symptom:** Without a session, `collection drop` succeeded, and the view failed.
- **Cause:** The credential may not read `system/views`, which has all tenants' definitions, so the drop was forced.
- **Fix:** Such a drop is a `conflict` if the tenant's catalog has any other view. A session, which reads the definitions, refuses only the drop of an input.
- **Cost:** One listing of the tenant's collections. Beside a view, the drop of an unrelated collection needs a session or `--force`.
- **Open:** The credential cannot see another tenant's view that reads the collection. The catalog would have to record readers, which is a new stored field.
- **Test:** `test_refuse_drop_of_view_input_with_credential_of_tenant`, whose case with another tenant's view is expected to fail
