# A survivor with an outdated view of the catalog served an outdated copy

- **Found by:** a developer, in a review of [an earlier fix](rebuilt-partition-serves-before-catalog.md)
- **Symptom:** A node was paused while a table moved away and back, and then was its partition's only survivor. With no message from the
  catalog, it resumed and answered a latest read from its old copy, which lacks its part of every transaction in between.
- **Cause:** Any placements counted as having applied the catalog, also those of the view that the node had kept in memory.
- **Fix:** `recover quorum` reads the version from the catalog's leader, and sends it with `Resume`. A leader proposes `Resume` only after it
  has submitted the fence or the placements of that version.
- **Cost:** One more request. The command fails, and must be repeated, if a rebuilt partition's leader gets no catalog for 30 s. If the catalog
  has no replica left, no rebuilt partition resumes. `Resume` has one more field, in version 3 of the log entries.
- **Test:** `refuse_an_outdated_copy_until_its_survivor_has_the_current_catalog`. It sends the command's requests itself and leaves the catalog
  without a leader, so that it needs no race.
