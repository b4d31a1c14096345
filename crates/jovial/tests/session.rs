//! What a session releases over time, and the race between a commit and a query for its outcome.
//! `clients/python/tests` covers the calls themselves.

use std::path::Path;
use std::time::Duration;

use futures::StreamExt;
use jovial_api as api;
use jovial_client::{Collection, CollectionSpec, HoldMode, ReadTarget, ReadTime, Timestamp};
use jovial_cluster::Signal;
use jovial_services_bench::{Fleet, SessionStub};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tonic::Streaming;
use tonic::transport::Endpoint;

const TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

async fn start_store() -> (Fleet, Collection) {
    let fleet = Fleet::start(Path::new(env!("CARGO_BIN_EXE_jovial")), 1).await.unwrap();
    let tables = fleet.client.create_collections(&[CollectionSpec::table("t/table")]).await;
    (fleet, tables.unwrap().remove(0))
}

fn create_commit(key: &str, value_bytes: usize) -> api::CommitRequest {
    let (table, value) = ("t/table".into(), vec![0; value_bytes].into());
    let writes =
        vec![api::Write { table, key: key.to_owned().into(), value, ..Default::default() }];
    api::CommitRequest { writes, idempotency_key: format!("t/{key}"), ..Default::default() }
}

async fn read_key_ages(fleet: &Fleet) -> Option<Vec<u8>> {
    let table = fleet.client.resolve_collection("system/idempotency").await.ok()?;
    let snapshot = fleet.client.read(&[ReadTarget::all(&table)], ReadTime::Latest).await.unwrap();
    snapshot.rows(0).next().map(|row| row.value.to_vec())
}

#[tokio::test]
async fn agree_on_outcome_when_commits_and_query_race() {
    let (mut fleet, table) = start_store().await;
    let (_, mut first) = fleet.spawn_session(&[]).await.unwrap();
    let (_, mut second) = fleet.spawn_session(&[]).await.unwrap();
    let mut querier = first.clone();
    for index in 0..100 {
        let mut request = create_commit(&index.to_string(), 1);
        // Half of the queries abort the attempt instead of the key.
        request.attempt_id = (index % 8 < 4).then(|| "attempt".into());
        let query = api::GetOutcomeRequest {
            idempotency_key: request.idempotency_key.clone(),
            attempt_id: request.attempt_id.clone(),
        };
        let (first_result, second_result, outcome) =
            tokio::join!(first.commit(request.clone()), second.commit(request), async {
                sleep(Duration::from_millis(index % 4)).await;
                querier.get_outcome(query).await.unwrap().into_inner()
            });
        let responses = [first_result, second_result].into_iter().flatten();
        let responses: Vec<_> = responses.map(|response| response.into_inner()).collect();
        assert!(responses.iter().all(|response| response.timestamp == outcome.timestamp));
        let original_count = responses.iter().filter(|response| !response.is_duplicate).count();
        let targets = [ReadTarget::key(&table, index.to_string().as_bytes())];
        let snapshot = fleet.client.read(&targets, ReadTime::Latest).await.unwrap();
        let row_count: i64 = snapshot.rows(0).map(|row| row.diff).sum();
        let expected = usize::from(outcome.is_committed);
        assert_eq!((original_count, row_count as usize), (expected, expected), "index={index}");
    }
}

#[tokio::test]
async fn expire_idempotency_key_after_retention() {
    let (mut fleet, _) = start_store().await;
    let (_, mut session) = fleet.spawn_session(&["--idempotency-retention", "2s"]).await.unwrap();
    let started_at = fleet.client.get_timestamp().await.unwrap();
    let mut commit = async || session.commit(create_commit("key", 1)).await.unwrap().into_inner();
    assert!(!commit().await.is_duplicate);
    let reuse_key = async {
        loop {
            match commit().await {
                response if response.is_duplicate => sleep(POLL_INTERVAL).await,
                response => return response.timestamp,
            }
        }
    };
    let reused_at = timeout(TIMEOUT, reuse_key).await.unwrap();
    assert!(reused_at >= (started_at + Duration::from_secs(2)).0);
}

