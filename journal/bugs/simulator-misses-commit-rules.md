# The simulator missed broken rules of the commit path, and the checker a refusal under a hold

- **Found by** the planted bugs, and a review of the checks.
- **Symptom.** Five planted bugs passed 1,000 seeds. A `compacted` answer between a hold and its collection's creation passed the checker.
- **Cause.** A history shows an unpublished acknowledgement only if a second call falls within a few milliseconds. The checker
  discarded every refusal that might precede a creation.
- **Fix.** The simulator compares each commit with the timeline's replicas. The checker compares such refusals with the holds.
- **Tests.** The planted bugs `reply-before-publish` and `vote-before-publish`, each within 40 seeds;
  `witness_no_request_with_reports_for_an_earlier_process` for `ignore-incarnation`;
  `ignore_the_report_of_a_move_that_has_been_ended` for `keep-moving-after-drop`; `detect_refusal_between_a_hold_and_the_creation`.
  `skip-floor-of-every-part` shows only if every participant's leader is behind the timeline, which the fault `lag-timeline` arranges.

One seed of 8,000 failed through the workload's fault: it read offset 0 of a re-created source without the history version, which
the manual says is refused. A replay of that seed (5002115 at `eaf3bd1`) shows this refusal and no other. It now passes the version.

Two more checks had been weakened by fixes. `detect_any_wrong_byte_of_an_acknowledged_record_after_a_power_loss` damaged only one short
record, and now also damages records of several sectors, first in their segment or not. The simulator's operator vouched for any
leaderless group with a lost disk, which could hide a failed election, and now does so only if another member is unverified.
