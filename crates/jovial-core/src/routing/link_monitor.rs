//! Finds out whether one direct link works in both directions, and which node can bypass it if it is
//! silent or slow.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_link::FailureDetector;
use jovial_types::NodeId;

use super::bandwidth::{Backlog, BandwidthProbe, STALL_DELAY, Stall};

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
    /// Probes have shown that both hops have much more bandwidth than the direct link.
    has_more_bandwidth: bool,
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
    /// When the peer was last told that its large message is arriving.
    notified_at: Option<Duration>,
    /// The bytes of that message that have arrived since.
    unreported_bytes: usize,
    ping_count: usize,
    /// Since when a ping is outstanding and no pong has arrived.
    waiting_since: Option<Duration>,
    is_suspected: bool,
    /// When the latest direct pong arrived.
    answered_at: Option<Duration>,
    /// When the oldest direct ping without a pong was sent.
    unanswered_since: Option<Duration>,
    /// Of the latest direct ping with a pong.
    round_trip: Duration,
    /// The same without the delays behind large messages.
    idle_round_trip: Duration,
    /// When a large message last occupied the direct link.
    busy_at: Option<Duration>,
    backlog: Option<Backlog>,
    stalled_at: Option<Duration>,
    pub probe: Option<BandwidthProbe>,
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
            notified_at: None,
            unreported_bytes: 0,
            ping_count: 0,
            waiting_since: None,
            is_suspected: false,
            answered_at: None,
            unanswered_since: None,
            round_trip: Duration::ZERO,
            idle_round_trip: Duration::ZERO,
            busy_at: None,
            backlog: None,
            stalled_at: None,
            probe: None,
            detour: None,
            former_detours: BTreeMap::new(),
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

    /// Returns whether only the wait behind large messages makes the detour better. Another large
    /// message then takes the direct link, since it may delay the detour as much.
    pub fn is_detour_for_small_messages(&self) -> bool {
        let round_trip = self.detour.and_then(|detour| detour.round_trip).unwrap_or_default();
        !self.is_suspected
            && self.idle_round_trip < round_trip + MIN_DETOUR_GAIN / 2
            && !self.detour.is_some_and(|detour| detour.has_more_bandwidth)
    }

    /// Lets large messages take the detour through `via`, for as long as it lasts.
    pub fn confirm_detour_bandwidth(&mut self, via: NodeId) {
        if let Some(detour) = self.detour.as_mut().filter(|detour| detour.via == via) {
            detour.has_more_bandwidth = true;
        }
    }

    /// Returns the round trip of the direct link, or what a pending ping has taken if that is longer.
    fn get_delay(&self, now: Duration) -> Duration {
        self.round_trip.max(now.saturating_sub(self.unanswered_since.unwrap_or(now)))
    }

    fn is_busy(&self, now: Duration) -> bool {
        self.busy_at.is_some_and(|busy_at| now < busy_at + self.detector.get_timeout())
    }

    /// Returns the stall of the direct link, if it has one. A link without large messages can have one
    /// too, since a leader may need it beside a busy one.
    pub fn detect_stall(&mut self, now: Duration) -> Option<Stall> {
        let backlog = self.backlog.filter(|_| self.is_busy(now));
        let has_stalled =
            self.get_delay(now) >= STALL_DELAY && (backlog.is_some() || !self.is_suspected);
        self.stalled_at = has_stalled.then(|| self.stalled_at.unwrap_or(now));
        let bytes_per_sec = backlog.map_or(0.0, |backlog| backlog.get_bytes_per_sec(now));
        Some(Stall { started_at: self.stalled_at?, bytes_per_sec })
    }

    /// Returns whether the direct link answers promptly, and its probe has shown that it is much
    /// faster than one that carries `bytes_per_sec`.
    pub fn is_faster_than(&self, now: Duration, bytes_per_sec: f64) -> bool {
        self.is_prompt(now) && self.probe.is_some_and(|probe| probe.is_faster_than(bytes_per_sec))
    }

    pub fn is_probe_due(&self, now: Duration, stall: Stall) -> bool {
        self.is_prompt(now) && self.probe.is_none_or(|probe| probe.has_expired(now, stall))
    }

    fn is_prompt(&self, now: Duration) -> bool {
        !self.is_suspected && self.get_delay(now) < MIN_DETOUR_GAIN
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

    pub fn is_ping_due(&self, now: Duration) -> bool {
        (self.is_used || self.waiting_since.is_some() || !self.former_detours.is_empty())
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
        (self.is_suspected, self.answered_at) = (false, Some(now));
        self.unanswered_since = (!is_latest).then_some(sent_at + PING_INTERVAL);
        self.round_trip = now.saturating_sub(sent_at);
        if self.busy_at < Some(sent_at) || self.round_trip < self.idle_round_trip {
            self.idle_round_trip = self.round_trip;
        }
        self.backlog.take_if(|_| self.round_trip < MIN_DETOUR_GAIN);
        if let Some(probe) = &mut self.probe {
            probe.record_pong(now, sent_at);
        }
        let is_faster = |round_trip| round_trip + MIN_DETOUR_GAIN / 2 <= self.round_trip;
        self.set_detour(now, self.detour.filter(|detour| detour.round_trip.is_some_and(is_faster)));
    }

    /// Records that `byte_count` bytes of a large message, which delays the pings or their pongs, have
    /// crossed the link.
    pub fn record_busy_link(&mut self, now: Duration, byte_count: usize) {
        self.waiting_since = self.waiting_since.and(Some(now));
        self.busy_at = Some(now);
        let backlog = self.backlog.get_or_insert(Backlog { started_at: now, byte_count: 0 });
        backlog.byte_count = backlog.byte_count.saturating_add(byte_count);
    }

    /// Records that `byte_count` bytes of the peer's large message have arrived. Returns those to
    /// report to the peer, if that is due.
    pub fn begin_busy_notice(&mut self, now: Duration, byte_count: usize) -> Option<usize> {
        self.unreported_bytes += byte_count;
        self.notified_at.take_if(|notified_at| now >= *notified_at + PING_INTERVAL);
        let is_due = self.notified_at.is_none();
        self.notified_at.get_or_insert(now);
        is_due.then(|| std::mem::take(&mut self.unreported_bytes))
    }

    /// Records the answer through `via` to the ping of `sent_at`. Returns whether `via` is a new detour.
    pub fn record_detour(&mut self, now: Duration, via: NodeId, sent_at: Duration) -> bool {
        let (previous, round_trip) = (self.get_detour(), now.saturating_sub(sent_at));
        if previous == Some(via) || self.is_slower_than(now, round_trip) {
            let has_more_bandwidth =
                self.detour.is_some_and(|it| it.via == via && it.has_more_bandwidth);
            let detour =
                Detour { via, heard_at: now, round_trip: Some(round_trip), has_more_bandwidth };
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
            if !self.is_busy(now) {
                self.suspect(now);
            }
            let peer_detour =
                Detour { via, heard_at: now, round_trip: None, has_more_bandwidth: false };
            self.set_detour(now, self.detour.or(Some(peer_detour)));
        }
        if let Some(detour) = self.detour.as_mut().filter(|detour| detour.via == via) {
            detour.heard_at = now;
        } else {
            self.former_detours.insert(via, FormerDetour { used_at: now, heard_at: now });
        }
    }

    /// Suspects the link until its next pong. Returns `false` if it is suspected already.
    pub fn suspect(&mut self, now: Duration) -> bool {
        self.waiting_since.get_or_insert(now);
        !std::mem::replace(&mut self.is_suspected, true)
    }

    /// Returns whether the link, its detour or a former one has just timed out.
    pub fn check_timeouts(&mut self, now: Duration) -> bool {
        let timeout = self.detector.get_timeout();
        // On a link as slow as the stalled one, a probe's padding delays the pings by `STALL_DELAY`.
        let padding_delay = STALL_DELAY * u32::from(self.probe.is_some_and(|it| it.is_pending()));
        let is_overdue =
            self.waiting_since.is_some_and(|since| now >= since + timeout + padding_delay);
        let is_silent = |heard_at| now >= heard_at + PING_INTERVAL + timeout;
        let silent_count =
            self.former_detours.extract_if(.., |_, former| is_silent(former.heard_at)).count();
        is_overdue && self.suspect(now)
            || self.detour.take_if(|detour| is_silent(detour.heard_at)).is_some()
            || silent_count > 0
    }
}
