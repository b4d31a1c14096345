# A client that reused a sequence number got a partial transaction

- **Found by** the fault tests. The manual excused it.
- **Symptom:** the second transaction was acknowledged, and applied on some of its partitions or on none.
- **Cause:** partitions knew a transaction only by its lease and sequence number, so votes for one counted for the other.
- **Fix:** a transaction's id has a hash of all its parts, which the node computes. A partition that has the sequence number
  with another hash refuses the request. **Cost:** the hash, and 8 bytes in each vote and recorded outcome.
- **Tests:** `survive_client_that_reuses_a_sequence_number`, `count_no_vote_or_decision_for_another_transaction_of_the_same_sequence`.
