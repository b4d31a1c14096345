# A forced recovery dropped a collection that had moved twice

**Found by** a tester of recovery. A review found the other three cases, and a tester of the operator's tools showed
the second and the third.

**Symptoms.** With one node down, a table moved twice. Both destinations lost their other disks, and `recover quorum` dropped the table.

**Cause.** Four paths deleted the former owner's copy before every voter of the new owner had the collection:

| Path | Effect |
|---|---|
| A second move replaced `former_owner` | The table was dropped |
| A move back deleted the kept copy when its import began | No partition had a complete copy on every voter during the import |
| The survivor of a move back had a copy from before the table left. It served that one, and reported the import as replicated | The writes that the former owner had on running nodes were deleted |
| A recovered catalog that learned of a move from the partitions recorded no former owner | The origin deleted its copy at once |

**Fix.** The partitions begin a move only once the former owner is released, so some partition always has the collection on every voter.
The catalog accepts the move, and abandons it after 30 s of waiting. A new owner whose copy predates the move reports the import as lost, and
the collection returns. Reconciliation records the latest exported copy as the former owner's.

Keeping the older former owner would let the second move run, but would lose the writes between the moves, and cannot serve a move back.

**Cost.** A move directly after another starts up to a second later. A collection that has moved into a partition with a stopped voter
cannot leave until that node is back or replaced.

**Tests.** `keep_a_table_that_moves_twice_while_a_voter_is_down`, `keep_the_former_owners_copy_during_a_move_back`,
`prefer_the_former_owner_to_a_copy_from_before_a_move_back`, `report_a_lost_move_back_while_the_former_owner_has_a_later_copy` and
`rebuild_lost_entries_from_the_most_recent_copies`. The simulator's forced recoveries now meet moves.