#[tokio::test]
async fn keep_restored_key_for_retention_although_cutoff_is_above_its_commit() {
    let (mut fleet, _) = start_store().await;
    let committed_at = fleet.client.get_timestamp().await.unwrap();
    let specs = [CollectionSpec::table("restored/_idempotency")];
    let restored_tables = fleet.client.create_hidden_collections(&specs).await.unwrap();
    let record = serde_json::json!({"v1": {
        "is_committed": true, "read_timestamp": committed_at, "written_at": committed_at,
        "committed_at": committed_at,
    }});
    let mut transaction = fleet.lease.begin_transaction();
    transaction.write(&restored_tables[0], b"key", record.to_string().as_bytes(), 1);
    transaction.commit().await.unwrap();
    // The expiry of a later key shows that the cutoff is above `committed_at`.
    let (_, mut session) = fleet.spawn_session(&["--idempotency-retention", "2s"]).await.unwrap();
    session.commit(create_commit("key", 1)).await.unwrap();
    poll_until(async || read_key_records(&fleet).await.is_empty()).await;

    let restored_at = fleet.client.get_timestamp().await.unwrap();
    fleet.client.publish_collections(&restored_tables).await.unwrap();
    let targets = [ReadTarget::all(&restored_tables[0])];
    poll_until(async || {
        fleet.client.read(&targets, ReadTime::Latest).await.unwrap().rows(0).next().is_none()
    })
    .await;
    let key_age = fleet.client.get_timestamp().await.unwrap().duration_since(restored_at);
    assert!(key_age >= Duration::from_secs(2), "key_age={key_age:?}");
}

#[tokio::test]
async fn expire_idempotency_key_although_no_session_outlasts_retention() {
    let (mut fleet, _) = start_store().await;
    let (retention, mut first_commit_at) = (Duration::from_secs(4), None);
    let reuse_key = async {
        loop {
            let arguments = ["--idempotency-retention", "4s"];
            let (index, mut session) = fleet.spawn_session(&arguments).await.unwrap();
            let response = session.commit(create_commit("key", 1)).await.unwrap().into_inner();
            let first_timestamp = *first_commit_at.get_or_insert(response.timestamp);
            assert!(response.timestamp >= first_timestamp);
            if !response.is_duplicate && response.timestamp > first_timestamp {
                return Duration::from_micros(response.timestamp - first_timestamp);
            }
            drop(session);
            // The session is elected once the lease of its predecessor has ended.
            let previous_ages = read_key_ages(&fleet).await;
            while read_key_ages(&fleet).await == previous_ages {
                sleep(POLL_INTERVAL).await;
            }
            sleep(retention * 2 / 3).await;
            fleet.cluster.services[index].kill();
        }
    };
    assert!(timeout(TIMEOUT, reuse_key).await.unwrap() >= retention);
}

#[tokio::test]
async fn leave_no_source_without_view_after_cancelled_calls() {
    let (mut fleet, _) = start_store().await;
    let (_, mut session) = fleet.spawn_session(&[]).await.unwrap();
    for index in 0..100 {
        let request = api::CreateViewRequest {
            name: format!("t/view{index}"),
            cluster: "c1".into(),
            op: "count".into(),
            inputs: vec!["t/table".into()],
            ..Default::default()
        };
        let _ = timeout(Duration::from_millis(index / 2), session.create_view(request)).await;
    }
    let wait = async {
        loop {
            let views = session.list_views(api::ListViewsRequest::default()).await.unwrap();
            let view_count = views.into_inner().views.len();
            let source_count = fleet.client.list_collections(Some("t")).await.unwrap().len() - 1;
            if view_count > 0 && view_count == source_count {
                return;
            }
            sleep(POLL_INTERVAL).await;
        }
    };
    timeout(TIMEOUT, wait).await.unwrap();
}

/// Opens `count` listens on `t/table`, each on a connection of its own with a small window.
async fn open_listens(
    fleet: &Fleet,
    index: usize,
    count: usize,
) -> Vec<Streaming<api::ListenResponse>> {
    let address = fleet.cluster.services[index].spec.address.clone().unwrap();
    let endpoint = Endpoint::from_shared(format!("http://{address}")).unwrap();
    let endpoint = endpoint.initial_stream_window_size(64 << 10);
    let targets = vec![api::Target { collection: "t/table".into(), ..Default::default() }];
    let request = api::ListenRequest { targets, ..Default::default() };
    let mut listens = Vec::new();
    for _ in 0..count {
        let mut session = api::session_client::SessionClient::new(endpoint.connect_lazy());
        listens.push(session.listen(request.clone()).await.unwrap().into_inner());
    }
    listens
}

/// Returns the keys of each listen through its first upper that follows an update.
async fn receive_keys(listens: &mut [Streaming<api::ListenResponse>]) -> Vec<Vec<Vec<u8>>> {
    let reads = listens.iter_mut().map(async |listen| {
        let mut keys = Vec::new();
        loop {
            let message = listen.message().await.unwrap().unwrap();
            keys.extend(message.updates.iter().map(|update| update.key.to_vec()));
            if message.upper.is_some() && !keys.is_empty() {
                return keys;
            }
        }
    });
    timeout(TIMEOUT, futures::future::join_all(reads)).await.unwrap()
}

