//! Requests to partitions. Each goes to the partition's leader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use jovial_types::{CollectionId, GroupId, KeyRange, LeaseId, Rows, Timestamp};
use serde::{Deserialize, Serialize};

use crate::control::CollectionEntry;
use crate::lock::{LockAction, LockOutcome};
use crate::read::{ReadPage, ReadRequest};
use crate::{CollectionTimes, LeaseToken, Rejection};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DataRequest {
    /// Returns `Timestamp`: a published time at or above every acknowledged commit. Any node serves it.
    GetTimestamp,
    /// Returns `Outcome(Committed)`. Goes to the leader of `parts[0]`, which coordinates.
    Commit { attempt: Attempt, parts: Vec<TransactionPart> },
    /// Returns `Outcome`.
    Mutate { partition: GroupId, attempt: Attempt, mutation: Mutation },
    /// Returns `Page`.
    Read(ReadRequest),
    /// Returns `Descriptions`, linearizably. Waits until the partition has applied the catalog
    /// through `catalog_version`, so it also confirms a create or a change of retention.
    /// The metadata is that of `metadata_at` if the leader still knows it, or else the current one.
    Describe {
        partition: GroupId,
        collections: Vec<CollectionId>,
        catalog_version: u64,
        /// Also waits for the decision of every transaction that uses a dropped collection.
        waits_for_drops: bool,
        metadata_at: Timestamp,
        /// Asks for each `change_log` above this timestamp.
        changes_after: Option<Timestamp>,
    },
    /// Returns `Holds`: a page of those on `collections`, or on every collection if it is empty.
    /// `after` is the `next` of the previous page.
    ListHolds { partition: GroupId, collections: Vec<CollectionId>, after: Option<(LeaseId, u64)> },
    /// Returns `Reserved`, once `action` has taken effect on the lock with the number `reservation`.
    Reserve {
        partition: GroupId,
        lease_token: LeaseToken,
        reservation: u64,
        ranges: Vec<(CollectionId, KeyRange)>,
        action: LockAction,
        /// How long a lock or a claim lasts without a renewal, from 250 ms to 4.75 s.
        timeout: Duration,
    },
    /// Returns `Entries` from the node's copy of the catalog, which may be behind. Any node serves
    /// it, so that many clients can load many names without the catalog's leader.
    ResolveNames(Vec<String>),
    /// Returns `Timestamp`: a time above `above` that a read waits for `source` to reach, or `above`
    /// after `max_wait`, which is at most 5 s. It is a hint for the source's writer.
    AwaitReader { partition: GroupId, source: CollectionId, above: Timestamp, max_wait: Duration },
    /// Returns `Outcomes`. Only a gateway sends it, for deferrable `Mutate` requests of its clients.
    MutateEach { partition: GroupId, mutations: Vec<(Attempt, Mutation)> },
    /// Returns `Outcomes`, each that of a `Mutate` with `attempt` on its partition. The mutations are
    /// downgrades, in increasing order of partition. Needs cluster version 7.
    DowngradeEach { attempt: Attempt, mutations: Vec<(GroupId, Mutation)> },
}

/// The most mutations of one [`DataRequest::DowngradeEach`].
pub const MAX_DOWNGRADE_PARTITIONS: usize = 1024;

/// A hold set with this id or a higher one is an operator's backup. It may exceed the limits on holds by
/// one tenant's, so no tenant can prevent a backup.
pub const FIRST_BACKUP_HOLD: u64 = 1 << 63;

