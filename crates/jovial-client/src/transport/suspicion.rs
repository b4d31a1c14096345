//! Decides which connected nodes a client avoids, by comparing them. It has no I/O.
//!
//! A node has two probes. A ping shows that it runs, and a service check that it reaches its peers.
//! One rule applies to both: a node is suspected while its probe is late, and another node, the
//! *witness*, has since answered the same probe much sooner. So load or a fault that slows every node
//! makes no suspect. A suspicion only moves requests among open connections, and opens none.

use std::time::Duration;

use jovial_link::FailureDetector;
use tokio::time::Instant;

/// A witness has answered in at most this fraction of the suspect's delay.
const DELAY_RATIO: u32 = 4;
/// An older answer says nothing about a node.
const MAX_ANSWER_AGE: Duration = Duration::from_secs(4);
/// The bounds on the delay of a service check that a node's history explains.
pub const MIN_SERVICE_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_SERVICE_TIMEOUT: Duration = Duration::from_secs(8);
/// From this delay of its service, a suspect has failed.
const FAILED_SERVICE_DELAY: Duration = Duration::from_secs(1);
/// A detector starts with this much history of no delay. It needs no warm-up, because a late probe
/// has no effect without a witness.
const INITIAL_HISTORY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProbeKind {
    Ping,
    Service,
}

/// The state of one probe of one node. Delays exclude the round trip to the node.
#[derive(Clone, Copy, Debug, Default)]
pub struct Probe {
    /// Since when it has been late, and its present delay.
    pub lateness: Option<(Instant, Duration)>,
    /// It is unanswered, so its delay grows.
    pub is_pending: bool,
    /// It is unanswered after `timeout`.
    pub is_overdue: bool,
    pub answered_at: Option<Instant>,
    /// The delay of the latest answer.
    pub answer_delay: Duration,
    /// The longest delay that the node's recent ones explain.
    pub timeout: Duration,
}

/// The probes of one connected node, indexed by `ProbeKind`.
pub type Probes = [Probe; 2];

/// What a node's requests should do, in increasing order of severity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Suspicion {
    #[default]
    None,
    /// New calls and pending small writes go elsewhere. A copy of any other request could cost more than its wait.
    Slow,
    /// All calls go elsewhere.
    Failed,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Comparison {
    /// In the order of the nodes.
    pub suspicions: Vec<Suspicion>,
    /// The probes to send, each with the index of its node.
    pub requests: Vec<(usize, ProbeKind)>,
    /// No node is known to work.
    pub is_outage: bool,
    /// When a growing delay may change the result, if no probe is answered before.
    pub recheck_delay: Option<Duration>,
}

/// Compares the nodes that are connected, which are those with probes.
pub fn compare_nodes(nodes: &[Option<Probes>]) -> Comparison {
    let mut comparison =
        Comparison { suspicions: vec![Suspicion::None; nodes.len()], ..Comparison::default() };
    let connected = || nodes.iter().enumerate().filter_map(|(index, it)| Some((index, (*it)?)));
    for kind in [ProbeKind::Ping, ProbeKind::Service] {
        let probes = || connected().map(|(index, probes)| (index, probes[kind as usize]));
        for (index, probe) in probes() {
            let Some((since, delay)) = probe.lateness else { continue };
            let others = || probes().filter(|(other_index, _)| *other_index != index);
            let has_failed = kind == ProbeKind::Ping || delay >= FAILED_SERVICE_DELAY;
            let has_witness = others().any(|(_, other)| other.is_witness(since, delay));
            if has_witness {
                let suspicion = if has_failed { Suspicion::Failed } else { Suspicion::Slow };
                comparison.suspicions[index] = suspicion.max(comparison.suspicions[index]);
                // Only a prompt answer ends the suspicion.
                comparison.requests.push((index, kind));
            } else {
                let oldest = probe.answered_at.and_then(|at| at.checked_sub(MAX_ANSWER_AGE));
                let needs_probe = |other: &Probe| {
                    other.answered_at < oldest.max(Some(since))
                        || kind == ProbeKind::Service && delay > other.timeout
                };
                let stale = others().filter(|(_, other)| needs_probe(other));
                comparison.requests.extend(stale.map(|(other_index, _)| (other_index, kind)));
                if others().any(|(_, other)| delay > other.timeout) {
                    comparison.requests.push((index, kind));
                }
            }
            if probe.is_pending && !(has_witness && has_failed) {
                let recheck_delay = comparison.recheck_delay.unwrap_or(Duration::MAX);
                comparison.recheck_delay = Some(recheck_delay.min(delay / DELAY_RATIO));
            }
        }
    }
    let is_working = |probes: &Probes| {
        connected().flat_map(|(_, others)| probes.iter().zip(others)).all(|(probe, other)| {
            let overdue_since = other.lateness.filter(|_| other.is_overdue).map(|(since, _)| since);
            !probe.is_overdue && probe.answered_at >= overdue_since
        })
    };
    comparison.is_outage = !connected().any(|(_, probes)| is_working(&probes));
    comparison
}

