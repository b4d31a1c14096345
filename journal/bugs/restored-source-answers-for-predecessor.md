# A restored source answered for another history of its name

**Found by** a tester of the operator's tools.

**Symptoms.** A source was read at offset 5, dropped, created again and written to offset 5. That offset was refused without a history version, but
after a backup and a restore it gave the second history's rows. After `restore --tenant staging --as acme`, a view gave staging's rows at a past time
at which it had given acme's. And `export` and `checksum` could not read an offset that needs a version.

**Cause.** A restore took the backup for the only history that the name had ever had. The two commands had no way to pass a version.

**Fix.** If the catalog cannot rule out an earlier use of the name, every offset of a restored source needs the history version, and a renamed source
gets a gap up to the restore. `export` and `checksum` take `--history-version`. Saving the stable offsets in the backup would miss a re-creation after it.

**Cost.** After `init --from-backup`, reads at the backup's offsets need the version too.

A backup of an unrelated cluster under a used name was [fixed later](restore-from-other-cluster-rewrites-past.md).

**Tests.** `require_the_history_version_for_an_offset_that_is_restored_under_a_used_name` and
`refuse_the_past_times_of_a_source_that_is_restored_under_the_name_of_another`.
