//! Ordered streams. Several processes open the same named stream, and so fence each other.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use futures::future::RemoteHandle;
use jovial_check::history::{CallId, Observation, Reply};
use jovial_client::{
    Collection, CollectionSpec, ErrorKind, KeyRange, Lease, OrderedStream, PendingCommit,
    ReadTarget, ReadTime, Result, StreamOptions,
};

use super::process::{Process, classify_error};
use super::reads::Contents;
use super::writes::{Writer, contention, write_updates};
use super::{COLLECTIONS, RETRY_INTERVAL};
use crate::scenario::Profile;

/// The stream whose transactions write the shared tables, and are recorded for the checker.
const RECORDED_STREAM: &str = "t0/stream";
/// The stream whose transactions write their own positions to `LOG_TABLE`.
const LOG_STREAM: &str = "t2/stream";
const LOG_TABLE: &str = "t2/log";
/// The checker decides only a few indeterminate writes on one key range.
const MAX_PENDING_COUNT: usize = 6;

async fn open_stream(
    process: &Process,
    lease: &Lease,
    name: &str,
) -> Result<(OrderedStream, bool)> {
    let simulation = &process.simulation;
    let (name, allows_merging) =
        (simulation.draw_bool(0.6).then(|| name.into()), simulation.draw_bool(0.2));
    let accepts_loss = simulation.draw_bool(0.5);
    Ok((
        lease.open_stream(StreamOptions { name, allows_merging, accepts_loss }).await?,
        allows_merging,
    ))
}

/// Usually waits less than a round trip, so that several batches are in flight.
async fn pause_writer(process: &Process) {
    let pause = process.simulation.choose_millis(&[0, 0, 0, 1, 1, 3, 10, 200]);
    if !pause.is_zero() {
        process.simulation.sleep_about(pause).await;
    }
}

/// Records the outcomes of `pending` until it has `max_count`. Returns whether all are commits.
async fn record_outcomes(
    process: &Process,
    pending: &mut VecDeque<(CallId, PendingCommit)>,
    max_count: usize,
) -> bool {
    let mut has_committed = true;
    for (call_id, commit) in pending.drain(..pending.len().saturating_sub(max_count)) {
        let outcome = commit.await;
        match &outcome {
            Ok(timestamp) => {
                process.simulation.record_coverage("commits of streams");
                process.record_reply(call_id, Reply::Committed { timestamp: timestamp.0 })
            }
            Err(error) => {
                if error.message.contains("was opened again") {
                    process.simulation.record_coverage("fenced streams");
                }
                process.record_reply(call_id, Reply::Failed(classify_error(error)))
            }
        }
        has_committed &= outcome.is_ok();
    }
    has_committed
}

async fn write_recorded_stream(process: &Process, lease: &Lease) -> Result<()> {
    let (simulation, writer) = (&process.simulation, Writer::new(process, lease));
    let (mut stream, is_merged) = open_stream(process, lease, RECORDED_STREAM).await?;
    let (first_position, epoch) = (stream.position().transaction_count, stream.epoch());
    // An unnamed stream takes an id that no other has.
    let id = epoch.map_or_else(|| writer.allocate_value(), |_| 0);
    let epoch = epoch.unwrap_or_default();
    process.record_observation(Observation::StreamOpened {
        stream: id,
        epoch,
        position: first_position,
    });
    // The tables of one tenant usually share a partition, where batches are pipelined.
    let names = match simulation.draw_bool(0.7) {
        true => COLLECTIONS[..2].iter().map(|(name, _)| *name).collect(),
        false => process.list_names(Some(jovial_client::CollectionKind::Table)),
    };
    let (tables, mut pending) =
        (process.client.resolve_collections(&names).await?, VecDeque::new());
    for position in first_position..first_position + simulation.draw(1..40) {
        let mut chosen = Vec::from_iter(
            (0..2).filter_map(|_| simulation.choose(&Vec::from_iter(&tables)).cloned()),
        );
        chosen.dedup();
        let (updates, mut transaction) =
            (writer.draw_insertions(chosen), lease.begin_transaction());
        write_updates(&mut transaction, &updates);
        if simulation.draw_bool(0.02) && transaction.stage_all().await.is_err() {
            break;
        }
        // The history has no precondition, so the checker accepts either outcome.
        if simulation.draw_bool(0.03) {
            transaction.require_unchanged(
                &tables[0],
                KeyRange::all(),
                process.draw_recent_timestamp(),
            );
        }
        let commit = process.record_call(writer.build_call(&updates, None));
        process.record_observation(Observation::Submitted {
            commit,
            stream: id,
            epoch,
            position,
            is_merged,
        });
        pending.push_back((commit, stream.submit(transaction).await));
        if !record_outcomes(process, &mut pending, MAX_PENDING_COUNT).await {
            break;
        }
        pause_writer(process).await;
    }
    record_outcomes(process, &mut pending, 0).await;
    Ok(())
}

