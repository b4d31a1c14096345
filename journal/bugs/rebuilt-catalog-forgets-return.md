# A rebuilt catalog forgets that a table moved back, so its outdated copy is served (open)

- **Found by:** a developer, while testing [a paused survivor](survivor-serves-with-outdated-catalog.md)
- **Symptom:** A node was paused just as a table began to move away. The table moved back, and the node then was its partition's only survivor.
  In 1 of 5 runs, `recover quorum` did not name the table, which stayed readable. It lacks its part of every transaction since it left.
- **Cause:** A rebuilt catalog takes a frozen copy for an undone move, and lowers the entry's `arrival` to that move. The partition then
  cannot tell that the copy is outdated. This comes from the code and a unit test; the run's own copy was not inspected.
- **Why it is open:** It was found too late. `plan_reconciliation` should keep a higher `arrival` if the copy is in the entry's own partition.
- **Test:** `keep_the_arrival_of_a_table_whose_only_copy_was_frozen_by_an_earlier_move` is expected to fail.
