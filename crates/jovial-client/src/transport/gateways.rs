//! The task that keeps a router connected to its gateways, and tells calls when to leave one.
//!
//! A handshake costs a node as much as tens of requests, so only this task dials nodes, and after the
//! start one at a time. A late node keeps its connection, and is not replaced while another works.

use std::sync::{Arc, Weak};
use std::time::Duration;

use jovial_proto::control::{NodeEntry, NodeState, Topology};
use jovial_types::{GroupId, NodeId};
use tokio::time::Instant;

use super::link::LinkStatus;
use super::monitor::MIN_PING_TIMEOUT;
use super::router::MAX_HINT_AGE;
use super::selection::{self, Candidate, Phase, Plan};
use super::suspicion::{self, ProbeKind, Suspicion};
use super::{Dialer, Link, Router};
use crate::backoff::{Backoff, add_jitter};

/// The shortest interval between dials, in timeouts of a ping, which grow with the load of the nodes.
const PING_TIMEOUTS_PER_DIAL: u32 = 8;
/// While a gateway works, the interval doubles up to this one.
const MAX_DIAL_INTERVAL: Duration = Duration::from_secs(5);
/// While none works, each node that is open or opening multiplies the interval by this, since it makes
/// a common cause more likely. The limit is higher if nodes respond, and so pay for each handshake.
const SEARCH_INTERVAL_FACTOR: u32 = 3;
const MAX_SEARCH_INTERVAL: Duration = Duration::from_secs(8);
const MAX_SILENT_SEARCH_INTERVAL: Duration = Duration::from_secs(2);
/// While none works, nodes that refuse connections are tried `gateway_count` times in at least this interval.
const MIN_OUTAGE_RETRY_INTERVAL: Duration = Duration::from_millis(30);
/// Other nodes are measured at doubling intervals, within these bounds.
const MIN_EXPLORATION_INTERVAL: Duration = Duration::from_secs(1);
const MAX_EXPLORATION_INTERVAL: Duration = Duration::from_secs(60);
/// How often a connection that is no longer needed is checked for pending requests.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// A node that takes this client's requests.
#[derive(Clone)]
pub(crate) struct Gateway {
    pub node: NodeId,
    pub link: Arc<Link>,
    /// Gateways that are equally near have the same tier. Lower is nearer.
    pub tier: u32,
    pub column: Option<usize>,
    /// Calls prefer such a gateway to an equally near one.
    pub is_steady: bool,
}

/// A node's link, and its status at the start of a step.
struct Peer {
    node: NodeId,
    link: Arc<Link>,
    status: LinkStatus,
}

/// Spaces dials at doubling intervals.
#[derive(Default)]
struct DialPacer {
    interval: Duration,
    due_at: Option<Instant>,
}

impl DialPacer {
    /// Dials `peer` if that is due. Returns when to call again.
    fn dial(&mut self, now: Instant, peer: &Peer, bounds: (Duration, Duration)) -> Instant {
        if self.due_at.take_if(|due_at| now >= *due_at).is_some() {
            peer.link.connect();
        }
        *self.due_at.get_or_insert_with(|| {
            self.interval = (2 * self.interval).max(bounds.0).min(bounds.1);
            now + add_jitter(self.interval)
        })
    }
}

/// The search for a node that works, while no connected one does.
struct Search {
    backoff: Backoff,
    /// The latest dial, or the start of the search.
    dialed_at: Instant,
    dialed_node: Option<NodeId>,
    /// The random factor of the next interval.
    jitter: f64,
}

fn draw_jitter() -> f64 {
    add_jitter(Duration::from_secs(1)).as_secs_f64()
}

pub(super) struct GatewaySelector {
    gateway_count: usize,
    /// Decides this client's priority for each node.
    seed: u64,
    /// Whether it looks for nearer nodes. Otherwise it relies on distances that it was given.
    is_measuring: bool,
    is_starting: bool,
    search: Option<Search>,
    /// When a node responded after none had. The outage was probably the cause of all earlier failures.
    recovered_at: Option<Instant>,
    had_response: bool,
    members: Vec<NodeId>,
    /// The result of `Topology::estimate_columns`, with the version of that topology.
    columns: Option<(u64, Vec<Option<usize>>)>,
    member_pacer: DialPacer,
    exploration_pacer: DialPacer,
    next_refresh_at: Instant,
}

impl GatewaySelector {
    pub fn new(gateway_count: usize, seed: u64, is_measuring: bool) -> Self {
        Self {
            gateway_count,
            seed,
            is_measuring,
            is_starting: true,
            search: None,
            recovered_at: None,
            had_response: true,
            members: Vec::new(),
            columns: None,
            member_pacer: DialPacer::default(),
            exploration_pacer: DialPacer::default(),
            next_refresh_at: Instant::now() + add_jitter(MAX_HINT_AGE),
        }
    }

