# A pending replacement kept failed views from recovering

- **Found by** a tester of the catalog and views.
- **Symptom.** While a replacement waited for an unwritten source, failed views on its worker stayed failed, and reads of its own view timed out after an overflow.
- **Cause.** It counted as a view that is resuming, for which failed views wait, and it had precedence over its predecessor's gap. A gap of the predecessor, or a wait for other views, counted as its own failure.
- **Fix.** It has precedence only once it has hydrated, and no view waits for it. It waits for resuming views, and starts again above a gap of its predecessor. **Cost:** a view that fails during a replacement has a gap until the new definition has hydrated.
- **Test.** `fail_and_resume_views_beside_replacement_that_never_hydrates`.
