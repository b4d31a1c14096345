use bytes::Bytes;
use jovial_types::NodeId;

use super::cluster::{Cluster, GROUP, has_entry};
use crate::replica::membership::Membership;
use crate::replica::{Entry, EntryKind, GroupLog, GroupTarget, ReplicaState, Trust};

/// Returns a cluster of voters 1 to 3, whose leader has just appended the promotion of node 4.
/// Node 2 is to be removed next.
fn start_promotion() -> Cluster {
    let mut cluster = start_change(&[1, 2, 3, 4]);
    cluster.set_target(&[1, 3, 4], false);
    cluster
}

/// Returns a cluster of voters 1 to 3, whose leader has just appended the entry that makes node 4 a voter.
fn start_change(target: &[u32]) -> Cluster {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    cluster.set_target(target, false);
    for _ in 0..5000 {
        let last = cluster.nodes[&1].log.entries.last().unwrap();
        if last.kind == EntryKind::Membership
            && Membership::from_entry(last).voters.contains(&NodeId(4))
        {
            return cluster;
        }
        cluster.run_for(1);
    }
    panic!("node 4 was not promoted");
}

#[test]
fn commit_after_membership_entry_only_with_new_majority() {
    let mut cluster = start_promotion();
    cluster.propose("first");
    cluster.run_filtered(4, |_, to, message| to == 2 || !has_entry(message, "first"));
    assert!(cluster.nodes.values().all(|node| node.commands.is_empty()));
    cluster.run_for(1000);
    assert_eq!(cluster.nodes[&1].commands, ["first"]);
}

#[test]
fn keep_acknowledged_entry_across_promotion_and_disk_loss() {
    let promotions =
        [&[2][..], &[2, 3], &[2, 4], &[3, 4]].map(|it| (start_promotion(), it, it.len() - 1));
    let replacements = [(&[2][..], 0), (&[4], 1), (&[2, 4], 1)]
        .map(|(recipients, count)| (start_change(&[1, 3, 4]), recipients, count));
    for (mut cluster, recipients, expected_count) in promotions.into_iter().chain(replacements) {
        cluster.propose("first");
        cluster.run_filtered(4, |_, to, message| {
            recipients.contains(&to) || !has_entry(message, "first")
        });
        let acknowledged = cluster.nodes[&1].commands.clone();
        assert_eq!(acknowledged.len(), expected_count);

        cluster.network.clear();
        cluster.start_node(1, GroupLog::default(), None);
        cluster.run_without(5000, 2);
        cluster.run_for(5000);
        cluster.propose("second");
        cluster.run_for(500);
        let applied = &cluster.nodes[&3].commands;
        assert!(
            applied.starts_with(&acknowledged),
            "recipients={recipients:?}, applied={applied:?}"
        );
        assert_eq!(applied.last().unwrap(), "second");
    }
}

/// Node 1 alone has the entry that replaces node 2 by node 4, and so needs the vote of node 3 or 4.
/// Node 3 has led a later term, whose first entry reached only node 4, and has then failed.
#[test]
fn elect_after_a_lost_leader_left_the_longest_log_on_a_learner() {
    let mut cluster = start_change(&[1, 3, 4]);
    cluster.network.clear();
    let term = cluster.get_status(1).term + 1;
    let mut log = cluster.nodes[&4].log.clone();
    let index = log.entries.last().unwrap().index + 1;
    log.entries.push(Entry { index, term, kind: EntryKind::Empty, data: Bytes::new() });
    (log.state.term, log.state.vote) = (term, None);
    cluster.start_node(4, log, None);
    cluster.start_node(1, cluster.nodes[&1].log.clone(), None);
    cluster.run_without(5000, 3);
    cluster.propose("first");
    cluster.run_without(100, 3);
    assert_eq!(cluster.nodes[&1].commands, ["first"]);
}

#[test]
fn elect_after_only_the_old_voters_have_applied_their_replacement() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    (5..=6).for_each(|id| cluster.start_node(id, GroupLog::default(), None));
    cluster.set_target(&[4, 5, 6], false);
    let is_voter = |cluster: &Cluster, id| {
        cluster.get_status(id).members.iter().any(|it| it.node.0 == id && it.is_voter)
    };
    let is_demoted = (0..10_000).any(|_| {
        cluster.run_for(1);
        !is_voter(&cluster, 1)
    });
    cluster.run_filtered(1, |_, to, _| to <= 3);
    assert!(is_demoted && !(1..=6).any(|id| is_voter(&cluster, id)));
    cluster.run_for(5000);
    assert!(cluster.find_leader().is_some_and(|id| id >= 4));
}

