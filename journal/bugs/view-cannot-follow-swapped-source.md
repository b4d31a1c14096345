# A view could not be given its swapped source

- **Found by:** a tester of the manual
- **Symptom:** `view replace` was `unavailable` every time, once the writer had gone on with the new source.
- **Cause:** It waited for the old definition to reach the present, whose input had stopped.
- **Fix:** It does not wait if a replaced input was renamed and stands still for half the timeout. Cost: the view has a gap from its upper until the replacement.
- **Test:** `replace_an_input_that_a_swap_has_left_without_a_writer` in `views/renames.rs`.
