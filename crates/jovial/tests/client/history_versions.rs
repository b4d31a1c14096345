//! Timestamps that a caller keeps while a source is replaced, and the boundaries at timestamp 0.

use std::slice;

use jovial_client::{
    HoldMode, KeyRange, ListenBatch, ListenOptions, ListenStart, QueryOptions, Row, Rows,
    WriteHandle,
};

use super::*;

const NAME: &str = "a/source";

/// Creates the source with one row of `key` at `upper - 1`.
async fn load_source(fixture: &Fixture, key: &str, upper: Timestamp) -> WriteHandle {
    let source = fixture.create(CollectionSpec::source(NAME).with_retention(10 * TIMEOUT)).await;
    let writer = fixture.lease.open_writer(&source).await.unwrap();
    let rows = Rows::from_iter([Row { key: key.as_bytes(), value: b"", diff: 1 }]);
    writer.compare_and_append(Timestamp::MIN, upper, vec![(upper.previous(), rows)]).await.unwrap();
    writer
}

async fn drop_source(fixture: &Fixture, writer: WriteHandle) {
    fixture.client.drop_collections(slice::from_ref(writer.source())).await.unwrap();
}

async fn receive_first_batch(
    fixture: &Fixture,
    collection: &Collection,
    start: ListenStart,
    history_version: Option<u64>,
) -> Result<ListenBatch> {
    let options = ListenOptions { history_version, ..ListenOptions::default() };
    let listen = fixture.lease.listen_with(&[ReadTarget::all(collection)], start, options).await;
    within_timeout(listen?.next_batch()).await
}

#[tokio::test]
async fn refuse_offset_or_future_time_of_replaced_source_without_its_version() {
    for is_offset in [true, false] {
        let fixture = Fixture::start().await;
        let future = fixture.client.get_timestamp().await.unwrap() + 100 * TIMEOUT;
        let upper = if is_offset { Timestamp(10) } else { future };
        let time = ReadTime::At(upper.previous());
        let writer = load_source(&fixture, "old", upper).await;
        assert_eq!(fixture.read_keys(writer.source(), time).await.unwrap(), ["old"]);
        drop_source(&fixture, writer).await;
        let source = load_source(&fixture, "new", upper).await.source().clone();

        assert_error_kind(fixture.read_keys(&source, time).await, ErrorKind::Compacted);
        let listen =
            receive_first_batch(&fixture, &source, ListenStart::Snapshot(time), None).await;
        assert_error_kind(listen, ErrorKind::Compacted);
        let read_version = async |version| {
            let options = QueryOptions { history_version: Some(version), ..<_>::default() };
            fixture.client.read_with(&[ReadTarget::all(&source)], time, options).await
        };
        assert_error_kind(read_version(0).await, ErrorKind::Compacted);
        let version = fixture.client.describe_collection(&source).await.unwrap().history_version;
        assert_eq!(read_version(version).await.unwrap().rows(0).next().unwrap().key, b"new");

        // A timestamp that the client picks belongs to the present history.
        assert_eq!(fixture.read_keys(&source, ReadTime::Freshest).await.unwrap(), ["new"]);
        let hold = fixture.lease.hold_timestamp(slice::from_ref(&source), ReadTime::Freshest);
        let (timestamp, _hold) = hold.await.unwrap();
        // The hold may be another caller's, so it does not tell which history a read means.
        assert_eq!(ReadTime::At(timestamp), time);
        assert_error_kind(fixture.read_keys(&source, time).await, ErrorKind::Compacted);
        assert_eq!(read_version(version).await.unwrap().rows(0).next().unwrap().key, b"new");
    }
}