    pub async fn run(mut self, router: Weak<Router>, dialer: Arc<Dialer>) {
        loop {
            dialer.link_changed.notified().await;
            while let Some(next_step_at) = router.upgrade().and_then(|router| self.step(&router)) {
                let _ = tokio::time::timeout_at(next_step_at, dialer.link_changed.notified()).await;
            }
        }
    }

    /// Returns when to run again if no link changes.
    fn step(&mut self, router: &Arc<Router>) -> Option<Instant> {
        let (now, (topology, links)) = (Instant::now(), router.list_nodes());
        if links.is_empty() {
            return None;
        }
        let describe =
            |(node, link): (NodeId, Arc<Link>)| Peer { node, status: link.get_status(), link };
        let peers: Vec<_> = links.into_iter().map(describe).collect();
        let has_response = peers.iter().any(|peer| peer.status.is_responsive());
        if !std::mem::replace(&mut self.had_response, has_response) && has_response {
            self.recovered_at = Some(now);
        }
        let candidates = self.list_candidates(&topology, &peers);
        let plan = selection::plan_connections(&candidates, self.gateway_count);
        if std::mem::take(&mut self.is_starting) {
            let dials =
                if self.is_measuring { selection::plan_survey(&candidates) } else { plan.members };
            dials.into_iter().for_each(|index| peers[index].link.connect());
            return Some(now);
        }
        let comparison =
            suspicion::compare_nodes(&Vec::from_iter(peers.iter().map(|it| it.status.probes)));
        for &(index, kind) in &comparison.requests {
            peers[index].link.request_probe(kind);
        }

        let gateways = self.choose_gateways(&candidates, &plan, &peers, &comparison.suspicions);
        let is_closed = |gateway: &Gateway| !gateway.link.is_connected();
        let has_lost_gateway = router.list_gateways().iter().any(is_closed);
        let build_gateway = |index: &usize| Gateway {
            node: peers[*index].node,
            link: peers[*index].link.clone(),
            tier: plan.ranking.iter().find(|it| it.0 == *index).map_or(0, |it| it.1),
            column: candidates[*index].column,
            is_steady: peers[*index].status.is_steady(),
        };
        router.publish_gateways(gateways.iter().map(build_gateway).collect());
        let searched_node = self.search.as_ref().and_then(|search| search.dialed_node);
        let mut is_settled = router.close_idle_seeds();
        for (index, Peer { node, link, status }) in peers.iter().enumerate() {
            // A call that leaves a node must find another.
            let is_left = !gateways.is_empty() && !gateways.contains(&index);
            link.set_suspicion(if is_left {
                comparison.suspicions[index]
            } else {
                Suspicion::None
            });
            let is_needed = gateways.contains(&index)
                || plan.members.contains(&index)
                || searched_node == Some(*node);
            is_settled &= status.phase != Phase::Open || is_needed || link.close_if_idle();
        }

        let dial_at = if comparison.is_outage {
            self.search_for_gateway(now, selection::plan_search(&candidates, &plan), &peers)
        } else {
            self.search = None;
            self.improve_gateways(now, &plan, &peers)
        };
        if has_lost_gateway || !has_response {
            // The nodes may have been replaced, or have other addresses now.
            router.schedule_refresh();
        }
        // A client that makes no call must learn of new nodes too, while it still reaches an old one.
        if now >= self.next_refresh_at {
            self.next_refresh_at = now + add_jitter(MAX_HINT_AGE);
            router.refresh_old_hints();
        }
        let close_at = (!is_settled).then(|| now + IDLE_CHECK_INTERVAL);
        let recheck_at = comparison.recheck_delay.map(|delay| now + delay);
        [dial_at, close_at, recheck_at, Some(self.next_refresh_at)].into_iter().flatten().min()
    }

