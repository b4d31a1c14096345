# A drop with a short timeout outlasts a short pause

- **Found by** a tester of late calls.
- **Symptom.** An HTTP drop with a timeout of 200 ms, whose connection stayed open, waited for 0.7 s at a paused session. It then dropped a later table of that name, as in release 0.6.0.
- **Cause.** A pause below `MIN_STALL_DURATION`, 1 s, is no stall. `issued_at` is checked only beyond the same age.
- **Open.** A lower threshold would take the delays of a busy machine for stalls. A bound from each request's own connection, such as the last time that its socket was empty, is untried.
- **Expected failure.** `test_drop_no_later_owner_of_name_after_short_pause`.
