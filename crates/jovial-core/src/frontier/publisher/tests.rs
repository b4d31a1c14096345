use jovial_proto::frontier::PartitionFrontier;

use jovial_types::Timestamp;

use super::*;
use crate::frontier::FrontierChange;

const PARTITION: GroupId = GroupId(2);
const TABLE: CollectionId = CollectionId(1);
const OTHER_TABLE: CollectionId = CollectionId(2);
const SOURCE: CollectionId = CollectionId(3);
const CALLER: Caller = Caller::new(ConnectionId(1), 1);

fn advance(publisher: &mut Publisher, version: u64, changes: &[(CollectionId, FrontierChange)]) {
    publisher.apply_update(FrontierUpdate {
        partition: PARTITION,
        is_snapshot: version == 10,
        version,
        table_upper: Timestamp(version),
        changes: changes.to_vec(),
        ..FrontierUpdate::default()
    });
}

fn poll_frame(publisher: &mut Publisher, now_ms: u64) -> Option<FrontierFrame> {
    let mut frames = Vec::new();
    publisher.poll(Duration::from_millis(now_ms), &mut frames);
    assert!(frames.len() <= 1);
    frames.pop().map(|(_, frame)| frame)
}

fn subscribe_caller(publisher: &mut Publisher, caller: Caller, is_relayed: bool, version: u64) {
    let subscription =
        PartitionSubscription { partition: PARTITION, version, collections: vec![SOURCE, TABLE] };
    publisher.subscribe(caller, is_relayed, vec![subscription], false);
}

/// Returns a publisher at version 10, and the first frame of a subscriber that presents `version`.
fn create_publisher(version: u64) -> (Publisher, PartitionFrontier) {
    let mut publisher = Publisher::new(10_000);
    let added = FrontierChange::TableAdded;
    advance(
        &mut publisher,
        10,
        &[
            (TABLE, added),
            (OTHER_TABLE, added),
            (SOURCE, FrontierChange::SourceUpper(Timestamp(5))),
        ],
    );
    subscribe_caller(&mut publisher, CALLER, false, version);
    let frontier = poll_frame(&mut publisher, 0).unwrap().partitions.remove(0);
    (publisher, frontier)
}

#[test]
fn reconnect_gets_only_what_changed_after_its_version() {
    assert_eq!(*create_publisher(9).1.source_uppers, [(SOURCE, Timestamp(5))]);
    assert_eq!(*create_publisher(10).1.source_uppers, []);
}

#[test]
fn only_a_commit_on_a_subscribed_table_is_pushed_at_once() {
    let (mut publisher, _) = create_publisher(0);
    advance(&mut publisher, 11, &[(OTHER_TABLE, FrontierChange::TableCommitted)]);
    assert_eq!(poll_frame(&mut publisher, 1), None);
    advance(&mut publisher, 12, &[(TABLE, FrontierChange::TableCommitted)]);
    assert_eq!(poll_frame(&mut publisher, 2).unwrap().partitions[0].table_upper, Timestamp(12));
    advance(&mut publisher, 13, &[(SOURCE, FrontierChange::SourceUpper(Timestamp(6)))]);
    assert_eq!(poll_frame(&mut publisher, 3), None);
    assert_eq!(
        *poll_frame(&mut publisher, 50).unwrap().partitions[0].source_uppers,
        [(SOURCE, Timestamp(6))]
    );
}

#[test]
fn congested_subscriber_gets_the_newest_state_once() {
    let (mut publisher, _) = create_publisher(0);
    publisher.set_congested(CALLER.connection, true);
    advance(&mut publisher, 11, &[(TABLE, FrontierChange::Departed)]);
    for version in 12..=20_000 {
        advance(
            &mut publisher,
            version,
            &[(SOURCE, FrontierChange::SourceUpper(Timestamp(version)))],
        );
    }
    assert_eq!(poll_frame(&mut publisher, 1_000), None);
    publisher.set_congested(CALLER.connection, false);
    let frontier = poll_frame(&mut publisher, 1_001).unwrap().partitions.remove(0);
    assert_eq!(
        (&*frontier.source_uppers, frontier.departed),
        (&[(SOURCE, Timestamp(20_000))][..], vec![TABLE])
    );
}

#[test]
fn snapshot_of_another_replica_replaces_the_collections() {
    let (mut publisher, _) = create_publisher(0);
    advance(&mut publisher, 10, &[(SOURCE, FrontierChange::SourceUpper(Timestamp(5)))]);
    assert_eq!(poll_frame(&mut publisher, 1).unwrap().partitions[0].departed, [TABLE]);
}

#[test]
fn relayed_frame_uses_less_of_the_budget() {
    let is_pushed_after_30_us = |is_relayed| {
        let (mut publisher, _) = create_publisher(0);
        subscribe_caller(&mut publisher, CALLER, is_relayed, 0);
        let mut frames = Vec::new();
        for (version, now_us) in [(11, 1000), (12, 1030)] {
            advance(&mut publisher, version, &[(TABLE, FrontierChange::TableCommitted)]);
            publisher.poll(Duration::from_micros(now_us), &mut frames);
        }
        frames.len() == 2
    };
    assert!(is_pushed_after_30_us(true) && !is_pushed_after_30_us(false));
}

#[test]
fn count_direct_subscribers_as_subscriptions_change() {
    let mut publisher = Publisher::new(10_000);
    let second = Caller { request_id: 2, ..CALLER };
    let other = Caller { connection: ConnectionId(2), ..CALLER };
    for (caller, is_relayed, expected) in
        [(CALLER, false, 1), (CALLER, false, 1), (second, true, 1), (other, false, 2)]
    {
        subscribe_caller(&mut publisher, caller, is_relayed, 0);
        assert_eq!(publisher.direct_subscriber_count(), expected);
    }
    publisher.close_connection(CALLER.connection);
    assert_eq!((publisher.subscriber_count(), publisher.direct_subscriber_count()), (1, 1));
    publisher.unsubscribe(CALLER);
    publisher.unsubscribe(other);
    assert_eq!(publisher.direct_subscriber_count(), 0);
}
