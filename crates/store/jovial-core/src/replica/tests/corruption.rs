use super::cluster::{Cluster, GROUP};
use crate::replica::{GroupLog, Trust};
use crate::storage::StorageEvent;

const CORRUPT: StorageEvent = StorageEvent::Corrupt { group: GROUP };

fn start_with_checkpoints() -> Cluster {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    cluster.propose("first");
    cluster.run_for(500);
    cluster.truncate_logs();
    cluster
}

#[test]
fn repair_leader_in_place_while_another_voter_is_down() {
    let mut cluster = start_with_checkpoints();
    cluster.propose("second");
    cluster.run_without(1000, 3);
    cluster.send_storage_event(1, CORRUPT);
    cluster.run_without(2000, 3);
    let (status, node) = (cluster.get_status(1), &cluster.nodes[&1]);
    assert_eq!((status.is_corrupt, status.trust), (false, Trust::Trusted));
    assert_eq!((node.install_count, node.destruction_count), (1, 0));
    assert_eq!(node.commands, ["first", "second"]);
}

fn damage_different_blocks(cluster: &mut Cluster) {
    for id in 1..=3 {
        cluster.get_node(id).damaged_block = id;
        cluster.send_storage_event(id, CORRUPT);
    }
}

#[test]
fn repair_replicas_that_are_all_damaged_in_different_blocks() {
    let mut cluster = start_with_checkpoints();
    damage_different_blocks(&mut cluster);
    cluster.run_for(5000);
    assert!((1..=3).all(|id| !cluster.get_status(id).is_corrupt), "a replica was not repaired");
}

#[test]
fn replay_to_the_later_checkpoint_of_a_damaged_leader_or_follower() {
    for later_id in [1, 2] {
        let mut cluster = start_with_checkpoints();
        cluster.propose("second");
        cluster.run_for(500);
        cluster.send_storage_event(later_id, StorageEvent::CheckpointDue { group: GROUP });
        cluster.run_for(500);
        cluster.propose("third");
        cluster.run_for(500);
        damage_different_blocks(&mut cluster);
        cluster.run_without(10_000, 3);
        for id in 1..=2 {
            assert!(!cluster.get_status(id).is_corrupt, "later_id={later_id}, id={id}");
            assert_eq!(cluster.nodes[&id].commands, ["first", "second", "third"]);
        }
    }
}

#[test]
fn keep_data_while_no_peer_is_intact() {
    let mut cluster = start_with_checkpoints();
    (1..=3).for_each(|id| cluster.send_storage_event(id, CORRUPT));
    cluster.run_for(5000);
    for id in 1..=3 {
        let (status, node) = (cluster.get_status(id), &cluster.nodes[&id]);
        assert_eq!((status.is_corrupt, status.is_repairing), (true, false));
        assert_eq!((node.install_count, node.destruction_count), (0, 0));
    }
}

#[test]
fn repair_corruption_found_during_install() {
    let mut cluster = start_with_checkpoints();
    cluster.start_node(2, GroupLog::default(), None);
    cluster.get_node(2).is_install_stalled = true;
    cluster.run_for(1000);
    assert!(cluster.nodes[&2].pending_install.is_some());
    cluster.send_storage_event(2, CORRUPT);
    cluster.get_node(2).is_install_stalled = false;
    cluster.poll_node(2);
    assert!(cluster.get_status(2).is_corrupt);

    cluster.run_for(3000);
    assert!(!cluster.get_status(2).is_corrupt);
    assert_eq!(cluster.nodes[&2].install_count, 2);
    assert_eq!(cluster.nodes[&2].commands, ["first"]);
}

#[test]
fn combine_intact_logs_with_checkpoint_of_lagging_replica() {
    let mut cluster = start_with_checkpoints();
    cluster.propose("second");
    cluster.run_without(1000, 3);
    cluster.network.clear();
    for id in 1..=3 {
        let node = &cluster.nodes[&id];
        cluster.start_node(id, node.log.clone(), node.checkpoint.clone().filter(|_| id == 3));
    }
    assert!(cluster.get_status(1).is_corrupt && cluster.get_status(2).is_corrupt);
    cluster.run_for(5000);
    assert!(cluster.find_leader().is_some());
    (1..=3).for_each(|id| assert_eq!(cluster.nodes[&id].commands, ["first", "second"]));
}

#[test]
fn accept_entries_up_to_the_checkpoint_of_a_damaged_peer_despite_a_full_log() {
    let mut cluster = start_with_checkpoints();
    cluster.log_memory_bytes = Some(1);
    cluster.start_node(2, cluster.nodes[&2].log.clone(), cluster.nodes[&2].checkpoint.clone());
    cluster.run_for(500);
    cluster.get_node(2).damaged_block = 2;
    cluster.send_storage_event(2, CORRUPT);
    let withhold_repair = |from, _, _: &_| from != 2;
    for data in ["second", "third"] {
        cluster.propose(data);
        cluster.run_filtered(200, withhold_repair);
    }
    cluster.send_storage_event(1, StorageEvent::CheckpointDue { group: GROUP });
    cluster.run_filtered(200, withhold_repair);
    assert_eq!(cluster.nodes[&2].commands, ["first", "second"]);

    cluster.send_storage_event(1, CORRUPT);
    cluster.run_without(15_000, 3);
    for id in 1..=2 {
        assert!(!cluster.get_status(id).is_corrupt, "id={id}");
        assert_eq!(cluster.nodes[&id].commands, ["first", "second", "third"]);
    }
}
