# A time that `Freshest` had returned got a second answer

**Found by** a tester of recoveries.

**Symptoms.** A source led the present by 3 s, and was read at `Freshest`, dropped and created again as a table. Once that timestamp had passed, a read there was empty,
and a precondition on it passed and left a count of -1. No fault was needed.

**Cause.** The library looked the history version up by itself, and so read ahead of the present for a caller that had no version and kept none.

**Fix.** Such a request marks its version as implicit, and is served only up to the present. A closed source is exempt, since its last timestamp never passes.
Starting a successor at its predecessor's upper was the alternative. It needs a record that a disaster loses, and makes a successor unreadable for as long as the lead.

**Cost.** A `Freshest` read waits up to 5 s for rows that are just ahead, so that a writer still reads its own. It omits rows that are further ahead, and a listen delivers each
row when its time comes, unless the caller passes the version. A listen on a closed source still delivers rows that are over 5 s ahead at once.

**Tests.** `refuse_precondition_on_freshest_read_of_leading_source_in_its_successor` and `reveal_no_future_time_unless_the_caller_gives_the_version`.
The expected failure for the closed source is `test_report_no_future_upper_of_closed_source`.
