//! Listens, frontier subscriptions and reconnections.

use std::slice::from_ref;
use std::time::Duration;

use futures::future::join_all;
use jovial_bench::Target;
use jovial_client::*;
use tokio::time::sleep;

use crate::load::Load;
use crate::store::*;

#[tokio::test(flavor = "multi_thread")]
async fn give_complete_stream_or_refuse_listener_around_compaction_point() {
    let store = Store::start().await;
    let [table, _] = store.create_table_pair("t").await;
    let lease = open_lease(&store.client, "listener").await;
    let hold = hold_history(&lease, from_ref(&table)).await;
    let mut updates = Vec::new();
    for (key, diff) in [(1u64, 1), (1, -1), (2, 1), (2, -1)] {
        let mut transaction = lease.begin_transaction();
        transaction.write(&table, &key.to_be_bytes(), b"", diff);
        updates.push((transaction.commit().await.unwrap(), key, diff));
    }
    // The since falls exactly on a retraction.
    let since = updates[1].0;
    hold.downgrade_all(since);
    store.wait_for_since(&table, since).await;

    let listen_after = async |after| {
        let mut listen =
            lease.listen(&[ReadTarget::all(&table)], ListenStart::After(after)).await?;
        let mut received = Vec::new();
        loop {
            let batch = listen.next_batch().await?;
            for chunk in &batch.updates {
                received.extend(
                    chunk.rows.iter().map(|row| (chunk.timestamp, decode_key(row), row.diff)),
                );
            }
            if batch.upper > updates[3].0 {
                return Ok::<_, Error>(received);
            }
        }
    };
    assert_eq!(listen_after(since.previous()).await.unwrap_err().kind, ErrorKind::Compacted);
    assert_eq!(listen_after(since).await.unwrap(), updates[2..]);
    assert_eq!(listen_after(updates[2].0).await.unwrap(), updates[3..]);
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_frontiers_rising_when_subscriber_reaches_only_stalest_node() {
    let mut store = Store::start().await;
    let (subscriber, target) = store.connect().await;
    let load = Load::start_with_subscriber(&store, subscriber).await;
    for index in 0..3 {
        store.cut_off(&[Target::Store(index)]);
        load.wait_for_progress().await;
        store.cut_off(&[Target::Store(index), target]);
        store.network.close_connections(target);
        sleep(Duration::from_secs(1)).await;
        load.wait_for_commits().await;
        store.heal();
        store.wait_until_ready();
    }
    load.finish().await;
}

/// Returns the open descriptors and the resident bytes of all nodes.
fn measure_resources(store: &Store) -> (usize, u64) {
    let statuses = (0..3).map(|index| store.cluster.get_node_status(index).unwrap());
    statuses.fold((0, 0), |(descriptor_count, rss_bytes), status| {
        let descriptors = std::fs::read_dir(format!("/proc/{}/fd", status.pid)).unwrap();
        (descriptor_count + descriptors.count(), rss_bytes + status.rss_bytes)
    })
}

async fn wait_until_current(store: &Store, watch: &FrontierWatch, tables: &[Collection]) {
    let timestamp = store.client.get_timestamp().await.unwrap();
    let is_current = || tables.iter().all(|table| watch.get_upper(table) > timestamp);
    wait_until("current frontiers", async || is_current()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_resources_flat_while_subscriptions_reconnect_a_hundred_times() {
    let mut store = Store::start().await;
    let tables = store.create_wide_catalog().await;
    // Ten subscribers reconnect 10 times to warm up, and then 10 times more.
    let mut subscribers = Vec::new();
    for _ in 0..10 {
        let (client, target) = store.connect().await;
        subscribers.push((client.watch_frontiers(&tables, FrontierOptions::default()), target));
    }
    let mut samples = Vec::new();
    for _ in 0..2 {
        for _ in 0..10 {
            subscribers.iter().for_each(|(_, target)| store.network.close_connections(*target));
            join_all(
                subscribers.iter().map(|(watch, _)| wait_until_current(&store, watch, &tables)),
            )
            .await;
        }
        samples.push(measure_resources(&store));
    }
    // A leak would be 300 descriptors, or 1.5 million subscriptions.
    assert!(samples[1].0 < samples[0].0 + 100, "{samples:?}");
    assert!(samples[1].1 < samples[0].1 + samples[0].1 / 4, "{samples:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn catch_up_when_every_client_reconnects_at_once_under_load() {
    let mut store = Store::start().await;
    let load = Load::start(&store).await;
    let (mut clients, mut targets) = (Vec::new(), Vec::new());
    for index in 0..20 {
        let (client, target) = store.connect().await;
        let hold =
            hold_history(&open_lease(&client, &format!("c{index}")).await, load.tables()).await;
        clients.push((hold, client.watch_frontiers(load.tables(), FrontierOptions::default())));
        targets.push(target);
    }
    store.cut_off(&targets);
    targets.iter().for_each(|target| store.network.close_connections(*target));
    sleep(Duration::from_secs(3)).await;
    store.heal();

    for (hold, watch) in &clients {
        wait_until_current(&store, watch, load.tables()).await;
        hold.downgrade_each(|table| watch.get_upper(table).previous());
        hold.flush().await.unwrap();
    }
    load.finish().await;
}
