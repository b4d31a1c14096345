//! Reads and listens that stay on one node, whose replicas fall behind again and again while the
//! timeline and its clients still reach it. Other processes move, drop and write the collections.

use std::rc::Rc;
use std::slice::from_ref;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{RemoteHandle, join_all, try_join_all};
use jovial_check::history::KeyRange;
use jovial_client::{Collection, CollectionKind, ReadTarget, ReadTime, Result};
use jovial_proto::Role;
use jovial_proto::control::DEFAULT_LEASE_DURATION;
use jovial_types::NodeId;

use super::listener;
use super::process::{Fleet, Process};
use super::reads::Contents;
use super::writes::Writer;
use crate::network::{MessageClass, MessageStall};
use crate::scenario::Profile;
use crate::world::Trigger;

const SEQUENCE_COUNT: usize = 3;
const READ_INTERVAL: Duration = Duration::from_millis(25);
const READ_TIMEOUT: Duration = Duration::from_millis(300);
const COMMIT_INTERVAL: Duration = Duration::from_millis(20);
const STALL_INTERVAL: Duration = Duration::from_millis(500);
const DROP_STALL: Duration = Duration::from_millis(400);

/// Reads through the handle that the process has cached, which may be that of a dropped collection.
async fn read_collection(process: &Process, observer: &Process) -> Result<()> {
    let (simulation, collection) = (&process.simulation, process.choose_collection(None).await?);
    let published = simulation.world().environment.invariants.timeline.published;
    let time = match (simulation.draw(0..6), collection.kind()) {
        (0 | 1, CollectionKind::Table) => ReadTime::Latest,
        (2, _) => ReadTime::Freshest,
        (3, _) => ReadTime::At(process.draw_recent_timestamp()),
        _ => ReadTime::At(published - simulation.draw_delay(READ_INTERVAL / 5)),
    };
    if collection.kind() == CollectionKind::Table && simulation.draw_bool(0.1) {
        return read_in_ranges(process, &collection, time).await;
    }
    if collection.kind() == CollectionKind::Table || time == ReadTime::Freshest {
        return process.read_snapshot(from_ref(&collection), time).await.map(drop);
    }
    // The checker takes a refusal for a since, but a source also refuses its gaps and its offsets.
    let snapshot = process.client.read(&[ReadTarget::all(&collection)], time).await?;
    let (timestamp, contents) = (snapshot.timestamp(), Contents::from_rows(snapshot.rows(0)));
    process.record_contents(timestamp, KeyRange::ALL, [(collection.id(), &contents)]);
    // A description by the reader itself would make its replica catch up.
    if snapshot.history_version().is_none() {
        let dropped_at = observer.client.describe_collection(&collection).await?.dropped_at;
        assert!(
            dropped_at.is_none_or(|dropped_at| timestamp <= dropped_at),
            "a source was read after its drop: source={collection}, timestamp={timestamp}, dropped_at={dropped_at:?}"
        );
    }
    Ok(())
}

/// Records the rows of the ranges of a split together as one read.
async fn read_in_ranges(process: &Process, table: &Collection, time: ReadTime) -> Result<()> {
    let (client, count) = (&process.client, process.simulation.draw(1..=4));
    let split = client.split_snapshot(&ReadTarget::all(table), time, count).await?;
    let read_range = |target| client.read(from_ref(target), ReadTime::At(split.timestamp));
    let snapshots = try_join_all(split.targets.iter().map(read_range)).await?;
    let contents = Contents::from_rows(snapshots.iter().flat_map(|snapshot| snapshot.rows(0)));
    process.record_contents(split.timestamp, KeyRange::ALL, [(table.id(), &contents)]);
    process.simulation.record_coverage("split snapshots");
    Ok(())
}

async fn run_reads(process: &Process, observer: &Process) {
    loop {
        let _ =
            tokio::time::timeout(READ_TIMEOUT, Box::pin(read_collection(process, observer))).await;
        process.simulation.sleep_about(READ_INTERVAL).await;
    }
}

/// Keeps the tables busy, so that leaders have entries in flight and listens are pushed.
async fn run_commits(process: &Process) {
    let lease = process.open_lease(DEFAULT_LEASE_DURATION).await;
    let writer = Writer::new(process, &lease);
    loop {
        let _ = Box::pin(writer.commit_blind()).await;
        process.simulation.sleep_about(COMMIT_INTERVAL).await;
    }
}

fn stall_entries(process: &Process, node: NodeId, until: Duration) {
    let class = MessageClass::DataReplication;
    let stall = MessageStall { class, from: None, to: Some(node), until };
    process.simulation.world().environment.network.message_stalls.push(stall);
}

async fn delay_entries(process: &Process, node: NodeId) {
    let simulation = &process.simulation;
    loop {
        simulation.sleep_about(STALL_INTERVAL).await;
        let until = simulation.now() + simulation.draw_delay(simulation.choose_millis(&[30, 100]));
        stall_entries(process, node, until);
    }
}

/// Reads the freshest contents of every collection while the replicas of `node` miss a drop.
async fn read_across_drops(process: &Process, node: NodeId) {
    let (simulation, names) = (&process.simulation, process.list_names(None));
    loop {
        let resolve = async |name: &&str| process.client.resolve_collection(name).await;
        let collections = join_all(names.iter().map(resolve)).await;
        let (sender, dropped) = oneshot::channel();
        simulation.world().environment.triggers.push((Trigger::Drop, sender));
        let _ = dropped.await;
        let until = simulation.now() + DROP_STALL;
        stall_entries(process, node, until);
        let read_repeatedly = async |collection: &Collection| {
            while simulation.now() < until {
                let read = process.read_snapshot(from_ref(collection), ReadTime::Freshest);
                let _ = tokio::time::timeout(READ_TIMEOUT, Box::pin(read)).await;
                simulation.sleep_about(READ_INTERVAL).await;
            }
        };
        join_all(collections.iter().flatten().map(read_repeatedly)).await;
        simulation.record_coverage("reads of replicas that miss a drop");
    }
}

/// Starts the reader in a quarter of the seeds of `Profile::Store`.
pub fn spawn_reader(fleet: &Rc<Fleet>, writer: &Rc<Process>) -> Vec<RemoteHandle<()>> {
    let simulation = &fleet.simulation;
    if simulation.scenario.profile != Profile::Store || !simulation.draw_bool(0.25) {
        return Vec::new();
    }
    let nodes = Vec::from_iter(simulation.world().nodes.keys().copied());
    let (node, fleet) = (simulation.choose(&nodes).expect("a cluster has nodes"), fleet.clone());
    let read = writer.spawn_for_fault_phase(async move |writer| {
        let reader = &fleet.start_process_at("reader", Role::Session, Some(node)).await;
        let reads = join_all((0..SEQUENCE_COUNT).map(|_| run_reads(reader, writer)));
        let listens = join_all((0..SEQUENCE_COUNT).map(|_| listener::run_listener(reader)));
        futures::join!(
            reads,
            listens,
            delay_entries(reader, node),
            read_across_drops(reader, node)
        );
    });
    vec![read, writer.spawn_for_fault_phase(run_commits)]
}