impl Probe {
    /// Returns whether this node shows that a `delay` at another, late from `since`, is that node's own.
    fn is_witness(&self, since: Instant, delay: Duration) -> bool {
        let own_delay = self.answer_delay.max(self.lateness.map_or(Duration::ZERO, |it| it.1));
        self.answered_at >= Some(since) && delay >= self.timeout.max(own_delay * DELAY_RATIO)
    }
}

/// Derives a probe's timeout from its recent delays.
#[derive(Clone)]
pub struct DelayHistory {
    detector: FailureDetector,
    created_at: Instant,
}

impl DelayHistory {
    pub fn new(min_timeout: Duration, max_timeout: Duration) -> Self {
        let mut detector = FailureDetector::new(min_timeout, max_timeout, Duration::ZERO);
        detector.record_delay(Duration::ZERO, Duration::ZERO);
        detector.record_delay(INITIAL_HISTORY, Duration::ZERO);
        Self { detector, created_at: Instant::now() }
    }

    pub fn record_delay(&mut self, now: Instant, delay: Duration) {
        self.detector.record_delay(INITIAL_HISTORY + (now - self.created_at), delay);
    }

    pub fn get_timeout(&self) -> Duration {
        self.detector.get_timeout()
    }
}

/// The service checks on one connection. A check lasts until one of its queries succeeds.
pub struct ServiceChecks {
    history: DelayHistory,
    /// When the pending check would have been answered without any delay.
    expected_at: Option<Instant>,
    /// The request id of the pending check's query, until a response shows that it has arrived.
    unconfirmed_id: Option<u64>,
    answered_at: Option<Instant>,
    /// Those of the latest two checks, the latest first. One slow answer may be from a stall that has ended.
    delays: [Duration; 2],
    /// Since when both have been late.
    slow_since: Option<Instant>,
}

impl Default for ServiceChecks {
    fn default() -> Self {
        Self {
            history: DelayHistory::new(MIN_SERVICE_TIMEOUT, MAX_SERVICE_TIMEOUT),
            expected_at: None,
            unconfirmed_id: None,
            answered_at: None,
            delays: [Duration::ZERO; 2],
            slow_since: None,
        }
    }
}

impl ServiceChecks {
    pub fn record_start(&mut self, expected_at: Instant, query_id: u64) {
        (self.expected_at, self.unconfirmed_id) = (Some(expected_at), Some(query_id));
    }

    /// A node reads requests in the order of their ids.
    pub fn record_response(&mut self, id: u64) {
        self.unconfirmed_id.take_if(|query_id| *query_id <= id);
    }

    /// Restarts the pending check's delay if its query may be waiting behind a slow upload, which says
    /// nothing about the node. Returns whether it did.
    pub fn postpone_check(&mut self, now: Instant) -> bool {
        let expected_at = self.expected_at.as_mut().filter(|_| self.unconfirmed_id.is_some());
        expected_at.map(|expected_at| *expected_at = now.max(*expected_at)).is_some()
    }

    /// Returns when the pending check becomes late, unless it is late at `now`.
    pub fn get_next_late_time(&self, now: Instant) -> Option<Instant> {
        self.expected_at.map(|at| at + MIN_SERVICE_TIMEOUT).filter(|late_at| *late_at > now)
    }

    pub fn is_pending(&self) -> bool {
        self.expected_at.is_some()
    }

