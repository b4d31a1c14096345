//! The client processes of one simulation, and what must work again after the faults. They use only
//! the public API of the client library, and record their calls for the independent checker.

mod actor;
mod backups;
mod bulk;
mod burst;
mod failover;
mod holds;
mod keyed;
mod late_release;
mod listener;
mod lost_node;
mod names;
mod operator;
mod partial_recovery;
mod process;
mod quotas;
mod reads;
mod recovery;
mod replica_reads;
mod sinks;
mod streams;
mod trailing_holds;
mod views;
mod watchers;
mod writes;

use std::rc::Rc;
use std::slice::from_ref;
use std::time::Duration;

use futures::future::{RemoteHandle, join_all};
use jovial_check::history::{Call, Observation, Reply};
use jovial_client::CollectionKind::{self, Source, Table};
use jovial_client::{ErrorKind, HoldDescription, LeaseState, ReadTime, Timestamp};
use jovial_proto::Role;
use jovial_proto::control::DEFAULT_LEASE_DURATION;

pub use self::burst::{BurstReport, run_burst_workload};
pub use self::failover::{FailoverReport, PhaseReport, run_failover_workload};
use self::holds::HoldSet;
pub use self::lost_node::run_lost_node_workload;
pub use self::names::run_names_workload;
pub use self::partial_recovery::run_partial_recovery_workload;
use self::process::{Fleet, Process};
use self::recovery::Identifiers;
use self::writes::Writer;
use crate::faults::Fault;
use crate::history::History;
use crate::scenario::Profile;
use crate::simulation::Simulation;

/// A bound on the number of client processes.
pub const MAX_PROCESS_COUNT: u32 = 12;

const COLLECTIONS: [(&str, CollectionKind); 9] = [
    ("t0/a", Table),
    ("t0/b", Table),
    ("t0/s", Source),
    ("t1/a", Table),
    ("t1/b", Table),
    ("t1/s", Source),
    ("t2/a", Table),
    ("t2/b", Table),
    ("t2/s", Source),
];
const DROPPABLE_NAMES: [&str; 3] = ["t1/b", "t2/b", "t2/s"];
const RELEASE_DEADLINE: Duration = Duration::from_millis(30_100);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

impl Process {
    fn spawn<T: 'static>(
        self: &Rc<Self>,
        task: impl AsyncFnOnce(&Self) -> T + 'static,
    ) -> RemoteHandle<T> {
        let process = self.clone();
        self.simulation.spawn(async move { task(&process).await })
    }

    /// Runs `task`, and cancels it at the end of the fault phase.
    fn spawn_for_fault_phase(
        self: &Rc<Self>,
        task: impl AsyncFnOnce(&Self) + 'static,
    ) -> RemoteHandle<()> {
        self.spawn(async |process| {
            let simulation = &process.simulation;
            simulation.run_until(simulation.scenario.fault_phase, Box::pin(task(process))).await;
        })
    }
}

/// Takes a hold and falls silent. `operator` lists the holds when they must have been released.
async fn run_silent_owner(owner: &Process, operator: &Process) {
    let lease = owner.open_lease(DEFAULT_LEASE_DURATION).await;
    let (table, mut holds) =
        (owner.resolve_name(COLLECTIONS[0].0).await, HoldSet::new(owner, &lease));
    while holds.add_collections(vec![table.clone()]).await.is_err() {
        owner.simulation.sleep(RETRY_INTERVAL).await;
    }
    owner.stall_connections(false, owner.simulation.now() + 100 * RELEASE_DEADLINE);
    operator.record_observation(Observation::Silenced { process: owner.name.to_string() });
    operator.simulation.sleep(RELEASE_DEADLINE).await;
    let describe = |holds: &Vec<HoldDescription>| {
        Reply::HoldOwners(holds.iter().map(|it| it.lease.0).collect())
    };
    let list_holds = async || {
        operator
            .record_operation(
                Call::ListHolds,
                operator.client.list_holds(from_ref(&table)),
                describe,
            )
            .await
    };
    operator.retry_call(list_holds).await;
}

