//! A participant's side of a transaction: the vote, the guards and the decision.

use std::collections::{BTreeMap, BTreeSet};

use jovial_proto::data::{Outcome, TransactionPart};
use jovial_proto::{Refusal, Rejection};
use jovial_types::{CollectionId, CollectionKind, ErrorKind, GroupId, Timestamp};
use serde::{Deserialize, Serialize};

use super::attempts::{AttemptResult, refuse_reused_sequence};
use super::key_records::{KEY_TABLE_SUFFIX, fill_commit_timestamps};
use super::undecided::{Undecided, iter_used, iter_written};
use super::{
    Applied, Collection, Decision, Effect, Partition, RangeSet, Rules, Transaction, TransactionId,
    Vote, refuse,
};
use crate::catalog::strip_tenant;
use crate::storage::StageId;

/// A commit that some participant may not have logged. It is kept whatever the client does,
/// because that participant would take a missing vote for a no.
#[derive(Debug, Serialize, Deserialize)]
pub struct Unsettled {
    pub timestamp: Timestamp,
    pub participants: Vec<GroupId>,
}

fn convert_to_vote(result: AttemptResult) -> Vote {
    match result {
        Ok(Outcome::Committed(timestamp)) => Vote::Committed(timestamp),
        Ok(_) => Vote::No(Rejection::Refused(refuse(
            ErrorKind::Invalid,
            "the transaction's sequence number belongs to another mutation".to_owned(),
        ))),
        Err(rejection) => Vote::No(rejection),
    }
}

impl Partition {
    fn find_vote(&self, id: TransactionId) -> Option<Vote> {
        let yes = self
            .undecided()
            .get(&id)
            .map(|undecided| Vote::Yes { proposal: undecided.get_last_stamp() });
        yes.or_else(|| {
            self.unsettled.get(&id).map(|unsettled| Vote::Committed(unsettled.timestamp))
        })
    }

    pub(super) fn apply_transaction(
        &mut self,
        transaction: &Transaction,
        effects: &mut Vec<Effect>,
    ) -> Applied {
        let id = transaction.id();
        let is_distributed = !transaction.participants.is_empty();
        let convert = |result| {
            if is_distributed {
                Applied::Vote(convert_to_vote(result))
            } else {
                Applied::Outcome(result)
            }
        };
        if is_distributed && let Some(vote) = self.find_vote(id) {
            return Applied::Vote(vote);
        }
        if let Some(result) = self.attempts.begin_attempt(id, &transaction.attempt) {
            return convert(result);
        }
        // The other transaction's decision records its digest, so this refusal is final.
        if self.undecided().range(id.get_sequence_range()).any(|(other, _)| *other != id) {
            return convert(refuse_reused_sequence(id));
        }
        // A transaction waits only if it has no guard on another partition, so none deadlocks.
        let can_wait = !transaction.is_conditional
            || (self.rules >= Rules::Version3 && !is_distributed && transaction.conflict.is_none());
        if can_wait && self.find_guarded_table(&transaction.part).is_some() {
            return Applied::Blocked;
        }
        let stamp = self
            .take_lease_stamp(&transaction.attempt)
            .and_then(|stamp| self.check_transaction(transaction, stamp).map(|()| stamp));
        if let Ok(first) = stamp {
            self.closed = transaction.part.get_last_timestamp(first);
        }
        let result = match stamp {
            Ok(proposal) if is_distributed => {
                for (_, staged) in &transaction.part.staged_writes {
                    self.stages.claim_stage(StageId { lease: id.lease, stage: staged.stage });
                }
                self.undecided.insert(Undecided { proposal, transaction: transaction.clone() });
                return Applied::Vote(Vote::Yes { proposal: self.closed });
            }
            Ok(_) => {
                self.write_transaction(transaction, self.closed, effects);
                Ok(Outcome::Committed(self.closed))
            }
            Err(refusal) => Err(refusal),
        };
        convert(self.attempts.record_result(id, result))
    }

    /// Returns a table in which `part` writes what an undecided transaction requires to be unchanged.
    pub fn find_guarded_table(&self, part: &TransactionPart) -> Option<CollectionId> {
        self.undecided.iter_guards().find_map(|guard| guard.find_written_table(part))
    }

