//! Exactly-once, atomicity and order of commits.

use std::cell::Cell;
use std::slice::from_ref;
use std::time::Duration;

use jovial_bench::Target;
use jovial_bench::workload::Direction;
use jovial_client::*;
use jovial_proto::data::{Attempt, DataRequest, Mutation, Outcome, StreamBatch};
use jovial_proto::{CollectionTimes, Rejection, read};

use crate::load::Load;
use crate::store::*;

#[tokio::test(flavor = "multi_thread")]
async fn ignore_packet_delayed_past_abort_fence_and_their_cleanup() {
    let store = Store::start().await;
    let tables = store.create_table_pair("t").await;
    let lease_token = store.open_raw_lease(1).await;
    let build_attempt = |sequence, watermark| Attempt { lease_token, sequence, watermark };
    let mut aborted = build_commit(build_attempt(1, 0), &tables, 1);
    if let DataRequest::Commit { parts, .. } = &mut aborted {
        parts[1].metadata_versions.push((tables[1].id(), 1));
    }
    let assert_ignored = async |request: &DataRequest| {
        let answer = store.send_attempt(request).await;
        assert!(matches!(answer, Err(Rejection::Refused(_) | Rejection::Forgotten)), "{answer:?}");
        store.assert_keys(&tables, &[]).await;
    };
    assert_ignored(&aborted).await;
    // The cause of the abort is gone, so a new attempt would commit.
    open_lease(&store.client, "other").await.set_metadata(&tables[1], 0, "m").await.unwrap();
    assert_ignored(&aborted).await;

    let mut acquires = Vec::new();
    for (sequence, table) in (2..).zip(&tables) {
        let sinces = CollectionTimes::new(vec![(table.id(), Timestamp::MIN)]);
        let mutation =
            Mutation::AcquireHolds { hold: 1, sinces, is_exact: false, name_versions: Vec::new() };
        let attempt = build_attempt(sequence, 2);
        let acquire = DataRequest::Mutate { partition: table.partition(), attempt, mutation };
        store.send_attempt(&acquire).await.unwrap();
        acquires.push(acquire);
    }
    assert_ignored(&aborted).await;

    store.client.revoke_lease(lease_token.lease).await.unwrap();
    store.wait_for_release().await;
    for request in acquires.iter().chain([&aborted, &build_commit(build_attempt(9, 0), &tables, 2)])
    {
        assert_ignored(request).await;
    }
    assert_eq!(store.count_holds().await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_once_when_acknowledgement_is_lost_and_leader_fails() {
    let mut store = Store::start().await;
    let tables = store.create_table_pair("t").await;
    for (key, written) in [(1, &tables[..]), (2, &tables[..1])] {
        let lease_token = store.open_raw_lease(key.into()).await;
        let commit = build_commit(Attempt { lease_token, sequence: 1, watermark: 0 }, written, key);
        let outcome = store.send_attempt(&commit).await.unwrap();
        assert!(matches!(outcome, Outcome::Committed(_)));

        let leader = store.find_leader(tables[0].partition(), &[]).await;
        store.cluster.nodes[leader].kill();
        assert_eq!(store.send_attempt(&commit).await, Ok(outcome));
        store.restart_node(leader);
    }
    store.assert_keys(&tables[..1], &[1, 2]).await;
    store.assert_keys(&tables[1..], &[1]).await;
}

/// The first write takes a day of the tenant's rate, so every later send is refused for load.
#[tokio::test(flavor = "multi_thread")]
async fn learn_outcome_of_unanswered_write_whose_resends_are_refused_for_load() {
    let mut store = Store::start().await;
    store.cluster.run(&["tenant", "set-quota", "t0", "--write-rate", "1"]);
    let tables = store.create_tables("t", 1, Duration::ZERO).await;
    let (client, target) = store.connect().await;
    let lease = open_lease(&client, "writer").await;
    // The first commit loses its answer, and the second its request.
    for (key, direction, expected) in
        [(1u64, Direction::Inbound, Ok(())), (2, Direction::Both, Err(ErrorKind::Overloaded))]
    {
        client.describe_collection(&tables[0]).await.unwrap();
        let mut transaction = lease.begin_transaction();
        transaction.write(&tables[0], &key.to_be_bytes(), &[0; 60_000], 1);
        store.network.cut(0, vec![target], direction);
        let heal = async {
            let has_committed = async || {
                read_keys(&store.client, &tables[0], ReadTime::Latest).await == Ok(vec![1])
            };
            wait_until("the first commit", has_committed).await;
            store.network.close_connections(target);
            store.heal();
        };
        let (result, ()) = tokio::join!(transaction.commit(), heal);
        assert_eq!(result.map(drop).map_err(|error| error.kind), expected, "key={key}");
    }
    store.assert_keys(&tables, &[1]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_cancelled_attempt_on_all_partitions_and_cancel_no_commit() {
    let store = Store::start().await;
    let tables = store.create_table_pair("t").await;
    for (key, written) in [(1, &tables[..]), (2, &tables[..1])] {
        let lease_token = store.open_raw_lease(key.into()).await;
        let build_attempt = |sequence| Attempt { lease_token, sequence, watermark: 0 };
        let cancel = async |sequence, own_sequence| {
            let (partition, attempt) = (tables[0].partition(), build_attempt(own_sequence));
            let mutation = Mutation::CancelAttempt { sequence };
            store.send_attempt(&DataRequest::Mutate { partition, attempt, mutation }).await
        };
        assert_eq!(cancel(1, 3).await, Ok(Outcome::Cancelled));
        let delayed = store.send_attempt(&build_commit(build_attempt(1), written, 0)).await;
        assert_eq!(delayed, Err(Rejection::Refused(jovial_proto::Refusal::Aborted)));

        let outcome = store.send_attempt(&build_commit(build_attempt(2), written, key)).await;
        assert!(matches!(outcome, Ok(Outcome::Committed(_))), "{outcome:?}");
        // The read waits until the decision is logged.
        read_keys(&store.client, &tables[0], ReadTime::Latest).await.unwrap();
        assert_eq!(cancel(2, 4).await, outcome);
    }
    store.assert_keys(&tables[..1], &[1, 2]).await;
    store.assert_keys(&tables[1..], &[1]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn resume_uppers_when_coordinator_dies_at_each_sync_of_a_commit() {
    let mut store = Store::start().await;
    let tables = store.create_table_pair("t").await;
    let mut committed_keys = Vec::new();
    // The votes, the decisions and the settlement are each followed by a sync.
    for sync_count in 1..=6 {
        let (key, lease_token) =
            (sync_count as u64, store.open_raw_lease(sync_count as u128).await);
        let commit = build_commit(Attempt { lease_token, sequence: 1, watermark: 0 }, &tables, key);
        let leader = store.find_leader(tables[0].partition(), &[]).await;
        store.set_fault(leader, Fault::SyncCountdown, sync_count);
        let request = jovial_proto::Request::Data(commit);
        let answer =
            store.cluster.admin().send_request(&store.cluster.addresses()[leader], request).await;
        wait_until("the crash", async || store.cluster.nodes[leader].get_exit_status().is_some())
            .await;

        // Nobody resends the attempt, so these reads succeed only after a recovery.
        let targets = tables.each_ref().map(ReadTarget::all);
        let snapshot = store.client.read(&targets, ReadTime::Latest).await.unwrap();
        let [first, second] =
            [0, 1].map(|index| snapshot.rows(index).map(decode_key).collect::<Vec<_>>());
        assert_eq!(first, second, "sync_count={sync_count}");
        committed_keys.extend(matches!(answer, Ok(Ok(_))).then_some(key));
        assert!(committed_keys.iter().all(|key| first.contains(key)), "sync_count={sync_count}");
        store.restart_node(leader);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn reread_identical_data_when_writes_are_delayed_across_leader_change() {
    let mut store = Store::start().await;
    let load = Load::start(&store).await;
    for table in &load.tables()[..3] {
        // The leader's appends and prepares wait in the proxy, and arrive after its successor's.
        let leader = store.find_leader(table.partition(), &[]).await;
        store.network.cut(0, vec![Target::Store(leader as u32)], Direction::Outbound);
        store.find_leader(table.partition(), &[leader]).await;
        load.wait_for_progress().await;
        store.heal();
        store.wait_until_ready();
    }
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_real_time_order_when_leadership_returns_and_clocks_jump() {
    let mut store = Store::start().await;
    let load = Load::start(&store).await;
    let partition = load.tables()[0].partition();
    // Leadership returns only to the preferred leader, which need not win the first election.
    let topology = store.client.get_topology().await.unwrap();
    let original = topology.get_group(partition).unwrap().preferred_leader.0 as usize - 1;
    let others = [(original + 1) % 3, (original + 2) % 3];
    store.find_leader(partition, &others).await;
    for offset_secs in [3600, -3600] {
        store.cluster.nodes[original].send_signal(jovial_cluster::Signal::SIGSTOP);
        store.set_fault_on_all(Fault::ClockOffsetSecs, offset_secs);
        store.set_fault(original, Fault::ClockOffsetSecs, -offset_secs);
        store.find_leader(partition, &[original]).await;
        load.wait_for_progress().await;
        store.cluster.nodes[original].send_signal(jovial_cluster::Signal::SIGCONT);
        store.find_leader(partition, &others).await;
        load.wait_for_progress().await;
    }
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn stay_atomic_when_table_is_dropped_between_vote_and_decision() {
    let mut store = Store::start().await;
    let lease = open_lease(&store.client, "writer").await;
    // Slow syncs keep some transaction undecided at all times.
    store.set_fault_on_all(Fault::SyncDelayMs, 10);
    for round in 0..4 {
        let tables = store.create_table_pair(&format!("round{round}-")).await;
        let (dropped, kept) = (&tables[round % 2], &tables[1 - round % 2]);
        let hold = hold_history(&lease, &tables).await;
        let write_until_dropped = async |first_key| {
            let mut commits = Vec::new();
            for key in (first_key..).step_by(8) {
                match commit_key(&lease, &tables, key).await {
                    Ok(timestamp) => commits.push((key, timestamp)),
                    Err(error) if error.kind == ErrorKind::NotFound => break,
                    Err(error) => panic!("{error}"),
                }
            }
            commits
        };
        let drop_table = async {
            tokio::time::sleep(Duration::from_millis(200)).await;
            // The other participant's votes then come from its next leader, after the drop.
            let leader = store.find_leader(kept.partition(), &[]).await;
            store.cluster.nodes[leader].send_signal(jovial_cluster::Signal::SIGSTOP);
            store.client.drop_collections(from_ref(dropped)).await.unwrap();
            store.cluster.nodes[leader].send_signal(jovial_cluster::Signal::SIGCONT);
            let spec =
                CollectionSpec::table(dropped.name()).with_retention(Duration::from_secs(600));
            store.client.create_collections(&[spec]).await.unwrap().remove(0)
        };
        let (commits, successor) =
            tokio::join!(futures::future::join_all((0..8).map(write_until_dropped)), drop_table);
        let mut commits = commits.concat();
        commits.sort_unstable();

        store
            .assert_keys(from_ref(kept), &Vec::from_iter(commits.iter().map(|(key, _)| *key)))
            .await;
        let last = store.client.describe_collection(dropped).await.unwrap().upper.previous();
        for table in &tables {
            let keys = read_keys(&store.client, table, ReadTime::At(last)).await.unwrap();
            assert_eq!(keys, Vec::from_iter(commits.iter().map(|(key, _)| *key)));
        }
        assert!(store.get_since(&successor).await > last);
        hold.release().await.unwrap();
        store.wait_until_ready();
    }
}

/// The votes of two different transactions with one id must not add up to a decision.
#[tokio::test(flavor = "multi_thread")]
async fn survive_client_that_reuses_a_sequence_number() {
    let mut store = Store::start().await;
    let tables = store.create_table_pair("t").await;
    let attempt = Attempt { lease_token: store.open_raw_lease(1).await, sequence: 1, watermark: 0 };
    store.send_attempt(&build_commit(attempt, &tables[..1], 1)).await.unwrap();
    for written in [&tables[..], &tables[..1]] {
        let answer = store.send_attempt(&build_commit(attempt, written, 2)).await;
        assert!(matches!(answer, Err(Rejection::Refused(_))), "{answer:?}");
    }
    store.assert_keys(&tables[..1], &[1]).await;
    store.assert_keys(&tables[1..], &[]).await;
    store.wait_until_ready();
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_transaction_that_reuses_a_sequence_number() {
    let store = Store::start().await;
    let tables = store.create_table_pair("t").await;
    let attempt = Attempt { lease_token: store.open_raw_lease(1).await, sequence: 1, watermark: 0 };
    store.send_attempt(&build_commit(attempt, &tables[..1], 1)).await.unwrap();
    let answer = store.send_attempt(&build_commit(attempt, &tables[..1], 2)).await;
    assert!(answer.is_err(), "the second transaction was acknowledged: {answer:?}");
}

/// Such a participant never votes, so a yes from the other would stay undecided for good.
#[tokio::test(flavor = "multi_thread")]
async fn refuse_commit_that_names_a_control_group_as_participant() {
    let store = Store::start().await;
    let tables = store.create_table_pair("t").await;
    let lease_token = store.open_raw_lease(1).await;
    let leader = &store.cluster.addresses()[store.find_leader(tables[0].partition(), &[]).await];
    for (sequence, group) in (1..).zip([GroupId::AUTHORITY, GroupId::CATALOG, GroupId(9999)]) {
        let mut commit = build_commit(Attempt { lease_token, sequence, watermark: 0 }, &tables, 1);
        if let DataRequest::Commit { parts, .. } = &mut commit {
            parts[1].partition = group;
        }
        let request = jovial_proto::Request::Data(commit);
        let answer = store.cluster.admin().send_request(leader, request).await.unwrap();
        assert!(answer.is_err(), "group={group}: {answer:?}");
        let description = store.client.describe_collection(&tables[0]).await.unwrap();
        assert_eq!(description.undecided, None, "group={group}");
    }
    store.assert_keys(&tables, &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_writers_beside_transactions_that_only_guard() {
    let store = Store::start().await;
    let lease = open_lease(&store.client, "writer").await;
    // Slow syncs keep some transaction undecided at all times.
    store.set_fault_on_all(Fault::SyncDelayMs, 10);
    for writer in ["metadata", "local", "distributed"] {
        let tables @ [guarded, other] = &store.create_table_pair(writer).await;
        let _hold = hold_history(&lease, tables).await;
        let (start, commit_count) = (store.client.get_timestamp().await.unwrap(), Cell::new(0));
        let guard_until_conflict = async |index: u64| {
            tokio::time::sleep(Duration::from_millis(index)).await;
            loop {
                let mut transaction = lease.begin_transaction();
                transaction.write(other, b"order", b"", 1);
                transaction.require_unchanged(guarded, KeyRange::single("key"), start);
                transaction.require_metadata_version(guarded, 0);
                match transaction.commit().await {
                    Ok(_) => commit_count.set(commit_count.get() + 1),
                    // Without spare CPU, the client refuses commits that would queue for too long.
                    Err(error) if error.kind == ErrorKind::Overloaded => {
                        tokio::time::sleep(Duration::from_millis(10)).await;
                    }
                    Err(error) => break assert_eq!(error.kind, ErrorKind::Conflict, "{error}"),
                }
            }
        };
        let write = async {
            wait_until("the load", async || commit_count.get() > 64).await;
            if writer == "metadata" {
                return lease.set_metadata(guarded, 0, "new").await.map(drop).unwrap();
            }
            let mut transaction = lease.begin_transaction();
            transaction.write(guarded, b"key", b"", 1);
            let read = if writer == "local" { guarded } else { other };
            transaction.require_unchanged(read, KeyRange::single("unwritten"), start);
            transaction.commit().await.unwrap();
        };
        tokio::join!(futures::future::join_all((0..64).map(guard_until_conflict)), write);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_freshest_read_of_dropped_table_on_deposed_leader() {
    let mut store = Store::start().await;
    let tables = store.create_tables("t", 1, Duration::from_secs(600)).await;
    let partition = tables[0].partition();
    let leader = store.find_leader(partition, &[]).await;
    store.cluster.nodes[leader].send_signal(jovial_cluster::Signal::SIGSTOP);
    store.cut_off(&[Target::Store(leader as u32)]);
    store.client.drop_collections(&tables).await.unwrap();
    store.cluster.nodes[leader].send_signal(jovial_cluster::Signal::SIGCONT);

    let targets = vec![read::ReadTarget { collection: tables[0].id(), ..Default::default() }];
    let query = read::Query { targets, ..Default::default() };
    let read = read::ReadRequest::new(partition, ReadTime::Freshest, query);
    for max_staleness in [None, Some(Duration::MAX)] {
        let read = read::ReadRequest { max_staleness, ..read.clone() };
        let request = jovial_proto::Request::Data(DataRequest::Read(read));
        let answer =
            store.cluster.admin().send_request(&store.cluster.addresses()[leader], request).await;
        assert!(!matches!(answer, Ok(Ok(_))), "{answer:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_ordinary_table_as_stream_table_over_storage_quota() {
    let store = Store::start().await;
    let tables = store.create_tables("t", 1, Duration::ZERO).await;
    let lease = open_lease(&store.client, "writer").await;
    commit_key(&lease, &tables, 0).await.unwrap();
    store.cluster.run(&["tenant", "set-quota", "t0", "--storage", "1"]);
    let lease = lease.with_timeout(Duration::from_secs(4));
    let is_refused = async || {
        commit_key(&lease, &tables, 0).await.is_err_and(|it| it.message.contains("storage quota"))
    };
    wait_until("the quota to be enforced", is_refused).await;

    let attempt = Attempt { lease_token: store.open_raw_lease(1).await, sequence: 1, watermark: 0 };
    let mut commit = build_commit(attempt, &tables, 1);
    if let DataRequest::Commit { parts, .. } = &mut commit {
        let epoch = (tables[0].id(), 0);
        parts[0].metadata_versions.push(epoch);
        parts[0].batch = Some(Box::new(StreamBatch {
            timestamp_count: 1,
            write_offsets: vec![0],
            epoch: Some(epoch),
            ..StreamBatch::default()
        }));
    }
    let answer = store.send_attempt(&commit).await;
    assert!(answer.is_err(), "the row was inserted over the storage quota: {answer:?}");
}