impl DataRequest {
    /// Returns whether it is a client's request that only moves frontiers. See [`Mutation::is_deferrable`].
    pub fn is_deferrable(&self) -> bool {
        match self {
            Self::Mutate { mutation, .. } => mutation.is_deferrable(),
            request => matches!(request, Self::DowngradeEach { .. }),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DataResponse {
    Timestamp(Timestamp),
    Outcome(Outcome),
    Page(ReadPage),
    /// In the order requested, and only the first ones if their metadata is large. `None` for a
    /// collection that the partition does not serve.
    Descriptions(Vec<Option<CollectionDescription>>),
    Holds(HoldPage),
    Reserved(LockOutcome),
    /// In the order requested, as of `catalog_version`.
    Entries {
        catalog_version: u64,
        entries: Vec<Option<CollectionEntry>>,
    },
    /// In the order requested.
    Outcomes(Vec<Result<Outcome, Rejection>>),
}

/// Identifies an attempt, so that it takes effect once however often it is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    /// May be newer in each send.
    pub lease_token: LeaseToken,
    /// Unique within the lease, across all partitions.
    pub sequence: u64,
    /// The client sends no attempt below this sequence number again. May be higher in each send.
    pub watermark: u64,
}

/// The share of a transaction that one partition owns. A partition appears once in a transaction.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionPart {
    pub partition: GroupId,
    pub writes: Vec<(CollectionId, Rows)>,
    pub staged_writes: Vec<(CollectionId, StagedRows)>,
    pub preconditions: Vec<Precondition>,
    /// The metadata version that each of these collections must have.
    pub metadata_versions: Vec<(CollectionId, u64)>,
    /// The number of the lock that this commit uses and ends. It is also its priority where it has none.
    pub reservation: Option<u64>,
    /// The client's estimate of when it first sent a transaction of several parts. All leaders let the
    /// older of two contending transactions go first. It affects liveness only.
    pub started_at: Timestamp,
    /// Set in every part if the attempt is a batch of an ordered stream.
    pub batch: Option<Box<StreamBatch>>,
    /// The participant that waits for a floor, or `None` for the lowest. It is the same in every part, and
    /// needs cluster version 6.
    pub floor_partition: Option<GroupId>,
    /// The name version that each of its collections must have, unless that is 0.
    pub name_versions: BTreeMap<CollectionId, u64>,
}

impl TransactionPart {
    /// Returns the number of consecutive timestamps that the attempt commits at.
    pub fn count_timestamps(&self) -> u32 {
        self.batch.as_ref().map_or(1, |batch| batch.timestamp_count)
    }

    /// Returns the last timestamp of the attempt, given its `first`.
    pub fn get_last_timestamp(&self, first: Timestamp) -> Timestamp {
        first + Duration::from_micros(self.count_timestamps().saturating_sub(1).into())
    }
}

/// The most timestamps of one [`StreamBatch`].
pub const MAX_BATCH_TIMESTAMPS: usize = 4096;
/// The most entries in the `writes` of one attempt, over all its parts.
pub const MAX_BATCH_WRITES: usize = 16_384;
/// The start of the metadata of a named stream's table. `StreamBatch::started_at` follows in decimal.
pub const STREAM_METADATA_PREFIX: &str = "ordered stream since ";

/// Consecutive transactions of an ordered stream. They commit at consecutive timestamps, all or
/// none, and the outcome and the votes name the last timestamp.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamBatch {
    /// The same in every part.
    pub timestamp_count: u32,
    /// For each of the part's `writes`, its distance from the first timestamp. Staged writes commit
    /// at the last.
    pub write_offsets: Vec<u32>,
    /// The sequence number of the preceding batch, if that is not acknowledged yet. Unless it has
    /// committed on this partition, this batch is refused as `Aborted`. The watermark must not pass it.
    pub predecessor: Option<u64>,
    /// A named stream's table and epoch, in the part that has them in its `metadata_versions`.
    pub epoch: Option<(CollectionId, u64)>,
    /// The batch is refused as `fenced` if one of its tables has had a forced recovery after this or,
    /// if `is_named`, a restore.
    pub started_at: Timestamp,
    pub is_named: bool,
}

/// Requires that no update to `range` has a timestamp above `read_timestamp`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Precondition {
    pub collection: CollectionId,
    pub range: KeyRange,
    pub read_timestamp: Timestamp,
}

/// The rows that `chunk_count` `Mutation::Stage` requests of the same lease stored under `stage`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StagedRows {
    pub stage: u64,
    pub chunk_count: u32,
}

/// By index in the `sinces` of an acquire, the name version of each collection that is held by name. Any
/// other version is refused as `Moved`. It may end early, and is discarded before cluster version 7.
pub type HoldNameVersions = Vec<Option<u64>>;