#[tokio::test]
async fn refuse_to_resume_from_passed_upper_of_replaced_source() {
    for is_table in [false, true] {
        let fixture = Fixture::start().await;
        let get_timestamp = async || fixture.client.get_timestamp().await.unwrap();
        let upper = get_timestamp().await + Duration::from_secs(2);
        drop_source(&fixture, load_source(&fixture, "old", upper).await).await;
        let (successor, history_version) = match is_table {
            true => (fixture.create_table(NAME).await, Some(0)),
            false => (load_source(&fixture, "new", Timestamp::MAX).await.source().clone(), None),
        };
        wait_until("the upper to pass", async || get_timestamp().await > upper).await;
        let start = ListenStart::resume_at(upper);
        let batch = receive_first_batch(&fixture, &successor, start, history_version).await;
        assert_error_kind(batch, ErrorKind::Compacted);
    }
}

#[tokio::test]
async fn refuse_listen_after_zero_that_would_skip_rows() {
    let fixture = Fixture::start().await;
    let writer = load_source(&fixture, "zero", Timestamp(1)).await;
    writer.compare_and_append(Timestamp(1), Timestamp(5), Vec::new()).await.unwrap();
    let receive = async |start| receive_first_batch(&fixture, writer.source(), start, None).await;
    assert_error_kind(receive(ListenStart::After(Timestamp::MIN)).await, ErrorKind::Invalid);
    assert_eq!(receive(ListenStart::resume_at(Timestamp(1))).await.unwrap().upper, Timestamp(5));
}

#[tokio::test]
async fn let_writer_skip_the_start_of_a_waiting_listen() {
    let fixture = Fixture::start().await;
    let get_timestamp = async || fixture.client.get_timestamp().await.unwrap();
    let writer = load_source(&fixture, "key", get_timestamp().await).await;
    let (targets, start) =
        ([ReadTarget::all(writer.source())], ListenStart::Snapshot(ReadTime::Latest));
    let mut listen = fixture.lease.listen(&targets, start).await.unwrap();
    let sinces = [(writer.source().clone(), listen.start_timestamp())];
    let _skippable = fixture.lease.acquire_holds(&sinces, HoldMode::Skippable).await.unwrap();
    let blocking = fixture.lease.acquire_holds(&sinces, HoldMode::AtLeast).await.unwrap();
    fixture.move_collection(writer.source()).await;
    let skip_outage = async || {
        let (mut append, end) = (writer.begin_append(), listen.start_timestamp().next());
        append.set_readable_from(end);
        append.compare_and_append(writer.upper(), end).await.map_err(Into::into)
    };
    assert_error_kind(skip_outage().await, ErrorKind::Conflict);
    blocking.release().await.unwrap();
    skip_outage().await.unwrap();
    assert_error_kind(within_timeout(listen.next_batch()).await, ErrorKind::Compacted);
}

#[tokio::test]
async fn extend_last_gap_of_source_at_the_limit() {
    let fixture = Fixture::start().await;
    let writer = load_source(&fixture, "key", Timestamp(1)).await;
    let append_gap = async |readable_count: u64| {
        let (mut append, end) = (writer.begin_append(), writer.upper().next());
        append.set_readable_from(end);
        let new_upper = Timestamp(end.0 + readable_count);
        append.compare_and_append(writer.upper(), new_upper).await.map_err(Into::into)
    };
    for _ in 0..1023 {
        append_gap(1).await.unwrap();
    }
    for readable_count in [0, 0, 1] {
        append_gap(readable_count).await.unwrap();
    }
    assert_error_kind(append_gap(1).await, ErrorKind::Invalid);
}

