# A repeated import doubled rows that came in another order

- **Found by:** a tester of the operator's tools
- **Symptom:** A dump that was written again in another order was added a second time under the same label.
- **Cause:** The progress key was a hash that depends on the order.
- **Fix:** The key starts with the checksum, which does not. A finished import is skipped in any order, and an
  unfinished one in another order is refused, because its row index means nothing there. Keys of earlier releases
  are still found, in their own order only.
- **Test:** `import_the_same_rows_once_in_any_order` and `continue_an_import_of_an_earlier_release` in
  `tests/backup.rs`.
