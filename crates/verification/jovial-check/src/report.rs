//! The result of a check.

use std::fmt;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// A report lists at most this many violations of each promise, and counts all.
const MAX_LISTED_VIOLATIONS: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    SavedAndAtomic,
    ForwardOnly,
    ExactOrRefused,
    Fenced,
    Released,
}

impl fmt::Display for Promise {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::SavedAndAtomic => "saved and atomic",
            Self::ForwardOnly => "forward only",
            Self::ExactOrRefused => "exact or refused",
            Self::Fenced => "fenced",
            Self::Released => "released",
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    pub message: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.promise, self.message)
    }
}

/// How much evidence the history had. A promise without evidence passes trivially.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    pub acknowledged_commits: u64,
    pub acknowledged_appends: u64,
    pub preconditions: u64,
    /// Commits and appends with an unknown outcome.
    pub indeterminate_writes: u64,
    /// Those of `indeterminate_writes` that a read shows to have taken effect.
    pub indeterminate_writes_found: u64,
    /// Key ranges whose rows were compared with the recorded writes.
    pub read_slices: u64,
    /// Those of `read_slices` that overlap too many indeterminate writes for a verdict.
    pub undecidable_read_slices: u64,
    pub frontier_changes: u64,
    /// Intervals in which a hold was provably live, each compared with the revealed sinces.
    pub live_hold_intervals: u64,
    pub revealed_sinces: u64,
    pub elections: u64,
    /// Mutations that were sent after their lease had ended.
    pub calls_after_fence: u64,
    /// Silenced hold owners whose holds a later listing shows to be gone.
    pub released_owners: u64,
    /// Operations that `porcupine-rs` checked too.
    pub linearized_operations: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Calls and observations.
    pub operations_checked: u64,
    pub violation_count: u64,
    /// The first violations found of each promise.
    pub violations: Vec<Violation>,
    pub coverage: Coverage,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let coverage = &self.coverage;
        for (count, name) in [
            (coverage.acknowledged_commits, "acknowledged commits"),
            (coverage.acknowledged_appends, "acknowledged appends"),
            (coverage.preconditions, "preconditions"),
            (coverage.indeterminate_writes, "indeterminate writes"),
            (coverage.indeterminate_writes_found, "indeterminate writes found by reads"),
            (coverage.read_slices, "key ranges read"),
            (coverage.undecidable_read_slices, "key ranges without a verdict"),
            (coverage.frontier_changes, "frontier changes"),
            (coverage.live_hold_intervals, "live hold intervals"),
            (coverage.revealed_sinces, "revealed sinces"),
            (coverage.elections, "elections"),
            (coverage.calls_after_fence, "calls after a fence"),
            (coverage.released_owners, "silent owners released"),
            (coverage.linearized_operations, "operations also checked by porcupine-rs"),
        ] {
            writeln!(formatter, "{count:>12}  {name}")?;
        }
        for violation in &self.violations {
            writeln!(formatter, "violation of {violation}")?;
        }
        let Self { operations_checked, violation_count, .. } = self;
        write!(formatter, "{operations_checked} operations checked, {violation_count} violations")
    }
}

/// Collects a report from parallel checks.
#[derive(Default)]
pub(crate) struct Findings(Mutex<Report>);

impl Findings {
    pub fn add_violation(&self, promise: Promise, message: fmt::Arguments<'_>) {
        let mut report = self.0.lock();
        report.violation_count += 1;
        let listed = report.violations.iter().filter(|violation| violation.promise == promise);
        if listed.count() < MAX_LISTED_VIOLATIONS {
            report.violations.push(Violation { promise, message: message.to_string() });
        }
    }

    pub fn update_coverage(&self, update: impl FnOnce(&mut Coverage)) {
        update(&mut self.0.lock().coverage);
    }

    pub fn into_report(self, operations_checked: u64) -> Report {
        let mut report = self.0.into_inner();
        report.violations.sort();
        Report { operations_checked, ..report }
    }
}

/// Adds a violation of `Promise::$promise` with a formatted message.
macro_rules! report_violation {
    ($findings:expr, $promise:ident, $($message:tt)*) => {
        $findings.add_violation($crate::Promise::$promise, format_args!($($message)*))
    };
}
pub(crate) use report_violation;
