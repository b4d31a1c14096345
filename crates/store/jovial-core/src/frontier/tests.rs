//! A mirror on node 1, and the feed server of node 2.

use std::time::Duration;

use jovial_types::NodeId;

use super::*;
use crate::Monotonic;

const MIRROR: NodeId = NodeId(1);
const SERVER: NodeId = NodeId(2);
const STANDBY: NodeId = NodeId(3);
const PARTITIONS: [GroupId; 2] = [GroupId(2), GroupId(3)];

/// The nodes with a replica.
struct Replicas(Vec<NodeId>);

impl ReplicaDirectory for Replicas {
    fn get_local_closed(&self, _: GroupId) -> Option<Timestamp> {
        None
    }

    fn is_local_leaving(&self, _: GroupId) -> bool {
        true
    }

    fn list_candidates(&self, _: GroupId) -> Vec<Candidate> {
        self.0.iter().map(|&node| Candidate { node, delay: Duration::ZERO }).collect()
    }

    fn is_node_reachable(&self, _: NodeId) -> bool {
        true
    }
}

struct Fixture {
    now: Monotonic,
    mirror: Mirror,
    server: FeedServer,
    replicas: Replicas,
}

impl Fixture {
    /// Returns a mirror that has the snapshots of `PARTITIONS`, with the sinces of the first.
    fn new() -> Self {
        let (mirror, server) = (Mirror::new(MIRROR, 100), FeedServer::new(200));
        let replicas = Replicas(vec![SERVER, STANDBY]);
        let mut fixture = Self { now: Monotonic::ZERO, mirror, server, replicas };
        let build_demand =
            |id| (id, PartitionDemand { id: 1, include_sinces: id == PARTITIONS[0] });
        fixture.mirror.set_demand(PARTITIONS.map(build_demand).into());
        assert_eq!(fixture.follow_partitions(0), [(SERVER, 2)]);
        let snapshots = fixture.send_updates(&[]);
        assert_eq!(fixture.deliver_batches(snapshots).len(), 2);
        fixture
    }

    fn build_update(&self, partition: GroupId, include_sinces: bool) -> FrontierUpdate {
        let table_upper = Timestamp::MIN + self.now;
        let sinces = include_sinces.then(CollectionTimes::default);
        FrontierUpdate { partition, table_upper, sinces, ..FrontierUpdate::default() }
    }

    /// Returns the recipient and the number of feeds of each of `messages`.
    fn deliver_subscriptions(&mut self, messages: Messages) -> Vec<(NodeId, usize)> {
        let deliver = |(node, message)| {
            let MirrorMessage::Subscribe { feeds, .. } = message else { panic!("{message:?}") };
            let feed_count = feeds.len();
            if node == SERVER {
                self.server.subscribe(self.now, MIRROR, feeds);
            }
            (node, feed_count)
        };
        messages.into_iter().map(deliver).collect()
    }

    fn follow_partitions(&mut self, now_ms: u64) -> Vec<(NodeId, usize)> {
        self.now = Duration::from_millis(now_ms);
        let (times, mut messages) = ((self.now, Timestamp::MIN + self.now), Vec::new());
        self.mirror.follow_partitions(times, &self.replicas, &mut messages);
        self.deliver_subscriptions(messages)
    }

    fn send_updates(&mut self, partitions: &[GroupId]) -> Messages {
        let updates = partitions.iter().map(|id| self.build_update(*id, true)).collect();
        let (mut server, mut messages) = (std::mem::take(&mut self.server), Vec::new());
        server.send_updates(updates, &mut messages);
        let build_snapshot = |id, include_sinces| {
            Some(FrontierUpdate { is_snapshot: true, ..self.build_update(id, include_sinces) })
        };
        server.send_snapshots(build_snapshot, &mut messages);
        self.server = server;
        messages
    }

    /// Returns the updates that the mirror passes on.
    fn deliver_batches(&mut self, batches: Messages) -> Vec<FrontierUpdate> {
        let mut updates = Vec::new();
        for (_, message) in batches {
            let MirrorMessage::Updates(batch) = message else { panic!("{message:?}") };
            self.mirror.handle_batch(SERVER, batch, |update| updates.push(update));
        }
        updates
    }

    /// Returns how many snapshots the mirror passes on, of one for each partition from `node`.
    fn deliver_snapshots(&mut self, node: NodeId, table_upper: Timestamp) -> usize {
        let build_snapshot = |partition| {
            let update = self.build_update(partition, false);
            FrontierUpdate { is_snapshot: true, table_upper, ..update }.into()
        };
        let updates = PARTITIONS.map(build_snapshot).into();
        let (batch, mut count) = (UpdateBatch { stream: 1, sequence: 0, updates }, 0);
        self.mirror.handle_batch(node, batch, |_| count += 1);
        count
    }

    /// Returns whether each delivered update is a snapshot.
    fn exchange_updates(&mut self, partitions: &[GroupId]) -> Vec<bool> {
        let batches = self.send_updates(partitions);
        self.deliver_batches(batches).iter().map(|update| update.is_snapshot).collect()
    }
}

