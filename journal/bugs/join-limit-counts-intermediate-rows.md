# A join with one output row was refused as too large

- **Found by** a tester of views.
- **Symptom.** A join of three inputs stayed `compacted` if the first two shared a skewed key that the third lacked.
- **Cause.** The inputs were joined in pairs, and the limit counted every pair. It also counted pairs that cancel, of a row that
  one timestamp inserts with a row that it retracts.
- **Fix.** All inputs are joined at once, key by key. Only the combinations that exist before or at a timestamp are enumerated,
  each once, and their size is computed beforehand.
- **Tests.** `compute_empty_join_whose_first_inputs_share_a_skewed_key`, `compute_empty_join_whose_skewed_key_moves_to_the_other_input`
  and `match_product_of_three_inputs_that_change_together`.