/// Commits `row_count` rows in one transaction, and returns their keys.
async fn commit_rows(
    fleet: &Fleet,
    table: &Collection,
    row_count: u8,
    value_bytes: usize,
) -> Vec<Vec<u8>> {
    let keys: Vec<_> = (0..row_count).map(|index| vec![index]).collect();
    let mut transaction = fleet.lease.begin_transaction();
    keys.iter().for_each(|key| transaction.write(table, key, &vec![0; value_bytes], 1));
    transaction.commit().await.unwrap();
    keys
}

#[tokio::test]
async fn complete_snapshots_and_large_transactions_of_listens_above_capacity() {
    let (mut fleet, table) = start_store().await;
    let (index, mut session) = fleet.spawn_session(&[]).await.unwrap();
    let snapshot_keys = commit_rows(&fleet, &table, 20, 100_000).await;
    let mut listens = open_listens(&fleet, index, 120).await;
    sleep(Duration::from_secs(2)).await;
    // Small calls and batches do not wait for the unread listens.
    let target = api::Target {
        collection: "t/table".into(),
        key: Some("none".into()),
        ..Default::default()
    };
    let request = api::ListenRequest { targets: vec![target], ..Default::default() };
    let mut small = session.listen(request).await.unwrap().into_inner();
    assert!(small.message().await.unwrap().unwrap().upper.is_some());
    assert!(receive_keys(&mut listens).await.iter().all(|keys| *keys == snapshot_keys));

    let transaction_keys = commit_rows(&fleet, &table, 21, 100_001).await;
    sleep(Duration::from_secs(2)).await;
    assert!(receive_keys(&mut listens).await.iter().all(|keys| *keys == transaction_keys));
}

#[tokio::test]
async fn release_holds_of_silent_callers() {
    let (mut fleet, table) = start_store().await;
    let (_, mut session) = fleet.spawn_session(&[]).await.unwrap();
    for index in 0..40 {
        session.commit(create_commit(&index.to_string(), 500_000)).await.unwrap();
    }
    let acquire =
        api::AcquireHoldRequest { collections: vec!["t/table".into()], ..Default::default() };
    let renewed = session.acquire_hold(acquire.clone()).await.unwrap().into_inner();
    let abandoned = session.acquire_hold(acquire).await.unwrap().into_inner();
    // Its own connection, because an unread stream fills the connection's flow-control window.
    let (_, mut reader) = fleet.spawn_session(&[]).await.unwrap();
    let targets = vec![api::Target { collection: "t/table".into(), ..Default::default() }];
    let mut unread = reader.read(api::ReadRequest { targets, ..Default::default() }).await.unwrap();

    let count_holds =
        async || fleet.client.list_holds(std::slice::from_ref(&table)).await.unwrap().len();
    let wait = async {
        while count_holds().await < 3 {
            sleep(POLL_INTERVAL).await;
        }
        while count_holds().await > 1 {
            session.renew_hold(api::RenewHoldRequest { hold: renewed.hold }).await.unwrap();
            sleep(POLL_INTERVAL).await;
        }
    };
    timeout(TIMEOUT, wait).await.unwrap();
    assert!(session.renew_hold(api::RenewHoldRequest { hold: abandoned.hold }).await.is_err());
    assert!(fleet.client.describe_collection(&table).await.unwrap().since.0 <= renewed.timestamp);
    let status = loop {
        match unread.get_mut().message().await {
            Ok(page) => assert!(page.is_some(), "an interrupted read ended with OK"),
            Err(status) => break status,
        }
    };
    assert!(status.message().contains("not read for 20s"), "{status}");
}

#[tokio::test]
async fn end_reservations_of_killed_session() {
    let (mut fleet, table) = start_store().await;
    let (index, session) = fleet.spawn_session(&[]).await.unwrap();
    let targets = vec![api::Target { collection: "t/table".into(), ..Default::default() }];
    let request = api::ReadRequest { targets, reserve: true, ..Default::default() };
    // Their timeouts of 250 ms add up to more than `TIMEOUT`.
    let mut reads = JoinSet::new();
    for (mut session, request) in vec![(session, request); 800] {
        reads.spawn(async move { session.read(request).await.is_ok() });
    }
    for _ in 0..4 {
        assert!(reads.join_next().await.unwrap().unwrap());
    }
    fleet.cluster.services[index].kill();
    let (lease, targets) = (fleet.lease.with_timeout(2 * TIMEOUT), [ReadTarget::all(&table)]);
    timeout(TIMEOUT, lease.reserve(&targets)).await.unwrap().unwrap();
}

