//! Chooses the collections whose sinces advance, so that the cost follows what changed.
//!
//! A *round* begins once a second. It has the collections that have updates to consolidate, the dropped
//! ones, and the next few of all others in turn. The since of an idle collection frees nothing, so it is
//! current only when someone looks: a description advances it first, and a round has every collection
//! while a watch receives the partition's sinces.
//!
//! Each entry takes one batch of the round, so that no step is long however large the partition is.

use jovial_types::CollectionId;

use crate::partition::{Command, Partition};

/// The number of collections that a round has whether or not they are active.
const SWEEP_COLLECTION_COUNT: usize = 256;
/// A batch searches each hold set for each collection. This many searches take a few milliseconds if
/// they miss the CPU's cache.
const BATCH_SEARCH_COUNT: usize = 65_536;
/// A batch may instead scan all holds, whatever its size. This many take as long as those searches.
const BATCH_SCANNED_HOLD_COUNT: usize = 2 * BATCH_SEARCH_COUNT;
const MAX_BATCH_COLLECTION_COUNT: usize = 2048;
/// A watch's replica asks for all sinces after each round. One request may be late or lost.
const WATCHED_ROUND_COUNT: u8 = 2;

#[derive(Debug, Default)]
pub struct CompactionRounds {
    /// What remains of the current round, in decreasing order.
    remaining: Option<Vec<CollectionId>>,
    has_proposed_batch: bool,
    batch_size: usize,
    /// The idle collections that a description waits for.
    described: Vec<CollectionId>,
    /// The index in the partition's collections at which the next sweep starts.
    sweep_index: usize,
    /// The number of further rounds that have every collection.
    full_round_count: u8,
}

impl CompactionRounds {
    /// Does nothing while the previous round lasts.
    pub fn begin_round(&mut self, partition: &Partition) {
        if self.remaining.is_some() {
            return;
        }
        let (collections, total_count) = (partition.collections(), partition.collections().len());
        let sweep_count = match self.full_round_count {
            0 => SWEEP_COLLECTION_COUNT.min(total_count),
            _ => total_count,
        };
        self.full_round_count = self.full_round_count.saturating_sub(1);
        let indexes = (0..sweep_count).map(|offset| (self.sweep_index + offset) % total_count);
        let swept = indexes.filter_map(|index| Some(*collections.get_index(index)?.0));
        let mut round = Vec::from_iter(swept.chain(partition.iter_active()));
        self.sweep_index = (self.sweep_index + sweep_count) % total_count.max(1);
        round.sort_by(|left, right| right.cmp(left));
        round.dedup();
        self.batch_size = match partition.count_all_holds() {
            ..=BATCH_SCANNED_HOLD_COUNT => MAX_BATCH_COLLECTION_COUNT,
            _ => (BATCH_SEARCH_COUNT / partition.hold_set_count())
                .clamp(1, MAX_BATCH_COLLECTION_COUNT),
        };
        (self.remaining, self.has_proposed_batch) = (Some(round), false);
    }

    pub fn request_all_sinces(&mut self) {
        self.full_round_count = WATCHED_ROUND_COUNT;
    }

    /// Has the next entry advance those of `collections` that the rounds leave out.
    pub fn request_sinces(&mut self, partition: &Partition, collections: &[CollectionId]) {
        if partition.collections().len() > SWEEP_COLLECTION_COUNT {
            self.described.extend(collections.iter().filter(|id| !partition.is_active(**id)));
        }
    }

    /// Returns whether a round has begun, and no entry has taken any of it.
    pub fn is_stalled(&self) -> bool {
        self.remaining.is_some() && !self.has_proposed_batch
    }

    /// Returns whether the rest of a round waits for an entry. Its first batch causes none.
    pub fn needs_entry(&self) -> bool {
        self.remaining.is_some() && self.has_proposed_batch
    }

