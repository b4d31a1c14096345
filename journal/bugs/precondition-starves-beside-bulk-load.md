# A conditional commit failed beside a bulk load of other keys

- **Found by** a tester.
- **Symptom.** `unavailable: the preconditions cannot be checked`, at the timeout, although nobody wrote the keys. An idempotency key is a precondition too.
- **Cause.** A leader keeps 4 MiB of its partition's recent writes, and checks at most 512 KiB of a table's. The client checks the older ones and sends again,
  but the load wrote more than that in each round trip.
- **Fix.** A leader that cannot check a precondition watches its ranges from then on, and keeps the time of the latest write to each. The client's own check reaches
  the start of the watch, so the second attempt is checked exactly, whatever the load and the round trip. A watch that is lost, as with a leader, costs one more attempt.
- **Failed.** The first fix locked the whole table after three refusals. That [failed and stalled other commits](table-lock-fails-unrelated-commits.md), and helped neither
  an idempotency key nor a credential that cannot lock the table. It is removed.
  The first watch stored whole keys, and was cleared whenever it was full. A tester's eight callers with 1,000 long keys each then cleared each other's before any retry, and 14 of 25 timed out.
  A single key is now stored as its hash, and a full watch is cleared at most every 2 s. Meanwhile it takes only small requests.
  Each table that moved in also cleared the watches of all others, so 3 of 23 distant commits timed out beside a bulk move. It now clears only its own.
- **Not chosen.** A larger budget at the leader only moves the limit, and delays other tenants. A budget for each table would not help a commit to the loaded table.
  Trusting a lock on the keys instead of the check would make safety depend on locks, which a change of leader loses.
- **Cost,** counted. Until 60 s after a partition's last such refusal, its leader makes two searches in trees for each row that is written to a watched table.
  The ranges take 8 MiB at most, and one request's. Without a refusal, a write costs one test for an empty map. No message or format changes.
- **Tests.** `check_second_attempt_beside_any_load`, `pass_no_read_of_a_changed_range` and `test_commit_plan_beside_bulk_load_of_other_keys`.
