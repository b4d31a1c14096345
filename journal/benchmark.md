# The benchmark

The benchmark has to run 270 client processes beside the store on one machine, record enough for a sound
check although any of them can be killed, and measure commit-to-visible latency at each of 40 controllers.

## Measuring commit-to-visible

A controller does not know which transactions exist, and a session does not know what a controller saw.

| Option | Cost | Verdict |
|---|---|---|
| Sessions tell controllers about each commit | 80,000 messages a second at the operator's load, which would be a second frontier system | Not built |
| Controllers log each table's upper | 9,000 entries for each frame | Not built |
| Controllers log each partition's shared upper and its held tables, and a join after the run finds the first frame past each transaction | About 25 bytes for each frame, and no work during the run | Chosen |

The join is a binary search for each table write and controller, in parallel over controllers.
Percentiles come from the exact samples, because a histogram cannot hold an infinite latency.
The worst 5 s window slides by one second, so that a stall on a boundary is not split in two.

Sends use a `timerfd`. Tokio's timer rounds up to a millisecond, which would have added about 0.5 ms to
a median of 2 to 4 ms. The etcd generator sleeps on a thread, which is as precise.

## Recording

A mutation's call reaches the kernel before it is sent, in one `write`. Everything else is buffered:
a lost reply makes its call indeterminate, which the checker handles. A shared memory map would save
the system call, but was not built, because recording is not where the clients' time goes. In a profile
at the operator's load, no function of the benchmark or the recorder reached 1% of a controller or a
session. `epoll_wait` and the scheduler took 20 to 24%. The clients use 2.9 cores with no table writes
and 4.9 with them; the difference follows the frontier messages, 2,400 against 37,000 a second.

Histories keep one frontier change per controller and partition in 50 ms, and every hold downgrade.
A run of `brief.toml` leaves 386 MB. A format with one bound for all unlisted holds was proposed to
shrink that, and dropped: the checker streams downgrades in constant memory, and exact holds let it flag
a read that is refused under one.

## Partitions

| Option | For | Against |
|---|---|---|
| A network namespace for each process | Real packet loss and retransmission backoff | Addresses leave loopback, which forces TLS; needs user namespaces, which containers often refuse |
| A drop filter on the target's sockets, through `pidfd_getfd` | No change to any address | Misses connections that open during the cut |
| One proxy in front of each node, which looks up the sender in `/proc` | No option in the product | A race with short connections, and a scan of `/proc` for each one |
| A proxy port for each process and node, through `--address-map` | Works anywhere; one-way cuts are easy; the option also serves SSH tunnels | Adds latency; healing is kinder than TCP's backoff |

Only the last was built. Real packet loss is left to the runs on separate machines.

## What went wrong

- **The proxy ran out of file descriptors.** With all 270 clients cut off for 40 s, each redial left an
  accepted socket that waited for healing, and 20,000 descriptors were gone in seconds. A connection that
  its client abandons during a cut is now dropped, as a lost SYN would be.
- **Controllers were denied under TLS.** They wrote their epoch's row to an ordinary table, and a
  controller's credential may write only `system/assignments.CLUSTER`. They now write that table.
- **A failover counted as failures.** A stall of 700 ms filled the busiest tenant's admission share, the
  library gave up on `overloaded` after 100 ms, and 15 commits failed; a restart of the whole store
  failed 5,233 calls. An application would retry, and retries count as latency, so the benchmark now
  does. `retry_overloaded = false` keeps the refusals visible for the overload workloads.
- **Commit-to-visible was infinite after any controller was killed.** The dead process was excused
  only until 5 s after its fault's end, and then counted as never seeing a commit. The 30-minute run of
  random faults showed it, with an infinite median. A killed process is now excused for good.
- **Compaction lag read 4,295 s,** because a new collection's since is 0. See `baseline.md`.
- **Wrong guess: full scans caused the collapse under `wide/skewed-bursts.toml`.** With 48,000 table
  writes a second on steep skews, commit p99 was 17 s. Without full scans the goodput was the same
  (14,078 against 13,611 of 22,999 offered). Without conditional transactions p99 fell to 3 s: one key
  had thousands of values, and each conditional transaction read them all while other writes waited.

## Definitions that could have flattered the store

- Compaction lag is measured against the holds that the controllers requested, not those that the store
  had applied, so that a store which delays downgrades is charged for it.
- Throughput counts acknowledgements inside the measured period, so that a backlog which drains after it
  does not count.
- A faulted process is left out only from its fault's start until 5 s after its end. Leaving it out
  of the whole run would leave nothing to report after 30 minutes of random faults.
- After a stall, one append serves all the intervals that a source missed, but each missed interval has
  its own latency sample.

## Measurements that misled or were lost

- **A 10 s run overstates the peak.** 200,000 table writes a second had p99 57 ms for 10 s in plaintext,
  and 402 ms for 60 s with TLS on a later commit. The cause was not isolated: the tables grow, so reads
  and merges cost more, and TLS was added at the same time. etcd does the same: 24,000 a second had p99
  49 ms for 6 s, and 1,201 ms for 60 s.
- **The first alternated comparison with `baseline` was lost.** Its three runs passed the checker, but
  the script that summarized them failed on a report field that `baseline` lacks, and the reports were
  gone with the machine. The figures in `baseline.md` come from a loaded machine and do not compare.
  A second one is in `performance-0.3.0.md`: the later commit uses a quarter less CPU, and is 2 ms slower.
