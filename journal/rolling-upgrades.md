# Rolling upgrades

## Problem

Every release stopped all nodes and clients, and the only way back was a backup: see `upgrades.md`. `encoding.md` has the
conversion between versions that this design builds on.

## Decisions

**One number.** The cluster version covers frames, entries, checkpoints and the data directory, and is a field of the topology, which
already reaches every node and client and is saved on each disk.

**The handshake is sent in every supported version.** The side that connects speaks first, so it cannot know the other's version. Sending the
oldest fails when the other side is newer and has dropped it. Exchanging ranges first costs a round trip on each connection. Two copies of
a message of about 10 bytes cost nothing.

**Connections use the highest common version, and disks the cluster version.** If connections used the cluster version too, the finalization
would have to reconnect everything. Instead a gateway refuses a request that the cluster version cannot express, which is one generic check.

**An entry that does not fit is written in the latest version.** A gateway can hear of the finalization before a leader does. Refusing such
frames on the leader's links could also refuse the catalog update that tells it. A panic would turn a race into a crash. A plane also raises its
version from the entries and checkpoints that it applies, so a lagging new leader never logs old rules after new ones.

**Finalizing checks leases and connections.** Leases alone miss relays and read-only clients. Connections alone miss a client that is
reconnecting. The check runs in the client, as `safe-to-stop` does, so a process that starts during it is refused afterwards.

**A transaction's digest skips zero fields.** It hashed the encoded parts, so coordinators of two releases would have given a resend two
ids. Converting to one fixed version would cost every commit for ever.

**systemd gets no `ExecStop` with `safe-to-stop`.** systemd also runs it after a crash, where it could delay the restart that a group is waiting for.

## The trial

A script, since deleted, made a sample version 6: other tags in requests, responses, peer messages and all three kinds of entries, a field in each
transaction, a field of the partition's state under new rules, and a discardable hint.

With one binary, the `upgrades` test passed although the catalog's view dropped the finalized version, since it copies a topology field by field.
Only the run with two binaries showed it. The `compatibility` test found that `identity`, which is JSON, needs a default for each new field.

An earlier `experiments/upgrade/roll.py` rolled 3 nodes with TLS forward, back and forward, with one SIGKILL, under one `jovial bench` of each binary, and then
finalized under a third. Each had `brief.toml` scaled down to 300 table writes a second, 400 collections and 7 client processes. The binaries were unoptimized
development builds, on 4 cores of a machine with a load average near 100, so the latencies say little.

| Run | Clients | Operations checked | Violations, failed calls, false expirations | Commit p99 / maximum (ms) |
|---|---|---|---|---|
| 1, whose finalization failed as above | Old | 87,037 | 0 | 52 / 247 |
| | New | 91,439 | 0 | 54 / 206 |
| 2 | Old | 92,257 | 0 | 15 / 150 |
| | New | 87,385 | 0 | 16 / 325 |
| | New, across the finalization | 26,415 | 0 | 11 / 21 |

The maximum of 325 ms misses the target of 300 ms. Its cause was not examined.

## Version 6

Version 5 is frozen at commit 1c67bbd4, and CI rolls from that binary. It builds it without optimization beside the main build. A committed binary
would be large and tied to one platform, and a switch that makes one binary speak version 5 would test neither the old decoder nor the old rules.

**Chunks were not converted.** A message above a link's credit is encoded by the plane and sent as chunks of opaque bytes. The connection converted
the chunk's fields, and not those bytes, so a large message whose type had changed was dropped as malformed, or could have decoded as another value.
The trial missed it, because it sent nothing large. The plane is without I/O and does not know a connection's version, and converting in the connection
would need a second reassembly there. So the plane encodes the message in the cluster version, which every node has, and the chunk names it. Before the
finalization, such a message therefore loses its discardable hints even between two new nodes.

**A cluster from 0.5.0 stops at version 5.** Raising it to 6 at the start would need the agreement of all nodes, which is what `upgrade finalize` is.
The leases that 0.5.0 left have no version, and would have blocked that command until they expired, although their owners cannot connect. They no longer count.

**The full workload** met its target at the first attempt, so nothing was tuned: see the figures in `docs/upgrading.md`. The longest commits of the three
runs were 151, 115 and 166 ms forward, 141, 155 and 125 ms back, and 211, 141 and 108 ms with the kill and the finalization. One run of the last phase with the
version 5 binary on both sides, on 12 cores and a memory file system, had 187 ms, so the restarts and not the conversions seem to set the maximum.
The 325 ms above did not recur. Each phase has its own benchmark, because two at once would double the workload.
