//! Chooses the replica that a read is sent to. It has no I/O, and a wrong choice only costs time.

use std::time::Duration;

use jovial_proto::control::Topology;
use jovial_proto::read::{HOT_READ_INTERVAL, ReadRequest, SpreadKey};
use jovial_types::{GroupId, NodeId};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::policy::{Role, get_role};

/// From this round trip to one of its gateways, a client prefers followers.
pub const DISTANT_ROUND_TRIP: Duration = Duration::from_millis(5);

/// What decides the replica of a read.
#[derive(Clone, Copy, Debug)]
pub struct ReadDestination {
    partition: GroupId,
    needs_floor: bool,
    /// It is neither a scan nor a listen.
    is_short: bool,
    spread_key: SpreadKey,
}

impl ReadDestination {
    pub fn new(read: &ReadRequest) -> Self {
        let spread_key = SpreadKey::new(&read.query);
        let is_short = !read.query.is_scan() && read.query.updates_after.is_none();
        Self { partition: read.partition, needs_floor: read.needs_floor(), is_short, spread_key }
    }
}

#[derive(Debug, Default)]
pub struct ReplicaPolicy {
    /// Differs between clients.
    seed: u64,
    /// A round trip between nodes costs more than packets do.
    pub is_distant: bool,
    /// For each partition, `HOT_READ_INTERVAL` after its latest read that needed a floor.
    hot_until: FxHashMap<GroupId, Instant>,
}

/// Orders equally near nodes for one send of a read.
pub struct ReplicaRanking {
    read: ReadDestination,
    seed: u64,
    /// `None` if all replicas are equally good.
    preferred_role: Option<Role>,
}

impl ReplicaPolicy {
    pub fn new(seed: u64) -> Self {
        Self { seed, ..Self::default() }
    }

    /// A follower knows of a commit half a round trip before its leader, and gets a promise while it
    /// reads a floor. Where that saves little, a read with a floor costs least at the leader.
    pub fn rank_replicas(&mut self, now: Instant, read: ReadDestination) -> ReplicaRanking {
        let is_cold = read.needs_floor
            && self.hot_until.insert(read.partition, now + HOT_READ_INTERVAL) <= Some(now);
        let preferred_role =
            if self.is_distant { Some(Role::Follower) } else { is_cold.then_some(Role::Leader) };
        ReplicaRanking { read, seed: self.seed, preferred_role }
    }

    /// Returns the replica for a large read that would pass through `gateway`. The client has a
    /// connection to `connected` too.
    pub fn find_direct_replica(
        &self,
        topology: &Topology,
        read: &ReadDestination,
        gateway: NodeId,
        connected: Option<NodeId>,
    ) -> Option<NodeId> {
        let get_zone = |node| topology.get_node(node).map(|entry| &entry.zone);
        let placement = topology.get_group(read.partition)?;
        // The leader's zone has one read node fewer, so even shares cross zones.
        let prefers_zone = self.is_distant || placement.read_replicas.is_empty();
        placement.iter_read_nodes().min_by_key(|node| {
            let (is_far, rank) =
                (get_zone(*node) != get_zone(gateway), read.spread_key.rank_node(self.seed, *node));
            (*node != gateway, prefers_zone && is_far, Some(*node) != connected, rank)
        })
    }
}