/// A change to one partition, other than a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mutation {
    /// Supersedes the write handle of each source, of all or none. Refused with `conflict` if an
    /// expected generation is given and differs, and with `Moved` if a renamed source has none. Returns `Writers`.
    OpenWriters(Vec<(CollectionId, Option<u64>)>),
    /// Returns `Done`.
    Append(Append),
    /// Adds collections to the hold set `hold`, all or none. Returns `Sinces`. A timestamp below
    /// the collection's since, or in a gap, is raised to the next readable one, or refused as
    /// `compacted` if `is_exact`. An exact hold can also be refused with `NotComputed`.
    AcquireHolds {
        hold: u64,
        sinces: CollectionTimes,
        is_exact: bool,
        name_versions: HoldNameVersions,
    },
    /// Raises holds of the set `hold`, and ignores lower timestamps. Returns `Missing`.
    DowngradeHolds { hold: u64, sinces: CollectionTimes },
    /// Removes collections from the set `hold`. Returns `Missing`. To cancel an `AcquireHolds`
    /// with an unknown outcome, send this with a watermark above that attempt's sequence number.
    ReleaseHolds { hold: u64, collections: Vec<CollectionId> },
    /// Replaces the metadata if its version is `expected_version` (0 at first), which then rises:
    /// by one, or past the versions that a predecessor may have used. Returns `MetadataVersion`.
    SetMetadata {
        collection: CollectionId,
        expected_version: u64,
        metadata: Bytes,
        name_version: u64,
    },
    /// Stores one chunk of a large write, invisibly. It is dropped with the lease. Returns `Done`.
    Stage { collection: CollectionId, stage: u64, rows: Rows },
    /// Drops an uncommitted stage. Returns `Done`.
    DropStage { stage: u64 },
    /// Like `DowngradeHolds`, and fenced in the same way, but only the leader keeps `sinces`. A change
    /// of leader or a move may undo it, which delays compaction, so send `DowngradeHolds` in the end.
    DowngradeHoldsUnlogged { hold: u64, sinces: CollectionTimes },
    /// Sets the metadata and its version on a hidden collection. Needs an operator. Returns `Done`.
    RestoreMetadata { collection: CollectionId, version: u64, metadata: Bytes },
    /// For `duration`, keeps the partition's dropped collections and grants holds on them, so that
    /// a backup can hold those that it learns of too late. Needs an operator. Returns `Done`.
    DeferDeletions { duration: Duration },
    /// Like `Stage`, for updates of a source, which keep their timestamps. `is_derived` is as in
    /// [`Append`]. Returns `Done`.
    StageUpdates {
        collection: CollectionId,
        stage: u64,
        updates: Vec<(Timestamp, Rows)>,
        is_derived: bool,
    },
    /// Like an `AcquireHolds` that is not exact, but a source's writer may skip the timestamps.
    AcquireSkippableHolds { hold: u64, sinces: CollectionTimes, name_versions: HoldNameVersions },
    /// Refuses the lease's earlier commit or append `sequence` from now on, unless this partition has
    /// accepted it. Returns `Cancelled`, or the outcome that it had, or else is refused. It carries no
    /// rows, so it settles an unanswered attempt whose copies are refused for load.
    CancelAttempt { sequence: u64 },
    /// Like `DowngradeHolds`, and also replaces the lags of the set `hold`. Returns `Missing`.
    DeclareLags { hold: u64, declaration: LagDeclaration },
    /// Raises each hold of the declaration `generation` to `frontier` less its lag, or only to its
    /// entry in `exceptions`, which may list the set's other holds too. Returns `Missing` or `Undeclared`.
    AdvanceHolds { hold: u64, generation: u64, frontier: Timestamp, exceptions: CollectionTimes },
    /// Applies each like an `Append` with no updates, whatever happens to the others. Returns `Refused`.
    AdvanceSources(Vec<SourceAdvance>),
    /// Lets any lease append under `generation`. Refused with `conflict` unless that is the current
    /// one, and is the lease's own or shared already. Returns `Writers`.
    ///
    /// `name_version` is as in [`HoldNameVersions`]. With it, a rename fences the generation even if it is derived.
    ShareWriter { source: CollectionId, generation: u64, name_version: Option<u64> },
    /// Gives a hidden table the [`CollectionDescription::shared_loss_end`] that it had in a backup. Needs
    /// an operator, and cluster version 7. Returns `Done`.
    RestoreLoss { collection: CollectionId, shared_loss_end: Timestamp },
}

