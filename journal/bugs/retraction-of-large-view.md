# A view above 2 GiB could neither stop nor be recomputed

- **Found by:** reading the code
- **Symptom:** Not run at that size. A failed or restored view retracts all its rows in one append, which would be
  refused for good.
- **Cause:** A view grows past the limit of one append through many.
- **Fix:** That limit does not apply to a derived source.
- **Test:** `limit_the_size_of_a_stage_unless_its_source_is_derived` in `partition/tests/mod.rs`.
