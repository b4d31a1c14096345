# Resends of a large transaction saturate a slow network

- **Found by:** a tester of the network
- **Symptom:** With 2 MB/s from every node, a transaction of 3.6 MB on three partitions needs 10 MB of traffic. It caused 86 to 125 MB, ended
  as `indeterminate`, and stalled other tenants for 15 to 25 s. Nothing is lost or answered wrongly.
- **Fixed causes:**
  1. The coordinator repeated each `Prepare` every 400 ms and gave up after 3 s, and recovery aborted the transaction while its parts were in
     transit. On busy links a large `Prepare` is now [sent once](narrow-link-stops-large-transactions.md), awaited for 10 s and recovered after 4 s.
  2. A leader logged and replicated every copy of an attempt. It now logs a copy without its writes if the attempt has a result or is in flight.
     That copy carries a refusal, so it cannot commit by itself. Copies that wait for a guard or a turn keep their writes.
  3. A leader dropped a `Prepare` whose floor read had queued behind the other parts for 1 s. A large one now waits for 4 s.
- **Cost:** If its gateway fails while links are busy, a large transaction blocks reads of its tables for 4 s instead of 300 ms. A leader that
  cannot reach the timeline keeps a large `Prepare` in memory for 3 s more, and later requests of the same gateway queue behind it.
- **Open causes:** A coordinator repeats its requests at the first answer to a probe after a loss or a change of leader, even those that it sent
  later. The gateway's service check waits behind the transaction, so the client sends it again through the next gateway. Resent appends and
  staged rows are still logged in full.
- **Attempt:** Keeping such a commit on its gateway for 3 s or 9 s, before fix 3, prevented no timeouts. It delays failover, and was dropped.
- **Tests:** `send_large_prepare_once_and_postpone_its_recovery`, `grey::log_concurrent_sends_of_one_attempt_once`, `answer_stripped_resend_with_first_result_or_abort`,
  `repeat_no_request_that_follows_loss` and `grey::log_rows_of_resent_append_once`.

| Fixes | Build | Transactions | Timed out | Traffic | With a stall over 5 s | Longest stall |
|---|---|---|---|---|---|---|
| 1 | release | 12 | 6 | 26 to 62 MB | 7 | 9.1 s |
| 1 and 2 | dev | 34 | 8 | 16 to 39 MB | 4 | 6.3 s |
| All | dev | 18 | 0 | 15 to 31 MB | 1 | 5.2 s |

[Priorities on links](../link-priorities.md) later replaced fixes 1 and 3 and their tests, and made `repeat_no_request_that_follows_loss` pass.
A leader now logs resent appends and staged rows without their rows too, so `grey::log_rows_of_resent_append_once` passes. A client cancels an attempt
of 64 KiB or more before it resends it. The cancellation returns the outcome if there is one, and otherwise the rows go in a new attempt.
