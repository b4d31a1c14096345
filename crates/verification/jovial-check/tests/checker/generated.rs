//! Random histories of a sequential reference store, with many indeterminate transactions.

use std::collections::BTreeMap;

use jovial_check::history::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::builder::*;

const TABLE_COUNT: u32 = 4;
const KEY_COUNT: u64 = 200;
const STEP_COUNT: u64 = 600;

/// Returns a history in which step `n` takes effect at time `100 * n` and at timestamp `n`. The
/// store forgets one write of the first acknowledged transaction from `lossy_step` on.
fn generate_history(seed: u64, mut lossy_step: Option<u64>) -> History {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut history = History::default();
    let mut tables = vec![BTreeMap::<(u64, u64), Row>::new(); TABLE_COUNT as usize];
    for step in 10..STEP_COUNT {
        let process = format!("s{}", random.random_range(0..5));
        let time =
            100 * step - random.random_range(1..900)..100 * step + random.random_range(1..900);
        let first_table = random.random_range(0..TABLE_COUNT);
        let is_final_scan = step >= STEP_COUNT - u64::from(TABLE_COUNT);
        if is_final_scan || random.random_bool(0.2) {
            let first = random.random_range(0..KEY_COUNT);
            let (table, range) = match is_final_scan {
                true => (step as u32 % TABLE_COUNT, KeyRange::ALL),
                false => (first_table, KeyRange { first, last: first + 40 }),
            };
            let rows = tables[table as usize].values().filter(|row| range.contains(row.key));
            let slices = build_slices(table, range, &rows.copied().collect::<Vec<_>>());
            let call = Call::Read { collections: vec![table], timestamp: None };
            history.call(&process, time, call, Reply::Read { timestamp: step, slices });
            continue;
        }
        let rows = [first_table, (first_table + 1) % TABLE_COUNT]
            .map(|table| (table, build_row(random.random_range(0..KEY_COUNT), &step.to_string())));
        let (reply, applied_count) = match random.random_range(0..10) {
            0 => (Reply::Failed(Failure::Indeterminate), 0),
            1 => (Reply::Failed(Failure::Indeterminate), 2),
            2 => (Reply::Failed(Failure::Other), 0),
            _ => {
                let is_lossy = lossy_step.take_if(|lossy_step| step >= *lossy_step).is_some();
                (Reply::Committed { timestamp: step }, if is_lossy { 1 } else { 2 })
            }
        };
        for (table, row) in &rows[..applied_count] {
            tables[*table as usize].insert((row.key, step), *row);
        }
        history.call(&process, time, build_commit(1, &rows), reply);
    }
    history
}

#[test]
fn accept_reference_store_and_resolve_indeterminate_commits() {
    for seed in 0..20 {
        let coverage = generate_history(seed, None).assert_valid().coverage;
        assert!(coverage.indeterminate_writes_found > 20, "seed={seed}: {coverage:?}");
        assert_eq!(coverage.undecidable_read_slices, 0, "seed={seed}");
    }
}

#[test]
fn detect_one_lost_write_among_indeterminate_commits() {
    for seed in 0..20 {
        let report = generate_history(seed, Some(20 + seed * 25)).check();
        assert!(report.violation_count > 0, "seed={seed}: {report}");
    }
}
