# A short gap in a source becomes a long one in its view

- **Found by:** a tester of views
- **Symptom:** A source skipped 1 ms during a worker's outage of 10 s. The view was then `compacted` for seconds on both sides.
- **Cause:** Not confirmed.
- **Open.** No fix has been tried, and it has no test.
