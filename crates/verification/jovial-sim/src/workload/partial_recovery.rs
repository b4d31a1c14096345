//! The workload of `Profile::PartialRecovery`, in which one cell loses two disks and another keeps all
//! of its own. Each table of the intact cell has one transaction, so no other can get it named.
//!
//! - A table that the recovery does not name has every acknowledged commit.
//! - Neither is the other table of such a commit lost.
//! - A read by name at a past time gives its earlier answer or is refused.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use jovial_client::{
    Collection, CollectionSpec, ErrorKind, Lease, ReadTarget, ReadTime, Result, Timestamp,
};
use jovial_core::replica::Trust;
use jovial_proto::Role;
use jovial_proto::admin::{LossUpdate, TimelineBounds};
use jovial_proto::control::{CatalogMutation, DEFAULT_LEASE_DURATION, GroupPlacement};
use jovial_types::{GroupId, NodeId};

use super::RETRY_INTERVAL;
use super::process::{Fleet, Process};
use super::recovery::{list_refused_collections, poll_world};
use crate::faults::{kill_node, read_median_clock};
use crate::history::History;
use crate::node::Disk;
use crate::simulation::Simulation;

const WRITER_COUNT: usize = 4;
const ACCOUNT_COUNT: usize = 80;
const RETENTION: Duration = Duration::from_secs(3600);
/// In the lost cell. Every account shares its transaction with it.
const LEDGER: &str = "ledger/entries";
/// One in the intact cell, and one in the lost cell.
const SWAPPED: [&str; 2] = ["shop/orders", "shop/orders-next"];
/// They share a transaction in the intact cell, and the first may then move to the lost one.
const PAIR: [&str; 2] = ["pair/moved", "pair/partner"];

type Keys = BTreeSet<Vec<u8>>;

/// Returns a partition with the fewest replicas on the catalog's nodes, and one with the most.
async fn choose_partitions(operator: &Process) -> [GroupPlacement; 2] {
    poll_world(operator, |world| {
        let topology = &world.environment.topology;
        let catalog = topology.get_group(GroupId::CATALOG)?;
        let count_shared = |it: &&GroupPlacement| {
            it.replicas.iter().filter(|node| catalog.replicas.contains(node)).count()
        };
        let partitions = topology.partitions().iter();
        let lost = partitions.clone().max_by_key(count_shared)?;
        let others =
            partitions.filter(|it| !it.replicas.iter().any(|it| lost.replicas.contains(it)));
        let intact = others.min_by_key(count_shared)?;
        topology.groups.iter().all(|it| !it.is_new).then(|| [intact.clone(), lost.clone()])
    })
    .await
}

/// Returns once the origins may delete their copies.
async fn move_tables(operator: &Process, names: &[&str], partition: GroupId) {
    let client = &operator.client;
    let request_moves = async || {
        let ids =
            Vec::from_iter(client.resolve_collections(names).await?.iter().map(Collection::id));
        let entries = Vec::from_iter(client.get_catalog_entries(&ids).await?.into_iter().flatten());
        let idle = entries.iter().filter(|it| it.partition != partition && it.moving_to.is_none());
        let collections = Vec::from_iter(idle.map(|entry| entry.id));
        if !collections.is_empty() {
            client
                .change_catalog(CatalogMutation::MoveCollections { collections, partition })
                .await?;
        }
        Ok(entries.iter().all(|it| it.partition == partition && it.former_owner.is_none()))
    };
    while !operator.retry_call(request_moves).await {
        operator.simulation.sleep(RETRY_INTERVAL).await;
    }
}

async fn commit_key(lease: &Lease, names: &[&str], key: &str) -> Result<Timestamp> {
    let mut transaction = lease.begin_transaction();
    for table in lease.client().resolve_collections(names).await? {
        transaction.write(&table, key.as_bytes(), b"", 1);
    }
    transaction.commit().await
}

