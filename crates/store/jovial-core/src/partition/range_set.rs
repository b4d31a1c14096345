//! Key ranges of several tables, indexed so that a row is tested in logarithmic time.

use jovial_proto::data::TransactionPart;
use jovial_types::{CollectionId, KeyRange, Row, Rows};

/// Disjoint ranges in order of table and start.
#[derive(Clone, Debug, Default)]
pub struct RangeSet(Vec<(CollectionId, KeyRange)>);

impl FromIterator<(CollectionId, KeyRange)> for RangeSet {
    fn from_iter<I: IntoIterator<Item = (CollectionId, KeyRange)>>(ranges: I) -> Self {
        let mut ranges = Vec::from_iter(ranges);
        ranges.sort_unstable_by(|left, right| {
            (left.0, &left.1.start).cmp(&(right.0, &right.1.start))
        });
        ranges.dedup_by(|(table, next), (kept_table, kept)| {
            let is_merged =
                table == kept_table && kept.end.as_ref().is_none_or(|end| next.start <= *end);
            if is_merged {
                kept.end = kept.end.take().zip(next.end.take()).map(|(end, next)| end.max(next));
            }
            is_merged
        });
        Self(ranges)
    }
}

impl RangeSet {
    /// Returns the ranges that `part` requires to be unchanged.
    pub fn from_preconditions(part: &TransactionPart) -> Self {
        part.preconditions.iter().map(|read| (read.collection, read.range.clone())).collect()
    }

    fn get_ranges(&self, table: CollectionId) -> &[(CollectionId, KeyRange)] {
        let remaining = &self.0[self.0.partition_point(|(other, _)| *other < table)..];
        &remaining[..remaining.partition_point(|(other, _)| *other == table)]
    }

    pub fn iter_ranges(&self, table: CollectionId) -> impl Iterator<Item = &KeyRange> {
        self.get_ranges(table).iter().map(|(_, range)| range)
    }

    pub fn iter_tables(&self) -> impl Iterator<Item = CollectionId> {
        self.0.chunk_by(|left, right| left.0 == right.0).map(|ranges| ranges[0].0)
    }

    pub fn has_table(&self, table: CollectionId) -> bool {
        !self.get_ranges(table).is_empty()
    }

    /// Iterates over those of `rows` that lie in a range of `table`.
    pub fn select_rows<'a>(
        &'a self,
        table: CollectionId,
        rows: &'a Rows,
    ) -> impl Iterator<Item = Row<'a>> {
        let ranges = self.get_ranges(table);
        // Decoding even one row of another table would miss the CPU's cache.
        rows.iter().take(if ranges.is_empty() { 0 } else { usize::MAX }).filter(
            |Row { key, .. }| {
                let index = ranges.partition_point(|(_, range)| *range.start <= **key);
                index > 0 && ranges[index - 1].1.contains(key)
            },
        )
    }

    /// Returns the lowest table in which `part` may write a key of the set. Staged rows count as
    /// every key.
    pub fn find_written_table(&self, part: &TransactionPart) -> Option<CollectionId> {
        let staged = part.staged_writes.iter().map(|(table, _)| *table);
        let inline =
            part.writes.iter().filter(|(id, rows)| self.select_rows(*id, rows).next().is_some());
        staged.filter(|table| self.has_table(*table)).chain(inline.map(|(table, _)| *table)).min()
    }

    pub fn overlaps_range(&self, table: CollectionId, range: &KeyRange) -> bool {
        let ranges = self.get_ranges(table);
        let is_below = |own: &KeyRange| own.end.as_ref().is_some_and(|end| *end <= range.start);
        let first = ranges.get(ranges.partition_point(|(_, own)| is_below(own)));
        first.is_some_and(|(_, own)| own.overlaps(range))
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        let (shorter, longer) =
            if self.0.len() < other.0.len() { (self, other) } else { (other, self) };
        shorter.0.iter().any(|(table, range)| longer.overlaps_range(*table, range))
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn agree_with_a_linear_search() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut draw_range = || {
            let start = random.random_range(0..24u8);
            let end = start + random.random_range(1..4);
            let end = random.random_bool(0.95).then(|| vec![end].into());
            (CollectionId(random.random_range(1..3)), KeyRange { start: vec![start].into(), end })
        };
        for range_count in (0..2000).map(|index| index % 8) {
            let ranges: Vec<_> = (0..range_count).map(|_| draw_range()).collect();
            let set = RangeSet::from_iter(ranges.clone());
            let (table, probe) = draw_range();
            let of_table = || ranges.iter().filter(|(other, _)| *other == table);
            let rows = Rows::from_iter([Row { key: &probe.start, value: b"", diff: 1 }]);
            assert_eq!(
                set.select_rows(table, &rows).next().is_some(),
                of_table().any(|(_, range)| range.contains(&probe.start))
            );
            assert_eq!(
                set.overlaps_range(table, &probe),
                of_table().any(|(_, range)| range.overlaps(&probe))
            );
        }
    }
}
