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
            let expected_range = match batch.get_progress() {
                Some(progress) => upper..=progress.previous(),
                None => batch.updates[0].timestamp..=batch.updates[0].timestamp,
            };
            assert!(expected_range.contains(&chunk.timestamp), "{chunk:?} is outside the batch");
            updates.extend(chunk.rows.iter().map(|_| (chunk.timestamp, chunk.target_index)));
        }
        match batch.get_progress() {
            Some(progress) => assert!(progress > upper),
            None => assert!(batch.upper == upper || upper == Timestamp::MIN),
        }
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

#[tokio::test]
async fn resume_exactly_from_every_batch_of_large_snapshot_and_transaction() {
    let fixture = Fixture::start().await;
    let table = &fixture.create_table("a/table").await;
    let targets = [ReadTarget::all(table)];
    let start = commit_many_rows(&fixture, &[table]).await;
    let end = commit_many_rows(&fixture, &[table]).await;
    let mut listen =
        fixture.lease.listen(&targets, ListenStart::Snapshot(ReadTime::At(start))).await.unwrap();
    let (mut received, mut upper) = (Vec::new(), Timestamp::MIN);
    let mut uppers = std::collections::BTreeSet::new();
    while upper <= end {
        let batch = within_timeout(listen.next_batch()).await.unwrap();
        let chunks = batch.updates.iter();
        received.extend(chunks.flat_map(|chunk| chunk.rows.iter().map(|_| chunk.timestamp)));
        upper = batch.upper;
        uppers.insert(upper);
    }
    assert_eq!(uppers.first(), Some(&Timestamp::MIN));
    let stale_start = ListenStart::After(Timestamp::MIN);
    assert_error_kind(fixture.lease.listen(&targets, stale_start).await, ErrorKind::Compacted);
    for upper in uppers {
        let mut count = received.iter().filter(|timestamp| **timestamp < upper).count() as i64;
        let mut resumed =
            fixture.lease.listen(&targets, ListenStart::resume_at(upper)).await.unwrap();
        loop {
            let batch = within_timeout(resumed.next_batch()).await.unwrap();
            let rows = batch.updates.iter().flat_map(|chunk| chunk.rows.iter());
            count += rows.map(|row| row.diff).sum::<i64>();
            if batch.get_progress() > Some(end) {
                break;
            }
        }
        assert_eq!(count, 2 * ROW_COUNT as i64, "upper={upper}");
    }
}

#[tokio::test]
async fn refuse_impossible_bounds() {
    let Fixture { client, lease, .. } = &Fixture::start().await;
    let specs = [CollectionSpec::table("a/table"), CollectionSpec::source("a/closed")];
    let collections = client.create_collections(&specs).await.unwrap();
    let (table, closed) = (&collections[0], &collections[1]);
    let now = commit_key(lease, &[table], "key").await.unwrap();
    let (targets, nanoseconds) = ([ReadTarget::all(table)], Timestamp(now.0 * 1000));
    let (future, reversed) = (ReadTime::At(nanoseconds), KeyRange::new("b", "a"));
    for start in [ListenStart::After(nanoseconds), ListenStart::Snapshot(future)] {
        assert_error_kind(lease.listen(&targets, start).await, ErrorKind::Invalid);
    }
    assert_error_kind(client.read(&targets, future).await, ErrorKind::Invalid);
    assert_error_kind(lease.hold_timestamp(&collections[..1], future).await, ErrorKind::Invalid);
    for (after, time) in [(nanoseconds, ReadTime::Latest), (now, ReadTime::At(now.previous()))] {
        assert_error_kind(client.scan_updates(&targets, after, time).await, ErrorKind::Invalid);
    }
    let reversed_targets = [ReadTarget::range(table, reversed.clone())];
    assert_error_kind(client.read(&reversed_targets, ReadTime::Latest).await, ErrorKind::Invalid);
    for (range, read_timestamp) in [(reversed, now), (KeyRange::all(), nanoseconds)] {
        let mut transaction = lease.begin_transaction();
        transaction.require_unchanged(table, range, read_timestamp);
        assert_error_kind(transaction.commit().await, ErrorKind::Invalid);
    }

    let writer = lease.open_writer(closed).await.unwrap();
    writer.compare_and_append(writer.upper(), Timestamp::MAX, Vec::new()).await.unwrap();
    let start = ListenStart::resume_at(Timestamp::MAX);
    let version = client.describe_collection(closed).await.unwrap().history_version;
    lease
        .listen(&[ReadTarget::all(&closed.with_history_version(Some(version)))], start)
        .await
        .unwrap();
}