#[tokio::test]
async fn refuse_passed_time_that_replaced_source_answered_in_advance() {
    let fixture = Fixture::start().await;
    let get_timestamp = async || fixture.client.get_timestamp().await.unwrap();
    let mut lead = Duration::from_secs(1);
    let (successor, time) = loop {
        let upper = get_timestamp().await + lead;
        let time = upper.previous();
        let writer = load_source(&fixture, "old", upper).await;
        let first = fixture.read_keys(writer.source(), ReadTime::Freshest).await;
        drop_source(&fixture, writer).await;
        let writer = load_source(&fixture, "new", upper).await;
        if get_timestamp().await < time {
            assert_eq!(first.unwrap(), ["old"]);
            break (writer.source().clone(), time);
        }
        drop_source(&fixture, writer).await;
        lead *= 2;
    };
    wait_until("the time to pass", async || get_timestamp().await > time).await;
    let second = fixture.read_keys(&successor, ReadTime::At(time)).await;
    assert!(second.is_err(), "the answer has changed: {second:?}");
}

#[tokio::test]
async fn require_history_version_of_table_that_replaced_deleted_closed_source() {
    let fixture = Fixture::start().await;
    let writer = load_source(&fixture, "old", Timestamp::MAX).await;
    let ids = [writer.source().id()];
    let future = fixture.client.get_timestamp().await.unwrap() + 100 * TIMEOUT;
    assert_eq!(fixture.read_keys(writer.source(), ReadTime::At(future)).await.unwrap(), [""; 0]);
    drop_source(&fixture, writer).await;
    wait_until("the deletion", async || fixture.client.resolve_collection_ids(&ids).await.is_err())
        .await;
    let table = fixture.create(CollectionSpec::table(NAME).with_retention(10 * TIMEOUT)).await;
    let (targets, start) = ([ReadTarget::all(&table)], ListenStart::Snapshot(ReadTime::Latest));
    let listen = fixture.lease.listen(&targets, start).await.unwrap();
    let timestamp = listen.start_timestamp();
    assert_error_kind(
        fixture.read_keys(&table, ReadTime::At(timestamp)).await,
        ErrorKind::Compacted,
    );
    let resume = async |version| {
        receive_first_batch(&fixture, &table, ListenStart::After(timestamp), version).await
    };
    assert_error_kind(resume(None).await, ErrorKind::Compacted);
    resume(listen.history_version()).await.unwrap();

    // A precondition that is older than the leader's record makes the client read the updates.
    let written_at = commit_key(&fixture.lease, &[&table], "other").await.unwrap();
    let get_age = async || fixture.client.get_timestamp().await.unwrap().duration_since(written_at);
    wait_until("the record to end", async || get_age().await > Duration::from_secs(4)).await;
    commit_key(&fixture.lease, &[&table], "other").await.unwrap();
    let mut transaction = fixture.lease.begin_transaction();
    transaction.require_unchanged(&table, KeyRange::single(b"key".to_vec()), timestamp);
    transaction.write(&table, b"key", b"value", 1);
    transaction.commit().await.unwrap();
}

#[tokio::test]
async fn require_history_version_unless_one_leader_saw_that_closed_source_was_not_read_ahead() {
    for usage in ["latest", "listen", "hold", "restart"] {
        // One node keeps its leaderships.
        let cluster = TestCluster::start(1);
        let client = Client::connect(build_config(&cluster)).await.unwrap();
        let lease = client.open_lease(LeaseOptions::new(OwnerKind::Client, "test")).await.unwrap();
        let mut fixture = Fixture { client, lease, cluster };
        let source = load_source(&fixture, "old", Timestamp::MAX).await.source().clone();
        for time in [ReadTime::Latest, ReadTime::Freshest] {
            fixture.read_keys(&source, time).await.unwrap();
        }
        let present = fixture.client.get_timestamp().await.unwrap();
        let mut _hold = None;
        match usage {
            "listen" => {
                let start = ListenStart::After(present);
                receive_first_batch(&fixture, &source, start, None).await.unwrap();
            }
            "hold" => {
                let sinces = [(source.clone(), present + 100 * TIMEOUT)];
                _hold = Some(fixture.lease.acquire_holds(&sinces, HoldMode::Exact).await.unwrap());
            }
            "restart" => fixture.cluster.nodes[0].restart().unwrap(),
            _ => {}
        }
        fixture.client.drop_collections(&[source]).await.unwrap();
        let table = fixture.create_table(NAME).await;
        let timestamp = fixture.client.get_timestamp().await.unwrap();
        let result = fixture.read_keys(&table, ReadTime::At(timestamp)).await;
        let expected = (usage != "latest").then_some(ErrorKind::Compacted);
        let error = result.err();
        assert_eq!(error.as_ref().map(|it| it.kind), expected, "usage={usage}, error={error:?}");
    }
}

