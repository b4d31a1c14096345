# A replacement stalls its view until the new input advances (open)

- **Found by:** a tester of names and views
- **Symptom:** With a source that appends every 6 s, a read of the view waited 6 s. If the source's writer stops, the wait has no bound.
- **Cause:** The successor opens the exclusive write handle, and `Difference::append` then waits for its input to pass the view's upper.
- **Why it is open:** No fix has been tried. Catching up before the opening does not help with an input that always lags.
- **Test:** `test_advance_view_while_new_input_is_stopped`
