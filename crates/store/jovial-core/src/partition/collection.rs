use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use jovial_proto::control::Naming;
use jovial_proto::data::ReplacedValue;
use jovial_types::{
    CollectionId, CollectionKind, Error, ErrorKind, GroupId, LeaseId, Result, Timestamp,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::change_log::ChangeLog;
use super::metadata_history::MetadataVersion;

/// History versions are exact in JSON.
const MAX_HISTORY_VERSION: u64 = (1 << 53) - 1;
const MAX_REVISION_HISTORY: usize = 64;

/// The replicated state of one collection, apart from its data and its holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Collection {
    pub kind: CollectionKind,
    pub retention: Duration,
    /// The closed timestamp at the drop. A dropped table's upper stays just above it.
    pub dropped_at: Option<Timestamp>,
    /// Never decreases, and never passes a hold.
    pub since: Timestamp,
    /// Unused for a table, whose upper follows the closed timestamp.
    pub source_upper: Timestamp,
    /// At or above the timestamp of every update, and the end of every gap that a writer left.
    pub last_write: Timestamp,
    /// Whether the storage engine has yet to be told of a since at or above `last_write`.
    pub has_unconsolidated_updates: bool,
    /// The generation of the write handle, and the lease that opened it or, if it is shared, that
    /// appended last.
    pub writer: Option<(u64, LeaseId)>,
    /// The ranges `start..end` that were not computed or were lost, in order of start.
    pub gaps: Vec<(Timestamp, Timestamp)>,
    pub metadata_version: u64,
    pub metadata: Bytes,
    /// While set, `since` stays where it is, so that the destination can copy the history.
    pub export: Option<Export>,
    /// The next metadata version and generation are above this, which a predecessor may have used.
    /// Raising it starts a new history.
    pub version_floor: u64,
    /// When the collection got its name. `MAX` while a restore loads it, and `MIN` in version 1.
    pub created_at: Timestamp,
    pub metadata_changed_at: Timestamp,
    /// The source's writers may leave no gap under a hold. One that is created hidden, as a view is,
    /// gets this only from a first append without a gap.
    pub protects_holds: bool,
    /// The sequence number of the attempt that opened `writer`.
    pub writer_sequence: u64,
    /// The stamp of the latest append, and an earlier upper that a quorum is known to have committed.
    pub unconfirmed_append: (Timestamp, Timestamp),
    /// From the catalog, which needs both after a forced recovery. Version 1 has no name.
    pub name: Arc<str>,
    pub move_count: u32,
    /// The source is a view, whose upper never passes the present: its latest append was marked as
    /// derived, or it was created hidden and has had none.
    pub is_derived: bool,
    /// For each other partition, the latest commit on this table that may have written there too.
    pub shared_commits: BTreeMap<GroupId, Timestamp>,
    /// See `CollectionDescription::shared_loss_end`. It is set when a loss is accepted, from version 6 on.
    pub shared_loss_end: Option<Timestamp>,
    /// `last_write` before the first write under the rules of version 3, or `None` until that write.
    pub last_legacy_write: Option<Timestamp>,
    /// The start of a lost interval after which the collection is refused, until it is accepted.
    pub outdated_at: Option<Timestamp>,
    /// Below this, another history of a source's name may have answered without a history version.
    pub unversioned_since: Timestamp,
    /// Only an earlier cluster can have had another history of the name.
    pub is_first_history: bool,
    /// From the catalog. Savepoints act as one hold at this timestamp.
    pub savepoint_since: Option<Timestamp>,
    /// Any lease may append under the generation of `writer`.
    pub is_writer_shared: bool,
    /// The latest generation that a handle by name has shared or joined.
    pub named_generation: Option<u64>,
    /// The last that an append has set.
    pub revision: u64,
    /// The lease of `writer_sequence`, from version 5 on. Once it is shared, `writer` has the latest appender.
    pub opener: Option<LeaseId>,
    /// See `CollectionDescription::revision_history`.
    pub revision_history: Vec<(Timestamp, u64)>,
    /// From the catalog.
    pub naming: Option<Arc<Naming>>,
    pub change_log: ChangeLog,
}

/// A move of a collection to `destination`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Export {
    pub move_id: u32,
    pub destination: GroupId,
}

impl Collection {
    pub fn new(kind: CollectionKind, retention: Duration, closed: Timestamp) -> Self {
        Self {
            kind,
            retention,
            dropped_at: None,
            since: match kind {
                CollectionKind::Table => closed - retention,
                CollectionKind::Source => Timestamp::MIN,
            },
            source_upper: Timestamp::MIN,
            last_write: Timestamp::MIN,
            has_unconsolidated_updates: false,
            writer: None,
            gaps: Vec::new(),
            metadata_version: 0,
            metadata: Bytes::new(),
            export: None,
            version_floor: 0,
            created_at: Timestamp::MIN,
            metadata_changed_at: Timestamp::MIN,
            protects_holds: false,
            writer_sequence: 0,
            unconfirmed_append: Default::default(),
            name: Arc::default(),
            move_count: 0,
            is_derived: false,
            shared_commits: BTreeMap::new(),
            shared_loss_end: None,
            last_legacy_write: None,
            outdated_at: None,
            unversioned_since: Timestamp::MIN,
            is_first_history: false,
            savepoint_since: None,
            is_writer_shared: false,
            named_generation: None,
            revision: 0,
            opener: None,
            revision_history: Vec::new(),
            naming: None,
            change_log: ChangeLog::default(),
        }
    }