#[tokio::test]
async fn bound_wait_for_queued_turns_of_paused_caller() {
    let (mut fleet, _) = start_store().await;
    let (_, mut session) = fleet.spawn_session(&[]).await.unwrap();
    let targets = vec![api::Target { collection: "t/table".into(), ..Default::default() }];
    let request = api::ReadRequest { targets, reserve: true, ..Default::default() };
    // None of them commits, and their timeouts of 250 ms add up to more than `TIMEOUT`.
    let mut reads = JoinSet::new();
    for (mut session, request) in vec![(session.clone(), request.clone()); 800] {
        reads.spawn(async move { session.read(request).await.is_ok() });
    }
    let read_all = async {
        session.read(request).await.unwrap();
        reads.join_all().await
    };
    assert!(!timeout(TIMEOUT, read_all).await.unwrap().contains(&false));
}

#[tokio::test]
async fn raise_retention_of_key_table_with_that_of_keys() {
    let (mut fleet, _) = start_store().await;
    let spec = CollectionSpec::table("t/_idempotency").with_retention(Duration::from_secs(1));
    let table = fleet.client.create_collections(&[spec]).await.unwrap().remove(0);
    fleet.spawn_session(&["--idempotency-retention", "1h"]).await.unwrap();
    let wait = async {
        while fleet.client.describe_collection(&table).await.unwrap().retention.as_secs() != 7200 {
            sleep(POLL_INTERVAL).await;
        }
    };
    timeout(TIMEOUT, wait).await.unwrap();
}

#[tokio::test]
async fn end_listen_of_session_that_cannot_reach_store() {
    let (mut fleet, _) = start_store().await;
    let (_, mut session) = fleet.spawn_session(&[]).await.unwrap();
    let targets = vec![api::Target { collection: "t/table".into(), ..Default::default() }];
    let request = api::ListenRequest { targets, ..Default::default() };
    let mut listen = session.listen(request).await.unwrap().into_inner();
    assert!(listen.message().await.unwrap().unwrap().upper.is_some());
    // Its sockets stay open and silent, as behind a partition.
    fleet.cluster.nodes[0].send_signal(Signal::SIGSTOP);
    let wait_for_error = async {
        loop {
            match listen.message().await {
                Ok(message) => assert!(message.is_some(), "the listen ended with OK"),
                Err(status) => return status,
            }
        }
    };
    let status = timeout(TIMEOUT, wait_for_error).await.unwrap();
    assert_eq!(status.metadata().get("jovial-error-kind").unwrap(), "unavailable", "{status}");
}

#[tokio::test]
async fn serve_with_more_connections_than_descriptors() {
    const DESCRIPTOR_LIMIT: usize = 128;
    let (mut fleet, _) = start_store().await;
    let (index, _) = fleet.spawn_session(&[]).await.unwrap();
    let process = &mut fleet.cluster.services[index];
    let script = format!("ulimit -n {DESCRIPTOR_LIMIT} && exec \"$@\"");
    process.kill();
    process.spec.argv.splice(..0, ["sh", "-c", &script, "sh"].map(String::from));
    process.restart().unwrap();
    let address = process.spec.address.clone().unwrap();
    let mut session = jovial_services_bench::connect_session(&address).unwrap();
    let connect = async {
        while session.commit(create_commit("first", 1)).await.is_err() {
            sleep(POLL_INTERVAL).await;
        }
    };
    timeout(TIMEOUT, connect).await.unwrap();
    let connect = |_| std::net::TcpStream::connect(&address).unwrap();
    let _sockets: Vec<_> = (0..DESCRIPTOR_LIMIT + 10).map(connect).collect();
    session.commit(create_commit("second", 1)).await.unwrap();
    let mut later_session = jovial_services_bench::connect_session(&address).unwrap();
    timeout(TIMEOUT, later_session.commit(create_commit("third", 1))).await.unwrap().unwrap();
    let log = std::fs::read_to_string(&process.spec.log).unwrap();
    assert!(!log.contains("Too many open files"), "{log}");
}

#[tokio::test]
async fn count_listen_by_its_partitions() {
    let mut fleet = Fleet::start(Path::new(env!("CARGO_BIN_EXE_jovial")), 3).await.unwrap();
    let specs: Vec<_> = (0..24).map(|index| CollectionSpec::table(format!("t{index}/t"))).collect();
    let tables = fleet.client.create_collections(&specs).await.unwrap();
    let partitions: std::collections::BTreeSet<_> =
        tables.iter().map(Collection::partition).collect();
    assert!(partitions.len() > 3, "{partitions:?}");
    let (_, mut session) = fleet.spawn_session(&[]).await.unwrap();
    let targets =
        specs.into_iter().map(|spec| api::Target { collection: spec.name, ..Default::default() });
    let request = api::ListenRequest { targets: targets.collect(), ..Default::default() };
    let mut listens = JoinSet::new();
    for _ in 0..1024 / partitions.len().div_ceil(3) {
        let mut listen = session.listen(request.clone()).await.unwrap().into_inner();
        // The client's HTTP/2 library closes a connection that has many unread frames.
        listens.spawn(async move { while let Ok(Some(_)) = listen.message().await {} });
    }
    let status = session.listen(request).await.unwrap_err();
    assert!(status.message().contains("max_streams"), "{status}");
}

