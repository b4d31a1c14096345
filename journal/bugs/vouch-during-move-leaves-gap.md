# `recover vouch` during a move made held history unreadable

**Found by** a tester of the operator's tools. Release 0.4.0 did not have it.

**Symptoms.** All machines lost power while tables were frozen for a move. Two returned, and the operator vouched for their intact disks.
Each such table had a gap of up to 11 s, so reads above a live hold and resumed listens were `compacted`.

**Cause.** A vouched catalog reconciles as a forced one. Whenever the origin's frozen copy was the most recent, it assumed that the
destination had served the collection and lost it. It also undid finished moves that the partitions had yet to apply.

**Fix.** Partitions report when they froze each copy, and the end of their latest lost interval. The origin gets a gap only if some partition
has lost history since the freeze, or the catalog names another owner. A finished move whose import is complete stays finished.

**Tests.** `keep_the_history_of_moving_tables_through_a_vouch`, `undo_a_frozen_move_with_a_gap_only_after_a_later_loss` and
`keep_a_finished_move_that_its_partitions_have_not_applied`.
