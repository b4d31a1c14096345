//! Every read of one collection equals the sum of the writes at or below its timestamp.
//!
//! Replays writes and reads in timestamp order. Where a read differs from the acknowledged writes,
//! the difference must be a subset of the indeterminate ones.

use std::collections::{BTreeMap, BTreeSet};

use super::subset_sum::{MAX_EXHAUSTIVE_TERMS, find_subset};
use crate::history::{KeyRange, Row, Slice};
use crate::operations::Span;
use crate::report::{Findings, report_violation};

/// The search for the write behind a wrong read is linear, so it runs this often per collection.
const MAX_DIAGNOSES: usize = 3;

/// The rows that one call writes to one collection at one timestamp.
#[derive(Clone, Copy)]
pub struct Batch<'a> {
    /// For an indeterminate call, the lowest timestamp that it can have.
    pub timestamp: u64,
    pub rows: &'a [Row],
    pub span: Span<'a>,
    pub operation_index: usize,
}

impl Batch<'_> {
    fn get_digest(&self, range: KeyRange) -> u64 {
        let rows = self.rows.iter().filter(|row| range.contains(row.key));
        rows.fold(0, |sum, row| sum.wrapping_add(row.get_digest()))
    }
}

#[derive(Clone, Copy)]
pub struct Read<'a> {
    pub timestamp: u64,
    pub slice: &'a Slice,
    pub span: Span<'a>,
}

/// What reads show about an indeterminate write.
#[derive(Clone, Copy, Default)]
pub struct Observation<'a> {
    /// The read with the highest timestamp that lacks it.
    pub absent: Option<Read<'a>>,
    /// The read with the lowest timestamp that has it.
    pub present: Option<Read<'a>>,
}

/// The writes and reads of one collection. Call `sort` before using them.
#[derive(Default)]
pub struct Contents<'a> {
    pub committed: Vec<Batch<'a>>,
    pub indeterminate: Vec<Batch<'a>>,
    /// Writes that the store reported to have had no effect.
    pub refused: Vec<Batch<'a>>,
    pub reads: Vec<Read<'a>>,
}

impl<'a> Contents<'a> {
    pub fn sort(&mut self) {
        self.committed.sort_by_key(|batch| batch.timestamp);
        self.indeterminate.sort_by_key(|batch| batch.timestamp);
        self.reads.sort_by_key(|read| read.timestamp);
    }

    /// Checks each read. Returns the observation of each indeterminate batch, by operation index.
    pub fn check_reads(&self, findings: &Findings) -> Vec<(usize, Observation<'a>)> {
        let mut replay = Replay::new(self);
        let (mut undecidable_count, mut wrong_count) = (0, 0);
        for read in &self.reads {
            replay.advance_to(read.timestamp);
            match replay.explain_read(read) {
                Verdict::Exact => {}
                Verdict::Undecidable => undecidable_count += 1,
                Verdict::Wrong { difference } => {
                    self.report_wrong_read(read, difference, wrong_count < MAX_DIAGNOSES, findings);
                    wrong_count += 1;
                }
            }
        }
        findings.update_coverage(|coverage| {
            coverage.read_slices += self.reads.len() as u64;
            coverage.undecidable_read_slices += undecidable_count;
        });
        self.indeterminate
            .iter()
            .map(|batch| batch.operation_index)
            .zip(replay.observations)
            .collect()
    }

    /// Reports `read`, whose digest is `difference` above the expected one.
    fn report_wrong_read(
        &self,
        Read { timestamp, slice, span }: &Read<'_>,
        difference: u64,
        should_diagnose: bool,
        findings: &Findings,
    ) {
        let Slice { collection, range, row_count, .. } = slice;
        let read = format_args!(
            "read {span} of collection={collection}, keys={}..={} at {timestamp} ({row_count} rows)",
            range.first, range.last
        );
        let find_batch = |batches: &[Batch<'a>], digest| {
            let mut batches = batches.iter().take_while(|_| should_diagnose);
            batches.find(|batch| batch.get_digest(*range) == digest).copied()
        };
        let mut other_writes = [&self.committed, &self.indeterminate, &self.refused].into_iter();
        if let Some(Batch { span, timestamp, .. }) =
            find_batch(&self.committed, difference.wrapping_neg())
        {
            report_violation!(findings, SavedAndAtomic, "{read} lacks write {span} at {timestamp}");
        } else if let Some(batch) = other_writes.find_map(|batches| find_batch(batches, difference))
        {
            report_violation!(
                findings,
                ExactOrRefused,
                "{read} has write {}, which is refused, later or duplicated",
                batch.span
            );
        } else {
            report_violation!(findings, ExactOrRefused, "{read} differs from the recorded writes");
        }
    }
}

