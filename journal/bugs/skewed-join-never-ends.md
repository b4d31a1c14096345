# A join of a skewed key could not be interrupted

- **Found by** a tester of views. It was a documented limit.
- **Symptom.** With 150,000 rows of one key on each side, reads of the view timed out, and its thread kept a core busy
  after the view was dropped.
- **Cause.** The size limit only discarded rows. The library enumerates all pairs of a key in one call.
- **Fix.** The join first counts the pairs, and refuses more than the limit allows. That costs one more pass over the
  matching keys.
- **Test.** `refuse_join_of_skewed_key_without_enumerating_its_pairs`.
