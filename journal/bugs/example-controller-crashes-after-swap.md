# The example controller crashed in a loop after a swap

- **Found by:** a tester of the manual
- **Symptom:** Each start ended with `CompactedError`.
- **Cause:** A hold with `at_least` was granted before the swap, where a read by name is refused.
- **Fix:** Such a hold starts when the table got its name, and the example starts again after `NotFoundError` and `CompactedError`.
- **Test:** `test_hold_swapped_table_from_the_start_of_its_name`, and `test_example_controller_counts_through_failures`.
