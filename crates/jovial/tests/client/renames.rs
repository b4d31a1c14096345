//! Renames and swaps, as a client with cached names sees them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use jovial_client::{
    HoldMode, ListenOptions, ListenStart, QueryOptions, StreamOptions, is_rename_error,
};

use super::*;

const NAMES: [&str; 2] = ["t/a", "t/b"];

impl Fixture {
    /// Creates `NAMES` on different partitions. Each has one row, whose key is its first name.
    async fn create_pair(&self) -> [Collection; 2] {
        let tables = [self.create_table(NAMES[0]).await, self.create_table(NAMES[1]).await];
        self.move_collection(&tables[1]).await;
        for table in &tables {
            commit_key(&self.lease, &[table], table.name()).await.unwrap();
        }
        tables
    }

    /// Swaps `NAMES` through another process.
    fn swap_pair(&self) {
        self.cluster.run(&["collection", "swap", NAMES[0], NAMES[1]]);
    }

    async fn resolve(&self, name: &str) -> Collection {
        self.client.resolve_current_collections(&[name]).await.unwrap().remove(0)
    }
}

#[track_caller]
fn assert_renamed<T>(result: Result<T>) {
    let error = result.err().expect("the call succeeded");
    assert!(is_rename_error(&error), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_each_call_through_a_stale_name() {
    let fixture = Fixture::start().await;
    let (client, lease) = (&fixture.client, &fixture.lease);
    fixture.create_pair().await;
    // Each call gets a handle that has not learned of the swap.
    for call_index in 0..13 {
        let stale = &fixture.resolve("t/a").await;
        let version = client.describe_collection(stale).await.unwrap().metadata_version;
        fixture.swap_pair();
        let mut transaction = lease.begin_transaction();
        assert_renamed(match call_index {
            0 => commit_key(lease, &[stale], "stale").await.map(drop),
            1 => fixture.read_keys(stale, ReadTime::Latest).await.map(drop),
            2 => fixture.read_keys(stale, ReadTime::Freshest).await.map(drop),
            3 => lease.set_metadata(stale, version, "stale").await.map(drop),
            4 => client.drop_collections(std::slice::from_ref(stale)).await,
            5 => client.set_retention(stale, Duration::ZERO).await,
            6 => client.rename_collection(stale, "t/c").await,
            7 => {
                let tables = std::slice::from_ref(stale);
                client.create_savepoint("t/s", tables, ReadTime::Latest, TIMEOUT).await.map(drop)
            }
            8 => {
                transaction.truncate(stale);
                transaction.commit().await.map(drop)
            }
            9 => {
                let current = client.resolve_collection_ids(&[stale.id()]).await.unwrap().remove(0);
                let version = client.describe_collection(&current).await.unwrap().metadata_version;
                transaction.require_metadata_version(&current, version);
                transaction.require_metadata_version(stale, version);
                transaction.commit().await.map(drop)
            }
            10 => {
                lease.hold_timestamp(std::slice::from_ref(stale), ReadTime::Latest).await.map(drop)
            }
            11 => {
                let sinces = [(stale.clone(), client.get_timestamp().await.unwrap())];
                lease.acquire_holds(&sinces, HoldMode::Skippable).await.map(drop)
            }
            _ => {
                // Both handles are of one table, whose rows the transaction merges.
                let current = client.resolve_collection_ids(&[stale.id()]).await.unwrap().remove(0);
                commit_key(lease, &[&current, stale], "stale").await.map(drop)
            }
        });
        assert_ne!(
            client.resolve_collection("t/a").await.unwrap(),
            *stale,
            "call_index={call_index}"
        );
    }
    // The number of swaps so far is odd.
    fixture.swap_pair();
    for name in NAMES {
        assert_eq!(fixture.cluster.read_keys(name), [name]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn give_one_answer_for_a_name_and_a_timestamp() {
    let fixture = Fixture::start().await;
    let (client, lease) = (&fixture.client, &fixture.lease);
    let tables = fixture.create_pair().await;
    let (before, _hold) = lease.hold_timestamp(&tables, ReadTime::Latest).await.unwrap();
    let savepoint = client.create_savepoint("t/s", &tables, ReadTime::At(before), TIMEOUT).await;
    let combined = Collection::combine_history_versions(&savepoint.unwrap().collections);
    let version = client.describe_collection(&tables[1]).await.unwrap().metadata_version;
    let targets = [ReadTarget::all(&tables[0])];
    let mut listen = lease.listen(&targets, ListenStart::After(before)).await.unwrap();
    fixture.swap_pair();
    let (current, time) = (fixture.resolve("t/a").await, ReadTime::At(before));
    commit_key(lease, &[&fixture.resolve("t/b").await], "later").await.unwrap();

    assert_eq!(fixture.read_keys(&tables[0], time).await.unwrap(), ["t/a"]);
    assert_error_kind(fixture.read_keys(&current, time).await, ErrorKind::Compacted);
    assert_eq!(fixture.read_keys(&current.follow_renames(), time).await.unwrap(), ["t/b"]);
    let saved = client.get_savepoint("t/s").await.unwrap().collections.remove(1);
    let versioned = current.with_history_version(saved.history_version());
    assert_eq!(
        (saved.name(), fixture.read_keys(&versioned, time).await),
        ("t/a", Ok(vec!["t/b".into()]))
    );

    let mut upper = before.next();
    let end = loop {
        match within_timeout(listen.next_batch()).await {
            Ok(batch) if batch.updates.is_empty() => upper = batch.upper,
            end => break end,
        }
    };
    assert_renamed(end);
    let targets = [ReadTarget::all(&current), ReadTarget::all(&fixture.resolve("t/b").await)];
    let resumed = lease.listen(&targets[..1], ListenStart::From(upper)).await;
    assert_error_kind(resumed, ErrorKind::Compacted);
    let options = QueryOptions { history_version: combined, ..QueryOptions::default() };
    assert_error_kind(client.read_with(&targets, time, options).await, ErrorKind::Compacted);

    let mut transaction = lease.begin_transaction();
    transaction.require_unchanged(&current, jovial_client::KeyRange::all(), before);
    assert_error_kind(transaction.commit().await, ErrorKind::Conflict);
    assert_error_kind(lease.set_metadata(&current, version, "").await, ErrorKind::Conflict);
}

#[tokio::test(flavor = "multi_thread")]
async fn fence_the_writers_of_swapped_sources_that_are_ahead() {
    let fixture = Fixture::start().await;
    let (client, lease) = (&fixture.client, &fixture.lease);
    let ahead = client.get_timestamp().await.unwrap() + 10 * TIMEOUT;
    let (mut sources, mut writers) = (Vec::new(), Vec::new());
    for name in NAMES {
        let source = fixture.create(CollectionSpec::source(name)).await;
        let writer = lease.open_writer(&source).await.unwrap();
        let mut batch = writer.begin_append();
        batch.write(Timestamp(1), name.as_bytes(), b"", 1);
        batch.compare_and_append(Timestamp::MIN, ahead.next()).await.unwrap();
        sources.push(fixture.attach_version(&source).await);
        writers.push(writer);
    }
    assert_eq!(fixture.read_keys(&sources[0], ReadTime::At(ahead)).await.unwrap(), ["t/a"]);
    let targets = Vec::from_iter(sources.iter().map(ReadTarget::all));
    let listen = lease.listen(&targets, ListenStart::Snapshot(ReadTime::Freshest)).await.unwrap();
    fixture.swap_pair();

    let append = writers[0].begin_append().compare_and_append(ahead.next(), Timestamp::MAX).await;
    assert_error_kind(append.map_err(Into::into), ErrorKind::Fenced);
    assert_renamed(lease.open_writer(&sources[1]).await);
    assert_renamed(fixture.read_keys(&sources[0], ReadTime::Latest).await);
    let current = [fixture.resolve("t/a").await, fixture.resolve("t/b").await];
    for version in [None, sources[0].history_version()] {
        let read =
            fixture.read_keys(&current[0].with_history_version(version), ReadTime::At(ahead)).await;
        assert_error_kind(read, ErrorKind::Compacted);
    }
    let options = ListenOptions { history_version: listen.history_version(), ..Default::default() };
    let targets = current.each_ref().map(ReadTarget::all);
    let resumed = lease.listen_with(&targets, ListenStart::After(ahead), options).await;
    assert_error_kind(resumed, ErrorKind::Compacted);

    assert_eq!(fixture.read_keys(&current[0], ReadTime::Latest).await.unwrap(), ["t/b"]);
    let writer = lease.open_writer(&current[0]).await.unwrap();
    writer.begin_append().compare_and_append(ahead.next(), Timestamp::MAX).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn free_the_former_name_and_keep_the_history_under_an_unused_one() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let [first, second] = fixture.create_pair().await;
    let time = ReadTime::At(client.get_timestamp().await.unwrap());
    for (name, expected_kind) in [
        ("t/a", ErrorKind::AlreadyExists),
        ("t/b", ErrorKind::AlreadyExists),
        ("other/a", ErrorKind::Invalid),
        ("t/_idempotency", ErrorKind::Invalid),
        ("no-tenant", ErrorKind::Invalid),
    ] {
        assert_error_kind(client.rename_collection(&first, name).await, expected_kind);
    }
    let foreign = fixture.create_table("other/a").await;
    for other in [&first, &foreign] {
        assert_error_kind(client.swap_collections(&first, other).await, ErrorKind::Invalid);
    }
    let mut watch = client.watch_catalog(Some("t"));
    watch.next_change().await.unwrap();
    client.rename_collection(&first, "t/c").await.unwrap();
    let change = within_timeout(watch.next_change()).await.unwrap();
    assert_eq!([&change.dropped, &change.created].map(|it| format!("{}", it[0])), ["t/a", "t/c"]);

    assert_error_kind(client.resolve_collection("t/a").await, ErrorKind::NotFound);
    let renamed = fixture.resolve("t/c").await;
    fixture.move_collection(&renamed).await;
    assert_eq!(fixture.read_keys(&renamed, time).await.unwrap(), ["t/a"]);
    let successor = fixture.create_table("t/a").await;
    assert_error_kind(fixture.read_keys(&successor, time).await, ErrorKind::Compacted);

    client.drop_collections(&[second]).await.unwrap();
    client.rename_collection(&renamed, "t/b").await.unwrap();
    let renamed = fixture.resolve("t/b").await;
    assert_error_kind(fixture.read_keys(&renamed, time).await, ErrorKind::Compacted);
    assert_eq!(fixture.read_keys(&renamed, ReadTime::Latest).await.unwrap(), ["t/a"]);
    client.drop_collections(std::slice::from_ref(&renamed)).await.unwrap();
    assert_error_kind(commit_key(&fixture.lease, &[&first], "stale").await, ErrorKind::NotFound);
    assert_error_kind(client.rename_collection(&renamed, "t/d").await, ErrorKind::NotFound);
}

/// One use of a name: a write of `key`, or a read that found it.
#[derive(Debug)]
struct NameUse {
    name_index: usize,
    key: String,
    timestamp: Timestamp,
    /// The swaps that had returned when the call began.
    min_swap_count: usize,
}

/// Uses `NAMES` in the way that `mode` selects, and returns the timestamp and each name's key.
async fn use_names(lease: &Lease, mode: usize, key: &str) -> Result<(Timestamp, Vec<String>)> {
    let client = lease.client();
    // Two lookups, so that a swap can come between them.
    let mut tables = vec![client.resolve_collection(NAMES[0]).await?];
    if mode % 2 == 1 {
        tables.push(client.resolve_collection(NAMES[1]).await?);
    }
    if mode >= 6 {
        let time = if mode < 8 { ReadTime::Latest } else { ReadTime::Freshest };
        let targets = Vec::from_iter(
            tables.iter().map(|it| ReadTarget::range(it, jovial_client::KeyRange::new("t/", "t0"))),
        );
        let snapshot = client.read(&targets, time).await?;
        let get_key =
            |index| String::from_utf8(snapshot.rows(index).next().unwrap().key.into()).unwrap();
        return Ok((snapshot.timestamp(), (0..tables.len()).map(get_key).collect()));
    }
    let keys = Vec::from_iter((0..tables.len()).map(|index| format!("{key}.{index}")));
    let mut transaction = lease.begin_transaction();
    for (table, key) in tables.iter().zip(&keys) {
        match mode / 2 {
            1 => transaction.upsert(table, key.as_bytes(), b""),
            _ => transaction.write(table, key.as_bytes(), b"", 1),
        }
    }
    let timestamp = match mode / 2 {
        2 => lease.open_stream(StreamOptions::default()).await?.submit(transaction).await.await?,
        _ => transaction.commit().await?,
    };
    Ok((timestamp, keys))
}

#[tokio::test(flavor = "multi_thread")]
async fn order_each_use_of_a_name_among_swaps_moves_and_failovers() {
    let mut fixture = Fixture::start().await;
    let tables = fixture.create_pair().await.map(|table| table.follow_renames());
    let mut leases = Vec::new();
    for _ in 0..10 {
        let options = LeaseOptions::new(OwnerKind::Client, "user");
        leases.push(fixture.connect().await.open_lease(options).await.unwrap());
    }
    let (swap_times, uses, is_done) =
        (RefCell::new(Vec::new()), RefCell::new(Vec::new()), Cell::new(false));
    let run_user = async |(mode, lease): (usize, &Lease)| {
        for index in (0..).take_while(|_| !is_done.get()) {
            let min_swap_count = swap_times.borrow().len();
            match use_names(lease, mode, &format!("{mode}.{index}")).await {
                Ok((timestamp, keys)) => {
                    let build =
                        |(name_index, key)| NameUse { name_index, key, timestamp, min_swap_count };
                    uses.borrow_mut().extend(keys.into_iter().enumerate().map(build));
                }
                // The freshest time of two partitions may precede the swap.
                Err(error) if mode == 9 && error.kind == ErrorKind::Compacted => {}
                Err(error) => assert!(is_rename_error(&error), "mode={mode}: {error}"),
            }
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    let client = fixture.client.clone();
    let swap_names = async |count: usize| {
        for _ in 0..count {
            let use_count = uses.borrow().len();
            wait_until("some uses", async || uses.borrow().len() > use_count + 20).await;
            let current = client.resolve_collections(&NAMES).await.unwrap();
            client.swap_collections(&current[0], &current[1]).await.unwrap();
            let entry = client.get_catalog_entries(&[tables[0].id()]).await.unwrap().remove(0);
            swap_times.borrow_mut().push(entry.unwrap().naming.unwrap().renamed_at);
        }
    };
    let inject_faults = async {
        for round in 0..3 {
            tokio::join!(swap_names(4), fixture.move_collection(&tables[round % 2]));
            let group = if round == 0 { GroupId::CATALOG } else { tables[round % 2].partition() };
            let leader = fixture.find_leader(group).await;
            let kill_leader = async {
                tokio::time::sleep(Duration::from_millis(60)).await;
                fixture.cluster.nodes[leader].kill();
            };
            tokio::join!(swap_names(4), kill_leader);
            fixture.cluster.nodes[leader].restart().unwrap();
            fixture.cluster.wait_until_ready().unwrap();
        }
        is_done.set(true);
    };
    tokio::join!(inject_faults, futures::future::join_all(leases.iter().enumerate().map(run_user)));

    let mut table_indexes = BTreeMap::new();
    for (index, table) in tables.iter().enumerate() {
        for key in fixture.read_keys(table, ReadTime::Latest).await.unwrap() {
            assert_eq!(table_indexes.insert(key, index), None);
        }
    }
    let (swap_times, uses) = (swap_times.into_inner(), uses.into_inner());
    for it in &uses {
        let swap_count = swap_times.partition_point(|last| *last < it.timestamp);
        assert!(swap_count >= it.min_swap_count, "{it:?} precedes a swap: {swap_times:?}");
        let expected = (it.name_index + swap_count) % 2;
        assert_eq!(
            table_indexes.get(&it.key),
            Some(&expected),
            "{it:?}, swap_times={swap_times:?}"
        );
    }
    let written_count = uses.iter().filter(|it| !NAMES.contains(&&*it.key)).count();
    assert_eq!(table_indexes.len(), NAMES.len() + written_count, "a refused write took effect");
}

#[tokio::test(flavor = "multi_thread")]
async fn resolve_a_name_again_after_a_forced_recovery_has_lost_its_swap() {
    let mut fixture = Fixture::start().await;
    let tables = [fixture.create_table(NAMES[0]).await, fixture.create_table(NAMES[1]).await];
    fixture.cluster.wait_for_first_node();
    fixture.cluster.nodes[0].kill();
    fixture.swap_pair();
    let swapped = [fixture.resolve(NAMES[0]).await, fixture.resolve(NAMES[1]).await];
    fixture.cluster.recover_from_first_node();
    fixture.cluster.run(&["recover", "accept", "--all", "--accept-risk"]);

    assert_renamed(fixture.read_keys(&swapped[0], ReadTime::Latest).await);
    assert_eq!([fixture.resolve(NAMES[0]).await, fixture.resolve(NAMES[1]).await], tables);
    fixture.read_keys(&swapped[0].follow_renames(), ReadTime::Latest).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn pick_no_freshest_time_before_a_swap() {
    let fixture = Fixture::start().await;
    let (client, lease) = (&fixture.client, &fixture.lease);
    let mut sources = Vec::new();
    for name in NAMES {
        sources.push(fixture.create(CollectionSpec::source(name)).await);
    }
    let advance_to_present = async |source: &Collection| {
        let writer = lease.open_writer(source).await.unwrap();
        let upper = client.get_timestamp().await.unwrap().next();
        writer.begin_append().compare_and_append(writer.upper(), upper).await.unwrap();
        upper
    };
    let former_upper = advance_to_present(&sources[1]).await;
    fixture.swap_pair();
    let current = [fixture.resolve("t/a").await];
    let (hold_time, _hold) = lease.hold_timestamp(&current, ReadTime::Freshest).await.unwrap();
    assert!(hold_time >= current[0].get_name_since(), "hold_time={hold_time}");

    let targets = [ReadTarget::all(&current[0])];
    let read = client.with_timeout(Duration::from_secs(1)).read(&targets, ReadTime::Freshest).await;
    assert_error_kind(read, ErrorKind::Unavailable);
    let by_id = [ReadTarget::all(&current[0].follow_renames())];
    let snapshot = client.read(&by_id, ReadTime::Freshest).await.unwrap();
    assert_eq!(snapshot.timestamp(), former_upper.previous());
    let upper = advance_to_present(&current[0]).await;
    let snapshot = client.read(&targets, ReadTime::Freshest).await.unwrap();
    assert_eq!(snapshot.timestamp(), upper.previous());
}

#[tokio::test(flavor = "multi_thread")]
async fn pass_a_hold_to_the_new_name() {
    let fixture = Fixture::start().await;
    let former = [fixture.create_table("t/a").await];
    let (since, hold) = fixture.lease.hold_timestamp(&former, ReadTime::Latest).await.unwrap();
    fixture.client.rename_collection(&former[0], "t/b").await.unwrap();
    let renamed = [fixture.resolve("t/b").await];
    let both = [(renamed[0].clone(), since), (former[0].clone(), since.next())];
    assert_renamed(hold.add(&both, HoldMode::Exact).await);
    hold.add(&both[..1], HoldMode::Exact).await.unwrap();

    hold.downgrade(&former[0], since.next());
    assert_error_kind(hold.set_lags(&[(former[0].clone(), Duration::ZERO)]), ErrorKind::Invalid);
    hold.remove(&former).await.unwrap();
    assert_eq!((hold.get_since(&renamed[0]), fixture.count_holds().await), (Some(since), 1));
    hold.remove(&renamed).await.unwrap();
    assert_eq!(fixture.count_holds().await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn give_no_writer_by_name_access_to_a_swapped_source() {
    let fixture = Fixture::start().await;
    let lease = &fixture.lease;
    let source = fixture.create(CollectionSpec::source(NAMES[0])).await;
    fixture.create(CollectionSpec::source(NAMES[1])).await;
    let other_client = fixture.connect().await;
    let other_lease = other_client.open_lease(LeaseOptions::new(OwnerKind::Client, "other")).await;
    let (other_lease, stale) =
        (other_lease.unwrap(), other_client.resolve_collection(NAMES[0]).await.unwrap());
    let writer = lease.open_writer(&source).await.unwrap().mark_derived();
    assert_error_kind(lease.join_writer(&source, writer.generation()).await, ErrorKind::Conflict);
    writer.share().await.unwrap();
    let upper = fixture.client.get_timestamp().await.unwrap();
    writer.begin_append().compare_and_append(Timestamp::MIN, upper).await.unwrap();
    fixture.swap_pair();

    let append = writer.begin_append().compare_and_append(upper, upper.next()).await;
    assert_error_kind(append.map_err(Into::into), ErrorKind::Fenced);
    let successor = lease.open_writer(&fixture.resolve(NAMES[1]).await).await.unwrap();
    successor.share().await.unwrap();
    assert_renamed(other_lease.open_writer_if(&stale, successor.generation()).await);
    assert_renamed(lease.join_writer(&source, successor.generation()).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn read_the_times_before_several_renames() {
    let fixture = Fixture::start().await;
    let [table, _] = fixture.create_pair().await;
    let before = fixture.client.get_timestamp().await.unwrap();
    fixture.swap_pair();
    let between = fixture.client.get_timestamp().await.unwrap();
    fixture.cluster.run(&["collection", "rename", NAMES[1], "t/c"]);
    assert_eq!(fixture.read_keys(&table, ReadTime::At(before)).await.unwrap(), ["t/a"]);
    assert_renamed(fixture.read_keys(&table, ReadTime::At(between)).await);
}
