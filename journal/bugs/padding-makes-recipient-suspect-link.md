# The padding of a probe can make its recipient suspect a working link

- **Found by:** a unit test of the routes
- **Symptom:** Beside a stalled link of 50 kB/s, the node at the other end of a link of 190 kB/s reports a possible loss. It then answers its
  forwarded requests with `Unknown`, and their clients send them again. Nothing is lost or answered wrongly.
- **Cause:** The probe's 50 kB delay that node's pongs by 260 ms, and its timeout is 250 ms. Only the probe's sender extends its own timeout.
- **Attempt:** Restarting the timeout at each message of padding removes the report. But on a link that is slower than the stalled one, the
  recipient then finds a stall without a bandwidth, beside which any prompt link counts as faster, and a test of the probe fails. That
  could depose a leader, which costs more than a resend, so it was dropped.
- **Fix:** [Priorities](../link-priorities.md) replaced the probe.
- **Test:** `send_short_messages_past_large_one_on_narrow_link`.
