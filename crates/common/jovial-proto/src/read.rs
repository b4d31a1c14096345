//! Paged reads. Each page is exact or refused, and the client asks for the next one at the same
//! timestamp, so a large read takes bounded memory and may continue on any replica.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use bytes::Bytes;
use jovial_types::{CollectionId, GroupId, KeyRange, NodeId, Rows, Timestamp};
use serde::{Deserialize, Serialize};

/// The size at which a page ends. A page has at least one row, so it can be larger.
pub const PAGE_BYTES: usize = 256 << 10;
/// How far ahead of the present a read of a source without its history version may be. It then waits
/// for its time to pass, as a read of a table does.
pub const MAX_UNVERSIONED_LEAD: Duration = Duration::from_secs(5);
/// The longest that a replica lets any read wait.
pub const MAX_READ_WAIT: Duration = Duration::from_secs(5);
/// A client or a gateway whose latest reads of one partition are closer together than this spreads them
/// over its replicas. A single one costs least at the leader, which needs no promise.
pub const HOT_READ_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRequest {
    pub partition: GroupId,
    pub time: ReadTime,
    pub query: Query,
    /// How long the replica waits for `time` to become readable before it answers `NotReady`, up to
    /// `MAX_READ_WAIT`.
    pub max_wait: Duration,
    /// `None` admits only the leader. Otherwise a follower may serve the read, once it has the entries
    /// that are older than this. A page is exact whatever it lacks, but it could miss a refusal.
    pub max_staleness: Option<Duration>,
    /// Set in the long polls of one listen that are outstanding together. The replica answers them in
    /// order, and starts each page where the previous one ended, if that is above `updates_after`.
    pub listen_id: Option<u64>,
}

impl ReadRequest {
    /// Returns a request for the leader of `partition` that does not wait.
    pub fn new(partition: GroupId, time: ReadTime, query: Query) -> Self {
        let (max_wait, max_staleness, listen_id) = Default::default();
        Self { partition, time, query, max_wait, max_staleness, listen_id }
    }

    /// Returns whether the request waits for an update, and reports progress after `max_wait`.
    pub fn is_long_poll(&self) -> bool {
        self.time == ReadTime::Freshest && self.query.updates_after.is_some()
    }

