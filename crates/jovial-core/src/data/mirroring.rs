//! Connects the replicas' announcers, this node's mirror and the other nodes' mirrors.

use jovial_types::{NodeId, Timestamp};

use super::{DataMessage, DataPlane};
use crate::frontier::{Candidate, MirrorMessage};
use crate::{Monotonic, Output, PeerMessage, PlaneKind};

impl DataPlane {
    /// Takes each replica's update. Returns the latest time for the next call.
    pub(super) fn announce_frontiers(
        &mut self,
        now: Monotonic,
        outputs: &mut Vec<Output>,
    ) -> Monotonic {
        let published = self.link.timeline().published();
        let (mut messages, mut deadline, mut awaited) =
            (Vec::new(), Monotonic::MAX, Timestamp::MIN);
        for (id, replica) in &mut self.partitions {
            let current = (replica.applied_index, replica.get_revealed_closed(published).next());
            let (partition, announcer) = ((*id, &replica.state), &mut replica.announcer);
            let is_released = |id| self.votes.is_released(id);
            let update = announcer.take_update(now, partition, current, is_released);
            let build_snapshot = || announcer.build_snapshot(partition, is_released);
            self.mirror.send_update(*id, update, build_snapshot, &mut messages);
            deadline = deadline.min(announcer.get_deadline().unwrap_or(Monotonic::MAX));
            awaited = awaited.max(announcer.get_unannounced_timestamp().unwrap_or_default());
        }
        self.link.timeline_mut().request_publish(awaited);
        self.send_mirror_messages(now, messages, outputs);
        deadline
    }

    /// Chooses the replica that feeds each partition's frontiers.
    pub(super) fn follow_partitions(&mut self, now: Monotonic, outputs: &mut Vec<Output>) {
        let (published, mut messages) = (self.link.timeline().published(), Vec::new());
        self.mirror.expire_subscriptions(now);
        for placement in self.link.catalog().topology().partitions() {
            let (partition, leader) = (placement.group, self.find_leader_node(placement.group));
            // A leader knows of a commit half a round trip after its followers.
            let leader_delay = self.link.timeline().get_round_trip() / 2;
            let build_candidate = |(node, round_trip): (NodeId, std::time::Duration)| Candidate {
                node,
                delay: round_trip / 2 + leader_delay * u32::from(Some(node) == leader),
            };
            let candidates: Vec<_> =
                self.list_remote_replicas(partition).map(build_candidate).collect();
            let local_closed =
                self.partitions.get(&partition).map(|replica| replica.state.closed());
            self.mirror.follow_partition(
                (now, published),
                partition,
                local_closed,
                &candidates,
                &mut messages,
            );
        }
        self.send_mirror_messages(now, messages, outputs);
    }

    pub(super) fn handle_mirror_message(
        &mut self,
        now: Monotonic,
        from: NodeId,
        message: MirrorMessage,
        outputs: &mut Vec<Output>,
    ) {
        let mut messages = Vec::new();
        outputs.extend(
            self.mirror.handle_message(now, from, message, &mut messages).map(Output::Frontier),
        );
        self.send_mirror_messages(now, messages, outputs);
    }

    fn send_mirror_messages(
        &mut self,
        now: Monotonic,
        messages: Vec<(NodeId, MirrorMessage)>,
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
}
