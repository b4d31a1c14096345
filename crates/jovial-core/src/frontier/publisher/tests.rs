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

fn subscribe_caller(publisher: &mut Publisher, caller: Caller, version: u64) {
    let subscription =
        PartitionSubscription { partition: PARTITION, version, collections: vec![SOURCE, TABLE] };
    publisher.subscribe(caller, vec![subscription], false, &BTreeSet::new());
}

/// Returns a publisher at version 10, and the first frame of a subscriber that presents `version`.
fn create_publisher(version: u64) -> (Publisher, PartitionFrontier) {
    let mut publisher = Publisher::new(WriteBudget::new(10_000));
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
    subscribe_caller(&mut publisher, CALLER, version);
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
fn merge_commits_into_one_frame_beyond_the_budget() {
    let (mut publisher, _) = create_publisher(0);
    let now = Duration::from_millis(1);
    (0..900).for_each(|_| publisher.scheduler.budget().record_write(now, WriteClass::Client));
    for version in 11..=15 {
        advance(&mut publisher, version, &[(TABLE, FrontierChange::TableCommitted)]);
        assert_eq!(poll_frame(&mut publisher, version - 10), None);
    }
    assert!(publisher.is_saturated());
    assert_eq!(poll_frame(&mut publisher, 10).unwrap().partitions[0].table_upper, Timestamp(15));
    assert_eq!(poll_frame(&mut publisher, 20), None);
}
