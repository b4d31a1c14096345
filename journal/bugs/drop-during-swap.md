# A drop during a swap deleted the collection that was swapped in

- **Found by:** a tester of the catalog
- **Symptom:** A cascading drop of `orders_new` and its swap with `orders` both succeeded, and `orders` was gone.
- **Cause:** The drop checked the names, marked the views, and then dropped by id.
- **Fix:** The catalog checks the names at the drop. Each mark records the collection that it depends on, and is removed if that stays.
  Cost: one more transaction in a cascade. A cascade that crashes before the drop of its table is now cancelled instead of completed.
- **Test:** `drop_nothing_if_a_swap_precedes_the_drop_in_the_catalog` in `views/renames.rs`.
