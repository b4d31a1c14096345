# One timestamp of a replaced source gave two answers

- **Found by** the simulator, whose check had been relaxed for offsets, and by testers of views and of the Rust client.
- **Symptom.** After a re-creation, a restore or a forced recovery, a read at an offset or at a future time returned the new
  history without an error. A listen that resumed without a history version mixed two histories, and so did one with a
  version if a table had replaced the source.
- **Cause.** The gap that a replacement leaves ends at the present. Only listens had a history version, a missing one meant
  the current one, and a table's was always 0.
- **Fix.** Reads take a history version too. Without one, a replaced source refuses offsets and future times, apart from those
  below the upper that it kept, and refuses to resume a listen. A view is exempt at past times, since it is never ahead.
  Tables have a version. The pages of a read share one version.
- **Cost.** One more request for a read of a source at `Freshest`, at an offset or at a future time.
- **What remains.** See [times that were answered in advance](passed-time-shows-new-history.md).
- **Tests.** `refuse_offset_or_future_time_of_replaced_source_without_its_version`,
  `refuse_to_resume_from_passed_upper_of_replaced_source` and `refuse_listen_from_lost_offset`. The simulator's recovery
  profile compares answers at offsets again, within each history version.