#[test]
fn force_an_old_or_a_new_voter_whose_replacement_is_pending() {
    for survivor in [2, 4] {
        let mut cluster = start_change(&[1, 3, 4]);
        cluster.propose("first");
        cluster.run_filtered(1, |_, to, _| to == survivor);
        cluster.run_filtered(5000, |_, _, _| false);
        assert!(cluster.get_node(survivor).host.force_sole_voter(GROUP));
        cluster.run_for(15_000);
        cluster.propose("second");
        cluster.run_for(100);
        [1, 3, 4].iter().for_each(|id| assert_eq!(cluster.nodes[id].commands, ["first", "second"]));
    }
}

#[test]
fn wait_for_operator_if_two_wiped_voters_take_group_for_new() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    // The survivor's term must exceed that of a first pre-vote.
    cluster.run_without(2000, 1);
    cluster.run_for(5000);
    cluster.propose("first");
    cluster.run_without(100, 3);
    assert_eq!(cluster.nodes[&1].commands, ["first"]);
    cluster.network.clear();
    cluster.set_target(&[1, 2, 3], true);
    (1..=2).for_each(|id| cluster.start_node(id, GroupLog::default(), None));
    cluster.run_for(5000);
    assert_eq!(cluster.find_leader(), None);
}

/// 1. Node 1 commits and applies the promotion of node 4. Node 2 has the entry, but not its commit.
/// 2. If nodes 2 and 3, a majority of the old voters, elected node 2, its first entry would reach node 3.
/// 3. Node 2 is wiped, and node 1 commits with nodes 4 and 2.
/// 4. Node 3 would have the latest term, win the next election, and replace that entry.
#[test]
fn elect_only_with_quorum_of_pending_membership() {
    let mut cluster = start_change(&[1, 2, 3, 4]);
    cluster.run_filtered(2, |_, to, _| to != 3);
    let count_voters = |cluster: &Cluster, id| {
        cluster.get_status(id).members.iter().filter(|it| it.is_voter).count()
    };
    assert_eq!((count_voters(&cluster, 1), count_voters(&cluster, 2)), (4, 3));

    // The other nodes are paused, so node 1 keeps its leadership.
    cluster.paused = vec![1, 4];
    cluster.run_filtered(2000, |from, to, _| [from, to].iter().all(|id| [2, 3].contains(id)));
    cluster.paused.clear();
    cluster.network.clear();
    cluster.start_node(2, GroupLog::default(), None);
    cluster.propose("first");
    cluster.run_without(400, 3);
    assert_eq!(cluster.nodes[&1].commands, ["first"]);

    cluster.run_for(5000);
    assert_eq!(cluster.nodes[&3].commands, ["first"]);
}

#[test]
fn elect_first_leader_after_initial_voters_voted_without_first_entry() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    cluster.network.clear();
    cluster.set_target(&[1, 2, 3], true);
    let state = ReplicaState { term: 2, vote: Some(NodeId(1)), ..ReplicaState::default() };
    (1..=3).for_each(|id| cluster.start_node(id, GroupLog { state, entries: Vec::new() }, None));
    cluster.run_for(1000);
    cluster.propose("first");
    cluster.run_for(10);
    assert_eq!(cluster.nodes[&3].commands, ["first"]);
}

#[test]
fn withhold_first_vote_until_initial_voter_has_first_entry() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    cluster.network.clear();
    // Node 3 restarts while the group is not new, so it creates no first entry.
    cluster.set_target(&[1, 2, 3], true);
    (1..=2).for_each(|id| cluster.start_node(id, GroupLog::default(), None));
    cluster.set_target(&[1, 2, 3], false);
    cluster.start_node(3, GroupLog::default(), None);
    cluster.run_for(2000);
    assert_eq!(cluster.find_leader(), None);
    cluster.set_target(&[1, 2, 3], true);
    cluster.run_for(2000);
    assert!(cluster.find_leader().is_some());
}

