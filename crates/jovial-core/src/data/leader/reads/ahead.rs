//! How far this leader has answered for each source in advance.
//!
//! A source that is dropped while it is closed or ahead could have answered for any time below its
//! upper. A leader that has served it since its creation knows which times it did answer for, which
//! spares its successor from refusing the others.

use std::collections::{BTreeMap, BTreeSet};

use jovial_proto::control::AheadInterval;
use jovial_proto::read::Query;
use jovial_types::{CollectionId, CollectionKind, Timestamp};

use crate::partition::Partition;

#[derive(Debug, Default)]
pub struct AheadReads {
    /// The partition's closed timestamp when this leader began.
    started_at: Timestamp,
    /// For each source, a bound on the times that were read before they were published.
    ends: BTreeMap<CollectionId, Timestamp>,
    /// The dropped sources that no other leader has served.
    fully_observed: BTreeSet<CollectionId>,
}

impl AheadReads {
    pub fn new(partition: &Partition) -> Self {
        Self { started_at: partition.closed(), ..Self::default() }
    }

    /// Records that `query` is answered at `timestamp`, which is not published.
    pub fn record_answer(&mut self, partition: &Partition, query: &Query, timestamp: Timestamp) {
        // Only a copy reads gaps, and the last timestamp never passes.
        let is_last = query.updates_after.is_none() && timestamp == Timestamp::MAX.previous();
        if query.options.can_read_gaps || is_last {
            return;
        }
        for id in query.targets.iter().map(|target| target.collection) {
            if partition.collections().get(&id).is_some_and(|it| it.kind == CollectionKind::Source)
            {
                self.raise_end(id, timestamp);
            }
        }
    }

    fn raise_end(&mut self, source: CollectionId, timestamp: Timestamp) {
        let end = self.ends.entry(source).or_default();
        *end = timestamp.next().max(*end);
    }

    /// Handles a change of the placement of `id`, which may be its drop.
    pub fn handle_placement(&mut self, partition: &Partition, id: CollectionId) {
        let Some(state) = partition.collections().get(&id) else { return };
        if state.get_ahead_interval().is_some()
            && state.created_at > self.started_at
            && state.move_count == 0
        {
            self.fully_observed.insert(id);
            // A held time stays readable after the drop.
            let held = partition.list_held_times(id).into_iter();
            if let Some(time) = held.filter(|time| *time != Timestamp::MAX.previous()).max() {
                self.raise_end(id, time);
            }
        }
    }

    /// Returns the times above `published` that each dropped source may have answered for.
    pub fn list_intervals(
        &mut self,
        partition: &Partition,
        published: Timestamp,
    ) -> Vec<(CollectionId, AheadInterval)> {
        let mut intervals = BTreeMap::from_iter(partition.iter_ahead_intervals());
        self.fully_observed.retain(|id| intervals.contains_key(id));
        self.ends.retain(|id, end| {
            *end > published
                && (partition.collections().contains_key(id) || intervals.contains_key(id))
        });
        for (id, interval) in &mut intervals {
            if self.fully_observed.contains(id) {
                interval.end = interval.end.min(self.ends.get(id).copied().unwrap_or_default());
            }
        }
        intervals.into_iter().filter(|(_, it)| it.end > published.max(it.start)).collect()
    }
}
