# Ids that no surviving disk saw repeated after a second recovery

**Found by** a review of the fix of [recover-revives-dropped-collection.md](recover-revives-dropped-collection.md).

**Symptoms.** While a replica was down, a forced or vouched catalog created 1,000 collections, and was lost with every partition that knew them. A
recovery from that replica issued some of those ids again, so a client that was not stopped could reach another collection by an old handle. Node ids
repeated in the same way, and the sequence numbers of events after any recovery.

**Cause.** Every recovery resumed 10,000,000 above the higher of its last id and a clock that counts 4 ids a second. Two recoveries from one state
differed only by that clock, and node ids did not use it.

**Fix.** No id is issued that a recovery from another replica would not skip.

| Counter | Rule |
|---|---|
| Collection and node ids, after a forced quorum or a proven loss | None is issued until every replica of the catalog has the recovery. If a node's topology shows a recovery that the survivor lacks, the skip doubles |
| Collection ids that only the survivor's machine remembers | Its timestamp marker keeps the highest that the node has seen, and from cluster version 7 the skip starts there. So an older image on the same machine repeats none |
| Collection and node ids, after a vouch | They skip 500,000, so a later recovery covers 19 vouches that it has not seen |
| Move ids | They follow the collection ids, and what the partitions report |
| Tenant ids | They skip likewise. Callers name tenants, so a quota may take an id at once |
| Leases, epochs, generations, versions of the catalog and of membership, and now events | They have 64 bits, and resume at the time in microseconds: see [recover-misses-clock-step.md](recover-misses-clock-step.md) |
| Any id after a restore into a new cluster | Two restores can issue the same collection id, but the cluster id differs, so an old client is refused |

**Cost.** If a replica of the catalog stops during `recover quorum`, creations and new nodes wait until it runs or is replaced.

**Limit.** A skip is finite. It does not cover 10,000,000 creations that the survivor and every remaining partition missed. Nor does it cover a second recovery from a disk image
that precedes the first, once every disk that saw the first is lost, if the survivor is on a new or rebooted machine: the two then differ only by the clock, so ids repeat if over 4 a second were issued in between.
32 bits have no room for a faster clock, and a random skip would replace a guarantee with a probability. Wider ids would end it, and change every format. The expected failure is
`issue_other_ids_in_a_recovery_from_an_image_that_precedes_an_earlier_one`.

**Tests.** `reissue_no_id_that_only_the_lost_disks_saw` now runs on three replicas, since the fix refuses the first creation instead of skipping it. Also
`reissue_no_id_that_followed_a_vouch_which_the_survivor_missed` and `reissue_no_sequence_number_of_a_lost_event`. For the marker, `resume_above_the_ids_that_the_machine_of_an_older_disk_image_has_seen`.
