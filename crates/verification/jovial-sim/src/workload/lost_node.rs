//! The workload of `Profile::LostNode`. With six or more nodes, a gateway may share no group with a
//! leader, so no replica tells it that the leader is gone.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use jovial_client::CollectionKind;
use jovial_proto::Role;
use jovial_proto::control::{CatalogMutation, DEFAULT_LEASE_DURATION};
use jovial_types::NodeId;

use super::process::{Fleet, Process};
use super::writes::Writer;
use super::{COLLECTIONS, check_final_state};
use crate::history::History;
use crate::simulation::Simulation;

const MAX_COMMIT_WAIT: Duration = Duration::from_secs(5);
/// Every gateway has a route to its leaders by then.
const MIN_LOSS_DELAY: Duration = Duration::from_secs(2);

/// Commits to one table, or to random ones, until the fault phase ends or `gateway` is lost. Returns
/// the longest wait for a commit.
async fn run_gateway_session(
    process: &Process,
    gateway: NodeId,
    lost_node: &Cell<Option<NodeId>>,
) -> Duration {
    let simulation = &process.simulation;
    let lease = process.open_lease(DEFAULT_LEASE_DURATION).await;
    let (writer, mut longest_wait) = (Writer::new(process, &lease), Duration::ZERO);
    let name = simulation.choose(&process.list_names(Some(CollectionKind::Table)));
    let name = name.filter(|_| simulation.draw_bool(0.7));
    let commit = async || match name {
        Some(name) => writer.insert_into_all(vec![process.resolve_name(name).await]).await,
        None => writer.commit_blind().await,
    };
    while simulation.is_fault_phase() {
        let started_at = simulation.now();
        let result =
            simulation.run_until(started_at + MAX_COMMIT_WAIT, process.retry_call(commit)).await;
        if lost_node.get() == Some(gateway) {
            break;
        }
        assert!(
            result.is_some(),
            "no commit within {MAX_COMMIT_WAIT:?}: gateway={gateway}, table={name:?}, started_at={started_at:?}"
        );
        longest_wait = longest_wait.max(simulation.now() - started_at);
        simulation.sleep_about(simulation.scenario.operation_interval).await;
    }
    longest_wait
}

/// Kills or removes the leader of a random group, and stores its id in `lost_node`.
async fn lose_node(operator: &Process, lost_node: &Cell<Option<NodeId>>) {
    let simulation = &operator.simulation;
    simulation.sleep(MIN_LOSS_DELAY + simulation.draw_delay(MIN_LOSS_DELAY / 2)).await;
    let leaders = simulation.world().list_leaders();
    let node = simulation.choose(&leaders).expect("the groups have leaders");
    lost_node.set(Some(node));
    tracing::info!(time = ?simulation.now(), %node, "losing a node");
    if simulation.draw_bool(0.5) {
        crate::faults::kill_node(simulation, node);
        simulation.record_coverage("killed nodes");
    } else {
        let remove = async || {
            if simulation.world().environment.topology.get_node(node).is_some() {
                operator.client.change_catalog(CatalogMutation::RemoveNode { node }).await?;
            }
            Ok(())
        };
        operator.retry_call(remove).await;
        simulation.record_coverage("removed nodes");
    }
}

/// Returns the longest wait for a commit through any node but the lost one.
pub async fn run_lost_node_workload(simulation: &Simulation, history: &History) -> Duration {
    let fleet = Fleet::new(simulation, history);
    let operator = fleet.start_process("operator", Role::Operator).await;
    operator.create_collections(&COLLECTIONS.map(|(name, _)| name)).await;
    let gateways = Vec::from_iter(simulation.world().nodes.keys().copied());
    let lost_node = Cell::new(None);
    let run_session = async |gateway| {
        let process = fleet.start_process_at("session", Role::Session, Some(gateway)).await;
        run_gateway_session(&process, gateway, &lost_node).await
    };
    let (waits, ()) = futures::join!(
        join_all(gateways.into_iter().map(run_session)),
        lose_node(&operator, &lost_node)
    );
    {
        let mut world = simulation.world();
        let (node, environment) = world.get_node(lost_node.get().expect("a node was lost"));
        node.start(environment);
    }
    check_final_state(&operator).await;
    waits.into_iter().max().expect("a cluster has nodes")
}
