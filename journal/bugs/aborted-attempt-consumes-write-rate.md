# An attempt without effect consumed the write rate, so its own retry was refused

- **Found by** a tester of recent fixes. Release 0.4.0 has it too.
- **Symptom.** At 10 KiB/s, 1 of 14 commits of 100 KB succeeded if they also wrote a hot key of another partition.
- **Cause.** Each attempt was charged at its admission, and nothing refunded an abort.
- **Fix.** A charge stays on the admitting node until the answer. If that shows no effect, the node refunds it, less the time in flight, which
  may already have paid for it. Otherwise the node sends it to the others, so no refund crosses the network.
  [A resend was still charged again](resend-refused-for-own-charge.md).
- **Cost.** Other nodes learn of a write one commit latency later, and never if its node crashes before the answer. Only admission control
  limits the log space of failed attempts.
- **Tests.** [Debits of applied rows](../flow-control.md#write-rates) have replaced the refunds and their tests.
  `charge_write_rate_only_for_attempts_with_effect` and `count_reused_request_id_once`.
