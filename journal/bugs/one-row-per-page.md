# A scan or a listen got one row a page

**Found by** a tester of limits: a listen on 2,500 tables after one transaction on all of them, and a scan of a source after one append over
10,000 timestamps. Both would have taken hours.

**Cause.** Each page opened every run again, and charged 2 KiB for each against its 4 MiB of scanning. From 2,048 runs on, it was full after one row.

**Fix.** A page is charged only for the runs that the next page need not open again. A read of updates opens a run only when it reaches that
target at that timestamp. **Cost.** A page over very many runs takes longer, since it is filled.

**Tests.** `fill_pages_with_updates_of_many_tables` and `fill_pages_with_contents_of_many_stages`.