#[tokio::test]
async fn report_no_conflict_for_commit_without_conditions() {
    let (mut fleet, _) = start_store().await;
    let (_, mut session) = fleet.spawn_session(&[]).await.unwrap();
    session.commit(create_commit("first", 1)).await.unwrap();
    let keys = fleet.client.resolve_collection("t/_idempotency").await.unwrap();
    // The lock makes the precondition on the unused key conflict.
    let _reservation = fleet.lease.reserve(&[ReadTarget::all(&keys)]).await.unwrap();
    assert!(!session.commit(create_commit("second", 1)).await.unwrap().into_inner().is_duplicate);
}

async fn read_key_records(fleet: &Fleet) -> Vec<serde_json::Value> {
    let table = fleet.client.resolve_collection("t/_idempotency").await.unwrap();
    let snapshot = fleet.client.read(&[ReadTarget::all(&table)], ReadTime::Latest).await.unwrap();
    snapshot.rows(0).map(|row| serde_json::from_slice(row.value).unwrap()).collect()
}

async fn poll_until(mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            sleep(POLL_INTERVAL).await;
        }
    };
    timeout(TIMEOUT, poll).await.unwrap();
}

#[tokio::test]
async fn refuse_stream_whose_abort_record_has_expired() {
    let (mut fleet, table) = start_store().await;
    // The first session is elected, and expires the keys. The second checks its stream rarely.
    let (_, mut querier) = fleet.spawn_session(&["--idempotency-retention", "2s"]).await.unwrap();
    querier.commit(create_commit("first", 1)).await.unwrap();
    poll_until(async || read_key_ages(&fleet).await.is_some()).await;
    let keys = fleet.client.resolve_collection("t/_idempotency").await.unwrap();
    fleet.client.set_retention(&keys, 2 * TIMEOUT).await.unwrap();
    let (_, mut session) = fleet.spawn_session(&[]).await.unwrap();
    let (sender, receiver) = futures::channel::mpsc::unbounded();
    let send_part =
        |part, is_last| sender.unbounded_send(api::CommitStreamRequest { part, is_last }).unwrap();
    send_part(Some(create_commit("key", 1)), false);
    // The session has read the key once it takes more bytes than the call's window.
    let (has_read_key, wait_for_key) = tokio::sync::oneshot::channel();
    for _ in 0..20 {
        let part =
            api::CommitRequest { idempotency_key: String::new(), ..create_commit("key", 500_000) };
        send_part(Some(part), false);
    }
    let mut has_read_key = Some(has_read_key);
    let requests = receiver.enumerate().map(move |(index, request)| {
        has_read_key.take_if(|_| index == 20).map(|sender| sender.send(()));
        request
    });
    let abort = async {
        wait_for_key.await.unwrap();
        let query = api::GetOutcomeRequest { idempotency_key: "t/key".into(), attempt_id: None };
        assert!(!querier.get_outcome(query).await.unwrap().into_inner().is_committed);
        poll_until(async || read_key_records(&fleet).await.is_empty()).await;
        send_part(None, true);
    };
    let (result, ()) = tokio::join!(session.commit_stream(requests), abort);
    let status = result.unwrap_err();
    assert_eq!(status.metadata().get("jovial-error-kind").unwrap(), "fenced", "{status}");
    let snapshot =
        fleet.client.read(&[ReadTarget::key(&table, &b"key"[..])], ReadTime::Latest).await;
    assert_eq!(snapshot.unwrap().rows(0).count(), 0);
}

/// Compacts the history of all keys, and returns a new session.
async fn compact_keys_and_spawn_session(fleet: &mut Fleet) -> SessionStub {
    let keys = fleet.client.resolve_collection("t/_idempotency").await.unwrap();
    let timestamp = fleet.client.get_timestamp().await.unwrap();
    fleet.client.set_retention(&keys, Duration::ZERO).await.unwrap();
    poll_until(async || fleet.client.describe_collection(&keys).await.unwrap().since > timestamp)
        .await;
    fleet.spawn_session(&[]).await.unwrap().1
}

