# The control API, and ordered streams through a session

Controllers outside Rust had no leases, elections or write handles. A session now keeps them for its callers.

## Whose lease

| Option | Verdict |
|---|---|
| The session fences callers itself, under its own lease | A paused session could write for a caller that another session has replaced |
| A store lease for each caller, kept by one session | Chosen. The store fences it like any other |
| The same, and another session can adopt it | Not built. Attempts are numbered in the owning process, and holds have state there, so two sessions could use one sequence number |

So a lease ends with its session. Its holds outlast it, and the caller takes them again elsewhere. A stopping session closes its callers'
leases before it drops their holds, which would otherwise release them at once.

## What shows that a caller is alive

Only `RenewLease`. The library had two behaviours that are wrong for a lease kept for another process, and `LeaseOptions::is_delegated` ends both:

- A campaign resets the watchdog while it is awaited. The session awaits it for a paused caller too.
- A long read takes its hold under the client's latest lease, which would have been some tenant's.

An epoch whose grant never reaches its caller would last as long as the parent lease. So a child is renewed separately, and resigns after
two durations of silence. A silent caller's holds went 24 s after its silence began, at the default duration, in one run.

## Wrong first attempts

- A write handle was named by its source's name and generation. Generations start again in a re-created source, so an old handle would have
  appended to the new one. It is now named by the source's id.
- The example controller appended each count at the table's `upper - 1`. A latest read between a commit and that time got the old count, which
  its test showed. It now listens, and appends at each commit's own timestamp.

## Bounds

- A frontier watch checks 1,000 collections a second for a drop. The library's own check describes all of them each second, which for 40 watches of
  15,000 is 600,000 descriptions. Frontiers are sent as columns with indexes, so Python runs no code for each collection.
- A request's bytes are charged until its call ends, up to 4 MiB. So 32 long ordered streams would have taken the whole budget from commits. They
  are limited to 64 instead, and their pending rows wait for a budget of their own, since `overloaded` would end them.

## Rate of one stream

100,000 five-table transactions on a named stream, with keys of 16 bytes and values of 64. Three nodes, a session and the caller shared four cores of a
machine with a load average near 90. Three alternated runs, in transactions a second:

| Caller | Runs | Its CPU time for each |
|---|---|---|
| gRPC, with messages of 100 that were serialized beforehand | 40,000, 58,500, 66,100 | |
| Python, with a batch for each table | 27,300, 19,000, 20,700 | 26 to 33 µs |
| Python, with the first 16 changes as single entries | 30,300, 35,500, 29,200 | 18 to 23 µs |

In isolation, building a transaction took 11.6 µs with batches, 10.0 with `writes.append(Write(...))` and 6.8 with `writes.add(...)`.
With five upserts in each transaction, Python reached only 7,300 to 12,500. The cause was not profiled: such a batch reads its old rows and waits
for its predecessor. HTTP was not timed.
