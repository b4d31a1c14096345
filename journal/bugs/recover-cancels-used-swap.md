# A swap that a recovery cancelled gave a past time a second answer

**Found by** a tester of recoveries.

**Symptoms.** One table's cell went down in the middle of a swap, which then ended. The recovery lost the swap in the catalog and in the other partition. The intact table got its name back,
and answered for times at which the other had answered.

**Cause.** A cancellation assumed that no new name had been used. But the catalog ends a swap once both partitions have its first step.

**Fix.** A partition that records a loss refuses each collection with a pending name, and gives it a gap over the lost interval. It also refuses one that the catalog renames to `recovered-ID`.

**Cost.** A rename that would have ended harmlessly needs an acceptance too.

**Tests.** `refuse_a_table_and_its_lost_times_if_its_rename_was_pending`, `refuse_a_table_that_loses_its_name_in_a_recovery`, and the simulator's profile `partial-recovery`.
