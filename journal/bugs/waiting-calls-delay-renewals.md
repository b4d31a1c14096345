# A connection's waiting calls delayed its own renewals

- **Found** in the code, and first listed as a known issue without a test.
- **Symptom.** With 2,048 calls in progress on one connection, a further `RenewLease` waited in the client, so the lease could end.
- **Cause.** That was the session's limit on HTTP/2 streams, and a client queues the calls beyond it in order.
- **Fix.** The limit, now 18,432, exceeds what the session's budgets admit. So a call is served or refused at once, and a renewal has its own budget.
- **Cost.** One connection can now fill its tenant's share of the requests, and gets `overloaded` where its client would have queued.
- **Test.** `test_renew_lease_beside_waiting_calls_of_same_connection`.
