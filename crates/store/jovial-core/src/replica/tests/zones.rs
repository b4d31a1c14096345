//! The loss of each zone at each step of a change of the voters.

use jovial_types::NodeId;

use super::cluster::{Cluster, GROUP};
use crate::replica::membership::Membership;
use crate::replica::{EntryKind, GroupLog};

const MAX_MOVE_MILLIS: usize = 10_000;

#[derive(Clone, Copy, Debug)]
struct Move {
    /// Node 1 leads at first.
    start: &'static [u32],
    target: &'static [u32],
    zones: [&'static [u32]; 3],
}

impl Move {
    /// Runs the move until its nodes have logged or applied something `step_count` times, or returns
    /// `None` if it ends sooner. Node `lagging` hears nothing once a new voter is in the leader's log.
    fn run_steps(self, step_count: usize, lagging: Option<u32>) -> Option<Cluster> {
        let mut cluster = Cluster::start(self.start);
        for id in cluster.nodes.len() as u32 + 1..=self.zones.concat().len() as u32 {
            cluster.start_node(id, GroupLog::default(), None);
        }
        cluster.set_target(self.target, false);
        let list_positions = |cluster: &Cluster| {
            let statuses = cluster.nodes.values().filter_map(|node| node.host.get_status(GROUP));
            Vec::from_iter(statuses.map(|status| (status.last_entry, status.applied_index)))
        };
        let (mut positions, mut remaining_count) = (list_positions(&cluster), step_count);
        for _ in 0..MAX_MOVE_MILLIS {
            if remaining_count == 0 {
                return Some(cluster);
            }
            let muted = lagging.filter(|_| self.has_new_voter(&cluster));
            cluster.run_filtered(1, |_, to, _| Some(to) != muted);
            let previous = std::mem::replace(&mut positions, list_positions(&cluster));
            remaining_count -= usize::from(previous != positions);
        }
        if lagging.is_none() {
            let members = cluster.get_status(cluster.find_leader().unwrap()).members;
            assert!(members.iter().all(|member| member.is_voter), "{self:?}");
            assert_eq!(Vec::from_iter(members.iter().map(|member| member.node.0)), self.target);
        }
        None
    }

    fn has_new_voter(self, cluster: &Cluster) -> bool {
        let entries = cluster.nodes.values().flat_map(|node| &node.log.entries);
        let is_new = |voter: &NodeId| !self.start.contains(&voter.0);
        entries
            .filter(|entry| entry.kind == EntryKind::Membership)
            .any(|entry| Membership::from_entry(entry).voters.iter().any(is_new))
    }

    fn check_zone_losses(self, lagging: Option<u32>) {
        for zone in self.zones {
            let clusters = (0..40).map_while(|step_count| self.run_steps(step_count, lagging));
            let mut checked_count = 0;
            for mut cluster in clusters {
                let context =
                    format!("{self:?}, zone={zone:?}, lagging={lagging:?}, step={checked_count}");
                cluster.paused = zone.to_vec();
                zone.iter().for_each(|id| cluster.get_node(*id).is_ready = false);
                let is_delivered = |from, to, _: &_| !zone.contains(&from) && !zone.contains(&to);
                cluster.run_filtered(5000, is_delivered);
                let leader =
                    cluster.find_leader().unwrap_or_else(|| panic!("no leader: {context}"));
                cluster.propose("first");
                cluster.run_filtered(100, is_delivered);
                assert_eq!(cluster.nodes[&leader].commands, ["first"], "{context}");
                checked_count += 1;
            }
            assert!(checked_count > 5, "{self:?}");
        }
    }
}

#[test]
fn survive_each_zone_while_a_follower_moves() {
    let change = Move { start: &[1, 2, 3], target: &[1, 3, 4], zones: [&[1], &[2, 4], &[3]] };
    [None, Some(2), Some(3), Some(4)].into_iter().for_each(|it| change.check_zone_losses(it));
}

#[test]
fn survive_each_zone_while_the_leader_moves() {
    let change = Move { start: &[1, 2, 3], target: &[2, 3, 4], zones: [&[1, 4], &[2], &[3]] };
    change.check_zone_losses(None);
}

#[test]
fn survive_each_zone_while_several_voters_move() {
    for target in [&[1, 5, 6], &[4, 5, 6]] {
        let zones: [&[u32]; 3] = [&[1, 4], &[2, 6], &[3, 5]];
        Move { start: &[1, 2, 3], target, zones }.check_zone_losses(None);
    }
}

#[test]
fn survive_each_zone_while_one_of_five_voters_moves() {
    let zones: [&[u32]; 3] = [&[1, 2], &[3, 4, 6], &[5]];
    Move { start: &[1, 2, 3, 4, 5], target: &[1, 2, 3, 5, 6], zones }.check_zone_losses(None);
}

#[test]
fn survive_each_zone_while_a_group_grows_or_shrinks() {
    let (three, five): (&[u32], &[u32]) = (&[1, 2, 3], &[1, 2, 3, 4, 5]);
    let zones: [&[u32]; 3] = [&[1, 4], &[2, 5], &[3]];
    Move { start: three, target: five, zones }.check_zone_losses(None);
    Move { start: five, target: three, zones }.check_zone_losses(None);
}