#[tokio::test]
async fn report_exact_or_flagged_timestamp_of_key_that_outlives_its_history() {
    let (mut fleet, _) = start_store().await;
    let spec = CollectionSpec::table("t/_idempotency").with_retention(2 * TIMEOUT);
    let keys = fleet.client.create_collections(&[spec]).await.unwrap().remove(0);
    let start = fleet.client.get_timestamp().await.unwrap();
    // Release 0.4.0 wrote no `committed_at`.
    let commit_old_record = async |fleet: &Fleet, key: &[u8]| {
        let record = serde_json::json!({"v1": {
            "is_committed": true, "read_timestamp": start, "written_at": start,
        }});
        let mut transaction = fleet.lease.begin_transaction();
        transaction.write(&keys, key, record.to_string().as_bytes(), 1);
        transaction.commit().await.unwrap().0
    };
    let recorded = commit_old_record(&fleet, b"recorded").await;
    let (index, _) = fleet.spawn_session(&[]).await.unwrap();
    poll_until(async || read_key_records(&fleet).await[0]["v1"]["committed_at"].is_u64()).await;
    fleet.cluster.services[index].kill();
    let unrecorded = commit_old_record(&fleet, b"unrecorded").await;

    let mut session = compact_keys_and_spawn_session(&mut fleet).await;
    let mut commit = async |key| session.commit(create_commit(key, 1)).await.unwrap().into_inner();
    assert_eq!(
        commit("recorded").await,
        api::CommitResponse { timestamp: recorded, is_duplicate: true, ..Default::default() }
    );
    let repeat = commit("unrecorded").await;
    assert!(repeat.is_duplicate && repeat.is_timestamp_inexact() && repeat.timestamp >= unrecorded);
}

#[tokio::test]
async fn report_exact_timestamp_of_key_committed_just_before_all_sessions_end() {
    let mut fleet = Fleet::start(Path::new(env!("CARGO_BIN_EXE_jovial")), 3).await.unwrap();
    let specs: Vec<_> = (0..24).map(|index| CollectionSpec::table(format!("t{index}/t"))).collect();
    let other_tables = fleet.client.create_collections(&specs).await.unwrap();
    fleet.client.create_collections(&[CollectionSpec::table("t/table")]).await.unwrap();
    let (index, mut session) = fleet.spawn_session(&[]).await.unwrap();
    let mut distributed = create_commit("distributed", 1);
    distributed.attempt_id = Some("attempt".into());
    let write = distributed.writes[0].clone();
    let copy_write =
        |table: &Collection| api::Write { table: table.name().into(), ..write.clone() };
    distributed.writes.extend(other_tables.iter().map(copy_write));
    // The four rows fill a request exactly, so the key's record does not fit beside them.
    let parts = (0..4).map(|index| {
        let mut part = create_commit("s", jovial_client::limits::MAX_REQUEST_ROW_BYTES / 4 - 6);
        part.idempotency_key.retain(|_| index == 0);
        api::CommitStreamRequest { part: Some(part), is_last: index == 3 }
    });
    let responses = [
        ("s", session.commit_stream(futures::stream::iter(parts)).await.unwrap().into_inner()),
        ("distributed", session.commit(distributed).await.unwrap().into_inner()),
        ("local", session.commit(create_commit("local", 1)).await.unwrap().into_inner()),
    ];
    fleet.cluster.services[index].kill();

    let mut session = compact_keys_and_spawn_session(&mut fleet).await;
    for (key, original) in responses {
        let repeat = session.commit(create_commit(key, 1)).await.unwrap().into_inner();
        assert_eq!(
            (repeat.timestamp, repeat.is_duplicate, repeat.is_timestamp_inexact()),
            (original.timestamp, true, false),
            "the repeat has another timestamp than the commit: key={key}"
        );
    }
}