#[tokio::test]
async fn refuse_hold_after_the_drop_of_closed_source() {
    let fixture = Fixture::start().await;
    let writer = load_source(&fixture, "old", Timestamp::MAX).await;
    let source = writer.source().clone();
    let hold_at = async |timestamp| {
        fixture.lease.acquire_holds(&[(source.clone(), timestamp)], HoldMode::Exact).await
    };
    let before = fixture.client.get_timestamp().await.unwrap();
    let _holds = [hold_at(before).await.unwrap(), hold_at(before + TIMEOUT).await.unwrap()];
    drop_source(&fixture, writer).await;
    let after = fixture.client.get_timestamp().await.unwrap() + 2 * TIMEOUT;
    assert_error_kind(hold_at(after).await, ErrorKind::NotFound);
    hold_at(before).await.unwrap();
    hold_at(before + TIMEOUT).await.unwrap();
}

#[tokio::test]
async fn end_listen_that_waits_for_the_latest_time_of_source_with_offsets() {
    let fixture = Fixture::start().await;
    let writer = load_source(&fixture, "key", Timestamp(10)).await;
    let receive = async |time| {
        receive_first_batch(&fixture, writer.source(), ListenStart::Snapshot(time), None).await
    };
    assert_error_kind(receive(ReadTime::Latest).await, ErrorKind::Invalid);
    assert_eq!(receive(ReadTime::Freshest).await.unwrap().upper, Timestamp(10));
}

#[tokio::test]
async fn refuse_time_after_the_drop_of_held_source_without_its_version() {
    let fixture = Fixture::start().await;
    let writer = load_source(&fixture, "old", Timestamp::MAX).await;
    let source = writer.source().clone();
    let version = fixture.client.describe_collection(&source).await.unwrap().history_version;
    let sinces = [(source.clone(), fixture.client.get_timestamp().await.unwrap())];
    let hold = fixture.lease.acquire_holds(&sinces, HoldMode::Exact).await.unwrap();
    drop_source(&fixture, writer).await;
    load_source(&fixture, "new", Timestamp::MAX).await;

    // For a time ahead of the present, the library chooses a version.
    let present = fixture.client.get_timestamp().await.unwrap();
    let future = ReadTime::At(present + TIMEOUT);
    assert_error_kind(fixture.read_keys(&source, future).await, ErrorKind::NotFound);

    hold.downgrade(&source, present);
    hold.flush().await.unwrap();
    assert_error_kind(fixture.read_keys(&source, ReadTime::At(present)).await, ErrorKind::NotFound);

    fixture.read_keys(&source, ReadTime::At(sinces[0].1)).await.unwrap();
    let options = QueryOptions { history_version: Some(version), ..QueryOptions::default() };
    for time in [ReadTime::At(present), future] {
        fixture.client.read_with(&[ReadTarget::all(&source)], time, options).await.unwrap();
    }
}

#[tokio::test]
async fn refuse_hold_that_a_gap_raises_above_the_drop_of_its_source() {
    let fixture = Fixture::start().await;
    let present = fixture.client.get_timestamp().await.unwrap();
    let writer = load_source(&fixture, "old", present).await;
    let source = writer.source().clone();
    let hold_at = async |timestamp| {
        fixture.lease.acquire_holds(&[(source.clone(), timestamp)], HoldMode::AtLeast).await
    };
    let _hold = hold_at(present.previous()).await.unwrap();
    let mut append = writer.begin_append();
    append.set_readable_from(present + 10 * TIMEOUT);
    append.compare_and_append(present, Timestamp::MAX).await.unwrap();
    drop_source(&fixture, writer).await;
    assert_error_kind(hold_at(present).await, ErrorKind::NotFound);
}

