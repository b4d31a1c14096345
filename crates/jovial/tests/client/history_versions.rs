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

/// Returns a handle that has no history version, as after a restart.
async fn resolve_name(fixture: &Fixture) -> Collection {
    fixture.client.resolve_current_collections(&[NAME]).await.unwrap().remove(0)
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
        let old = fixture.attach_version(writer.source()).await;
        assert_eq!(fixture.read_keys(&old, time).await.unwrap(), ["old"]);
        let old_version = old.history_version().unwrap();
        let first = fixture.read_keys(&resolve_name(&fixture).await, time).await;
        assert_error_kind(first, ErrorKind::Compacted);
        drop_source(&fixture, writer).await;
        load_source(&fixture, "new", upper).await;
        let source = resolve_name(&fixture).await;

        assert_error_kind(fixture.read_keys(&source, time).await, ErrorKind::Compacted);
        let listen =
            receive_first_batch(&fixture, &source, ListenStart::Snapshot(time), None).await;
        assert_error_kind(listen, ErrorKind::Compacted);
        let read_version = async |version| {
            let options = QueryOptions { history_version: Some(version), ..<_>::default() };
            fixture.client.read_with(&[ReadTarget::all(&source)], time, options).await
        };
        let sinces = [(source.clone(), upper.previous())];
        let hold = fixture.lease.acquire_holds(&sinces, HoldMode::Exact).await;
        assert_error_kind(hold, ErrorKind::Compacted);
        for version in [0, old_version, u64::MAX] {
            assert_error_kind(read_version(version).await, ErrorKind::Compacted);
            let sources = [source.with_history_version(Some(version))];
            let hold = fixture.lease.hold_timestamp(&sources, time).await;
            assert_error_kind(hold, ErrorKind::Compacted);
        }
        let version = fixture.client.describe_collection(&source).await.unwrap().history_version;
        assert_eq!(read_version(version).await.unwrap().rows(0).next().unwrap().key, b"new");

        // A timestamp that the client picks belongs to the present history.
        let (reader, holder) = (resolve_name(&fixture).await, resolve_name(&fixture).await);
        let snapshot = fixture.client.read(&[ReadTarget::all(&reader)], ReadTime::Freshest).await;
        assert_eq!(snapshot.unwrap().history_version(), Some(version));
        let hold = fixture.lease.hold_timestamp(slice::from_ref(&holder), ReadTime::Freshest);
        let (timestamp, _hold) = hold.await.unwrap();
        assert_eq!(ReadTime::At(timestamp), time);
        assert_eq!(holder.history_version(), Some(version));
        for handle in [reader, holder] {
            assert_error_kind(fixture.read_keys(&handle, time).await, ErrorKind::Compacted);
            let versioned = handle.with_history_version(Some(version));
            assert_eq!(fixture.read_keys(&versioned, time).await.unwrap(), ["new"]);
        }
        // The hold is another caller's, so it does not tell which history this read means.
        let other = fixture.read_keys(&resolve_name(&fixture).await, time).await;
        assert_error_kind(other, ErrorKind::Compacted);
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
    let source = fixture.attach_version(writer.source()).await;
    let receive = async |start| receive_first_batch(&fixture, &source, start, None).await;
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
    let (successor, time, version) = loop {
        let upper = get_timestamp().await + lead;
        let time = upper.previous();
        let writer = load_source(&fixture, "old", upper).await;
        let old = fixture.attach_version(writer.source()).await;
        let first = fixture.read_keys(&old, ReadTime::Freshest).await;
        let version = old.history_version();
        drop_source(&fixture, writer).await;
        let writer = load_source(&fixture, "new", upper).await;
        if get_timestamp().await < time {
            assert_eq!(first.unwrap(), ["old"]);
            break (writer.source().clone(), time, version);
        }
        drop_source(&fixture, writer).await;
        lead *= 2;
    };
    wait_until("the time to pass", async || get_timestamp().await > time).await;
    let second =
        fixture.read_keys(&successor.with_history_version(version), ReadTime::At(time)).await;
    assert!(second.is_err(), "the answer has changed: {second:?}");
}

