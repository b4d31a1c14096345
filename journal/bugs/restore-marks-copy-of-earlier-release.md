# A restore marked the copy that 0.4.0 had restored as its own successor

- **Found by:** a tester of restores
- **Symptom:** 0.4.0 restored a closed source. After an upgrade and a restore of another tenant of that backup, a read of the source at a timestamp
  was `compacted` without the history version, even under a hold.
- **Cause:** [A restore marks the collections that precede the first restored one](creation-after-plain-init-lacks-ahead-interval.md), and 0.4.0 did not
  record which those are.
- **Fix:** The catalog records its last collection id at its first entry of version 3, and a restore marks only later collections.
- **Open:** A true successor that 0.4.0 or earlier created gets no interval, as in that release, so it can answer for the old source's times.
  [History identifiers](../history-identifiers.md) have since replaced the intervals, and the expected failure went with them.
- **Test:** `mark_no_collection_of_an_earlier_release_as_a_successor`
