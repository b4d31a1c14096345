//! What a leader knows of one follower, and what it may send to it next.

use std::collections::VecDeque;

use super::durable::Trust;
use super::message::Identity;
use super::timing::{FAILURE_TICKS, SNAPSHOT_INSTALL_TICKS, SNAPSHOT_RETRY_TICKS};

/// Unacknowledged appends to a lagging follower, at first. Each is full, and they must not crowd out
/// other groups, so the window grows only while the follower answers each heartbeat before the next.
const CATCH_UP_WINDOW: usize = 4;
const MAX_CATCH_UP_WINDOW: usize = 16;
/// Unacknowledged appends to a follower that keeps up.
const REPLICATION_WINDOW: usize = 64;

#[derive(Debug, PartialEq, Eq)]
enum Mode {
    /// The end of the matching entries is unknown, so one append at a time searches for it.
    Probe { is_paused: bool },
    /// Appends are pipelined. Holds the last index of each unacknowledged one.
    Replicate { in_flight: VecDeque<u64> },
    /// A snapshot of at least entry `index` is on its way. Once its transfer has ended, probing
    /// resumes after `remaining_ticks`.
    Snapshot { index: u64, remaining_ticks: Option<u32> },
}

pub struct Progress {
    /// The follower has synced the leader's entries up to this index.
    matched: u64,
    /// The first entry of the next append. Above `matched`.
    next: u64,
    mode: Mode,
    window: usize,
    catch_up_window: usize,
    /// The next append is sent even without entries, to find out whether the follower lacks some.
    needs_append: bool,
    /// An append may have been lost, so the next heartbeat response should trigger another.
    needs_probe: bool,
    /// From its latest response in this term.
    pub identity: Option<Identity>,
    pub silent_ticks: u32,
    pub is_corrupt: bool,
    /// The latest heartbeat that it answered.
    pub acknowledged_sequence: u64,
    /// An entry that was appended after this incarnation was first heard, while it is recovering.
    pub rejoin_index: Option<u64>,
}

impl Progress {
    /// Returns the progress of a follower that is presumed to have the entries up to `last_index`.
    pub fn new(last_index: u64) -> Self {
        Self {
            matched: 0,
            next: last_index + 1,
            mode: Mode::Probe { is_paused: false },
            window: CATCH_UP_WINDOW,
            catch_up_window: CATCH_UP_WINDOW,
            needs_append: true,
            needs_probe: false,
            identity: None,
            silent_ticks: 0,
            is_corrupt: false,
            acknowledged_sequence: 0,
            rejoin_index: None,
        }
    }

    pub fn matched(&self) -> u64 {
        self.matched
    }

    pub fn is_active(&self) -> bool {
        self.silent_ticks < FAILURE_TICKS
    }

    pub fn is_trusted(&self) -> bool {
        self.identity.is_some_and(|identity| identity.trust == Trust::Trusted)
    }

    /// Returns the first index of the append that is due, for a log that ends at `last_index`.
    pub fn get_due_index(&self, last_index: u64) -> Option<u64> {
        let is_paused = match &self.mode {
            Mode::Probe { is_paused } => *is_paused,
            Mode::Replicate { in_flight } => in_flight.len() >= self.window,
            Mode::Snapshot { .. } => true,
        };
        (!is_paused && (self.next <= last_index || self.needs_append)).then_some(self.next)
    }

    /// Records an append of `entry_count` entries from `get_due_index`.
    pub fn record_append(&mut self, entry_count: u64) {
        self.needs_append = false;
        match &mut self.mode {
            Mode::Probe { is_paused } => *is_paused = entry_count > 0,
            Mode::Replicate { in_flight } if entry_count > 0 => {
                self.next += entry_count;
                in_flight.push_back(self.next - 1);
            }
            _ => {}
        }
    }

    pub fn record_acknowledgement(&mut self, index: u64) {
        if index <= self.matched {
            return;
        }
        self.matched = index;
        self.next = self.next.max(index + 1);
        match &mut self.mode {
            Mode::Probe { .. } => {
                (self.mode, self.next) = (Mode::Replicate { in_flight: VecDeque::new() }, index + 1)
            }
            Mode::Replicate { in_flight } => {
                while in_flight.pop_front_if(|it| *it <= index).is_some() {}
            }
            Mode::Snapshot { index: snapshot_index, .. } if index >= *snapshot_index => {
                self.probe_from(index + 1)
            }
            Mode::Snapshot { .. } => {}
        }
    }

