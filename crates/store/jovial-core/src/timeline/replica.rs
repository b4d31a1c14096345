//! One replica of the timeline.

use jovial_types::Timestamp;

use super::{Report, TimelineConfig};
use crate::Now;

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
}

impl TimelineReplica {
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
            self.estimate = config.ceiling.previous();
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
