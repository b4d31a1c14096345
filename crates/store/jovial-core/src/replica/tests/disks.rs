//! Disks that come back empty, old or unverified, and the operator's actions on them.

use super::cluster::{Cluster, GROUP};
use crate::replica::message::Body;
use crate::replica::{GroupLog, Trust};
use crate::storage::{SnapshotId, StorageEvent};

fn restart_node(cluster: &mut Cluster, id: u32, mut log: GroupLog, trust: Trust) {
    log.state.trust = log.state.trust.max(trust);
    cluster.start_node(id, log, None);
}

fn reboot_node(cluster: &mut Cluster, id: u32) {
    restart_node(cluster, id, cluster.nodes[&id].log.clone(), Trust::Unverified);
}

/// Commits "late" on nodes 1 and 2, and wipes node 1. Also returns the earlier log of node 2.
fn wipe_leader_beside_lagging_node() -> (Cluster, GroupLog) {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    let image = cluster.nodes[&2].log.clone();
    cluster.propose("late");
    cluster.run_without(50, 3);
    assert_eq!(cluster.nodes[&1].commands, ["late"]);
    cluster.network.clear();
    cluster.start_node(1, GroupLog::default(), None);
    (cluster, image)
}

#[test]
fn elect_no_leader_from_a_wiped_and_a_rolled_back_disk() {
    let (mut cluster, image) = wipe_leader_beside_lagging_node();
    restart_node(&mut cluster, 2, image, Trust::Unverified);
    cluster.run_for(5000);
    assert_eq!(cluster.find_leader(), None);
}

#[test]
fn vouch_for_a_rebooted_disk_and_not_for_a_wiped_one() {
    let (mut cluster, _) = wipe_leader_beside_lagging_node();
    reboot_node(&mut cluster, 2);
    cluster.run_without(3000, 2);
    assert_eq!(cluster.get_status(1).trust, Trust::Stale);
    assert_eq!(cluster.get_node(1).host.vouch_for_disk(), []);
    cluster.run_without(3000, 2);
    assert_eq!(cluster.find_leader(), None);

    assert_eq!(cluster.get_node(2).host.vouch_for_disk(), [GROUP]);
    cluster.run_for(5000);
    (1..=3).for_each(|id| assert_eq!(cluster.nodes[&id].commands, ["late"]));
}

#[test]
fn survive_a_power_loss_while_a_wiped_disk_catches_up() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    cluster.propose("early");
    cluster.run_for(50);
    cluster.start_node(3, GroupLog::default(), None);
    for _ in 0..1000 {
        for (_, _, message) in cluster.network.iter_mut().filter(|(_, to, _)| *to == 3) {
            message.messages.retain(|message| !matches!(message.body, Body::Append(_)));
        }
        cluster.run_for(1);
    }
    let status = cluster.get_status(3);
    assert_eq!((status.trust, status.last_entry.index), (Trust::Unverified, 0));

    (1..=3).for_each(|id| reboot_node(&mut cluster, id));
    cluster.run_for(5000);
    (1..=3).for_each(|id| assert_eq!(cluster.nodes[&id].commands, ["early"]));
}

#[test]
fn rebuild_the_voters_from_a_read_replica() {
    for (lost_voter_count, is_still_placed) in [(2, true), (2, false), (3, true), (3, false)] {
        let mut cluster = Cluster::start(&[1, 2, 3]);
        cluster.set_learners(&[4]);
        cluster.run_for(3000);
        cluster.propose("lost by the third voter");
        cluster.run_without(100, 3);
        (1..=lost_voter_count).for_each(|id| cluster.start_node(id, GroupLog::default(), None));
        cluster.set_learners(if is_still_placed { &[4] } else { &[] });
        cluster.run_for(3000);
        assert!(cluster.get_node(4).host.force_sole_voter(GROUP));
        cluster.run_without(2000, 4);
        assert!(cluster.nodes[&4].host.is_sole_survivor(GROUP));
        cluster.run_for(20_000);
        cluster.propose("new");
        cluster.run_for(100);
        let members = cluster.get_status(1).members;
        let roles = Vec::from_iter(members.iter().map(|it| (it.node.0, it.is_voter)));
        let expected = [(1, true), (2, true), (3, true), (4, false)];
        assert_eq!(roles, expected[..3 + usize::from(is_still_placed)]);
        for (id, _) in roles {
            assert_eq!(cluster.nodes[&id].commands, ["lost by the third voter", "new"]);
        }
    }
}

#[test]
fn report_a_sole_survivor_until_it_has_a_second_voter() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    (1..=2).for_each(|id| cluster.start_node(id, GroupLog::default(), None));
    cluster.run_for(2000);
    assert!(cluster.get_node(3).host.force_sole_voter(GROUP));
    cluster.run_without(2000, 3);
    assert_eq!(cluster.find_leader(), Some(3));
    assert!(cluster.nodes[&3].host.is_sole_survivor(GROUP));
    cluster.run_without(3000, 1);
    assert!(!cluster.nodes[&3].host.is_sole_survivor(GROUP));
}

#[test]
fn elect_the_intact_log_when_two_others_know_what_they_lost() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    let images = [1, 2].map(|id| (id, cluster.nodes[&id].log.clone()));
    cluster.propose("needed");
    cluster.run_for(50);
    for (id, mut log) in images {
        log.state.vote_floor = cluster.get_status(id).last_entry;
        restart_node(&mut cluster, id, log, Trust::Unverified);
        cluster.get_node(id).host.vouch_for_disk();
    }
    cluster.run_without(3000, 3);
    assert!((1..=2).all(|id| cluster.get_status(id).leader.is_none()));
    cluster.run_for(5000);
    (1..=3).for_each(|id| assert_eq!(cluster.nodes[&id].commands, ["needed"]));
}

#[test]
fn repair_a_corrupt_leader_from_its_own_checkpoint() {
    let mut cluster = Cluster::start(&[1]);
    cluster.propose("first");
    cluster.truncate_logs();
    cluster.send_storage_event(1, StorageEvent::Corrupt { group: GROUP });
    cluster.propose("second");
    cluster.transfers.push((1, 1, SnapshotId(cluster.snapshots.len() as u64)));
    cluster.snapshots.extend(cluster.nodes[&1].checkpoint.clone());
    cluster.run_for(2000);
    assert_eq!((cluster.find_leader(), cluster.get_status(1).is_corrupt), (Some(1), false));
    assert_eq!(cluster.nodes[&1].commands, ["first", "second"]);
}
