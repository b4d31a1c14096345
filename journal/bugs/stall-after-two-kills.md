# One run with two kills had a long stall (not reproduced)

- **Found by** the benchmark on a busy machine, before `e4c67c9`. Its logs were not kept; see [holds](../holds.md).
- **Symptom:** a commit stall of 4.6 s, and a compaction lag p99 of 11.2 s.
- **Attempt:** `workloads/faults/store-kill.toml` on `df69247` with seeds 1 to 4, reduced to 24 clients, 100,000 holds and 1,000 table writes a second.
  The machine had 32 cores and a load average of 80 to 190. No run had a violation.

| Four runs each | Commit stall at the kills | Compaction lag p99 |
|---|---|---|
| Two kills | 38 to 405 ms | 1.0 to 1.1 s |
| The other nodes are also paused for 4 s at the second kill | 4.3 to 4.6 s at the second | 4.9 to 5.0 s |

- **Established:** neither figure recurs. A stall of that length explains about 5 s of lag, and not 11.2 s.
- **Not established:** the cause. A new leader lacks up to 5 s of unlogged downgrades until each owner sends its next, and that plus the stall and the
  usual 1 s is near 11 s. But the second row shows no such sum.
- **Fix and test:** none.
