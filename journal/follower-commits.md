# Commits on followers

## Problem

A follower learned the commit index from the next append or heartbeat: 1.5 round trips after the proposal at best, and up
to 100 ms later on an idle group. Followers now answer clients and announce frontiers, so that wait is on the main path.

## Design

The leader sends a notice with its commit index and its own synced index. Of three voters, a trusted follower commits the
last entry of the current term that both have synced. Such an entry can only have come from that leader, so a notice needs
no log matching and no incarnation, and may overtake its append.

With a round trip of 22 ms and instant syncs (`replica/tests/commit.rs`), in milliseconds after the proposal:

| Case | Leader | Follower |
|---|---|---|
| Three voters | 22 | 11 |
| Three voters, the leader's sync is stalled | 22 | 33 |
| Three voters, this follower's sync is stalled | 22 | 33 to 83 |
| Five voters | 22 | 33 |

## Choices

- **One notice, not two.** Sending the commit index as well would help only a follower whose sync is slow, and cost a
  fourth message for each batch. The leader tracks how far each follower can get with what it was sent, and sends only what
  takes it further. A follower that has not acknowledged a committed entry at a tick is told then.
- **Windows in bytes.** The old window of 64 appends fills at 2,900 polls a second on a 22 ms round trip, and entries then
  wait for acknowledgements. The same 8 MiB in bytes holds tens of thousands of small entries.
- **A read index waits for the leader's synced index.** A follower may have revealed an entry that the leader has not
  committed yet, and the read's quorum may be the other follower.
- **The simulator checks the cause, not the loss.** Committing under an old membership survived 3,000 seeds, since the loss
  needs a wipe within milliseconds. It now checks that a majority of the entry's voters has synced every applied entry,
  which finds that bug in 50 seeds.
