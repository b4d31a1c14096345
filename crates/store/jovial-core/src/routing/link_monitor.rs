//! Finds out whether one direct link works in both directions, and which node can bypass it if it is
//! silent or slow.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_link::FailureDetector;
use jovial_types::NodeId;

use super::losses::PathFailure;

/// The shortest interval between the pings of a link.
pub const PING_INTERVAL: Duration = Duration::from_millis(100);
/// The bounds on the wait for a pong. A ping and its pong may each be deferred by 50 ms.
const MIN_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_TIMEOUT: Duration = Duration::from_secs(1);
/// A detour replaces a working path if its round trip is shorter by this much. It is below the recovery
/// timeout of a transaction, so a participant's `ForceVote` does not overtake the coordinator's `Prepare`.
const MIN_DETOUR_GAIN: Duration = Duration::from_millis(250);
/// A node that resumes answers on all paths at once, and defers only the direct pong, by up to 50 ms.
const DETOUR_CONFIRMATION_DELAY: Duration = Duration::from_millis(60);

#[derive(Clone, Copy, Debug)]
struct Detour {
    via: NodeId,
    /// When the latest message arrived through `via`.
    heard_at: Duration,
    /// `None` if the peer chose the detour and no pong has taken it yet.
    round_trip: Option<Duration>,
}

/// A path that is not the detour, and may still have messages in flight.
#[derive(Clone, Copy, Debug)]
struct FormerDetour {
    /// When either end was last known to use it.
    used_at: Duration,
    heard_at: Duration,
}

/// A link is pinged only while it is used or owes a pong, so monitoring adds few packets.
/// All times are those of a `RunningClock`.
#[derive(Debug)]
pub struct LinkMonitor {
    /// Other messages were sent since the latest ping.
    pub is_used: bool,
    detector: FailureDetector,
    pinged_at: Option<Duration>,
    ping_count: usize,
    /// Since when a ping is outstanding and no pong has arrived.
    waiting_since: Option<Duration>,
    is_suspected: bool,
    /// The suspicion is this node's own, and so has been reported as a loss. One that follows the peer has not.
    has_failed: bool,
    /// When the latest direct pong arrived.
    answered_at: Option<Duration>,
    /// When the oldest direct ping without a pong was sent.
    unanswered_since: Option<Duration>,
    /// Of the latest direct ping with a pong.
    round_trip: Duration,
    /// When another path first proved faster, since the direct link last answered promptly.
    outpaced_at: Option<Duration>,
    /// Set only while the link is suspected or slower than the detour.
    detour: Option<Detour>,
    /// By intermediate node. Each is pinged until it answers a ping from after its last use, or times out.
    former_detours: BTreeMap<NodeId, FormerDetour>,
}

impl LinkMonitor {
    pub fn new(now: Duration) -> Self {
        Self {
            is_used: false,
            detector: FailureDetector::new(MIN_TIMEOUT, MAX_TIMEOUT, now),
            pinged_at: None,
            ping_count: 0,
            waiting_since: None,
            is_suspected: false,
            has_failed: false,
            answered_at: None,
            unanswered_since: None,
            round_trip: Duration::ZERO,
            outpaced_at: None,
            detour: None,
            former_detours: BTreeMap::new(),
        }
    }

    pub fn is_suspected(&self) -> bool {
        self.is_suspected
    }

    /// Returns whether the link's losses have been reported, and its messages take a detour since.
    pub fn is_bypassed(&self) -> bool {
        self.has_failed && self.detour.is_some()
    }

    pub fn ping_count(&self) -> usize {
        self.ping_count
    }

    pub fn get_detour(&self) -> Option<NodeId> {
        self.detour.map(|detour| detour.via)
    }

