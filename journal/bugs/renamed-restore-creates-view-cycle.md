# `restore --as` defined a view that read itself

- **Found by:** a tester of backup and restore
- **Symptom:** The view `acme/orders` read `staging/orders`. After `restore --tenant acme --as staging`, its reads timed out, its other input was never
  compacted, and `view drop` failed with `conflict`.
- **Cause:** A restore resolves inputs by name, and the renaming gave two collections of the backup one name.
- **Fix:** Such a renaming is `invalid`, before any change. That includes the case without a cycle, in which the view would read another collection.
- **Cost:** That tenant needs another new name.
- **Test:** `refuse_to_rename_a_collection_to_another_input_of_a_view`.
