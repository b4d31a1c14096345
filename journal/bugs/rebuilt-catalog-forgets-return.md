# A rebuilt catalog forgot that a table had moved back, so its outdated copy was served

- **Found by:** a developer, while testing [a paused survivor](survivor-serves-with-outdated-catalog.md)
- **Symptom:** A node was paused just as a table began to move away. The table moved back, and the node then was its partition's only survivor.
  In 1 of 5 runs, `recover quorum` did not name the table, which stayed readable. It lacks its part of every transaction since it left.
- **Cause:** A rebuilt catalog took a frozen copy for an undone move, and lowered the entry's `arrival` to that move. The partition then
  could not tell that the copy was outdated. This comes from the code and a unit test; the run's own copy was not inspected.
- **Fix:** The reconciliation keeps the higher `arrival`, so the table is refused until an operator accepts it. Entries of earlier releases replay as before.
- **Second case:** A tester of that fix paused a voter of both partitions of a move, and then moved the table twice more. The first origin's frozen copy
  was taken for a former owner's, which lowered `arrival` again. A copy from before the known arrival is now ignored.
- **Tests:** `keep_the_arrival_of_a_table_whose_copies_are_both_from_an_earlier_move` and
  `keep_the_arrival_of_a_table_whose_only_copy_was_frozen_by_an_earlier_move`. The run that first showed it has no script, and was not repeated.
