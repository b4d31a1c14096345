use jovial_client::{KeyRange, Listen, ListenOptions, ListenStart};

use super::*;

/// Enough rows for about ten pages.
const ROW_COUNT: usize = 2500;

async fn commit_many_rows(fixture: &Fixture, tables: &[&Collection]) -> Timestamp {
    let mut transaction = fixture.lease.begin_transaction();
    for index in 0..ROW_COUNT {
        tables.iter().for_each(|table| {
            transaction.write(table, format!("{index:05}").as_bytes(), &[7; 1000], 1)
        });
    }
    transaction.commit().await.unwrap()
}

/// Returns the timestamp and the target index of each update through `end`, and checks the order.
async fn receive_through(listen: &mut Listen, end: Timestamp) -> Vec<(Timestamp, u32)> {
    let (mut updates, mut upper) = (Vec::new(), Timestamp::MIN);
    while upper <= end {
        let batch = within_timeout(listen.next_batch()).await.unwrap();
        for chunk in &batch.updates {
            assert!(
                (upper..=batch.upper).contains(&chunk.timestamp),
                "{} is outside the batch",
                chunk.timestamp
            );
            updates.extend(chunk.rows.iter().map(|_| (chunk.timestamp, chunk.target_index)));
        }
        assert!(batch.upper >= upper);
        upper = batch.upper;
    }
    assert!(updates.is_sorted_by_key(|(timestamp, _)| *timestamp));
    updates.sort();
    updates
}

#[tokio::test]
async fn select_ranges_and_shards() {
    let fixture = Fixture::start().await;
    let table = &fixture.create_table("a/table").await;
    commit_many_rows(&fixture, &[table]).await;
    let range = ReadTarget::range(table, KeyRange::new("00100", "00900"));
    let targets = [
        ReadTarget::key(table, b"00007"),
        range.clone().with_shard(0, 2),
        range.clone().with_shard(1, 2),
    ];
    let snapshot = fixture.client.read(&targets, ReadTime::Latest).await.unwrap();
    let [key_count, even_count, odd_count] = [0, 1, 2].map(|index| snapshot.rows(index).count());
    assert_eq!((key_count, even_count + odd_count), (1, 800));
    assert!(even_count > 0 && odd_count > 0);
    assert_error_kind(
        fixture.client.read(&[range.with_shard(2, 2)], ReadTime::Latest).await,
        ErrorKind::Invalid,
    );
}

#[tokio::test]
async fn keep_slow_scan_exact_through_compaction_and_move() {
    let fixture = Fixture::start().await;
    let tables = [
        fixture.create_table("a/first").await,
        fixture.create_table("a/second").await,
        fixture.create_table("a/unread").await,
    ];
    let timestamp = commit_many_rows(&fixture, &[&tables[0], &tables[1]]).await;
    let targets = [ReadTarget::all(&tables[0]), ReadTarget::all(&tables[1])];
    let mut scan = fixture.client.scan(&targets, ReadTime::At(timestamp)).await.unwrap();
    wait_until("the scan's hold", async || fixture.count_holds().await == 2).await;
    for table in &tables {
        fixture.client.set_retention(table, Duration::ZERO).await.unwrap();
    }
    let later = commit_many_rows(&fixture, &[&tables[0], &tables[1]]).await;
    fixture.wait_until_since_above(&tables[2], later).await;
    fixture.move_collection(&tables[0]).await;

    let mut keys = [Vec::new(), Vec::new()];
    while let Some(chunk) = scan.next_chunk().await.unwrap() {
        keys[chunk.target_index as usize]
            .extend(chunk.rows.iter().map(|row| (row.key.to_vec(), row.diff)));
    }
    let expected: Vec<_> =
        (0..ROW_COUNT).map(|index| (format!("{index:05}").into_bytes(), 1)).collect();
    assert!(keys.iter().all(|keys| *keys == expected));
    wait_until("the release", async || fixture.count_holds().await == 0).await;
}

