use jovial_proto::CollectionTimes;
use jovial_proto::frontier::PartitionFrontier;
use jovial_types::Timestamp;

use super::demand::DEMAND_TIMEOUT;
use super::*;
use crate::frontier::FrontierChange;

const PARTITION: GroupId = GroupId(2);
const OTHER_PARTITION: GroupId = GroupId(3);
const TABLE: CollectionId = CollectionId(1);
const OTHER_TABLE: CollectionId = CollectionId(2);
const SOURCE: CollectionId = CollectionId(3);
const CALLER: Caller = Caller::new(ConnectionId(1), 1);
const OTHER_CALLER: Caller = Caller::new(ConnectionId(2), 1);

fn build_update(version: u64, changes: &[(CollectionId, FrontierChange)]) -> FrontierUpdate {
    FrontierUpdate {
        partition: PARTITION,
        is_snapshot: version == 10,
        version,
        table_upper: Timestamp(version),
        changes: changes.to_vec(),
        ..FrontierUpdate::default()
    }
}

fn build_snapshot() -> FrontierUpdate {
    let (added, source) = (FrontierChange::TableAdded, FrontierChange::SourceUpper(Timestamp(5)));
    build_update(10, &[(TABLE, added), (OTHER_TABLE, added), (SOURCE, source)])
}

fn advance(publisher: &mut Publisher, version: u64, changes: &[(CollectionId, FrontierChange)]) {
    publisher.apply_update(build_update(version, changes));
}

fn commit_table(publisher: &mut Publisher, version: u64, table: CollectionId) {
    let committed_tables = vec![table];
    publisher.apply_update(FrontierUpdate { committed_tables, ..build_update(version, &[]) });
}

fn poll_frames(publisher: &mut Publisher, now_ms: u64) -> BTreeMap<Caller, FrontierFrame> {
    let mut frames = Vec::new();
    publisher.poll(Duration::from_millis(now_ms), Duration::ZERO, &mut frames);
    frames.into_iter().collect()
}

fn poll_frame(publisher: &mut Publisher, now_ms: u64) -> Option<FrontierFrame> {
    poll_frames(publisher, now_ms).remove(&CALLER)
}

fn build_subscription(version: u64, collections: &[CollectionId]) -> PartitionSubscription {
    PartitionSubscription { partition: PARTITION, version, collections: collections.to_vec() }
}

fn subscribe_partitions(
    publisher: &mut Publisher,
    caller: Caller,
    partitions: Vec<PartitionSubscription>,
    include_sinces: bool,
) {
    publisher.subscribe(caller, partitions, include_sinces, &BTreeSet::new());
}

fn subscribe_caller(publisher: &mut Publisher, caller: Caller, collections: &[CollectionId]) {
    subscribe_partitions(publisher, caller, vec![build_subscription(0, collections)], false);
}

/// Returns a publisher at version 10, and the first frame of a subscriber that presents `version`.
fn create_publisher(version: u64) -> (Publisher, PartitionFrontier) {
    let mut publisher = Publisher::default();
    let subscription = build_subscription(version, &[SOURCE, TABLE]);
    subscribe_partitions(&mut publisher, CALLER, vec![subscription], false);
    publisher.apply_update(build_snapshot());
    let frontier = poll_frame(&mut publisher, 0).unwrap().partitions.remove(0);
    (publisher, frontier)
}

/// Returns whether the changed demand for `PARTITION` includes sinces, or `None` if it has ended.
fn take_demand(publisher: &mut Publisher) -> Option<bool> {
    let demand = publisher.take_demand().expect("the demand has changed");
    demand.get(&PARTITION).map(|it| it.include_sinces)
}

#[test]
fn reconnect_gets_only_what_changed_after_its_version() {
    assert_eq!(*create_publisher(9).1.source_uppers, [(SOURCE, Timestamp(5))]);
    assert_eq!(*create_publisher(10).1.source_uppers, []);
}

#[test]
fn only_a_commit_on_a_subscribed_table_is_pushed_at_once() {
    let (mut publisher, _) = create_publisher(0);
    commit_table(&mut publisher, 11, OTHER_TABLE);
    assert_eq!(poll_frame(&mut publisher, 1), None);
    commit_table(&mut publisher, 12, TABLE);
    assert_eq!(poll_frame(&mut publisher, 2).unwrap().partitions[0].table_upper, Timestamp(12));
    advance(&mut publisher, 13, &[(SOURCE, FrontierChange::SourceUpper(Timestamp(6)))]);
    advance(&mut publisher, 14, &[(SOURCE, FrontierChange::SourceUpper(Timestamp(7)))]);
    assert_eq!(poll_frame(&mut publisher, 3), None);
    assert_eq!(
        *poll_frame(&mut publisher, 50).unwrap().partitions[0].source_uppers,
        [(SOURCE, Timestamp(7))]
    );
}