#[tokio::test]
async fn refuse_offset_of_replaced_source_that_is_marked_derived() {
    let fixture = Fixture::start().await;
    drop_source(&fixture, load_source(&fixture, "old", Timestamp(10)).await).await;
    let writer = load_source(&fixture, "new", Timestamp(10)).await.mark_derived();
    writer.compare_and_append(Timestamp(10), Timestamp(11), Vec::new()).await.unwrap();
    let result = fixture.read_keys(writer.source(), ReadTime::At(Timestamp(9))).await;
    assert_error_kind(result, ErrorKind::Compacted);
}

#[tokio::test]
async fn read_just_ahead_of_replaced_source_that_follows_the_timeline() {
    let fixture = Fixture::start().await;
    drop_source(&fixture, load_source(&fixture, "old", Timestamp(10)).await).await;
    let writer = load_source(&fixture, "new", Timestamp(10)).await;
    let timestamp = fixture.client.get_timestamp().await.unwrap() + Duration::from_secs(2);
    // The read learns that its time is ahead, and continues only after the writer has passed it.
    let mut read = Box::pin(fixture.read_keys(writer.source(), ReadTime::At(timestamp)));
    assert!(futures::poll!(&mut read).is_pending());
    let has_passed = async || fixture.client.get_timestamp().await.unwrap() > timestamp;
    wait_until("the read's time to pass", has_passed).await;
    writer.compare_and_append(Timestamp(10), timestamp.next(), Vec::new()).await.unwrap();
    assert_eq!(read.await.unwrap(), ["new"]);
}

#[tokio::test]
async fn refuse_last_timestamp_of_replaced_source_before_it_is_closed() {
    let fixture = Fixture::start().await;
    drop_source(&fixture, load_source(&fixture, "old", Timestamp::MAX).await).await;
    let writer = load_source(&fixture, "new", Timestamp(10)).await;
    // A read that passed this check would be answered if the writer closed the source just then.
    let result = fixture.read_keys(writer.source(), ReadTime::At(Timestamp::MAX.previous())).await;
    assert_error_kind(result, ErrorKind::Compacted);
}

#[tokio::test]
async fn refuse_waiting_read_that_replaced_source_answers_ahead_of_the_present() {
    const LEAD: Duration = Duration::from_secs(3600);
    let fixture = Fixture::start().await;
    // As after a lost append, the store has no record that the predecessor was ahead.
    drop_source(&fixture, load_source(&fixture, "old", Timestamp(10)).await).await;
    let writer = load_source(&fixture, "new", Timestamp(10)).await;
    let present = fixture.client.get_timestamp().await.unwrap();
    let (client, lease) = (fixture.client.with_timeout(LEAD), fixture.lease.with_timeout(LEAD));
    let targets = [ReadTarget::all(writer.source())];
    let timestamp = present + LEAD / 2;
    let time = ReadTime::At(timestamp);
    let listen =
        async { lease.listen(&targets, ListenStart::Snapshot(time)).await?.next_batch().await };
    // The reads are refused in either order. The delay lets them precede the append.
    let pass_timestamp = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        writer.compare_and_append(Timestamp(10), timestamp.next(), Vec::new()).await.unwrap();
    };
    let (read, updates) =
        (client.read(&targets, time), client.scan_updates(&targets, present, time));
    let (read, updates, listen, ()) =
        within_timeout(async { tokio::join!(read, updates, listen, pass_timestamp) }).await;
    let kinds = [read.err(), updates.err(), listen.err()].map(|error| Some(error?.kind));
    assert_eq!(kinds, [Some(ErrorKind::Compacted); 3]);
}
