# Moves that end, and a catalog that loses entries

## Who decides a move

In 0.3.0 the destination served from its last page on, and the catalog learned of it later. That had three faults:

- A move could not be cancelled, since nobody but the destination knew whether it was too late.
- A table that was dropped while frozen took its final upper at the end of the import. The simulator read it as current
  after the drop had returned.
- Overlapping staged writes kept the freeze from ever starting, and two such moves took both import slots of a partition.

| Option | Verdict |
|---|---|
| The destination confirms a cancellation | A frozen collection stays frozen while the destination is down. The drop needs a fix of its own |
| The catalog decides, and the destination stays frozen until then | Chosen. A cancellation is one catalog entry, and a drop is a cancellation |

Clients already waited for the catalog to learn the new partition. The freeze is longer by one floor read and one entry at the
destination; this was not measured. The last page puts the collection and its holds into the ordinary tables, frozen. Keeping
them aside until the catalog's decision was rejected: a leader's `AdvanceSincesBelow` in flight would have missed those holds.

A destination of 0.3.0 may already be serving when the catalog still lists the move. So the catalog never cancels a move that
began in stored version 1.

## When to give up

All limits but one are in the partitions' state machines, so a change of leader does not reset them. The catalog's leader adds
the one for a partition that cannot report.

Freezing is the only throttle. It is used when rounds stop shrinking at 16 pages or fewer; longer rounds would keep readers
waiting too. Slowing the writers down instead would move hotter collections, and was not built.

New stages are refused for 5 s only, half of a client's default timeout. One long upload would otherwise fail every other staged
write to its table.

## A catalog that lost entries

Partitions followed a recovered catalog like any other. The owner of a collection whose move or creation was lost deleted it,
and the earlier owner created it again, empty.

Local rules were not enough. A partition that lacks a listed collection cannot tell a new one from one that has moved away or
was dropped, and one with a frozen copy cannot tell whether another exists. So a recovered catalog first asks every partition
for its copies, behind a logged fence, and partitions now store names. The cost is that the catalog serves no collection until
every partition has a leader, which `jovial recover quorum` requires anyway.

A collection that no partition has is dropped, with an event. So is one whose finished import a partition's own recovery lost,
because the origin has deleted its copy by then. An empty collection under the old name would be a wrong answer.

Three cases were open at first:

| Case | Now |
|---|---|
| The lost entries had added partitions | The catalog adopts the newest topology of any node, and asks them too: `bugs/recover-ignores-added-nodes.md` |
| The catalog lost a move and a later drop, and the origin still has its frozen copy | The destination reports the deletion: `bugs/recover-revives-dropped-collection.md`. If it has lost that too, the copy is refused until it is accepted |
| `jovial recover vouch` loses entries without a forced term | A vouched catalog compares itself with the partitions, as a forced one does. A vouch for a partition's disk image [cannot be detected](forced-recovery.md#what-no-recovery-can-know) |

## A survivor that was a stale leader

A forced recovery commits the whole log of its survivor. If that was a leader which had been cut off, its last entries closed
timestamps at which another leader acknowledged writes, and the gap began too late. The simulator found this.

The survivor's commit index is not in the log, and is lost in a crash. So each entry now carries the closed timestamp that its
proposer had applied, and the gap starts at the last such value. It costs 8 bytes per entry and 16 per collection, and the gap
always covers the last entry, even if that was committed.
