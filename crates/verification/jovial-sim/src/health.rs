//! What a healed cluster must reach.

use std::collections::{BTreeMap, BTreeSet};

use jovial_core::catalog::create_initial_topology;
use jovial_core::data::DataPlane;
use jovial_core::replica::{GroupStatus, Trust};
use jovial_proto::admin::{LossUpdate, LostInterval, PartitionLosses};
use jovial_types::{GroupId, NodeId};
use rand::Rng;

use crate::node::Node;
use crate::scenario::Profile;
use crate::world::World;

fn describe_replica(node: NodeId, status: &GroupStatus) -> String {
    let GroupStatus { leader, term, applied_index, last_entry, trust, .. } = status;
    let list_members = |is_voter| -> Vec<u32> {
        status.members.iter().filter(|it| it.is_voter == is_voter).map(|it| it.node.0).collect()
    };
    let (voters, learners) = (list_members(true), list_members(false));
    format!(
        "\n  node={node}, leader={leader:?}, term={term}, applied_index={applied_index}, \
         last_entry={last_entry:?}, trust={trust:?}, voters={voters:?}, learners={learners:?}"
    )
}

impl World {
    fn list_groups(&self) -> impl Iterator<Item = (GroupId, &[NodeId])> {
        let is_replica_profile = self.environment.scenario.profile == Profile::Replica;
        let placements = self.environment.topology.groups.iter();
        placements
            .filter(move |placement| placement.group.is_partition() || !is_replica_profile)
            .map(|placement| (placement.group, placement.replicas.as_slice()))
    }

    pub fn collect_statuses(&mut self) -> BTreeMap<(GroupId, NodeId), GroupStatus> {
        let mut statuses = BTreeMap::new();
        for (id, node) in &mut self.nodes {
            statuses.extend(
                node.list_statuses().into_iter().map(|status| ((status.group, *id), status)),
            );
        }
        statuses
    }

    /// Returns the nodes that believe that they lead a group, once for each group.
    pub fn list_leaders(&mut self) -> Vec<NodeId> {
        let statuses = self.collect_statuses().into_iter();
        statuses
            .filter(|((_, node), status)| status.leader == Some(*node))
            .map(|((_, node), _)| node)
            .collect()
    }

    /// Returns the nodes that may be members of a group without a trusted and intact replica of it.
    /// Returns all nodes while one is stopped or a group has no leader, since their view is missing.
    pub fn list_unrecovered_nodes(&mut self) -> BTreeSet<NodeId> {
        let statuses = self.collect_statuses();
        let has_leader = |group| {
            statuses.iter().any(|(key, status)| key.0 == group && status.leader == Some(key.1))
        };
        let is_stopped = |node: &Node| !node.is_retired && node.get_process_id().is_none();
        if self.nodes.values().any(is_stopped)
            || !self.list_groups().all(|(group, _)| has_leader(group))
        {
            return self.nodes.keys().copied().collect();
        }
        let members = statuses
            .values()
            .flat_map(|status| status.members.iter().map(|it| (status.group, it.node)));
        let is_intact = |(group, node): &(GroupId, NodeId)| {
            self.nodes.get(node).is_some_and(|node| node.is_intact(*group))
        };
        members.filter(|member| !is_intact(member)).map(|(_, node)| node).collect()
    }

    /// Acts as the operator where one lost disk and the reboot of another member have stopped a group:
    /// vouches for the rebooted disks, which must lose nothing. Any other group must elect by itself.
    pub fn vouch_for_rebooted_disks(&mut self) {
        let is_stopped = |node: &Node| !node.is_retired && node.get_process_id().is_none();
        if self.environment.scenario.has_overlapping_disk_loss
            || self.nodes.values().any(is_stopped)
        {
            return;
        }
        let statuses = self.collect_statuses();
        for group in Vec::from_iter(self.list_groups().map(|(group, _)| group)) {
            let replicas = statuses.range((group, NodeId(0))..=(group, NodeId(u32::MAX)));
            let newest = replicas.clone().map(|(_, status)| status).max_by_key(|it| it.last_entry);
            let members = newest.iter().flat_map(|status| &status.members).map(|it| it.node);
            let has_known_loss =
                |id: &NodeId| self.nodes.get(id).is_some_and(|it| it.disk.has_known_loss(group));
            let is_unverified = |id: &NodeId| {
                statuses.get(&(group, *id)).is_some_and(|it| it.trust == Trust::Unverified)
            };
            let needs_operator = members
                .clone()
                .filter(has_known_loss)
                .any(|stale| members.clone().any(|other| other != stale && is_unverified(&other)));
            if needs_operator && replicas.clone().all(|(_, status)| status.leader.is_none()) {
                for host in self.nodes.values_mut().filter_map(|node| node.get_host(group)) {
                    host.vouch_for_replica(group);
                }
            }
        }
    }

    /// Sends `update` to every node. Returns whether a partition is suspended, once all have applied it.
    pub fn update_losses(&mut self, update: &LossUpdate) -> Option<bool> {
        let planes = self.nodes.values_mut().filter_map(|node| node.get_data_plane::<DataPlane>());
        let answers = Vec::from_iter(planes.flat_map(|plane| plane.update_losses(update)));
        let mut partitions = self.environment.topology.partitions().iter();
        partitions
            .all(|placement| answers.iter().any(|it| it.0 == placement.group))
            .then(|| answers.iter().any(|it| it.1))
    }

