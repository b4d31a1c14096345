use jovial_client::limits::{MAX_LEASE_STAGES, MAX_TRANSACTION_COLLECTIONS};
use jovial_client::{Error, Row, Rows};

use super::*;

async fn create_tables(fixture: &Fixture, table_count: usize) -> Vec<Collection> {
    let specs = (0..table_count).map(|index| CollectionSpec::table(format!("busy/{index}")));
    fixture.client.create_collections(&specs.collect::<Vec<_>>()).await.unwrap()
}

#[tokio::test]
async fn append_one_row_at_each_of_many_timestamps() {
    const UPPER: u64 = 200_000;
    let fixture = Fixture::start().await;
    let spec = CollectionSpec::source("a/source").with_retention(Duration::from_secs(1 << 40));
    let source = &fixture.create(spec).await;
    let writer = fixture.lease.open_writer(source).await.unwrap();
    let build_update = |time: u64| {
        let row = Row { key: &time.to_be_bytes(), value: &[0; 20], diff: 1 };
        (Timestamp(time), Rows::from_iter([row]))
    };
    let updates = Vec::from_iter((1..UPPER).map(build_update));
    writer.compare_and_append(Timestamp::MIN, Timestamp(1), Vec::new()).await.unwrap();
    // The first update is staged, so only the partition sees its timestamp.
    for outside in [0, UPPER] {
        let updates = [&[build_update(outside)], &updates[..]].concat();
        let result = writer.compare_and_append(Timestamp(1), Timestamp(UPPER), updates).await;
        assert_error_kind(result.map_err(Error::from), ErrorKind::Invalid);
    }
    writer.compare_and_append(Timestamp(1), Timestamp(UPPER), updates.clone()).await.unwrap();

    let source = &fixture.attach_version(source).await;
    let (targets, last) = ([ReadTarget::all(source)], ReadTime::At(Timestamp(UPPER - 1)));
    let mut scan = fixture.client.scan_updates(&targets, Timestamp::MIN, last).await.unwrap();
    for expected in updates {
        let chunk = scan.next_chunk().await.unwrap().unwrap();
        assert_eq!((chunk.timestamp, chunk.rows), expected);
    }
    assert!(scan.next_chunk().await.unwrap().is_none());
}

#[tokio::test]
async fn count_a_table_with_staged_and_buffered_rows_once() {
    let fixture = Fixture::start().await;
    let tables = create_tables(&fixture, MAX_TRANSACTION_COLLECTIONS).await;
    let mut transaction = fixture.lease.begin_transaction();
    tables.iter().for_each(|table| transaction.write(table, b"first", b"", 1));
    transaction.stage_all().await.unwrap();
    tables.iter().for_each(|table| transaction.write(table, b"second", b"", 1));
    transaction.commit().await.unwrap();
    assert_eq!(fixture.read_keys(&tables[7], ReadTime::Latest).await.unwrap(), ["first", "second"]);
}

#[tokio::test]
async fn limit_the_stages_of_a_lease_for_each_tenant() {
    let fixture = Fixture::start().await;
    let (tables, other) = (create_tables(&fixture, 1).await, fixture.create_table("other/t").await);
    let (collections, partition) = (vec![other.id()], tables[0].partition());
    let mutation = CatalogMutation::MoveCollections { collections, partition };
    fixture.client.change_catalog(mutation).await.unwrap();
    let find_other = async || fixture.client.resolve_collection_ids(&[other.id()]).await.unwrap();
    wait_until("the move", async || find_other().await[0].partition() == partition).await;
    let stage_row = async |table| {
        let mut transaction = fixture.lease.begin_transaction();
        transaction.write(table, b"key", b"", 1);
        transaction.stage_all().await.unwrap();
        transaction
    };
    let mut open_transactions = Vec::new();
    while open_transactions.len() < MAX_LEASE_STAGES {
        for _ in 0..255 {
            open_transactions.push(stage_row(&tables[0]).await);
        }
        // A chunk is sent in the background, and a commit gives those before it the time.
        commit_key(&fixture.lease, &[&tables[0]], "key").await.unwrap();
    }
    stage_row(&other).await.commit().await.unwrap();
}
