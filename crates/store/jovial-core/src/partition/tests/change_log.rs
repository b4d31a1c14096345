use jovial_proto::control::Naming;
use jovial_proto::data::ReplacedValue;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

/// The metadata version, the retention, the name and the upper of `SOURCE`.
type Values = (u64, Duration, String, Timestamp);

impl Fixture {
    fn set_scoped_since(&mut self, scope: &str, since: Option<Timestamp>) {
        let sinces = since.map(|since| (scope.into(), since)).into_iter().collect();
        self.apply(0, Command::SetScopedSinces(ScopedSinces(sinces)));
    }

    fn get_values(&self) -> Values {
        let state = &self.partition.collections[&SOURCE];
        (state.metadata_version, state.retention, state.name.to_string(), state.source_upper)
    }

    /// Undoes the logged changes above `timestamp`. Returns `None` if the log is incomplete.
    fn recompute_values(&self, timestamp: Timestamp) -> Option<Values> {
        let mut descriptions =
            self.partition.describe_collections(1, &[SOURCE], Timestamp::MAX, Some(timestamp));
        let (log, mut values) = (descriptions.remove(0)?.change_log?, self.get_values());
        for (_, replaced) in log.entries.into_iter().rev() {
            match replaced {
                ReplacedValue::Metadata { version, .. } => values.0 = version,
                ReplacedValue::Retention(retention) => values.1 = retention,
                ReplacedValue::Name { name, .. } => values.2 = name.to_string(),
                ReplacedValue::OffTimelineUpper(upper) => values.3 = upper.unwrap(),
                ReplacedValue::Revision { .. } => {}
            }
        }
        (log.complete_after <= timestamp).then_some(values)
    }

    fn set_source_metadata(&mut self, metadata: Vec<u8>) {
        let state = &self.partition.collections[&SOURCE];
        let mutation = Mutation::SetMetadata {
            collection: SOURCE,
            expected_version: state.metadata_version,
            metadata: metadata.into(),
            name_version: state.get_name_version(),
        };
        self.mutate(self.partition.closed().0 + 1, mutation);
    }

    fn append_offset(&mut self) {
        let generation = self.partition.collections[&SOURCE].generation();
        let open = Mutation::OpenWriters(vec![(SOURCE, Some(generation))]);
        self.mutate(self.partition.closed().0 + 1, open);
        let state = &self.partition.collections[&SOURCE];
        let (generation, upper) = (state.generation(), state.source_upper);
        let (expected_upper, new_upper) = (upper, upper.next());
        let append =
            Append { collection: SOURCE, generation, expected_upper, new_upper, ..<_>::default() };
        let applied = self.mutate(self.partition.closed().0 + 1, Mutation::Append(append));
        assert_eq!(applied, Applied::Outcome(Ok(Outcome::Done)));
    }
}

#[test]
fn recompute_every_held_timestamp_and_never_a_wrong_one() {
    for seed in 0..20 {
        let (mut random, mut fixture) = (ChaCha8Rng::seed_from_u64(seed), Fixture::new());
        let scope = ["", "tenant/"][seed as usize % 2];
        let (mut placement, mut since) = (create_placement(SOURCE), None);
        let mut expected = vec![(fixture.partition.closed(), fixture.get_values())];
        for step in 1..=120 {
            let closed = fixture.partition.closed();
            match random.random_range(0..14) {
                0 | 1 => fixture.set_source_metadata(vec![step as u8]),
                2 | 3 => placement.retention = Duration::from_micros(random.random_range(0..3)),
                4 | 5 => {
                    let is_reused = random.random();
                    let naming =
                        Naming { version: step, renamed_at: closed, is_reused, ..<_>::default() };
                    placement.name = format!("tenant/name-{step}").into();
                    placement.naming = Some(naming.into());
                }
                6..=8 => fixture.append_offset(),
                9 | 10 => {
                    let lowest = since.unwrap_or(closed);
                    let held = Vec::from_iter(expected.iter().filter(|it| it.0 >= lowest));
                    since = Some(held[random.random_range(0..held.len())].0);
                }
                11 if random.random_bool(0.3) => since = None,
                _ => fixture.advance_sinces(closed.0 + 1),
            }
            fixture.set_scoped_since(scope, since);
            fixture.apply_placement(0, SOURCE, placement.clone());
            expected.push((fixture.partition.closed(), fixture.get_values()));
            for (timestamp, values) in &expected {
                let actual = fixture.recompute_values(*timestamp);
                if since.is_some_and(|since| since <= *timestamp) {
                    let state = &fixture.partition.collections[&SOURCE];
                    assert!(actual.is_some(), "seed={seed}, step={step}, timestamp={timestamp}");
                    assert!(state.since <= values.3.previous(), "seed={seed}, step={step}");
                }
                assert!(actual.is_none_or(|it| it == *values), "seed={seed}, step={step}");
            }
        }
    }
}

#[test]
fn keep_a_dropped_table_of_the_scope_until_the_savepoint_passes_its_drop() {
    let mut fixture = Fixture::new();
    let mut foreign = Placement { name: "other/table".into(), ..create_placement(OTHER_TABLE) };
    fixture.apply_placement(0, OTHER_TABLE, foreign.clone());
    fixture.set_scoped_since("tenant/", Some(Timestamp(50)));
    foreign.is_dropped = true;
    fixture.apply_placement(100, OTHER_TABLE, foreign);
    fixture.place(TABLE, true, PlacementRole::Owner(None));
    fixture.advance_sinces(200);
    let CollectionDescription { since, dropped_at, .. } = fixture.describe(TABLE).unwrap();
    assert_eq!((since, fixture.describe(OTHER_TABLE)), (Timestamp(50), None));
    for (since, exists) in [(dropped_at, true), (dropped_at.map(Timestamp::next), false)] {
        fixture.set_scoped_since("tenant/", since);
        fixture.advance_sinces(0);
        assert_eq!(fixture.describe(TABLE).is_some(), exists);
    }
}

#[test]
fn forget_the_oldest_changes_of_a_log_that_is_too_large() {
    let mut fixture = Fixture::new();
    fixture.set_scoped_since("", Some(Timestamp::MIN));
    let mut stamps = Vec::new();
    for _ in 0..40 {
        fixture.set_source_metadata(vec![0; jovial_types::limits::MAX_METADATA_BYTES]);
        stamps.push(fixture.partition.closed());
    }
    let known = stamps.iter().filter(|stamp| fixture.recompute_values(**stamp).is_some());
    assert!(known.eq(&stamps[8..]));
}
