//! Finds out whether one direct link works in both directions, and which node can bypass it.

use std::time::Duration;

use jovial_link::FailureDetector;
use jovial_types::NodeId;

/// The shortest interval between the pings of a link.
pub const PING_INTERVAL: Duration = Duration::from_millis(100);
/// The bounds on the wait for a pong. A ping and its pong may each be deferred by 50 ms.
const MIN_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_TIMEOUT: Duration = Duration::from_secs(1);

/// A link is pinged only while it is used or owes a pong, so monitoring adds few packets.
/// All times are those of a `RunningClock`.
#[derive(Debug)]
pub struct LinkMonitor {
    /// Other messages were sent since the latest ping.
    pub is_used: bool,
    detector: FailureDetector,
    pinged_at: Option<Duration>,
    /// When the peer was last told that its large message is arriving.
    notified_at: Option<Duration>,
    /// Also the number of the latest ping.
    ping_count: usize,
    /// Since when a ping is outstanding and no pong has arrived.
    waiting_since: Option<Duration>,
    is_suspected: bool,
    /// A node that passes on messages while the link is suspected, and the time of the latest.
    detour: Option<(NodeId, Duration)>,
}

impl LinkMonitor {
    pub fn new(now: Duration) -> Self {
        Self {
            is_used: false,
            detector: FailureDetector::new(MIN_TIMEOUT, MAX_TIMEOUT, now),
            pinged_at: None,
            notified_at: None,
            ping_count: 0,
            waiting_since: None,
            is_suspected: false,
            detour: None,
        }
    }

    pub fn is_suspected(&self) -> bool {
        self.is_suspected
    }

    pub fn ping_count(&self) -> usize {
        self.ping_count
    }

    pub fn get_detour(&self) -> Option<NodeId> {
        self.detour.map(|(node, _)| node)
    }

    pub fn is_ping_due(&self, now: Duration) -> bool {
        (self.is_used || self.waiting_since.is_some())
            && self.pinged_at.is_none_or(|pinged_at| now >= pinged_at + PING_INTERVAL)
    }

    /// Returns the number of the ping to send.
    pub fn begin_ping(&mut self, now: Duration) -> usize {
        (self.pinged_at, self.is_used) = (Some(now), false);
        self.waiting_since.get_or_insert(now);
        self.ping_count += 1;
        self.ping_count
    }

    /// Records the direct answer to the ping `number`. A late one counts too, so a link that is
    /// slow and not silent is never suspected.
    pub fn record_pong(&mut self, now: Duration, number: usize) {
        if let Some(waiting_since) = self.waiting_since {
            self.detector.record_delay(now, now.saturating_sub(waiting_since));
        }
        self.waiting_since = (number != self.ping_count).then_some(now);
        (self.is_suspected, self.detour) = (false, None);
    }

    /// Is called while a large message delays the pings or their pongs.
    pub fn restart_wait(&mut self, now: Duration) {
        self.waiting_since = self.waiting_since.and(Some(now));
    }

    /// Returns whether to tell the peer now that its large message is arriving.
    pub fn begin_busy_notice(&mut self, now: Duration) -> bool {
        self.notified_at.take_if(|notified_at| now >= *notified_at + PING_INTERVAL);
        let is_due = self.notified_at.is_none();
        self.notified_at.get_or_insert(now);
        is_due
    }

    /// Records that the path through `via` works. Returns whether `via` is a new detour.
    pub fn record_detour(&mut self, now: Duration, via: NodeId) -> bool {
        let previous = self.get_detour();
        if self.is_suspected && previous.is_none_or(|node| node == via) {
            self.detour = Some((via, now));
        }
        self.get_detour() != previous
    }

    /// Suspects the link until its next pong. Returns `false` if it is suspected already.
    pub fn suspect(&mut self, now: Duration) -> bool {
        self.waiting_since.get_or_insert(now);
        !std::mem::replace(&mut self.is_suspected, true)
    }

    /// Returns whether the link or its detour has just timed out.
    pub fn check_timeouts(&mut self, now: Duration) -> bool {
        let timeout = self.detector.get_timeout();
        let is_overdue = self.waiting_since.is_some_and(|since| now >= since + timeout);
        let is_detour_overdue =
            |(_, heard_at): &mut (_, _)| now >= *heard_at + PING_INTERVAL + timeout;
        is_overdue && self.suspect(now) || self.detour.take_if(is_detour_overdue).is_some()
    }
}
