//! The workload of `Profile::Names`. Two operators swap, rename, drop, create and move a few tables,
//! while sessions with cached names commit, read, hold and create savepoints by name.
//!
//! The model is the set of *uses*: which collection each successful call found under which name, at which
//! timestamp. A name must never have two collections at one timestamp, or a collection two names.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::slice::from_ref;
use std::time::Duration;

use futures::future::join_all;
use jovial_client::{
    Collection, CollectionId, CollectionSpec, ErrorKind, HoldMode, Lease, LeaseState, ReadTarget,
    ReadTime, Result, Timestamp,
};
use jovial_proto::Role;
use jovial_proto::control::DEFAULT_LEASE_DURATION;

use super::RETRY_INTERVAL;
use super::process::{Fleet, Process};
use crate::history::History;
use crate::network::{MessageClass, MessageStall};
use crate::simulation::Simulation;

const NAMES: [&str; 3] = ["names/a", "names/b", "names/c"];
/// Another tenant's, so that a commit to it and to one of `NAMES` usually has two partitions.
const OTHER_TABLE: &str = "other/table";
/// Its upper lags, so that a freshest time is in the past.
const LAGGING_SOURCE: &str = "other/source";
const USE_INTERVAL: Duration = Duration::from_millis(25);
const CHANGE_INTERVAL: Duration = Duration::from_millis(150);
const APPEND_INTERVAL: Duration = Duration::from_millis(400);
/// Sinces advance once a second.
const COMPACTION_WAIT: Duration = Duration::from_millis(1500);
const LONG_DURATION: Duration = Duration::from_secs(3600);

/// A collection under one name, between two changes of that name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Ownership {
    name: String,
    id: CollectionId,
    name_version: u64,
}

#[derive(Default)]
struct Uses {
    /// The first and the last timestamp of the uses of each ownership.
    intervals: RefCell<BTreeMap<Ownership, (Timestamp, Timestamp)>>,
    savepoint_names: RefCell<Vec<String>>,
}

impl Uses {
    fn record_use(&self, process: &Process, table: &Collection, timestamp: Timestamp) {
        process.simulation.record_coverage("uses of names");
        // Under a name that no other collection has had, a table also answers for the earlier times.
        let is_reused = table.get_name_since() > Timestamp::MIN;
        let (name, name_version) = (table.name().to_owned(), table.get_name_version());
        let ownership = Ownership { name, id: table.id(), name_version };
        let uses = &mut *self.intervals.borrow_mut();
        let interval = uses.entry(ownership.clone()).or_insert((timestamp, timestamp));
        let (first, last) = (interval.0.min(timestamp), interval.1.max(timestamp));
        *interval = (first, last);
        for (other, (other_first, other_last)) in uses.iter().filter(|it| *it.0 != ownership) {
            let is_rival = match other.id == ownership.id {
                true => is_reused && other.name_version < name_version,
                false => other.name == ownership.name,
            };
            assert!(
                !is_rival || last < *other_first || *other_last < first,
                "two ownerships overlap: {ownership:?} in {first}..={last}, {other:?} in {other_first}..={other_last}"
            );
        }
    }

    /// Returns the last use of each collection but `table` that has had its name.
    fn list_rival_timestamps(&self, table: &Collection) -> Vec<Timestamp> {
        let uses = self.intervals.borrow();
        let rivals = uses.iter().filter(|(it, _)| it.name == table.name() && it.id != table.id());
        let mut timestamps = Vec::from_iter(rivals.map(|(_, (_, last))| *last));
        timestamps.sort_unstable();
        timestamps
    }
}

async fn choose_table(process: &Process) -> Result<Collection> {
    let name = process.simulation.choose(&NAMES).expect("the list is not empty");
    process.client.resolve_collection(name).await
}

