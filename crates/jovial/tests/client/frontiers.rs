use jovial_client::FrontierOptions;

use super::*;

#[tokio::test]
async fn follow_uppers_through_additions_moves_and_drops() {
    let fixture = Fixture::start().await;
    let tables = fixture.create_separate_tables().await;
    let source = fixture.create(CollectionSpec::source("first/source")).await;
    let watcher = fixture.connect().await;
    let watched = watcher
        .resolve_collections(&["first/table", "second/table", "first/source"])
        .await
        .unwrap();
    let watch = watcher.watch_frontiers(&watched[..1], FrontierOptions::default());
    assert_error_kind(watch.wait_for_upper(&source, Timestamp::MIN).await, ErrorKind::Invalid);
    watch.add_collections(&watched);
    let writer = fixture.lease.open_writer(&source).await.unwrap();
    for collection in &watched {
        let timestamp = commit_key(&fixture.lease, &tables.each_ref(), "key").await.unwrap();
        writer.compare_and_append(writer.upper(), timestamp.next(), Vec::new()).await.unwrap();
        for table in &tables {
            let upper = watch.wait_for_upper(table, timestamp).await.unwrap();
            assert!(fixture.client.describe_collection(table).await.unwrap().upper >= upper);
        }
        assert_eq!(watch.wait_for_upper(&source, timestamp).await.unwrap(), timestamp.next());
        fixture.move_collection(collection).await;
    }
    fixture.client.drop_collections(&tables[..1]).await.unwrap();
    assert_error_kind(watch.wait_for_upper(&tables[0], Timestamp::MAX).await, ErrorKind::NotFound);
}

#[tokio::test]
async fn stream_partition_changes_with_sinces() {
    let fixture = Fixture::start().await;
    let table =
        fixture.create(CollectionSpec::table("a/table").with_retention(Duration::ZERO)).await;
    let watch = fixture
        .client
        .watch_frontiers(std::slice::from_ref(&table), FrontierOptions { include_sinces: true });
    let timestamp = commit_key(&fixture.lease, &[&table], "key").await.unwrap();
    within_timeout(async {
        loop {
            let change = watch.next_change().await.unwrap();
            assert_eq!(*change.tables, [table.id()]);
            if change.sinces.iter().any(|(_, since)| *since > timestamp) {
                break;
            }
        }
    })
    .await;
    assert!(watch.get_since(&table) > timestamp);
}

#[tokio::test]
async fn miss_no_source_upper_while_other_partitions_gain_collections() {
    let fixture = Fixture::start().await;
    let source = fixture.create(CollectionSpec::source("first/source")).await;
    let writer = fixture.lease.open_writer(&source).await.unwrap();
    let watch =
        fixture.client.watch_frontiers(std::slice::from_ref(&source), FrontierOptions::default());
    for index in 0..40 {
        let table = fixture.create(CollectionSpec::table(format!("tenant{index}/table"))).await;
        let upper = writer.upper();
        writer.compare_and_append(upper, upper.next(), Vec::new()).await.unwrap();
        watch.add_collections(std::slice::from_ref(&table));
        assert_eq!(watch.wait_for_upper(&source, upper).await.unwrap(), upper.next());
        let timestamp = commit_key(&fixture.lease, &[&table], "key").await.unwrap();
        watch.wait_for_upper(&table, timestamp).await.unwrap();
    }
}
