//! One replica of the timeline.

use std::time::Duration;

use jovial_types::Timestamp;

use super::{Report, TimelineConfig};
use crate::{Monotonic, Now};

/// How far a new [`ValueBound`] is above the value that needed it, and so the interval between its changes.
const BOUND_MARGIN: Duration = Duration::from_millis(250);

/// A bound on a replica's values, which the driver keeps in memory that outlives the process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ValueBound {
    pub timestamp: Timestamp,
    /// It also covers the values of all earlier processes of the node. The driver clears this whenever
    /// one may have run without updating the bound, such as before a reboot.
    pub is_complete: bool,
}

impl ValueBound {
    /// The bound of a node that has never been a replica in its cluster.
    pub const UNUSED: Self = Self { timestamp: Timestamp::MIN, is_complete: true };

    pub(super) fn cover_value(self, value: Timestamp, is_exact: bool) -> Self {
        let timestamp = if value > self.timestamp { value + BOUND_MARGIN } else { self.timestamp };
        Self { timestamp, is_complete: self.is_complete || is_exact }
    }
}

/// It reports nothing until it has a configuration that was read after this process started.
#[derive(Debug, Default)]
pub(super) struct TimelineReplica {
    is_started: bool,
    generation: u64,
    is_sealed: bool,
    value: Timestamp,
    /// At or above every value that an earlier process accepted in `generation`.
    estimate: Timestamp,
    ceiling: Timestamp,
    /// A complete bound of the earlier processes, and when the clocks have passed it if they are correct.
    earlier_bound: Option<(Timestamp, Monotonic)>,
}

impl TimelineReplica {
    pub fn restore_bound(&mut self, now: Monotonic, bound: ValueBound) {
        assert!(!self.is_started, "the replica has started without its bound: bound={bound:?}");
        self.earlier_bound = bound.is_complete.then_some((bound.timestamp, now + BOUND_MARGIN));
    }

    /// Takes an estimate from a complete bound as the value, once that adds nothing to the timeline's lead.
    pub fn adopt_estimate(&mut self, now: Monotonic) {
        if self.earlier_bound.is_some_and(|(_, due_at)| now >= due_at) {
            self.value = self.value.max(self.estimate);
        }
    }

    pub fn is_started(&self) -> bool {
        self.is_started
    }

    pub fn value(&self) -> Timestamp {
        self.value
    }

    /// Returns whether the replica cannot give exact answers yet.
    pub fn has_estimate(&self) -> bool {
        !self.is_started || self.estimate > self.value
    }

    /// Starts the replica. `config` must come from a linearizable read that this process began.
    pub fn start(&mut self, config: &TimelineConfig) {
        if !self.is_started {
            self.is_started = true;
            self.apply_config(config);
            let bound = self.earlier_bound.map_or(Timestamp::MAX, |(bound, _)| bound);
            self.estimate = config.ceiling.previous().min(bound);
        }
    }

    /// Applies a committed configuration, which may be out of date.
    pub fn apply_config(&mut self, config: &TimelineConfig) {
        if !self.is_started {
            return;
        }
        if config.generation > self.generation {
            // The generation began after this process did, so no earlier one served it.
            self.generation = config.generation;
            self.is_sealed = false;
            self.value = config.initial;
            self.estimate = Timestamp::MIN;
        }
        self.is_sealed |= config.generation == self.generation && config.is_sealing;
        self.ceiling = self.ceiling.max(config.ceiling);
    }

    /// Raises the value toward `value`, unless the replica is sealed or serves another generation.
    pub fn accept_value(&mut self, generation: u64, value: Timestamp, ceiling: Timestamp) {
        if self.is_serving(generation) {
            self.ceiling = self.ceiling.max(ceiling);
            self.value = self.value.max(value.min(self.ceiling.previous()));
        }
    }

    /// Returns the value, if it is at or above everything that this node has accepted in `generation`.
    pub fn get_exact_value(&self, generation: u64) -> Option<Timestamp> {
        (self.is_serving(generation) && !self.has_estimate()).then_some(self.value)
    }

    fn is_serving(&self, generation: u64) -> bool {
        self.is_started && generation == self.generation && !self.is_sealed
    }

    /// Returns a report with no batches, unless the replica is sealed.
    pub fn build_report(&self, now: Now) -> Option<Report> {
        self.is_serving(self.generation).then(|| self.describe_state(now))
    }

    /// Freezes the value of `generation`, and returns it.
    pub fn seal(&mut self, now: Now, generation: u64) -> Option<Report> {
        (self.is_started && generation == self.generation).then(|| {
            self.is_sealed = true;
            self.describe_state(now)
        })
    }

    fn describe_state(&self, now: Now) -> Report {
        Report {
            generation: self.generation,
            value: self.value,
            estimate: (self.estimate > self.value).then_some(self.estimate),
            wall: now.wall,
            batches: Vec::new(),
        }
    }
}