#[test]
fn leave_partitions_without_a_commit_to_the_paced_round() {
    let mut publisher = Publisher::default();
    let first = build_subscription(0, &[TABLE]);
    let second = PartitionSubscription { partition: OTHER_PARTITION, ..first.clone() };
    subscribe_partitions(&mut publisher, CALLER, vec![first, second], false);
    publisher.apply_update(build_snapshot());
    publisher.apply_update(FrontierUpdate { partition: OTHER_PARTITION, ..build_snapshot() });
    let list_partitions = |publisher: &mut Publisher, now_ms| {
        let frontiers = poll_frame(publisher, now_ms).unwrap_or_default().partitions;
        Vec::from_iter(frontiers.iter().map(|it| it.partition))
    };
    assert_eq!(list_partitions(&mut publisher, 0), [PARTITION, OTHER_PARTITION]);
    publisher.apply_update(FrontierUpdate { partition: OTHER_PARTITION, ..build_update(11, &[]) });
    commit_table(&mut publisher, 11, TABLE);
    assert_eq!(list_partitions(&mut publisher, 49), [PARTITION]);
    // The round waits for the next frame of a busy subscriber, but only until the round after it.
    assert_eq!(list_partitions(&mut publisher, 50), []);
    commit_table(&mut publisher, 12, TABLE);
    assert_eq!(list_partitions(&mut publisher, 99), [PARTITION, OTHER_PARTITION]);
    advance(&mut publisher, 13, &[]);
    assert_eq!(list_partitions(&mut publisher, 100), []);
    assert_eq!(list_partitions(&mut publisher, 150), [PARTITION]);
}

#[test]
fn report_to_each_subscriber_only_its_own_collections() {
    let (mut publisher, _) = create_publisher(0);
    // The second subscription reuses the cursor index of the first.
    subscribe_caller(&mut publisher, OTHER_CALLER, &[TABLE, SOURCE]);
    poll_frames(&mut publisher, 1);
    subscribe_caller(&mut publisher, OTHER_CALLER, &[OTHER_TABLE]);
    poll_frames(&mut publisher, 2);
    let lagging_tables = vec![(TABLE, Timestamp(7)), (OTHER_TABLE, Timestamp(8))];
    let update = build_update(11, &[(SOURCE, FrontierChange::SourceUpper(Timestamp(6)))]);
    publisher.apply_update(FrontierUpdate { lagging_tables: lagging_tables.clone(), ..update });
    let frames = poll_frames(&mut publisher, 50);
    let [first, second] = [CALLER, OTHER_CALLER].map(|caller| &frames[&caller].partitions[0]);
    assert_eq!((&first.lagging_tables[..], first.source_uppers.len()), (&lagging_tables[..1], 1));
    assert_eq!((&second.lagging_tables[..], second.source_uppers.len()), (&lagging_tables[1..], 0));
}