/// Returns a cluster that has replaced voter 2 by node 4, and then committed "first" without node 3.
/// Node 4 has restarted with the commit index of its last write. Node 1 has lost the entries after
/// the first, and its `vote_floor` is an entry that no other node received.
fn damage_leader_log_after_voter_removal() -> Cluster {
    let mut cluster = start_promotion();
    let promotion_index = cluster.get_status(1).last_entry.index;
    let has_removal = (0..1000).any(|_| {
        cluster.run_without(1, 3);
        cluster.get_status(1).last_entry.index > promotion_index
    });
    assert!(has_removal, "node 1 did not append the removal of node 2");
    cluster.propose("first");
    cluster.run_without(3000, 3);
    assert_eq!(cluster.nodes[&4].commands, ["first"]);
    assert_eq!(cluster.nodes[&2].destruction_count, 1);

    cluster.propose("unreplicated");
    cluster.network.clear();
    let mut log = cluster.nodes[&1].log.clone();
    log.state.vote_floor = cluster.get_status(1).last_entry;
    log.entries.truncate(1);
    (log.state.commit, log.state.trust) = (1, Trust::Unverified);
    cluster.start_node(1, log, None);
    cluster.start_node(4, cluster.nodes[&4].log.clone(), None);
    cluster
}

#[test]
fn elect_after_voter_removal_beside_a_damaged_log() {
    let mut cluster = damage_leader_log_after_voter_removal();
    cluster.run_for(5000);
    assert!(cluster.find_leader().is_some(), "two trusted voters of three elected no leader");
    [1, 3, 4].iter().for_each(|id| assert_eq!(cluster.nodes[id].commands, ["first"]));
}

#[test]
fn elect_no_leader_after_voter_removal_beside_a_damaged_log_and_a_reboot() {
    let mut cluster = damage_leader_log_after_voter_removal();
    let mut log = cluster.nodes[&3].log.clone();
    log.state.trust = Trust::Unverified;
    cluster.start_node(3, log, None);
    cluster.run_for(5000);
    assert_eq!(cluster.find_leader(), None);
}

#[test]
fn elect_without_the_removed_voter_beside_a_damaged_log() {
    let mut cluster = damage_leader_log_after_voter_removal();
    cluster.run_without(5000, 2);
    assert!(cluster.find_leader().is_some(), "two trusted voters of three elected no leader");
}

#[test]
fn force_the_longest_log_without_the_removed_voter_beside_a_damaged_log() {
    let mut cluster = damage_leader_log_after_voter_removal();
    let mut log = cluster.nodes[&3].log.clone();
    log.state.trust = Trust::Unverified;
    cluster.start_node(3, log, None);
    cluster.run_without(5000, 2);
    assert!(cluster.get_node(4).host.force_sole_voter(GROUP));
    cluster.run_without(10_000, 2);
    [1, 3, 4].iter().for_each(|id| assert_eq!(cluster.nodes[id].commands, ["first"]));
}

/// Nodes 2 and 3 start the group without node 1, are removed from the cluster, and return.
#[test]
fn keep_a_restarted_group_when_its_removed_voters_return() {
    let mut cluster = Cluster::new(&[1, 2, 3]);
    assert!([2, 3].into_iter().all(|id| cluster.get_node(id).host.vouch_for_replica(GROUP)));
    cluster.run_without(3000, 1);
    assert!(cluster.find_leader().is_some_and(|leader| leader != 1));
    cluster.unlisted = vec![2, 3];
    assert!(cluster.get_node(1).host.restart_alone(GROUP));
    cluster.run_without(1000, 1);
    assert!(cluster.get_node(1).host.is_sole_survivor(GROUP));
    let voters = vec![NodeId(1), NodeId(4)];
    cluster.get_node(1).host.set_target(GROUP, GroupTarget { voters, ..GroupTarget::default() });
    cluster.run_without(1000, 1);
    cluster.run_filtered(5000, |from, to, _| from + to == 5);
    assert!(!cluster.get_node(1).host.is_sole_survivor(GROUP));
    cluster.propose("kept");
    cluster.run_for(5000);
    assert_eq!(cluster.find_leader(), Some(1));
    assert!([1, 4].iter().all(|id| cluster.nodes[id].commands == ["kept"]));
}