    /// Returns the answers to `ListLosses`, once every partition has one.
    pub fn list_losses(&mut self, intervals: &[LostInterval]) -> Option<Vec<PartitionLosses>> {
        let planes = self.nodes.values_mut().filter_map(|node| node.get_data_plane::<DataPlane>());
        let answers = Vec::from_iter(planes.flat_map(|plane| plane.list_losses(intervals)));
        let mut partitions = self.environment.topology.partitions().iter();
        partitions
            .all(|placement| answers.iter().any(|it| it.partition == placement.group))
            .then_some(answers)
    }

    /// Takes the next step of what `recover quorum` does after it has forced the groups. Returns the
    /// lost intervals once no partition is suspended.
    pub fn resume_partitions(&mut self) -> Option<Vec<LostInterval>> {
        let losses = self.list_losses(&[])?;
        let intervals = Vec::from_iter(losses.into_iter().flat_map(|it| it.intervals));
        self.update_losses(&LossUpdate::Record(intervals.clone()))?;
        // A partition may have concluded from them that a moved table is lost.
        let mut listed = self.list_losses(&[])?.into_iter().flat_map(|it| it.intervals);
        listed.all(|it| intervals.contains(&it)).then_some(())?;
        let get_leader_version = |(id, node): (&NodeId, &mut Node)| {
            let stats = node.get_control_plane()?.get_stats();
            let is_led = |it: &GroupStatus| (it.group, it.leader) == (GroupId::CATALOG, Some(*id));
            stats.groups.iter().any(is_led).then_some(stats.catalog_version)
        };
        let catalog_version = self.nodes.iter_mut().filter_map(get_leader_version).max()?;
        let last_moved_write = Default::default();
        let update =
            LossUpdate::Resume { intervals: intervals.clone(), catalog_version, last_moved_write };
        let is_suspended = self.update_losses(&update)?;
        (!is_suspended).then_some(intervals)
    }

    /// Acts as the operator where a partition cannot elect by itself: it has lost several disks, or
    /// an initial voter before its first election. Vouches for every disk if none is stale, or
    /// forces the partition onto the replica with the most complete log.
    pub fn recover_partitions(&mut self) {
        self.resume_partitions();
        let statuses = self.collect_statuses();
        let is_vouching = self.environment.random.random_bool(0.3);
        let initial_topology = create_initial_topology(&self.environment.bootstrap);
        for placement in self.environment.topology.partitions() {
            let replicas = statuses.iter().filter(|((group, _), _)| *group == placement.group);
            // A majority starts an added partition by itself, unless it has lost a disk too.
            let starts_unaided = initial_topology.get_group(placement.group).is_none()
                && replicas.clone().filter(|(_, it)| it.trust != Trust::Stale).count()
                    > placement.replicas.len() / 2;
            let has_lost_initial_voter = placement.is_new
                && !starts_unaided
                && placement.replicas.iter().any(|node| self.nodes[node].is_retired);
            let is_stuck = (has_lost_initial_voter
                || self.environment.scenario.has_overlapping_disk_loss)
                && replicas.clone().all(|(_, status)| status.leader.is_none());
            let is_vouching =
                is_vouching && replicas.clone().all(|(_, it)| it.trust != Trust::Stale);
            let usable = replicas.filter(|(_, status)| is_stuck && !status.members.is_empty());
            let Some(((_, best_node), _)) = usable.max_by_key(|(_, status)| status.last_entry)
            else {
                continue;
            };
            self.environment.invariants.ledger.borrow_mut().is_loss_accepted = true;
            for (id, host) in self
                .nodes
                .iter_mut()
                .filter_map(|(id, node)| Some((id, node.get_host(placement.group)?)))
            {
                if is_vouching {
                    host.vouch_for_replica(placement.group);
                } else if id == best_node {
                    host.force_sole_voter(placement.group);
                }
            }
        }
    }

    /// Checks that every group is exactly on its target nodes, caught up, with equal data and nothing undecided.
    pub fn check_convergence(&mut self) -> Result<(), String> {
        let statuses = self.collect_statuses();
        let groups: Vec<_> =
            self.list_groups().map(|(group, target)| (group, target.to_vec())).collect();
        for (group, voters) in groups {
            let placement = self.environment.topology.get_group(group).expect("it was listed");
            let target = BTreeSet::from_iter(placement.iter_members());
            let replicas: Vec<_> =
                statuses.range((group, NodeId(0))..=(group, NodeId(u32::MAX))).collect();
            let is_converged = |status: &GroupStatus| {
                let mut members = status.members.iter();
                BTreeSet::from_iter(members.clone().map(|member| member.node)) == target
                    && members.all(|it| it.is_voter == voters.contains(&it.node) && it.is_caught_up)
            };
            if !replicas.iter().map(|((_, node), _)| node).eq(&target)
                || !replicas.iter().any(|(_, status)| is_converged(status))
            {
                let lines: String = replicas
                    .iter()
                    .map(|((_, node), status)| describe_replica(*node, status))
                    .collect();
                return Err(format!("group {group} has not reached target={target:?}{lines}"));
            }
            let get_writes = |node: &NodeId| {
                let data = self.nodes.get_mut(node)?.get_engine()?.groups.get(&group)?;
                (!data.is_corrupt).then(|| data.writes.clone())
            };
            let writes: Vec<_> =
                target.iter().map(get_writes).map(Option::unwrap_or_default).collect();
            if writes.iter().any(|replica_writes| *replica_writes != writes[0]) {
                return Err(format!("the replicas of group {group} have different data"));
            }
        }
        let planes = self.nodes.values_mut().filter_map(|node| node.get_data_plane::<DataPlane>());
        let undecided = planes
            .flat_map(|plane| plane.list_partition_stats())
            .find(|stats| stats.undecided_count > 0);
        undecided.map_or(Ok(()), |stats| Err(format!("a transaction is undecided: {stats:?}")))
    }
}
