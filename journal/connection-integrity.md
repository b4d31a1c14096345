# What a connection checks

Release 0.3.0 trusted a connection from its handshake on. Fault scripts showed that a flipped bit without TLS was stored
and served, that a listener kept receiving rows after its certificate expired, and that one foreign seed or one stale
address led a client to the wrong cluster or node for good. No option below was benchmarked: the choices are about correctness.

## Checksums

The header has the length, the payload's CRC-32 and its own CRC-32. A payload checksum alone was rejected: a flipped high
bit of the length makes the receiver wait for up to 2 GiB, and on a peer link the keepalives that keep arriving hide that
stall. Frames under TLS carry the checksums too. That is redundant and costs 8 bytes a frame, but keeps one format.

## Decoded size

An empty string takes 1 byte of a frame and 24 or 32 of memory, so a frame of 8 MiB could decode into 256 MiB.

| Option | Verdict |
|---|---|
| A length limit on each field | Every new field must remember it |
| A wrapper of the serde deserializer that knows each element's size | Exact, but hundreds of lines of forwarding |
| A postcard input flavor that charges 8 bytes per integer, 16 per sequence and 24 per string | Chosen. It is an estimate, and a vector's spare capacity can double it |

## Expiry and revocation

A check in each protocol (frames, gRPC, HTTP, relays) would have been missed in the next one. So the TLS stream itself
fails. One thread per credential verifies a chain again, with the verifier of the handshake, when one of its certificates
expires or the files change. A timer per connection was rejected: it misses revocations and steps of the clock.

Earlier authorities lack the key usage for revocation lists. `rcgen` refuses to sign with them, while `webpki` does not
check a trust anchor's key usage, so the list is signed under a rebuilt issuer name.

## Seeds of two clusters

| Option | Verdict |
|---|---|
| Ask every seed, and fail on any disagreement | A frozen seed delays every start, and one reused address stops every client |
| The highest topology version, as blank nodes did | Versions of two clusters are unrelated |
| A majority, in which a listed address counts without being asked | Chosen. The first answer usually decides |

A client whose own cluster is down cannot tell one foreign seed from a list whose other nodes were removed, and "any one
live node is enough" is documented. It therefore accepts the only cluster that answers, unless `--cluster-id` is set. A
blank node's mistake is durable, so it waits instead.

A client accepts a node whose id is above all that it knows. Otherwise it could never refresh its topology after every node
had been replaced at the same address.

A first version did not ask a seed that is the node's own address. It then missed another process at that address, and a test hung.

## An unreachable advertised address

Links between nodes carry both directions, so such a node replicates and wins elections. Dialling its own address proves
nothing behind address translation, so it asks other nodes to dial it: before it registers, and every 5 s afterwards. Only
a socket that does not open, or another process's answer, counts. A slow handshake does not, or load would move leaderships.
