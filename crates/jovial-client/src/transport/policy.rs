//! Chooses the gateway of one send. It has no I/O, and a wrong choice only costs time.

use std::sync::Arc;
use std::time::Duration;

use jovial_proto::control::{GroupPlacement, Topology};
use jovial_proto::data::{DataRequest, Mutation};
use jovial_proto::{MIN_BULK_BYTES, Request};
use jovial_types::{GroupId, NodeId};

use super::replicas::{DISTANT_ROUND_TRIP, ReadDestination};
use super::{Gateway, Router};

/// Where a request is served soonest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Affinity {
    /// A near follower, which completes a mutation in one round trip between nodes. The leader
    /// needs two.
    Follower,
    /// The best gateway whatever the partition, so that a request to each partition shares one packet.
    FirstGateway,
    /// A near node, and the leader if that is near too. A read takes any replica: see `replicas`.
    NearLeader,
    /// The leader at any distance, since a gateway could only add a hop.
    Leader,
    /// Like `Leader`, and worth a connection of its own.
    Bulk,
}

impl Affinity {
    pub fn of_request(request: &Request, request_bytes: usize) -> Self {
        let Request::Data(request) = request else { return Self::Leader };
        match request {
            DataRequest::Mutate {
                mutation: Mutation::AdvanceSources(_) | Mutation::AdvanceHolds { .. },
                ..
            } if request_bytes < MIN_BULK_BYTES => Self::FirstGateway,
            DataRequest::DowngradeEach { .. } => Self::FirstGateway,
            DataRequest::Commit { .. } | DataRequest::Mutate { .. }
                if request_bytes < MIN_BULK_BYTES =>
            {
                Self::Follower
            }
            DataRequest::Commit { .. } | DataRequest::Mutate { .. } => Self::Bulk,
            DataRequest::Read(read) if read.query.cursor.is_some() => Self::Bulk,
            DataRequest::Read(_) | DataRequest::GetTimestamp | DataRequest::ResolveNames(_) => {
                Self::NearLeader
            }
            DataRequest::Describe { .. }
            | DataRequest::ListHolds { .. }
            | DataRequest::Reserve { .. }
            | DataRequest::MutateEach { .. }
            | DataRequest::AwaitReader { .. } => Self::Leader,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Leader,
    Follower,
    None,
}

pub fn get_leader(placement: &GroupPlacement) -> NodeId {
    placement.leader_hint.unwrap_or(placement.preferred_leader)
}

pub fn get_role(topology: &Topology, group: GroupId, node: NodeId) -> Role {
    match topology.get_group(group) {
        Some(placement) if get_leader(placement) == node => Role::Leader,
        Some(placement) if placement.replicas.contains(&node) => Role::Follower,
        _ => Role::None,
    }
}

/// The view of a client that has one near gateway, and others in distant zones.
pub(crate) struct Zones {
    topology: Arc<Topology>,
    near: NodeId,
    /// The steady and responsive ones, each with its round trip.
    distant: Vec<(NodeId, Duration)>,
}

impl Router {
    /// Returns `None` unless exactly one gateway is near. With two, a commit can enter at a follower.
    /// Also returns `None` while the cluster's version lacks `TransactionPart::floor_partition`.
    pub fn describe_zones(&self) -> Option<Zones> {
        let gateways = self.list_gateways();
        let (near, others) = gateways.split_first()?;
        if others.iter().any(|other| other.tier <= near.tier) {
            return None;
        }
        let near_round_trip = near.link.get_status().get_round_trip()?;
        let describe_distant = |gateway: &Gateway| {
            let status = gateway.link.get_status();
            let is_distant =
                *status.distance.as_ref()?.start() >= near_round_trip + DISTANT_ROUND_TRIP;
            (is_distant && gateway.is_steady && status.is_responsive())
                .then_some((gateway.node, status.get_round_trip()?))
        };
        let distant = Vec::from_iter(others.iter().filter_map(describe_distant));
        let topology = self.get_topology();
        (!distant.is_empty()).then_some(Zones { topology, near: near.node, distant })
    }
}

impl Zones {
    pub fn is_led_locally(&self, partition: GroupId) -> bool {
        get_role(&self.topology, partition, self.near) == Role::Leader
    }

    /// Returns a partition that the nearest distant gateway leads, and the round trip to that. It has the
    /// replicas of `partition`, so it has a quorum whenever that has. All clients of a zone choose the
    /// same one, so their witnesses share entries.
    pub fn find_witness(&self, partition: GroupId) -> Option<(GroupId, Duration)> {
        let replicas = &self.topology.get_group(partition)?.replicas;
        let mut cell = self.topology.partitions().iter().filter(|it| it.replicas == *replicas);
        let min_round_trip = self.distant.iter().map(|(_, round_trip)| *round_trip).min()?;
        let is_nearest = |it: &&(NodeId, Duration)| it.1 <= min_round_trip + min_round_trip / 4;
        let find_leader = |placement| {
            self.distant.iter().filter(is_nearest).find(|(node, _)| *node == get_leader(placement))
        };
        cell.find_map(|it| Some((it.group, find_leader(it)?.1)))
    }
}

/// What decides the gateway of a call.
#[derive(Debug)]
pub struct Destination {
    pub affinity: Affinity,
    /// The groups whose leaders serve it, sorted. Any node serves it if there is none.
    pub groups: Vec<GroupId>,
    /// The group whose leader waits for the floor of a mutation.
    pub floor_group: GroupId,
    /// Set if any replica serves it.
    pub read: Option<ReadDestination>,
}

impl Destination {
    pub fn new(group: GroupId, request: &Request, request_bytes: usize) -> Self {
        let mut groups = match request {
            Request::Data(DataRequest::Commit { parts, .. }) => {
                parts.iter().map(|part| part.partition).collect()
            }
            Request::Data(
                DataRequest::GetTimestamp
                | DataRequest::ResolveNames(_)
                | DataRequest::DowngradeEach { .. },
            ) => Vec::new(),
            _ => vec![group],
        };
        groups.sort_unstable();
        let named = match request {
            Request::Data(DataRequest::Commit { parts, .. }) => {
                parts.first().and_then(|part| part.floor_partition)
            }
            _ => None,
        };
        let floor_group = named.or(groups.first().copied()).unwrap_or(group);
        let read = match request {
            Request::Data(DataRequest::Read(read)) => Some(ReadDestination::new(read)),
            _ => None,
        };
        Self { affinity: Affinity::of_request(request, request_bytes), groups, floor_group, read }
    }

    /// Returns the gateway that wins a tie, modulo their number, so that equally good ones share the groups.
    pub fn get_gateway_offset(&self) -> usize {
        let group = self.groups.first().filter(|_| self.affinity != Affinity::FirstGateway);
        group.map_or(0, |group| group.0 as usize)
    }

    /// Returns the leader that a gateway forwards the request to, unless the gateway must not depend on it.
    pub fn find_forwarding_target(&self, topology: &Topology) -> Option<NodeId> {
        let group = self.groups.first().filter(|_| self.affinity != Affinity::FirstGateway)?;
        topology.get_group(*group).map(get_leader)
    }

    /// Returns the cost of a send to `node`, which is in `tier` of distance. Lower is better.
    pub fn get_cost(&self, topology: &Topology, node: NodeId, tier: u32) -> (u32, u32) {
        let get_role_cost =
            |group: &GroupId| match (self.affinity, get_role(topology, *group, node)) {
                (Affinity::Follower, Role::None) => 1,
                // Only one part waits for a floor, which takes its leader a round trip.
                (Affinity::Follower, Role::Leader) if *group == self.floor_group => {
                    1 + self.groups.len() as u32
                }
                (Affinity::Follower | Affinity::FirstGateway, _) | (_, Role::Leader) => 0,
                (_, Role::Follower) => 1,
                (_, Role::None) => 2,
            };
        let role_cost = self.groups.iter().map(get_role_cost).sum();
        let ignores_distance = matches!(self.affinity, Affinity::Leader | Affinity::Bulk);
        (if ignores_distance && role_cost == 0 { 0 } else { tier }, role_cost)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Group `index` is led by node `index`, and followed by the next two of five.
    fn build_topology() -> Topology {
        let build_placement = |index: u32| GroupPlacement {
            read_replicas: Vec::new(),
            group: GroupId(index),
            replicas: (index..index + 3).map(|node| NodeId(node % 5)).collect(),
            preferred_leader: NodeId(index),
            is_new: false,
            leader_hint: None,
        };
        Topology { groups: (0..5).map(build_placement).collect(), ..Topology::default() }
    }

    /// `gateways` are nodes with their tiers.
    fn choose_node(affinity: Affinity, groups: &[u32], gateways: &[(u32, u32)]) -> u32 {
        let destination = Destination {
            affinity,
            groups: groups.iter().copied().map(GroupId).collect(),
            floor_group: GroupId(groups[0]),
            read: None,
        };
        let get_cost = |(node, tier): &&(u32, u32)| {
            destination.get_cost(&build_topology(), NodeId(*node), *tier)
        };
        gateways.iter().min_by_key(get_cost).unwrap().0
    }

    #[test]
    fn send_mutation_to_near_follower_and_last_to_leader() {
        assert_eq!(choose_node(Affinity::Follower, &[2], &[(2, 0), (0, 0), (3, 0)]), 3);
        assert_eq!(choose_node(Affinity::Follower, &[2], &[(2, 0), (0, 0), (3, 1)]), 0);
        assert_eq!(choose_node(Affinity::Follower, &[2], &[(2, 0), (0, 1), (3, 1)]), 2);
        assert_eq!(choose_node(Affinity::Follower, &[2, 3], &[(2, 0), (0, 0), (3, 0)]), 3);
    }

    #[test]
    fn choose_witness_with_same_replicas_and_nearest_distant_leader() {
        let mut topology = build_topology();
        let replicas = topology.groups[2].replicas.clone();
        topology.groups[3..].iter_mut().for_each(|it| it.replicas = replicas.clone());
        let find_witness = |topology: &Topology, distant: &[(u32, u64)]| {
            let distant = distant.iter().map(|it| (NodeId(it.0), Duration::from_millis(it.1)));
            let zones = Zones {
                topology: topology.clone().into(),
                near: NodeId(2),
                distant: distant.collect(),
            };
            assert!(zones.is_led_locally(GroupId(2)) && !zones.is_led_locally(GroupId(3)));
            zones.find_witness(GroupId(2)).map(|(group, _)| group.0)
        };
        assert_eq!(find_witness(&topology, &[(3, 21), (4, 20)]), Some(3));
        assert_eq!(find_witness(&topology, &[(3, 60), (4, 20)]), Some(4));
        assert_eq!(find_witness(&topology, &[(0, 20)]), None);
        assert_eq!(find_witness(&build_topology(), &[(3, 20), (4, 20)]), None);
    }

    #[test]
    fn send_only_queries_of_the_leader_to_distant_leader() {
        assert_eq!(choose_node(Affinity::NearLeader, &[2], &[(3, 0), (2, 0)]), 2);
        assert_eq!(choose_node(Affinity::NearLeader, &[2], &[(3, 0), (2, 1)]), 3);
        assert_eq!(choose_node(Affinity::Leader, &[2], &[(3, 0), (2, 1)]), 2);
        assert_eq!(choose_node(Affinity::Leader, &[2], &[(3, 1), (0, 0)]), 0);
    }
}
