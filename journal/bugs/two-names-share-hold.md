# Removing the hold on a former name released that on the new one

- **Found by:** testers of the core, the clients and the manual, and a review
- **Symptom:** After a rename, a controller added the new name and removed the former one. Its held timestamp was compacted, and no call failed.
- **Cause:** The session kept holds by name, in one `ReadHold` that keeps them by collection.
- **Fix:** Each name has its own hold in the control API. In Rust the hold passes to the newer name. Cost: one more hold set in the store while a collection has two held names.
- **Test:** `test_hold_each_name_of_a_renamed_table_separately` in `test_renames.py`, and `pass_a_hold_to_the_new_name` in `client/renames.rs`.
