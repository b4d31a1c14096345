//! Tracks which node leads each partition that this node sends requests to.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use jovial_types::{GroupId, NodeId};

use super::Forward;
use super::leader_search::HeldRequest;
use crate::Monotonic;

/// The interval between the probes of a partition grows with the duration of their series, whether or not they
/// are answered. Every gateway probes a leader that is slow for its load, which would otherwise slow it further.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(15);
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(400);
const PROBE_SERIES_DIVISOR: u32 = 4;
/// A series ends when no probe is needed for this long beyond its interval.
const MAX_PROBE_GAP: Duration = Duration::from_millis(100);
/// A wide probe goes to every node. After an outage all partitions lack a leader at once, so they share
/// an interval of this much for each node. A partition first waits as long for its replicas.
const WIDE_PROBE_INTERVAL_PER_NODE: Duration = Duration::from_millis(15);
/// A pre-vote, a vote, the first entry and the announcement.
const ELECTION_ROUND_TRIPS: u32 = 4;
/// What an election may take, besides its round trips.
const MIN_ELECTION_TIMEOUT: Duration = Duration::from_millis(80);

#[derive(Debug, Default)]
struct Route {
    /// The term and the node of the newest leader that answered a probe.
    leader: Option<(u64, NodeId)>,
    /// The leader that the local replica followed when `leader` was set.
    local_hint: Option<NodeId>,
    /// The first and the latest probe of a series.
    first_probe_at: Monotonic,
    last_probe_at: Option<Monotonic>,
    /// When the latest outcome of a forwarded mutation arrived.
    last_outcome_at: Option<Monotonic>,
    unanswered_since: Option<Monotonic>,
    /// Since when requests have waited for a leader, which may answer probes and yet be unreachable.
    held_since: Option<Monotonic>,
}

impl Route {
    fn get_probe_interval(&self) -> Duration {
        let duration = self.last_probe_at.unwrap_or_default() - self.first_probe_at;
        (duration / PROBE_SERIES_DIVISOR).clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL)
    }
}

#[derive(Debug, Default)]
pub struct Router {
    routes: BTreeMap<GroupId, Route>,
    /// The partitions that wait for a probe of every node, and when the next one may have it.
    wide_probes: VecDeque<GroupId>,
    next_wide_probe_at: Monotonic,
    /// By the partition whose leader they wait for, in order of arrival.
    pub held_requests: BTreeMap<GroupId, Vec<HeldRequest>>,
    /// The same for other gateways' requests, each with its gateway and its time of arrival.
    pub held_forwards: BTreeMap<GroupId, Vec<(NodeId, Monotonic, Box<Forward>)>>,
    /// The round trip to a majority of the nodes, as of the latest probe.
    pub round_trip: Duration,
}

impl Router {
    /// Returns `None` if the local replica has since begun to follow another leader, `local_hint`.
    pub fn get_leader(&self, partition: GroupId, local_hint: Option<NodeId>) -> Option<NodeId> {
        let route = self.routes.get(&partition)?;
        Some(route.leader.filter(|_| local_hint.is_none() || local_hint == route.local_hint)?.1)
    }

    pub fn get_election_timeout(&self) -> Duration {
        MIN_ELECTION_TIMEOUT + ELECTION_ROUND_TRIPS * self.round_trip
    }

    /// Returns whether probes have had no answer for longer than an election takes.
    pub fn is_unavailable(&self, now: Monotonic, partition: GroupId) -> bool {
        let unanswered_since = self.routes.get(&partition).and_then(|route| route.unanswered_since);
        unanswered_since.is_some_and(|since| now >= since + self.get_election_timeout())
    }

    pub fn record_outcome(&mut self, now: Monotonic, partition: GroupId) {
        self.routes.entry(partition).or_default().last_outcome_at = Some(now);
    }

    /// Returns whether no probe of `partition` is unanswered, and a probe or an outcome is later than `time`.
    pub fn has_answered_since(&self, partition: GroupId, time: Monotonic) -> bool {
        self.routes.get(&partition).is_some_and(|it| {
            it.unanswered_since.is_none() && it.last_probe_at.max(it.last_outcome_at) > Some(time)
        })
    }

    /// Lists the partitions with held requests.
    pub fn list_awaited_partitions(&self) -> BTreeSet<GroupId> {
        self.held_requests.keys().chain(self.held_forwards.keys()).copied().collect()
    }

    /// Returns whether the held requests of `partition` go on waiting. If they have waited too long
    /// for an election, the partition becomes unavailable.
    pub fn review_hold(&mut self, now: Monotonic, partition: GroupId, is_electing: bool) -> bool {
        let timeout = self.get_election_timeout();
        let route = self.routes.entry(partition).or_default();
        let held_since = route.held_since.take().unwrap_or(now);
        if is_electing && now >= held_since + timeout {
            route.unanswered_since = Some(held_since);
        } else if is_electing {
            route.held_since = Some(held_since);
        }
        route.held_since.is_some()
    }