#[test]
fn push_a_commit_to_its_watchers_among_more_than_64_subscribers() {
    let (mut publisher, _) = create_publisher(0);
    let callers = Vec::from_iter((2..200).map(|it| Caller::new(ConnectionId(it), 1)));
    for (index, caller) in callers.iter().enumerate() {
        subscribe_caller(&mut publisher, *caller, &[[OTHER_TABLE, TABLE][index % 2]]);
    }
    poll_frames(&mut publisher, 1);
    commit_table(&mut publisher, 11, OTHER_TABLE);
    assert!(poll_frames(&mut publisher, 2).keys().eq(callers.iter().step_by(2)));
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
fn report_departure_of_a_table_that_has_returned() {
    let (mut publisher, _) = create_publisher(0);
    advance(&mut publisher, 11, &[(TABLE, FrontierChange::Departed)]);
    advance(&mut publisher, 12, &[(TABLE, FrontierChange::TableAdded)]);
    assert_eq!(poll_frame(&mut publisher, 50).unwrap().partitions[0].departed, [TABLE]);
}

#[test]
fn merge_commits_into_one_frame_within_the_round_interval() {
    let (mut publisher, _) = create_publisher(0);
    let (interval, mut frames) = (Duration::from_millis(10), Vec::new());
    for version in 11..=15 {
        commit_table(&mut publisher, version, TABLE);
        let now = Duration::from_millis(version - 10);
        assert_eq!(publisher.poll(now, interval, &mut frames), interval);
    }
    assert!(publisher.is_round_due && frames.is_empty());
    publisher.poll(interval, interval, &mut frames);
    assert_eq!(frames.pop().unwrap().1.partitions[0].table_upper, Timestamp(15));
    assert_eq!(poll_frame(&mut publisher, 20), None);
}

#[test]
fn keep_a_partition_until_its_demand_times_out() {
    let (mut publisher, _) = create_publisher(0);
    let timeout_ms = DEMAND_TIMEOUT.as_millis() as u64;
    let first_demand = publisher.take_demand().unwrap();
    poll_frames(&mut publisher, 2 * timeout_ms);
    publisher.unsubscribe(CALLER);
    poll_frames(&mut publisher, 3 * timeout_ms - 1_000);
    assert_eq!(publisher.take_demand(), None);
    poll_frames(&mut publisher, 3 * timeout_ms);
    assert!(publisher.is_idle());

    subscribe_caller(&mut publisher, CALLER, &[TABLE]);
    assert_ne!(publisher.take_demand().unwrap(), first_demand);
    advance(&mut publisher, 11, &[]);
    assert_eq!(poll_frame(&mut publisher, 3 * timeout_ms), None);
    assert_eq!(poll_frame(&mut publisher, 3 * timeout_ms + 400), Some(FrontierFrame::default()));
    // It has had no snapshot, so its demand ends with the subscription.
    publisher.unsubscribe(CALLER);
    assert_eq!(take_demand(&mut publisher), None);
}

#[test]
fn demand_sinces_only_while_they_are_subscribed() {
    let (mut publisher, _) = create_publisher(0);
    assert_eq!(take_demand(&mut publisher), Some(false));
    let subscription = build_subscription(0, &[TABLE]);
    subscribe_partitions(&mut publisher, OTHER_CALLER, vec![subscription], true);
    assert_eq!(take_demand(&mut publisher), Some(true));
    assert!(poll_frames(&mut publisher, 1).is_empty());

    let sinces = CollectionTimes::new(vec![(TABLE, Timestamp(3)), (SOURCE, Timestamp(4))]);
    publisher.apply_update(FrontierUpdate { sinces: Some(sinces), ..build_snapshot() });
    let frames = poll_frames(&mut publisher, 2);
    assert_eq!(*frames[&OTHER_CALLER].partitions[0].sinces, [(TABLE, Timestamp(3))]);
    assert_eq!(*frames[&CALLER].partitions[0].sinces, []);

    publisher.unsubscribe(OTHER_CALLER);
    poll_frames(&mut publisher, 2 * DEMAND_TIMEOUT.as_millis() as u64);
    assert_eq!(take_demand(&mut publisher), Some(false));
}

#[test]
fn continue_the_retained_partitions_of_a_replaced_stream() {
    let (mut publisher, _) = create_publisher(0);
    let mut replace_stream = |id: u64, partitions, retained_partitions| {
        advance(&mut publisher, 10 + id, &[(SOURCE, FrontierChange::SourceUpper(Timestamp(id)))]);
        commit_table(&mut publisher, 10 + id, TABLE);
        let replaced = ReplacedStream { subscription: id - 1, retained_partitions };
        let request = FrontierRequest::Resubscribe { partitions, include_sinces: false, replaced };
        let caller = Caller { request_id: id, ..CALLER };
        publisher.handle_request(caller, request, &BTreeSet::new())?;
        let mut frames = poll_frames(&mut publisher, id);
        let frontiers = frames.remove(&caller).unwrap_or_default().partitions;
        assert!(frames.is_empty() && publisher.subscriber_count() == 1);
        Ok(Vec::from_iter(frontiers.into_iter().map(|it| it.source_uppers.into_vec())))
    };
    let other = PartitionSubscription { partition: OTHER_PARTITION, ..build_subscription(0, &[]) };
    assert_eq!(
        replace_stream(2, vec![other], vec![PARTITION]),
        Ok(vec![vec![(SOURCE, Timestamp(2))]])
    );
    let without_source = vec![build_subscription(0, &[TABLE])];
    assert_eq!(replace_stream(3, without_source, vec![PARTITION]), Ok(vec![Vec::new()]));
    assert_eq!(replace_stream(4, Vec::new(), vec![OTHER_PARTITION]), Ok(Vec::new()));
    assert!(matches!(replace_stream(6, Vec::new(), Vec::new()), Err(Rejection::NotReady { .. })));
}

#[test]
fn withhold_the_version_of_queued_source_uppers() {
    let (mut publisher, _) = create_publisher(0);
    advance(&mut publisher, 11, &[(SOURCE, FrontierChange::SourceUpper(Timestamp(6)))]);
    commit_table(&mut publisher, 12, TABLE);
    let mut describe_frame = |now_ms| {
        let frontier = poll_frame(&mut publisher, now_ms).unwrap().partitions.remove(0);
        (frontier.table_upper.0, frontier.version, frontier.source_uppers.len())
    };
    assert_eq!([describe_frame(1), describe_frame(50)], [(12, 10, 0), (12, 12, 1)]);
}
