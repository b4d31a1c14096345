# A collection that was created before the first restore had no ahead interval

- **Found by:** a review of the fix for partial restores
- **Symptom:** Between `init --from-backup` and `restore`, a new collection took the name of a closed source. It answered without a history
  version at the times that the source had answered for in advance.
- **Cause:** Only a restore recorded the intervals of a backup.
- **Fix:** `init --from-backup` records them before it returns. That of a saved collection is stored under a second hash of its name, which
  the catalog looks up for every creation except that of a restore. So a restored closed source still needs no history version. A restore of
  an earlier backup, of a third cluster's, or with `--as` copies the interval to the name. No format changes.
- **Cost:** `init --from-backup` also connects as a client. If it is interrupted, erase the nodes and repeat it.
- **Limit:** The cluster serves just before `init` returns, and a collection that is created then can precede the intervals.
- **Tests:** [History identifiers](../history-identifiers.md) have replaced the intervals and their tests.
  `refuse_future_time_of_earlier_history_after_each_replacement`, in its steps with `init --from-backup`.