    /// Returns the lower of the latest two delays.
    pub fn record_answer(&mut self, now: Instant) -> Duration {
        let late_since = self.get_probe(now).lateness.map(|(since, _)| since);
        let delay = now - self.expected_at.take().unwrap_or(now);
        (self.delays, self.answered_at) = ([delay, self.delays[0]], Some(now));
        self.history.record_delay(now, delay);
        let lasting_delay = delay.min(self.delays[1]);
        self.slow_since = late_since.filter(|_| lasting_delay >= MIN_SERVICE_TIMEOUT);
        lasting_delay
    }

    pub fn get_timeout(&self) -> Duration {
        self.history.get_timeout()
    }

    pub fn get_probe(&self, now: Instant) -> Probe {
        let wait = self.expected_at.map_or(Duration::ZERO, |expected_at| now - expected_at);
        let late_at = self.expected_at.map(|at| at + MIN_SERVICE_TIMEOUT).filter(|at| *at <= now);
        let delay = wait.max(self.delays[0].min(self.delays[1]));
        let is_recent = self.answered_at.is_some_and(|at| now < at + MAX_ANSWER_AGE);
        let slow_since = self.slow_since.filter(|_| is_recent);
        Probe {
            lateness: slow_since.or(late_at).map(|since| (since, delay)),
            is_pending: self.is_pending(),
            is_overdue: wait >= self.get_timeout(),
            answered_at: self.answered_at,
            answer_delay: self.delays[0],
            timeout: self.get_timeout(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn millis(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    /// Returns a node whose checks took `delays_ms`, the last of them until `now`.
    fn build_checks(now: Instant, delays_ms: &[u64]) -> ServiceChecks {
        let mut checks = ServiceChecks::default();
        for delay_ms in delays_ms {
            checks.record_start(now - millis(*delay_ms), 1);
            checks.record_answer(now);
        }
        checks
    }

    fn compare_checks(now: Instant, nodes: &[ServiceChecks]) -> Comparison {
        let get_probes = |checks: &ServiceChecks| Some([Probe::default(), checks.get_probe(now)]);
        compare_nodes(&Vec::from_iter(nodes.iter().map(get_probes)))
    }

    #[test]
    fn suspect_slow_node_only_beside_much_faster_one() {
        let now = Instant::now() + Duration::from_secs(60);
        for (delays_ms, other_delays_ms, expected) in [
            (&[400, 400][..], &[1][..], Suspicion::Slow),
            (&[2000, 2000], &[1], Suspicion::Failed),
            (&[400, 400], &[], Suspicion::None),
            (&[400, 400], &[150], Suspicion::None),
            // The other node is quick now, but has been as slow.
            (&[400, 400], &[400, 400, 400, 1], Suspicion::None),
            // The stall has ended.
            (&[1, 3000], &[3000, 1], Suspicion::None),
        ] {
            let nodes = [build_checks(now, delays_ms), build_checks(now, other_delays_ms)];
            let comparison = compare_checks(now, &nodes);
            assert_eq!(comparison.suspicions, [expected, Suspicion::None], "{delays_ms:?}");
            assert!(!comparison.is_outage);
        }
    }

    #[test]
    fn report_outage_until_another_node_answers() {
        let started_at = Instant::now();
        let mut nodes = [build_checks(started_at, &[0]), build_checks(started_at, &[0])];
        nodes[0].record_start(started_at, 1);
        let now = started_at + millis(200);
        let comparison = compare_checks(now, &nodes);
        assert_eq!(comparison.suspicions, [Suspicion::None; 2]);
        assert!(comparison.is_outage && comparison.requests.contains(&(1, ProbeKind::Service)));
        nodes[1].record_start(now, 1);
        nodes[1].record_answer(now);
        let comparison = compare_checks(now, &nodes);
        assert_eq!(comparison.suspicions, [Suspicion::Slow, Suspicion::None]);
        assert!(!comparison.is_outage);
    }

    #[test]
    fn stop_probing_nodes_that_are_equally_slow() {
        let now = Instant::now() + Duration::from_secs(60);
        let nodes = [build_checks(now, &[300; 4]), build_checks(now, &[250; 4])];
        assert_eq!(compare_checks(now, &nodes).requests, []);
    }
}
