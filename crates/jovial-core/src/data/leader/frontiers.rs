//! Tells the publisher which frontiers may be announced.

use std::collections::BTreeSet;
use std::time::Duration;

use jovial_proto::CollectionTimes;
use jovial_types::{CollectionId, CollectionKind, GroupId, Timestamp};

use super::Context;
use super::closing::ProposedDecisions;
use crate::data::{FrontierChange, FrontierUpdate};
use crate::partition::Partition;
use crate::{Monotonic, Output};

/// The shortest interval between updates that announce no commit.
const PACED_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Debug, Default)]
pub struct Frontiers {
    changes: Vec<(CollectionId, FrontierChange)>,
    /// Commits that their table's announced upper has not passed.
    unannounced: Vec<(CollectionId, Timestamp)>,
    /// Commits that were added to `unannounced` with their decision, and are not applied yet.
    unapplied: BTreeSet<(CollectionId, Timestamp)>,
    sinces: Option<CollectionTimes>,
    /// The log index and the table upper of the latest check and of the latest update.
    checked: (u64, Timestamp),
    announced: (u64, Timestamp),
    next_paced_at: Monotonic,
}

impl Frontiers {
    pub fn new(partition: &Partition) -> Self {
        let mut frontiers = Self::default();
        partition
            .collections()
            .keys()
            .for_each(|collection| frontiers.record_change(partition, *collection));
        frontiers
    }

    /// Records the current state of `collection`.
    pub fn record_change(&mut self, partition: &Partition, collection: CollectionId) {
        let change = match partition.get_served(collection) {
            Ok(state) if state.kind == CollectionKind::Source => {
                FrontierChange::SourceUpper(state.source_upper)
            }
            Ok(_) => FrontierChange::TableAdded,
            Err(_) => FrontierChange::Departed,
        };
        self.changes.push((collection, change));
    }

    pub fn record_commit(&mut self, table: CollectionId, timestamp: Timestamp) {
        if !self.unapplied.remove(&(table, timestamp)) {
            self.unannounced.push((table, timestamp));
        }
    }

    pub fn record_sinces(&mut self, sinces: CollectionTimes) {
        self.sinces = Some(sinces);
    }

    /// Makes the next call of `announce_frontiers` send an update.
    pub fn skip_pacing(&mut self) {
        self.next_paced_at = Monotonic::ZERO;
    }

    pub fn get_deadline(&self) -> Option<Monotonic> {
        (self.checked != self.announced).then_some(self.next_paced_at)
    }

    /// `current` has the applied log index and the shared upper of the tables.
    pub fn announce_frontiers(
        &mut self,
        context: &mut Context<'_>,
        id: GroupId,
        partition: &Partition,
        current @ (version, table_upper): (u64, Timestamp),
        decisions: &mut ProposedDecisions,
    ) {
        let decided_commits = decisions.take_commits();
        let has_progressed =
            std::mem::replace(&mut self.checked, current) != current || !decided_commits.is_empty();
        if decisions.is_empty() {
            self.unapplied.clear();
        } else {
            self.unapplied.extend(&decided_commits);
        }
        self.unannounced.extend(decided_commits);
        let is_paced_update_due = context.now >= self.next_paced_at && current != self.announced;
        let may_announce_commit = has_progressed && !self.unannounced.is_empty();
        if !is_paced_update_due && !may_announce_commit {
            return;
        }
        let mut lagging_tables = partition.list_lagging_tables(|id| decisions.contains(id));
        lagging_tables.retain(|_, upper| *upper < table_upper);
        let change_count = self.changes.len();
        self.unannounced.retain(|(table, timestamp)| {
            let is_passed = *timestamp < lagging_tables.get(table).copied().unwrap_or(table_upper);
            if is_passed {
                self.changes.push((*table, FrontierChange::TableCommitted));
            }
            !is_passed && partition.get_served(*table).is_ok_and(|state| !state.is_dropped())
        });
        if is_paced_update_due || self.changes.len() > change_count {
            (self.announced, self.next_paced_at) = (current, context.now + PACED_INTERVAL);
            let (lagging_tables, changes) =
                (lagging_tables.into_iter().collect(), std::mem::take(&mut self.changes));
            context.outputs.push(Output::Frontier(FrontierUpdate::Advance {
                partition: id,
                version,
                table_upper,
                lagging_tables,
                changes,
            }));
            let sinces =
                self.sinces.take().map(|sinces| FrontierUpdate::Sinces { partition: id, sinces });
            context.outputs.extend(sinces.map(Output::Frontier));
        }
    }
}
