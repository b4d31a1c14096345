//! The task that keeps a router connected to its gateways, and tells calls when to leave one.

use std::sync::{Arc, Weak};
use std::time::Duration;

use jovial_proto::control::{NodeState, Topology};
use jovial_types::NodeId;
use tokio::time::Instant;

use super::link::{Fault, LinkStatus};
use super::router::MAX_HINT_AGE;
use super::selection::{self, Candidate, HANDSHAKE_STAGGER, Phase, Plan};
use super::{Dialer, Link, Router};
use crate::backoff::{Backoff, add_jitter};

/// While no gateway works, failed nodes are tried at least this far apart.
const MIN_OUTAGE_RETRY_INTERVAL: Duration = Duration::from_millis(30);
/// Otherwise they are tried at this fraction of the fault's duration, within the bounds.
const RETRY_INTERVAL_DIVISOR: u32 = 64;
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(500);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// Other nodes are measured at doubling intervals, within these bounds.
const MIN_EXPLORATION_INTERVAL: Duration = Duration::from_secs(1);
const MAX_EXPLORATION_INTERVAL: Duration = Duration::from_secs(60);
/// A node is slow if the check of its service takes this many times as long as another's.
const SLOW_SERVICE_RATIO: u32 = 4;

/// A node that takes this client's requests.
#[derive(Clone)]
pub(crate) struct Gateway {
    pub node: NodeId,
    pub link: Arc<Link>,
    /// Gateways that are equally near have the same tier. Lower is nearer.
    pub tier: u32,
}

/// A node's link, and its status at the start of a step.
struct Peer {
    node: NodeId,
    link: Arc<Link>,
    status: LinkStatus,
}

pub(super) struct GatewaySelector {
    gateway_count: usize,
    /// Decides this client's priority for each node.
    seed: u64,
    /// Whether it looks for nearer nodes. Otherwise it relies on distances that it was given.
    is_measuring: bool,
    needs_survey: bool,
    /// Set while no gateway works.
    outage: Option<Backoff>,
    /// When the latest outage ended. It was probably the cause of all earlier failures.
    recovered_at: Option<Instant>,
    next_retry_at: Instant,
    next_refresh_at: Instant,
    next_exploration_at: Instant,
    exploration_interval: Duration,
}

