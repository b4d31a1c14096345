# A stream of over 2,048 tables followed a swap

- **Found by:** testers of the services and the clients
- **Symptom:** The stream committed to the new table with no error. A transaction on 2,200 tables was also refused after one on 2,000 others.
- **Cause:** The session cleared the stream's names above 2,048, and counted the kept ones toward each transaction's limit.
- **Fix:** It keeps the names for the life of the stream, and counts only new ones. Cost: they stay in the caller's memory budget.
- **Test:** `test_keep_names_for_the_life_of_a_wide_stream` in `test_renames.py`.
