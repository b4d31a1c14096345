# A table that leaves the publication keeps its last rows

- **Found by** a review of the manual.
- **Symptom.** The table of a dropped, renamed or unpublished table still answered reads, beside newer rows of the others.
- **Cause.** Nothing recorded which tables a slot had written. Two slots could also write one table.
- **Fix.** `TENANT/postgres-tables` records that, and a snapshot empties the tables that have left. A second slot is refused.
- **Test.** `empty_tables_that_leave_publication`, `refuse_slots_and_tables_of_others`.