    fn check_transaction(
        &self,
        transaction: &Transaction,
        stamp: Timestamp,
    ) -> Result<(), Refusal> {
        let part = &transaction.part;
        if let Some(batch) = &part.batch {
            self.check_batch_order(transaction, batch, stamp)?;
        }
        let get_name_version = |id| part.name_versions.get(&id).copied().unwrap_or(0);
        for table in iter_written(part).chain(part.preconditions.iter().map(|read| read.collection))
        {
            let state = self.get_writable(table, CollectionKind::Table)?;
            state.check_name_version(table, get_name_version(table))?;
        }
        for (table, staged) in &part.staged_writes {
            self.stages.check_complete(transaction.id().lease, *table, *staged)?;
        }
        for (collection, expected_version) in &part.metadata_versions {
            if let Some(state) = self.collections.get(collection).filter(|it| !it.is_dropped()) {
                state.check_name_version(*collection, get_name_version(*collection))?;
            }
            self.check_epoch(part, *collection, *expected_version)?;
            self.check_metadata_version(*collection, *expected_version)?;
        }
        // It follows the versions, among which a gateway masks a part.
        if let Some(batch) = &part.batch {
            self.check_batch_history(part, batch)?;
        }
        self.check_position_writes(part)?;
        // A new vote would delay the drop.
        if !transaction.participants.is_empty()
            && iter_used(part).any(|it| self.pending_drops.contains(&it))
        {
            return Err(Refusal::Aborted);
        }
        if !transaction.is_conditional {
            return Ok(());
        }
        if let Some(read) = part.preconditions.iter().find(|read| read.read_timestamp >= stamp) {
            let message = format!(
                "the read timestamp is in the future: read_timestamp={}, current_timestamp={stamp}",
                read.read_timestamp
            );
            return Err(refuse(ErrorKind::Invalid, message));
        }
        for read in part.preconditions.iter().filter(|_| self.rules >= Rules::Version2) {
            let state = self.get_served(read.collection)?;
            self.check_condition_target(read.collection)?;
            state.check_history(read.collection, read.read_timestamp, stamp).map_err(|error| {
                refuse(ErrorKind::Conflict, format!("precondition failed: {}", error.message))
            })?;
        }
        let ranges = RangeSet::from_preconditions(part);
        let tables = BTreeSet::from_iter(part.preconditions.iter().map(|read| read.collection));
        let writers = tables.into_iter().flat_map(|table| self.undecided.iter_writers(table));
        let writers = BTreeMap::from_iter(writers.map(|it| (it.proposal, &it.transaction.part)));
        let overwritten = writers.values().find_map(|other| ranges.find_written_table(other));
        let contended = overwritten.or_else(|| self.find_guarded_table(part));
        if let Some(table) = contended.filter(|_| self.rules < Rules::Version3) {
            return Err(refuse(
                ErrorKind::Conflict,
                format!("an undecided transaction uses the same keys of table {table}"),
            ));
        }
        // An undecided transaction has changed nothing yet, so the client tries again.
        let refusal = transaction.conflict.as_deref().cloned();
        refusal.or(contended.map(|_| Refusal::Aborted)).map_or(Ok(()), Err)
    }

    fn write_transaction(
        &mut self,
        transaction: &Transaction,
        timestamp: Timestamp,
        effects: &mut Vec<Effect>,
    ) {
        let part = &transaction.part;
        let first = timestamp.next().0 - u64::from(part.count_timestamps());
        for (index, (table, rows)) in part.writes.iter().enumerate() {
            let offset = part.batch.as_ref().map_or(0, |batch| batch.write_offsets[index]);
            let timestamp = Timestamp(first + u64::from(offset));
            let has_key_records = self.rules >= Rules::Version3
                && self
                    .collections
                    .get(table)
                    .is_some_and(|it| strip_tenant(&it.name) == KEY_TABLE_SUFFIX);
            let filled = has_key_records.then(|| fill_commit_timestamps(rows, timestamp));
            self.write_rows(*table, timestamp, filled.as_ref().unwrap_or(rows), effects);
        }
        for (table, staged) in &transaction.part.staged_writes {
            let stage = StageId { lease: transaction.id().lease, stage: staged.stage };
            self.commit_stage(stage, *table, timestamp, effects);
        }
    }

    pub(super) fn force_vote(
        &mut self,
        id: TransactionId,
        expiry: Timestamp,
        refusal: Refusal,
    ) -> Vote {
        self.find_vote(id).unwrap_or_else(|| {
            let result = self.attempts.find_result(id, expiry);
            convert_to_vote(result.unwrap_or_else(|| self.attempts.record_result(id, Err(refusal))))
        })
    }

