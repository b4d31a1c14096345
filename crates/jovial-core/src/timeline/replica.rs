//! One replica of the timeline.

use jovial_types::Timestamp;

use super::{ExchangeReply, ExchangeRequest, TimelineConfig};
use crate::Now;

/// It answers nothing until it has a configuration that was read after this process started.
#[derive(Debug, Default)]
pub(crate) struct TimelineReplica {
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

    /// Returns `None` if the replica does not serve the request's generation.
    pub fn handle_request(&mut self, now: Now, request: ExchangeRequest) -> Option<ExchangeReply> {
        if !self.is_started || request.generation != self.generation {
            return None;
        }
        self.ceiling = self.ceiling.max(request.ceiling);
        if request.is_seal {
            self.is_sealed = true;
        } else if self.is_sealed {
            return None;
        } else {
            self.value = self.value.max(request.value.min(self.ceiling.previous()));
        }
        Some(ExchangeReply {
            generation: self.generation,
            exchange: request.exchange,
            value: self.value,
            estimate: (self.estimate > self.value).then_some(self.estimate),
            ceiling: self.ceiling,
            wall: now.wall,
        })
    }
}