/// Writes the shared tables through streams, for the history checker.
async fn run_recorded_streams(process: &Process) {
    loop {
        let lease = process.open_lease(process.simulation.choose_millis(&[500, 10_000])).await;
        let _ = Box::pin(write_recorded_stream(process, &lease)).await;
        process.simulation.sleep_about(3 * RETRY_INTERVAL).await;
    }
}

/// Asserts that each stream's rows in `table` are a prefix.
async fn check_log(process: &Process, table: &Collection) -> Result<()> {
    let snapshot = process.client.read(&[ReadTarget::all(table)], ReadTime::Latest).await?;
    let mut lengths = BTreeMap::new();
    for update in Contents::from_rows(snapshot.rows(0)).iter_updates() {
        let length = lengths.entry(update.key).or_insert(0);
        assert!(
            (update.value, update.diff) == (*length, 1),
            "a stream's transactions are not a prefix: expected_position={length}, {update:?}, timestamp={}",
            snapshot.timestamp()
        );
        *length += 1;
    }
    Ok(())
}

async fn write_log(process: &Process, lease: &Lease) -> Result<()> {
    let client = &process.client;
    let table = client.ensure_collections(&[CollectionSpec::table(LOG_TABLE)]).await?.remove(0);
    let (mut stream, _) = open_stream(process, lease, LOG_STREAM).await?;
    let id = stream.epoch().map_or_else(|| Writer::new(process, lease).allocate_value(), |_| 0);
    let (first_position, mut pending) = (stream.position().transaction_count, VecDeque::new());
    for position in first_position..first_position + process.simulation.draw(1..200) {
        let mut transaction = lease.begin_transaction();
        transaction.write(&table, &id.to_be_bytes(), &position.to_be_bytes(), 1);
        pending.push_back(stream.submit(transaction).await);
        if let Some(oldest) = pending.pop_front_if(|_| position >= first_position + 20)
            && oldest.await.is_err()
        {
            break;
        }
        pause_writer(process).await;
    }
    drop(stream.close().await);
    check_log(process, &table).await
}

/// Writes positions through streams, and checks that they have no gap and no duplicate. That holds
/// after a forced recovery too, while a stream's tables share a partition.
pub async fn run_log_streams(process: &Process) {
    loop {
        let lease = process.open_lease(Duration::from_secs(10)).await;
        if let Err(error) = Box::pin(write_log(process, &lease)).await {
            assert!(error.kind != ErrorKind::Invalid, "a stream failed: {error}");
        }
        process.simulation.sleep_about(RETRY_INTERVAL).await;
    }
}

/// Moves the streams' own tables, and those of `keyed` and `contention`, which the other moves leave alone.
async fn run_stream_moves(operator: &Process) {
    let names = [
        RECORDED_STREAM,
        LOG_STREAM,
        LOG_TABLE,
        super::keyed::TABLES[0],
        super::keyed::SOURCE,
        contention::TABLES[0],
    ];
    loop {
        operator.simulation.sleep_about(10 * RETRY_INTERVAL).await;
        let _ =
            operator.move_collections(&Vec::from_iter(operator.simulation.choose(&names))).await;
    }
}

/// Starts, in some of the seeds, one kind of writer in each of `sessions`.
pub fn spawn_writers(operator: &Rc<Process>, sessions: [&Rc<Process>; 2]) -> Vec<RemoteHandle<()>> {
    let simulation = &operator.simulation;
    if simulation.scenario.profile != Profile::Store {
        return Vec::new();
    }
    let mut tasks = Vec::from(match simulation.draw(0..8) {
        0 | 1 => sessions.map(|it| it.spawn_for_fault_phase(run_recorded_streams)),
        2 => sessions.map(|it| it.spawn_for_fault_phase(run_log_streams)),
        3 => sessions.map(|it| it.spawn_for_fault_phase(super::keyed::run_keyed_changes)),
        4 => sessions.map(|it| it.spawn_for_fault_phase(super::keyed::run_source_appends)),
        5 => sessions.map(|it| it.spawn_for_fault_phase(contention::run_hot_counters)),
        _ => return Vec::new(),
    });
    if simulation.scenario.has_moves {
        tasks.push(operator.spawn_for_fault_phase(run_stream_moves));
    }
    tasks
}