/// Commits to the tables `names`, or to random ones, under a lease of the default duration. Returns
/// the longest wait for a commit.
async fn run_healthy_session(process: &Process, names: Option<[&str; 2]>) -> Duration {
    let (simulation, lease) =
        (&process.simulation, process.open_lease(DEFAULT_LEASE_DURATION).await);
    let (writer, mut longest_wait) = (Writer::new(process, &lease), Duration::ZERO);
    while simulation.is_fault_phase() {
        let started_at = simulation.now();
        let commit = async || {
            assert!(lease.state() != LeaseState::Fenced, "a healthy lease expired: {lease:?}");
            match names {
                Some(names) => {
                    writer
                        .insert_into_all(
                            join_all(names.map(|name| process.resolve_name(name))).await,
                        )
                        .await
                }
                None => writer.commit_blind().await,
            }
        };
        process.retry_call(commit).await;
        let wait = simulation.now() - started_at;
        if wait > longest_wait {
            tracing::info!(?started_at, ?wait, process = %process.name, ?names, "longest commit so far");
            longest_wait = wait;
        }
        simulation.sleep_about(RETRY_INTERVAL).await;
    }
    longest_wait
}

/// Waits for the moves, writes to all tables at once, and reads every collection.
async fn check_final_state(operator: &Process) {
    let (client, simulation) = (&operator.client, &operator.simulation);
    let list_entries = async || client.list_catalog_entries(None).await;
    while let Some(entry) =
        operator.retry_call(list_entries).await.iter().find(|it| it.moving_to.is_some())
    {
        simulation.report_obstacle(format!("a move has not finished: {entry:?}"));
        simulation.sleep_about(RETRY_INTERVAL).await;
    }
    commit_to_all_tables(operator).await;
    join_all(COLLECTIONS.map(|(name, _)| read_name(operator, name))).await;
}

async fn commit_to_all_tables(process: &Process) {
    let lease = process.open_lease(DEFAULT_LEASE_DURATION).await;
    let commit = async || {
        let tables = process.client.resolve_collections(&process.list_names(Some(Table))).await?;
        Writer::new(process, &lease).insert_into_all(tables).await
    };
    process.retry_call(commit).await;
}

/// Reads the collection that has `name` now, so a cached predecessor must be replaced by itself.
async fn read_name(process: &Process, name: &str) {
    let read = async || {
        let collection = process.client.resolve_collection(name).await?;
        let time = match collection.kind() {
            Table => ReadTime::Latest,
            Source => match process.describe_collection(&collection).await? {
                source
                    if source.upper
                        <= source
                            .gaps
                            .last()
                            .map_or(source.since, |gap| gap.1.max(source.since)) =>
                {
                    return Ok(Timestamp::MIN);
                }
                source => {
                    let time = ReadTime::At(source.upper.previous());
                    return process
                        .read_versioned_snapshot(&[collection], time, Some(source.history_version))
                        .await;
                }
            },
        };
        process.read_snapshot(&[collection], time).await
    };
    process.retry_call(read).await;
}

/// Runs the clients of `Profile::Recovery`, and then checks that every collection works.
pub async fn run_recovery_workload(simulation: &Simulation, history: &History) {
    let (fleet, identifiers) =
        (Fleet::new(simulation, &History::default()), Identifiers::default());
    let operator = fleet.start_process("operator", Role::Operator).await;
    operator.create_collections(&COLLECTIONS.map(|(name, _)| name)).await;
    let has_moves = simulation.scenario.has_moves;
    let mut tasks =
        Vec::from_iter(has_moves.then(|| operator.spawn_for_fault_phase(operator::run_moves)));
    for _ in 0..3 {
        let (process, identifiers) =
            (fleet.start_process("session", Role::Session).await, identifiers.clone());
        tasks.push(process.spawn_for_fault_phase(listener::run_listener));
        tasks.push(process.spawn_for_fault_phase(streams::run_log_streams));
        tasks.push(
            process.spawn_for_fault_phase(async move |it| {
                recovery::run_session(it, &identifiers).await
            }),
        );
    }
    let recover = async {
        crate::faults::force_recovery(simulation.clone()).await;
        recovery::run_recovered_clients(&operator, history).await;
    };
    futures::join!(join_all(tasks), recover);
    check_final_state(&operator).await;
}

