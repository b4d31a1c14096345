//! Finds out whether one direct link works in both directions, and which node can bypass it if it is
//! silent or slow.

use std::time::Duration;

use jovial_link::FailureDetector;
use jovial_types::NodeId;

/// The shortest interval between the pings of a link.
pub const PING_INTERVAL: Duration = Duration::from_millis(100);
/// The bounds on the wait for a pong. A ping and its pong may each be deferred by 50 ms.
const MIN_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_TIMEOUT: Duration = Duration::from_secs(1);
/// A detour replaces a working path if its round trip is shorter by this much. It is below the recovery
/// timeout of a transaction, so a participant's `ForceVote` does not overtake the coordinator's `Prepare`.
const MIN_DETOUR_GAIN: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug)]
struct Detour {
    via: NodeId,
    /// When the latest message arrived through `via`.
    heard_at: Duration,
    /// `None` if the peer chose the detour and no pong has taken it yet.
    round_trip: Option<Duration>,
}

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
    ping_count: usize,
    /// Since when a ping is outstanding and no pong has arrived.
    waiting_since: Option<Duration>,
    is_suspected: bool,
    /// When the latest direct pong arrived.
    answered_at: Option<Duration>,
    /// Of the direct link.
    round_trip: Duration,
    /// When a large message last occupied the direct link.
    busy_at: Option<Duration>,
    /// Set only while the link is suspected or slower than the detour.
    detour: Option<Detour>,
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
            answered_at: None,
            round_trip: Duration::ZERO,
            busy_at: None,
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
        self.detour.map(|detour| detour.via)
    }

    /// Returns whether a detour with `round_trip` would replace the path in use.
    pub fn is_slower_than(&self, round_trip: Duration) -> bool {
        let current_round_trip = match self.detour {
            Some(detour) => detour.round_trip.unwrap_or_default(),
            None if self.is_suspected => Duration::MAX,
            None => self.round_trip,
        };
        round_trip + MIN_DETOUR_GAIN <= current_round_trip
    }

    pub fn is_ping_due(&self, now: Duration) -> bool {
        (self.is_used || self.waiting_since.is_some())
            && self.pinged_at.is_none_or(|pinged_at| now >= pinged_at + PING_INTERVAL)
    }

    pub fn begin_ping(&mut self, now: Duration) {
        (self.pinged_at, self.is_used) = (Some(now), false);
        self.waiting_since.get_or_insert(now);
        self.ping_count += 1;
    }

    /// Records the direct answer to the ping of `sent_at`. A late one counts too, so a link that is
    /// slow and not silent is never suspected. A detour stays while it gains half of `MIN_DETOUR_GAIN`.
    pub fn record_pong(&mut self, now: Duration, sent_at: Duration) {
        if let Some(waiting_since) = self.waiting_since {
            self.detector.record_delay(now, now.saturating_sub(waiting_since));
        }
        let is_latest = self.pinged_at.is_some_and(|it| it.as_millis() == sent_at.as_millis());
        self.waiting_since = (!is_latest).then_some(now);
        (self.is_suspected, self.answered_at) = (false, Some(now));
        // A large message would delay the pings of a detour as well.
        let (sample, was_busy) = (now.saturating_sub(sent_at), self.busy_at >= Some(sent_at));
        self.round_trip = if was_busy { sample.min(self.round_trip) } else { sample };
        let is_faster = |round_trip| round_trip + MIN_DETOUR_GAIN / 2 <= self.round_trip;
        self.detour = self.detour.filter(|detour| detour.round_trip.is_some_and(is_faster));
    }

    /// Is called while a large message delays the pings or their pongs.
    pub fn restart_wait(&mut self, now: Duration) {
        self.waiting_since = self.waiting_since.and(Some(now));
        self.busy_at = Some(now);
    }

    /// Returns whether to tell the peer now that its large message is arriving.
    pub fn begin_busy_notice(&mut self, now: Duration) -> bool {
        self.notified_at.take_if(|notified_at| now >= *notified_at + PING_INTERVAL);
        let is_due = self.notified_at.is_none();
        self.notified_at.get_or_insert(now);
        is_due
    }

    /// Records the answer through `via` to the ping of `sent_at`. Returns whether `via` is a new detour.
    pub fn record_detour(&mut self, now: Duration, via: NodeId, sent_at: Duration) -> bool {
        let (previous, round_trip) = (self.get_detour(), now.saturating_sub(sent_at));
        if previous == Some(via) || self.is_slower_than(round_trip) {
            self.detour = Some(Detour { via, heard_at: now, round_trip: Some(round_trip) });
        }
        self.get_detour() != previous
    }

    /// Records that the peer sends through `via`. It has seen that path work in both directions, so
    /// answers take it too, unless the direct link has just answered: otherwise the two ends would
    /// keep each other on the detour.
    pub fn record_peer_detour(&mut self, now: Duration, via: NodeId) {
        if self.answered_at.is_none_or(|answered_at| now >= answered_at + 2 * PING_INTERVAL) {
            self.suspect(now);
            self.detour.get_or_insert(Detour { via, heard_at: now, round_trip: None });
        }
        if let Some(detour) = self.detour.as_mut().filter(|detour| detour.via == via) {
            detour.heard_at = now;
        }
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
            |detour: &mut Detour| now >= detour.heard_at + PING_INTERVAL + timeout;
        is_overdue && self.suspect(now) || self.detour.take_if(is_detour_overdue).is_some()
    }
}