    /// Handles the rejection of the append after entry `previous_index`. No entry after `hint_index` matches.
    pub fn record_rejection(&mut self, previous_index: u64, hint_index: u64) {
        self.window = CATCH_UP_WINDOW;
        match self.mode {
            Mode::Replicate { .. } if previous_index > self.matched => self.probe_from(0),
            Mode::Probe { .. }
                if previous_index + 1 == self.next && previous_index > self.matched =>
            {
                self.probe_from(previous_index.min(hint_index + 1))
            }
            // The rejection is outdated.
            _ => {}
        }
    }

    fn probe_from(&mut self, index: u64) {
        self.next = index.max(self.matched + 1);
        (self.mode, self.needs_append) = (Mode::Probe { is_paused: false }, true);
    }

    /// Sets the window by the follower's lag. `is_prompt` says that it answered the previous heartbeat.
    pub fn prepare_heartbeat(&mut self, last_index: u64, is_close: bool, is_prompt: bool) {
        self.needs_probe = self.matched < last_index;
        let window = if is_prompt && !is_close {
            self.catch_up_window + 1
        } else {
            self.catch_up_window / 2
        };
        self.catch_up_window = window.clamp(CATCH_UP_WINDOW, MAX_CATCH_UP_WINDOW);
        self.window = if is_close { REPLICATION_WINDOW } else { self.catch_up_window };
    }

    pub fn record_heartbeat_response(&mut self, sequence: u64, last_index: u64) {
        self.acknowledged_sequence = self.acknowledged_sequence.max(sequence);
        if std::mem::take(&mut self.needs_probe) && self.matched < last_index {
            self.needs_append = true;
            match &mut self.mode {
                Mode::Probe { is_paused } => *is_paused = false,
                Mode::Replicate { in_flight } => {
                    in_flight.drain(..(in_flight.len() + 1).saturating_sub(self.window).min(1));
                }
                Mode::Snapshot { .. } => {}
            }
        }
    }

    pub fn start_snapshot(&mut self, index: u64) {
        self.mode = Mode::Snapshot { index, remaining_ticks: None };
    }

    pub fn record_snapshot_sent(&mut self, is_delivered: bool) {
        if let Mode::Snapshot { index, remaining_ticks } = &mut self.mode {
            (*index, *remaining_ticks) = match is_delivered {
                true => (*index, Some(SNAPSHOT_INSTALL_TICKS)),
                false => (0, Some(SNAPSHOT_RETRY_TICKS)),
            };
        }
    }

    pub fn tick(&mut self) {
        self.silent_ticks = self.silent_ticks.saturating_add(1);
        match &mut self.mode {
            &mut Mode::Snapshot { index, remaining_ticks: Some(0) } => {
                // The probe waits for a heartbeat response, so a node that is down gets no transfer.
                self.probe_from(index + 1);
                self.mode = Mode::Probe { is_paused: true };
            }
            Mode::Snapshot { remaining_ticks: Some(ticks), .. } => *ticks -= 1,
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn probe_backward_and_then_pipeline() {
        let mut progress = Progress::new(9);
        progress.record_append(1);
        assert_eq!(progress.get_due_index(10), None);
        progress.record_rejection(7, 2);
        assert_eq!(progress.get_due_index(10), None, "the rejection is of another append");
        progress.record_rejection(9, 4);
        assert_eq!(progress.get_due_index(10), Some(5));
        progress.record_append(2);
        progress.record_acknowledgement(6);
        progress.record_append(2);
        assert_eq!(progress.get_due_index(10), Some(9));
        progress.record_rejection(8, 6);
        assert_eq!(progress.get_due_index(10), Some(7));
    }

    #[test]
    fn resume_after_snapshot() {
        let mut progress = Progress::new(0);
        progress.start_snapshot(50);
        progress.record_acknowledgement(3);
        assert_eq!(progress.get_due_index(60), None);
        progress.record_acknowledgement(55);
        assert_eq!(progress.get_due_index(60), Some(56));
    }
}
