# An elected controller ignored SIGTERM while the store was down

- **Found by** a tester who followed the manual.
- **Symptom.** With a standby, it still ran 45 s after the signal.
- **Cause.** `Leadership::hand_over` waited without a deadline for the authority to confirm the epoch's end.
- **Fix.** It fails as `Indeterminate` after one lease duration and the timeout. The controller then exits, 22 s after the signal. It has no cost.
- **Tests.** `end_handover_that_the_store_cannot_confirm` and `test_stop_controller_while_store_is_down`.
