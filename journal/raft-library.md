# The Raft library

## Problem

A node hosts tens of groups that must share one sync and one message per peer, the simulator must
replay them from a seed, and the disk recovery rules change what a quorum is.

## Options

| Option | Verdict |
|---|---|
| `openraft` 0.10 | An asynchronous instance per group. Sharing a sync and replaying from a seed would need a deterministic runtime under it. Rejected on that design; not built or measured |
| `raft` 0.7 through `RawNode` | Sans-I/O. `Ready` delivers only locally synced entries, holds heartbeat responses behind the sync, and draws timeouts from `thread_rng`. Rejected from its source |
| `raft` 0.7 through `Raft` | Chosen. It supplies log matching, votes and flow control |

The host never calls `tick`. It owns the timers, heartbeats, read confirmation and the quorum check,
which all need the extended quorum rule anyway. Proposals go through `append_entry`, so no protobuf
is ever decoded.

## Decisions

- **Heartbeats per group, coalesced per peer.** Pure node heartbeats need a second protocol for "I no
  longer lead this group". A heartbeat entry is about 20 bytes, so 100 groups cost 20 kB/s per peer.
- **No message or sync for the commit index.** Only leaders serve, so nobody waits for a follower
  to apply. It rides on the next append, which also makes it durable with the entries that need it.
- **Apply before the local sync.** Two followers' acknowledgements commit an entry, so a slow leader
  disk costs nothing. A checkpoint can then be ahead of the log, which a snapshot causes anyway.
- **Entries in memory only.** It keeps the log's read path out of the running node. The price: a
  follower needs another snapshot if the log outgrows its budget during the first. Reading old
  entries from the segments would remove that. An archive on disk now does: see `peak.md`.

## Wrong guesses

- A fixed stagger of 100 ms between voters was meant to rule out split votes. The followers' timers
  start at their last message, which can differ by the same 100 ms. In simulation, two pre-votes
  crossed twice in a row and a partition had no leader for 1.8 s. Now the pre-candidate with the
  shorter log or lower id gives way. The longest wait for a commit under one fault went from 2.09 s
  (200 seeds) to 1.53 s (300 seeds), with the simulated client's own retries included.
- "A leader never removes itself" was taken to mean that a leader is always a voter. It can inherit
  the entry from its predecessor.

`simulation.md` lists every bug.
