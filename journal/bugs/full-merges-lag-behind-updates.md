# Heavy updates take fifteen times a table's size on disk

- **Found by** a tester of limits and overload.
- **Symptom.** Updates of 78 MiB/s grew a node with 0.8 GB of live rows to 6 GB in a minute, with no sign of levelling off.
- **Cause.** It does level off, but high. With 400 MiB of live rows at that rate, `experiments/aged-reads/heavy_updates.rs` had 3.7 to 7.1 GiB from the first minute on.
  A full merge needs a moment without another merge in its group, which overlapping tiered ones seldom left. Its rate also followed only the number of files, so it was fast enough only at 50 to 90 of them.
- **Fix.** Above 70% of garbage, no further tiered merge starts below 64 files, and the full merge reads four more bytes for each that its group ingests.
  The same run then had 2.4 to 4.4 GiB, and merged 9.9 GiB in 100 s instead of 10.2. Both are single runs on a busy machine. Half of each flush is the order by time of a run above 2 MiB, which stays.
  A group in that state can have up to 64 files where it had about 24.
- **Test.** `give_a_full_merge_priority_and_speed_under_heavy_updates`.

## On real nodes

Three nodes on one disk got rows of 8 KiB, half of them retractions. Each row is one run, with each node's directory sampled every 5 s.

| Load | All nodes up | One node down | After its return |
|---|---|---|---|
| 16 MB/s on 100 MB of preloaded rows | 0.9 to 2.0 GiB from second 20 to 180, with no trend | Up to 2.5 GiB after 80 s, when the run was stopped for its disk budget | Not run |
| 6.5 MB/s on 26 MB | 0.2 to 0.6 GiB | Up to 1.4 GiB in 240 s. It falls at times, as it would when an archive is dropped | 0.3 to 0.8 GiB for 140 s |

So it levels off, at one to two minutes of the writes. `level_off_disk_use_under_heavy_updates` checks that in virtual time.
