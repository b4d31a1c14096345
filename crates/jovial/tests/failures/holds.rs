//! Holds, reads and compaction.

use std::slice::from_ref;
use std::time::{Duration, Instant};

use jovial_client::*;

use crate::store::*;

#[tokio::test(flavor = "multi_thread")]
async fn give_exact_data_or_refuse_reader_paused_past_its_lease() {
    const ROW_COUNT: u64 = 3000;
    let mut store = Store::start().await;
    let [table, _] = store.create_table_pair("t").await;
    let writer = open_lease(&store.client, "writer").await;
    let write_all = async |diff| {
        let mut transaction = writer.begin_transaction();
        (0..ROW_COUNT)
            .for_each(|key| transaction.write(&table, &key.to_be_bytes(), &[7; 1000], diff));
        transaction.commit().await.unwrap()
    };
    write_all(1).await;
    let (reader, target) = store.connect().await;
    let lease = open_short_lease(&reader).await;
    let (timestamp, _hold) =
        lease.hold_timestamp(from_ref(&table), ReadTime::Latest).await.unwrap();
    let mut scan = reader.scan(&[ReadTarget::all(&table)], ReadTime::At(timestamp)).await.unwrap();
    let first_chunk = scan.next_chunk().await.unwrap().unwrap();
    let mut keys: Vec<_> = first_chunk.rows.iter().map(decode_key).collect();

    store.cut_off(&[target]);
    store.client.revoke_lease(lease.id()).await.unwrap();
    store.wait_for_since(&table, write_all(-1).await).await;
    store.heal();

    let error = loop {
        match scan.next_chunk().await {
            Ok(Some(chunk)) => keys.extend(chunk.rows.iter().map(decode_key)),
            Ok(None) => return assert_eq!(keys, Vec::from_iter(0..ROW_COUNT)),
            Err(error) => break error,
        }
    };
    assert!(matches!(error.kind, ErrorKind::Compacted | ErrorKind::Fenced), "{error}");
    assert_eq!(keys, Vec::from_iter(0..keys.len() as u64));
    store.wait_until_ready();
}

