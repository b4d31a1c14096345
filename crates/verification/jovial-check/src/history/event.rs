//! Events. A `timestamp` is on the store's timeline; a `time` is real time. Both are microseconds.
//! A `lease` is the lease that a call acts under: the election's child lease for a leader.

use serde::{Deserialize, Serialize};

use super::{CollectionTimes, Precondition, Slice, Write};

/// Describes the process that wrote a file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// Unique among the files of a history. A restarted process takes a new name.
    pub process: String,
    /// Added to `CLOCK_MONOTONIC` to give the time that all files share. 0 on one machine.
    pub clock_offset_micros: i64,
    /// A bound on the error of `clock_offset_micros` over the whole run. 0 on one machine.
    pub clock_error_micros: u64,
}

impl Header {
    /// Returns the header of a process on the same machine as all others.
    pub fn new(process: impl Into<String>) -> Self {
        Self { process: process.into(), ..Self::default() }
    }
}

/// Identifies a call within its file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CallId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    Call(CallId, Call),
    Reply(CallId, Reply),
    Observation(Observation),
}

/// A request, including the client library's own retries. Any call may get `Reply::Failed`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Call {
    /// Replied to with `Committed`. Each retry after a conflict is a new call.
    Commit { lease: u64, writes: Vec<Write>, preconditions: Vec<Precondition> },
    /// Reads `collections` at `timestamp`, or at the latest time. Replied to with `Read`.
    Read { collections: Vec<u32>, timestamp: Option<u64> },
    /// Opens write handles. Replied to with `Writers`.
    OpenWriters { lease: u64, collections: Vec<u32> },
    /// Appends `updates`, as (timestamp, rows). Replied to with `Done`.
    Append {
        lease: u64,
        collection: u32,
        generation: u64,
        expected_upper: u64,
        new_upper: u64,
        updates: Vec<(u64, Vec<super::Row>)>,
    },
    /// Adds collections to the set `hold`, which is unique in the file. Replied to with `Held`.
    AcquireHolds { lease: u64, hold: u64 },
    /// Raises holds of the set `hold`. Replied to with `Done`, and only if the store confirmed it.
    DowngradeHolds { lease: u64, hold: u64, sinces: CollectionTimes },
    /// Releases the whole set `hold`. Replied to with `Done`, and only if the store confirmed it.
    ReleaseHolds { lease: u64, hold: u64 },
    /// Queries frontiers linearizably. Replied to with `Described`.
    Describe,
    /// Lists the leases that have holds. Replied to with `HoldOwners`.
    ListHolds,
    /// Campaigns for `role`. Replied to with `Elected`.
    Campaign { role: String },
    /// Gives up `lease` with its holds: a resignation or a deregistration. Replied to with `Done`.
    EndLease { lease: u64 },
    /// Reads `collections` at the highest readable timestamp. Replied to with `Read`.
    ReadFreshest { collections: Vec<u32> },
    /// Creates a collection under `name`, which is free. Replied to with `Created`. Optional, but
    /// a history that records a collection's creation must record its drop.
    CreateCollection { name: String },
    /// Replied to with `Done`.
    DropCollection { collection: u32 },
    /// Backs up every tenant. Replied to with `BackedUp`.
    CreateBackup,
    /// Sets the lags of holds of the set `hold`, in microseconds. It moves no hold, and needs no reply.
    SetHoldLags { hold: u64, lags: CollectionTimes },
    /// Raises each hold of the set `hold` that has a lag to `frontier` less that lag, but not above its
    /// lowest entry in `limits`. Replied to with `Done`, and only if the store confirmed it.
    AdvanceHolds { lease: u64, hold: u64, frontier: u64, limits: CollectionTimes },
}

impl Call {
    /// Returns whether the call may change the store, so that a history without it is unsound.
    pub fn is_mutation(&self) -> bool {
        !matches!(
            self,
            Self::Read { .. }
                | Self::ReadFreshest { .. }
                | Self::Describe
                | Self::ListHolds
                | Self::CreateBackup
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Failed(Failure),
    Done,
    Committed {
        timestamp: u64,
    },
    /// `slices` cover every key range that was read, empty ones too. See [`super::SliceBuilder`].
    Read {
        timestamp: u64,
        slices: Vec<Slice>,
    },
    /// The (generation, upper) of each collection, in the order of the call.
    Writers(Vec<(u64, u64)>),
    /// The timestamp at which the store granted each hold.
    Held(CollectionTimes),
    Described {
        sinces: CollectionTimes,
        uppers: CollectionTimes,
    },
    HoldOwners(Vec<u64>),
    /// `lease` is the child lease of the epoch.
    Elected {
        epoch: u64,
        lease: u64,
    },
    Created {
        collection: u32,
    },
    /// The name and the contents of each table. A backup has no ids, so those in the slices are ignored.
    BackedUp {
        timestamp: u64,
        tables: Vec<(String, Vec<Slice>)>,
    },
}

/// Why a call failed. Only `Indeterminate` may have taken effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    Indeterminate,
    Compacted,
    Conflict,
    Fenced,
    /// Any other error that reports that nothing happened.
    Other,
}

/// Something that the process learned, or did to another process, before the record's time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Observation {
    /// Sets the tables that share the upper `group` in later `Frontiers` of this file.
    TableGroup { group: u32, tables: Vec<u32> },
    /// Uppers as the client library reports them to the application. Record only those that changed.
    Frontiers {
        table_groups: Vec<TableGroupUpper>,
        /// Uppers of single tables, for a recorder that uses no groups.
        table_uppers: CollectionTimes,
        source_uppers: CollectionTimes,
    },
    /// Sinces from a subscription, which may be stale.
    Sinces(CollectionTimes),
    /// The store reported that `lease` is over: to its owner, or to a watcher of the membership.
    LeaseEnded { lease: u64 },
    /// `process` is killed, paused or cut off. Record it after injecting the fault.
    Silenced { process: String },
    /// `process` may reach the store again. Record it before ending the fault.
    Resumed { process: String },
    /// The store may have lost a quorum, which extends the deadline for releasing holds. Record it
    /// before injecting the fault.
    OutageStarted,
    /// The store has its quorums again.
    OutageEnded,
    /// An ordered stream was opened in `epoch`, after `position` transactions had committed.
    StreamOpened { stream: u64, epoch: u64, position: u64 },
    /// The `Commit` with the id `commit` follows `position` transactions of an ordered stream. If
    /// `is_merged`, it may share the timestamp of its predecessor.
    Submitted { commit: CallId, stream: u64, epoch: u64, position: u64, is_merged: bool },
}

/// The upper of every table of `group` that is not in `lagging_tables`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableGroupUpper {
    pub group: u32,
    pub upper: u64,
    /// All tables of the group whose upper differs from `upper`.
    pub lagging_tables: CollectionTimes,
}