async fn read_keys(process: &Process, name: &str, time: ReadTime) -> Result<(Timestamp, Keys)> {
    let table = process.client.resolve_current_collections(&[name]).await?.remove(0);
    let snapshot = process.client.read(&[ReadTarget::all(&table)], time).await?;
    Ok((snapshot.timestamp(), snapshot.rows(0).map(|row| row.key.to_vec()).collect()))
}

/// Returns `None` if the name or the time is refused for good.
async fn read_final_keys(process: &Process, name: &str, time: ReadTime) -> Option<Keys> {
    let read = async || match read_keys(process, name, time).await {
        Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::Compacted) => Ok(None),
        result => result.map(|(_, keys)| Some(keys)),
    };
    process.retry_call(read).await
}

/// Starts every node, `wiped` with an empty disk, and `survivor` with `image` if there is one. Then
/// forces each group that has lost a majority onto its most complete log.
async fn rebuild_groups(
    simulation: &Simulation,
    wiped: &BTreeSet<NodeId>,
    (survivor, image): (NodeId, Option<Disk>),
) {
    let topology = simulation.world().environment.topology.clone();
    let mut stale = wiped.clone();
    {
        let mut world = simulation.world();
        world.environment.invariants.ledger.borrow_mut().is_loss_accepted = true;
        let disks = wiped.iter().map(|id| (*id, Disk::new(topology.clone())));
        for (id, disk) in disks.chain(image.map(|disk| (survivor, disk))) {
            let (node, _) = world.get_node(id);
            (node.disk, node.trust) = (disk, Trust::Stale);
            stale.insert(id);
        }
        for entry in &topology.nodes {
            let (node, environment) = world.get_node(entry.id);
            if node.get_process_id().is_none() {
                node.start(environment);
            }
        }
    }
    let mut groups = topology.groups.clone();
    groups.retain(|it| {
        2 * it.replicas.iter().filter(|it| stale.contains(it)).count() > it.replicas.len()
    });
    // A replica refuses while it still knows a leader.
    while !groups.is_empty() {
        simulation.sleep(Duration::from_secs(1)).await;
        let bounds = TimelineBounds { wall_clock: read_median_clock(simulation), ..<_>::default() };
        let mut world = simulation.world();
        let statuses = world.collect_statuses();
        groups.retain(|GroupPlacement { group, replicas, .. }| {
            let get_last_entry =
                |id: &&NodeId| statuses.get(&(*group, **id)).map(|it| it.last_entry);
            let best = replicas.iter().filter(|it| !wiped.contains(it)).max_by_key(get_last_entry);
            let (node, environment) = world.get_node(*best.expect("each group keeps a disk"));
            !node.force_sole_voter(environment, *group, bounds)
        });
    }
    simulation.record_coverage("partial recoveries");
}

