# A latest read was `compacted` while its tables moved

- **Found by** a tester of the clients.
- **Symptom.** With a retention of 0, 4 of 23 latest reads of 900 moving tables failed with `compacted`.
- **Cause.** A move splits the request for a partition's tables. Only one part was fetched as a first page, whose failure makes the read pick another timestamp.
  The others counted as later pages, which race with the read's hold and cannot be repeated.
- **Fix.** Every part gets its first page before the scan begins. A timestamp that is compacted after a move does not count toward the limit of three.
- **Cost,** counted. A scan beside a move starts with one page for each part. Other reads are unchanged.
- **Open.** A read with more than one page on a partition can still be `compacted`, since a move delays its hold. A tester saw that in 4 of 34 reads of 4 MB, and in 2 of 61 with a retention of 1 s.
- **Test.** `test_read_moving_tables_without_retention`, which is an expected failure with large rows.
