//! The latest events of a state machine, which are replicated as part of it.

use std::collections::VecDeque;

use jovial_proto::control::{Event, EventKind};
use jovial_types::Timestamp;
use serde::{Deserialize, Serialize};

use super::{StoredVersion, skip_counter};

/// The number of events kept. Older ones are discarded.
const MAX_EVENTS: usize = 10_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct EventLog(VecDeque<Event>);

impl EventLog {
    pub fn record_event(
        &mut self,
        timestamp: Timestamp,
        kind: EventKind,
        principal: Option<&str>,
        message: String,
    ) {
        let sequence = self.0.back().map_or(1, |event| event.sequence + 1);
        if self.0.len() == MAX_EVENTS {
            self.0.pop_front();
        }
        let principal = principal.map(str::to_owned);
        self.0.push_back(Event { sequence, timestamp, kind, principal, message });
    }

    /// Renumbers the latest event, which reports a recovery, above the events of lost entries.
    pub fn skip_lost_sequences(&mut self, version: StoredVersion) {
        if let Some(event) = self.0.back_mut().filter(|_| version >= StoredVersion::V3) {
            event.sequence = skip_counter(event.sequence, event.timestamp);
        }
    }

    /// Returns the latest `limit` events with a sequence number above `after`, oldest first.
    pub fn list_events(&self, after: u64, limit: u32) -> Vec<Event> {
        let start = self.0.partition_point(|event| event.sequence <= after);
        self.0.range(start.max(self.0.len().saturating_sub(limit as usize))..).cloned().collect()
    }
}