#[tokio::test]
async fn refuse_hold_after_the_drop_of_closed_source() {
    let fixture = Fixture::start().await;
    let writer = load_source(&fixture, "old", Timestamp::MAX).await;
    let source = fixture.attach_version(writer.source()).await;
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
    let source = resolve_name(&fixture).await;
    let version =
        fixture.client.describe_collection(writer.source()).await.unwrap().history_version;
    let sinces = [(source.clone(), fixture.client.get_timestamp().await.unwrap())];
    let hold = fixture.lease.acquire_holds(&sinces, HoldMode::Exact).await.unwrap();
    drop_source(&fixture, writer).await;
    load_source(&fixture, "new", Timestamp::MAX).await;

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
async fn refuse_stored_offset_through_handle_that_has_described_the_successor() {
    let fixture = Fixture::start().await;
    drop_source(&fixture, load_source(&fixture, "old", Timestamp(10)).await).await;
    load_source(&fixture, "new", Timestamp(10)).await;
    let (source, offset) = (resolve_name(&fixture).await, Timestamp(9));
    let description = fixture.client.describe_collection(&source).await.unwrap();
    assert_error_kind(fixture.read_keys(&source, ReadTime::At(offset)).await, ErrorKind::Compacted);
    for start in [ListenStart::Snapshot(ReadTime::At(offset)), ListenStart::From(offset)] {
        let batch = receive_first_batch(&fixture, &source, start, None).await;
        assert_error_kind(batch, ErrorKind::Compacted);
    }
    let hold = fixture.lease.acquire_holds(&[(source.clone(), offset)], HoldMode::Exact).await;
    assert_error_kind(hold, ErrorKind::Compacted);
    let versioned = source.with_history_version(Some(description.history_version));
    assert_eq!(fixture.read_keys(&versioned, ReadTime::At(offset)).await.unwrap(), ["new"]);
}

/// Returns handles of the source that have each observed it in another way.
async fn observe_source(fixture: &Fixture, writer: &WriteHandle) -> Vec<Collection> {
    let Fixture { client, lease, .. } = fixture;
    let mut handles = vec![writer.source().clone()];
    for _ in 0..5 {
        handles.push(resolve_name(fixture).await);
    }
    let watch = client.watch_frontiers(&handles[1..2], Default::default());
    watch.wait_for_upper(&handles[1], Timestamp(9)).await.unwrap();
    fixture.read_keys(&handles[2], ReadTime::Freshest).await.unwrap();
    lease.hold_timestamp(&handles[3..4], ReadTime::Freshest).await.unwrap();
    lease.acquire_holds(&[(handles[4].clone(), Timestamp::MIN)], HoldMode::AtLeast).await.unwrap();
    let start = ListenStart::Snapshot(ReadTime::Freshest);
    receive_first_batch(fixture, &handles[5], start, None).await.unwrap();
    handles
}

/// Returns the kind of error, if any, of each call that takes a position.
async fn use_position(
    fixture: &Fixture,
    source: &Collection,
    timestamp: Timestamp,
) -> [Option<ErrorKind>; 7] {
    let Fixture { client, lease, .. } = fixture;
    let (targets, time) = ([ReadTarget::all(source)], ReadTime::At(timestamp));
    let errors = [
        client.read(&targets, time).await.err(),
        client.scan_updates(&targets, timestamp, time).await.err(),
        client.scan_updates(&targets, timestamp, ReadTime::Freshest).await.err(),
        receive_first_batch(fixture, source, ListenStart::Snapshot(time), None).await.err(),
        receive_first_batch(fixture, source, ListenStart::After(timestamp), None).await.err(),
        lease.hold_timestamp(slice::from_ref(source), time).await.err(),
        lease.acquire_holds(&[(source.clone(), timestamp)], HoldMode::Exact).await.err(),
    ];
    errors.map(|error| Some(error?.kind))
}

#[tokio::test]
async fn refuse_stored_offset_through_handle_that_has_observed_the_source() {
    let (fixture, offset) = (Fixture::start().await, Timestamp(8));
    // The first history may follow that of another cluster.
    for key in ["old", "new"] {
        let writer = load_source(&fixture, key, Timestamp(10)).await;
        for (index, source) in observe_source(&fixture, &writer).await.iter().enumerate() {
            let refusals = [Some(ErrorKind::Compacted); 7];
            assert_eq!(use_position(&fixture, source, offset).await, refusals, "index={index}");
            let attached = fixture.client.attach_history_versions(slice::from_ref(source), offset);
            let attached = attached.await.unwrap().remove(0);
            assert_eq!(use_position(&fixture, &attached, offset).await, [None; 7], "index={index}");
            assert_eq!(use_position(&fixture, source, offset).await, refusals, "index={index}");
        }
        drop_source(&fixture, writer).await;
    }
}

#[tokio::test]
async fn upsert_into_replaced_source_with_offsets() {
    let fixture = Fixture::start().await;
    drop_source(&fixture, load_source(&fixture, "old", Timestamp(10)).await).await;
    let writer = load_source(&fixture, "new", Timestamp(10)).await;
    let mut append = writer.begin_append();
    append.upsert(Timestamp(10), b"new", b"changed");
    append.compare_and_append(Timestamp(10), Timestamp(11)).await.unwrap();
    let snapshot =
        fixture.client.read(&[ReadTarget::all(writer.source())], ReadTime::Freshest).await;
    assert_eq!(Vec::from_iter(snapshot.unwrap().rows(0).map(|row| row.value)), [b"changed"]);
}

#[tokio::test]
async fn refuse_offset_of_replaced_source_that_is_marked_derived() {
    let fixture = Fixture::start().await;
    drop_source(&fixture, load_source(&fixture, "old", Timestamp(10)).await).await;
    let writer = load_source(&fixture, "new", Timestamp(10)).await.mark_derived();
    writer.compare_and_append(Timestamp(10), Timestamp(11), Vec::new()).await.unwrap();
    let result = fixture.read_keys(&resolve_name(&fixture).await, ReadTime::At(Timestamp(9))).await;
    assert_error_kind(result, ErrorKind::Compacted);
}

#[tokio::test]
async fn read_just_ahead_of_replaced_source_that_follows_the_timeline() {
    let fixture = Fixture::start().await;
    drop_source(&fixture, load_source(&fixture, "old", Timestamp(10)).await).await;
    let writer = load_source(&fixture, "new", Timestamp(10)).await;
    let source = resolve_name(&fixture).await;
    let timestamp = fixture.client.get_timestamp().await.unwrap() + Duration::from_secs(2);
    // The read learns that its time is ahead, and continues only after the writer has passed it.
    let mut read = Box::pin(fixture.read_keys(&source, ReadTime::At(timestamp)));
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
    let (source, time) = (resolve_name(&fixture).await, ReadTime::At(Timestamp::MAX.previous()));
    assert_error_kind(fixture.read_keys(&source, time).await, ErrorKind::Invalid);
    // A read that passed that check gets the partition's answer if the writer has closed the source.
    writer.compare_and_append(Timestamp(10), Timestamp::MAX, Vec::new()).await.unwrap();
    assert_error_kind(fixture.read_keys(&source, time).await, ErrorKind::Compacted);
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
    let targets = [ReadTarget::all(&resolve_name(&fixture).await)];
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

#[tokio::test]
async fn answer_ahead_of_the_present_only_with_a_history_version() {
    let fixture = Fixture::start().await;
    let writer = load_source(&fixture, "key", Timestamp::MAX).await;
    let get_timestamp = async || fixture.client.get_timestamp().await.unwrap();
    let far = get_timestamp().await + 100 * TIMEOUT;
    let versioned = fixture.attach_version(writer.source()).await;
    fixture.read_keys(&versioned, ReadTime::At(far)).await.unwrap();
    let near = get_timestamp().await + Duration::from_secs(1);
    fixture.read_keys(&resolve_name(&fixture).await, ReadTime::At(near)).await.unwrap();
    assert!(get_timestamp().await >= near, "a read without a version did not wait for its time");
}

#[tokio::test]
async fn refuse_history_version_of_source_in_table_that_replaced_it() {
    let fixture = Fixture::start().await;
    let writer = load_source(&fixture, "old", Timestamp::MAX).await;
    let targets = [ReadTarget::all(writer.source())];
    let version =
        fixture.client.read(&targets, ReadTime::Freshest).await.unwrap().history_version();
    drop_source(&fixture, writer).await;
    let table = fixture.create(CollectionSpec::table(NAME).with_retention(10 * TIMEOUT)).await;
    let timestamp = fixture.client.get_timestamp().await.unwrap();
    let own_version = fixture.client.describe_collection(&table).await.unwrap().history_version;
    for (version, is_valid) in [(version, false), (Some(own_version), true), (None, true)] {
        let handle = table.with_history_version(version);
        let read = fixture.read_keys(&handle, ReadTime::At(timestamp)).await;
        let resumed =
            receive_first_batch(&fixture, &table, ListenStart::After(timestamp), version).await;
        let mut transaction = fixture.lease.begin_transaction();
        transaction.require_unchanged(&handle, KeyRange::single(b"old".to_vec()), timestamp);
        transaction.write(&table, b"other", b"value", 1);
        let errors = [read.err(), resumed.err(), transaction.commit().await.err()];
        let refusals = [ErrorKind::Compacted, ErrorKind::Compacted, ErrorKind::Conflict];
        let expected = refusals.map(|kind| (!is_valid).then_some(kind));
        assert_eq!(errors.map(|error| Some(error?.kind)), expected, "version={version:?}");
    }
}

#[tokio::test]
async fn resume_listen_on_several_sources_until_one_is_replaced() {
    let fixture = Fixture::start().await;
    let writer = load_source(&fixture, "old", Timestamp(10)).await;
    let other =
        fixture.create(CollectionSpec::source("b/other").with_retention(10 * TIMEOUT)).await;
    let other_writer = fixture.lease.open_writer(&other).await.unwrap();
    other_writer.compare_and_append(Timestamp::MIN, Timestamp(10), Vec::new()).await.unwrap();
    let start_listen = async |names: &[&str], start, history_version| {
        let sources = fixture.client.resolve_current_collections(names).await?;
        let targets = Vec::from_iter(sources.iter().map(ReadTarget::all));
        let options = ListenOptions { history_version, ..ListenOptions::default() };
        let mut listen = fixture.lease.listen_with(&targets, start, options).await?;
        within_timeout(listen.next_batch()).await.map(|_| listen.history_version())
    };
    let snapshot = ListenStart::Snapshot(ReadTime::Freshest);
    let version = start_listen(&[NAME, "b/other"], snapshot, None).await.unwrap();
    let (names, start) = (["b/other", NAME, "b/other"], ListenStart::resume_at(Timestamp(5)));
    assert_eq!(start_listen(&names, start, version).await.unwrap(), version);
    assert_error_kind(start_listen(&[NAME], start, version).await, ErrorKind::Compacted);
    drop_source(&fixture, writer).await;
    load_source(&fixture, "new", Timestamp(10)).await;
    assert_error_kind(start_listen(&names, start, version).await, ErrorKind::Compacted);
}

#[tokio::test]
async fn reveal_no_future_time_unless_the_caller_gives_the_version() {
    let fixture = Fixture::start().await;
    let get_timestamp = async || fixture.client.get_timestamp().await.unwrap();
    let upper = get_timestamp().await + 100 * TIMEOUT;
    let writer = load_source(&fixture, "future", upper).await;
    let other = fixture.create(CollectionSpec::source("b/other")).await;
    let other_writer = fixture.lease.open_writer(&other).await.unwrap();
    other_writer.compare_and_append(Timestamp::MIN, upper, Vec::new()).await.unwrap();
    let (source, start) = (writer.source(), ListenStart::Snapshot(ReadTime::Freshest));
    let targets = [source, &other].map(ReadTarget::all);
    for targets in [&targets[..1], &targets] {
        let snapshot = fixture.client.read(targets, ReadTime::Freshest).await.unwrap();
        assert!(snapshot.timestamp() <= get_timestamp().await && snapshot.rows(0).count() == 0);
        let after = snapshot.timestamp();
        let scan = fixture.client.scan_updates(targets, after, ReadTime::Freshest).await.unwrap();
        assert!(scan.timestamp() <= get_timestamp().await);
        let mut listen = fixture.lease.listen(targets, start).await.unwrap();
        for _ in 0..3 {
            let batch = within_timeout(listen.next_batch()).await.unwrap();
            assert!(batch.upper.previous() <= get_timestamp().await, "upper={}", batch.upper);
        }
    }
    let versioned = fixture.attach_version(source).await;
    assert_eq!(fixture.read_keys(&versioned, ReadTime::Freshest).await.unwrap(), ["future"]);
    assert_eq!(receive_first_batch(&fixture, &versioned, start, None).await.unwrap().upper, upper);

    // The last timestamp of a closed source never passes.
    let mut listen = fixture.lease.listen(&targets[..1], start).await.unwrap();
    writer.compare_and_append(upper, Timestamp::MAX, Vec::new()).await.unwrap();
    within_timeout(async { while listen.next_batch().await.unwrap().upper < Timestamp::MAX {} })
        .await;
}

#[tokio::test]
async fn refuse_precondition_on_freshest_read_of_leading_source_in_its_successor() {
    let fixture = Fixture::start().await;
    let get_timestamp = async || fixture.client.get_timestamp().await.unwrap();
    let writer = load_source(&fixture, "old", get_timestamp().await + Duration::from_secs(2)).await;
    let targets = [ReadTarget::all(writer.source())];
    let snapshot = fixture.client.read(&targets, ReadTime::Freshest).await.unwrap();
    assert_eq!(snapshot.rows(0).count(), 1, "a writer that leads does not read its own row");
    drop_source(&fixture, writer).await;
    let (table, timestamp) = (fixture.create_table(NAME).await, snapshot.timestamp());
    wait_until("the time to pass", async || get_timestamp().await > timestamp).await;
    let mut transaction = fixture.lease.begin_transaction();
    transaction.require_unchanged(&table, KeyRange::single(b"old".to_vec()), timestamp);
    transaction.write(&table, b"old", b"", -1);
    assert_error_kind(transaction.commit().await, ErrorKind::Conflict);
}

/// Holds the second source of its name at offset 3, and downgrades that hold to offset 9 of the first.
async fn downgrade_to_offset_of_dropped_source(has_version: bool) {
    let fixture = Fixture::start().await;
    let writer = load_source(&fixture, "old", Timestamp(10)).await;
    let old_version = fixture.attach_version(writer.source()).await.history_version();
    drop_source(&fixture, writer).await;
    let writer = load_source(&fixture, "new", Timestamp(10)).await;
    let sinces = [(fixture.attach_version(writer.source()).await, Timestamp(3))];
    let hold = fixture.lease.acquire_holds(&sinces, HoldMode::Exact).await.unwrap();
    let source = resolve_name(&fixture).await;
    hold.downgrade(&source.with_history_version(old_version.filter(|_| has_version)), Timestamp(9));
    assert_eq!(hold.get_since(&source), Some(Timestamp(3)), "the hold has moved");
    hold.downgrade(&sinces[0].0, Timestamp(5));
    assert_eq!(hold.get_since(&source), Some(Timestamp(5)));
}

#[tokio::test]
async fn ignore_downgrade_with_version_of_dropped_source() {
    downgrade_to_offset_of_dropped_source(true).await;
}

#[tokio::test]
#[should_panic(expected = "the hold has moved")]
async fn ignore_downgrade_to_plain_offset_of_dropped_source() {
    downgrade_to_offset_of_dropped_source(false).await;
}
