//! Checks that a quantity only rises in real time.

use rayon::slice::ParallelSliceMut;

use crate::operations::Span;

/// A value of a rising quantity that a call reveals or depends on.
#[derive(Clone, Copy, Debug)]
pub struct Sample<'a> {
    pub value: u64,
    pub span: Span<'a>,
}

/// The running maximum of samples, by the time at which each call had ended.
#[derive(Debug, Default)]
pub struct Staircase<'a>(Vec<Sample<'a>>);

impl<'a> Staircase<'a> {
    pub fn new(samples: impl IntoIterator<Item = Sample<'a>>) -> Self {
        let mut samples: Vec<_> = samples.into_iter().collect();
        samples.par_sort_unstable_by_key(|sample| sample.span.end);
        samples.dedup_by(|sample, retained| sample.value <= retained.value);
        samples.shrink_to_fit();
        Self(samples)
    }

    /// Returns the highest sample that ended before `time`.
    pub fn get_highest_before(&self, time: u64) -> Option<Sample<'a>> {
        self.0[..self.0.partition_point(|sample| sample.span.end < time)].last().copied()
    }

    /// Returns a sample above `value` that ended before `time`.
    pub fn find_higher_before(&self, value: u64, time: u64) -> Option<Sample<'a>> {
        self.get_highest_before(time).filter(|sample| sample.value > value)
    }
}
