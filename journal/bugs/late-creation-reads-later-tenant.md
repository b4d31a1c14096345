# A view that was created after its deadline read a later tenant

- **Found by:** a tester of late calls
- **Symptom:** A pause interrupted `CreateView`. After an erasure of its input's tenant, the view was created with the later tenant's rows. `CreateCollections` took effect after its deadline too.
- **Cause:** Both run in a task that no deadline or disconnect stops, and the view resolved its inputs there.
- **Fix:** The call resolves the inputs, and the task fails if a name has another id. A creation of one batch of collections keeps the call's deadline.
- **Cost:** Counted: one more lookup for each view.
- **Test:** `test_create_no_view_of_later_table_after_its_deadline`
