# Batching by pressure

## Problem

Half of a node's CPU time was in the kernel, and a node spent each saving on more and smaller rounds. Fixed intervals of 10 ms halved
the CPU time, but each hop then waited, on an idle node too. The [budget of socket writes](write-scheduling.md) limited only one of a round's
costs, and its size followed the number of cores, which says nothing on shared cores or under a quota.

## Design

The data thread samples two shares of the time, every 25 ms: that in which it ran, and that in which it had work and did not run. The second is
its awake time, plus the lateness of its sleeps, minus its CPU clock. One policy follows from them, in `jovial-link/src/batching.rs`.

| Signal | Verdict |
|---|---|
| A count of socket writes | It misses syncs and wake-ups, and cannot see a neighbour |
| The run queue's delay in `/proc` | It includes the wake-up of an idle virtual CPU, and misses a hypervisor's stolen time |
| The share of running alone | Built first, as 1 ms times its square. On a free CPU it bought little with much latency: see below |
| The share of waiting alone | An idle node on a busy machine would batch, and save nothing |
| The product of both | Kept |

- The thread sleeps in the runtime's hook before it parks, so arrivals wake nobody. The policy is sampled in the plane's loop, because a saturated runtime never parks.
- Rounds are not aligned between nodes, since every hop would then wait for a whole interval. Requests are, so that they travel as one wave.
- A client's task is a future whose socket stays registered with the data thread. It can therefore move to a `client` thread and back at the cost of a spawn.

## Under pressure

An eighth of `growth.toml` on 6 nodes, with a tenth of its empty appends and downgrades, on 6 shared cores of a machine that ran builds too. One run, in
which the setting changed every 4 s, with one sync and clients on the data thread. CPU is in millicores per node, without the read threads, whose share grew with the data.
Differences under 10% mean nothing.

| Requests / rounds / frames, ms | CPU | Writes/s | Visible p50 / p99, ms |
|---|---|---|---|
| The budget of writes | 468 | 7,800 | 17 / 41 |
| 0 / 2 / 2 | 459 | 7,400 | 14 / 39 |
| 0 / 4 / 4 | 371 | 4,800 | 24 / 53 |
| 0 / 8 / 8 | 332 | 3,200 | 51 / 97 |
| 0 / 8 / 8, and each finished sync starts a round | 397 | 4,800 | 19 / 41 |
| 16 / 2 / 4 | 398 | 5,000 | 24 / 47 |
| 16 / 4 / 4 | 367 | 4,500 | 32 / 62 |
| 32 / 4 / 8 | 335 | 3,400 | 44 / 84 |

- The median commit takes 6 rounds, and the p99 12. So 4 ms is the longest round that leaves room below 100 ms.
- **Wrong guess: waves would need two syncs each.** At 31 waves a second a node still synced about 200 times. Each wave has several hops with entries, and
  decisions, idle ticks and deferred appends fall between waves. Waves gained only a lower p99 for the same CPU time, 84 against 97 ms.
- **A round for each finished sync** starts the next sync, so the rounds lose their bound: 480 a second at 8 ms. Limited to one in each interval, it lowered the median
  by a fifth or less on saturated cores, for 13% more syncs, in one noisy run. It was left out. Without pressure there is no pause to interrupt.
- Replies share the frames' interval, where they add nothing to visibility. That was not measured by itself.

## On a free CPU

`brief.toml` on 3 nodes, on an idle 32-core machine. One run, 4 s for each setting. CPU is in millicores per node, without the read threads.

| Requests / rounds / frames, ms | CPU | Commit p50 | Visible p50 / p99 |
|---|---|---|---|
| Before this work, in a run of its own | 1,559 | 3.1 | 3.8 / 9.2 |
| 0 / 0 / 0 | 1,182 | 2.7 | 3.2 / 7.0 |
| 0 / 0 / 1: kept | 1,087 | 2.2 | 2.9 / 6.2 |
| The same with the `client`, `reply` and `frontier` threads | 1,364 | 2.0 | 2.9 / 7.8 |
| 0 / 0.25 / 0.5 | 1,087 | 2.9 | 3.3 / 7.5 |
| 0 / 0.5 / 1 | 958 | 3.4 | 4.2 / 8.1 |
| 1 / 0 / 1 | 1,098 | 3.0 | 3.8 / 11.4 |

Spacing the frames lowers both the CPU time and the latency. Serving clients on the data thread saves a fifth. A pause saves 130 millicores and costs 1.3 ms.

## What binds

- **On a free CPU,** a socket write costs about 26 µs. 17,700 a second are two fifths of a node. The `log` thread
  takes another fifth, and syncs about 1,400 times a second, back to back, on a disk that three nodes share.
- **`quarter.toml` on 12 nodes that share 4 cores** took 97% of them on that idle machine, with a visible p50 of 53 to 91 ms and a p99 of 110 to 250. The build before
  this work acknowledged 4,300 of 20,000 writes a second. There was no room for the first checkpoints, which all nodes take at once, and goodput collapsed for 35 s.
  In a second such collapse, pongs and TLS handshakes took a fifth of the CPU time: a pong waits for the data thread's batch, so clients suspect their gateways.
- **Clients on the data thread may be wrong on starved nodes.** With the grid, on 4 cores of a busy machine, one run of 24 s each acknowledged every write. With clients
  on the data thread the visible p50 and p99 were 120 and 564 ms, and the main thread, which runs the handshakes, took 15 millicores. With clients always on a `client` thread that pauses
  for the same interval they were 110 and 297 ms, and 7 millicores. One pair of runs does not settle it, and that variant was not measured on a free CPU.
- **Without pressure, the cost still grows with the cluster,** since nothing waits. An eighth of `growth.toml` took 4.9 cores on 6 nodes and 14.6 on 24, against 8.6 and 15.9 before.
  That was measured before messages took the grid.
- A real CPU quota was not measured. The simulator does not run the policy yet.
- On separate small machines, the ticks of requests cost more than they saved and were removed. The pressure also follows the sum of both shares since then. See [small-machines.md](small-machines.md).
