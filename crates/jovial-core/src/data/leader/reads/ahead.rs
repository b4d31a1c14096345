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
    /// The sources that no other leader has served.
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
        if state.kind != CollectionKind::Source
            || state.created_at <= self.started_at
            || state.move_count > 0
        {
            self.fully_observed.remove(&id);
            return;
        }
        // The entry of the drop may also delete the source, so this cannot wait for the drop.
        self.fully_observed.insert(id);
        if state.get_ahead_interval().is_some() {
            // A held time stays readable after the drop.
            let held = partition
                .list_held_times(id)
                .into_iter()
                .chain(partition.list_logged_held_times(id));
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
        let is_known = |id: &CollectionId| {
            partition.collections().contains_key(id) || intervals.contains_key(id)
        };
        self.fully_observed.retain(is_known);
        self.ends.retain(|id, end| *end > published && is_known(id));
        for (id, interval) in &mut intervals {
            if self.fully_observed.contains(id) {
                interval.end = interval.end.min(self.ends.get(id).copied().unwrap_or_default());
            }
        }
        intervals.into_iter().filter(|(_, it)| it.end > published.max(it.start)).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use jovial_proto::LeaseToken;
    use jovial_proto::control::Predecessor;
    use jovial_proto::data::{Append, Attempt, Mutation};
    use jovial_types::LeaseId;

    use super::*;
    use crate::partition::{Command, Effect, Entry, Placement, PlacementRole};

    const SOURCE: CollectionId = CollectionId(1);

    fn build_placement_command(is_dropped: bool) -> Command {
        let placement = Placement {
            name: "tenant/source".into(),
            kind: CollectionKind::Source,
            retention: Duration::ZERO,
            is_dropped,
            is_hidden: false,
            predecessor: Predecessor::None,
            role: PlacementRole::Owner(None),
            arrival: None,
            move_count: 0,
        };
        Command::ApplyCatalog { version: 1, placements: vec![(SOURCE, Some(placement))] }
    }

    #[test]
    fn observe_source_that_one_entry_drops_and_deletes() {
        let mut partition = Partition::default();
        let mut reads = AheadReads::new(&partition);
        let deletion =
            vec![build_placement_command(true), partition.build_since_command([].iter())];
        for commands in [vec![build_placement_command(false)], deletion] {
            let entry = Entry::new(Timestamp(10), partition.closed(), commands);
            let mut effects = Vec::new();
            partition.apply_entry(&entry, &mut effects, drop);
            assert!(effects.iter().any(|it| matches!(it, Effect::PlacementChanged(SOURCE))));
            reads.handle_placement(&partition, SOURCE);
        }
        assert!(!partition.collections().contains_key(&SOURCE));
        assert!(reads.fully_observed.contains(&SOURCE));
    }

    #[test]
    fn report_logged_hold_that_an_unlogged_downgrade_hides() {
        let mut partition = Partition::default();
        let mut reads = AheadReads::new(&partition);
        let (lease, held) = (LeaseId(1), Timestamp(1000));
        let build_sinces = |time| [(SOURCE, time)].into_iter().collect();
        let mut apply_command = |command| {
            let entry = Entry::new(Timestamp(10), partition.closed(), vec![command]);
            partition.apply_entry(&entry, &mut Vec::new(), drop);
        };
        apply_command(build_placement_command(false));
        let close = Append {
            collection: SOURCE,
            generation: 1,
            new_upper: Timestamp::MAX,
            ..Append::default()
        };
        let mutations = [
            Mutation::OpenWriters(vec![(SOURCE, None)]),
            Mutation::Append(close),
            Mutation::AcquireHolds { hold: 1, sinces: build_sinces(held), is_exact: true },
        ];
        let lease_token = LeaseToken { lease, expiry: Timestamp::MAX, signature: [0; 16] };
        for (sequence, mutation) in (1..).zip(mutations) {
            apply_command(Command::Mutate(
                Attempt { lease_token, sequence, watermark: 0 },
                mutation,
            ));
        }
        partition.downgrade_unlogged((lease, 1), &build_sinces(Timestamp::MAX.previous()));
        let entry =
            Entry::new(Timestamp(20), partition.closed(), vec![build_placement_command(true)]);
        partition.apply_entry(&entry, &mut Vec::new(), drop);
        reads.handle_placement(&partition, SOURCE);
        let intervals = reads.list_intervals(&partition, Timestamp(20));
        assert_eq!(intervals.first().map(|(_, interval)| interval.end), Some(held.next()));
    }
}
