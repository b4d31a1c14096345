use jovial_types::NodeId;

use super::cluster::{Cluster, GROUP};
use crate::storage::{DiskLevel, StorageEvent};

fn set_disk_levels(cluster: &mut Cluster, ids: &[u32], level: DiskLevel) {
    ids.iter().for_each(|id| cluster.get_node(*id).host.set_disk_level(level));
}

fn refuses_rows(cluster: &Cluster) -> bool {
    cluster.nodes[&cluster.find_leader().unwrap()].host.lacks_disk_space(GROUP)
}

#[test]
fn refuse_rows_without_a_quorum_that_has_space() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    set_disk_levels(&mut cluster, &[2], DiskLevel::NearlyFull);
    cluster.run_for(200);
    assert!(!refuses_rows(&cluster));
    cluster.run_without(1000, 3);
    assert!(refuses_rows(&cluster));
    assert!(cluster.nodes[&1].host.has_space_on_majority(GROUP));
    set_disk_levels(&mut cluster, &[3], DiskLevel::NearlyFull);
    cluster.run_for(1000);
    assert!(refuses_rows(&cluster));
    assert!(!cluster.nodes[&1].host.has_space_on_majority(GROUP));
    set_disk_levels(&mut cluster, &[2], DiskLevel::Normal);
    cluster.run_for(200);
    assert!(!refuses_rows(&cluster));
}

#[test]
fn withhold_rows_from_a_full_follower_until_it_is_needed() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    set_disk_levels(&mut cluster, &[2], DiskLevel::Full);
    cluster.run_for(200);
    ["hold", "rows", "drop"].into_iter().for_each(|data| cluster.propose(data));
    cluster.run_for(2000);
    assert_eq!(cluster.nodes[&2].commands, ["hold"]);
    assert!(!refuses_rows(&cluster));

    cluster.run_without(2000, 3);
    assert_eq!(cluster.nodes[&2].commands, ["hold", "rows", "drop"]);
    assert_eq!((cluster.find_leader(), refuses_rows(&cluster)), (Some(1), true));
}

#[test]
fn offer_a_checkpoint_to_a_full_follower() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    set_disk_levels(&mut cluster, &[2], DiskLevel::Full);
    cluster.run_for(200);
    ["rows", "drop"].into_iter().for_each(|data| cluster.propose(data));
    cluster.run_for(200);
    cluster.truncate_logs();
    let node = &cluster.nodes[&2];
    assert_eq!((node.install_count, node.commands.len()), (1, 2));
}

#[test]
fn commit_admitted_rows_when_both_followers_become_full() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    set_disk_levels(&mut cluster, &[2, 3], DiskLevel::Full);
    cluster.run_for(200);
    cluster.propose("rows");
    cluster.run_for(200);
    (1..=3).for_each(|id| assert_eq!(cluster.nodes[&id].commands, ["rows"]));
}

#[test]
fn replace_a_corrupt_leader_while_all_disks_are_nearly_full() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    cluster.propose("rows");
    set_disk_levels(&mut cluster, &[1, 2, 3], DiskLevel::NearlyFull);
    cluster.run_for(200);
    cluster.truncate_logs();
    let leader = cluster.find_leader().unwrap();
    cluster.send_storage_event(leader, StorageEvent::Corrupt { group: GROUP });
    cluster.run_for(3000);
    assert!(cluster.find_leader().is_some_and(|it| it != leader));
    assert!(!cluster.get_status(leader).is_corrupt);
}

#[test]
fn hand_over_leadership_to_a_voter_with_space_and_back() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    set_disk_levels(&mut cluster, &[1, 2], DiskLevel::NearlyFull);
    cluster.run_for(5000);
    assert_eq!(cluster.get_status(1).leader, Some(NodeId(3)));
    set_disk_levels(&mut cluster, &[1], DiskLevel::Normal);
    cluster.run_for(5000);
    assert_eq!(cluster.find_leader(), Some(1));
}

#[test]
fn accept_rows_until_a_follower_that_snapshots_overtake_has_caught_up() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    // The leader discards each entry as soon as it can, and loses every archive that is not required.
    cluster.log_memory_bytes = Some(1);
    cluster.start_node(1, cluster.nodes[&1].log.clone(), None);
    cluster.run_for(5000);
    cluster.get_node(2).is_install_stalled = true;
    cluster.propose("rows");
    cluster.run_without(1000, 2);
    for _ in 0..5 {
        cluster.run_for(400);
        cluster.propose("rows");
        cluster.run_for(400);
        cluster.get_node(2).is_install_stalled = false;
        cluster.poll_node(2);
        cluster.get_node(2).is_install_stalled = true;
        cluster.run_for(100);
        assert!(!refuses_rows(&cluster));
    }
    assert_eq!(cluster.nodes[&2].install_count, 2);
    assert_eq!(cluster.nodes[&2].commands, ["rows"; 6]);
}

#[test]
fn accept_rows_beside_a_full_follower_while_the_other_is_briefly_delayed() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    set_disk_levels(&mut cluster, &[2], DiskLevel::Full);
    cluster.run_for(200);
    for _ in 0..30 {
        cluster.propose("hold");
        cluster.run_without(10, 3);
        assert!(!refuses_rows(&cluster));
    }
}

#[test]
fn accept_rows_at_every_moment_after_a_full_leader_is_replaced() {
    for level in [DiskLevel::NearlyFull, DiskLevel::Full] {
        let mut cluster = Cluster::start(&[1, 2, 3]);
        set_disk_levels(&mut cluster, &[1], level);
        let mut proposal_count = 0;
        for elapsed_millis in 0..3000 {
            cluster.run_for(1);
            if cluster.find_leader().is_some_and(|id| id != 1) {
                assert!(
                    !refuses_rows(&cluster),
                    "level={level:?}, elapsed_millis={elapsed_millis}"
                );
                cluster.propose("rows");
                proposal_count += 1;
            }
        }
        assert!(proposal_count > 2000, "level={level:?}, proposal_count={proposal_count}");
        cluster.run_for(200);
        (2..=3).for_each(|id| assert_eq!(cluster.nodes[&id].commands.len(), proposal_count));
    }
}