enum Verdict {
    Exact,
    Undecidable,
    Wrong { difference: u64 },
}

struct Replay<'a, 'b> {
    contents: &'b Contents<'a>,
    digests: DigestTree,
    committed_count: usize,
    indeterminate_count: usize,
    /// The (key, batch index) of the indeterminate rows that may appear in the next read.
    candidates: BTreeSet<(u64, usize)>,
    observations: Vec<Observation<'a>>,
}

impl<'a, 'b> Replay<'a, 'b> {
    fn new(contents: &'b Contents<'a>) -> Self {
        let batches = contents.committed.iter().chain(&contents.indeterminate);
        Self {
            contents,
            digests: DigestTree::new(batches.flat_map(|batch| batch.rows).map(|row| row.key)),
            committed_count: 0,
            indeterminate_count: 0,
            candidates: BTreeSet::new(),
            observations: vec![Observation::default(); contents.indeterminate.len()],
        }
    }

    fn advance_to(&mut self, timestamp: u64) {
        let is_due = |batch: &&Batch<'_>| batch.timestamp <= timestamp;
        while let Some(batch) = self.contents.committed.get(self.committed_count).filter(is_due) {
            batch.rows.iter().for_each(|row| self.digests.add_row(row));
            self.committed_count += 1;
        }
        while let Some(batch) =
            self.contents.indeterminate.get(self.indeterminate_count).filter(is_due)
        {
            self.candidates
                .extend(batch.rows.iter().map(|row| (row.key, self.indeterminate_count)));
            self.indeterminate_count += 1;
        }
    }

    fn explain_read(&mut self, read: &Read<'a>) -> Verdict {
        let range = read.slice.range;
        let difference = read.slice.digest.wrapping_sub(self.digests.sum_range(range));
        let mut candidates = self.list_candidates(range);
        // A write that an earlier read lacked was probably aborted, and more so an old one.
        candidates.sort_by_key(|(index, _)| (self.observations[*index].absent.is_some(), !*index));
        let terms: Vec<_> = candidates.iter().map(|(_, digest)| *digest).collect();
        let Some(subset) = find_subset(&terms, difference) else {
            let is_exhaustive = terms.len() <= MAX_EXHAUSTIVE_TERMS;
            return if is_exhaustive {
                Verdict::Wrong { difference }
            } else {
                Verdict::Undecidable
            };
        };
        for (term_index, (index, _)) in candidates.into_iter().enumerate() {
            if subset.binary_search(&term_index).is_err() {
                self.observations[index].absent = Some(*read);
                continue;
            }
            self.observations[index].present = Some(*read);
            for row in self.contents.indeterminate[index].rows {
                self.digests.add_row(row);
                self.candidates.remove(&(row.key, index));
            }
        }
        Verdict::Exact
    }

    /// Returns the (batch index, digest) of the candidates that would change `range`.
    fn list_candidates(&self, range: KeyRange) -> Vec<(usize, u64)> {
        let mut digests = BTreeMap::new();
        let rows = self.candidates.range((range.first, 0)..);
        for &(_, index) in rows.take_while(|(key, _)| *key <= range.last) {
            let batch = &self.contents.indeterminate[index];
            digests.entry(index).or_insert_with(|| batch.get_digest(range));
        }
        digests.into_iter().filter(|(_, digest)| *digest != 0).collect()
    }
}

/// A Fenwick tree of row digests, over a fixed set of keys.
struct DigestTree {
    keys: Vec<u64>,
    sums: Vec<u64>,
}

impl DigestTree {
    fn new(keys: impl Iterator<Item = u64>) -> Self {
        let mut keys: Vec<_> = keys.collect();
        keys.sort_unstable();
        keys.dedup();
        Self { sums: vec![0; keys.len()], keys }
    }

    fn add_row(&mut self, row: &Row) {
        let mut index = self.keys.partition_point(|key| *key < row.key);
        while let Some(sum) = self.sums.get_mut(index) {
            *sum = sum.wrapping_add(row.get_digest());
            index |= index + 1;
        }
    }

    fn sum_range(&self, range: KeyRange) -> u64 {
        let end = self.keys.partition_point(|key| *key <= range.last);
        let start = self.keys[..end].partition_point(|key| *key < range.first);
        self.sum_prefix(end).wrapping_sub(self.sum_prefix(start))
    }

    fn sum_prefix(&self, mut key_count: usize) -> u64 {
        let mut sum = 0u64;
        while key_count > 0 {
            sum = sum.wrapping_add(self.sums[key_count - 1]);
            key_count &= key_count - 1;
        }
        sum
    }
}
