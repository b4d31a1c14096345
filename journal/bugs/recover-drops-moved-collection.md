# A forced recovery dropped a whole collection that had recently moved

**Found by** a review of the journal.

**Symptoms.** A destination's survivor had been down during a move. The origin had deleted its copy, so the collection was dropped with all its
rows, however old. And a forced catalog that adopted an origin's frozen copy answered for the times at which the destination had served it.

**Cause.** The origin deleted its copy when a majority of the destination had the import, while a forced recovery may start from any replica.

**Fix.** The catalog records the former owner, which keeps its copy frozen until the destination reports the import on every voter. If the import is
lost first, the collection returns, with a gap from its freeze on. Finishing a move only when every voter has it would be simpler, but no move
could then finish while a node is down.

**Cost.** The origin keeps the space for about a second more, or until a stopped voter of the destination has caught up or been replaced.
That copy counts toward no quota. A second move [waits for that](second-move-drops-collection.md).

**Tests.** `undo_a_move_whose_import_only_lost_disks_had` and `serve_a_returned_table_and_refuse_the_times_of_its_other_owner`.