impl GatewaySelector {
    pub fn new(gateway_count: usize, seed: u64, is_measuring: bool) -> Self {
        let now = Instant::now();
        Self {
            gateway_count,
            seed,
            is_measuring,
            needs_survey: is_measuring,
            outage: None,
            recovered_at: None,
            next_retry_at: now,
            next_refresh_at: now + add_jitter(MAX_HINT_AGE),
            next_exploration_at: now + add_jitter(MIN_EXPLORATION_INTERVAL),
            exploration_interval: MIN_EXPLORATION_INTERVAL,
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
        let mut peers: Vec<_> = links.into_iter().map(describe).collect();
        mark_slow_peers(&mut peers);
        let has_healthy_peer = peers.iter().any(|peer| peer.status.is_healthy());
        if !has_healthy_peer {
            self.outage.get_or_insert_with(|| Backoff::new(MIN_OUTAGE_RETRY_INTERVAL));
        } else if self.outage.take().is_some() {
            self.recovered_at = Some(now);
        }
        let mut candidates = self.list_candidates(&topology, &peers);
        if std::mem::take(&mut self.needs_survey) {
            for index in selection::plan_survey(&candidates) {
                peers[index].link.connect();
                candidates[index].phase = Phase::Connecting { since: now };
            }
        }
        let plan = selection::plan_connections(&candidates, self.gateway_count, now);
        let gateways = self.list_gateways(&plan, &peers);
        let mut is_settled = plan.dials.is_empty() && router.close_idle_seeds();
        let is_gateway = |node: NodeId| gateways.iter().any(|gateway| gateway.node == node);
        let mut faulty_count = 0;
        for (rank, &(index, _)) in plan.ranking.iter().enumerate() {
            let Peer { node, link, status } = &peers[index];
            faulty_count += usize::from(status.phase == Phase::Open && status.fault.is_some());
            let is_needed = is_gateway(*node)
                || rank < plan.retained_count && faulty_count < self.gateway_count;
            is_settled &= match status.phase {
                Phase::Closed => true,
                Phase::Connecting { .. } => status.fault.is_some(),
                Phase::Open => is_needed || link.close_if_idle(),
            };
        }
        let is_abandoned = |peer: &&Peer| {
            peer.status.phase == Phase::Open
                && !is_gateway(peer.node)
                && has_proven_standby(&peer.status, &gateways)
        };
        let abandoned: Vec<_> = peers.iter().filter(is_abandoned).map(|peer| peer.node).collect();
        let is_closed = |gateway: &Gateway| !gateway.link.is_connected();
        let has_lost_gateway = router.list_gateways().iter().any(is_closed);
        router.publish_gateways(gateways, &abandoned);
        plan.dials.iter().for_each(|index| peers[*index].link.connect());
        let retry_at = self.retry_failed_nodes(now, &plan, &peers);
        let exploration_at = plan
            .exploration
            .filter(|_| self.is_measuring)
            .map(|index| self.explore_node(now, &peers[index]));
        if has_lost_gateway || !plan.retries.is_empty() && !has_healthy_peer {
            // The nodes may have been replaced, or have other addresses now.
            router.schedule_refresh();
        }
        // A client that makes no call must learn of new nodes too, while it still reaches an old one.
        if now >= self.next_refresh_at {
            self.next_refresh_at = now + add_jitter(MAX_HINT_AGE);
            router.refresh_old_hints();
        }
        let check_at = (!is_settled).then(|| now + HANDSHAKE_STAGGER);
        [retry_at, exploration_at, check_at, Some(self.next_refresh_at)].into_iter().flatten().min()
    }

    fn list_candidates<'a>(&self, topology: &'a Topology, peers: &[Peer]) -> Vec<Candidate<'a>> {
        let build_candidate =
            |(entry, Peer { node, status, .. }): (&'a jovial_proto::control::NodeEntry, &Peer)| {
                let is_outdated =
                    status.phase == Phase::Closed && status.attempted_at < self.recovered_at;
                Candidate {
                    zone: &entry.zone,
                    priority: mix_bits(self.seed ^ u64::from(node.0)),
                    is_draining: entry.state != NodeState::Active,
                    round_trip: status.round_trip,
                    phase: status.phase,
                    has_failed: status.fault.is_some() && !is_outdated,
                    attempted_at: status.attempted_at,
                }
            };
        topology.nodes.iter().zip(peers).map(build_candidate).collect()
    }

    /// Returns the best healthy nodes. If there is none, returns those that at least respond.
    fn list_gateways(&self, plan: &Plan, peers: &[Peer]) -> Vec<Gateway> {
        let list = |is_usable: fn(&LinkStatus) -> bool| -> Vec<_> {
            let ranking = plan.ranking.iter().map(|(index, tier)| (&peers[*index], *tier));
            let usable =
                ranking.filter(|(peer, _)| is_usable(&peer.status)).take(self.gateway_count);
            usable
                .map(|(peer, tier)| Gateway { node: peer.node, link: peer.link.clone(), tier })
                .collect()
        };
        let healthy = list(LinkStatus::is_healthy);
        if healthy.is_empty() { list(LinkStatus::is_responsive) } else { healthy }
    }

    /// Returns when the next retry is due, if one is needed.
    fn retry_failed_nodes(&mut self, now: Instant, plan: &Plan, peers: &[Peer]) -> Option<Instant> {
        let get_fault_duration = |index: &usize| Some(now - peers[*index].status.fault?.1);
        let duration = plan.retries.iter().filter_map(get_fault_duration).min()?;
        let is_outage = !peers.iter().any(|peer| peer.status.is_responsive());
        let (count, interval) = match self.outage.as_ref().filter(|_| is_outage) {
            Some(backoff) => (self.gateway_count, backoff.draw_delay()),
            None => {
                let interval = duration / RETRY_INTERVAL_DIVISOR;
                (1, add_jitter(interval.clamp(MIN_RETRY_INTERVAL, MAX_RETRY_INTERVAL)))
            }
        };
        if now >= self.next_retry_at {
            plan.retries.iter().take(count).for_each(|index| peers[*index].link.connect());
            self.next_retry_at = now + interval;
        }
        self.next_retry_at = self.next_retry_at.min(now + interval * 2);
        Some(self.next_retry_at)
    }

    /// Returns when the next exploration is due.
    fn explore_node(&mut self, now: Instant, peer: &Peer) -> Instant {
        if now >= self.next_exploration_at {
            peer.link.connect();
            self.exploration_interval =
                (self.exploration_interval * 2).min(MAX_EXPLORATION_INTERVAL);
            self.next_exploration_at = now + add_jitter(self.exploration_interval);
        }
        self.next_exploration_at
    }
}

/// Gives a fault to each node whose service is slow, once another has since shown that it is much
/// faster. Asks the others to show so otherwise.
fn mark_slow_peers(peers: &mut [Peer]) {
    for index in 0..peers.len() {
        let LinkStatus { fault: None, slow_since: Some(since), service_delay, .. } =
            peers[index].status
        else {
            continue;
        };
        let is_faster = |peer: &Peer| {
            peer.status.is_healthy()
                && peer.link.confirm_service_since(since)
                && peer.status.service_delay * SLOW_SERVICE_RATIO <= service_delay
        };
        peers[index].status.fault = peers.iter().any(is_faster).then_some((Fault::Slow, since));
    }
}

/// Returns whether a node has a fault, and one of `gateways` has since shown that it lacks it. Asks
/// them to show so otherwise. Load that slows every node thus repeats no request.
fn has_proven_standby(status: &LinkStatus, gateways: &[Gateway]) -> bool {
    let Some((fault, since)) = status.fault else { return false };
    let mut standbys = gateways.iter().filter(|gateway| gateway.link.get_status().is_healthy());
    standbys.any(|gateway| match fault {
        Fault::Unreachable => gateway.link.confirm_response_since(since),
        Fault::Isolated => gateway.link.confirm_service_since(since),
        // It still answers the calls that it has. A small write that is late leaves it by itself.
        Fault::Slow => false,
    })
}

/// The finalizer of SplitMix64.
fn mix_bits(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