#[tokio::test(flavor = "multi_thread")]
async fn honour_granted_hold_whenever_compaction_runs() {
    let store = Store::start().await;
    let tables = store.create_table_pair("t").await;
    let lease = open_lease(&store.client, "owner").await;
    let (mut timestamps, mut sinces) = (Vec::new(), Vec::new());
    // Each round replaces the only row, and races a hold with the compaction of the previous one.
    while sinces.len() < 5 {
        let (mut transaction, key) = (lease.begin_transaction(), timestamps.len() as u64);
        transaction.write(&tables[0], &key.to_be_bytes(), b"", 1);
        if let Some(previous) = key.checked_sub(1) {
            transaction.write(&tables[0], &previous.to_be_bytes(), b"", -1);
        }
        timestamps.push(transaction.commit().await.unwrap());
        let hold = hold_history(&lease, &tables).await;
        let since = hold.get_since(&tables[0]).unwrap();
        if sinces.last() != Some(&since) {
            sinces.push(since);
            // The other table has no hold now, so its since shows that compaction has run.
            hold.remove(&tables[1..]).await.unwrap();
            store.wait_for_since(&tables[1], *timestamps.last().unwrap()).await;
        }
        let expected = timestamps.iter().rposition(|timestamp| *timestamp <= since);
        let keys = read_keys(&store.client, &tables[0], ReadTime::At(since)).await.unwrap();
        assert_eq!(keys, Vec::from_iter(expected.map(|key| key as u64)), "since={since}");
        hold.release().await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn resume_or_refuse_successor_when_holds_expire_in_either_order() {
    let store = Store::start().await;
    let successor = open_lease(&store.client, "successor").await;
    for expired in 0..2 {
        let tables = store.create_table_pair(&format!("order{expired}-")).await;
        let kept_hold = hold_history(&successor, from_ref(&tables[1 - expired])).await;
        let predecessor = open_short_lease(&store.client).await;
        let _expiring_hold = hold_history(&predecessor, from_ref(&tables[expired])).await;
        let timestamp = commit_key(&successor, &tables, 1).await.unwrap();
        commit_key(&successor, &tables, 2).await.unwrap();

        let in_time = hold_all(&successor, &tables, timestamp, HoldMode::Exact).await.unwrap();
        store.client.revoke_lease(predecessor.id()).await.unwrap();
        for table in &tables {
            assert_eq!(
                read_keys(&store.client, table, ReadTime::At(timestamp)).await.unwrap(),
                [1]
            );
        }
        in_time.release().await.unwrap();

        store.wait_for_since(&tables[expired], timestamp.next()).await;
        let too_late = hold_all(&successor, &tables, timestamp, HoldMode::Exact).await;
        assert_eq!(too_late.unwrap_err().kind, ErrorKind::Compacted);
        kept_hold.release().await.unwrap();
        store.wait_for_release().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_revealed_since_through_crash_after_downgrade() {
    let mut store = Store::start().await;
    let [table, _] = store.create_table_pair("t").await;
    let lease = open_lease(&store.client, "owner").await;
    let hold = hold_history(&lease, from_ref(&table)).await;
    for key in 0..3 {
        let timestamp = commit_key(&lease, from_ref(&table), key).await.unwrap();
        // The first is logged in any case. The second is not, and the third trails.
        match key {
            2 => hold.downgrade_all(timestamp),
            _ => hold.downgrade(&table, timestamp),
        }
        store.wait_for_since(&table, timestamp).await;
        store.restart_all();
        assert_eq!(store.get_since(&table).await, timestamp);
        let keys = read_keys(&store.client, &table, ReadTime::At(timestamp)).await.unwrap();
        assert_eq!(keys, Vec::from_iter(0..=key));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn repeat_last_downgrade_that_a_crash_undid() {
    let mut store = Store::start().await;
    let [table, _] = store.create_table_pair("t").await;
    let lease = open_lease(&store.client, "owner").await;
    let hold = hold_history(&lease, from_ref(&table)).await;
    // Keeps the since from recording the downgrades before the crash.
    let lowest_hold = hold_history(&lease, from_ref(&table)).await;
    let mut timestamp = Timestamp::MIN;
    for key in 0..2 {
        timestamp = commit_key(&lease, from_ref(&table), key).await.unwrap();
        hold.downgrade(&table, timestamp);
        hold.flush().await.unwrap();
    }
    store.restart_all();
    lowest_hold.release().await.unwrap();
    store.wait_for_since(&table, timestamp).await;
    assert_eq!(store.get_since(&table).await, timestamp);
}

#[tokio::test(flavor = "multi_thread")]
async fn treat_each_boundary_of_since_and_upper_exactly() {
    let store = Store::start().await;
    let spec = CollectionSpec::source("t/source").with_retention(Duration::ZERO);
    let source = store.client.create_collections(&[spec]).await.unwrap().remove(0);
    let version = store.client.describe_collection(&source).await.unwrap().history_version;
    let sources = [source.with_history_version(Some(version))];
    let lease = open_lease(&store.client, "owner").await;
    let (since, upper) = (Timestamp(100), Timestamp(200));
    let _hold = hold_all(&lease, &sources, since, HoldMode::Exact).await.unwrap();
    let writer = lease.open_writer(&sources[0]).await.unwrap();
    let mut batch = writer.begin_append();
    for key in [99u64, 100, 101, 199] {
        batch.write(Timestamp(key), &key.to_be_bytes(), b"", 1);
    }
    batch.compare_and_append(writer.upper(), upper).await.unwrap();
    store.wait_for_since(&sources[0], since).await;

    let read_at = async |client, at| read_keys(client, &sources[0], ReadTime::At(at)).await;
    let client = &store.client;
    assert_eq!(read_at(client, since.previous()).await.unwrap_err().kind, ErrorKind::Compacted);
    assert_eq!(read_at(client, since).await.unwrap(), [99, 100]);
    assert_eq!(read_at(client, upper.previous()).await.unwrap(), [99, 100, 101, 199]);
    let brief = client.with_timeout(Duration::from_secs(1));
    assert_eq!(read_at(&brief, upper).await.unwrap_err().kind, ErrorKind::Unavailable);

    let below = hold_all(&lease, &sources, since.previous(), HoldMode::Exact).await;
    assert_eq!(below.unwrap_err().kind, ErrorKind::Compacted);
    for timestamp in [since, upper.previous(), upper] {
        let hold = hold_all(&lease, &sources, timestamp, HoldMode::Exact).await.unwrap();
        assert_eq!(hold.get_since(&sources[0]), Some(timestamp));
    }
    let _beyond = hold_all(&lease, &sources, upper, HoldMode::Exact).await.unwrap();
    _hold.release().await.unwrap();
    store.wait_for_since(&sources[0], upper.previous()).await;
    assert_eq!(store.get_since(&sources[0]).await, upper.previous());
}

#[tokio::test(flavor = "multi_thread")]
async fn compact_other_collections_and_name_owner_that_never_downgrades() {
    let store = Store::start().await;
    let specs =
        ["t/held", "t/free"].map(|name| CollectionSpec::table(name).with_retention(Duration::ZERO));
    let tables = store.client.create_collections(&specs).await.unwrap();
    let lease = open_lease(&store.client, "stuck-owner").await;
    let hold = hold_history(&lease, &tables[..1]).await;

    store.wait_for_since(&tables[1], commit_key(&lease, &tables, 1).await.unwrap()).await;
    assert_eq!(Some(store.get_since(&tables[0]).await), hold.get_since(&tables[0]));
    let explanation = store.client.explain_collection(&tables[0]).await.unwrap();
    assert!(explanation.since_reason.contains("stuck-owner"), "{}", explanation.since_reason);
}

#[tokio::test(flavor = "multi_thread")]
async fn release_all_holds_when_forty_controllers_die_at_once() {
    let mut store = Store::start().await;
    let load = crate::load::Load::start(&store).await;
    let tables = store.create_wide_catalog().await;
    let (client, target) = store.connect().await;
    let mut holds = Vec::new();
    for index in 0..40 {
        holds.push(hold_history(&open_lease(&client, &format!("c{index}")).await, &tables).await);
    }
    assert_eq!(store.count_holds().await, 600_000);

    store.cut_off(&[target]);
    let silenced_at = Instant::now();
    // Listing every hold in each round would be most of the test's work.
    let sample: Vec<_> = tables.iter().step_by(25).cloned().collect();
    while !store.client.list_holds(&sample).await.unwrap().is_empty() {
        assert!(silenced_at.elapsed() < RELEASE_DEADLINE);
        load.wait_for_progress().await;
    }
    assert_eq!(store.count_holds().await, 0);
    load.finish().await;
}
