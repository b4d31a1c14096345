//! Chooses the gateway of one send. It has no I/O, and a wrong choice only costs time.

use jovial_proto::control::{GroupPlacement, Topology};
use jovial_proto::data::{DataRequest, Mutation};
use jovial_proto::{MIN_BULK_BYTES, Request};
use jovial_types::{GroupId, NodeId};

use super::replicas::ReadDestination;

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

/// What decides the gateway of a call.
#[derive(Debug)]
pub struct Destination {
    pub affinity: Affinity,
    /// The groups whose leaders serve it, sorted. Any node serves it if there is none.
    pub groups: Vec<GroupId>,
    /// Set if any replica serves it.
    pub read: Option<ReadDestination>,
}

impl Destination {
    pub fn new(group: GroupId, request: &Request, request_bytes: usize) -> Self {
        let mut groups = match request {
            Request::Data(DataRequest::Commit { parts, .. }) => {
                parts.iter().map(|part| part.partition).collect()
            }
            Request::Data(DataRequest::GetTimestamp | DataRequest::ResolveNames(_)) => Vec::new(),
            _ => vec![group],
        };
        groups.sort_unstable();
        let read = match request {
            Request::Data(DataRequest::Read(read)) => Some(ReadDestination::new(read)),
            _ => None,
        };
        Self { affinity: Affinity::of_request(request, request_bytes), groups, read }
    }

    /// Returns the gateway that wins a tie, modulo their number, so that equally good ones share the groups.
    pub fn get_gateway_offset(&self) -> usize {
        let group = self.groups.first().filter(|_| self.affinity != Affinity::FirstGateway);
        group.map_or(0, |group| group.0 as usize)
    }

    /// Returns the cost of a send to `node`, which is in `tier` of distance. Lower is better.
    pub fn get_cost(&self, topology: &Topology, node: NodeId, tier: u32) -> (u32, u32) {
        let get_role_cost = |(index, group): (usize, &GroupId)| match (
            self.affinity,
            get_role(topology, *group, node),
        ) {
            (Affinity::Follower, Role::None) => 1,
            // Only the lowest partition waits for a floor, which takes its leader a round trip.
            (Affinity::Follower, Role::Leader) if index == 0 => 1 + self.groups.len() as u32,
            (Affinity::Follower | Affinity::FirstGateway, _) | (_, Role::Leader) => 0,
            (_, Role::Follower) => 1,
            (_, Role::None) => 2,
        };
        let role_cost = self.groups.iter().enumerate().map(get_role_cost).sum();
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
    fn send_only_queries_of_the_leader_to_distant_leader() {
        assert_eq!(choose_node(Affinity::NearLeader, &[2], &[(3, 0), (2, 0)]), 2);
        assert_eq!(choose_node(Affinity::NearLeader, &[2], &[(3, 0), (2, 1)]), 3);
        assert_eq!(choose_node(Affinity::Leader, &[2], &[(3, 0), (2, 1)]), 2);
        assert_eq!(choose_node(Affinity::Leader, &[2], &[(3, 1), (0, 0)]), 0);
    }
}
