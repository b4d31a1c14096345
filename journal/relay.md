# Relays

## The problem

`growth.toml` collapsed on 48 machines of 2 cores ([small-machines.md](small-machines.md)). Each of 2,700 client
processes had its own connection to most nodes, with one or two requests a second on each, so nothing shared a
packet. One node had 2,600 connections and 50,000 packets a second.

## Options

Only the last was built. The reasons against the others are arguments, not measurements.

| Option | For | Against |
|---|---|---|
| Each client talks to one or two nodes, which forward | No new process | Every request crosses two small machines, and a frozen node stalls other nodes' partitions |
| A relay that ends TLS, names the client's principal, and merges subscriptions | No handshake per client at the node. One subscription per relay | Its credential could act as any client, and it would lie on every worker's machine. It needs a second publisher, a copy of the tenant rules, and every per-connection limit again per relayed client |
| A relay that multiplexes byte streams, with TLS end to end | It needs no trust and knows no request. The gate, the limits, subscriptions and failure detection work unchanged | The node still makes a handshake per client and a frame per subscriber |

Both costs of the choice turned out to matter; see below. The multiplexer is our own, because its purpose is to
decide when to write: a library such as `yamux` provides streams and windows, but not paced writes.

Batching by itself would gain little. With 30 relays and 48 nodes, a link carries about 76 requests a second. So the
links are paced by a budget of packets per node, and a request waits for its link's tick.

## Results

One machine of 32 cores, TLS, commit 4824339, one run of 10 s each, with `experiments/relay/count_packets.py`.
Segments are those of a node's client sockets, both directions together. No run had a violation, a failed call or a
false expiry.

| Workload | Relays | Sockets per node | Segments/s per node | Commit p99 | Visible p50, p99 | Cores: store, clients, relays |
|---|---|---|---|---|---|---|
| `brief.toml`, 3 nodes | 0 | 361 | 27,900 | 3.4 ms | 2.6, 4.8 ms | 4.0, 5.5, 0 |
| | 1 | 2 | 5,400 | 6.9 | 4.0, 8.1 | 3.5, 6.6, 2.3 |
| The same, with a scan of 300,000 rows | 0 | 361 | 30,100 | 3.2 | 2.6, 4.7 | 4.3, 5.1, 0 |
| | 1 | 2 | 6,600 | 5.2 | 3.7, 6.7 | 3.5, 5.7, 2.2 |
| `growth.toml` at about a sixth: 8 nodes, 650 clients, `--frontier-rate 2000 --relay-packet-rate 1000` | 0 | 709 | 9,700 | 4.7 | 12.6, 40.6 | 7.3, 6.7, 0 |
| | 7 | 9 | 2,400 | 26.1 | 14.3, 28.7 | 6.1, 8.9, 3.5 |

A relay moves the cost of packets from the store's machines to the clients', and the total rises. So it is off by
default. In a profile, 72% of a relay's time was in the kernel, most of it in waking clients.

With 270 clients on `brief.toml`, the longest commit, in two runs each:

| Fault | One relay, then direct | Two relays |
|---|---|---|
| The relay is killed | 659, 489 ms | 765, 631 ms |
| The relay is frozen | 1,304, 1,198 ms | 1,060, 985 ms |

The goal of one second is missed for a frozen relay. By its timers, detection takes about 0.7 s. The rest is
probably the handshakes of all its clients at once, which a kill also costs.

The runs on separate machines are in [small-machines.md](small-machines.md).

## What failed, and what each change gained

| Observation | Change | Gain |
|---|---|---|
| A killed relay stalled commits for 1.2 to 1.4 s. The guess had been 0.4 ms per handshake. The keys were P-384, whose arithmetic was 90% of the node's handshake thread | P-256 keys; a lost relay starts no search for leaders | Together, 0.5 to 0.8 s |
| On a client machine that was 85% busy, 453 connections in three runs took a slow handshake for a dead relay, and went direct | The relay greets each socket from a thread that does nothing else. A relay that greets gets 8 s for a handshake and 4 s of silence | Not measured by itself |
| One thread of a relay was 94% busy with 270 clients | A thread per four cores, at most four | No limit of one core. With four threads the relay took 1.8 to 1.9 cores instead of 0.9, on another machine |
| In `growth.toml`, a node that was silent for 850 ms made over 1,300 clients open tunnels | A relayed client waits 5 s first | Not measured by itself |
| A node's writer woke 1,900 times a second, once per link | Busy links write at shared ticks of the wall clock. A relayed client no longer delays urgent requests itself | Together, in two alternated pairs of runs on a loaded machine: wake-ups 631 and 414 to 373 and 327 a second; visible p99 206 and 180 to 157 and 167 ms |
| A relayed frame counted as a sixteenth of a direct one. In `growth.toml`, 25,000 frames a second per node saturated nodes and client machines | It counts as a quarter | Fewer frames, at the price of slower rounds |

A first rule for a relay that is cut off had clients probe a node directly after any failure through the relay. It
was dropped before it ran: thousands of clients would have probed a node that was only slow. Now the relay says when
it has no link at all, and only then does a client probe.

## What remains

- A frame costs a node about 8 µs per subscriber, relay or not, so 400 subscribers make its rounds slow. A relay that
  merged subscriptions would remove that, but it would have to be trusted with frontiers.
- A change of relay repeats every handshake. Channels that could resume on another relay would avoid that.
