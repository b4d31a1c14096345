//! Gives each group the right number of replicas, on nodes that stay, in different zones.

use jovial_proto::control::{GroupPlacement, Liveness, NodeState};
use jovial_types::{GroupId, NodeId};

use super::plan::Plan;
use crate::catalog::placement::{
    count_in_zone, count_zones, get_replica_count, list_partition_hosts,
};
use crate::control::GroupReport;

/// The most replicas that one node receives at a time.
const MAX_INCOMING: usize = 4;

impl Plan<'_> {
    pub fn repair_groups(&mut self) {
        let active = self.topology.nodes.iter().filter(|node| node.state == NodeState::Active);
        let active_count = active.count();
        let zone_count = count_zones(&self.topology, &self.usable);
        for group in (0..self.topology.groups.len() as u32).map(GroupId) {
            let Some(report) = self.get_report(group) else {
                self.replace_removed_founders(group, active_count);
                continue;
            };
            self.repair_replicas(report, get_replica_count(group, active_count), zone_count);
            self.repair_leader(report);
        }
    }

    /// Gives other voters to a partition that has lost all of its own before its first report. No node
    /// of the cluster has a replica of it, and it has never had a collection.
    fn replace_removed_founders(&mut self, group: GroupId, active_count: usize) {
        let placement = self.get_placement(group);
        if !group.is_partition()
            || !placement.is_new
            || self.count_collections(group) > 0
            || placement.replicas.iter().any(|node| self.topology.get_node(*node).is_some())
        {
            return;
        }
        let mut replicas = Vec::new();
        for _ in 0..get_replica_count(group, active_count) {
            let Some(node) = self.choose_destination(group, &replicas, None) else { return };
            replicas.push(node);
        }
        let preferred_leader = replicas[0];
        replicas.sort_unstable();
        self.messages.push(format!(
            "partition {group}: starting on other nodes (all its nodes were removed before its first election)"
        ));
        self.edit_placement(group, |placement| {
            (placement.replicas, placement.preferred_leader) = (replicas, preferred_leader);
        });
    }

    fn repair_replicas(&mut self, report: &GroupReport, expected_count: usize, zone_count: usize) {
        let group = report.group;
        let replicas = self.get_placement(group).replicas.clone();
        let leaving = self.find_leaving_replica(report, &replicas);
        if report.voters != replicas && leaving.is_none_or(|node| report.voters.contains(&node)) {
            self.replace_unable_destination(report, &replicas);
            return self.bypass_cut_link(report);
        }
        if replicas.len() > expected_count {
            // All in one plan: four voters in three zones do not survive the loss of each zone.
            for _ in expected_count..replicas.len() {
                if let Some(from) = self.choose_surplus_replica(report) {
                    self.change_replica(group, Some(from), None, "the cluster shrank");
                }
            }
        } else if let Some(from) = leaving {
            if let Some(to) = self.choose_destination(group, &replicas, Some(from)) {
                let is_dead =
                    self.topology.get_node(from).is_some_and(|it| it.state == NodeState::Active);
                let reason = if is_dead { "the node is dead" } else { "the node is draining" };
                self.change_replica(group, Some(from), Some(to), reason);
            }
        } else if replicas.len() < expected_count {
            let mut planned = replicas.clone();
            for _ in replicas.len()..expected_count {
                planned.extend(self.choose_destination(group, &planned, None));
            }
            if planned.len() == expected_count || replicas.len() < 3 {
                for &to in &planned[replicas.len()..] {
                    self.change_replica(group, None, Some(to), "the cluster grew");
                }
            }
        } else if zone_count > 1 && self.is_settled(group) {
            self.repair_zones(group, &replicas);
        }
    }

    /// Prefers a destination that was lost before it became a voter, and then an unhealthy voter.
    fn find_leaving_replica(&self, report: &GroupReport, replicas: &[NodeId]) -> Option<NodeId> {
        let leaving = replicas.iter().copied().filter(|&node| self.is_leaving(node));
        leaving.min_by_key(|it| (report.voters.contains(it), report.healthy_voters.contains(it)))
    }

    /// Returns the replica that a group with too many can lose next, if that is safe now.
    fn choose_surplus_replica(&self, report: &GroupReport) -> Option<NodeId> {
        let GroupPlacement { replicas, preferred_leader, .. } = self.get_placement(report.group);
        let is_healthy = |node: &NodeId| report.healthy_voters.contains(node);
        let surplus = replicas.iter().copied().min_by_key(|&node| {
            let zone_share = count_in_zone(&self.topology, replicas, node);
            (is_healthy(&node), std::cmp::Reverse(zone_share), node == *preferred_leader)
        });
        let from = self.find_leaving_replica(report, replicas).or(surplus)?;
        // Without a healthy voter, the group could tolerate fewer failures than its size allows.
        let required_count = match (is_healthy(&from), report.voters.contains(&from)) {
            (true, _) => replicas.len(),
            (false, true) => (replicas.len() - 1) / 2 + 1,
            (false, false) => 0,
        };
        (replicas.iter().filter(|node| is_healthy(node)).count() >= required_count).then_some(from)
    }

    /// Replaces a destination that is unfit or too small, if another node is not.
    fn replace_unable_destination(&mut self, report: &GroupReport, replicas: &[NodeId]) {
        let group = report.group;
        let is_unable = |node: &&NodeId| {
            !report.voters.contains(node) && self.is_live(**node) && !self.can_host(**node, group)
        };
        if let Some(&from) = replicas.iter().find(is_unable)
            && let Some(to) = self.choose_destination(group, replicas, Some(from))
            && self.can_host(to, group)
        {
            self.change_replica(group, Some(from), Some(to), "the node cannot take it");
        }
    }

    /// Raft's messages take no detour, so a destination that the leader cannot reach would never get
    /// its copy. Prefers another destination that spans as many zones, and then another leader.
    fn bypass_cut_link(&mut self, report: &GroupReport) {
        let (group, cut_links) = (report.group, &self.health.cut_links);
        let leader = self.health.groups[&group].leader;
        let GroupPlacement { replicas, preferred_leader, .. } = self.get_placement(group).clone();
        let joining = Vec::from_iter(replicas.iter().filter(|it| !report.voters.contains(it)));
        let Some(&&from) = joining.iter().find(|it| cut_links.has_cut(***it, &[leader])) else {
            return;
        };
        let others = Vec::from_iter(replicas.iter().copied().filter(|&it| it != from));
        let count_peers = |node| count_in_zone(&self.topology, &others, node);
        let destination = self
            .choose_destination(group, &replicas, Some(from))
            .filter(|&to| self.can_host(to, group) && !cut_links.has_cut(to, &[leader]));
        let can_lead = |node: &NodeId| {
            report.healthy_voters.contains(node)
                && self.is_usable(*node)
                && joining.iter().all(|it| !cut_links.has_cut(**it, &[*node]))
        };
        let successor =
            others.iter().copied().filter(can_lead).min_by_key(|it| *it != preferred_leader);
        let reason = format!("node {leader} has no link to node {from}");
        match (destination, successor) {
            (Some(to), _) if successor.is_none() || count_peers(to) <= count_peers(from) => {
                self.change_replica(group, Some(from), Some(to), &reason)
            }
            (_, Some(to)) if to != preferred_leader => self.change_leader(group, to, &reason),
            _ => {}
        }
    }

    /// Moves a replica to a zone that has fewer of them, if there is one.
    fn repair_zones(&mut self, group: GroupId, replicas: &[NodeId]) {
        let count_peers = |node| count_in_zone(&self.topology, replicas, node);
        let preferred_leader = self.get_placement(group).preferred_leader;
        let redundant =
            replicas.iter().copied().max_by_key(|&it| (count_peers(it), it != preferred_leader));
        if let Some(from) = redundant.filter(|&from| count_peers(from) > 1)
            && let Some(to) = self.choose_destination(group, replicas, Some(from))
            && count_peers(to) + 1 < count_peers(from)
            && self.can_receive(to, group)
        {
            self.change_replica(group, Some(from), Some(to), "to spread over zones");
        }
    }

    /// Returns the best node to join `replicas` in the place of `from`. If that node is receiving
    /// too much already, the move waits rather than settle for a worse one.
    fn choose_destination(
        &self,
        group: GroupId,
        replicas: &[NodeId],
        from: Option<NodeId>,
    ) -> Option<NodeId> {
        let others: Vec<NodeId> = replicas.iter().copied().filter(|&it| Some(it) != from).collect();
        let hosts = if group.is_partition() {
            list_partition_hosts(&self.topology, &self.usable)
        } else {
            self.usable.clone()
        };
        let candidates = hosts.into_iter().filter(|node| !replicas.contains(node));
        let best = candidates.min_by_key(|&node| {
            let cost = self.get_cost(node);
            (
                !self.can_host(node, group),
                count_in_zone(&self.topology, &others, node),
                self.health.cut_links.has_cut(node, &others),
                !self.cells.get_assigned_nodes(group).contains(&node),
                cost.incoming_count >= MAX_INCOMING,
                cost.replicas,
            )
        });
        best.filter(|&node| self.get_cost(node).incoming_count < MAX_INCOMING)
    }

    pub fn repair_leader(&mut self, report: &GroupReport) {
        let placement = self.get_placement(report.group);
        let is_member = placement.replicas.contains(&placement.preferred_leader);
        let is_unfit = self.health.is_unfit(placement.preferred_leader);
        if is_member && !is_unfit && !self.is_leaving(placement.preferred_leader) {
            return;
        }
        let candidates =
            placement.replicas.iter().copied().filter(|&it| !is_member || self.is_usable(it));
        let best = candidates.min_by_key(|&node| {
            (
                !self.is_usable(node),
                !report.healthy_voters.contains(&node),
                self.get_cost(node).leaders,
            )
        });
        if let Some(to) = best {
            let reason =
                if is_unfit { "the node is unfit" } else { "the node is leaving the group" };
            self.change_leader(report.group, to, reason);
        }
    }

    /// Deletes the nodes that are being removed and that no group, nor the timeline, uses any more.
    pub fn delete_removed_nodes(&mut self) {
        let removing = self.topology.nodes.iter().filter(|node| node.state == NodeState::Removing);
        let is_unused = |node: &NodeId| {
            let timeline_replicas = &self.health.timeline_replicas;
            // A new group needs all its initial voters to elect, but a dead one would never report.
            let is_dead = self.health.get_liveness(self.now, *node) == Liveness::Dead;
            let is_awaited =
                |it: &&GroupPlacement| !it.is_new || (!is_dead && it.replicas.contains(node));
            !timeline_replicas.is_empty()
                && !timeline_replicas.contains(node)
                && self.topology.groups.iter().filter(is_awaited).all(|placement| {
                    // A leader that is still following an earlier placement may yet promote the node.
                    let report = self
                        .get_report(placement.group)
                        .filter(|it| is_dead || it.voters == placement.replicas);
                    !placement.replicas.contains(node)
                        && report.is_some_and(|it| {
                            !it.voters.contains(node) && (is_dead || !it.learners.contains(node))
                        })
                })
        };
        for node in removing.map(|entry| entry.id).filter(is_unused).collect::<Vec<_>>() {
            self.topology.nodes.retain(|entry| entry.id != node);
            self.messages.push(format!("removed node {node}"));
        }
    }
}
