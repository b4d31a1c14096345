use futures::StreamExt;
use jovial_client::limits::MAX_REQUEST_ROW_BYTES;
use jovial_client::{AdvanceOutcome, AppendError, Error, Row, Rows};
use jovial_cluster::Signal;

use super::*;

fn build_rows(key: &str) -> Rows {
    Rows::from_iter([Row { key: key.as_bytes(), value: b"", diff: 1 }])
}

async fn create_source(fixture: &Fixture) -> Collection {
    fixture.create(CollectionSpec::source("a/source").with_retention(10 * TIMEOUT)).await
}

#[tokio::test]
async fn append_only_at_expected_upper() {
    let fixture = Fixture::start().await;
    let source = &create_source(&fixture).await;
    let writer = fixture.lease.open_writer(source).await.unwrap();
    let (start, now) = (writer.upper(), fixture.client.get_timestamp().await.unwrap());
    writer.compare_and_append(start, now.next(), vec![(now, build_rows("first"))]).await.unwrap();
    let repeated =
        writer.compare_and_append(start, now.next(), vec![(now, build_rows("again"))]).await;
    assert_eq!(repeated, Err(AppendError::UpperMismatch { current_upper: now.next() }));
    let too_early = writer
        .compare_and_append(now.next(), now.next().next(), vec![(now, build_rows("early"))])
        .await;
    assert_error_kind(too_early.map_err(Error::from), ErrorKind::Invalid);

    assert_eq!(fixture.read_keys(source, ReadTime::Freshest).await.unwrap(), ["first"]);
    let short_timeout_client = fixture.client.with_timeout(Duration::from_secs(1));
    assert_error_kind(
        short_timeout_client.read(&[ReadTarget::all(source)], ReadTime::At(now.next())).await,
        ErrorKind::Unavailable,
    );
}

#[tokio::test]
async fn tell_writer_of_waiting_read_before_and_after_move() {
    let fixture = Fixture::start().await;
    let source = &create_source(&fixture).await;
    let writer = fixture.lease.open_writer(source).await.unwrap();
    let mut above = Timestamp::MIN;
    for _ in 0..2 {
        let timestamp = fixture.client.get_timestamp().await.unwrap().max(above.next());
        let append_on_demand = async {
            let awaited = fixture.client.wait_for_reader(source, above).await.unwrap();
            // A writer that asks after the read has begun to wait learns of it too.
            assert_eq!(fixture.client.wait_for_reader(source, above).await, Ok(awaited));
            writer.compare_and_append(writer.upper(), awaited.next(), Vec::new()).await.unwrap();
            awaited
        };
        let (awaited, keys) =
            tokio::join!(append_on_demand, fixture.read_keys(source, ReadTime::At(timestamp)));
        assert_eq!((awaited, keys), (timestamp, Ok(Vec::new())));
        above = awaited;
        fixture.move_collection(source).await;
    }
    let wait = fixture.client.wait_for_reader(source, Timestamp::MIN);
    assert!(tokio::time::timeout(Duration::from_millis(300), wait).await.is_err());
}

#[tokio::test]
async fn fence_superseded_writer_after_move() {
    let fixture = Fixture::start().await;
    let source = &create_source(&fixture).await;
    let old = fixture.lease.open_writer(source).await.unwrap();
    assert_error_kind(
        fixture.lease.open_writer_if(source, old.generation() + 1).await,
        ErrorKind::Conflict,
    );
    let new = fixture.lease.open_writer_if(source, old.generation()).await.unwrap();
    fixture.move_collection(source).await;
    let now = fixture.client.get_timestamp().await.unwrap();
    assert_error_kind(
        old.compare_and_append(old.upper(), now, Vec::new()).await.map_err(Error::from),
        ErrorKind::Fenced,
    );
    new.compare_and_append(new.upper(), now, Vec::new()).await.unwrap();
    assert_error_kind(
        fixture.lease.open_writer(&fixture.create_table("a/table").await).await,
        ErrorKind::Invalid,
    );
}

#[tokio::test]
async fn refuse_reads_below_readable_from_of_staged_append() {
    const VALUE_BYTES: usize = 10_000;
    const ROW_COUNT: usize = 3 * MAX_REQUEST_ROW_BYTES / VALUE_BYTES;
    let fixture = Fixture::start().await;
    let source = &create_source(&fixture).await;
    let writer = fixture.lease.open_writer(source).await.unwrap();
    let now = fixture.client.get_timestamp().await.unwrap();
    let mut append = writer.begin_append();
    append.set_readable_from(now);
    for index in 0..ROW_COUNT {
        append.write(now, index.to_string().as_bytes(), &[7; VALUE_BYTES], 1);
    }
    append.compare_and_append(writer.upper(), now.next()).await.unwrap();
    assert_eq!(fixture.read_keys(source, ReadTime::At(now)).await.unwrap().len(), ROW_COUNT);
    assert_error_kind(
        fixture.read_keys(source, ReadTime::At(now.previous())).await,
        ErrorKind::Compacted,
    );
}