/// Runs the clients, and then checks that every collection works. Returns the longest wait for a
/// commit, if the profile measures it.
pub async fn run_workload(simulation: &Simulation, history: &History) -> Duration {
    let (scenario, fleet) = (&simulation.scenario, Fleet::new(simulation, history));
    let start_session = |kind| fleet.start_process(kind, Role::Session);
    let (operator, observer, session, tenant, first_candidate, second_candidate) = futures::join!(
        fleet.start_process("operator", Role::Operator),
        start_session("observer"),
        start_session("session"),
        fleet.start_process("tenant", Role::Tenant { tenant: "t1".into() }),
        start_session("candidate"),
        start_session("candidate"),
    );
    operator.create_collections(&COLLECTIONS.map(|(name, _)| name)).await;

    let mut tasks = vec![
        observer.spawn(watchers::watch_frontiers),
        observer.spawn_for_fault_phase(watchers::watch_membership),
        observer.spawn_for_fault_phase(listener::run_listener),
        operator.spawn_for_fault_phase(operator::run_retention_changes),
    ];
    for process in [&session, &tenant] {
        let operator = operator.clone();
        tasks.push(
            process.spawn_for_fault_phase(async move |it| actor::run_session(it, &operator).await),
        );
    }
    for process in [&first_candidate, &second_candidate] {
        let operator = operator.clone();
        tasks.push(
            process
                .spawn_for_fault_phase(async move |it| actor::run_candidate(it, &operator).await),
        );
    }
    tasks.extend(scenario.has_drops.then(|| operator.spawn(operator::run_drops)));
    tasks.extend(scenario.has_moves.then(|| operator.spawn_for_fault_phase(operator::run_moves)));
    if scenario.has_membership_changes {
        tasks.push(operator.spawn_for_fault_phase(operator::run_membership_changes));
    }
    tasks.extend(scenario.has_quotas.then(|| operator.spawn(quotas::run_quota_changes)));
    tasks.extend(scenario.has_backups.then(|| operator.spawn(backups::run_backups)));
    if scenario.has_moves {
        tasks.push(start_session("holder").await.spawn_for_fault_phase(holds::run_idle_holder));
    }
    if scenario.has_trailing_holds {
        let owner = fleet.start_process("controller", Role::Operator).await;
        tasks.push(owner.spawn_for_fault_phase(trailing_holds::run_trailing_holder));
    }
    if scenario.has_busy_session {
        tasks.push(start_session("busy").await.spawn_for_fault_phase(actor::run_busy_session));
    }
    if scenario.has_late_release {
        tasks.push(
            fleet
                .start_process("owner", Role::Operator)
                .await
                .spawn(late_release::run_late_release),
        );
    }
    tasks.extend(streams::spawn_writers(&operator, [&session, &first_candidate]));
    tasks.extend(replica_reads::spawn_reader(&fleet, &observer));
    tasks.extend(sinks::spawn_sinks([&observer, &operator]));
    let mut services = Vec::new();
    if scenario.has_views {
        services = views::start_services(&fleet).await;
        tasks.push(observer.spawn(views::run_view_reader));
    }
    let mut measurements = Vec::new();
    if scenario.profile == Profile::SingleFault {
        let operator = operator.clone();
        tasks.push(
            start_session("silent")
                .await
                .spawn(async move |it| run_silent_owner(it, &operator).await),
        );
        let healthy = start_session("healthy").await;
        measurements.push(healthy.spawn(async |it| run_healthy_session(it, None).await));
        // A slow link affects only some combinations of a gateway and two leaders.
        if matches!(
            scenario.faults[..],
            [Fault::SlowLink | Fault::SlowNetwork | Fault::LowBandwidth]
        ) {
            for process in join_all(["probe"; 3].map(start_session)).await {
                for names in [["t0/a", "t1/a"], ["t1/a", "t2/a"], ["t2/a", "t0/a"]] {
                    measurements.push(
                        process.spawn(async move |it| run_healthy_session(it, Some(names)).await),
                    );
                }
            }
        }
    }
    if scenario.has_large_commits {
        tasks.push(start_session("bulk").await.spawn_for_fault_phase(bulk::run_bulk_writer));
    }
    let (longest_waits, _) = futures::join!(join_all(measurements), join_all(tasks));
    drop(services);

    check_final_state(&operator).await;
    read_name(&tenant, DROPPABLE_NAMES[0]).await;
    let error = tenant
        .client
        .resolve_collection(COLLECTIONS[0].0)
        .await
        .expect_err("it is another tenant's");
    assert!(error.kind != ErrorKind::NotFound, "another tenant's name was looked up: {error}");
    longest_waits.into_iter().max().unwrap_or_default()
}