/// Reads one key of each of `collections`, and returns the timestamp.
async fn read_key(
    process: &Process,
    collections: &[Collection],
    time: ReadTime,
) -> Result<Timestamp> {
    let targets = Vec::from_iter(collections.iter().map(|it| ReadTarget::key(it, b"absent")));
    Ok(process.client.read(&targets, time).await?.timestamp())
}

async fn commit_row(process: &Process, lease: &Lease, tables: &[Collection]) -> Result<Timestamp> {
    let value = format!("{}-{}", process.name, process.allocate_number());
    let mut transaction = lease.begin_transaction();
    tables.iter().for_each(|table| transaction.write(table, b"key", value.as_bytes(), 1));
    transaction.commit().await
}

/// Returns `table` with the lagging source and `Freshest`, or alone with `Latest` or `Freshest`.
async fn choose_read(process: &Process, table: &Collection) -> Result<(Vec<Collection>, ReadTime)> {
    Ok(match process.simulation.draw(0..4) {
        0 => (vec![table.clone()], ReadTime::Freshest),
        1 => {
            let source = process.client.resolve_collection(LAGGING_SOURCE).await?;
            (vec![table.clone(), source], ReadTime::Freshest)
        }
        _ => (vec![table.clone()], ReadTime::Latest),
    })
}

async fn use_name(process: &Process, lease: &Lease, uses: &Uses) -> Result<()> {
    let table = choose_table(process).await?;
    let timestamp = match process.simulation.draw(0..8) {
        0 => commit_row(process, lease, from_ref(&table)).await?,
        1..4 => {
            let other = process.client.resolve_collection(OTHER_TABLE).await?;
            commit_row(process, lease, &[table.clone(), other]).await?
        }
        4 => {
            let (collections, time) = choose_read(process, &table).await?;
            read_key(process, &collections, time).await?
        }
        5 => {
            let (collections, time) = choose_read(process, &table).await?;
            lease.hold_timestamp(&collections, time).await?.0
        }
        _ => {
            let Some(timestamp) = uses.list_rival_timestamps(&table).pop() else { return Ok(()) };
            process.simulation.record_coverage("reads at the last use of a former owner");
            read_key(process, from_ref(&table), ReadTime::At(timestamp)).await?
        }
    };
    uses.record_use(process, &table, timestamp);
    Ok(())
}

/// Holds a table by name, follows a rename as a controller does, and reads after a compaction.
async fn hold_through_rename(process: &Process, lease: &Lease, uses: &Uses) -> Result<()> {
    let (client, table) = (&process.client, choose_table(process).await?);
    let (timestamp, hold) = lease.hold_timestamp(from_ref(&table), ReadTime::Latest).await?;
    uses.record_use(process, &table, timestamp);
    process.simulation.sleep_about(2 * CHANGE_INTERVAL).await;
    let current = client.resolve_collection_ids(&[table.id()]).await?.remove(0).pin_name();
    if current.get_name_version() != table.get_name_version() {
        hold.add(&[(current.clone(), timestamp)], HoldMode::AtLeast).await?;
        hold.remove(from_ref(&table)).await?;
        process.simulation.record_coverage("holds that passed to a new name");
    }
    process.simulation.sleep(COMPACTION_WAIT).await;
    let read = read_key(process, &[current.follow_renames()], ReadTime::At(timestamp)).await;
    // The commit shows that the lease was live.
    commit_row(process, lease, &[client.resolve_collection(OTHER_TABLE).await?]).await?;
    assert_not_lost(read, &table, timestamp);
    Ok(())
}

fn assert_not_lost(read: Result<Timestamp>, table: &Collection, timestamp: Timestamp) {
    let is_lost = |kind| matches!(kind, ErrorKind::Compacted | ErrorKind::NotFound);
    assert!(
        !read.as_ref().is_err_and(|error| is_lost(error.kind)),
        "held history was lost: table={table:?}, timestamp={timestamp}, read={read:?}"
    );
}