#[tokio::test]
async fn keep_value_in_table_whose_name_only_ends_like_that_of_keys() {
    let (mut fleet, _) = start_store().await;
    let spec = CollectionSpec::table("t/payments/_idempotency");
    let table = fleet.client.create_collections(&[spec]).await.unwrap().remove(0);
    let (_, mut session) = fleet.spawn_session(&[]).await.unwrap();
    let (mut request, value) = (create_commit("key", 0), r#"{"order":{"committed_at":null}}"#);
    (request.writes[0].table, request.writes[0].value) = (table.name().into(), value.into());
    session.commit(request).await.unwrap();
    let snapshot = fleet.client.read(&[ReadTarget::all(&table)], ReadTime::Latest).await.unwrap();
    assert_eq!(String::from_utf8_lossy(snapshot.rows(0).next().unwrap().value), value);
}

async fn acquire_hold(session: &mut SessionStub) -> api::RenewHoldRequest {
    let request =
        api::AcquireHoldRequest { collections: vec!["t/table".into()], ..Default::default() };
    api::RenewHoldRequest { hold: session.acquire_hold(request).await.unwrap().into_inner().hold }
}

#[tokio::test]
async fn refuse_renewal_of_hold_while_store_is_unreachable() {
    let (mut fleet, _) = start_store().await;
    let (_, mut session) = fleet.spawn_session(&[]).await.unwrap();
    let renewal = acquire_hold(&mut session).await;
    session.renew_hold(renewal).await.unwrap();
    fleet.cluster.nodes[0].send_signal(Signal::SIGSTOP);
    poll_until(async || {
        let Err(status) = session.renew_hold(renewal).await else { return false };
        assert_eq!(status.metadata().get("jovial-error-kind").unwrap(), "unavailable", "{status}");
        true
    })
    .await;
}

#[tokio::test]
async fn refuse_renewal_of_hold_on_dropped_table() {
    let (mut fleet, table) = start_store().await;
    let (_, mut session) = fleet.spawn_session(&[]).await.unwrap();
    let renewal = acquire_hold(&mut session).await;
    fleet.client.drop_collections(&[table]).await.unwrap();
    let status = session.renew_hold(renewal).await.unwrap_err();
    assert!(status.message().contains("was dropped"), "{status}");
}

#[tokio::test]
async fn read_dropped_table_at_its_held_timestamp() {
    let (mut fleet, _) = start_store().await;
    let (_, mut session) = fleet.spawn_session(&[]).await.unwrap();
    let names = vec!["t/table".to_owned()];
    let request = api::AcquireHoldRequest { collections: names.clone(), ..Default::default() };
    let timestamp = Some(session.acquire_hold(request).await.unwrap().into_inner().timestamp);
    session
        .drop_collections(api::DropCollectionsRequest { names, ..Default::default() })
        .await
        .unwrap();
    let targets = vec![api::Target { collection: "t/table".into(), ..Default::default() }];
    let result = session.read(api::ReadRequest { targets, timestamp, ..Default::default() }).await;
    let code = result.as_ref().err().map(|status| format!("{:?}", status.code()));
    assert_ne!(code.as_deref(), Some("NotFound"), "the held table is not found");
    result.unwrap();
}

/// Returns the keys of `names` joined by commas, or the kind of the error.
async fn read_keys(
    session: &mut SessionStub,
    names: &[&str],
    timestamp: Timestamp,
    history_version: Option<u64>,
) -> String {
    let build_target =
        |name: &&str| api::Target { collection: (*name).into(), ..Default::default() };
    let (targets, timestamp) = (names.iter().map(build_target).collect(), Some(timestamp.0));
    let request = api::ReadRequest { targets, timestamp, history_version, ..Default::default() };
    match session.read(request).await {
        Ok(response) => {
            let rows = response.into_inner().message().await.unwrap().unwrap().rows;
            Vec::from_iter(rows.iter().map(|row| String::from_utf8_lossy(&row.key))).join(",")
        }
        Err(status) => status.metadata().get("jovial-error-kind").unwrap().to_str().unwrap().into(),
    }
}

#[tokio::test]
async fn read_the_table_that_had_the_name_at_the_timestamp() {
    let (mut fleet, live_table) = start_store().await;
    let (_, mut session) = fleet.spawn_session(&[]).await.unwrap();
    session.commit(create_commit("live", 1)).await.unwrap();
    let (mut timestamps, mut holds) = (Vec::new(), Vec::new());
    for key in ["first", "released", "third", "current"] {
        let specs = [CollectionSpec::table("t/reused")];
        let table = fleet.client.create_collections(&specs).await.unwrap().remove(0);
        let mut request = create_commit(key, 1);
        request.writes[0].table = "t/reused".into();
        session.commit(request).await.unwrap();
        let tables = [table, live_table.clone()];
        let (timestamp, hold) =
            fleet.lease.hold_timestamp(&tables, ReadTime::Latest).await.unwrap();
        holds.push(hold);
        if key != "current" {
            fleet.client.drop_collections(&tables[..1]).await.unwrap();
        }
        let request = create_commit(&format!("after-{key}"), 1);
        let after_drop = session.commit(request).await.unwrap().into_inner().timestamp;
        timestamps.push((key, timestamp, Timestamp(after_drop)));
    }
    holds.remove(1).release().await.unwrap();

    let refusals = ["not_found", "compacted"];
    for &(key, timestamp, after_drop) in &timestamps {
        let keys = read_keys(&mut session, &["t/reused"], timestamp, None).await;
        assert!(
            if key == "released" { refusals.contains(&&*keys) } else { keys == key },
            "key={key}, keys={keys}"
        );
        let keys = read_keys(&mut session, &["t/reused"], after_drop, None).await;
        assert!(key == "current" || refusals.contains(&&*keys), "key={key}, keys={keys}");
    }
    let first = timestamps[0].1;
    assert_eq!(read_keys(&mut session, &["t/reused", "t/table"], first, None).await, "first,live");
    assert_eq!(read_keys(&mut session, &["t/reused", "t/missing"], first, None).await, "not_found");
}

#[tokio::test]
async fn read_held_offset_of_dropped_source_only_with_its_history_version() {
    let (mut fleet, _) = start_store().await;
    let (_, mut session) = fleet.spawn_session(&[]).await.unwrap();
    let (names, offset) = (["t/source"], Timestamp(5));
    let (mut versions, mut holds) = (Vec::new(), Vec::new());
    for key in ["first", "second", "released"] {
        let specs = names.map(CollectionSpec::source);
        let sources = fleet.client.create_collections(&specs).await.unwrap();
        let sinces = [(sources[0].clone(), offset)];
        holds.push(fleet.lease.acquire_holds(&sinces, HoldMode::Skippable).await.unwrap());
        let writer = fleet.lease.open_writer(&sources[0]).await.unwrap();
        let mut append = writer.begin_append();
        append.write(offset, key.as_bytes(), b"value", 1);
        append.compare_and_append(Timestamp::MIN, offset.next()).await.unwrap();
        let state = fleet.client.describe_collection(&sources[0]).await.unwrap();
        versions.push(Some(state.history_version));
        fleet.client.drop_collections(&sources).await.unwrap();
    }
    holds.remove(2).release().await.unwrap();
    versions.push(None);
    for (version, expected) in
        versions.into_iter().zip(["first", "second", "not_found", "not_found"])
    {
        assert_eq!(read_keys(&mut session, &names, offset, version).await, expected);
    }
}

#[tokio::test]
async fn count_large_rows_of_unread_listens() {
    let (mut fleet, table) = start_store().await;
    let (index, _) = fleet.spawn_session(&[]).await.unwrap();
    let expected_keys = commit_rows(&fleet, &table, 8, 1_000_000).await;
    // At the size of small rows, 30 listens take a third of the capacity.
    let mut listens = open_listens(&fleet, index, 30).await;
    let wait = Duration::from_secs(3);
    let firsts = listens.iter_mut().map(|listen| timeout(wait, listen.message()));
    let firsts = futures::future::join_all(firsts).await;
    let started_count = firsts.iter().flatten().count();
    assert!((1..=16).contains(&started_count), "started_count={started_count}");
    for (first, keys) in firsts.iter().zip(receive_keys(&mut listens).await) {
        assert_eq!(keys, expected_keys[usize::from(first.is_ok())..]);
    }
}

#[tokio::test]
async fn create_no_key_table_for_commit_to_dropped_table() {
    let (mut fleet, _) = start_store().await;
    let (_, mut session) = fleet.spawn_session(&[]).await.unwrap();
    session.commit(create_commit("first", 1)).await.unwrap();
    let collections = fleet.client.list_collections(Some("t")).await.unwrap();
    fleet.client.drop_collections(&collections).await.unwrap();
    let status = session.commit(create_commit("second", 1)).await.unwrap_err();
    assert_eq!(status.metadata().get("jovial-error-kind").unwrap(), "not_found", "{status}");
    assert_eq!(fleet.client.list_collections(Some("t")).await.unwrap(), []);
}

#[tokio::test]
async fn keep_history_of_recent_messages_of_listen() {
    let (mut fleet, table) = start_store().await;
    let witness = CollectionSpec::table("t/witness").with_retention(Duration::ZERO);
    let witness = fleet.client.create_collections(&[witness]).await.unwrap().remove(0);
    fleet.client.set_retention(&table, Duration::ZERO).await.unwrap();
    let (_, mut session) = fleet.spawn_session(&[]).await.unwrap();
    let targets = vec![api::Target { collection: "t/table".into(), ..Default::default() }];
    let request = api::ListenRequest { targets, ..Default::default() };
    let mut listen = session.listen(request).await.unwrap().into_inner();
    let upper = listen.message().await.unwrap().unwrap().upper.unwrap();
    let get_since = async |table| fleet.client.describe_collection(table).await.unwrap().since.0;
    let check_sinces = async {
        poll_until(async || get_since(&witness).await > upper + 3_000_000).await;
        assert!(get_since(&table).await < upper);
        poll_until(async || get_since(&table).await > upper).await;
    };
    tokio::select! {
        () = check_sinces => {}
        () = async { while listen.message().await.unwrap().is_some() {} } => panic!("the listen ended"),
    }
}