impl Mutation {
    /// Returns whether the mutation only moves a frontier, so that it may wait to join a batch.
    pub fn is_deferrable(&self) -> bool {
        match self {
            Self::AdvanceSources(_) | Self::ReleaseHolds { .. } => true,
            Self::Append(append) => append.updates.is_empty() && append.staged_updates.is_empty(),
            mutation => mutation.is_downgrade(),
        }
    }

    /// Returns whether it only raises holds that its lease has, and so needs no access to a collection.
    pub fn is_downgrade(&self) -> bool {
        matches!(
            self,
            Self::DowngradeHolds { .. }
                | Self::DowngradeHoldsUnlogged { .. }
                | Self::DeclareLags { .. }
                | Self::AdvanceHolds { .. }
        )
    }
}

/// The lags of a hold set on one partition, or a part of them. The declaration ends when the set gains
/// or loses a hold there, or when one of its collections is frozen or one of its sources is dropped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LagDeclaration {
    /// The same in all parts, and unique within the set.
    pub generation: u64,
    /// The length of `sinces` over all parts.
    pub total_count: u32,
    pub sinces: CollectionTimes,
    /// For each of `sinces`.
    pub lags_ms: Vec<u32>,
}

/// A compare-and-append on a source. Timestamps are in `expected_upper..new_upper`.
///
/// Under a shared generation, the upper may be anywhere in that range, and the updates below it are
/// skipped. That excludes an append with a stage or a gap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Append {
    pub collection: CollectionId,
    pub generation: u64,
    pub expected_upper: Timestamp,
    pub new_upper: Timestamp,
    pub updates: Vec<(Timestamp, Rows)>,
    /// The timestamp of a stage from `StageUpdates` is the highest that it has.
    pub staged_updates: Vec<(Timestamp, StagedRows)>,
    /// Marks `expected_upper..readable_from` as never computed: reads at those times, and reads of
    /// updates across them, are refused as `compacted`. Must be at most `new_upper`.
    pub readable_from: Option<Timestamp>,
    /// The source is computed from other collections, as a view is.
    pub is_derived: bool,
    /// Sets the source's [`CollectionDescription::revision`].
    pub revision: Option<u64>,
}

/// An [`Append`] that only raises an upper.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceAdvance {
    pub source: CollectionId,
    pub generation: u64,
    pub expected_upper: Timestamp,
    pub new_upper: Timestamp,
    pub is_derived: bool,
}

impl From<SourceAdvance> for Append {
    fn from(advance: SourceAdvance) -> Self {
        let SourceAdvance { source, generation, expected_upper, new_upper, is_derived } = advance;
        Self {
            collection: source,
            generation,
            expected_upper,
            new_upper,
            is_derived,
            ..Self::default()
        }
    }
}

