# On nearly full disks a view stops when its worker restarts

- **Found by:** a tester of recorded histories
- **Symptom:** After a worker's restart, latest reads of an idle view timed out, and its input was not compacted, until the disks had space.
- **Cause:** Leaders refused the controller's rows in `system/assignments.CLUSTER`.
- **Fix:** Those rows may use the reserve, staged or not. Only controllers and operators can write them, and a view has at most one.
- **Test:** `reassign_view_while_all_disks_are_full`
- **Cost:** Two rows of the reserve for each reassigned view, until they are compacted.
