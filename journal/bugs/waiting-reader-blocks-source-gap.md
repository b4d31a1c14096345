# A new view and a source's writer deadlocked

- **Found by** a tester of views.
- **Symptom.** A view or a listen began while a source's writer was down. The writer then could not skip the outage, and the
  reader waited for it for good.
- **Cause.** The reader held the source above its upper, and every hold forbade a gap.
- **Fix.** Workers, controllers and listens take `Skippable` holds, which stop compaction and allow a gap. A listen then ends
  with `compacted`, and a view recomputes. Each hold set stores its mode.
- **Test.** `let_writer_skip_the_start_of_a_waiting_listen`.
