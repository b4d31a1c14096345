//! The types of releases 0.1.0 to 0.3.0 that differ from today's, and their migrations.
//!
//! One replica may migrate a checkpoint while another replays the entries before it. Both must reach
//! the same state, so a field that version 1 lacks keeps its default under [`Rules::Version1`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use jovial_proto::CollectionTimes;
use jovial_proto::data::{Attempt, HoldDescription, Mutation};
use jovial_proto::read::ReadPage;
use jovial_types::{CollectionId, CollectionKind, GroupId, LeaseId, Timestamp};
use serde::Deserialize;

use super::Rules;
use crate::partition::attempts::AttemptTable;
use crate::partition::holds::HoldTable;
use crate::partition::stages::StageTable;
use crate::partition::transactions::Unsettled;
use crate::partition::undecided::UndecidedTable;
use crate::partition::{
    self as current, Decision, Export, ImportProgress, PlacementRole, Transaction, TransactionId,
};

#[derive(Deserialize)]
pub struct Entry {
    stamp: Timestamp,
    commands: Vec<Command>,
}

#[derive(Deserialize)]
enum Command {
    Transaction(Transaction),
    Mutate(Attempt, Mutation),
    ForceVote { id: TransactionId, expiry: Timestamp },
    Decide { id: TransactionId, decision: Decision },
    Settle(TransactionId),
    ReleaseLeases { leases: Vec<LeaseId>, expiry: Timestamp },
    AdvanceSinces,
    ApplyCatalog { version: u64, placements: Vec<(CollectionId, Option<Placement>)> },
    Freeze { collection: CollectionId, move_id: u32 },
    Import(Box<ImportPage>),
    Barrier,
    AdmitDowngrade(Attempt),
    AdvanceSincesBelow(CollectionTimes),
}

#[derive(Deserialize)]
struct Placement {
    kind: CollectionKind,
    retention: Duration,
    is_dropped: bool,
    role: PlacementRole,
}

#[derive(Deserialize)]
struct ImportPage {
    collection: CollectionId,
    move_id: u32,
    page_index: u64,
    page: Option<ReadPage>,
    moved: Option<(Collection, Vec<HoldDescription>, Timestamp)>,
}

#[derive(Deserialize)]
struct Collection {
    kind: CollectionKind,
    retention: Duration,
    dropped_at: Option<Timestamp>,
    since: Timestamp,
    source_upper: Timestamp,
    last_write: Timestamp,
    has_unconsolidated_updates: bool,
    writer: Option<(u64, LeaseId)>,
    gaps: Vec<(Timestamp, Timestamp)>,
    metadata_version: u64,
    metadata: Bytes,
    export: Option<Export>,
}

#[derive(Deserialize)]
pub struct Partition {
    closed: Timestamp,
    catalog_version: u64,
    collections: Vec<(CollectionId, Collection)>,
    frozen: BTreeSet<CollectionId>,
    dropped_tables: BTreeMap<CollectionId, Timestamp>,
    imports: BTreeMap<CollectionId, (u32, GroupId, ImportProgress)>,
    holds: HoldTable,
    attempts: AttemptTable,
    stages: StageTable,
    undecided: UndecidedTable,
    unsettled: BTreeMap<TransactionId, Unsettled>,
}

impl From<Entry> for current::Entry {
    fn from(entry: Entry) -> Self {
        let commands = entry.commands.into_iter().map(Into::into).collect();
        Self { stamp: entry.stamp, confirmed: Timestamp::MIN, commands, rules: Rules::Version1 }
    }
}

impl From<Command> for current::Command {
    fn from(command: Command) -> Self {
        match command {
            Command::Transaction(transaction) => Self::Transaction(transaction),
            Command::Mutate(attempt, mutation) => Self::Mutate(attempt, mutation),
            Command::ForceVote { id, expiry } => Self::ForceVote { id, expiry },
            Command::Decide { id, decision } => Self::Decide { id, decision },
            Command::Settle(id) => Self::Settle(id),
            Command::ReleaseLeases { leases, expiry } => Self::ReleaseLeases { leases, expiry },
            Command::AdvanceSinces => Self::AdvanceSinces,
            Command::ApplyCatalog { version, placements } => {
                let placements = placements.into_iter().map(|(id, it)| (id, it.map(Into::into)));
                Self::ApplyCatalog { version, placements: placements.collect() }
            }
            Command::Freeze { collection, move_id } => Self::Freeze { collection, move_id },
            Command::Import(page) => Self::Import(Box::new((*page).into())),
            Command::Barrier => Self::Barrier,
            Command::AdmitDowngrade(attempt) => Self::AdmitDowngrade(attempt),
            Command::AdvanceSincesBelow(lowest_holds) => Self::AdvanceSincesBelow(lowest_holds),
        }
    }
}

impl From<Placement> for current::Placement {
    fn from(Placement { kind, retention, is_dropped, role }: Placement) -> Self {
        let (name, move_count, arrival, predecessor, is_hidden) = Default::default();
        Self {
            name,
            kind,
            retention,
            is_dropped,
            role,
            move_count,
            arrival,
            predecessor,
            is_hidden,
            savepoint_since: None,
            naming: None,
        }
    }
}

impl From<ImportPage> for current::ImportPage {
    fn from(ImportPage { collection, move_id, page_index, page, moved }: ImportPage) -> Self {
        let moved = moved.map(|(state, holds, closed)| current::MovedCollection {
            state: state.into(),
            holds,
            closed,
            watermarks: Vec::new(),
            jumps: current::TimelineJumps::default(),
            last_origin_commit: Timestamp::MIN,
        });
        Self { collection, move_id, page_index, page, moved }
    }
}

impl From<Collection> for current::Collection {
    fn from(old: Collection) -> Self {
        Self {
            dropped_at: old.dropped_at,
            since: old.since,
            source_upper: old.source_upper,
            last_write: old.last_write,
            has_unconsolidated_updates: old.has_unconsolidated_updates,
            writer: old.writer,
            gaps: old.gaps,
            metadata_version: old.metadata_version,
            metadata: old.metadata,
            export: old.export,
            ..Self::new(old.kind, old.retention, Timestamp::MIN)
        }
    }
}

impl From<Partition> for current::Partition {
    fn from(old: Partition) -> Self {
        let mut collections = current::CollectionTable::default();
        old.collections.into_iter().for_each(|(id, state)| collections.insert(id, state.into()));
        let migrate_import = |(id, (move_id, origin, progress))| {
            (id, current::Import { move_id, origin, progress, rounds: Default::default() })
        };
        Self {
            closed: old.closed,
            catalog_version: old.catalog_version,
            collections,
            frozen: old.frozen,
            dropped_tables: old.dropped_tables,
            imports: old.imports.into_iter().map(migrate_import).collect(),
            holds: old.holds,
            attempts: old.attempts,
            stages: old.stages,
            undecided: old.undecided,
            unsettled: old.unsettled,
            ..Self::default()
        }
    }
}
