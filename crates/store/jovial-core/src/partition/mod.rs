//! The replicated state machine of a partition.
//!
//! Applying an [`Entry`] depends only on the state and the entry, so all replicas agree. Each
//! attempt in an entry takes its own stamp above the *closed timestamp*, which then rises to it.
//! A table's upper is `closed + 1`, or the lowest proposal of an undecided transaction on that
//! table, so no update is ever added below an upper.

mod attempts;
mod change_log;
mod collection;
mod collection_table;
mod command;
mod compaction;
mod deleted;
mod history;
mod holds;
mod jumps;
mod key_records;
mod losses;
mod metadata_history;
mod moves;
mod mutations;
mod names;
mod placement;
mod prefetch;
mod range_set;
mod stages;
mod stored;
mod streams;
#[cfg(test)]
mod tests;
mod transactions;
mod undecided;
mod write_meter;

use std::collections::{BTreeMap, BTreeSet};

use jovial_proto::data::{Attempt, CollectionDescription, HoldPage};
use jovial_proto::{Refusal, Rejection};
use jovial_types::{CollectionId, CollectionKind, Error, ErrorKind, LeaseId, Rows, Timestamp};
use serde::{Deserialize, Serialize};

pub(crate) use self::attempts::AttemptResult;
use self::attempts::AttemptTable;
pub use self::change_log::ScopedSinces;
pub use self::collection::{Collection, Export};
pub use self::collection_table::CollectionTable;
pub use self::command::{
    Applied, Command, Decision, Effect, Entry, Transaction, TransactionId, TransactionStep, Vote,
    list_transaction_steps,
};
use self::compaction::CollectionIndex;
use self::deleted::DeletedCollections;
use self::holds::HoldTable;
pub use self::holds::{HoldSetId, MergeCursor};
use self::jumps::TimelineJumps;
pub(crate) use self::key_records::KEY_TABLE_SUFFIX;
use self::losses::LossCheck;
use self::metadata_history::MetadataHistory;
use self::moves::Handover;
pub use self::moves::{Import, ImportPage, ImportProgress, MovedCollection};
pub use self::placement::{Placement, PlacementRole};
pub use self::range_set::RangeSet;
pub use self::stages::StageSize;
use self::stages::StageTable;
pub use self::stored::PAYLOAD_VALIDATOR;
use self::stored::Rules;
use self::transactions::Unsettled;
use self::undecided::UndecidedTable;
pub use self::write_meter::{TenantWrites, WriteMeter};
use crate::storage::{StageId, StorageCommand};

/// The metadata and gaps at which a list of descriptions ends.
const MAX_DESCRIPTION_BYTES: usize = 1 << 20;

