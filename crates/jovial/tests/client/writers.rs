use jovial_client::limits::MAX_REQUEST_ROW_BYTES;
use jovial_client::{AppendError, Error, Row, Rows};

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
    let (start, now) = (writer.upper(), fixture.client.estimate_timestamp());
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
    let now = fixture.client.estimate_timestamp();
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
    let now = fixture.client.estimate_timestamp();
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