#[tokio::test]
async fn report_partly_opened_writers_as_indeterminate() {
    let fixture = Fixture::start().await;
    let live = fixture.create(CollectionSpec::source("a/live")).await;
    let dropped = fixture.create(CollectionSpec::source("a/dropped")).await;
    fixture.move_collection(&dropped).await;
    fixture.client.describe_collection(&dropped).await.unwrap();
    let (sources, lease) = ([live.clone(), dropped], &fixture.lease);
    fixture.client.drop_collections(&sources[1..]).await.unwrap();
    assert_error_kind(lease.open_writers(&[live.clone(), live]).await, ErrorKind::Invalid);
    assert_error_kind(lease.open_writers(&sources[1..]).await, ErrorKind::NotFound);
    assert_error_kind(lease.open_writers(&sources).await, ErrorKind::Indeterminate);
}

async fn create_sources(fixture: &Fixture, count: usize) -> Vec<Collection> {
    let build_spec = |index| CollectionSpec::source(format!("t{}/source-{index}", index % 3));
    fixture.client.create_collections(&Vec::from_iter((0..count).map(build_spec))).await.unwrap()
}

#[tokio::test]
async fn advance_each_source_by_its_own_checks() {
    let fixture = Fixture::start().await;
    let (client, sources) = (&fixture.client, create_sources(&fixture, 8).await);
    let mut writers = fixture.lease.open_writers(&sources[..7]).await.unwrap();
    let closed = client.open_lease(LeaseOptions::new(OwnerKind::Client, "closed")).await.unwrap();
    writers.push(closed.open_writer(&sources[7]).await.unwrap());
    closed.close().await.unwrap();
    fixture.move_collection(&sources[1]).await;
    fixture.lease.open_writer(&sources[2]).await.unwrap();
    client.drop_collections(&sources[3..4]).await.unwrap();
    let mut batch = writers[4].begin_append();
    batch.write(Timestamp(2), b"key", b"", 1);
    writers[5].compare_and_append(Timestamp(0), Timestamp(9), Vec::new()).await.unwrap();

    let advances = Vec::from_iter(writers.iter().map(|writer| (writer, Timestamp(5))));
    let results = client.advance_sources(&advances).await;
    let mut kinds =
        Vec::from_iter(results.into_iter().map(|it| it.map_err(|it| Error::from(it).kind)));
    assert!(kinds.pop().unwrap().is_err(), "a closed lease advanced its source");
    let (advanced, skipped) = (Ok(AdvanceOutcome::Advanced), Ok(AdvanceOutcome::Skipped));
    let (fenced, dropped) = (Err(ErrorKind::Fenced), Err(ErrorKind::NotFound));
    assert_eq!(kinds, [advanced, advanced, fenced, dropped, skipped, skipped, advanced]);
    batch.compare_and_append(Timestamp(0), Timestamp(3)).await.unwrap();
    for (index, expected_upper) in [(0, 5), (1, 5), (2, 0), (4, 3), (5, 9), (6, 5), (7, 0)] {
        let upper = client.describe_collection(&sources[index]).await.unwrap().upper;
        assert_eq!([upper.0, writers[index].upper().0], [expected_upper; 2], "index={index}");
    }
}

#[tokio::test]
async fn skip_source_until_abandoned_append_is_settled() {
    let fixture = Fixture::start().await;
    let writer = fixture.lease.open_writer(&create_source(&fixture).await).await.unwrap();
    let append = || {
        writer.compare_and_append(
            Timestamp(0),
            Timestamp(2),
            vec![(Timestamp(1), build_rows("row"))],
        )
    };
    // On this runtime's one thread, no response is read before the future is dropped.
    assert!(futures::poll!(Box::pin(append())).is_pending());
    let advance = async || fixture.client.advance_sources(&[(&writer, Timestamp(5))]).await;
    assert_eq!(advance().await, [Ok(AdvanceOutcome::Skipped)]);
    let (result, current_upper) = (append().await, Timestamp(2));
    assert!([Ok(()), Err(AppendError::UpperMismatch { current_upper })].contains(&result));
    assert_eq!(advance().await, [Ok(AdvanceOutcome::Advanced)]);
    assert_eq!(fixture.read_keys(writer.source(), ReadTime::Freshest).await.unwrap(), ["row"]);
}

