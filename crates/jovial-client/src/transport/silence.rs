//! Decides when a link pings its node, suspects it, and gives up the connection.

use std::time::Duration;

/// Silence is counted in ticks, not elapsed time, so a pause of this process is not held against
/// the node. The timer runs only while a response is expected.
pub const TICK_INTERVAL: Duration = Duration::from_millis(125);
const SILENT_TICKS_TO_PING: u32 = 1;
const SILENT_TICKS_TO_SUSPECT: u32 = 2;
const SILENT_TICKS_TO_CLOSE: u32 = 24;

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Wait,
    Ping,
    Suspect,
    Close,
}

/// Tells a node that is slow to answer, but answers pings, from one that is silent.
#[derive(Default)]
pub struct SilenceMonitor {
    pub has_input: bool,
    silent_tick_count: u32,
    /// The silent ticks during which a request waited. Subscriptions alone need no pings, because
    /// the node sends them frames periodically.
    unanswered_tick_count: u32,
    queued_bytes: usize,
}

impl SilenceMonitor {
    /// Returns whether the node was suspect.
    pub fn record_input(&mut self) -> bool {
        let was_suspect = self.unanswered_tick_count >= SILENT_TICKS_TO_SUSPECT;
        *self = Self { has_input: true, ..Self::default() };
        was_suspect
    }

    pub fn handle_tick(&mut self, has_requests: bool, queued_bytes: usize) -> Verdict {
        // A ping waits behind a large upload, so a draining queue shows that the node is alive.
        let is_draining = queued_bytes < std::mem::replace(&mut self.queued_bytes, queued_bytes);
        if std::mem::take(&mut self.has_input) || is_draining {
            return Verdict::Wait;
        }
        self.silent_tick_count += 1;
        self.unanswered_tick_count += u32::from(has_requests);
        match self.unanswered_tick_count {
            _ if self.silent_tick_count >= SILENT_TICKS_TO_CLOSE => Verdict::Close,
            SILENT_TICKS_TO_PING => Verdict::Ping,
            SILENT_TICKS_TO_SUSPECT => Verdict::Suspect,
            _ => Verdict::Wait,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ping_then_suspect_then_close_silent_node() {
        let mut monitor = SilenceMonitor::default();
        let verdicts = (0..SILENT_TICKS_TO_CLOSE).map(|_| monitor.handle_tick(true, 0));
        let actions: Vec<_> = verdicts.filter(|verdict| *verdict != Verdict::Wait).collect();
        assert_eq!(actions, [Verdict::Ping, Verdict::Suspect, Verdict::Close]);
        assert!(monitor.record_input());
    }

    #[test]
    fn never_suspect_node_that_answers_pings() {
        let mut monitor = SilenceMonitor::default();
        for _ in 0..100 {
            assert_eq!(monitor.handle_tick(true, 0), Verdict::Ping);
            assert!(!monitor.record_input());
            assert_eq!(monitor.handle_tick(true, 0), Verdict::Wait);
        }
    }
}
