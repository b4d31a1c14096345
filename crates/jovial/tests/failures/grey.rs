//! Failures in which a node stays up.

use std::time::Duration;

use jovial_bench::workload::{Direction, Role};
use jovial_bench::{Network, Slot, Target};
use jovial_client::{AddressMap, CollectionSpec, FrontierOptions, GroupId, Timestamp};
use jovial_proto::data::{Append, Attempt, DataRequest, Mutation, Outcome};
use jovial_types::{Row, Rows};

use crate::common::run_command;
use crate::load::Load;
use crate::store::*;

#[tokio::test(flavor = "multi_thread")]
async fn make_progress_through_one_way_partitions() {
    let mut store = Store::start().await;
    let load = Load::start(&store).await;
    for direction in [Direction::Inbound, Direction::Outbound] {
        let leader = store.find_leader(GroupId::AUTHORITY, &[]).await;
        store.network.cut(0, vec![Target::Store(leader as u32)], direction);
        store.find_leader(GroupId::AUTHORITY, &[leader]).await;
        load.wait_for_progress().await;
        store.heal();
        store.wait_until_ready();
    }
    load.finish().await;
}

/// The node still answers the client's pings, and sends it frames that do not advance.
#[tokio::test(flavor = "multi_thread")]
async fn leave_each_gateway_that_is_cut_off_from_its_peers() {
    let mut store = Store::start().await;
    let tables = store.create_table_pair("t").await;
    let lease = open_lease(&store.client, "writer").await;
    let watch = store.client.watch_frontiers(&tables, FrontierOptions::default());
    for index in 0..3 {
        store.cut_off(&[Target::Store(index)]);
        let timestamp = commit_key(&lease, &tables, index.into()).await.unwrap();
        for table in &tables {
            watch.wait_for_upper(table, timestamp).await.unwrap();
        }
        store.heal();
        store.wait_until_ready();
    }
    store.assert_keys(&tables, &[0, 1, 2]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn make_progress_with_node_that_runs_a_tenth_of_the_time() {
    use jovial_cluster::Signal;

    let mut store = Store::start().await;
    let load = Load::start(&store).await;
    let leader = store.find_leader(GroupId::AUTHORITY, &[]).await;
    store.set_fault(leader, Fault::SyncDelayMs, 100);
    let node = &mut store.cluster.nodes[leader];
    let throttle_node = async {
        for (signal, duration_ms) in [(Signal::SIGSTOP, 450), (Signal::SIGCONT, 50)].iter().cycle()
        {
            node.send_signal(*signal);
            tokio::time::sleep(Duration::from_millis(*duration_ms)).await;
        }
    };
    tokio::select! {
        () = throttle_node => {}
        () = load.wait_for_progress() => {}
    }
    node.send_signal(Signal::SIGCONT);
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_future_time_of_replaced_source_to_reader_with_fast_clock() {
    let store = Store::start().await;
    let (client, specs) = (&store.client, [CollectionSpec::source("a/source")]);
    client.drop_collections(&client.create_collections(&specs).await.unwrap()).await.unwrap();
    let source = client.create_collections(&specs).await.unwrap().remove(0);
    let writer = open_lease(client, "writer").await.open_writer(&source).await.unwrap();
    writer.compare_and_append(Timestamp::MIN, Timestamp::MAX, Vec::new()).await.unwrap();
    let timestamp = client.get_timestamp().await.unwrap() + Duration::from_secs(1800);

    let directory = store.cluster.directory();
    let (fault_path, clock_offset_secs) = (directory.join("reader.faults"), 3600_i64);
    std::fs::write(&fault_path, clock_offset_secs.to_ne_bytes()).unwrap();
    let mut command =
        store.cluster.create_command(&["read", "a/source", "--at", &timestamp.0.to_string()]);
    command.env("LD_PRELOAD", directory.join("shim.so")).env("FAULT_FILE", fault_path);
    run_command(command, "").expect_error("compacted");
}

#[tokio::test(flavor = "multi_thread")]
async fn ignore_one_clock_stepped_by_an_hour() {
    let store = Store::start().await;
    let load = Load::start(&store).await;
    let start = store.client.get_timestamp().await.unwrap();
    let leader = store.find_leader(GroupId::AUTHORITY, &[]).await;
    for offset_secs in [3600, -3600, 0] {
        store.set_fault(leader, Fault::ClockOffsetSecs, offset_secs);
        tokio::time::sleep(Duration::from_secs(1)).await;
        load.wait_for_progress().await;
    }
    let elapsed = store.client.get_timestamp().await.unwrap().duration_since(start);
    assert!(elapsed.as_secs() < 1800, "the timeline followed one clock: elapsed={elapsed:?}");
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_leases_and_release_on_time_when_all_clocks_step_by_an_hour() {
    let mut store = Store::start().await;
    let load = Load::start(&store).await;
    let (client, target) = store.connect().await;
    let _hold = hold_history(&open_lease(&client, "silent").await, load.tables()).await;
    let start = store.client.get_timestamp().await.unwrap();
    store.cut_off(&[target]);
    let silenced_at = std::time::Instant::now();

    store.set_fault_on_all(Fault::ClockOffsetSecs, 3600);
    let get_elapsed = async || store.client.get_timestamp().await.unwrap().duration_since(start);
    wait_until("the timeline's jump", async || get_elapsed().await.as_secs() >= 3600).await;
    load.wait_for_progress().await;
    assert!(store.count_holds().await > 0, "the jump released a hold early");
    store.set_fault_on_all(Fault::ClockOffsetSecs, -3600);
    store.wait_for_release().await;
    assert!(silenced_at.elapsed() < RELEASE_DEADLINE);
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_leases_and_progress_while_no_client_reaches_leader() {
    let mut store = Store::start().await;
    let mut client_network = Network::default();
    let (source, direct) =
        (Target::Client(Slot { role: Role::Session, index: 0 }), AddressMap::default());
    let links =
        client_network.open_links(source, store.cluster.addresses(), &direct).await.unwrap();
    store.client = connect_client(store.cluster.addresses(), links.clone()).await;
    let load = Load::start(&store).await;
    let short_lease = open_short_lease(&store.client).await;
    // It sends no request, so only its subscription can find the fault.
    let watcher = connect_client(store.cluster.addresses(), links).await;
    let watch = watcher.watch_frontiers(load.tables(), FrontierOptions::default());

    for group in [GroupId::AUTHORITY, load.tables()[0].partition()] {
        let leader = store.find_leader(group, &[]).await;
        client_network.cut(0, vec![Target::Store(leader as u32)], Direction::Both);
        tokio::time::sleep(Duration::from_secs(5)).await;
        load.wait_for_progress().await;
        let timestamp =
            commit_key(&short_lease, &store.create_table_pair(&format!("g{group}")).await, 1)
                .await
                .unwrap();
        for table in load.tables() {
            watch.wait_for_upper(table, timestamp).await.unwrap();
        }
        client_network.heal(0);
    }
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn read_latest_while_every_entry_takes_over_half_a_second() {
    let store = Store::start().await;
    let tables = store.create_table_pair("slow").await;
    commit_key(&open_lease(&store.client, "writer").await, &tables, 1).await.unwrap();
    store.set_fault_on_all(Fault::SyncDelayMs, 280);
    for _ in 0..2 {
        store.assert_keys(&tables[..1], &[1]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn read_latest_after_failover_while_every_sync_takes_600_ms() {
    let store = Store::start().await;
    let tables = store.create_table_pair("slow").await;
    commit_key(&open_lease(&store.client, "writer").await, &tables, 1).await.unwrap();
    let leader = store.find_leader(tables[0].partition(), &[]).await;
    store.set_fault_on_all(Fault::SyncDelayMs, 600);
    store.cut_off(&[Target::Store(leader as u32)]);
    store.assert_keys(&tables[..1], &[1]).await;
}

/// Returns the highest number of copies of `key` in the segments of one node's log.
fn count_logged_copies(store: &Store, key: u64) -> usize {
    let count_copies = |index| {
        let files = store.cluster.get_data_directory(index).join("log").read_dir().unwrap();
        let paths = files.map(|file| file.unwrap().path());
        // The watermark's file repeats the newest record.
        let segments = paths.filter(|path| !path.ends_with("watermark"));
        segments
            .filter_map(|path| std::fs::read(path).ok())
            .map(|it| it.windows(8).filter(|it| *it == key.to_be_bytes()).count())
            .sum::<usize>()
    };
    (0..3).map(count_copies).max().unwrap()
}

/// See journal/bugs/resends-saturate-links.md.
#[tokio::test(flavor = "multi_thread")]
async fn log_rows_of_resent_append_once() {
    const KEY: u64 = 0x5c1e_97a4_3bd8_f260;
    let store = Store::start().await;
    let specs = [CollectionSpec::source("t/source")];
    let source = store.client.create_collections(&specs).await.unwrap().remove(0);
    let lease_token = store.open_raw_lease(1).await;
    let send_mutation = async |sequence, mutation| {
        let attempt = Attempt { lease_token, sequence, watermark: 0 };
        let request = DataRequest::Mutate { partition: source.partition(), attempt, mutation };
        let mut outcome = None;
        wait_until("an outcome", async || {
            outcome = store.send_attempt(&request).await.ok();
            outcome.is_some()
        })
        .await;
        outcome.unwrap()
    };
    let outcome = send_mutation(1, Mutation::OpenWriters(vec![(source.id(), None)])).await;
    let Outcome::Writers(writers) = outcome else { panic!("expected writers: {outcome:?}") };
    let (generation, upper) = writers[0];
    let rows = Rows::from_iter([Row { key: &KEY.to_be_bytes(), value: b"", diff: 1 }]);
    let append = Mutation::Append(Append {
        collection: source.id(),
        generation,
        expected_upper: upper,
        new_upper: upper.next(),
        updates: vec![(upper, rows)],
        ..Append::default()
    });
    for _ in 0..2 {
        assert_eq!(send_mutation(2, append.clone()).await, Outcome::Done);
    }
    assert!(count_logged_copies(&store, KEY) <= 1, "the append was logged more than once");
}

#[tokio::test(flavor = "multi_thread")]
async fn log_concurrent_sends_of_one_attempt_once() {
    const KEY: u64 = 0x8f3a_61c7_d2b9_4e05;
    let store = Store::start().await;
    let tables = store.create_table_pair("t").await;
    commit_key(&open_lease(&store.client, "writer").await, &tables, 1).await.unwrap();
    let attempt = Attempt { lease_token: store.open_raw_lease(1).await, sequence: 1, watermark: 0 };
    let request = build_commit(attempt, &tables[..1], KEY);
    store.set_fault_on_all(Fault::SyncDelayMs, 100);
    let send_until_committed =
        |_| wait_until("a commit", async || store.send_attempt(&request).await.is_ok());
    futures::future::join_all((0..4).map(send_until_committed)).await;
    assert_eq!(count_logged_copies(&store, KEY), 1, "the attempt was not logged exactly once");
}
