# Resends of a large transaction saturate a slow network (open)

- **Found by:** a tester of the network
- **Symptom:** With 2 MB/s from every node, a transaction of 3.6 MB on three partitions needs 10 MB of traffic. It caused 86 to 125 MB, ended
  as `indeterminate`, and stalled other tenants for 15 to 25 s. Nothing is lost or answered wrongly.
- **Causes:** The coordinator repeated each `Prepare` every 400 ms and gave up after 3 s. A leader logs and replicates every copy of an attempt.
- **Attempt:** While links are busy, the coordinator [sends a large `Prepare` once](narrow-link-stops-large-transactions.md) and waits for 10 s.
  That leaves 36 to 64 MB and stalls of 4 to 9 s, as in release 0.4.0, and two such transactions of three still time out. The source of the
  remaining copies is not established. Delaying a large transaction's recovery to 2 s left 29 to 58 MB and the same stalls, and was dropped.
- **Test:** `grey::log_concurrent_sends_of_one_attempt_once` is expected to fail. It shows the second cause.