    /// Returns the last command of an entry. `preceding` is as in [`Partition::build_since_command`].
    pub fn take_command<'a>(
        &mut self,
        partition: &Partition,
        preceding: impl Iterator<Item = &'a Command>,
    ) -> Option<Command> {
        let mut collections = std::mem::take(&mut self.described);
        if let Some(remaining) = &mut self.remaining {
            collections.extend(remaining.drain(remaining.len().saturating_sub(self.batch_size)..));
            self.has_proposed_batch = true;
        }
        let ends_round = self.remaining.take_if(|remaining| remaining.is_empty()).is_some();
        collections.sort_unstable();
        collections.dedup();
        (ends_round || !collections.is_empty())
            .then(|| partition.build_since_command(&collections, ends_round, preceding))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use jovial_proto::LeaseToken;
    use jovial_proto::control::Predecessor;
    use jovial_proto::data::{Append, Attempt, Mutation};
    use jovial_types::{CollectionKind, LeaseId, Row, Rows, Timestamp};

    use super::*;
    use crate::partition::{Entry, Placement, PlacementRole};

    const COLLECTION_COUNT: u32 = 5000;
    const SOURCE: CollectionId = CollectionId(COLLECTION_COUNT);

    /// Tables and one source, with a retention of 10 microseconds.
    #[derive(Default)]
    struct Fixture {
        partition: Partition,
        rounds: CompactionRounds,
    }

    impl Fixture {
        fn new() -> Self {
            let place = |id| {
                let placement = Placement {
                    name: format!("tenant/{id}").into(),
                    kind: if id == SOURCE { CollectionKind::Source } else { CollectionKind::Table },
                    retention: Duration::from_micros(10),
                    is_dropped: false,
                    is_hidden: false,
                    role: PlacementRole::Owner(None),
                    move_count: 0,
                    arrival: None,
                    predecessor: Predecessor::None,
                    savepoint_since: None,
                    naming: None,
                };
                (id, Some(placement))
            };
            let placements = (1..=COLLECTION_COUNT).map(CollectionId).map(place).collect();
            let mut fixture = Self::default();
            fixture.apply_command(Command::ApplyCatalog { version: 1, placements });
            fixture
        }

        fn apply_command(&mut self, command: Command) {
            let closed = self.partition.closed();
            let entry = Entry::new(Timestamp(closed.0 + 100), closed, vec![command]);
            self.partition.apply_entry(&entry, &mut Vec::new(), drop);
        }

        fn apply_mutation(&mut self, mutation: Mutation) {
            let lease_token =
                LeaseToken { lease: LeaseId(1), expiry: Timestamp::MAX, signature: [0; 16] };
            let attempt =
                Attempt { lease_token, sequence: self.partition.closed().0, watermark: 0 };
            self.apply_command(Command::Mutate(attempt, mutation));
        }

        fn append_updates(&mut self, new_upper: u64, updates: Vec<(Timestamp, Rows)>) {
            let state = &self.partition.collections()[&SOURCE];
            self.apply_mutation(Mutation::Append(Append {
                collection: SOURCE,
                generation: state.generation(),
                expected_upper: state.source_upper,
                new_upper: Timestamp(new_upper),
                updates,
                ..Append::default()
            }));
        }

        /// Returns the collections whose sinces rose, and the number of entries.
        fn apply_batches(&mut self) -> (Vec<CollectionId>, usize) {
            let list_sinces =
                |it: &Partition| Vec::from_iter(it.collections().values().map(|it| it.since));
            let (before, mut entry_count) = (list_sinces(&self.partition), 0);
            while let Some(command) = self.rounds.take_command(&self.partition, [].iter()) {
                self.apply_command(command);
                entry_count += 1;
            }
            let changes = (1..).zip(before).zip(list_sinces(&self.partition));
            let risen = changes.filter(|((_, before), after)| before < after);
            (risen.map(|((id, _), _)| CollectionId(id)).collect(), entry_count)
        }

        fn run_round(&mut self) -> (Vec<CollectionId>, usize) {
            self.rounds.begin_round(&self.partition);
            self.apply_batches()
        }
    }

    #[test]
    fn sweep_idle_collections_in_turn() {
        let (mut fixture, mut swept) = (Fixture::new(), Vec::new());
        for _ in 0..(COLLECTION_COUNT as usize).div_ceil(SWEEP_COLLECTION_COUNT) {
            let (risen, entry_count) = fixture.run_round();
            assert!(risen.len() <= SWEEP_COLLECTION_COUNT && entry_count == 1);
            swept.extend(risen);
        }
        assert!((1..SOURCE.0).all(|id| swept.contains(&CollectionId(id))));
    }

    #[test]
    fn advance_written_source_in_each_round_until_it_is_consolidated() {
        let mut fixture = Fixture::new();
        fixture.apply_mutation(Mutation::OpenWriters(vec![(SOURCE, None)]));
        let rows = Rows::from_iter([Row { key: b"key", value: b"", diff: 1 }]);
        fixture.append_updates(51, vec![(Timestamp(50), rows)]);
        // The index must also follow from a checkpoint.
        fixture.partition = Partition::decode(&fixture.partition.encode());
        assert!(fixture.run_round().0.contains(&SOURCE));
        assert!(!fixture.partition.is_active(SOURCE), "only an append can raise its since");
        fixture.append_updates(70, Vec::new());
        assert!(fixture.run_round().0.contains(&SOURCE));
        fixture.append_updates(90, Vec::new());
        assert!(!fixture.run_round().0.contains(&SOURCE));
    }

    #[test]
    fn advance_described_collection_up_to_its_hold() {
        let (mut fixture, table) = (Fixture::new(), CollectionId(4000));
        let held = fixture.partition.closed();
        let sinces = [(table, held)].into_iter().collect();
        fixture.apply_mutation(Mutation::AcquireHolds {
            hold: 1,
            sinces,
            is_exact: true,
            name_versions: Vec::new(),
        });
        fixture.rounds.request_sinces(&fixture.partition, &[table, CollectionId(9999), table]);
        assert_eq!(fixture.apply_batches(), (vec![table], 1));
        assert_eq!(fixture.partition.collections()[&table].since, held);
        // The most lagging collection of a batch stays in the rounds.
        fixture.run_round();
        assert!(fixture.partition.get_compaction_lag() > Duration::from_micros(200));
    }

    #[test]
    fn divide_a_round_only_if_its_holds_are_too_many_to_scan() {
        const SET_COUNT: u64 = 512;
        for (held_count, expected_entry_count) in [(256, 1), (257, 2)] {
            let mut fixture = Fixture::new();
            for hold in 0..SET_COUNT {
                let since = fixture.partition.closed();
                fixture.apply_mutation(Mutation::AcquireHolds {
                    hold,
                    sinces: (1..=held_count).map(|id| (CollectionId(id), since)).collect(),
                    is_exact: true,
                    name_versions: Vec::new(),
                });
            }
            assert_eq!(fixture.run_round().1, expected_entry_count, "held_count={held_count}");
        }
    }

    #[test]
    fn advance_all_collections_in_batches_while_they_are_watched() {
        let mut fixture = Fixture::new();
        fixture.rounds.request_all_sinces();
        let batch_count = (COLLECTION_COUNT as usize).div_ceil(MAX_BATCH_COLLECTION_COUNT);
        for _ in 0..WATCHED_ROUND_COUNT {
            let (risen, entry_count) = fixture.run_round();
            assert_eq!((risen.len(), entry_count), (COLLECTION_COUNT as usize - 1, batch_count));
        }
        assert!(fixture.run_round().0.len() <= SWEEP_COLLECTION_COUNT);
    }
}
