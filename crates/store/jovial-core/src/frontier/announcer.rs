//! Turns one replica's applied state into frontier updates.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_proto::CollectionTimes;
use jovial_types::{CollectionId, CollectionKind, GroupId, Timestamp};

use super::{FrontierChange, FrontierUpdate};
use crate::Monotonic;
use crate::partition::{Partition, TransactionId};
use crate::time::round_down;

/// The interval between updates that announce no commit. They are aligned to its multiples, so that
/// those of a node's partitions share a batch.
const PACED_INTERVAL: Duration = Duration::from_millis(20);

fn describe_change(
    partition: &Partition,
    collection: CollectionId,
) -> (CollectionId, FrontierChange) {
    let change = match partition.get_served(collection) {
        Ok(state) if state.kind == CollectionKind::Source => {
            FrontierChange::SourceUpper(state.source_upper)
        }
        Ok(_) => FrontierChange::TableAdded,
        Err(_) => FrontierChange::Departed,
    };
    (collection, change)
}

fn list_sinces(partition: &Partition) -> CollectionTimes {
    let served = partition.collections().iter().filter(|(id, _)| !partition.is_frozen(**id));
    served.map(|(id, state)| (*id, state.since)).collect()
}

#[derive(Debug, Default)]
pub struct Announcer {
    changes: Vec<(CollectionId, FrontierChange)>,
    /// Commits that their table's announced upper has not passed.
    unannounced: Vec<(CollectionId, Timestamp)>,
    has_new_sinces: bool,
    /// A transaction was released since the latest check.
    has_release: bool,
    /// The log index and the table upper of the latest check and of the latest update.
    checked: (u64, Timestamp),
    announced: (u64, Timestamp),
    announced_lagging: BTreeMap<CollectionId, Timestamp>,
    next_paced_at: Monotonic,
}

impl Announcer {
    pub fn record_append(&mut self, partition: &Partition, source: CollectionId) {
        self.changes.push(describe_change(partition, source));
    }

    pub fn record_placement(&mut self, partition: &Partition, collection: CollectionId) {
        self.changes.push(describe_change(partition, collection));
        self.next_paced_at = Monotonic::ZERO;
    }

    pub fn record_commit(&mut self, table: CollectionId, timestamp: Timestamp) {
        if timestamp >= self.announced_lagging.get(&table).copied().unwrap_or(self.announced.1) {
            self.unannounced.push((table, timestamp));
        }
    }

    /// Records that the votes on an undecided transaction have fixed its outcome.
    pub fn record_release(
        &mut self,
        partition: &Partition,
        id: TransactionId,
        commit: Option<Timestamp>,
    ) {
        self.has_release = true;
        for (table, timestamp) in
            partition.iter_undecided_tables(id).zip(commit.into_iter().cycle())
        {
            self.record_commit(table, timestamp);
        }
    }

    pub fn record_sinces(&mut self) {
        self.has_new_sinces = true;
    }

    /// Returns the highest commit that waits to be announced.
    pub fn get_unannounced_timestamp(&self) -> Option<Timestamp> {
        self.unannounced.iter().map(|(_, timestamp)| *timestamp).max()
    }

    pub fn get_deadline(&self) -> Option<Monotonic> {
        (self.checked != self.announced).then_some(self.next_paced_at)
    }

    /// `current` has the applied log index and the shared upper of the tables. `is_released` selects
    /// the undecided transactions whose outcome is fixed. `include_sinces` is asked if they have changed.
    pub fn take_update(
        &mut self,
        now: Monotonic,
        (id, partition): (GroupId, &Partition),
        current @ (_, table_upper): (u64, Timestamp),
        is_released: impl Fn(TransactionId) -> bool,
        include_sinces: impl FnOnce() -> bool,
    ) -> Option<FrontierUpdate> {
        let has_release = std::mem::take(&mut self.has_release);
        let has_progressed =
            std::mem::replace(&mut self.checked, current) != current || has_release;
        let is_paced_update_due = now >= self.next_paced_at && current != self.announced;
        let may_announce_commit = has_progressed && !self.unannounced.is_empty();
        if !is_paced_update_due && !may_announce_commit {
            return None;
        }
        let mut lagging_tables = partition.list_lagging_tables(is_released);
        lagging_tables.retain(|_, upper| *upper < table_upper);
        let mut committed_tables = Vec::new();
        self.unannounced.retain(|(table, timestamp)| {
            let is_passed = *timestamp < lagging_tables.get(table).copied().unwrap_or(table_upper);
            if is_passed {
                committed_tables.push(*table);
            }
            !is_passed && partition.get_served(*table).is_ok_and(|state| !state.is_dropped())
        });
        if !is_paced_update_due && committed_tables.is_empty() {
            return None;
        }
        self.next_paced_at = round_down(now + PACED_INTERVAL * 3 / 2, PACED_INTERVAL);
        (self.announced, self.announced_lagging) = (current, lagging_tables);
        committed_tables.sort_unstable();
        committed_tables.dedup();
        let has_new_sinces = std::mem::take(&mut self.has_new_sinces);
        Some(FrontierUpdate {
            partition: id,
            is_snapshot: false,
            version: partition.closed().0,
            table_upper,
            lagging_tables: self
                .announced_lagging
                .iter()
                .map(|(table, upper)| (*table, *upper))
                .collect(),
            changes: std::mem::take(&mut self.changes),
            committed_tables,
            sinces: (has_new_sinces && include_sinces()).then(|| list_sinces(partition)),
        })
    }

    /// Returns the whole state at the latest check. Later updates continue from it.
    pub fn build_snapshot(
        &self,
        (id, partition): (GroupId, &Partition),
        is_released: impl Fn(TransactionId) -> bool,
        include_sinces: bool,
    ) -> FrontierUpdate {
        let table_upper = self.checked.1;
        let lagging_tables = partition.list_lagging_tables(is_released).into_iter();
        FrontierUpdate {
            partition: id,
            is_snapshot: true,
            version: partition.closed().0,
            table_upper,
            lagging_tables: lagging_tables.filter(|(_, upper)| *upper < table_upper).collect(),
            changes: partition
                .collections()
                .keys()
                .map(|id| describe_change(partition, *id))
                .collect(),
            committed_tables: Vec::new(),
            sinces: include_sinces.then(|| list_sinces(partition)),
        }
    }
}
