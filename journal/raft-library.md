# The Raft library, and its replacement

## Problem

A node hosts tens of groups that must share one sync and one message per peer, the simulator must
replay them from a seed, and the disk recovery rules change what a quorum is.

## Options

| Option | Verdict |
|---|---|
| `openraft` 0.10 | An asynchronous instance per group. Sharing a sync and replaying from a seed would need a deterministic runtime under it. Rejected on that design; not built or measured |
| `raft` 0.7 through `RawNode` | Sans-I/O. `Ready` delivers only locally synced entries, holds heartbeat responses behind the sync, and draws timeouts from `thread_rng`. Rejected from its source |
| `raft` 0.7 through `Raft` | Chosen until release 0.3.0. It supplied log matching, votes and flow control |

The host never calls `tick`. It owns the timers, heartbeats, read confirmation and the quorum check,
which all need the extended quorum rule anyway. Proposals go through `append_entry`, so no protobuf
is ever decoded.

## Our own Raft

The library ended up supplying log matching, vote granting and follower progress, while the host wrote to twelve of its
fields: it lowered the commit index after every call and withheld votes. Committing under two memberships needed more
of that, and commits on followers would have had to work against it. Its assertions were also reachable from the network.

The replacement is `RaftLog`, `Quorum`, `Progress` and `Role`, behind the same `ReplicaHost`. No stored format changed.
One type used to be spread over seven files that imported each other. Now each role is its own type and works on
`RaftCore`, and `raft.rs` has every transition.

- **Differential test.** 20,000 random histories of appends and vote requests went to both implementations: 2.8 million
  responses, and the term, vote, leader, commit index and log after each. They agreed except in two intended ways. A
  pre-vote for a term that the replica has voted in is refused, and the commit index in an outdated pre-vote is used. The
  test was deleted with the dependency; the commit "Replace the raft library with our own Raft" has it.
- **Syncs are tracked by log command, not by position.** An entry can be replaced and then restored while its first
  write is still syncing, and the position alone would then claim too much.
- **Sending is pulled.** A poll asks each `Progress` what is due. The library pushed messages from six handlers.
- **Installing a snapshot no longer restarts the replica.** That restart is how found corruption was forgotten.
- **Peers' messages are checked once, in the host.** A test mutates single bytes of real traffic and misdirects it.
  1,500 seeds of it raised no panic, and left every log well formed.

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