pub async fn run_partial_recovery_workload(simulation: &Simulation) {
    let fleet = Fleet::new(simulation, &History::default());
    let operator = &fleet.start_process("operator", Role::Operator).await;
    let client = &operator.client;
    let [intact, lost] = choose_partitions(operator).await;
    let accounts = Vec::from_iter((0..ACCOUNT_COUNT).map(|index| format!("accounts/{index}")));
    let accounts = Vec::from_iter(accounts.iter().map(String::as_str));
    let intact_names = [&accounts[..], &SWAPPED[..1], &PAIR].concat();
    for (names, placement) in [(&intact_names[..], &intact), (&[LEDGER, SWAPPED[1]], &lost)] {
        let specs = names.iter().map(|name| CollectionSpec::table(*name).with_retention(RETENTION));
        let specs = Vec::from_iter(specs);
        operator.retry_call(async || client.ensure_collections(&specs).await).await;
        move_tables(operator, names, placement.group).await;
    }
    let lease = operator.open_lease(DEFAULT_LEASE_DURATION).await;
    for names in [&SWAPPED[..1], &SWAPPED[1..], &PAIR] {
        operator.retry_call(async || commit_key(&lease, names, names[0]).await).await;
    }
    simulation.sleep(Duration::from_secs(2)).await;

    let survivor = simulation.choose(&lost.replicas).expect("a partition has replicas");
    let image = simulation.draw_bool(0.2).then(|| simulation.world().nodes[&survivor].disk.clone());
    if image.is_some() {
        move_tables(operator, &PAIR[..1], lost.group).await;
        simulation.sleep(Duration::from_secs(1)).await;
        simulation.record_coverage("recoveries from an image");
    }
    kill_node(simulation, survivor);
    operator.retry_call(async || commit_key(&lease, &[LEDGER], "first").await).await;

    let (acknowledged, answers) = (RefCell::new(Vec::new()), RefCell::new(Vec::new()));
    let unused_accounts = RefCell::new(accounts.clone());
    let take_account = || unused_accounts.borrow_mut().pop();
    let run_writer = async || {
        while let Some(name) = take_account() {
            if commit_key(&lease, &[name, LEDGER], name).await.is_ok() {
                acknowledged.borrow_mut().push(name);
            }
        }
    };
    let swap_tables = async {
        let tables = client.resolve_collections(&SWAPPED).await?;
        client.swap_collections(&tables[0], &tables[1]).await
    };
    let run_reader = async |name| {
        loop {
            let answer = read_keys(operator, name, ReadTime::Latest).await;
            answers.borrow_mut().extend(answer.map(|answer| (name, answer)));
            simulation.sleep_about(RETRY_INTERVAL).await;
        }
    };
    let stop_intact_cell = async {
        let scenario = &simulation.scenario;
        let round_trip =
            scenario.sync_latency + scenario.network_latency + scenario.zone_round_trip;
        simulation.sleep(round_trip * simulation.draw(2..12)).await;
        intact.replicas.iter().for_each(|id| kill_node(simulation, *id));
    };
    let writers = join_all((0..WRITER_COUNT).map(|_| run_writer()));
    let readers = join_all(SWAPPED.map(run_reader));
    let load = async { futures::join!(writers, swap_tables, readers, stop_intact_cell) };
    simulation.run_until(simulation.now() + Duration::from_secs(3), Box::pin(load)).await;
    drop(lease);

    let mut wiped = BTreeSet::from_iter(lost.replicas.iter().copied());
    if simulation.draw_bool(0.5) {
        let topology = simulation.world().environment.topology.clone();
        wiped.extend(&topology.get_group(GroupId::CATALOG).expect("it exists").replicas);
    }
    wiped.retain(|id| *id != survivor && !intact.replicas.contains(id));
    wiped.iter().for_each(|id| kill_node(simulation, *id));
    rebuild_groups(simulation, &wiped, (survivor, image)).await;

    let refused = list_refused_collections(operator).await;
    let named = BTreeSet::from_iter(refused.into_iter().map(|(_, it)| it.name));
    for name in acknowledged.take().into_iter().filter(|name| !named.contains(*name)) {
        let keys = read_final_keys(operator, name, ReadTime::Latest).await;
        assert!(
            keys.is_some_and(|keys| keys.contains(name.as_bytes())),
            "an unnamed table lacks an acknowledged commit: name={name}"
        );
    }
    if accounts.iter().any(|name| !named.contains(*name)) {
        simulation.record_coverage("recoveries with unnamed tables");
    }
    let update = LossUpdate::Accept(named.iter().cloned().collect());
    poll_world(operator, |world| world.update_losses(&update)).await;
    let moved_keys = read_final_keys(operator, PAIR[0], ReadTime::Latest).await;
    assert!(
        moved_keys.is_some_and(|keys| !keys.is_empty()) || named.contains(PAIR[1]),
        "an unnamed table has half of a transaction: name={}",
        PAIR[1]
    );
    for (name, (timestamp, expected)) in answers.take() {
        let actual = read_final_keys(operator, name, ReadTime::At(timestamp)).await;
        assert!(
            actual.is_none_or(|keys| keys == expected),
            "a past time has a second answer: name={name}, timestamp={timestamp}"
        );
        simulation.record_coverage("repeated reads");
    }
}
