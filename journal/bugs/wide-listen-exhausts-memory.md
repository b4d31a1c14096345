# Listens on many tables took a node past its memory limit

**Found by** a tester of limits. Six listens on 500 tables, each with a row of 1 MB, took 1.9 GiB under a limit of 1 GiB.

**Cause.** Each page kept a cursor, with its block, on every run of every target.

**Fix.** A run is opened only when the page reaches its target at its next timestamp. Runs that wait for a later timestamp share 16 MiB: one with
a larger block keeps a copy of its next rows, and is opened again after them. Closing it instead would sort a run of 2 MiB again for each row.

**Cost.** Such runs are read more than once in a page.

**Tests.** `load_only_tables_that_page_of_updates_reaches` and `return_every_update_of_sources_that_exceed_their_memory`.
