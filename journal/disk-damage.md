# Damage that a checksum alone does not show

## Problem

Fault injection on 0.3.0 gave two wrong answers and one outage:

- A flipped bit in the first record of the newest segment made the file look unused. After a reboot, with the
  same fault on two nodes, an acknowledged commit vanished.
- A block of one tenant's batch file, written over another's at the same offset, passed its checksum and was served.
- A flipped bit in a log record that nothing needed made every replica on the node stale. Two such nodes
  stopped the store.

## Finding the end of the log

A damaged last record looks like a torn one, and a zeroed or missing segment looks like no record at all. The
sync marker tells them apart, but not after a reboot.

| Option | Verdict |
|---|---|
| Scan a segment past an invalid first record | Needed, and done. It does not help if nothing valid follows |
| Call every invalid tail damage | A power loss that tears a write on two of three nodes would need an operator |
| A checksum in each sector, so that a torn record has only old and new sectors | Exact for bit flips, but a lost write or a zeroed block still passes for a tear |
| An empty record after each sync | In the same page as the record that it vouches for, so one bad block takes both |
| A second file, synced with each record | Exact, and doubles the syncs of every commit |
| A second file, written after each sync and synced once a second by another thread | Chosen. One more 20-byte `pwrite` for each sync. Only the last second before a power loss is uncovered |

These were compared by reasoning. Only the chosen one was built.

That left a lost commit: acknowledge it on two nodes, cut their power within the second, and flip one bit of
the last record on each.

| Option | Verdict |
|---|---|
| Sync the watermark whenever the log is idle | Only narrows the window, and doubles the syncs of a light load |
| A tag in each sector | Exact for any damage smaller than a sector, but copies every record and splits rows on disk |
| A footer that shows that the write reached its end | Sectors can land out of order, so two torn nodes would need an operator |
| Ask whether one wrong byte explains the CRC's difference | Chosen: no format change, and no cost before a start. A torn payload of 4 KiB passes for damage with a probability of 1 in 4,000, which only makes that node stale |

## Which groups a lost record affects

Replay used to stop at the first gap. Continuing is safe only if one can tell what the gap held. Checking that
the entries are consecutive is not enough: the gap may have replaced an entry, or held a vote.

Repeating each record's metadata in the next one covers one record, and a bad block holds dozens. Instead, each
write carries a digest of its group's resulting log, and each header the sum of all digests. If a group's replayed
log has its last digest, it lost nothing up to that write. If the sum matches too, no group lost its last write.
Since a Raft position identifies an entry, the digest hashes only the last position of each term, in constant
time for the usual single term. It costs about 12 bytes a write.

A running node does better: the log's contents are in memory, so a scrub marks the segment and the existing
relocation empties it.

## Binding batch files

A checksum over the node and the file's name would make the receiver of a snapshot rewrite every frame. A random
salt for each file, kept in the manifest, lets the bytes travel unchanged, and the manifest is bound to its node.
Two files share a salt only if they are copies. The files of earlier releases are rewritten by single-file
merges. Damage of this kind that they already had cannot be found.

## Counts beyond 64 bits

| Option | Verdict |
|---|---|
| Refuse the commit | A blind write would have to read the row |
| Saturate, or mark the row | A retraction could never make it exact again |
| 128-bit diffs on disk and on the wire | Changes every row format and client, and only moves the limit for views |
| Sum in 128 bits, and store the result as several equal updates | Chosen. Merges already add up equal updates, so no format changes |

## Not done

Repair of single entries or key ranges from peers. Two replicas that each lose a different, still needed entry
of one group between a scrub and a restart are both stale.
