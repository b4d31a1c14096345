# An import invented and merged rows

- **Found by:** a tester of the operator's tools
- **Symptom:** A header `["key", "value"]` became a row, and two keys with unpaired UTF-16 surrogates became one.
- **Cause:** The derived parser accepts arrays, and the decoder replaced malformed text.
- **Fix:** A line must be an object, and the decoder reports malformed text with its line. `commit` and `elect`
  had the same decoder (`refuse_unpaired_surrogate` in `input.rs`).
- **Test:** `refuse_malformed_text` and `name_the_line_and_the_cause_of_bad_input` in `row_file.rs`.
