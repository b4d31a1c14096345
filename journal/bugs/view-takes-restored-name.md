# A view took a name that a restore had reserved

- **Found by:** testers of the operator's tools and of the session API
- **Symptom:** `view create` dropped a hidden table of an interrupted restore, whose repeat then failed. `view drop`
  could drop a hidden source.
- **Cause:** Every hidden creation replaced any hidden collection.
- **Fix:** The catalog records the collections of restores, and only a restore replaces them.
- **Test:** `reserve_the_names_of_a_restore_and_fence_it_at_the_next` in `tests/restores.rs`.
