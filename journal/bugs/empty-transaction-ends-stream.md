# A transaction without writes ended an unnamed stream

- **Found by:** a tester of clients
- **Symptom:** It was `invalid`, and no later transaction committed. A named stream and `Commit` accept it.
- **Cause:** Only a named stream has a row to write for it.
- **Fix:** The stream gives it a current timestamp once the earlier transactions have committed. Cost: it drains the pipeline.
- **Test:** `give_each_empty_line_its_own_timestamp` in `ordered_commit.rs`.