#[tokio::test]
async fn refuse_dropped_collection_as_current_on_every_path() {
    let fixture = Fixture::start().await;
    let Fixture { client, lease, .. } = &fixture;
    let [table, other] = fixture.create_separate_tables().await;
    let source = fixture.create(CollectionSpec::source("first/closed")).await;
    let writer = lease.open_writer(&source).await.unwrap();
    let dropped = [table, source];
    let start = commit_key(lease, &[&dropped[0]], "old").await.unwrap();
    let _hold = lease.hold_timestamp(&dropped[..1], ReadTime::At(start)).await.unwrap();
    let sinces = [(dropped[1].clone(), Timestamp::MIN)];
    let _source_hold =
        lease.acquire_holds(&sinces, jovial_client::HoldMode::AtLeast).await.unwrap();
    writer.compare_and_append(writer.upper(), Timestamp::MAX, Vec::new()).await.unwrap();
    let mut running =
        lease.listen(&[ReadTarget::all(&dropped[0])], ListenStart::After(start)).await.unwrap();
    fixture.connect().await.drop_collections(&dropped).await.unwrap();

    for time in [ReadTime::Latest, ReadTime::Freshest] {
        for collection in &dropped {
            for collections in [vec![collection.clone()], vec![collection.clone(), other.clone()]] {
                let targets: Vec<_> = collections.iter().map(ReadTarget::all).collect();
                assert_error_kind(client.read(&targets, time).await, ErrorKind::NotFound);
                let listen = lease.listen(&targets, ListenStart::Snapshot(time)).await;
                assert_error_kind(listen, ErrorKind::NotFound);
                let hold = lease.hold_timestamp(&collections, time).await;
                assert_error_kind(hold, ErrorKind::NotFound);
            }
        }
    }
    let after_drop = ReadTime::At(client.get_timestamp().await.unwrap());
    assert_error_kind(lease.hold_timestamp(&dropped[..1], after_drop).await, ErrorKind::NotFound);
    while within_timeout(running.next_batch()).await.is_ok() {}
    assert_error_kind(running.next_batch().await, ErrorKind::NotFound);
    assert_eq!(fixture.read_keys(&dropped[0], ReadTime::At(start)).await.unwrap(), ["old"]);
}

#[tokio::test]
async fn end_listen_of_fenced_lease() {
    let fixture = Fixture::start().await;
    let targets = [ReadTarget::all(&fixture.create_table("a/table").await)];
    let mut options = LeaseOptions::new(OwnerKind::Client, "listener");
    options.duration = Duration::from_secs(4);
    let lease = fixture.client.open_lease(options).await.unwrap();
    let start = ListenStart::Snapshot(ReadTime::Latest);
    let mut listen = lease.listen(&targets, start).await.unwrap();
    fixture.client.revoke_lease(lease.id()).await.unwrap();
    within_timeout(async { while listen.next_batch().await.is_ok() {} }).await;
    assert_error_kind(listen.next_batch().await, ErrorKind::Fenced);
}

#[tokio::test]
async fn hold_targets_while_read_waits_for_source() {
    let fixture = Fixture::start().await;
    let source = fixture.create(CollectionSpec::source("a/source")).await;
    let specs = ["a/table", "a/unread"].map(CollectionSpec::table);
    let tables = fixture.client.create_collections(&specs).await.unwrap();
    let writer = fixture.lease.open_writer(&source).await.unwrap();
    let timestamp = commit_key(&fixture.lease, &[&tables[0]], "key").await.unwrap();
    let advance_source = async {
        fixture.wait_until_since_above(&tables[1], timestamp).await;
        Ok(writer.compare_and_append(Timestamp::MIN, timestamp.next(), Vec::new()).await?)
    };
    let targets = [ReadTarget::all(&tables[0]), ReadTarget::all(&source)];
    let read = fixture.client.read(&targets, ReadTime::At(timestamp));
    assert_eq!(tokio::try_join!(read, advance_source).unwrap().0.rows(0).count(), 1);
}

