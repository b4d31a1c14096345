# A backup on a slow link never completed, and pinned history without a bound

- **Found by:** a tester of the services at their limits
- **Symptom:** With 15,000 tables at 4 MB/s, it began its base 20 times. With writes above the rate of the location, the since fell back for ever.
- **Cause:** Its 32 scans overloaded its own client, one refusal discarded the whole copy, and any uploaded part counted as progress.
- **Fix:** The number of scans follows their latency, and a refused one is repeated. A first copy is spread over segments. A segment has a time limit, after which the backup skips to the present and reports the gap. The parts of failed attempts are deleted.
- **Test:** `keep_the_progress_of_a_first_copy_that_is_interrupted` and `skip_and_report_the_history_that_a_slow_location_cannot_take`.
