//! Compares a hold set with a map that applies every change to each hold at once.

use std::time::Duration;

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::*;

const SET: HoldSetId = (LeaseId(1), 1);

#[derive(Default)]
struct Reference {
    sinces: BTreeMap<CollectionId, Timestamp>,
    declaration: Option<(u64, BTreeMap<CollectionId, u32>)>,
}

impl Reference {
    fn downgrade_holds(&mut self, sinces: impl IntoIterator<Item = (CollectionId, Timestamp)>) {
        for (collection, since) in sinces {
            self.sinces.entry(collection).and_modify(|held| *held = since.max(*held));
        }
    }
}

fn draw_sinces(rng: &mut ChaCha8Rng, max_count: usize, max_timestamp: u64) -> CollectionTimes {
    let count = rng.random_range(1..=max_count);
    let draw_entry =
        |_| (CollectionId(rng.random_range(0..12)), Timestamp(rng.random_range(0..max_timestamp)));
    (0..count).map(draw_entry).collect()
}

#[test]
fn match_reference_after_each_change() {
    for seed in 0..50 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut table, mut expected) = (HoldTable::default(), Reference::default());
        let (mut generation, mut frontier) = (0, Timestamp::MIN);
        for step in 1..300 {
            let sinces = draw_sinces(rng, 4, step * 1000);
            match rng.random_range(0..12) {
                0 => {
                    table.acquire_holds(SET, &sinces, Timestamp::MIN, GapProtection::All);
                    for (collection, since) in sinces.iter().copied() {
                        let held = expected.sinces.entry(collection).or_insert(since);
                        *held = since.min(*held);
                    }
                    expected.declaration = None;
                }
                1 => {
                    table.release_holds(SET, &[sinces[0].0]);
                    if expected.sinces.remove(&sinces[0].0).is_some() {
                        expected.declaration = None;
                    }
                }
                2 => {
                    table.downgrade_holds(SET, &sinces, Durability::Unlogged, |_, _| true);
                    expected.downgrade_holds(sinces.iter().copied());
                }
                3..6 => {
                    let sinces = draw_sinces(rng, 20, 1);
                    let lags_ms = Vec::from_iter(sinces.iter().map(|_| rng.random_range(0..9)));
                    let lags = sinces.iter().map(|(id, _)| *id).zip(lags_ms.iter().copied());
                    generation += 1;
                    expected.declaration =
                        (!expected.sinces.is_empty()).then(|| (generation, lags.collect()));
                    let total_count = sinces.len() as u32;
                    let declaration = LagDeclaration { generation, total_count, sinces, lags_ms };
                    table.declare_lags(SET, &declaration, |_| true);
                }
                _ => {
                    frontier =
                        frontier.max(Timestamp(step * 1000 - rng.random_range(0..1000) * step));
                    let used = generation - u64::from(generation > 0 && rng.random_bool(0.2));
                    let declaration = expected.declaration.clone().filter(|it| it.0 == used);
                    let is_advanced = table.advance_frontier(SET, used, frontier, &sinces);
                    assert_eq!(is_advanced, declaration.is_some(), "seed={seed}, step={step}");
                    let mut lags = declaration.unwrap_or_default().1;
                    lags.retain(|id, _| sinces.iter().all(|(other, _)| other != id));
                    expected.downgrade_holds(
                        lags.into_iter().map(|(id, lag_ms)| {
                            (id, frontier - Duration::from_millis(lag_ms.into()))
                        }),
                    );
                }
            }
            let sets = table.describe_page(&[], None).sets;
            let actual = BTreeMap::from_iter(sets.iter().flat_map(|set| set.sinces.to_vec()));
            assert_eq!(actual, expected.sinces, "seed={seed}, step={step}");
        }
    }
}

#[test]
fn find_every_common_collection() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    for _ in 0..200 {
        let [left, right] = [(); 2].map(|()| {
            let density = rng.random::<f64>().powi(3);
            sort_collections((0..300).filter(|_| rng.random_bool(density)).map(CollectionId))
        });
        let find = |(index, entry)| Some((index, right.binary_search(entry).ok()?));
        let expected = Vec::from_iter(left.iter().enumerate().filter_map(find));
        assert_eq!(Vec::from_iter(iter_matches(&left, &right)), expected);
    }
}