    /// Does nothing without a yes vote: the decision is a duplicate, or an abort that needs no record.
    pub(super) fn decide_transaction(
        &mut self,
        id: TransactionId,
        decision: Decision,
        effects: &mut Vec<Effect>,
    ) {
        let Some(undecided) = self.undecided.remove(id) else { return };
        let (proposal, transaction) = (undecided.get_last_stamp(), undecided.transaction);
        let result = match decision {
            Decision::Commit(timestamp) if timestamp >= proposal => {
                self.raise_closed(timestamp);
                self.write_transaction(&transaction, timestamp, effects);
                self.record_shared_commit(&transaction, timestamp);
                self.unsettled
                    .insert(id, Unsettled { timestamp, participants: transaction.participants });
                Ok(Outcome::Committed(timestamp))
            }
            // A commit below the proposal would add updates below an upper. It arises only if a
            // client used one sequence number for two transactions that have no digests.
            Decision::Commit(_) | Decision::Abort => {
                for (table, staged) in &transaction.part.staged_writes {
                    self.release_claim(id.lease, *table, *staged, effects);
                }
                Err(Refusal::Aborted)
            }
        };
        let _ = self.attempts.record_result(id, result);
        self.finish_pending_drops(effects);
        effects.push(Effect::Decided);
    }

    pub fn undecided(&self) -> &BTreeMap<TransactionId, Undecided> {
        self.undecided.transactions()
    }

    pub fn unsettled(&self) -> &BTreeMap<TransactionId, Unsettled> {
        &self.unsettled
    }

    /// Iterates over the undecided transactions that write `table`.
    pub fn iter_undecided_writers(
        &self,
        table: CollectionId,
    ) -> impl Iterator<Item = TransactionId> {
        self.undecided.iter_writers(table).map(|undecided| undecided.transaction.id())
    }

    pub(super) fn find_lowest_undecided(&self, table: CollectionId) -> Option<&Undecided> {
        self.undecided.iter_writers(table).next()
    }

    /// Iterates over the tables that `id` writes, if it is undecided.
    pub fn iter_undecided_tables(&self, id: TransactionId) -> impl Iterator<Item = CollectionId> {
        let undecided = self.undecided().get(&id).into_iter();
        undecided.flat_map(|undecided| iter_written(&undecided.transaction.part))
    }

    /// Returns the upper that a table has once `closed` is closed.
    pub fn get_table_upper(
        &self,
        table: CollectionId,
        state: &Collection,
        closed: Timestamp,
    ) -> Timestamp {
        let upper = state.dropped_at.unwrap_or(closed).next();
        self.find_lowest_undecided(table).map_or(upper, |undecided| undecided.proposal.min(upper))
    }

    /// Returns the upper of each table that is dropped or that an undecided transaction writes.
    /// `is_decided` selects the transactions whose outcome the caller knows.
    pub fn list_lagging_tables(
        &self,
        is_decided: impl Fn(TransactionId) -> bool,
    ) -> BTreeMap<CollectionId, Timestamp> {
        let mut lagging_tables = self.dropped_tables.clone();
        for (table, proposal) in self.undecided.iter_lowest_proposals(is_decided) {
            let upper = lagging_tables.entry(table).or_insert(proposal);
            *upper = (*upper).min(proposal);
        }
        lagging_tables
    }

    pub(super) fn iter_undecided_parts(&self) -> impl Iterator<Item = &TransactionPart> {
        self.undecided().values().map(|undecided| &undecided.transaction.part)
    }

    pub(super) fn is_metadata_guarded(&self, collection: CollectionId) -> bool {
        self.iter_undecided_parts()
            .flat_map(|part| &part.metadata_versions)
            .any(|(id, _)| *id == collection)
    }

    pub(super) fn is_stage_claimed(&self, stage: StageId) -> bool {
        let of_lease = self.undecided().iter().filter(|(id, _)| id.lease == stage.lease);
        of_lease
            .flat_map(|(_, undecided)| &undecided.transaction.part.staged_writes)
            .any(|(_, staged)| staged.stage == stage.stage)
    }

    /// Iterates over the undecided transactions, each with every collection that it uses and that
    /// the catalog has dropped.
    pub fn iter_undecided_on_dropped(&self) -> impl Iterator<Item = (TransactionId, CollectionId)> {
        let is_dropped = |id: &CollectionId| {
            self.pending_drops.contains(id)
                || self.collections.get(id).is_some_and(Collection::is_dropped)
        };
        self.undecided().iter().flat_map(move |(id, undecided)| {
            iter_used(&undecided.transaction.part).filter(is_dropped).map(|it| (*id, it))
        })
    }

    /// Returns whether an undecided transaction writes or guards `collection`.
    pub(super) fn has_undecided_on(&self, collection: CollectionId) -> bool {
        self.find_lowest_undecided(collection).is_some()
            || self.is_metadata_guarded(collection)
            || self.undecided.iter_guards().any(|guard| guard.has_table(collection))
    }
}
