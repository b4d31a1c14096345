//! Rows whose values are reproduced from a seed, so that retracting one needs no copy of it.

use jovial_types::{Rows, RowsBuilder};
use rand::prelude::*;
use rand_distr::Zipf;
use rustc_hash::FxHashMap;

use crate::workload::{Bounds, Transactions};

/// The length of every key.
pub const KEY_BYTES: usize = 8;
/// The most committed rows that a session remembers for one table.
const MAX_RETRACTABLE_ROWS: usize = 1024;

/// Returns the key of `key_index`. Keys sort like their indexes.
pub fn encode_key(key_index: u64) -> [u8; KEY_BYTES] {
    key_index.to_be_bytes()
}

/// The description of one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GeneratedRow {
    pub key_index: u32,
    value_bytes: u32,
    value_seed: u64,
    diff: i8,
}

impl GeneratedRow {
    /// Draws the insertion of a new value at `key_index`.
    pub fn draw(key_index: u32, value_bytes: Bounds, rng: &mut SmallRng) -> Self {
        Self { key_index, value_bytes: value_bytes.sample(rng), value_seed: rng.random(), diff: 1 }
    }
}

/// Expands `rows` into their keys and pseudo-random values.
pub fn encode_rows(rows: &[GeneratedRow]) -> Rows {
    let row_bytes = rows.iter().map(|row| KEY_BYTES + row.value_bytes as usize).sum();
    let (mut builder, mut value) = (RowsBuilder::default(), Vec::with_capacity(row_bytes));
    builder.reserve(rows.len(), row_bytes);
    for row in rows {
        value.resize(row.value_bytes as usize, 0);
        SmallRng::seed_from_u64(row.value_seed).fill_bytes(&mut value);
        builder.push(&encode_key(row.key_index.into()), &value, row.diff.into());
    }
    builder.finish()
}

/// Draws the rows of one process.
pub struct RowGenerator {
    settings: Transactions,
    key_distribution: Zipf<f64>,
    /// By table, rows that this process committed and has not tried to retract.
    retractable_rows: FxHashMap<u32, Vec<GeneratedRow>>,
    rng: SmallRng,
}

impl RowGenerator {
    pub fn new(settings: &Transactions, rng: SmallRng) -> Self {
        let key_distribution =
            Zipf::new(settings.keys_per_table.into(), 1.0).expect("keys_per_table is validated");
        let retractable_rows = FxHashMap::default();
        Self { settings: settings.clone(), key_distribution, retractable_rows, rng }
    }

    /// Draws a number of insertions in `row_count`.
    pub fn draw_insertions(&mut self, row_count: Bounds) -> Vec<GeneratedRow> {
        (0..row_count.sample(&mut self.rng)).map(|_| self.draw_insertion()).collect()
    }

    /// Draws one write to `table`. A retraction becomes an insertion if there is no row to retract.
    pub fn draw_write(&mut self, table: u32) -> Vec<GeneratedRow> {
        let row_count = self.settings.rows_per_write.sample(&mut self.rng);
        let draw_row = |_| self.draw_retraction(table).unwrap_or_else(|| self.draw_insertion());
        (0..row_count).map(draw_row).collect()
    }

    /// Makes the insertions among `rows`, which were committed to `table`, retractable.
    pub fn remember_committed(&mut self, table: u32, rows: &[GeneratedRow]) {
        let retractable_rows = self.retractable_rows.entry(table).or_default();
        let capacity = MAX_RETRACTABLE_ROWS - retractable_rows.len();
        retractable_rows.extend(rows.iter().filter(|row| row.diff > 0).take(capacity));
    }

    fn draw_insertion(&mut self) -> GeneratedRow {
        let rank = self.key_distribution.sample(&mut self.rng) as u32;
        let key_index = rank.min(self.settings.keys_per_table) - 1;
        GeneratedRow::draw(key_index, self.settings.row_bytes, &mut self.rng)
    }

    fn draw_retraction(&mut self, table: u32) -> Option<GeneratedRow> {
        if !self.rng.random_bool(self.settings.retraction_fraction) {
            return None;
        }
        let rows = self.retractable_rows.get_mut(&table).filter(|rows| !rows.is_empty())?;
        let row = rows.swap_remove(self.rng.random_range(0..rows.len()));
        Some(GeneratedRow { diff: -1, ..row })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generator::create_rng;

    #[test]
    fn retract_only_committed_rows_once() {
        let mut generator = RowGenerator::new(&Transactions::default(), create_rng(1, "test", 0));
        let mut counts = FxHashMap::<(Vec<u8>, Vec<u8>), i64>::default();
        let (mut row_count, mut retraction_count) = (0.0, 0.0);
        for _ in 0..10_000 {
            let rows = generator.draw_write(3);
            for row in encode_rows(&rows).iter() {
                let count = counts.entry((row.key.to_vec(), row.value.to_vec())).or_default();
                *count += row.diff;
                assert!((0..=1).contains(count) && (64..=256).contains(&row.value.len()));
                row_count += 1.0;
                retraction_count += f64::from(row.diff < 0);
            }
            generator.remember_committed(3, &rows);
        }
        assert!((retraction_count / row_count - 0.3f64).abs() < 0.01);
    }
}
