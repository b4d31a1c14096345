# A watchdog ended the lease of a process that awaited `campaign` or `hand_over`

**Found by** testers of the Rust client and of views. A standby was fenced while it waited.

**Cause.** Both calls wait without a deadline, and nothing reset the watchdog meanwhile.

**Fix.** They reset it while they are polled, so a blocked task still loses its lease. **Cost.** If another task than the main loop awaits them,
a hang of that loop is noticed only after they return.

**Test.** `keep_lease_with_watchdog_during_campaign_and_hand_over`.
