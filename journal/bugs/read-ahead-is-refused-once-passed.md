# A view refused a read just ahead of the present

- **Found by:** a tester of [an earlier fix](derived-source-answers-offset-twice.md), which exposed it for views. No release has it.
- **Symptom:** One read in about 700, at up to 30 ms after the last commit, was `compacted`.
- **Cause:** The library found the time ahead of the present, and then the upper above it. Both had advanced between those two requests.
- **Fix:** It checks the present again before it refuses.
- **Test:** `read_just_ahead_of_replaced_source_that_follows_the_timeline`