#[test]
fn send_one_batch_with_only_the_demanded_partitions_and_sinces() {
    let mut fixture = Fixture::new();
    let batches = fixture.send_updates(&[PARTITIONS[0], PARTITIONS[1], GroupId(4)]);
    assert_eq!(batches.len(), 1);
    let updates = fixture.deliver_batches(batches);
    let contents = Vec::from_iter(updates.iter().map(|it| (it.partition, it.sinces.is_some())));
    assert_eq!(contents, [(PARTITIONS[0], true), (PARTITIONS[1], false)]);
    assert_eq!(PARTITIONS.map(|id| fixture.server.serves_sinces(id)), [true, false]);

    fixture.mirror.set_demand(FrontierDemand::new());
    assert_eq!(fixture.follow_partitions(100), [(SERVER, 0)]);
    assert!(fixture.send_updates(&PARTITIONS).is_empty());
    assert_eq!(fixture.follow_partitions(500), []);
}

#[test]
fn renew_all_feeds_of_a_node_in_one_message() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.follow_partitions(400), []);
    assert_eq!(fixture.follow_partitions(500), [(SERVER, 2)]);
    assert_eq!(fixture.exchange_updates(&PARTITIONS), [false, false]);
}

#[test]
fn restart_every_feed_after_a_lost_batch() {
    let mut fixture = Fixture::new();
    fixture.send_updates(&PARTITIONS[..1]);
    let later = [PARTITIONS[1], PARTITIONS[0]].map(|id| fixture.send_updates(&[id])).concat();
    assert!(fixture.deliver_batches(later).is_empty());
    assert_eq!(fixture.follow_partitions(100), [(SERVER, 2)]);
    assert_eq!(fixture.exchange_updates(&PARTITIONS), [true, true]);
    assert_eq!(fixture.exchange_updates(&PARTITIONS), [false, false]);
}

#[test]
fn pace_the_requests_for_snapshots_while_batches_are_reordered() {
    let mut fixture = Fixture::new();
    let mut snapshot_count = 0;
    for now_ms in 1..=600 {
        let batches = [fixture.send_updates(&PARTITIONS), fixture.send_updates(&PARTITIONS)];
        let updates = fixture.deliver_batches(batches.concat().into_iter().rev().collect());
        snapshot_count += updates.iter().filter(|update| update.is_snapshot).count();
        fixture.follow_partitions(now_ms);
    }
    assert_eq!(snapshot_count, 2 * PARTITIONS.len());
}

#[test]
fn restart_feeds_after_a_restore_and_after_an_expiry() {
    let mut fixture = Fixture::new();
    fixture.server.restart_feeds(PARTITIONS[1]);
    assert_eq!(fixture.exchange_updates(&PARTITIONS), [false, true]);
    fixture.server.expire_subscriptions(Duration::from_secs(2));
    assert!(fixture.send_updates(&PARTITIONS).is_empty());
    fixture.follow_partitions(500);
    assert_eq!(fixture.exchange_updates(&PARTITIONS), [true, true]);
}

#[test]
fn move_only_the_lagging_feed_to_another_node() {
    let mut fixture = Fixture::new();
    fixture.follow_partitions(500);
    fixture.exchange_updates(&PARTITIONS[..1]);
    let in_flight = fixture.send_updates(&PARTITIONS);
    assert_eq!(fixture.follow_partitions(800), [(SERVER, 1), (STANDBY, 1)]);
    let updates = fixture.deliver_batches(in_flight);
    assert_eq!(Vec::from_iter(updates.iter().map(|it| it.partition)), PARTITIONS[..1]);
}

#[test]
fn leave_a_removed_replica_at_once_for_one_that_has_caught_up() {
    let (mut fixture, follower) = (Fixture::new(), NodeId(4));
    fixture.replicas = Replicas(vec![STANDBY, follower]);
    fixture.mirror.follow_topology(1);
    assert_eq!(fixture.follow_partitions(100), [(SERVER, 2), (STANDBY, 2)]);
    assert_eq!(fixture.exchange_updates(&PARTITIONS), [false, false]);
    // `STANDBY` has an empty replica, which waits for its copy.
    assert_eq!(fixture.deliver_snapshots(STANDBY, Timestamp::MIN), 0);
    assert_eq!(fixture.follow_partitions(200), [(STANDBY, 0), (follower, 2)]);
    assert_eq!(fixture.exchange_updates(&PARTITIONS), [false, false]);
    assert_eq!(fixture.deliver_snapshots(follower, Timestamp::MIN + fixture.now), 2);
    assert!(fixture.exchange_updates(&PARTITIONS).is_empty());
    assert_eq!(fixture.follow_partitions(300), [(SERVER, 0)]);
}

#[test]
fn write_a_commit_with_the_next_batch_and_other_updates_with_any_message() {
    let get_write_class = |committed_tables| {
        let updates = vec![FrontierUpdate { committed_tables, ..FrontierUpdate::default() }.into()];
        MirrorMessage::Updates(UpdateBatch { stream: 1, sequence: 1, updates }).get_write_class()
    };
    assert_eq!(get_write_class(vec![CollectionId(1)]), jovial_link::WriteClass::Batched);
    assert_eq!(get_write_class(Vec::new()), jovial_link::WriteClass::Deferrable);
}
