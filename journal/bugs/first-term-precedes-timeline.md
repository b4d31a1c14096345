# A table that the backup lacked sometimes still answered for the old cluster's times

- **Found by:** a rerun of the script of [the earlier bug](table-lost-by-restore.md), which failed 4 of 25 times on a loaded machine
- **Symptom:** After plain `init` and `restore`, a new table returned no rows at a timestamp of the old cluster, and passed an old precondition.
  Its first metadata version was 20002.
- **Cause:** A partition takes the stamp of its first term as the end of every earlier cluster. After a plain `init`, that term can begin before
  the leader knows any timestamp of the timeline, and its stamp is then 20001.
- **Fix:** A partition discards an end that is below the timeline, and uses the stamp of its next change from the catalog.
- **Cost:** On such a partition, a source that is created after a restore is unreadable before that change, instead of before the first term.
- **Test:** `refuse_times_of_an_unrecorded_predecessor_if_the_first_term_preceded_the_timeline`
