# A conditional commit failed beside a bulk load of other keys

- **Found by** a tester.
- **Symptom.** `unavailable: the preconditions cannot be checked`, at the timeout, although nobody wrote the keys.
- **Cause.** A leader checks at most 512 KiB of a table's recent writes. The client checks the older ones and sends again, but the load wrote more than
  that in each round trip.
- **Fix.** After three such refusals and 1 s, the commit locks the tables of its preconditions for its next attempt.
- **Not chosen.** A larger budget at the leader only moves the limit, and delays other tenants. Trusting a lock on the keys instead of the check would make
  safety depend on locks, which a change of leader loses.
- **Cost.** The load waits for one attempt. A credential that cannot lock such a table can still starve.
- **Test.** `test_commit_plan_beside_bulk_load_of_other_keys`.
