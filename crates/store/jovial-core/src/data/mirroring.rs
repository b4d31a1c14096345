//! Connects the replicas' announcers, this node's mirror and the other nodes' mirrors.

use std::time::Duration;

use jovial_types::{GroupId, NodeId, Timestamp};

use super::{DataMessage, DataPlane};
use crate::frontier::{Candidate, FrontierDemand, Messages, MirrorMessage, ReplicaDirectory};
use crate::{Monotonic, Output, PeerMessage, PlaneKind};

/// What a replica in another cell and another column is charged, so that one node feeds all
/// partitions of its cell. It exceeds the mirror's preference for a current feed.
const OTHER_COLUMN_DELAY: Duration = Duration::from_millis(2);

impl DataPlane {
    /// Sets the partitions whose updates become `Output::Frontier`. Call `poll` afterwards.
    pub fn set_frontier_demand(&mut self, demand: FrontierDemand) {
        self.mirror.set_demand(demand);
        self.next_follow_at = Monotonic::ZERO;
    }

    /// Takes each replica's update. Returns the latest time for the next call.
    pub(super) fn announce_frontiers(
        &mut self,
        now: Monotonic,
        outputs: &mut Vec<Output>,
    ) -> Monotonic {
        let published = self.link.timeline().published();
        let (mut updates, mut deadline, mut awaited) = (Vec::new(), Monotonic::MAX, Timestamp::MIN);
        let is_released = |id| self.votes.is_released(id);
        for (id, replica) in &mut self.partitions {
            let current = (replica.applied_index, replica.get_revealed_closed(published).next());
            let (partition, announcer) = ((*id, &replica.state), &mut replica.announcer);
            let has_sinces = || self.mirror.server.serves_sinces(*id);
            updates.extend(announcer.take_update(now, partition, current, is_released, has_sinces));
            deadline = deadline.min(announcer.get_deadline().unwrap_or(Monotonic::MAX));
            awaited = awaited.max(announcer.get_unannounced_timestamp().unwrap_or_default());
        }
        let build_snapshot = |id, include_sinces| {
            let replica = self.partitions.get(&id)?;
            let partition = (id, &replica.state);
            Some(replica.announcer.build_snapshot(partition, is_released, include_sinces))
        };
        let mut messages = Vec::new();
        self.mirror.server.send_updates(updates, &mut messages);
        self.mirror.server.send_snapshots(build_snapshot, &mut messages);
        self.link.timeline_mut().request_publish(awaited);
        self.send_mirror_messages(now, messages, outputs);
        deadline
    }

    /// Chooses the replica that feeds each partition's frontiers, and the timeline's hub.
    pub(super) fn follow_partitions(&mut self, now: Monotonic, outputs: &mut Vec<Output>) {
        let (published, mut messages) = (self.link.timeline().published(), Vec::new());
        self.link.timeline_mut().select_hub(&self.routes);
        self.mirror.server.expire_subscriptions(now);
        self.mirror.follow_topology(self.link.catalog().topology().version);
        let mut mirror = std::mem::take(&mut self.mirror);
        mirror.follow_partitions((now, published), self, &mut messages);
        self.mirror = mirror;
        self.send_mirror_messages(now, messages, outputs);
    }

    pub(super) fn handle_mirror_message(
        &mut self,
        now: Monotonic,
        from: NodeId,
        message: MirrorMessage,
        outputs: &mut Vec<Output>,
    ) {
        match message {
            MirrorMessage::Subscribe { feeds, .. } => {
                self.mirror.server.subscribe(now, from, feeds)
            }
            MirrorMessage::Updates(batch) => {
                self.mirror.handle_batch(from, batch, |it| outputs.push(Output::Frontier(it)))
            }
        }
    }

    fn send_mirror_messages(
        &mut self,
        now: Monotonic,
        messages: Messages,
        outputs: &mut Vec<Output>,
    ) {
        for (to, message) in messages {
            if to == self.node {
                self.handle_mirror_message(now, to, message, outputs);
            } else {
                let message = PeerMessage::Data(DataMessage::Mirror(message));
                outputs.push(Output::Send { to, plane: PlaneKind::Data, message });
            }
        }
    }

    /// Returns the replica of `partition` that is the only one in this node's zone.
    fn find_zone_replica(&self, partition: GroupId) -> Option<NodeId> {
        let get_zone = |node| Some(&self.link.catalog().topology().get_node(node)?.zone);
        let (zone, replicas) = (get_zone(self.node), self.get_target_replicas(partition));
        let mut nodes = replicas.iter().copied().filter(|node| get_zone(*node) == zone);
        nodes.next().filter(|_| nodes.next().is_none())
    }

    /// Returns the replica of `partition` with the index that this node has in its own cell. Two such
    /// nodes feed each other over one link.
    fn find_index_replica(&self, partition: GroupId) -> Option<NodeId> {
        let own = self.partitions.keys().next().map(|id| self.get_target_replicas(*id));
        let index = own.and_then(|replicas| replicas.iter().position(|node| *node == self.node));
        let replicas = self.get_target_replicas(partition);
        Some(replicas[index.unwrap_or(self.node.0 as usize).checked_rem(replicas.len())?])
    }
}

impl ReplicaDirectory for DataPlane {
    fn get_local_closed(&self, partition: GroupId) -> Option<Timestamp> {
        self.partitions.get(&partition).map(|replica| replica.state.closed())
    }

    fn is_local_leaving(&self, partition: GroupId) -> bool {
        let placement = self.link.catalog().topology().get_group(partition);
        placement.is_some_and(|it| it.iter_members().all(|node| node != self.node))
    }

    fn list_candidates(&self, partition: GroupId) -> Vec<Candidate> {
        let (timeline, leader) = (self.link.timeline(), self.find_leader_node(partition));
        let zone_replica = self.find_zone_replica(partition);
        let column_replica = zone_replica.or_else(|| self.find_index_replica(partition));
        let build_candidate = |(node, round_trip): (NodeId, Duration)| {
            // A leader knows of a commit half a round trip after its followers.
            let leader_delay = timeline.get_round_trip() / 2 * u32::from(Some(node) == leader);
            // Round trips are measured only within a cell.
            let delay = if self.replicas.get_round_trip(node).is_some() {
                round_trip / 2 + leader_delay
            } else {
                let is_far = timeline.is_distant() && Some(node) != zone_replica;
                let is_in_column = match self.routes.grid().is_empty() {
                    true => Some(node) == column_replica,
                    false => self.routes.is_neighbor(node),
                };
                OTHER_COLUMN_DELAY * u32::from(!is_in_column) + leader_delay * u32::from(is_far)
            };
            Candidate { node, delay }
        };
        self.list_remote_replicas(partition).map(build_candidate).collect()
    }

    fn is_node_reachable(&self, node: NodeId) -> bool {
        self.is_reachable(node)
    }
}
