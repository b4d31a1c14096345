# A client with a narrow uplink repeated its requests until they timed out

- **Found by** a tester of the core.
- **Symptom.** A transaction of 3.5 MB at 12 Mbit/s sent 16 MB and failed. A stream at 4 Mbit/s ended as `indeterminate`.
- **Cause.** A ping or a service check waited behind the request in the socket's buffer, which the client cannot see, while an idle gateway answered.
  So the request moved there, over the same uplink, and made that gateway look silent in turn.
- **Fix.** A node sends a progress frame every 10 ms while one frame stays incomplete. It is a pong with the id 0, which 0.6.0 already takes as a sign
  of life, so it needs no cluster version. The client allows an upload to pause for as long as it has lasted, up to 1 s, and counts a service check's
  delay only from when its query can have arrived.
- **Not chosen.** `TCP_NOTSENT_LOWAT` and the kernel's count of unacknowledged bytes see only the first hop, so not past a proxy or a relay. A frozen
  process's kernel also goes on acknowledging. Neither was built.
- **Result.** The transaction sends 3.53 MB and takes 2.9 s. The stream sends 6.7 MB for 6 MB of rows, in 13.5 s (one run each).
- **Cost.** Counted: a clock reading for each read that ends within a frame, and 100 small frames a second during a slow upload. A node that
  freezes during one is left up to 1 s later.
- **Limit.** A request must still arrive within 10 s, which is a node's limit for a large frame and the life of a lease token.
  `test_commit_transaction_whose_upload_takes_over_ten_seconds` is expected to fail. Staging the rows after such a failure would lower the least rate.
- **Tests.** `send_each_request_once_over_narrow_uplink`, `suspect_node_that_stops_during_upload` and `test_send_transaction_once_over_narrow_uplink`.
