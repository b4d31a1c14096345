//! The transactions that a partition has voted yes on, indexed so that a backlog of them does not
//! slow the reads and writes of other tables.

use std::collections::BTreeMap;

use jovial_proto::data::TransactionPart;
use jovial_types::{CollectionId, Timestamp};
use serde::{Deserialize, Deserializer, Serialize};

use super::{RangeSet, Transaction, TransactionId};

/// Its tables' uppers stay at or below `proposal`, and its preconditions guard their ranges.
#[derive(Debug, Serialize, Deserialize)]
pub struct Undecided {
    /// The first of its stamps, if it is a batch.
    pub proposal: Timestamp,
    pub transaction: Transaction,
}

impl Undecided {
    /// Returns the proposal that its vote names.
    pub fn get_last_stamp(&self) -> Timestamp {
        self.transaction.part.get_last_timestamp(self.proposal)
    }
}

#[derive(Debug, Default, Serialize)]
#[serde(transparent)]
pub struct UndecidedTable {
    transactions: BTreeMap<TransactionId, Undecided>,
    /// For each written table, the writers by proposal. Proposals are distinct.
    #[serde(skip)]
    writers: BTreeMap<CollectionId, BTreeMap<Timestamp, TransactionId>>,
    /// The ranges of the transactions that have a precondition.
    #[serde(skip)]
    guards: BTreeMap<TransactionId, RangeSet>,
}

impl<'de> Deserialize<'de> for UndecidedTable {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut table = Self::default();
        let transactions = BTreeMap::<TransactionId, Undecided>::deserialize(deserializer)?;
        transactions.into_values().for_each(|undecided| table.insert(undecided));
        Ok(table)
    }
}

pub fn iter_written(part: &TransactionPart) -> impl Iterator<Item = CollectionId> {
    let staged = part.staged_writes.iter().map(|(collection, _)| *collection);
    part.writes.iter().map(|(collection, _)| *collection).chain(staged)
}

/// Iterates over the collections that `part` writes or guards.
pub fn iter_used(part: &TransactionPart) -> impl Iterator<Item = CollectionId> {
    let read = part.preconditions.iter().map(|read| read.collection);
    iter_written(part).chain(read).chain(part.metadata_versions.iter().map(|(id, _)| *id))
}

impl UndecidedTable {
    pub fn transactions(&self) -> &BTreeMap<TransactionId, Undecided> {
        &self.transactions
    }

    pub fn insert(&mut self, undecided: Undecided) {
        let (id, part) = (undecided.transaction.id(), &undecided.transaction.part);
        for table in iter_written(part) {
            self.writers.entry(table).or_default().insert(undecided.proposal, id);
        }
        if !part.preconditions.is_empty() {
            self.guards.insert(id, RangeSet::from_preconditions(part));
        }
        self.transactions.insert(id, undecided);
    }

    pub fn remove(&mut self, id: TransactionId) -> Option<Undecided> {
        let undecided = self.transactions.remove(&id)?;
        self.guards.remove(&id);
        for table in iter_written(&undecided.transaction.part) {
            if let Some(writers) = self.writers.get_mut(&table) {
                writers.remove(&undecided.proposal);
                if writers.is_empty() {
                    self.writers.remove(&table);
                }
            }
        }
        Some(undecided)
    }

    /// Iterates over the writers of `table`, in order of proposal.
    pub fn iter_writers(&self, table: CollectionId) -> impl Iterator<Item = &Undecided> {
        let writers = self.writers.get(&table).into_iter().flat_map(BTreeMap::values);
        writers.map(|id| &self.transactions[id])
    }

    /// Iterates over the ranges that each transaction requires to be unchanged.
    pub fn iter_guards(&self) -> impl Iterator<Item = &RangeSet> {
        self.guards.values()
    }

    /// Iterates over the written tables, each with its lowest proposal apart from `is_decided` ones.
    pub fn iter_lowest_proposals(
        &self,
        is_decided: impl Fn(TransactionId) -> bool,
    ) -> impl Iterator<Item = (CollectionId, Timestamp)> {
        self.writers.iter().filter_map(move |(table, writers)| {
            Some((*table, *writers.iter().find(|(_, id)| !is_decided(**id))?.0))
        })
    }
}
