//! What a leader knows of one follower, and what it may send to it next.

use std::collections::VecDeque;

use bytes::Bytes;

use super::durable::{Entry, EntryKind, Trust};
use super::message::{Identity, Notice};
use super::timing::{MAX_TIMEOUT_TICKS, SNAPSHOT_INSTALL_TICKS, SNAPSHOT_RETRY_TICKS};

/// The size at which the entries for one follower are split into several appends.
pub const MAX_APPEND_BYTES: usize = 128 << 10;
/// The unacknowledged entries of a lagging follower, at first. They must not crowd out other groups,
/// so the window grows only while the follower answers each heartbeat before the next.
const CATCH_UP_WINDOW_BYTES: usize = 4 * MAX_APPEND_BYTES;
const MAX_CATCH_UP_WINDOW_BYTES: usize = 16 * MAX_APPEND_BYTES;
/// The same for a follower that keeps up. A limit on the number of appends would instead make small
/// entries wait on a long round trip.
const REPLICATION_WINDOW_BYTES: usize = 64 * MAX_APPEND_BYTES;

#[derive(Debug, PartialEq, Eq)]
enum Mode {
    /// The end of the matching entries is unknown, so one append at a time searches for it.
    /// A repeated one has no entries, since the first may only be waiting for its link.
    Probe { is_paused: bool, is_repeated: bool },
    /// Appends are pipelined. Holds the last index and size of each unacknowledged one, and their total.
    Replicate { in_flight: VecDeque<(u64, usize)>, in_flight_bytes: usize },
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
    window_bytes: usize,
    catch_up_window_bytes: usize,
    /// The next append is sent even without entries, to find out whether the follower lacks some.
    needs_append: bool,
    /// An append may have been lost, so the next heartbeat response should trigger another.
    needs_probe: bool,
    /// The latest notice that it was sent.
    sent_notice: Notice,
    /// It has not acknowledged a committed entry, so its sync may be too slow to wait for.
    needs_commit: bool,
    /// From its latest response in this term.
    pub identity: Option<Identity>,
    pub silent_ticks: u32,
    /// Above 0 while its appends wait long for its link.
    pub congested_ticks: u32,
    pub is_corrupt: bool,
    /// The other members are an intact quorum.
    pub is_optional: bool,
    /// Its disk is full and it is optional, so it is sent no entry with rows.
    are_rows_withheld: bool,
    /// The first such entry that it lacks.
    withheld_index: Option<u64>,
    /// The delivered and pending snapshots since it was last close, or two consecutive transfers failed.
    snapshot_count: u32,
    has_last_transfer_failed: bool,
    /// What it has acknowledged by now if it keeps up, given its distance.
    pub expected_index: u64,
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
            mode: Mode::Probe { is_paused: false, is_repeated: false },
            window_bytes: CATCH_UP_WINDOW_BYTES,
            catch_up_window_bytes: CATCH_UP_WINDOW_BYTES,
            needs_append: true,
            needs_probe: false,
            sent_notice: Notice::default(),
            needs_commit: false,
            identity: None,
            silent_ticks: 0,
            congested_ticks: 0,
            is_corrupt: false,
            is_optional: false,
            are_rows_withheld: false,
            withheld_index: None,
            snapshot_count: 0,
            has_last_transfer_failed: false,
            expected_index: last_index,
            acknowledged_sequence: 0,
            rejoin_index: None,
        }
    }

    pub fn matched(&self) -> u64 {
        self.matched
    }

    pub fn is_active(&self) -> bool {
        self.silent_ticks < MAX_TIMEOUT_TICKS
    }

    pub fn is_trusted(&self) -> bool {
        self.identity.is_some_and(|identity| identity.trust == Trust::Trusted)
    }

    pub fn is_close(&self) -> bool {
        self.matched >= self.expected_index
    }

    pub fn set_rows_withheld(&mut self, are_rows_withheld: bool) {
        self.are_rows_withheld = are_rows_withheld;
        self.withheld_index.take_if(|_| !are_rows_withheld);
    }

    /// Removes from `entries`, which start at `get_due_index`, those that a follower with a full disk is not sent.
    pub fn withhold_entries(&mut self, entries: &mut Vec<Entry>, adds_rows: fn(&Bytes) -> bool) {
        // The follower may have the entries of a probe already.
        let is_probe = matches!(self.mode, Mode::Probe { .. }) && self.next > self.matched + 1;
        let has_rows = |entry: &Entry| entry.kind == EntryKind::Command && adds_rows(&entry.data);
        if self.are_rows_withheld
            && !is_probe
            && let Some(offset) = entries.iter().position(has_rows)
        {
            self.withheld_index = Some(entries[offset].index);
            entries.truncate(offset);
        }
    }

    /// Returns whether it has every entry before a withheld one, and a snapshot at `index` would pass that.
    pub fn can_skip_withheld_entry(&self, index: u64) -> bool {
        self.withheld_index.is_some_and(|it| it == self.matched + 1 && it <= index)
    }

    /// Returns whether the writes have overtaken it during a snapshot, so that it needed another.
    pub fn has_repeated_snapshots(&self) -> bool {
        // A replica is silent while it installs one.
        self.snapshot_count > 1 && (self.is_active() || matches!(self.mode, Mode::Snapshot { .. }))
    }

    pub fn is_window_full(&self) -> bool {
        self.withheld_index == Some(self.next)
            || matches!(self.mode, Mode::Probe { is_repeated: true, .. })
            || matches!(self.mode, Mode::Replicate { in_flight_bytes, .. } if in_flight_bytes >= self.window_bytes)
    }

    /// Returns the first index of the append that is due, for a log that ends at `last_index`.
    /// That append must be empty if the window is full.
    pub fn get_due_index(&self, last_index: u64) -> Option<u64> {
        let is_paused =
            matches!(self.mode, Mode::Probe { is_paused: true, .. } | Mode::Snapshot { .. });
        let has_entries = self.next <= last_index && !self.is_window_full();
        (!is_paused && (has_entries || self.needs_append)).then_some(self.next)
    }

    /// Records an append of `entry_count` entries from `get_due_index`.
    pub fn record_append(&mut self, entry_count: u64, byte_count: usize, notice: Notice) {
        (self.needs_append, self.needs_commit, self.sent_notice) = (false, false, notice);
        match &mut self.mode {
            Mode::Probe { is_paused, .. } => *is_paused = entry_count > 0,
            Mode::Replicate { in_flight, in_flight_bytes } if entry_count > 0 => {
                self.next += entry_count;
                *in_flight_bytes += byte_count;
                in_flight.push_back((self.next - 1, byte_count));
            }
            _ => {}
        }
    }

    /// Returns whether `notice` lets the follower commit more of what it was sent, and if so records it as sent.
    ///
    /// `self_commit_from` is the entry that it must have applied to commit on its own sync, or `None` if it cannot.
    pub fn take_notice(&mut self, notice: Notice, self_commit_from: Option<u64>) -> bool {
        let is_self_committing = self_commit_from
            .is_some_and(|index| self.sent_notice.commit >= index)
            && !std::mem::take(&mut self.needs_commit);
        let get_reach = |notice: Notice| {
            notice.commit.max(if is_self_committing { notice.synced } else { 0 }).min(self.next - 1)
        };
        let is_due = matches!(self.mode, Mode::Replicate { .. })
            && get_reach(notice) > get_reach(self.sent_notice);
        if is_due {
            self.sent_notice = notice;
        }
        is_due
    }

    pub fn record_acknowledgement(&mut self, index: u64) {
        let answers_empty_probe =
            matches!(self.mode, Mode::Probe { is_repeated: true, .. }) && index + 1 == self.next;
        if index <= self.matched && !answers_empty_probe {
            return;
        }
        (self.matched, self.needs_probe) = (index, false);
        self.next = self.next.max(index + 1);
        match &mut self.mode {
            Mode::Probe { .. } => {
                self.mode = Mode::Replicate { in_flight: VecDeque::new(), in_flight_bytes: 0 };
                self.next = index + 1;
            }
            Mode::Replicate { in_flight, in_flight_bytes } => {
                while let Some((_, byte_count)) = in_flight.pop_front_if(|append| append.0 <= index)
                {
                    *in_flight_bytes -= byte_count;
                }
            }
            Mode::Snapshot { index: snapshot_index, .. } if index >= *snapshot_index => {
                self.probe_from(index + 1)
            }
            Mode::Snapshot { .. } => {}
        }
    }

    /// Handles the rejection of the append after entry `previous_index`. No entry after `hint_index` matches.
    pub fn record_rejection(&mut self, previous_index: u64, hint_index: u64) {
        self.window_bytes = CATCH_UP_WINDOW_BYTES;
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
        (self.mode, self.needs_append) =
            (Mode::Probe { is_paused: false, is_repeated: false }, true);
    }

    /// Sets the window by the follower's lag. `is_prompt` says that it answered the previous heartbeat.
    pub fn prepare_heartbeat(&mut self, last_index: u64, is_prompt: bool) {
        let is_close = self.is_close();
        if is_close || self.are_rows_withheld {
            self.snapshot_count = 0;
        }
        self.needs_probe = self.matched < last_index;
        let window_bytes = if is_prompt && !is_close {
            self.catch_up_window_bytes + MAX_APPEND_BYTES
        } else {
            self.catch_up_window_bytes / 2
        };
        self.catch_up_window_bytes =
            window_bytes.clamp(CATCH_UP_WINDOW_BYTES, MAX_CATCH_UP_WINDOW_BYTES);
        self.window_bytes =
            if is_close { REPLICATION_WINDOW_BYTES } else { self.catch_up_window_bytes };
    }

    pub fn record_heartbeat_response(&mut self, sequence: u64, last_index: u64) {
        self.acknowledged_sequence = self.acknowledged_sequence.max(sequence);
        if std::mem::take(&mut self.needs_probe) && self.matched < last_index {
            self.needs_append = true;
            if let Mode::Probe { is_paused, is_repeated } = &mut self.mode {
                *is_repeated |= std::mem::take(is_paused);
            }
        }
    }

    pub fn start_snapshot(&mut self, index: u64) {
        self.mode = Mode::Snapshot { index, remaining_ticks: None };
        self.snapshot_count = self.snapshot_count.saturating_add(1);
    }

    pub fn record_snapshot_sent(&mut self, is_delivered: bool) {
        if !is_delivered {
            // One failure may be an abort in favor of a smaller snapshot. A follower that accepts
            // no snapshot must not keep the archive required.
            self.snapshot_count = match self.has_last_transfer_failed {
                true => 0,
                false => self.snapshot_count.saturating_sub(1),
            };
        }
        self.has_last_transfer_failed = !is_delivered;
        if let Mode::Snapshot { index, remaining_ticks } = &mut self.mode {
            (*index, *remaining_ticks) = match is_delivered {
                true => (*index, Some(SNAPSHOT_INSTALL_TICKS)),
                false => (0, Some(SNAPSHOT_RETRY_TICKS)),
            };
        }
    }

    pub fn tick(&mut self, commit: u64) {
        self.needs_commit = self.matched < commit;
        self.silent_ticks = self.silent_ticks.saturating_add(1);
        self.congested_ticks = self.congested_ticks.saturating_sub(1);
        match &mut self.mode {
            &mut Mode::Snapshot { index, remaining_ticks: Some(0) } => {
                // The probe waits for a heartbeat response, so a node that is down gets no transfer.
                self.probe_from(index + 1);
                self.mode = Mode::Probe { is_paused: true, is_repeated: false };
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
        progress.record_append(1, 100, Notice::default());
        assert_eq!(progress.get_due_index(10), None);
        progress.record_rejection(7, 2);
        assert_eq!(progress.get_due_index(10), None, "the rejection is of another append");
        progress.record_rejection(9, 4);
        assert_eq!(progress.get_due_index(10), Some(5));
        progress.record_append(2, 100, Notice::default());
        progress.record_acknowledgement(6);
        progress.record_append(2, 100, Notice::default());
        assert_eq!(progress.get_due_index(10), Some(9));
        progress.record_rejection(8, 6);
        assert_eq!(progress.get_due_index(10), Some(7));
    }

    #[test]
    fn repeat_probe_without_entries_until_it_is_answered() {
        let mut progress = Progress::new(0);
        progress.record_append(1, 4 << 20, Notice::default());
        for sequence in 1..=3 {
            progress.prepare_heartbeat(1, true);
            progress.record_heartbeat_response(sequence, 1);
            assert!(progress.get_due_index(1) == Some(1) && progress.is_window_full());
            progress.record_append(0, 0, Notice::default());
            assert_eq!(progress.get_due_index(1), None);
        }
        progress.record_acknowledgement(0);
        assert!(progress.get_due_index(1) == Some(1) && !progress.is_window_full());
    }

    #[test]
    fn keep_snapshot_count_unless_two_consecutive_transfers_fail() {
        for (deliveries, expected) in [
            (&[true][..], true),
            (&[false], false),
            (&[true, false], true),
            (&[false, true, false], true),
            (&[true, false, false], false),
        ] {
            let mut progress = Progress::new(0);
            for &is_delivered in deliveries {
                progress.start_snapshot(50);
                progress.record_snapshot_sent(is_delivered);
            }
            progress.start_snapshot(60);
            assert_eq!(progress.has_repeated_snapshots(), expected, "deliveries={deliveries:?}");
        }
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
