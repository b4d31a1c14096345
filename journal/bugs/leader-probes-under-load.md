# Probes for leaders grew with the latency

**Found** by counting the messages of a starved node of 12: probes and their answers were 1,630 of 4,840 a second, against 450 forwarded requests.

**Cause.** A gateway probed a partition's replicas once a reply took 400 ms, although other replies of that partition kept arriving. A coordinator did so after 60 ms at any load,
and again every 20 ms. Most transactions on several partitions take longer on 48 small machines.

**Fix.** An outcome counts as the answer to a probe. A coordinator waits for three times its mean vote, from 60 to 400 ms, unless it knows that its request is lost.
Under load it therefore finds a leader whose announcement it has missed up to 340 ms later. The count was not repeated.

**Tests.** `take_an_outcome_for_the_answer_to_a_probe` and `probe_no_leader_that_votes_as_slowly_as_usual` in `jovial-core`.
