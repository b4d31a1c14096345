//! Deterministic simulation of the production state machines.
//!
//! One seed selects a scenario and every delay and fault in it, so it replays exactly. The planes,
//! the publisher and the client's retry logic are the production code. The network, the clocks, the
//! write-ahead log and the storage engine are models.
//!
//! A run fails if an assertion of the product or of the simulator fails, if `jovial-check` finds a
//! broken promise in the clients' histories, or if the cluster does not converge after the faults.

mod client;
mod counter;
mod faults;
mod health;
mod invariants;
mod network;
mod node;
mod scenario;
mod simulation;
mod storage;
mod world;

use std::path::Path;
use std::time::Duration;

use futures::FutureExt;
use futures::executor::LocalPool;
use futures::future::join;
use jovial_check::Coverage;
use jovial_core::catalog::create_initial_topology;
use jovial_proto::control::{Bootstrap, NodeAddress};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

pub use crate::faults::Fault;
use crate::scenario::Scenario;
pub use crate::scenario::{Profile, Selection};
use crate::simulation::Simulation;
use crate::world::World;

/// The time after the fault phase by which everything must work again.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(90);
/// How long after the faults an operator looks for partitions that cannot elect.
const OPERATOR_DELAY: Duration = Duration::from_secs(8);
const CONVERGENCE_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A memory file system, since a history is flushed after every mutation.
const HISTORY_DIRECTORY: &str = "/dev/shm";

/// What a run that passed has exercised.
#[derive(Clone, Debug, Default)]
pub struct Summary {
    /// A hash of the time and kind of every event.
    pub trace_digest: u64,
    pub event_count: u64,
    pub simulated_time: Duration,
    pub fault_count: u64,
    pub snapshot_count: u64,
    pub archive_load_count: u64,
    /// The waiting reads that a source's writer was told of.
    pub reported_reader_count: u64,
    /// The longest that a client waited for a commit, in `Profile::SingleFault`.
    pub longest_commit_wait: Duration,
    pub coverage: Coverage,
}

fn create_world(seed: u64, selection: Selection) -> World {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let scenario = Scenario::draw(&mut random, selection);
    tracing::info!(seed, ?scenario);
    let create_address =
        |index| NodeAddress { address: format!("founder-{index}:1"), zone: String::new() };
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
        simulation.world().recover_partitions();
    }
}

async fn run_scenario(simulation: Simulation, history_directory: Box<Path>) -> Summary {
    let workload = async {
        if simulation.scenario.profile != Profile::Replica {
            return client::run_workload(simulation.clone(), &history_directory).await;
        }
        simulation.spawn_detached(counter::run_placement(simulation.clone()));
        Duration::ZERO
    };
    let _operator = simulation.spawn(run_recovery(simulation.clone()));
    let (fault_count, longest_commit_wait) =
        join(faults::run_faults(simulation.clone()), workload).await;
    while simulation.world().check_convergence().is_err() {
        simulation.sleep(CONVERGENCE_POLL_INTERVAL).await;
    }
    Summary { fault_count, longest_commit_wait, ..Summary::default() }
}

/// Runs the simulation of `seed`.
///
/// # Panics
///
/// If the run finds a bug. The message describes it.
pub fn run_seed(seed: u64, selection: Selection) -> Summary {
    let directory = tempfile::TempDir::with_prefix_in("jovial-sim-", HISTORY_DIRECTORY)
        .expect("the history directory is writable");
    let mut executor = LocalPool::new();
    let simulation = Simulation::new(create_world(seed, selection), executor.spawner());
    let mut task = simulation.spawn(run_scenario(simulation.clone(), directory.path().into()));
    let summary = loop {
        executor.run_until_stalled();
        if let Some(summary) = (&mut task).now_or_never() {
            break summary;
        }
        let mut world = simulation.world();
        if world.environment.now > simulation.scenario.fault_phase + RECOVERY_TIMEOUT {
            let cause =
                world.check_convergence().err().unwrap_or_else(|| world.last_obstacle.clone());
            drop(world);
            panic!("no progress after the faults: {cause}");
        }
        while !world.run_next_event() {}
    };
    drop(executor);

    let mut coverage = Coverage::default();
    if simulation.scenario.profile != Profile::Replica {
        let report = jovial_check::check_files(&[directory.path().to_owned()])
            .expect("the histories are readable");
        assert!(report.violations.is_empty(), "a promise is broken: {}", report.violations[0]);
        coverage = report.coverage;
    }
    let world = simulation.world();
    Summary {
        trace_digest: world.get_trace_digest(),
        event_count: world.event_count,
        simulated_time: world.environment.now,
        snapshot_count: world.environment.invariants.snapshot_count,
        archive_load_count: world.environment.invariants.archive_load_count,
        reported_reader_count: world.environment.invariants.reported_reader_count,
        coverage,
        ..summary
    }
}
