# A view was dropped under its new reader

- **Found by** testers of views and of the session API.
- **Symptom.** A drop of a view and the creation of a view that reads it both succeeded, and the reader was never readable.
- **Cause.** Both checked the definitions and then acted, with no precondition.
- **Fix.** A drop first marks the definition, in a transaction that requires that no reader exists. A reader's definition
  commits only if its upstream views are unmarked. Any later call completes a marked drop.
- **Cost.** One more commit for a drop, and two more reads for a creation.
- **Test.** `refuse_either_drop_of_view_or_concurrent_creation_of_its_reader`.