#[tokio::test]
async fn listen_in_timestamp_order_across_partitions_and_resume() {
    let fixture = Fixture::start().await;
    let tables = fixture.create_separate_tables().await;
    let targets = tables.each_ref().map(ReadTarget::all);
    let start = commit_key(&fixture.lease, &[&tables[0]], "snapshot").await.unwrap();
    let mut listen =
        fixture.lease.listen(&targets, ListenStart::Snapshot(ReadTime::At(start))).await.unwrap();
    let mut expected = vec![(start, 0)];
    for index in 0..40 {
        let target_index = index % 3 % 2;
        let timestamp =
            commit_key(&fixture.lease, &[&tables[target_index]], &index.to_string()).await.unwrap();
        expected.push((timestamp, target_index as u32));
        if index == 20 {
            fixture.move_collection(&tables[0]).await;
        }
    }
    let end = commit_many_rows(&fixture, &tables.each_ref()).await;
    expected.extend([0, 1].into_iter().flat_map(|target_index| [(end, target_index); ROW_COUNT]));
    assert!(receive_through(&mut listen, end).await == expected);

    let mut resumed =
        fixture.lease.listen(&targets, ListenStart::After(expected[10].0)).await.unwrap();
    assert!(receive_through(&mut resumed, end).await == expected[11..]);
}

#[tokio::test]
async fn delay_listen_until_lagging_source_advances() {
    let fixture = Fixture::start().await;
    let [table, neighbor] = &fixture.create_separate_tables().await;
    let source =
        &fixture.create(CollectionSpec::source("second/source").with_retention(10 * TIMEOUT)).await;
    let writer = fixture.lease.open_writer(source).await.unwrap();
    let start = commit_key(&fixture.lease, &[neighbor], "start").await.unwrap();
    writer.compare_and_append(writer.upper(), start.next(), Vec::new()).await.unwrap();
    let targets = [ReadTarget::all(table), ReadTarget::all(source)];
    let mut listen = fixture.lease.listen(&targets, ListenStart::After(start)).await.unwrap();

    let halfway = commit_key(&fixture.lease, &[neighbor], "halfway").await.unwrap();
    let end = commit_key(&fixture.lease, &[table], "blocked").await.unwrap();
    writer.compare_and_append(writer.upper(), halfway, Vec::new()).await.unwrap();
    assert_eq!(receive_through(&mut listen, halfway.previous()).await, []);
    let mut append = writer.begin_append();
    append.write(halfway, b"late", b"", 1);
    append.compare_and_append(halfway, end.next()).await.unwrap();
    assert_eq!(receive_through(&mut listen, end).await, [(halfway, 1), (end, 0)]);
}

#[tokio::test]
async fn report_requested_progress_exactly() {
    let fixture = Fixture::start().await;
    let tables = fixture.create_separate_tables().await;
    let start = commit_key(&fixture.lease, &[&tables[0]], "start").await.unwrap();
    let options = ListenOptions { progress_interval: TIMEOUT, ..ListenOptions::default() };
    let targets = tables.each_ref().map(ReadTarget::all);
    let listen = fixture.lease.listen_with(&targets, ListenStart::After(start), options).await;
    let mut listen = listen.unwrap();
    let timestamp = fixture.client.get_timestamp().await.unwrap().max(start.next());
    listen.request_progress(timestamp);
    // Periodic progress would report the closed timestamp, which is seconds later.
    assert_eq!(within_timeout(listen.next_batch()).await.unwrap().upper, timestamp.next());
}

#[tokio::test]
async fn refuse_listen_below_since() {
    let fixture = Fixture::start().await;
    let table =
        &fixture.create(CollectionSpec::table("a/table").with_retention(Duration::ZERO)).await;
    let timestamp = commit_key(&fixture.lease, &[table], "key").await.unwrap();
    fixture.wait_until_since_above(table, timestamp).await;
    let (targets, start) = ([ReadTarget::all(table)], ListenStart::After(timestamp));
    assert_error_kind(fixture.lease.listen(&targets, start).await, ErrorKind::Compacted);
    let options = ListenOptions { is_held: false, ..ListenOptions::default() };
    let mut unheld = fixture.lease.listen_with(&targets, start, options).await.unwrap();
    assert_error_kind(within_timeout(unheld.next_batch()).await, ErrorKind::Compacted);
}
