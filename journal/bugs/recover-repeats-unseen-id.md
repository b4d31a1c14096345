# A collection id that no surviving disk saw can repeat after a second `recover quorum` (open)

**Found by** a review of the fix of [recover-revives-dropped-collection.md](recover-revives-dropped-collection.md).

**Symptoms.** A recovered catalog creates 1,000 collections and is lost, with every partition that knew them. A minute later, a second recovery starts
from a replica that lacks the first, and issues some of those ids again. A client that was not stopped can then reach another collection by an old handle.

**Cause.** A recovery resumes 10,000,000 above the higher of its last id and a clock that counts 4 ids a second. Two recoveries from the same state
differ only by that clock, so ids repeat if more than 4 a second were issued between them.

**No fix was tried.** Ids have 32 bits, so a much faster clock would use them up. Wider ids change every format, and limiting creations to the clock's
rate after a recovery would stall a restore. Stopping the clients before a recovery avoids the effect.

**Test.** `reissue_no_id_that_only_the_lost_disks_saw` is expected to fail.
