# `view drop A B` reported a refusal after dropping A

- **Found by** a tester of the clients.
- **Symptom.** The command failed with `conflict` or `not_found`, which promise no change, and A was gone.
- **Cause.** It returned the error of the first view that failed.
- **Fix.** An error after the first view is `indeterminate`, and names the cause.
- **Test.** `report_partial_drop_of_several_views_as_indeterminate`.
