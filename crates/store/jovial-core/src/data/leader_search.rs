//! What a node does while a partition changes its leader.
//!
//! A new leader announces itself to every node, so no timer is on the path of a failover. Meanwhile a
//! gateway holds its clients' requests, or forwards them to the candidate that it has voted for, which
//! holds them. That lasts as long as an election should take. Probes find a leader whose announcement was lost.

use std::time::Duration;

use jovial_proto::data::DataRequest;
use jovial_types::{GroupId, NodeId};

use super::outbox::Outgoing;
use super::requests::get_partition;
use super::{DataMessage, DataPlane, Forward, PartitionRequest, PartitionResponse};
use crate::{Caller, Monotonic, Now};

/// A request that waits for a leader, with the time at which its client stops waiting.
pub type HeldRequest = (Caller, Monotonic, DataRequest);

impl DataPlane {
    /// Tells all nodes that this one has begun to lead `partition`.
    pub(super) fn announce_leadership(&mut self, partition: GroupId, term: u64) {
        let failed_node = self.replicas.get_failed_predecessor(partition);
        if let Some(node) = failed_node {
            // The announcements must not pass through it.
            self.suspect_failed_leader(node);
        }
        for node in self.link.topology().nodes.iter().filter(|it| Some(it.id) != failed_node) {
            let response = PartitionResponse::IsLeader { term, failed_node };
            self.outbox.send(Outgoing::respond(node.id, partition, response));
        }
    }

    /// Passes the verdict of a quorum on to the routes, whose pings would take much longer. Without a
    /// grid, the verdict on a fellow replica has no further use.
    fn suspect_failed_leader(&mut self, node: NodeId) {
        if self.replicas.get_round_trip(node).is_none() || !self.routes.grid().is_empty() {
            self.routes.suspect_link(node);
        }
    }

    /// Handles an announcement of `leader`, or its answer to a probe.
    pub(super) fn handle_leader(
        &mut self,
        now: Monotonic,
        (partition, leader): (GroupId, NodeId),
        term: u64,
        failed_node: Option<NodeId>,
    ) {
        let (previous, local_hint) =
            (self.find_leader_node(partition), self.replicas.get_presumed_leader(partition));
        let Some(is_new_term) = self.router.handle_is_leader(partition, (term, leader), local_hint)
        else {
            return;
        };
        if is_new_term {
            self.coordinator.record_loss(leader, Some(partition));
        }
        if let Some(node) = failed_node {
            self.suspect_failed_leader(node);
        }
        if failed_node.is_some() || previous != Some(leader) {
            (self.next_check_at, self.next_follow_at) = (now, now);
        }
        if self.find_leader_node(partition) == Some(leader) {
            self.coordinator.record_leader(partition, leader);
        }
    }

    /// Asks the replicas of `partition` which of them leads it.
    pub(super) fn probe_partition(&mut self, now: Monotonic, partition: GroupId) {
        self.router.round_trip = self.link.timeline().get_min_round_trip();
        let topology = self.link.catalog().topology();
        let Some(placement) =
            topology.get_group(partition).filter(|_| self.router.begin_probe(now, partition))
        else {
            return;
        };
        // While the membership changes, the leader may be a node that the target does not name.
        let searched = self.router.begin_wide_probe(now, partition, topology.nodes.len());
        for node in topology.nodes.iter().map(|node| node.id) {
            let is_candidate = placement.replicas.contains(&node)
                || self.router.get_leader(partition, None) == Some(node);
            let probed = Some(partition).filter(|_| is_candidate && searched != Some(partition));
            for partition in probed.into_iter().chain(searched) {
                let request = PartitionRequest::FindLeader;
                self.outbox
                    .send(Outgoing::Message(node, DataMessage::Request { partition, request }));
            }
        }
    }

    /// Returns whether `partition` has no known leader, and has not lacked one for long.
    fn is_electing(&self, now: Monotonic, partition: GroupId) -> bool {
        let is_led_here = self.partitions.get(&partition).is_some_and(|it| it.leader.is_some());
        !is_led_here
            && self.find_leader_node(partition).is_none_or(|node| node == self.node)
            && !self.router.is_unavailable(now, partition)
            && !self.get_target_replicas(partition).is_empty()
    }

    /// Returns the partition whose election `request` should wait for. A request never overtakes a held one.
    pub(super) fn find_awaited_partition(
        &self,
        (now, deadline): (Monotonic, Monotonic),
        request: &DataRequest,
    ) -> Option<GroupId> {
        let is_awaited = |partition: &GroupId| {
            self.router.held_requests.contains_key(partition)
                || self.router.held_forwards.contains_key(partition)
                || self.is_electing(now, *partition)
        };
        let partition = match request {
            DataRequest::Commit { parts, .. } => {
                parts.iter().map(|part| part.partition).find(is_awaited)
            }
            // It would outlast the end of its connection.
            DataRequest::Reserve { .. } => None,
            _ => get_partition(request).filter(is_awaited),
        };
        // A refusal must reach the client in time, or the outcome is unknown to it.
        partition.filter(|_| deadline > now + 2 * self.router.get_election_timeout())
    }

    /// Handles a request of `gateway`, as soon as its partition has a leader.
    pub(super) fn submit_forward(&mut self, now: Now, gateway: NodeId, forward: Box<Forward>) {
        let deadline = now.monotonic + Duration::from_millis(forward.timeout_ms.into());
        match self.find_awaited_partition((now.monotonic, deadline), &forward.request) {
            Some(partition) => {
                let forwards = self.router.held_forwards.entry(partition).or_default();
                forwards.push((gateway, now.monotonic, forward))
            }
            None => self.handle_forward(now, gateway, *forward),
        }
    }

    /// Submits the held requests of each partition whose election has ended, or is overdue.
    pub(super) fn release_held_requests(&mut self, now: Now) {
        for partition in self.router.list_awaited_partitions() {
            let is_electing = self.is_electing(now.monotonic, partition);
            if self.router.review_hold(now.monotonic, partition, is_electing) {
                self.probe_partition(now.monotonic, partition);
                continue;
            }
            let forwards = self.router.held_forwards.remove(&partition).unwrap_or_default();
            for (gateway, arrived_at, mut forward) in forwards {
                let waited_ms = (now.monotonic - arrived_at).as_millis().try_into();
                forward.timeout_ms =
                    forward.timeout_ms.saturating_sub(waited_ms.unwrap_or(u32::MAX));
                self.handle_forward(now, gateway, *forward);
            }
            let requests = self.router.held_requests.remove(&partition).unwrap_or_default();
            for (caller, deadline, request) in requests {
                if let Err(rejection) = self.submit_request(now, (caller, deadline), request) {
                    self.outbox.reject(caller, rejection);
                }
            }
        }
    }
}