async fn create_savepoint(process: &Process, uses: &Uses) -> Result<()> {
    let (client, table) = (&process.client, choose_table(process).await?);
    let name = format!("names/{}-{}", process.name, process.allocate_number());
    let create = client.create_savepoint(&name, from_ref(&table), ReadTime::Latest, LONG_DURATION);
    let savepoint = create.await?;
    uses.record_use(process, &table, savepoint.since);
    uses.savepoint_names.borrow_mut().push(name);
    Ok(())
}

/// Reads the savepoint `name` by the present name of its table, which may be dropped.
async fn read_savepoint(process: &Process, name: &str) -> Result<()> {
    let client = &process.client;
    let savepoint = client.get_savepoint(name).await?;
    let (table, since) = (&savepoint.collections[0], savepoint.since);
    let (names, version) = ([table.name()], table.history_version());
    let found = if client.describe_collection(table).await?.is_dropped {
        process.simulation.record_coverage("reads of dropped tables by name");
        client
            .resolve_dropped_collections(&names, since, version.as_slice())
            .await?
            .unwrap_or_default()
    } else {
        client.resolve_current_collections(&names).await?
    };
    assert_eq!(
        found,
        from_ref(table),
        "a savepoint's table is not found by its name: since={since}"
    );
    let read =
        read_key(process, &[found[0].with_history_version(version)], ReadTime::At(since)).await;
    assert_not_lost(read.clone(), table, since);
    read.map(drop)
}

fn build_table_spec(simulation: &Simulation, name: &str) -> CollectionSpec {
    let retention = if simulation.draw_bool(0.6) { LONG_DURATION } else { Duration::ZERO };
    CollectionSpec::table(name).with_retention(retention)
}

/// Drops `dropped` while one node gets its votes late, and gives its name to `renamed` at once.
async fn replace_table(
    process: &Process,
    dropped: &Collection,
    renamed: &Collection,
) -> Result<()> {
    let (client, simulation) = (&process.client, &process.simulation);
    let nodes = simulation.world().environment.topology.nodes.clone();
    let to = simulation.choose(&nodes).map(|node| node.id);
    let until = simulation.now() + simulation.draw_delay(CHANGE_INTERVAL);
    let stall = MessageStall { class: MessageClass::Data, from: None, to, until };
    simulation.world().environment.network.message_stalls.push(stall);
    let rename = async {
        simulation.sleep_about(USE_INTERVAL).await;
        client.rename_collection(renamed, dropped.name()).await
    };
    futures::join!(client.drop_collections(from_ref(dropped)), rename).1?;
    simulation.record_coverage("renames during a drop");
    Ok(())
}

async fn change_names(process: &Process) -> Result<()> {
    let (client, simulation) = (&process.client, &process.simulation);
    let name = simulation.choose(&NAMES).expect("the list is not empty");
    let first = match client.resolve_collection(name).await {
        Err(error) if error.kind == ErrorKind::NotFound && simulation.draw_bool(0.2) => {
            return client.rename_collection(&choose_table(process).await?, name).await;
        }
        Err(error) if error.kind == ErrorKind::NotFound => {
            return client
                .create_collections(&[build_table_spec(simulation, name)])
                .await
                .map(drop);
        }
        result => result?,
    };
    let second = choose_table(process).await?;
    match simulation.draw(0..9) {
        0..2 => process.move_collections(&[name]).await,
        2 => client.drop_collections(&[first.follow_renames()]).await,
        _ if first == second => Ok(()),
        3..6 => replace_table(process, &first, &second).await,
        _ => {
            client.swap_collections(&first, &second).await?;
            simulation.record_coverage("swaps");
            Ok(())
        }
    }
}

async fn advance_source(process: &Process, lease: &Lease) -> Result<()> {
    let writer =
        lease.open_writer(&process.client.resolve_collection(LAGGING_SOURCE).await?).await?;
    let upper = process.client.get_timestamp().await?.next().max(writer.upper());
    Ok(writer.begin_append().compare_and_append(writer.upper(), upper).await.map(drop)?)
}

