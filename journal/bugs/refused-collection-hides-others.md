# `collection show` described nothing beside a refused collection

- **Found by** a tester of the forced recovery.
- **Symptom.** After a forced recovery, it failed for all its collections if one was not accepted yet.
- **Cause.** One request describes all collections of a partition, and is answered or refused whole.
- **Fix.** After half of its timeout, the command describes them separately. It prints those that are available, and fails with the name of one that is not.
  The library's and the sessions' calls still return all descriptions or an error.
- **Cost.** One request for each collection, only after that failure.
- **Test.** `describe_intact_collection_beside_refused_one`.