    /// Returns whether to probe the replicas of `partition` now.
    pub fn begin_probe(&mut self, now: Monotonic, partition: GroupId) -> bool {
        let route = self.routes.entry(partition).or_default();
        let is_due = route
            .last_probe_at
            .is_none_or(|probed_at| now >= probed_at + route.get_probe_interval());
        if is_due {
            let interval = route.get_probe_interval();
            if route.last_probe_at.is_none_or(|it| now >= it + interval + MAX_PROBE_GAP) {
                route.first_probe_at = now;
            }
            route.last_probe_at = Some(now);
            route.unanswered_since.get_or_insert(now);
        }
        is_due
    }

    /// Returns a partition whose leader to look for on all `node_count` nodes, because its replicas
    /// do not answer. `partition` gets a turn if that holds for it.
    pub fn begin_wide_probe(
        &mut self,
        now: Monotonic,
        partition: GroupId,
        node_count: usize,
    ) -> Option<GroupId> {
        let interval = WIDE_PROBE_INTERVAL_PER_NODE * node_count as u32;
        let is_overdue = |router: &Self, partition| {
            router.is_unavailable(now.saturating_sub(interval), partition)
        };
        if is_overdue(self, partition) && !self.wide_probes.contains(&partition) {
            self.wide_probes.push_back(partition);
        }
        while now >= self.next_wide_probe_at {
            let partition = self.wide_probes.pop_front()?;
            if is_overdue(self, partition) {
                self.next_wide_probe_at = now + interval;
                return Some(partition);
            }
        }
        None
    }

    /// `hint` is the leader that the refusing node names.
    pub fn handle_not_leader(
        &mut self,
        partition: GroupId,
        hint: Option<NodeId>,
        local_hint: Option<NodeId>,
    ) {
        let route = self.routes.entry(partition).or_default();
        if let Some(node) = hint {
            (route.leader, route.local_hint) = (Some((0, node)), local_hint);
        }
    }

    /// Returns `None` for a deposed leader, or else whether `node` has led an earlier term, whose
    /// requests are lost.
    pub fn handle_is_leader(
        &mut self,
        partition: GroupId,
        (term, node): (u64, NodeId),
        local_hint: Option<NodeId>,
    ) -> Option<bool> {
        let route = self.routes.entry(partition).or_default();
        // A forced recovery can lower the term, so any answer to an unanswered probe counts.
        if route.leader > Some((term, node)) && route.unanswered_since.is_none() {
            return None;
        }
        (route.unanswered_since, route.local_hint) = (None, local_hint);
        let previous = route.leader.replace((term, node));
        Some(
            previous
                .is_some_and(|(earlier, leader)| leader == node && ![0, term].contains(&earlier)),
        )
    }
}

#[test]
fn take_an_outcome_for_the_answer_to_a_probe() {
    let (mut router, partition, at) = (Router::default(), GroupId(2), Duration::from_millis);
    router.record_outcome(at(100), partition);
    assert!(router.has_answered_since(partition, at(99)));
    assert!(!router.has_answered_since(partition, at(100)));
    router.begin_probe(at(200), partition);
    router.record_outcome(at(210), partition);
    assert!(!router.has_answered_since(partition, at(0)), "the probe is still unanswered");
}

/// Asks for a probe of each partition in each of `millis`. Returns the number of probes, and the wide ones.
#[cfg(test)]
fn run_probes(
    router: &mut Router,
    partition_count: u32,
    millis: std::ops::Range<u64>,
    is_answered: bool,
) -> (usize, Vec<GroupId>) {
    let (mut probe_count, mut wide_probes) = (0, Vec::new());
    for now in millis.map(Duration::from_millis) {
        for partition in (0..partition_count).map(GroupId) {
            if router.begin_probe(now, partition) {
                probe_count += 1;
                wide_probes.extend(router.begin_wide_probe(now, partition, 48));
            }
            if is_answered {
                router.handle_is_leader(partition, (1, NodeId(1)), None);
            }
        }
    }
    (probe_count, wide_probes)
}

#[test]
fn probe_a_slow_leader_less_often_until_the_series_ends() {
    let router = &mut Router::default();
    assert_eq!(run_probes(router, 1, 0..61, true), (5, Vec::new()));
    run_probes(router, 1, 61..2000, true);
    assert_eq!(run_probes(router, 1, 2000..6000, true), (10, Vec::new()));
    assert_eq!(run_probes(router, 1, 6500..6561, true), (5, Vec::new()));
}

#[test]
fn share_wide_probes_among_partitions_without_leaders() {
    let (_, wide_probes) = run_probes(&mut Router::default(), 192, 0..10_000, false);
    assert!((8..14).contains(&wide_probes.len()), "{wide_probes:?}");
    assert_eq!(BTreeSet::from_iter(&wide_probes).len(), wide_probes.len(), "{wide_probes:?}");
}