/// Repeats `operation` about every `interval`, under a lease that is replaced when it ends.
async fn repeat_operation(
    process: &Process,
    interval: Duration,
    operation: impl AsyncFn(&Lease) -> Result<()>,
) {
    loop {
        let lease = process.open_lease(DEFAULT_LEASE_DURATION).await;
        while lease.state() != LeaseState::Fenced {
            if let Err(error) = Box::pin(operation(&lease)).await {
                tracing::debug!(?error);
            }
            process.simulation.sleep_about(interval).await;
        }
    }
}

/// Runs the clients of `Profile::Names`, and then checks every name and savepoint.
pub async fn run_names_workload(simulation: &Simulation) {
    let (fleet, uses) = (Fleet::new(simulation, &History::default()), Rc::new(Uses::default()));
    let checker = fleet.start_process("checker", Role::Operator).await;
    let mut specs = Vec::from_iter(NAMES.map(|name| build_table_spec(simulation, name)));
    specs.push(CollectionSpec::table(OTHER_TABLE));
    specs.push(CollectionSpec::source(LAGGING_SOURCE).with_retention(LONG_DURATION));
    checker.retry_call(async || checker.client.ensure_collections(&specs).await).await;

    let mut tasks = vec![checker.spawn_for_fault_phase(async |it| {
        repeat_operation(it, APPEND_INTERVAL, async |lease| advance_source(it, lease).await).await
    })];
    for _ in 0..2 {
        let operator = fleet.start_process("operator", Role::Operator).await;
        tasks.push(operator.spawn_for_fault_phase(async |it| {
            repeat_operation(it, CHANGE_INTERVAL, async |_| change_names(it).await).await
        }));
    }
    for _ in 0..3 {
        let (session, uses) = (fleet.start_process("session", Role::Session).await, uses.clone());
        tasks.push(session.spawn_for_fault_phase(async move |it| {
            let use_names = async |_| {
                repeat_operation(it, USE_INTERVAL, async |lease| use_name(it, lease, &uses).await)
                    .await
            };
            let hold = async |lease: &Lease| hold_through_rename(it, lease, &uses).await;
            let save = async |_: &Lease| create_savepoint(it, &uses).await;
            futures::join!(
                join_all((0..2).map(use_names)),
                repeat_operation(it, USE_INTERVAL, hold),
                repeat_operation(it, 8 * CHANGE_INTERVAL, save),
            );
        }));
    }
    join_all(tasks).await;
    check_final_names(&checker, &uses).await;
}

/// Waits for the changes that were sent, and reads each name at the last use of each former owner.
async fn check_final_names(checker: &Process, uses: &Uses) {
    let (client, simulation) = (&checker.client, &checker.simulation);
    // A request of an operator may be delayed this long.
    simulation.sleep(DEFAULT_LEASE_DURATION).await;
    let list_entries = async || client.list_catalog_entries(None).await;
    while let Some(entry) =
        checker.retry_call(list_entries).await.iter().find(|it| it.get_pending_name().is_some())
    {
        simulation.report_obstacle(format!("a rename has not finished: {entry:?}"));
        simulation.sleep_about(RETRY_INTERVAL).await;
    }
    for table in checker.retry_call(async || client.list_collections(Some("names")).await).await {
        let read = async || read_key(checker, from_ref(&table), ReadTime::Latest).await;
        uses.record_use(checker, &table, checker.retry_call(read).await);
        for timestamp in uses.list_rival_timestamps(&table) {
            if read_key(checker, from_ref(&table), ReadTime::At(timestamp)).await.is_ok() {
                uses.record_use(checker, &table, timestamp);
            }
        }
    }
    for name in uses.savepoint_names.take() {
        checker.retry_call(async || read_savepoint(checker, &name).await).await;
    }
}