impl ReplicaRanking {
    /// Lower is better. Among nodes that only forward it, a short read prefers one that `can_share_packets`.
    pub fn get_rank(
        &self,
        topology: &Topology,
        node: NodeId,
        can_share_packets: impl FnOnce() -> bool,
    ) -> (u32, u64) {
        let hot = topology.get_group(self.read.partition).filter(|it| !it.read_replicas.is_empty());
        let role_cost = match (hot, get_role(topology, self.read.partition, node)) {
            (Some(hot), _) if hot.iter_read_nodes().any(|it| it == node) => 0,
            (Some(_), Role::Leader) => 3,
            (_, Role::None) if self.read.is_short && can_share_packets() => return (2, 0),
            (_, Role::None) => 2,
            (_, role) => u32::from(self.preferred_role.is_some_and(|preferred| preferred != role)),
        };
        (role_cost, self.read.spread_key.rank_node(self.seed, node))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use jovial_proto::control::{GroupPlacement, NodeEntry, NodeState};
    use jovial_proto::read::{Query, ReadTarget, ReadTime};
    use jovial_types::{CollectionId, Timestamp};

    use super::*;

    const HISTORICAL: ReadTime = ReadTime::At(Timestamp(1));

    /// Nodes 0 to 5 are in three zones. Node 0 leads the only group, and nodes 1 and 2 follow.
    fn build_topology() -> Topology {
        let build_node = |id| NodeEntry {
            id: NodeId(id),
            address: String::new(),
            zone: (id % 3).to_string(),
            state: NodeState::Active,
        };
        let placement = GroupPlacement { replicas: [0, 1, 2].map(NodeId).into(), ..<_>::default() };
        Topology {
            nodes: (0..6).map(build_node).collect(),
            groups: vec![placement],
            ..<_>::default()
        }
    }

    fn build_read(time: ReadTime, collection: u32) -> ReadDestination {
        let targets = vec![ReadTarget { collection: CollectionId(collection), ..<_>::default() }];
        ReadDestination::new(&ReadRequest::new(
            GroupId(0),
            time,
            Query { targets, ..<_>::default() },
        ))
    }

    /// Returns the nodes that reads of many collections go to, if they are `interval` apart.
    fn list_chosen_nodes(is_distant: bool, time: ReadTime, interval: Duration) -> Vec<u32> {
        let (mut policy, start) =
            (ReplicaPolicy { is_distant, ..ReplicaPolicy::new(1) }, Instant::now());
        let choose_node = |index| {
            let ranking = policy.rank_replicas(start + interval * index, build_read(time, index));
            (0..6)
                .min_by_key(|node| ranking.get_rank(&build_topology(), NodeId(*node), || true))
                .unwrap()
        };
        Vec::from_iter(BTreeSet::from_iter((0..50).map(choose_node)))
    }

    #[test]
    fn spread_all_reads_but_infrequent_latest_ones() {
        assert_eq!(list_chosen_nodes(false, HISTORICAL, HOT_READ_INTERVAL), [0, 1, 2]);
        assert_eq!(list_chosen_nodes(false, ReadTime::Latest, HOT_READ_INTERVAL), [0]);
        assert_eq!(list_chosen_nodes(false, ReadTime::Latest, HOT_READ_INTERVAL / 2), [0, 1, 2]);
        assert_eq!(list_chosen_nodes(true, ReadTime::Latest, HOT_READ_INTERVAL), [1, 2]);
    }

    #[test]
    fn forward_only_short_reads_through_the_gateway_that_shares_packets() {
        let list_gateways = |is_short, gateways: &[u32]| {
            let choose_node = |collection| {
                let read = ReadDestination { is_short, ..build_read(HISTORICAL, collection) };
                let ranking = ReplicaPolicy::new(1).rank_replicas(Instant::now(), read);
                let get_rank =
                    |it: &u32| ranking.get_rank(&build_topology(), NodeId(*it), || *it == 4);
                gateways.iter().copied().min_by_key(get_rank).unwrap()
            };
            Vec::from_iter(BTreeSet::from_iter((0..50).map(choose_node)))
        };
        assert_eq!(list_gateways(true, &[3, 4, 5]), [4]);
        assert_eq!(list_gateways(true, &[2, 4, 5]), [2]);
        assert_eq!(list_gateways(false, &[3, 4, 5]), [3, 4, 5]);
    }

    #[test]
    fn send_large_read_to_replica_in_zone_of_gateway() {
        let (policy, read) = (ReplicaPolicy::new(1), build_read(HISTORICAL, 1));
        for (gateway, expected) in [(1, 1), (3, 0), (5, 2)] {
            let replica = policy.find_direct_replica(
                &build_topology(),
                &read,
                NodeId(gateway),
                Some(NodeId(1)),
            );
            assert_eq!(replica, Some(NodeId(expected)), "gateway={gateway}");
        }
    }
}
