//! Searches for the highest transaction load that a store sustains.

use std::fmt;

use serde::Serialize;

use crate::report::{Report, format_number};

/// The share of the offered load that a sustained run must acknowledge.
const MIN_GOODPUT_FRACTION: f64 = 0.98;

/// One run of a search.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Trial {
    pub target_table_writes_per_sec: f64,
    pub table_writes_per_sec: f64,
    pub commit_to_visible_p99_ms: Option<f64>,
    pub store_cpu_cores: f64,
    pub is_sustained: bool,
}

impl Trial {
    /// Judges a run. It is sustained if nothing failed and its p99 is under `max_p99_ms`.
    pub fn new(report: &Report, max_p99_ms: f64) -> Self {
        let p99 = report.commit_to_visible_ms.p99;
        Self {
            target_table_writes_per_sec: report.workload.transactions.table_writes_per_sec,
            table_writes_per_sec: report.table_writes_per_sec,
            commit_to_visible_p99_ms: p99,
            store_cpu_cores: report.store_cpu_cores,
            is_sustained: p99.is_some_and(|p99| p99 < max_p99_ms)
                && report.failed_operations == 0
                && report.false_expirations == 0
                && report.table_writes_per_sec
                    >= MIN_GOODPUT_FRACTION * report.offered_table_writes_per_sec,
        }
    }
}

impl fmt::Display for Trial {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} table writes/s: {}; acknowledged {:.0}/s, p99 {} ms, {:.1} store cores",
            self.target_table_writes_per_sec,
            if self.is_sustained { "sustained" } else { "NOT sustained" },
            self.table_writes_per_sec,
            format_number(self.commit_to_visible_p99_ms),
            self.store_cpu_cores,
        )
    }
}

/// Doubles or halves the load until the peak is bracketed, and then bisects.
#[derive(Clone, Debug)]
pub struct PeakSearch {
    initial_rate: f64,
    /// The search ends when the lowest failed rate is within this fraction of the peak.
    precision: f64,
    highest_sustained: Option<f64>,
    lowest_failed: Option<f64>,
}

impl PeakSearch {
    pub fn new(initial_rate: f64, precision: f64) -> Self {
        Self { initial_rate, precision, highest_sustained: None, lowest_failed: None }
    }

    /// Returns the table writes per second to try next, or `None` at the end. The search gives up
    /// at 1/16 of the initial rate.
    pub fn choose_rate(&self) -> Option<f64> {
        match (self.highest_sustained, self.lowest_failed) {
            (None, None) => Some(self.initial_rate),
            (Some(low), None) => Some(low * 2.0),
            (None, Some(high)) => (high > self.initial_rate / 16.0).then_some(high / 2.0),
            (Some(low), Some(high)) => {
                (high > low * (1.0 + self.precision)).then(|| (low * high).sqrt())
            }
        }
    }

    /// Records the result of the rate that [`PeakSearch::choose_rate`] returned.
    pub fn record_result(&mut self, rate: f64, is_sustained: bool) {
        *if is_sustained { &mut self.highest_sustained } else { &mut self.lowest_failed } =
            Some(rate);
    }

    /// Returns the highest sustained rate so far.
    pub fn get_peak(&self) -> Option<f64> {
        self.highest_sustained
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn search_capacity(capacity: f64) -> Option<f64> {
        let mut search = PeakSearch::new(8000.0, 0.1);
        while let Some(rate) = search.choose_rate() {
            search.record_result(rate, rate <= capacity);
        }
        search.get_peak()
    }

    #[test]
    fn find_peak_within_precision() {
        for capacity in [900.0, 8000.0, 250_000.0] {
            assert!((capacity / 1.1..=capacity).contains(&search_capacity(capacity).unwrap()));
        }
        assert_eq!(search_capacity(1.0), None);
    }
}
