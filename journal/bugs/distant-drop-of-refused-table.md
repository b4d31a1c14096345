# A distant session cannot drop a refused table

- **Found by** a tester of the fixes for late calls.
- **Symptom.** After a forced recovery, a drop with `issued_at` of a refused table was `unavailable` through a session with a round trip of 400 ms. At 280 ms it succeeded.
- **Cause.** By reading: the check of a recent `issued_at` waits 1 s for the partition's refusal, which exempts the table. A later check waits for a description, which never comes.
- **Open.** No fix was tried. The error names `recover accept`, after which the drop succeeds.
- **Expected failure.** `test_drop_refused_table_through_distant_session`.