#[tokio::test]
async fn hold_nothing_below_the_timestamp_of_a_waiting_read() {
    let fixture = Fixture::start().await;
    let table = fixture.create(CollectionSpec::table("a/table").with_retention(10 * TIMEOUT)).await;
    let source = fixture.create(CollectionSpec::source("a/source")).await;
    let timestamp = commit_key(&fixture.lease, &[&table], "key").await.unwrap();
    let check_hold = async {
        loop {
            let description = fixture.client.describe_collection(&table).await.unwrap();
            if let Some((_, held)) = description.lowest_hold {
                return assert!(held >= timestamp, "the waiting read holds the since: held={held}");
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let targets = [ReadTarget::all(&table), ReadTarget::all(&source)];
    tokio::select! {
        () = check_hold => {}
        result = fixture.client.read(&targets, ReadTime::At(timestamp)) => {
            panic!("the read took no hold: error={:?}", result.err())
        }
    }
}

#[tokio::test]
async fn hold_only_target_while_read_waits_for_it() {
    let fixture = Fixture::start().await;
    let spec = CollectionSpec::source("a/source").with_retention(Duration::ZERO);
    let sources = [fixture.create(spec).await];
    let writer = fixture.lease.open_writer(&sources[0]).await.unwrap();
    let timestamp = fixture.client.get_timestamp().await.unwrap();
    let advance_source = async {
        let started_at = std::time::Instant::now();
        while fixture.client.list_holds(&sources).await?.is_empty() {
            assert!(started_at.elapsed() < TIMEOUT / 6, "the waiting read has no hold");
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        // Like a view's first append, this leaves a gap, which the read's hold must allow.
        let mut append = writer.begin_append();
        append.set_readable_from(timestamp);
        Ok(append.compare_and_append(Timestamp::MIN, timestamp.next()).await?)
    };
    let targets = [ReadTarget::all(&sources[0])];
    let read = fixture.client.read(&targets, ReadTime::At(timestamp));
    tokio::try_join!(read, advance_source).unwrap();
}

/// Returns the timestamp at which `table` is held, once a lease other than the fixture's holds it.
async fn wait_for_reader_hold(fixture: &Fixture, table: &Collection) -> Timestamp {
    loop {
        let sets = fixture.client.list_holds(std::slice::from_ref(table)).await.unwrap();
        if let Some(set) = sets.iter().find(|set| set.lease != fixture.lease.id()) {
            return set.sinces[0].1;
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn inherit_no_earlier_hold_in_a_waiting_read() {
    let fixture = Fixture::start().await;
    let table = fixture.create_table("a/table").await;
    let source = fixture.create(CollectionSpec::source("a/source")).await;
    let tables = std::slice::from_ref(&table);
    let (earlier, _hold) = fixture.lease.hold_timestamp(tables, ReadTime::Latest).await.unwrap();
    fixture.client.set_retention(&table, Duration::ZERO).await.unwrap();
    wait_until("the retention to pass the hold", async || {
        let state = fixture.client.describe_collection(&table).await.unwrap();
        state.retention.is_zero() && state.upper.previous().min(state.closed) > earlier
    })
    .await;
    let reader = fixture.connect().await;
    let _lease = reader.open_lease(LeaseOptions::new(OwnerKind::Client, "reader")).await.unwrap();
    let targets = [ReadTarget::all(&table), ReadTarget::all(&source)];
    for is_separate in [false, true] {
        if is_separate {
            fixture.move_collection(&source).await;
        }
        for time in [ReadTime::Latest, ReadTime::Freshest] {
            tokio::select! {
                held = wait_for_reader_hold(&fixture, &table) => {
                    assert!(held > earlier, "time={time:?}, is_separate={is_separate}")
                }
                result = reader.read(&targets, time) => {
                    panic!("the read took no hold: error={:?}", result.err())
                }
            }
            wait_until("the release", async || fixture.count_holds().await == 1).await;
        }
    }
}

#[tokio::test]
async fn finish_freshest_read_when_a_held_timestamp_becomes_readable() {
    let fixture = Fixture::start().await;
    let tables = [fixture.create_table("a/table").await];
    let source = fixture.create(CollectionSpec::source("a/source")).await;
    if source.partition() == tables[0].partition() {
        fixture.move_collection(&source).await;
    }
    commit_key(&fixture.lease, &[&tables[0]], "held").await.unwrap();
    let (held, _hold) = fixture.lease.hold_timestamp(&tables, ReadTime::Latest).await.unwrap();
    commit_key(&fixture.lease, &[&tables[0]], "later").await.unwrap();
    fixture.client.set_retention(&tables[0], Duration::ZERO).await.unwrap();
    let writer = fixture.lease.open_writer(&source).await.unwrap();
    let advance_source = async {
        wait_until("the read's hold", async || fixture.count_holds().await > 1).await;
        writer.compare_and_append(Timestamp::MIN, held.next(), Vec::new()).await.unwrap();
        Ok(())
    };
    let targets = [ReadTarget::all(&tables[0]), ReadTarget::all(&source)];
    let read = fixture.client.read(&targets, ReadTime::Freshest);
    let snapshot = tokio::try_join!(read, advance_source).unwrap().0;
    assert_eq!(Vec::from_iter(snapshot.rows(0).map(|row| row.key)), [b"held"]);
}

#[tokio::test]
async fn refuse_waiting_read_after_the_drop_of_its_closed_source() {
    let fixture = Fixture::start().await;
    let specs = ["a/closed", "a/lagging"].map(CollectionSpec::source);
    let sources = fixture.client.create_collections(&specs).await.unwrap();
    let close_source = async |source| {
        let writer = fixture.lease.open_writer(source).await.unwrap();
        writer.compare_and_append(Timestamp::MIN, Timestamp::MAX, Vec::new()).await.unwrap();
    };
    close_source(&sources[0]).await;
    let lead = jovial_proto::read::MAX_UNVERSIONED_LEAD;
    let future = ReadTime::At(fixture.client.get_timestamp().await.unwrap() + lead);
    let drop_source = async {
        wait_until("the read's hold", async || fixture.count_holds().await > 0).await;
        fixture.client.drop_collections(&sources[..1]).await.unwrap();
        close_source(&sources[1]).await;
    };
    // These handles have no history version, and the first must not answer ahead without one.
    let resolved = fixture.client.resolve_collections(&specs.map(|it| it.name)).await.unwrap();
    let targets = Vec::from_iter(resolved.iter().map(ReadTarget::all));
    let (result, ()) = tokio::join!(fixture.client.read(&targets, future), drop_source);
    assert_error_kind(result, ErrorKind::NotFound);
}

#[tokio::test]
async fn let_writer_skip_the_timestamp_of_a_waiting_read() {
    let fixture = Fixture::start().await;
    let source = fixture.create(CollectionSpec::source("a/source")).await;
    let writer = fixture.lease.open_writer(&source).await.unwrap();
    let upper = fixture.client.get_timestamp().await.unwrap();
    writer.compare_and_append(Timestamp::MIN, upper, Vec::new()).await.unwrap();
    let skip_timestamp = async {
        wait_until("the read's hold", async || fixture.count_holds().await > 0).await;
        let mut append = writer.begin_append();
        append.set_readable_from(upper.next());
        append.compare_and_append(upper, upper.next()).await.unwrap();
    };
    let (result, ()) =
        tokio::join!(fixture.read_keys(&source, ReadTime::At(upper)), skip_timestamp);
    assert_error_kind(result, ErrorKind::Compacted);
}

#[tokio::test]
async fn read_freshest_below_gap_and_wait_for_source_below_since() {
    let fixture = Fixture::start().await;
    let source =
        fixture.create(CollectionSpec::source("a/source").with_retention(10 * TIMEOUT)).await;
    let writer = fixture.lease.open_writer(&source).await.unwrap();
    writer.compare_and_append(Timestamp::MIN, Timestamp(10), Vec::new()).await.unwrap();
    let mut append = writer.begin_append();
    append.set_readable_from(Timestamp(20));
    append.compare_and_append(Timestamp(10), Timestamp(20)).await.unwrap();
    let targets =
        [ReadTarget::all(&source), ReadTarget::all(&fixture.create_table("a/table").await)];
    let snapshot = fixture.client.read(&targets[..1], ReadTime::Freshest).await.unwrap();
    assert_eq!(snapshot.timestamp(), Timestamp(9));

    let advance_source = async {
        fixture.client.wait_for_reader(&source, Timestamp(20)).await?;
        let present = fixture.client.get_timestamp().await?;
        Ok(writer.compare_and_append(Timestamp(20), present, Vec::new()).await?)
    };
    tokio::try_join!(fixture.client.read(&targets, ReadTime::Freshest), advance_source).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn split_snapshot_into_ranges_that_together_have_every_row() {
    let fixture = Fixture::start().await;
    let (client, table) = (&fixture.client, fixture.create_table("a/t").await);
    let hold = fixture.lease.hold_timestamp(std::slice::from_ref(&table), ReadTime::Latest);
    let (_hold, all) = (hold.await.unwrap(), ReadTarget::all(&table));
    let time = ReadTime::At(commit_many_rows(&fixture, &[&table]).await);
    for count in [0, 1025] {
        assert_error_kind(client.split_snapshot(&all, time, count).await, ErrorKind::Invalid);
    }
    let split = client.split_snapshot(&all, time, 5).await.unwrap();
    let mut keys = Vec::new();
    for target in split.targets {
        let snapshot = client.read(&[target], time).await.unwrap();
        let row_count = snapshot.rows(0).count();
        assert!(row_count.abs_diff(ROW_COUNT / 5) < ROW_COUNT / 25, "row_count={row_count}");
        keys.extend(snapshot.rows(0).map(|row| String::from_utf8_lossy(row.key).into_owned()));
    }
    assert_eq!(keys, fixture.read_keys(&table, time).await.unwrap());

    let at = split.timestamp.to_string();
    let lines = fixture.cluster.run(&["split", "a/t", "--count", "3", "--from", "01", "--at", &at]);
    let count_rows = |line: &serde_json::Value| {
        let arguments = ["read", "a/t", "--at", &at, "--range", &line["range"].to_string()];
        fixture.cluster.run(&arguments)[0]["rows"].as_array().unwrap().len()
    };
    assert_eq!((lines.len(), lines.iter().map(count_rows).sum()), (3, ROW_COUNT - 1000));
}

#[tokio::test(flavor = "multi_thread")]
async fn read_the_latest_commit_while_and_after_read_replicas_are_added() {
    const READS_AFTER_ADDITION: usize = 24;
    let cluster = TestCluster::start(6);
    let connect = |_| Client::connect(build_config(&cluster));
    // Each prefers other replicas.
    let clients = futures::future::try_join_all((0..8).map(connect)).await.unwrap();
    let lease = clients[0].open_lease(LeaseOptions::new(OwnerKind::Client, "test")).await.unwrap();
    let specs = [CollectionSpec::table("hot/table")];
    let table = clients[0].create_collections(&specs).await.unwrap().remove(0);
    // The balancer counts targets, so a few such reads a second make the partition hot.
    let targets = vec![ReadTarget::all(&table); 2000];
    let (deadline, mut later_read_count) = (Instant::now() + 2 * TIMEOUT, 0);
    for (index, client) in (1..).zip(clients.iter().cycle()) {
        let mut transaction = lease.begin_transaction();
        transaction.write(&table, b"key", b"", 1);
        transaction.commit().await.unwrap();
        let snapshot = client.read(&targets, ReadTime::Latest).await.unwrap();
        let counts = (0..targets.len()).flat_map(|it| snapshot.rows(it)).map(|row| row.diff);
        assert_eq!(Vec::from_iter(counts), vec![index; targets.len()]);
        let topology = client.get_topology().await.unwrap();
        let read_replicas = &topology.get_group(table.partition()).unwrap().read_replicas;
        let serving_count = read_replicas.iter().filter(|replica| replica.is_serving).count();
        later_read_count += usize::from(serving_count == 3);
        if later_read_count == READS_AFTER_ADDITION {
            break;
        }
        assert!(Instant::now() < deadline, "read_replicas={read_replicas:?}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
