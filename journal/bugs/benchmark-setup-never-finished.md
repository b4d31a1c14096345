# Two benchmark runs never finished their set-up

- **Found by** the first runs of `workloads/brief.toml`, on `b435654` and `6dad401`. They kept no logs; see [the baseline](../baseline.md).
- **Symptom:** 176 of 270 clients were not ready after 125 s.
- **Reproduction:** `6dad401` was built again and run in alternation with `df69247`, on some cores of a busy machine.

| Cores | `6dad401` | `df69247` |
|---|---|---|
| 6 | 2 of 5 set-ups finished. The others waited for 7, 115 and 205 clients after 65 s | 5 of 5, in 4.1 to 8.7 s |
| 2 | 0 of 3, with 81 to 165 clients missing after about a minute | 2 of 3, in 23 and 38 s. The third was stopped after 55 s, with 3 missing |

- **Cause:** the logs of those runs show an overload that does not end. Clients that are ready already append and downgrade. Their requests time out or fill
  the limit on request bytes, leaders step down for lack of answers, and the other clients' set-up calls fail again and again. The original runs
  had the same symptom, also on a shared machine, so this is their likely cause.
- **Fix:** none was needed now. `c86132e`, the next commit, lets empty appends and downgrades share a round, and [much followed](../overload.md).
  Which change was decisive is not established. Two shared cores are still too few for this workload.
- **Test:** none of its own, since it takes 275 processes and fails by chance.