    pub fn is_dropped(&self) -> bool {
        self.dropped_at.is_some()
    }

    pub fn is_hidden(&self) -> bool {
        self.created_at == Timestamp::MAX
    }

    pub fn generation(&self) -> u64 {
        self.writer.map_or(0, |(generation, _)| generation)
    }

    pub(super) fn accepts_writer(&self, generation: u64, lease: LeaseId) -> bool {
        self.writer.is_some_and(|it| it.0 == generation && (self.is_writer_shared || it.1 == lease))
    }

    pub(super) fn get_metadata_version(&self) -> MetadataVersion {
        let (version, changed_at) = (self.metadata_version, self.metadata_changed_at);
        MetadataVersion { version, metadata: self.metadata.clone(), changed_at }
    }

    /// Returns the metadata version that follows `current`.
    pub fn get_next_version(&self, current: u64) -> u64 {
        current.max(self.version_floor) + 1
    }

    /// No write handle of another cluster can append here, so a first history counts from 1.
    pub fn get_next_generation(&self) -> u64 {
        let generation = self.generation();
        if self.is_first_history { generation + 1 } else { self.get_next_version(generation) }
    }

    /// Returns an upper that the source had when the partition's closed timestamp was `confirmed`.
    pub(super) fn get_confirmed_upper(&self, confirmed: Timestamp) -> Timestamp {
        let (stamp, earlier_upper) = self.unconfirmed_append;
        if stamp <= confirmed { self.source_upper } else { earlier_upper }
    }

    /// Records that the contents follow `revision` from `start` on. Returns the entry that this evicts.
    pub(super) fn record_revision(
        &mut self,
        start: Timestamp,
        revision: u64,
    ) -> Option<ReplacedValue> {
        if self.revision_history.is_empty() {
            self.revision_history.push((Timestamp::MIN, self.revision));
        }
        self.revision_history.push((start, revision));
        let is_full = self.revision_history.len() > MAX_REVISION_HISTORY;
        let (start, revision) = is_full.then(|| self.revision_history.remove(0))?;
        Some(ReplacedValue::Revision { start, revision })
    }

    pub fn add_gap(&mut self, start: Timestamp, end: Timestamp) {
        if start < end {
            self.gaps.insert(self.gaps.partition_point(|gap| *gap <= (start, end)), (start, end));
        }
    }

    /// Returns the lowest time at or above `timestamp` that is in no gap.
    pub fn skip_gaps(&self, timestamp: Timestamp) -> Timestamp {
        let skip_gap =
            |it, &(start, end): &(_, _)| if (start..end).contains(&it) { end } else { it };
        self.gaps.iter().fold(timestamp, skip_gap)
    }

    /// Returns the identifier of the history. No cluster repeats an `id`, and no collection a floor.
    pub fn get_history_version(&self, cluster_id: u64, id: CollectionId) -> u64 {
        let bytes = (u128::from(self.version_floor) << 32 | u128::from(id.0)).to_le_bytes();
        xxh3_64_with_seed(&bytes, cluster_id) % MAX_HISTORY_VERSION + 1
    }

    /// Returns the lowest time at which a source is read without its history version.
    pub fn get_unversioned_since(&self) -> Timestamp {
        self.unversioned_since.max(Timestamp::TIMELINE_START)
    }

    /// Returns whether this cluster knows that the name had, or may have had, another history.
    pub fn is_replacement(&self) -> bool {
        self.version_floor > 0 && !self.is_first_history
    }

    /// Returns whether `timestamp` is above the drop of a source that was ahead of its drop.
    pub fn is_ahead_of_drop(&self, timestamp: Timestamp) -> bool {
        let end = self.gaps.iter().map(|(_, end)| *end).fold(self.source_upper, Ord::max);
        !self.is_hidden() && self.dropped_at.is_some_and(|it| it < timestamp && it.next() < end)
    }

    /// Returns the latest write that release 0.4.0 or earlier logged. Those releases recorded neither
    /// the other partitions of a commit nor the rows whose diffs cancel.
    pub fn get_last_legacy_write(&self) -> Timestamp {
        self.last_legacy_write.unwrap_or(self.last_write)
    }

    /// Returns `compacted` unless storage has every row whose diffs cancel at a time above `after`.
    pub fn check_cancelled_rows(&self, id: CollectionId, after: Timestamp) -> Result<()> {
        let write_timestamp = self.get_last_legacy_write();
        if write_timestamp <= after {
            return Ok(());
        }
        let message = format!(
            "an earlier release wrote collection {id} at {write_timestamp}, and did not record every key"
        );
        Err(Error::new(ErrorKind::Compacted, message))
    }

    /// Returns `compacted` unless the contents at every time in `first..=last` are known.
    pub fn check_history(&self, id: CollectionId, first: Timestamp, last: Timestamp) -> Result<()> {
        let message = if first < self.since {
            format!("collection {id} is compacted: timestamp={first}, since={}", self.since)
        } else if let Some((start, end)) =
            self.gaps.iter().find(|(start, end)| *start <= last && first < *end)
        {
            format!(
                "the history of collection {id} was not computed, was lost in a recovery, or belongs to an earlier collection of its name: gap_start={start}, gap_end={end}"
            )
        } else if self.is_hidden() && self.kind == CollectionKind::Table && first < self.last_write
        {
            format!("collection {id} was being restored: timestamp={first}")
        } else {
            return Ok(());
        };
        Err(Error::new(ErrorKind::Compacted, message))
    }
}
