# Resends of a large transaction saturate a slow network (open)

- **Found by:** a tester of the network
- **Symptom:** With 2 MB/s from every node, a transaction of 3.6 MB on three partitions needs 10 MB of traffic. It caused 86 to 125 MB, ended
  as `indeterminate`, and stalled other tenants for 15 to 25 s. Nothing is lost or answered wrongly.
- **Fixed causes:** The coordinator repeated each `Prepare` every 400 ms and gave up after 3 s, and recovery aborted the transaction while its
  parts were in transit. On busy links a large `Prepare` is now [sent once](narrow-link-stops-large-transactions.md), awaited for 10 s and
  recovered after 4 s. That leaves 24 to 72 MB and stalls of 4 to 11 s, and one such transaction in three still times out.
- **Cost:** If its gateway fails while links are busy, a large transaction blocks reads of its tables for 4 s instead of 300 ms.
- **Open causes:** The gateway's service check waits behind the transaction, so the client sends it again through the next gateway. A leader
  logs and replicates every copy of an attempt.
- **Attempt:** Keeping such a commit on its gateway for 3 s left 33 to 52 MB and as many timeouts, and was dropped. With every link at
  250 kB/s it cut the longest commit from 10 s to 5.5 s, in one run.
- **Tests:** `delay_recovery_only_of_large_transaction_on_busy_link`, `send_large_prepare_once_while_links_are_busy` and
  `report_lost_requests_once_after_loss_on_link_to_leader`. `grey::log_concurrent_sends_of_one_attempt_once` is expected to fail.
