//! Chooses the replica that serves a read. A wrong choice only costs time.

use jovial_proto::Rejection;
use jovial_proto::data::DataRequest;
use jovial_proto::read::{HOT_READ_INTERVAL, ReadRequest, SpreadKey};
use jovial_types::{GroupId, NodeId};
use rustc_hash::FxHashMap;

use super::Role;
use crate::data::DataPlane;
use crate::{Caller, Monotonic, Now};

/// What a gateway remembers of its clients' reads.
#[derive(Debug, Default)]
pub struct ReadRouting {
    /// For each partition, `HOT_READ_INTERVAL` after its latest read that needed a floor.
    hot_until: FxHashMap<GroupId, Monotonic>,
}

impl ReadRouting {
    pub fn record_request(&mut self, now: Monotonic, request: &DataRequest) {
        if let DataRequest::Read(read) = request
            && read.needs_floor()
        {
            self.hot_until.insert(read.partition, now + HOT_READ_INTERVAL);
        }
    }
}

impl DataPlane {
    /// Returns the node that a gateway sends `request` to, which is a replica of `partition`.
    pub(in crate::data) fn find_serving_node(
        &self,
        now: Now,
        (caller, partition): (Caller, GroupId),
        request: &DataRequest,
    ) -> Option<NodeId> {
        match request {
            DataRequest::Read(read) if read.max_staleness.is_some() => {
                self.choose_replica(now, caller, read)
            }
            _ => self.find_leader_node(partition),
        }
    }

    /// Prefers this node, and then its zone. The pages of one scan or listen meet at one replica, and
    /// others spread. A follower needs its leader to close a floor, so a read that has one goes to
    /// the leader unless its partition is hot.
    fn choose_replica(&self, now: Now, caller: Caller, read: &ReadRequest) -> Option<NodeId> {
        if self.get_read_role(now, read.partition) != Role::Unavailable {
            return Some(self.node);
        }
        let (leader, topology) = (self.find_leader_node(read.partition)?, self.link.topology());
        // A local replica that is unavailable may know of an election, and the leader does not.
        if self.partitions.contains_key(&read.partition) {
            return Some(leader);
        }
        let hot_until = self.read_routing.hot_until.get(&read.partition);
        let Some(placement) = topology.get_group(read.partition) else { return Some(leader) };
        // Even shares matter more to such a partition than a hop does.
        let is_hot = !placement.read_replicas.is_empty();
        let prefers_leader =
            !is_hot && read.needs_floor() && hot_until.is_none_or(|it| now.monotonic >= *it);
        let prefers_zone = !is_hot || self.link.timeline().is_distant();
        let is_leader_excluded = is_hot && !placement.iter_read_nodes().any(|node| node == leader);
        let get_zone = |node| topology.get_node(node).map(|entry| &entry.zone);
        let (key, seed) =
            (SpreadKey::new(&read.query), u64::from(self.node.0) << 32 ^ caller.connection.0);
        let get_rank = |node: &NodeId| {
            (
                self.routes.is_slow(*node),
                prefers_zone && get_zone(*node) != get_zone(self.node),
                if *node == leader { is_leader_excluded } else { prefers_leader },
                !is_hot && !self.routes.is_neighbor(*node),
                key.rank_node(seed, *node),
            )
        };
        let others = placement
            .iter_read_nodes()
            .filter(|node| *node != self.node && self.is_reachable(*node));
        others.chain([leader]).min_by_key(get_rank)
    }

    /// Returns the leader that the local replica of `group` follows.
    pub(in crate::data) fn get_other_leader(&self, group: GroupId) -> Option<NodeId> {
        self.replicas.get_leader(group).filter(|node| *node != self.node)
    }

    /// Passes `request` on to the leader, unless it was for the leader already.
    pub(super) fn redirect_read(
        &mut self,
        now: Monotonic,
        caller: Caller,
        mut request: ReadRequest,
    ) {
        let group = request.partition;
        let leader = self.find_leader_node(group).filter(|leader| *leader != self.node);
        match (leader, request.max_staleness.take()) {
            (Some(leader), Some(_)) => {
                self.forward_request(now, caller, (group, leader), DataRequest::Read(request))
            }
            _ => {
                self.probe_partition(now, group);
                let leader = self.get_other_leader(group);
                self.outbox.reject(caller, Rejection::NotLeader { group, leader });
            }
        }
    }
}
