# A session cannot read a held table after its drop (open)

- **Found by:** a tester of the session API
- **Symptom:** A read at the held timestamp is `not_found`, although a granted hold is promised to be readable. Nothing is answered wrongly,
  and [the renewal reports the drop](renewal-of-lost-hold.md). The Rust client and `jovial read --at` can read the table.
- **Cause:** A session's read has names, and a drop frees the name.
- **No fix was tried.** The command's lookup lists every hold of the store, which a tenant could trigger with each misspelled name. A lookup
  in the session's own holds fails through every other session, and would let [another caller's hold](hold-of-other-caller-changes-read.md)
  change an answer. A fix needs collection ids in the API.
- **Test:** `read_dropped_table_at_its_held_timestamp` is expected to fail.
