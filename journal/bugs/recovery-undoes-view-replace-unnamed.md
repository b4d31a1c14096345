# A forced recovery undid a view's replacement without naming the view

- **Found by** reading, and listed as a known issue.
- **Shows as** a view that returns to its earlier definition. The recovery named only `system/views`.
- **Cause:** the output's partition was intact, and the definitions cannot be read until they are accepted.
- **Fix:** accepting `system/views` prints each view whose output has had a later revision than its definition. Stopping such a view was not tried: its worker needs that definition to refuse reads.
- **Cost:** that command lists and describes all views.
- **Test:** `name_the_view_whose_replacement_a_recovery_has_undone`.