    fn list_candidates<'a>(
        &mut self,
        topology: &'a Topology,
        peers: &[Peer],
    ) -> Vec<Candidate<'a>> {
        let voters = topology.get_group(GroupId::AUTHORITY).map_or(&[][..], |it| &it.replicas);
        self.columns.take_if(|(version, _)| *version != topology.version);
        let (_, columns) =
            &*self.columns.get_or_insert_with(|| (topology.version, topology.estimate_columns()));
        let has_grid = columns.iter().any(Option::is_some);
        let build_candidate =
            |((entry, column), Peer { node, status, .. }): ((&'a NodeEntry, &Option<_>), &Peer)| {
                // Every commit waits for such nodes three times, so they should have no other work.
                let is_dedicated_voter = has_grid && column.is_none() && voters.contains(node);
                let is_outdated =
                    status.phase == Phase::Closed && status.attempted_at < self.recovered_at;
                Candidate {
                    zone: &entry.zone,
                    column: *column,
                    priority: u64::from(is_dedicated_voter) << 63
                        | mix_bits(self.seed ^ u64::from(node.0)) >> 1,
                    is_draining: entry.state != NodeState::Active,
                    distance: status.distance.clone(),
                    phase: status.phase,
                    has_failed: status.has_failed && !is_outdated,
                    attempted_at: status.attempted_at,
                }
            };
        topology.nodes.iter().zip(columns).zip(peers).map(build_candidate).collect()
    }

    /// Returns the best nodes that are not suspected. If none of those responds, returns the best that do.
    fn choose_gateways(
        &self,
        candidates: &[Candidate],
        plan: &Plan,
        peers: &[Peer],
        suspicions: &[Suspicion],
    ) -> Vec<usize> {
        let take_best = |is_usable: &dyn Fn(&usize) -> bool| {
            let ranking = plan.ranking.iter().copied().filter(|(index, _)| is_usable(index));
            selection::take_members(candidates, ranking, self.gateway_count)
        };
        let is_responsive = |index: &usize| peers[*index].status.is_responsive();
        let trusted = take_best(&|index| {
            candidates[*index].phase == Phase::Open && suspicions[*index] == Suspicion::None
        });
        if trusted.iter().any(is_responsive) { trusted } else { take_best(&is_responsive) }
    }

    /// Fills a vacancy, returns to a failed node, or measures another. Returns when to call again.
    fn improve_gateways(&mut self, now: Instant, plan: &Plan, peers: &[Peer]) -> Option<Instant> {
        let previous_members = std::mem::replace(
            &mut self.members,
            Vec::from_iter(plan.members.iter().map(|it| peers[*it].node)),
        );
        let has_lost_member =
            |peer: &Peer| peer.status.has_failed && previous_members.contains(&peer.node);
        if plan.dial.is_none() || peers.iter().any(has_lost_member) {
            self.member_pacer = DialPacer::default();
        }
        let bounds = (get_min_dial_interval(peers), MAX_DIAL_INTERVAL);
        let dial_at = plan.dial.map(|index| self.member_pacer.dial(now, &peers[index], bounds));
        let bounds = (MIN_EXPLORATION_INTERVAL, MAX_EXPLORATION_INTERVAL);
        let exploration = plan.exploration.filter(|_| self.is_measuring);
        let exploration_at =
            exploration.map(|index| self.exploration_pacer.dial(now, &peers[index], bounds));
        dial_at.into_iter().chain(exploration_at).min()
    }

    /// Dials the node at `index` if that is due. Returns when to call again.
    fn search_for_gateway(
        &mut self,
        now: Instant,
        index: Option<usize>,
        peers: &[Peer],
    ) -> Option<Instant> {
        let search = self.search.get_or_insert_with(|| Search {
            backoff: Backoff::new(MIN_OUTAGE_RETRY_INTERVAL),
            dialed_at: now,
            dialed_node: None,
            jitter: draw_jitter(),
        });
        let peer = &peers[index?];
        let used_count = peers.iter().filter(|it| it.status.phase != Phase::Closed).count();
        let was_refused = peers
            .iter()
            .any(|it| Some(it.node) == search.dialed_node && it.status.phase == Phase::Closed);
        let interval = if used_count > 0 && (!was_refused || peer.status.has_failed) {
            let factor = SEARCH_INTERVAL_FACTOR.saturating_pow(used_count as u32 - 1);
            let limit =
                if self.had_response { MAX_SEARCH_INTERVAL } else { MAX_SILENT_SEARCH_INTERVAL };
            let limit = if was_refused { search.backoff.get_delay() * 2 } else { limit };
            get_min_dial_interval(peers).saturating_mul(factor).min(limit)
        } else if peer.status.has_failed {
            search.backoff.get_delay() / self.gateway_count as u32
        } else {
            Duration::ZERO
        };
        let due_at = search.dialed_at + interval.mul_f64(search.jitter);
        if now < due_at {
            return Some(due_at);
        }
        peer.link.connect();
        (search.dialed_at, search.dialed_node, search.jitter) =
            (now, Some(peer.node), draw_jitter());
        Some(now)
    }
}

fn get_min_dial_interval(peers: &[Peer]) -> Duration {
    let probes = peers.iter().filter_map(|peer| peer.status.probes);
    let timeout = probes.map(|probes| probes[ProbeKind::Ping as usize].timeout).min();
    timeout.unwrap_or(MIN_PING_TIMEOUT) * PING_TIMEOUTS_PER_DIAL
}

/// The finalizer of SplitMix64.
fn mix_bits(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
