# Nothing bounded the buffers of views that retract their contents at once

- **Found by** a review of what a worker allocates.
- **Symptom.** No abort was seen. Sixty views that failed at one timestamp each scanned and staged their 5 MB at once. Under a write rate,
  none of them could append its gap, so reads waited instead of being refused.
- **Cause.** A retraction has a scan and an append of its own, of up to about 25 MiB, after its dataflow has left the budget. Each view
  that opens its output also reads the assignments of the whole cluster.
- **Fix.** Contents above 64 KiB need one of the worker's two permits, of which a tenant gets one. Without it, a failed view extends its
  gap and retracts later. Eight views at a time read the assignments.
- **Cost.** A recomputed view with large contents waits for a permit, which two tenants under a low write rate can occupy.
- **Test.** `keep_worker_alive_when_many_views_retract_at_once`.
