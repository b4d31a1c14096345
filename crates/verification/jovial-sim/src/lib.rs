//! Deterministic simulation of the production state machines.
//!
//! One seed selects a scenario and every delay and fault in it, so it replays exactly. The client
//! library, the request filter, the planes and the publisher are the production code. The network,
//! the clocks, the write-ahead log and the storage engine are models.
//!
//! A run fails if an assertion of the product or of the simulator fails, if `jovial-check` finds a
//! broken promise in the clients' histories, or if the cluster does not converge after the faults.

mod connection;
mod counter;
mod faults;
mod health;
mod history;
mod invariants;
mod network;
mod node;
mod scenario;
mod simulation;
mod storage;
mod timeline;
mod workload;
mod world;

use std::collections::BTreeMap;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, join, select};
use jovial_check::Coverage;
use jovial_core::catalog::create_initial_topology;
use jovial_proto::control::{Bootstrap, NodeAddress};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

pub use crate::faults::Fault;
use crate::history::History;
pub use crate::scenario::{Profile, Scenario, Selection};
pub use crate::simulation::IS_REPLAYABLE;
use crate::simulation::{Simulation, create_runtime};
pub use crate::workload::{BurstReport, FailoverReport, PhaseReport};
use crate::world::World;

/// The time after the fault phase by which everything must work again.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(90);
/// How long after the faults an operator looks for partitions that cannot elect.
const OPERATOR_DELAY: Duration = Duration::from_secs(8);
const CONVERGENCE_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// What a run that passed has exercised.
#[derive(Clone, Debug, Default)]
pub struct Summary {
    /// A hash of the time and kind of every event.
    pub trace_digest: u64,
    pub event_count: u64,
    pub simulated_time: Duration,
    /// The longest that a client waited for a commit, in `Profile::SingleFault` and `Profile::LostNode`.
    pub longest_commit_wait: Duration,
    /// The measurements of `Profile::Burst`.
    pub burst: Option<BurstReport>,
    /// The measurements of `Profile::Failover`.
    pub failover: Option<FailoverReport>,
    /// How often each kind of event occurred.
    pub counts: BTreeMap<&'static str, u64>,
    /// The evidence that the history checker had.
    pub coverage: Coverage,
}

fn create_world(
    seed: u64,
    selection: Selection,
    modify_scenario: impl FnOnce(&mut Scenario),
) -> World {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut scenario = Scenario::draw(&mut random, selection);
    modify_scenario(&mut scenario);
    tracing::info!(seed, ?scenario);
    let create_address = |index| NodeAddress {
        address: format!("initial-{index}:1"),
        zone: scenario.get_zone(index + 1),
    };
    let bootstrap = Bootstrap {
        cluster_id: 1,
        nodes: (0..scenario.node_count).map(create_address).collect(),
        ..Bootstrap::default()
    };
    let mut topology = create_initial_topology(&bootstrap);
    if scenario.profile == Profile::Replica {
        counter::place_groups(&mut topology, &mut random);
    }
    let mut world = World::new(scenario, random, bootstrap, topology);
    world.nodes.values_mut().for_each(|node| node.start(&mut world.environment));
    world
}

async fn run_recovery(simulation: Simulation) {
    simulation.sleep(simulation.scenario.fault_phase).await;
    loop {
        simulation.sleep(OPERATOR_DELAY).await;
        simulation.world().vouch_for_rebooted_disks();
        simulation.world().recover_partitions();
        simulation.world().restore_sole_damaged_copies();
    }
}

/// Returns a summary with only the profile's own measurements.
async fn run_scenario(simulation: &Simulation, history: &History) -> Summary {
    let (mut burst, mut failover) = (None, None);
    let workload = async {
        match simulation.scenario.profile {
            Profile::Store | Profile::SingleFault => {
                return workload::run_workload(simulation, history).await;
            }
            Profile::LostNode => {
                return workload::run_lost_node_workload(simulation, history).await;
            }
            Profile::Recovery => workload::run_recovery_workload(simulation, history).await,
            Profile::PartialRecovery => workload::run_partial_recovery_workload(simulation).await,
            Profile::Names => workload::run_names_workload(simulation).await,
            Profile::Burst => burst = Some(workload::run_burst_workload(simulation, history).await),
            Profile::Failover => {
                failover = Some(workload::run_failover_workload(simulation, history).await)
            }
            Profile::Replica => {
                simulation.spawn_detached(counter::run_placement(simulation.clone()))
            }
        }
        Duration::ZERO
    };
    let _operator = simulation.spawn(run_recovery(simulation.clone()));
    let ((), longest_commit_wait) = join(faults::run_faults(simulation.clone()), workload).await;
    while simulation.world().check_convergence().is_err() {
        simulation.sleep(CONVERGENCE_POLL_INTERVAL).await;
        simulation.world().start_registered_nodes();
    }
    Summary { longest_commit_wait, burst, failover, ..Summary::default() }
}

async fn run_simulation(
    seed: u64,
    selection: Selection,
    modify_scenario: Box<dyn FnOnce(&mut Scenario) + '_>,
    history: &History,
) -> Summary {
    jovial_client::seed_current_thread(seed);
    let simulation = Simulation::new(create_world(seed, selection, modify_scenario));
    let (scenario, history) = (simulation.clone(), history.clone());
    let scenario = simulation.spawn(async move { run_scenario(&scenario, &history).await });
    let events = simulation.run_events(simulation.scenario.fault_phase + RECOVERY_TIMEOUT);
    let result = select(scenario, std::pin::pin!(events))
        .map(|result| match result {
            Either::Left((measurements, _)) => Some(measurements),
            Either::Right(_) => None,
        })
        .await;
    let mut world = simulation.world();
    let Some(measurements) = result else {
        let (convergence, obstacle) = (world.check_convergence(), world.last_obstacle.clone());
        drop(world);
        panic!(
            "no progress after the faults: last_obstacle={obstacle}, convergence={convergence:?}"
        );
    };
    Summary {
        trace_digest: world.get_trace_digest(),
        event_count: world.event_count,
        simulated_time: world.environment.now,
        counts: std::mem::take(&mut world.environment.invariants.coverage),
        ..measurements
    }
}

/// Runs the simulation of `seed`.
///
/// # Panics
///
/// If the run finds a bug. The message describes it.
pub fn run_seed(seed: u64, selection: Selection) -> Summary {
    run_modified_seed(seed, selection, |_| {})
}

/// Like [`run_seed`], but first applies `modify_scenario` to the drawn scenario.
pub fn run_modified_seed(
    seed: u64,
    selection: Selection,
    modify_scenario: impl FnOnce(&mut Scenario),
) -> Summary {
    run_and_check_seed(seed, selection, Box::new(modify_scenario))
}

/// It is not generic, so that each test binary need not compile the whole simulation again.
#[inline(never)]
fn run_and_check_seed(
    seed: u64,
    selection: Selection,
    modify_scenario: Box<dyn FnOnce(&mut Scenario) + '_>,
) -> Summary {
    let history = History::default();
    let summary =
        create_runtime(seed).block_on(run_simulation(seed, selection, modify_scenario, &history));
    Summary { coverage: history.check(), ..summary }
}