    /// Returns whether the replica must close a floor first, which proves that it is not stale.
    pub fn needs_floor(&self) -> bool {
        match self.time {
            ReadTime::Latest => true,
            ReadTime::At(_) => false,
            ReadTime::Freshest => {
                self.query.updates_after.is_none() && !self.query.options.precedes_commit
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadTime {
    /// A time at or above every commit that was acknowledged before the request.
    Latest,
    /// This time. Tables are closed on demand, up to the present.
    At(Timestamp),
    /// The highest time that is readable in all targets. For `Query::updates_after`, the replica
    /// first waits until a target has a readable update, or else for `max_wait`, and then answers
    /// with whatever progress there is. The page's timestamp is never below `updates_after`.
    Freshest,
}

/// What to read, independent of the timestamp.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    pub targets: Vec<ReadTarget>,
    /// `None` reads the consolidated contents at the timestamp, in order of (target, key, value).
    /// `Some(after)` reads the updates above `after` and at or below the timestamp, consolidated
    /// and in order of (timestamp, target, key, value). It needs `since <= after`.
    pub updates_after: Option<Timestamp>,
    /// The `next` cursor of the previous page.
    pub cursor: Option<Cursor>,
    pub options: QueryOptions,
}

/// Spreads reads over replicas. The pages of one scan and the polls of one listen have the same key.
#[derive(Clone, Copy, Debug)]
pub struct SpreadKey(u64);

impl SpreadKey {
    pub fn new(query: &Query) -> Self {
        let target = query.targets.first().map(|it| (it.collection, &it.range.start));
        Self(BuildHasherDefault::<DefaultHasher>::new().hash_one(target))
    }

    /// Returns the weight of `node` in a rendezvous hash. `seed` differs between clients.
    pub fn rank_node(self, seed: u64, node: NodeId) -> u64 {
        BuildHasherDefault::<DefaultHasher>::new().hash_one((self.0, seed, node))
    }
}

/// Changes what a read refuses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryOptions {
    /// Returns a count beyond 64 bits as several equal rows, as a read of updates always does.
    pub can_split_counts: bool,
    /// Returns the sum of the stored updates at a time in a gap, which is not the contents.
    pub can_read_gaps: bool,
    /// A read of updates also returns, with a diff of 0, each row whose diffs cancel at its timestamp.
    pub includes_cancelled_rows: bool,
    /// The history version that came with the read's timestamps from an earlier read or listen of the
    /// same collections. The client turns it into the `history_version` of each target.
    #[serde(skip)]
    pub history_version: Option<u64>,
    /// The read is that of a transaction, whose precondition validates it. A stale replica may then
    /// serve `Freshest`, which saves a round trip, and a small one has the priority of a commit.
    pub precedes_commit: bool,
    /// The read belongs to a listen, which ends at the drop of a target. Its polls deliver the
    /// readable updates up to the drop, and then fail with `NotFound`.
    pub is_listen: bool,
    /// Reads a source that is ahead of the timeline only up to the present, as a table is read. No
    /// drop or forced recovery can then replace a timestamp that the read has returned.
    pub stops_at_present: bool,
    /// If it is above 0, one page has the keys that split the only target into at most this many ranges
    /// of about equal size, instead of its rows. `Client::split_snapshot` sets it.
    pub split_count: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadTarget {
    pub collection: CollectionId,
    pub range: KeyRange,
    /// `Some((index, count))` keeps only the keys whose CRC-32 is `index` modulo `count`.
    pub shard: Option<(u32, u32)>,
    /// The read is refused unless the collection has this version. Without one, a source is read only
    /// from its `unversioned_since` to the present.
    pub history_version: Option<u64>,
    /// The read is refused as `Moved` unless the collection has this name version.
    pub name_version: u64,
    /// The client has looked `history_version` up, so its caller may not keep it. A source is then
    /// read only up to the present, unless it is closed: its last timestamp never passes.
    pub is_version_implicit: bool,
}

/// The position of the last row that a page covered. The next page starts above it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cursor {
    pub timestamp: Timestamp,
    pub target_index: u32,
    pub key: Bytes,
    pub value: Bytes,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadPage {
    /// The timestamp of the read.
    pub timestamp: Timestamp,
    pub chunks: Vec<ReadChunk>,
    /// `None` on the last page.
    pub next: Option<Cursor>,
    /// The `Query::updates_after` that was read, which a `ReadRequest::listen_id` may have raised.
    pub updates_after: Option<Timestamp>,
}

impl ReadPage {
    /// Returns the last page of `query` at `timestamp`, with no rows.
    pub fn new(timestamp: Timestamp, query: &Query) -> Self {
        Self { timestamp, updates_after: query.updates_after, ..Self::default() }
    }
}

/// Rows of one target. In a snapshot, `timestamp` is that of the read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadChunk {
    pub target_index: u32,
    pub timestamp: Timestamp,
    pub rows: Rows,
}

/// Returns the highest timestamp in `since..upper` that is in none of `gaps`. If there is none,
/// returns the first that will become readable.
pub fn find_readable_timestamp(
    since: Timestamp,
    upper: Timestamp,
    gaps: &[(Timestamp, Timestamp)],
) -> Timestamp {
    let find_gap = |timestamp| gaps.iter().find(|(start, end)| (*start..*end).contains(&timestamp));
    let mut end = upper;
    while end > since {
        match find_gap(end.previous()) {
            Some((start, _)) => end = *start,
            None => return end.previous(),
        }
    }
    let mut timestamp = since;
    while let Some((_, end)) = find_gap(timestamp) {
        timestamp = *end;
    }
    timestamp
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn choose_freshest_timestamp_outside_gaps() {
        for (since, upper, gaps, expected) in [
            (10, 50, &[][..], 49),
            (60, 50, &[], 60),
            (0, 0, &[], 0),
            (10, 50, &[(20, 30)], 49),
            (10, 50, &[(30, 45), (40, 70)], 29),
            (10, 50, &[(0, 60), (55, 70)], 70),
        ] {
            let gaps: Vec<_> =
                gaps.iter().map(|(start, end)| (Timestamp(*start), Timestamp(*end))).collect();
            let actual = find_readable_timestamp(Timestamp(since), Timestamp(upper), &gaps);
            assert_eq!(actual, Timestamp(expected), "since={since}, upper={upper}, gaps={gaps:?}");
        }
    }
}