    /// Iterates over the intermediate nodes that may have messages in flight.
    pub fn list_intermediate_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.get_detour().into_iter().chain(self.former_detours.keys().copied())
    }

    fn set_detour(&mut self, now: Duration, detour: Option<Detour>) {
        if let Some(Detour { via, heard_at, .. }) = std::mem::replace(&mut self.detour, detour) {
            self.former_detours.insert(via, FormerDetour { used_at: now, heard_at });
        }
        if let Some(detour) = detour {
            self.former_detours.remove(&detour.via);
        }
    }

    /// Watches the path through `via`, which may have a message in flight until `used_until`.
    pub fn watch_path(&mut self, now: Duration, via: NodeId, used_until: Duration) {
        let path = FormerDetour { used_at: used_until, heard_at: now };
        self.former_detours.entry(via).or_insert(path).used_at = used_until;
    }

    /// Returns the round trip of the direct link, or what a pending ping has taken if that is longer.
    fn get_delay(&self, now: Duration) -> Duration {
        self.round_trip.max(now.saturating_sub(self.unanswered_since.unwrap_or(now)))
    }

    /// Returns whether a detour with `round_trip` would replace the path in use.
    pub fn is_slower_than(&self, now: Duration, round_trip: Duration) -> bool {
        let current_round_trip = match self.detour {
            Some(detour) => detour.round_trip.unwrap_or_default(),
            None if self.is_suspected => Duration::MAX,
            None => self.get_delay(now),
        };
        round_trip + MIN_DETOUR_GAIN <= current_round_trip
    }

    pub fn is_ping_due(&self, now: Duration, has_messages_in_flight: bool) -> bool {
        (self.is_used
            || has_messages_in_flight
            || self.waiting_since.is_some()
            || !self.former_detours.is_empty())
            && self.pinged_at.is_none_or(|pinged_at| now >= pinged_at + PING_INTERVAL)
    }

    pub fn begin_ping(&mut self, now: Duration) {
        (self.pinged_at, self.is_used) = (Some(now), false);
        self.waiting_since.get_or_insert(now);
        self.unanswered_since.get_or_insert(now);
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
        (self.is_suspected, self.has_failed, self.answered_at) = (false, false, Some(now));
        self.unanswered_since = (!is_latest).then_some(sent_at + PING_INTERVAL);
        self.round_trip = now.saturating_sub(sent_at);
        self.outpaced_at.take_if(|_| is_latest || self.round_trip < MIN_DETOUR_GAIN);
        let is_faster = |round_trip| round_trip + MIN_DETOUR_GAIN / 2 <= self.round_trip;
        self.set_detour(now, self.detour.filter(|detour| detour.round_trip.is_some_and(is_faster)));
    }

    /// Records the answer through `via` to the ping of `sent_at`. Returns whether `via` is a new detour.
    pub fn record_detour(&mut self, now: Duration, via: NodeId, sent_at: Duration) -> bool {
        let (previous, round_trip) = (self.get_detour(), now.saturating_sub(sent_at));
        // A ping that left after the first such answer shows that the peer itself is not the cause.
        let is_faster = self.is_slower_than(now, round_trip) && {
            let outpaced_at = *self.outpaced_at.get_or_insert(now);
            sent_at >= outpaced_at && now >= outpaced_at + DETOUR_CONFIRMATION_DELAY
        };
        if previous == Some(via) || is_faster {
            let detour = Detour { via, heard_at: now, round_trip: Some(round_trip) };
            self.set_detour(now, Some(detour));
        } else if let Some(former) = self.former_detours.get_mut(&via) {
            former.heard_at = now;
            if sent_at >= former.used_at {
                self.former_detours.remove(&via);
            }
        }
        self.get_detour() != previous
    }

    /// Records that the peer sends through `via`. It has seen that path work in both directions, so
    /// answers take it too, unless the direct link has just answered: otherwise the two ends would
    /// keep each other on the detour.
    pub fn record_peer_detour(&mut self, now: Duration, via: NodeId) {
        if self.answered_at.is_none_or(|answered_at| now >= answered_at + 2 * PING_INTERVAL) {
            self.waiting_since.get_or_insert(now);
            self.is_suspected = true;
            let peer_detour = Detour { via, heard_at: now, round_trip: None };
            self.set_detour(now, self.detour.or(Some(peer_detour)));
        }
        if let Some(detour) = self.detour.as_mut().filter(|detour| detour.via == via) {
            detour.heard_at = now;
        } else {
            self.former_detours.insert(via, FormerDetour { used_at: now, heard_at: now });
        }
    }

    /// Suspects the link until its next pong. Returns `false` if it has failed already.
    pub fn suspect(&mut self, now: Duration) -> bool {
        self.waiting_since.get_or_insert(now);
        self.is_suspected = true;
        !std::mem::replace(&mut self.has_failed, true)
    }

    /// Returns the failure, if the link, its detour or a former one has just timed out.
    pub fn check_timeouts(&mut self, now: Duration) -> Option<PathFailure> {
        let timeout = self.detector.get_timeout();
        let is_overdue = self.waiting_since.is_some_and(|since| now >= since + timeout);
        let is_silent = |heard_at| now >= heard_at + PING_INTERVAL + timeout;
        let silent_count =
            self.former_detours.extract_if(.., |_, former| is_silent(former.heard_at)).count();
        let has_stalled = is_overdue && self.suspect(now);
        if self.detour.take_if(|detour| is_silent(detour.heard_at)).is_some() || silent_count > 0 {
            return Some(PathFailure::Dropped);
        }
        has_stalled.then_some(PathFailure::Stalled)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The peer stalls from 0 to 600 ms. Returns whether pongs through another node, each with the times
    /// of its ping and of its arrival, start a detour while the direct ones are still queued.
    fn takes_detour(pongs: &[(u64, u64)]) -> bool {
        let (mut monitor, millis) = (LinkMonitor::new(Duration::ZERO), Duration::from_millis);
        (0..8).for_each(|index| monitor.begin_ping(index * PING_INTERVAL));
        pongs
            .iter()
            .any(|(sent, now)| monitor.record_detour(millis(*now), NodeId(1), millis(*sent)))
    }

    #[test]
    fn take_detour_only_after_peer_has_answered_a_new_ping() {
        assert!(!takes_detour(&[(400, 610), (500, 650), (600, 700)]));
        assert!(takes_detour(&[(400, 610), (500, 650), (600, 700), (700, 720)]));
    }
}
