# A client went on refusing writes beside an idle store

- **Found by:** a tester of the limits, in 0.6.0.
- **Symptom:** After four pauses of 7 s, a third of the commits were `overloaded` for 7 s more.
- **Cause:** A client refuses a write whose timeout is below its latest queue delay, for twice that delay. Refused writes measure nothing, so only time ended that.
- **Fix:** A refusal with nothing in flight sends a request for a timestamp, whose prompt answer ends the refusals. A call whose timeout has already passed gets the error of its timeout.
- **Cost:** At most ten small requests a second while writes are refused.
- **Test:** `refuse_writes_only_while_queue_delay_lasts`.
