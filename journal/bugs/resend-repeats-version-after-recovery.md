# After a forced recovery, a resend was answered with a metadata version that had been used

- **Found by** the simulator, in seed 9003428 with `--profile recovery --fault step-clock` at `6c948bf`.
- **Symptom.** Two `set_metadata` calls with different metadata both returned version 1.
- **Cause.** The survivor had logged the first call as leader without committing it, and the lost majority gave its version to the second. The recovery
  committed the entry and gave the metadata a new version, so no precondition could pass on version 1. The recorded outcome still had it, and a resend got that.
- **Fix.** A forced recovery forgets the outcomes that name a metadata version or a writer generation.
- **Cost.** Such a call that is in progress across the recovery ends as `indeterminate`.
- **Tests.** `return_no_earlier_version_or_generation_to_a_resend_after_a_forced_recovery`, and the seed in `repeat_no_metadata_version_in_the_answer_to_a_resend`.