/// The result of an accepted attempt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Committed(Timestamp),
    Done,
    /// The generation and the upper of each opened source, in the order requested.
    Writers(Vec<(u64, Timestamp)>),
    /// The timestamp at which each collection is now held.
    Sinces(CollectionTimes),
    /// The collections that the partition does not serve. Resolve them again and repeat for them.
    Missing(Vec<CollectionId>),
    MetadataVersion(u64),
    /// The attempt has had no effect, and never will.
    Cancelled,
    /// The hold set does not have that declaration of lags, so nothing changed. Declare them again.
    Undeclared,
    /// The indexes of the advances that had no effect, in order.
    Refused(Vec<u32>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollectionDescription {
    pub since: Timestamp,
    pub upper: Timestamp,
    pub retention: Duration,
    /// A client also sets it for a handle whose name the collection has lost in a rename.
    pub is_dropped: bool,
    /// See [`crate::control::Naming::version`].
    pub name_version: u64,
    pub metadata_version: u64,
    pub metadata: Bytes,
    /// The generation of a source's write handle, and the lease that opened it or, if it is shared,
    /// that appended last.
    pub writer: Option<(u64, LeaseId)>,
    pub is_writer_shared: bool,
    /// The last that an append has set, or 0. For a view, it identifies the definition that its contents follow.
    pub revision: u64,
    /// The latest revisions, each with its first timestamp. It is empty until `revision` has changed
    /// under cluster version 6, and starts at `Timestamp::MIN` until one is forgotten.
    pub revision_history: Vec<(Timestamp, u64)>,
    /// The ranges `start..end` above `since` that were not computed or were lost.
    pub gaps: Vec<(Timestamp, Timestamp)>,
    /// Identifies the collection's history among those of every cluster. A drop and a create, a restore
    /// or a forced recovery starts another. It is never 0, and is below 2^53.
    pub history_version: u64,
    /// A source is read without its history version only from this time to the present. For a table
    /// that was not restored, an erased tenant may have had its name until then.
    pub unversioned_since: Timestamp,
    /// This cluster knows that the name had, or may have had, another history.
    pub is_replacement: bool,
    /// The source is a view, whose upper never passes the present.
    pub is_derived: bool,
    /// The undecided transaction that keeps a table's upper back: its lease and its participants.
    pub undecided: Option<(LeaseId, Vec<GroupId>)>,
    /// The lowest hold: its owner and its timestamp.
    pub lowest_hold: Option<(LeaseId, Timestamp)>,
    /// The timestamp of the lowest savepoint.
    pub savepoint_since: Option<Timestamp>,
    /// When the collection got its first name: `MAX` while it is hidden, and `MIN` before release 0.4.0.
    pub created_at: Timestamp,
    /// The last timestamp at which a dropped collection existed.
    pub dropped_at: Option<Timestamp>,
    /// The end of the latest forced recovery that may have lost its updates, or `MIN`.
    pub lost_until: Timestamp,
    /// When the metadata last changed, or `MIN`.
    pub metadata_changed_at: Timestamp,
    /// Every later change of the metadata is above this, and a later `dropped_at` at or above it.
    pub closed: Timestamp,
    /// At or above the timestamp of every update.
    pub last_write: Timestamp,
    /// `None` unless the request had `changes_after`, and the collection has changed above that or has an
    /// off-timeline upper.
    pub change_log: Option<Box<CollectionChangeLog>>,
    /// The end of the latest lost interval in which the table has a commit that also wrote the lost
    /// partition, also before a restore. If this is `None`, only `lost_until` bounds that.
    pub shared_loss_end: Option<Timestamp>,
}

/// What a collection had before, which is kept while a scoped savepoint holds it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollectionChangeLog {
    /// A change at or below this timestamp may be missing, and so is any before cluster version 7.
    pub complete_after: Timestamp,
    /// Each with the timestamp of the change that replaced it, in that order.
    pub entries: Vec<(Timestamp, ReplacedValue)>,
    /// The current name.
    pub name: Arc<str>,
    /// The current upper of a source, if it is an offset or its append was ahead of the present.
    pub off_timeline_upper: Option<Timestamp>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplacedValue {
    Metadata {
        version: u64,
        metadata: Bytes,
    },
    Retention(Duration),
    /// A rename takes effect before its partition applies it, so `last` is the name's last timestamp.
    Name {
        name: Arc<str>,
        last: Timestamp,
    },
    OffTimelineUpper(Option<Timestamp>),
    /// An entry that has left [`CollectionDescription::revision_history`].
    Revision {
        start: Timestamp,
        revision: u64,
    },
}

impl CollectionDescription {
    /// Returns the revision that the contents at `timestamp` follow, or else the earliest known one.
    pub fn get_revision_at(&self, timestamp: Timestamp) -> u64 {
        let history = &self.revision_history;
        let entry = history.iter().rfind(|(start, _)| *start <= timestamp).or(history.first());
        entry.map_or(self.revision, |(_, revision)| *revision)
    }

    /// Returns the timestamp of the lowest hold or savepoint.
    pub fn get_held_since(&self) -> Option<Timestamp> {
        self.lowest_hold.map(|(_, since)| since).into_iter().chain(self.savepoint_since).min()
    }
}

/// One hold set on one partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldDescription {
    pub lease: LeaseId,
    pub hold: u64,
    pub acquired_at: Timestamp,
    pub sinces: CollectionTimes,
    pub gap_protection: GapProtection,
}

/// Which timestamps of a hold set a source's writer may not skip. A set has the highest of its acquires.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum GapProtection {
    None,
    /// A hold at 0 stands for whichever time becomes readable first.
    #[default]
    AboveZero,
    All,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldPage {
    pub sets: Vec<HoldDescription>,
    /// `None` on the last page.
    pub next: Option<(LeaseId, u64)>,
}