fn refuse(kind: ErrorKind, message: String) -> Refusal {
    Refusal::Error(Error::new(kind, message))
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Partition {
    /// Every new stamp is above this. It never decreases.
    closed: Timestamp,
    /// The catalog version that `collections` and `imports` reflect.
    catalog_version: u64,
    collections: CollectionTable,
    /// The collections that are not served until the catalog ends their move. A subset of `collections`.
    frozen: BTreeSet<CollectionId>,
    /// The final upper of each dropped table in `collections`.
    dropped_tables: BTreeMap<CollectionId, Timestamp>,
    /// The collections that are moving in. From its last page on, an import is in `frozen` too.
    imports: BTreeMap<CollectionId, Import>,
    holds: HoldTable,
    attempts: AttemptTable,
    stages: StageTable,
    undecided: UndecidedTable,
    unsettled: BTreeMap<TransactionId, Unsettled>,
    jumps: TimelineJumps,
    /// The term of the latest `Command::BeginTerm`.
    term: u64,
    /// A quorum has committed every stamp up to this one. A forced recovery also commits the later
    /// entries of its log, although another leader may have replaced them.
    confirmed: Timestamp,
    /// The end of the latest interval that a forced recovery lost.
    lost_until: Option<Timestamp>,
    /// Above every time at which an earlier cluster or a `Predecessor::Unrecorded` was readable.
    /// `None` until it is known.
    unrecorded_until: Option<Timestamp>,
    handovers: BTreeMap<CollectionId, Handover>,
    failed_moves: BTreeMap<CollectionId, (u32, String)>,
    /// The stages that their owners dropped while undecided transactions claimed them.
    dropped_claims: BTreeSet<StageId>,
    /// While `closed` is below this, a dropped collection stays as if it were held.
    deletions_deferred_until: Timestamp,
    /// The collections whose drop waits for the undecided transactions that use them.
    pending_drops: BTreeSet<CollectionId>,
    deleted_collections: DeletedCollections,
    /// For each forced recovery, the range `start..end` of the commit timestamps that it may have lost.
    lost_intervals: Vec<(Timestamp, Timestamp)>,
    loss_check: LossCheck,
    /// From the catalog.
    scoped_sinces: ScopedSinces,
    write_meter: WriteMeter,
    #[serde(skip)]
    metadata_history: MetadataHistory,
    #[serde(skip)]
    index: CollectionIndex,
    /// Those of the entry that is being applied.
    #[serde(skip)]
    rules: Rules,
}

impl Partition {
    /// Applies `entry`, and passes the result of each command to `handle_result`, in order.
    pub fn apply_entry(
        &mut self,
        entry: &Entry,
        effects: &mut Vec<Effect>,
        mut handle_result: impl FnMut(Applied),
    ) {
        self.prefetch_entry(entry);
        self.rules = entry.rules;
        self.raise_closed(entry.stamp.previous());
        for command in &entry.commands {
            let effect_count = effects.len();
            handle_result(self.apply_command(command, effects));
            if self.is_entry_metered() && !matches!(command, Command::Import(_)) {
                self.count_written_rows(&effects[effect_count..]);
            }
            self.collections.restore_order();
        }
        self.raise_closed(entry.stamp);
        if self.rules >= Rules::Version4 {
            self.record_cluster_start();
        }
        self.confirmed = self.confirmed.max(entry.confirmed);
        self.metadata_history.evict_versions(self.closed);
    }

    fn apply_command(&mut self, command: &Command, effects: &mut Vec<Effect>) -> Applied {
        match command {
            Command::Transaction(transaction) => {
                return self.apply_transaction(transaction, effects);
            }
            Command::Mutate(attempt, mutation) => {
                return self.apply_mutation(attempt, mutation, effects);
            }
            Command::ForceVote { id, expiry } => {
                return Applied::Vote(self.force_vote(*id, *expiry, Refusal::Aborted));
            }
            Command::RefuseVote { id, expiry, error } => {
                return Applied::Vote(self.force_vote(
                    *id,
                    *expiry,
                    Refusal::Error(Error::clone(error)),
                ));
            }
            Command::Decide { id, decision } => self.decide_transaction(*id, *decision, effects),
            Command::Settle(id) => drop(self.unsettled.remove(id)),
            Command::ReleaseLeases { leases, expiry } => {
                self.release_leases(leases, *expiry, effects)
            }
            Command::AdmitDowngrade(attempt) => return self.admit_downgrade(attempt),
            Command::MutateEach(members) => {
                let apply_member = |(attempt, mutation): &(_, Option<_>)| match mutation {
                    Some(mutation) => self.apply_mutation(attempt, mutation, effects),
                    None => self.admit_downgrade(attempt),
                };
                return Applied::Each(members.iter().map(apply_member).collect());
            }
            Command::AdvanceSinces => self.advance_all_sinces(None, effects),
            Command::AdvanceSincesBelow(holds) => self.advance_all_sinces(Some(holds), effects),
            Command::AdvanceListedSinces(batch) => self.advance_listed_sinces(batch, effects),
            Command::ApplyCatalog { version, placements } => {
                self.apply_catalog(*version, placements, effects)
            }
            Command::Freeze { collection, move_id } => {
                self.freeze_collection(*collection, *move_id, effects)
            }
            Command::Import(page) => self.import_page(page, effects),
            Command::BeginTerm { term } => self.begin_term(*term, effects),
            Command::FenceCatalog { version } => self.fence_catalog(*version, effects),
            Command::FailMove { collection, move_id, reason } => {
                self.fail_move(*collection, *move_id, reason, effects)
            }
            Command::BeginCheckedTerm { term } => self.begin_checked_term(*term, effects),
            Command::UpdateLosses(update) => self.update_losses(update, effects),
            Command::SetScopedSinces(sinces) => self.scoped_sinces.clone_from(sinces),
            Command::SealWrites { billed_at } => self.seal_writes(*billed_at),
            Command::Barrier => {}
        }
        Applied::Done
    }

    fn raise_closed(&mut self, timestamp: Timestamp) {
        if self.rules >= Rules::Version2 {
            // This takes a pass over the collections, so it waits until the space is needed.
            if self.rules >= Rules::Version4 && self.jumps.would_merge(self.closed, timestamp) {
                self.forget_old_jumps();
            }
            self.jumps.record_step(self.closed, timestamp);
        }
        self.closed = self.closed.max(timestamp);
    }

    fn take_stamp(&mut self) -> Timestamp {
        self.closed = self.closed.next();
        self.closed
    }

    /// Closes `expiry` first, so that no later attempt of these leases passes the expiry check.
    fn release_leases(&mut self, leases: &[LeaseId], expiry: Timestamp, effects: &mut Vec<Effect>) {
        self.raise_closed(expiry);
        for lease in leases {
            self.holds.release_lease(*lease);
            self.attempts.release_lease(*lease, expiry);
            self.stages.drop_stages(effects, |stage, _| stage.lease == *lease);
        }
    }

    fn write_rows(
        &mut self,
        collection: CollectionId,
        timestamp: Timestamp,
        rows: &Rows,
        effects: &mut Vec<Effect>,
    ) {
        // After a forced recovery, the catalog can remove a table between a vote and its decision.
        if !rows.is_empty() && self.collections.contains_key(&collection) {
            effects.push(Effect::Storage(StorageCommand::Write {
                collection,
                timestamp,
                rows: rows.clone(),
            }));
        }
        self.record_write(collection, timestamp, Some(rows), effects);
    }

    /// `rows` is `None` for staged rows.
    fn record_write(
        &mut self,
        collection: CollectionId,
        timestamp: Timestamp,
        rows: Option<&Rows>,
        effects: &mut Vec<Effect>,
    ) {
        let Some(state) = self.collections.get_mut(&collection) else { return };
        if self.rules >= Rules::Version3 {
            state.last_legacy_write.get_or_insert(state.last_write);
        }
        state.last_write = state.last_write.max(timestamp);
        if !std::mem::replace(&mut state.has_unconsolidated_updates, true) {
            self.index.active.insert(collection);
        }
        if state.kind == CollectionKind::Table {
            effects.push(Effect::TableWritten { collection, timestamp, rows: rows.cloned() });
        }
    }

    /// Returns the collection if the partition serves it.
    pub fn get_served(&self, collection: CollectionId) -> Result<&Collection, Refusal> {
        self.check_suspension()?;
        let state =
            self.collections.get(&collection).filter(|_| !self.frozen.contains(&collection));
        state.ok_or(Refusal::Moved { collection })
    }

    /// Returns the collection if it is served and not dropped.
    fn get_live(&self, collection: CollectionId) -> Result<&Collection, Refusal> {
        let state = self.get_served(collection)?;
        if state.is_dropped() {
            return Err(refuse(
                ErrorKind::NotFound,
                format!("collection {collection} was dropped"),
            ));
        }
        Ok(state)
    }

    fn get_writable(
        &self,
        collection: CollectionId,
        expected_kind: CollectionKind,
    ) -> Result<&Collection, Refusal> {
        let state = self.get_live(collection)?;
        if state.kind != expected_kind {
            let hint = match state.kind {
                CollectionKind::Table => "a table, which only transactions write",
                CollectionKind::Source => {
                    "a source, which only its write handle writes, and which takes no precondition"
                }
            };
            return Err(refuse(ErrorKind::Invalid, format!("collection {collection} is {hint}")));
        }
        Ok(state)
    }

    pub fn closed(&self) -> Timestamp {
        self.closed
    }

    pub fn catalog_version(&self) -> u64 {
        self.catalog_version
    }

    /// Includes the frozen collections.
    pub fn collections(&self) -> &CollectionTable {
        &self.collections
    }

    /// Excludes the holds on frozen copies, as `list_holds` does.
    pub fn hold_count(&self) -> usize {
        self.count_all_holds() - self.holds.count_holds_on(&self.frozen)
    }

    pub fn count_all_holds(&self) -> usize {
        self.holds.count_holds()
    }

    pub fn get_upper(&self, collection: CollectionId, state: &Collection) -> Timestamp {
        match state.kind {
            CollectionKind::Source => state.source_upper,
            CollectionKind::Table => self.get_table_upper(collection, state, self.closed),
        }
    }

    /// Returns the leases that own anything here.
    pub fn list_owners(&self) -> BTreeSet<LeaseId> {
        self.attempts
            .iter_owners()
            .chain(self.holds.iter_owners())
            .chain(self.stages.iter_owners())
            .collect()
    }

    /// Iterates over the collection of every hold.
    pub fn iter_held_collections(&self) -> impl Iterator<Item = CollectionId> {
        self.holds.iter_collections()
    }

    pub fn count_outcomes(&self, attempt: &Attempt) -> usize {
        self.attempts.count_outcomes(attempt)
    }

    pub fn count_stages(&self, lease: LeaseId) -> usize {
        self.stages.count_stages(lease)
    }

    /// Describes a prefix of `collections`, which is all of them unless their metadata is large.
    /// The metadata is that of `metadata_at` if it is still known, or else the current one.
    pub fn describe_collections(
        &self,
        cluster_id: u64,
        collections: &[CollectionId],
        metadata_at: Timestamp,
        changes_after: Option<Timestamp>,
    ) -> Vec<Option<CollectionDescription>> {
        let mut byte_count = 0;
        let fits = |collection: &&CollectionId| {
            let is_below_limit = byte_count < MAX_DESCRIPTION_BYTES;
            let state = self.collections.get(*collection);
            byte_count += state.map_or(0, |it| it.metadata.len() + size_of_val(&it.gaps[..]));
            byte_count += state.map_or(0, |it| size_of_val(&it.revision_history[..]));
            byte_count += changes_after.and(state).map_or(0, |it| it.change_log.byte_count());
            let earlier = self.metadata_history.find_version(**collection, metadata_at);
            byte_count += earlier.map_or(0, |it| it.metadata.len());
            is_below_limit
        };
        let collections = &collections[..collections.iter().take_while(fits).count()];
        let lowest_holds = self.holds.find_lowest(collections);
        let describe = |(collection, lowest_hold): (&CollectionId, _)| {
            let state = self.get_served(*collection).ok()?;
            let undecided =
                self.find_lowest_undecided(*collection).map(|undecided| &undecided.transaction);
            let earlier = self.metadata_history.find_version(*collection, metadata_at);
            let metadata = earlier.cloned().unwrap_or_else(|| state.get_metadata_version());
            Some(CollectionDescription {
                since: state.since,
                upper: self.get_upper(*collection, state),
                retention: state.retention,
                is_dropped: state.is_dropped(),
                name_version: state.get_name_version(),
                metadata_version: metadata.version,
                metadata: metadata.metadata,
                writer: state.writer,
                is_writer_shared: state.is_writer_shared,
                revision: state.revision,
                revision_history: state.revision_history.clone(),
                gaps: state.gaps.clone(),
                history_version: state.get_history_version(cluster_id, *collection),
                unversioned_since: state.get_unversioned_since(),
                is_replacement: state.is_replacement(),
                lost_until: self.get_loss_end(state),
                shared_loss_end: state.shared_loss_end,
                is_derived: state.is_derived,
                undecided: undecided
                    .map(|transaction| (transaction.id().lease, transaction.participants.clone())),
                lowest_hold,
                savepoint_since: self.scoped_sinces.find_savepoint_since(state),
                created_at: state.created_at,
                dropped_at: state.dropped_at,
                metadata_changed_at: metadata.changed_at,
                closed: self.closed,
                last_write: state.last_write,
                change_log: changes_after.and_then(|after| state.describe_changes(after)),
            })
        };
        collections.iter().zip(lowest_holds).map(describe).collect()
    }

    /// Lists one page of the holds on `collections`, or on all if it is empty.
    pub fn list_holds(
        &self,
        collections: &[CollectionId],
        after: Option<HoldSetId>,
    ) -> Result<HoldPage, Rejection> {
        for collection in collections {
            self.get_served(*collection).map_err(Rejection::Refused)?;
        }
        let HoldPage { mut sets, next } = self.holds.describe_page(collections, after);
        for set in sets.iter_mut().filter(|_| !self.frozen.is_empty()) {
            set.sinces = set
                .sinces
                .iter()
                .copied()
                .filter(|(collection, _)| !self.frozen.contains(collection))
                .collect();
        }
        Ok(HoldPage { sets, next })
    }
}