#[tokio::test]
async fn complete_unanswered_advance_before_append() {
    let mut fixture = Fixture::start().await;
    let source = create_source(&fixture).await;
    let (lease, mut writer) = (fixture.lease.with_timeout(Duration::from_secs(1)), None);
    let open_writer = async || {
        writer = lease.open_writer(&source).await.ok();
        writer.is_some()
    };
    wait_until("a write handle", open_writer).await;
    let writer = writer.unwrap();
    let append = async || {
        let updates = vec![(Timestamp(1), build_rows("row"))];
        let result = writer.compare_and_append(Timestamp(0), Timestamp(2), updates).await;
        result.map_err(|error| Error::from(error).kind)
    };
    fixture.cluster.nodes.iter_mut().for_each(|node| node.send_signal(Signal::SIGSTOP));
    let advance = fixture.client.stream_advances(&[(&writer, Timestamp(5))]);
    assert!(futures::poll!(advance.collect::<Vec<_>>()).is_pending());
    // After `Indeterminate`, the conflict of the repeat would mean that the row was appended.
    assert_ne!(append().await, Err(ErrorKind::Indeterminate));
    fixture.cluster.nodes.iter_mut().for_each(|node| node.send_signal(Signal::SIGCONT));
    wait_until("an answer", async || append().await == Err(ErrorKind::Conflict)).await;
    assert_eq!(writer.upper(), Timestamp(5));
}

/// Enough clients are active for their gateways to merge their mutations.
#[tokio::test]
async fn give_each_of_many_writers_its_own_result() {
    let fixture = Fixture::start().await;
    let sources = create_sources(&fixture, 120).await;
    let run_writer = async |sources: &[Collection]| {
        let client = fixture.connect().await;
        let lease =
            client.open_lease(LeaseOptions::new(OwnerKind::Client, "writer")).await.unwrap();
        let writers = lease.open_writers(sources).await.unwrap();
        let fenced_index = sources[0].id().0 as usize / 3 % 3;
        fixture.lease.open_writer(&sources[fenced_index]).await.unwrap();
        for upper in (1..=20).map(Timestamp) {
            let advances = Vec::from_iter(writers.iter().map(|writer| (writer, upper)));
            for (index, result) in client.advance_sources(&advances).await.into_iter().enumerate() {
                let is_fenced = index == fenced_index;
                let expected =
                    if is_fenced { Err(ErrorKind::Fenced) } else { Ok(AdvanceOutcome::Advanced) };
                assert_eq!(result.map_err(|error| Error::from(error).kind), expected);
            }
        }
        let descriptions = client.describe_collections(sources).await.unwrap();
        let stored = descriptions.iter().map(|description| description.upper);
        assert!(stored.eq(writers.iter().map(|writer| writer.upper())));
    };
    futures::future::join_all(sources.chunks(3).map(run_writer)).await;
}

#[tokio::test]
async fn apply_each_update_once_under_shared_generation_until_it_is_superseded() {
    let fixture = Fixture::start().await;
    let source = &create_source(&fixture).await;
    let options = LeaseOptions::new(OwnerKind::Client, "replica");
    let other_lease = fixture.client.open_lease(options).await.unwrap();
    let first = fixture.lease.open_writer(source).await.unwrap().with_revision(7);
    let generation = first.generation();
    assert_error_kind(other_lease.join_writer(source, generation).await, ErrorKind::Conflict);
    first.share().await.unwrap();
    let second = other_lease.join_writer(source, generation).await.unwrap();
    let append = async |writer: &jovial_client::WriteHandle, range: std::ops::Range<u64>| {
        let updates = range.clone().map(|it| (Timestamp(it), build_rows(&it.to_string())));
        let (expected_upper, new_upper) = (Timestamp(range.start), Timestamp(range.end));
        writer.compare_and_append(expected_upper, new_upper, updates.collect()).await
    };
    append(&first, 0..2).await.unwrap();
    fixture.move_collection(source).await;
    append(&second, 0..3).await.unwrap();
    let mismatch = Err(AppendError::UpperMismatch { current_upper: Timestamp(3) });
    assert_eq!(append(&first, 2..3).await, mismatch);
    assert_eq!(append(&first, 4..5).await, mismatch);
    let snapshot = fixture.client.read(&[ReadTarget::all(source)], ReadTime::Freshest).await;
    assert_eq!(Vec::from_iter(snapshot.unwrap().rows(0).map(|row| row.diff)), [1, 1, 1]);
    let description = fixture.client.describe_collection(source).await.unwrap();
    assert_eq!(
        (description.writer, description.revision),
        (Some((generation, other_lease.id())), 7)
    );

    let exclusive = fixture.lease.open_writer(source).await.unwrap();
    for writer in [&first, &second] {
        assert_error_kind(append(writer, 3..4).await.map_err(Error::from), ErrorKind::Fenced);
    }
    assert_error_kind(first.share().await, ErrorKind::Conflict);
    assert_eq!(append(&exclusive, 2..4).await, mismatch);
}
