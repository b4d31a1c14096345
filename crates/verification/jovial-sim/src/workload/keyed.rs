//! Upserts, deletes, truncations and conditions on a value, alone and in streams, against blind
//! writes. Each commit is compared with a replay of it on the contents just before its timestamp.
//! The same for the changes by key of a source.

use std::collections::BTreeMap;

use jovial_client::{
    Collection, CollectionSpec, ErrorKind, Lease, ReadTarget, ReadTime, Result, StreamOptions,
    Timestamp, Transaction,
};
use jovial_proto::control::DEFAULT_LEASE_DURATION;

use super::RETRY_INTERVAL;
use super::process::Process;
use super::reads::Contents;

pub const TABLES: [&str; 2] = ["t1/keyed", "t2/keyed"];
pub const SOURCE: &str = "t1/upserted";
const KEY_COUNT: u64 = 3;
const VALUE_COUNT: u64 = 2;

#[derive(Clone, Copy, Debug)]
enum Change {
    Write(u64),
    Upsert(u64),
    Delete,
    Truncate,
    Require(Option<u64>),
}

/// The index of the table, the key, and the change.
type Step = (usize, u64, Change);
/// The count of each value, by index of the table and key.
type State = BTreeMap<(usize, u64), BTreeMap<u64, i64>>;

fn draw_steps(process: &Process) -> Vec<Step> {
    let simulation = &process.simulation;
    let draw_step = |_| {
        let value = simulation.draw(0..VALUE_COUNT);
        let change = match simulation.draw(0..16) {
            0..4 => Change::Write(value),
            4..11 => Change::Upsert(value),
            11 | 12 => Change::Delete,
            13 => Change::Truncate,
            _ => Change::Require(simulation.draw_bool(0.7).then_some(value)),
        };
        (usize::from(simulation.draw_bool(0.2)), simulation.draw(0..KEY_COUNT), change)
    };
    (0..simulation.draw(1..4)).map(draw_step).collect()
}

fn build_transaction(lease: &Lease, tables: &[Collection], steps: &[Step]) -> Transaction {
    let mut transaction = lease.begin_transaction();
    for (index, key, change) in steps {
        let (table, key) = (&tables[*index], &key.to_be_bytes());
        match change {
            Change::Write(value) => transaction.write(table, key, &value.to_be_bytes(), 1),
            Change::Upsert(value) => transaction.upsert(table, key, &value.to_be_bytes()),
            Change::Delete => transaction.delete(table, key),
            Change::Truncate => transaction.truncate(table),
            Change::Require(value) => {
                let value = value.map(u64::to_be_bytes);
                transaction.require_value(table, key, value.as_ref().map(|it| &it[..]))
            }
        }
    }
    transaction
}

async fn read_state(process: &Process, tables: &[Collection], time: Timestamp) -> Result<State> {
    let targets = Vec::from_iter(tables.iter().map(ReadTarget::all));
    let (snapshot, mut state) =
        (process.client.read(&targets, ReadTime::At(time)).await?, State::new());
    for index in 0..tables.len() {
        for update in Contents::from_rows(snapshot.rows(index)).iter_updates() {
            state.entry((index, update.key)).or_default().insert(update.value, update.diff);
        }
    }
    Ok(state)
}

/// Compares the keys that `steps` replace. Another transaction may write the others at `timestamp`.
async fn check_commit(
    process: &Process,
    tables: &[Collection],
    steps: &[Step],
    timestamp: Timestamp,
) -> Result<()> {
    let before = read_state(process, tables, timestamp.previous()).await?;
    let after = read_state(process, tables, timestamp).await?;
    let get_rows = |state: &State, key| state.get(&key).cloned().unwrap_or_default();
    let mut expected = State::new();
    for &(index, key, change) in steps {
        match change {
            Change::Write(value) => {
                expected
                    .entry((index, key))
                    .and_modify(|rows| *rows.entry(value).or_default() += 1);
            }
            Change::Upsert(value) => drop(expected.insert((index, key), [(value, 1)].into())),
            Change::Delete => drop(expected.insert((index, key), [].into())),
            Change::Truncate => {
                expected.extend((0..KEY_COUNT).map(|key| ((index, key), [].into())))
            }
            Change::Require(value) => assert!(
                get_rows(&before, (index, key)).into_iter().eq(value.map(|value| (value, 1))),
                "a commit lacked its expected value: {steps:?}, timestamp={timestamp}, before={before:?}"
            ),
        }
    }
    assert!(
        expected.into_iter().all(|(key, rows)| get_rows(&after, key) == rows),
        "a commit left other rows: {steps:?}, timestamp={timestamp}, before={before:?}, after={after:?}"
    );
    process.simulation.record_coverage("checked changes by key");
    Ok(())
}

async fn commit_changes(process: &Process, lease: &Lease) -> Result<()> {
    let tables = process.client.ensure_collections(&TABLES.map(CollectionSpec::table)).await?;
    if process.simulation.draw_bool(0.6) {
        let steps = draw_steps(process);
        let timestamp = build_transaction(lease, &tables, &steps).commit().await?;
        return check_commit(process, &tables, &steps, timestamp).await;
    }
    let (mut stream, mut pending) =
        (lease.open_stream(StreamOptions::default()).await?, Vec::new());
    for index in 0..process.simulation.draw(2..12) {
        if index % 3 == 2 {
            process.simulation.sleep_about(process.simulation.choose_millis(&[1, 10, 50])).await;
        }
        let steps = draw_steps(process);
        pending.push((stream.submit(build_transaction(lease, &tables, &steps)).await, steps));
    }
    for (commit, steps) in pending {
        check_commit(process, &tables, &steps, commit.await?).await?;
    }
    Ok(())
}

pub async fn run_keyed_changes(process: &Process) {
    let lease = process.open_lease(DEFAULT_LEASE_DURATION).await;
    loop {
        if let Err(error) = Box::pin(commit_changes(process, &lease)).await {
            assert!(error.kind != ErrorKind::Invalid, "a change by key failed: {error}");
        }
        process.simulation.sleep_about(RETRY_INTERVAL / 2).await;
    }
}

async fn append_changes(process: &Process, lease: &Lease) -> Result<()> {
    let sources = process.client.ensure_collections(&[CollectionSpec::source(SOURCE)]).await?;
    let handle = lease.open_writer(&sources[0]).await?;
    for _ in 0..20 {
        let timestamp = handle.upper().max(process.client.get_timestamp().await?);
        let (mut batch, mut steps) = (handle.begin_append(), Vec::new());
        for (_, key, change) in draw_steps(process) {
            match change {
                Change::Upsert(value) => {
                    batch.upsert(timestamp, &key.to_be_bytes(), &value.to_be_bytes())
                }
                Change::Delete => batch.delete(timestamp, &key.to_be_bytes()),
                Change::Truncate => batch.truncate(timestamp),
                Change::Write(_) | Change::Require(_) => continue,
            }
            steps.push((0, key, change));
        }
        batch.compare_and_append(handle.upper(), timestamp.next()).await?;
        check_commit(process, &sources, &steps, timestamp).await?;
        process.simulation.record_coverage("checked appends by key");
    }
    Ok(())
}

/// Races other processes for the write handle of `SOURCE`.
pub async fn run_source_appends(process: &Process) {
    let lease = process.open_lease(DEFAULT_LEASE_DURATION).await;
    loop {
        if let Err(error) = Box::pin(append_changes(process, &lease)).await {
            assert!(error.kind != ErrorKind::Invalid, "an append by key failed: {error}");
        }
        process.simulation.sleep_about(RETRY_INTERVAL).await;
    }
}
