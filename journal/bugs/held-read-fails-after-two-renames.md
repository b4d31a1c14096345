# A held read failed after a swap and a rename

- **Found by:** a tester of the core
- **Symptom:** A running scan and a read at a held timestamp were `not_found`.
- **Cause:** An entry had the end of only the latest former name.
- **Fix:** It keeps the ends of the last 16, from cluster version 7 on. Cost: about 12 bytes for each.
- **Test:** `read_the_times_before_several_renames` in `client/renames.rs`.
