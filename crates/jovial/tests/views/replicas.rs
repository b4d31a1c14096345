//! Clusters with several replicas, and drains.

use std::sync::Arc;

use jovial_client::{Error, Rows};
use jovial_services::{
    CancellationToken, Dataflow, ProcessOptions, ViewState, ViewStatus, Workload, list_clusters,
    list_view_statuses, run_worker, set_replica_count,
};
use tokio::sync::watch;

use super::*;

/// The built-in operators, whose dataflows are built only while `is_open`, and fail while `is_failing`.
#[derive(Clone, Default)]
pub(super) struct GatedWorkload {
    pub is_open: watch::Sender<bool>,
    pub is_failing: watch::Sender<bool>,
    /// A dataflow has had to wait for `is_open`.
    pub is_blocked: watch::Sender<bool>,
}

struct GatedDataflow(Box<dyn Dataflow>, watch::Receiver<bool>);

impl Workload for GatedWorkload {
    fn validate_plan(&self, plan: &str, input_count: usize) -> Result<()> {
        OperatorWorkload.validate_plan(plan, input_count)
    }

    fn build_dataflow(&self, view: &ViewDefinition) -> Result<Box<dyn Dataflow>> {
        while !*self.is_open.borrow() {
            self.is_blocked.send_replace(true);
            std::thread::sleep(Duration::from_millis(10));
        }
        let dataflow = OperatorWorkload.build_dataflow(view)?;
        Ok(Box::new(GatedDataflow(dataflow, self.is_failing.subscribe())))
    }
}

impl Dataflow for GatedDataflow {
    fn insert_rows(&mut self, input_index: usize, timestamp: Timestamp, rows: &Rows) {
        self.0.insert_rows(input_index, timestamp, rows);
    }

    fn advance_to(&mut self, upper: Timestamp) -> Vec<(Timestamp, Rows)> {
        self.0.advance_to(upper)
    }

    fn check_output(&self) -> Result<()> {
        match *self.1.borrow() {
            true => Err(Error::invalid("this worker is failing")),
            false => self.0.check_output(),
        }
    }
}

impl Fixture {
    /// Runs a worker of `c1` in this process.
    pub(super) fn start_gated_worker(&self, is_open: bool) -> GatedWorkload {
        let (workload, shutdown) = (GatedWorkload::default(), CancellationToken::new());
        workload.is_open.send_replace(is_open);
        let (client, result) = (self.fleet.client.clone(), workload.clone());
        tokio::spawn(async move {
            let (cluster, name) = ("c1".into(), "gated".into());
            let options = ProcessOptions { cluster, name, lease_duration: Duration::from_secs(10) };
            run_worker(&client, &options, Arc::new(workload), &shutdown).await.unwrap();
        });
        result
    }

    pub(super) async fn get_status(&self) -> ViewStatus {
        let views = list_view_statuses(&self.fleet.client).await.unwrap();
        views.into_iter().find(|it| it.definition.output.id == self.view.id()).unwrap()
    }

    pub(super) async fn wait_for_replicas(&self, expected_count: usize) {
        let get_count = async || self.get_status().await.current_replica_count;
        wait_until("the replicas", async || get_count().await == expected_count).await;
    }

    /// Starts a controller and `replica_count` workers, and returns their indexes in that order.
    pub(super) async fn start_replicas(&mut self, replica_count: usize) -> Vec<usize> {
        set_replica_count(&self.fleet.lease, "c1", replica_count).await.unwrap();
        let mut services = vec![self.fleet.spawn_controller("c1", &[]).unwrap()];
        services.extend((0..replica_count).map(|_| self.fleet.spawn_worker("c1").unwrap()));
        self.wait_for_replicas(replica_count).await;
        services
    }
}

#[tokio::test]
async fn continue_on_last_replica_without_controller() {
    let mut fixture = Fixture::start().await;
    set_replica_count(&fixture.fleet.lease, "c1", 3).await.unwrap();
    let controller = fixture.fleet.spawn_controller("c1", &[]).unwrap();
    let workers = [(); 2].map(|()| fixture.fleet.spawn_worker("c1").unwrap());
    // Its longer lease outlasts a loaded machine, since no controller could assign it again.
    fixture.start_gated_worker(true);
    fixture.wait_for_replicas(3).await;
    fixture.send_signal(controller, Signal::SIGKILL);
    let mut commits = vec![fixture.commit_row().await];
    for (worker, signal) in [
        (workers[0], Signal::SIGSTOP),
        (workers[1], Signal::SIGKILL),
        (workers[0], Signal::SIGCONT),
    ] {
        fixture.send_signal(worker, signal);
        commits.extend([fixture.commit_row().await, fixture.commit_row().await]);
        fixture.assert_history(&commits).await;
    }
    let get_count =
        async || list_clusters(&fixture.fleet.client).await.unwrap()[0].under_replicated_view_count;
    wait_until("the summary", async || get_count().await == 1).await;
}

#[tokio::test]
async fn follow_replica_count_through_failover_of_controller() {
    let mut fixture = Fixture::start().await;
    let services = fixture.start_replicas(2).await;
    fixture.fleet.spawn_controller("c1", &[]).unwrap();
    fixture.send_signal(services[0], Signal::SIGTERM);
    fixture.wait_for_epoch(Epoch(2)).await;
    fixture.wait_for_replicas(2).await;
    let mut commits = Vec::new();
    for replica_count in [1, 2] {
        set_replica_count(&fixture.fleet.lease, "c1", replica_count).await.unwrap();
        commits.push(fixture.commit_row().await);
        fixture.wait_for_replicas(replica_count).await;
    }
    fixture.assert_history(&commits).await;
    for replica_count in [0, 17] {
        let error = set_replica_count(&fixture.fleet.lease, "c1", replica_count).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Invalid, "{error}");
    }
}

#[tokio::test]
async fn drain_worker_only_once_its_successor_has_hydrated() {
    let mut fixture = Fixture::start().await;
    fixture.fleet.spawn_controller("c1", &[]).unwrap();
    let arguments = ["worker", "--cluster", "c1", "--lease", "10s"].map(String::from).into();
    let role = jovial_proto::Role::Worker;
    let worker = fixture.fleet.cluster.spawn_service("worker", &role, None, arguments).unwrap();
    fixture.wait_for_replicas(1).await;
    let successor = fixture.start_gated_worker(false);
    let client = fixture.fleet.client.clone();
    let count_workers = async || list_clusters(&client).await.unwrap()[0].worker_count;
    wait_until("the successor", async || count_workers().await == 2).await;

    fixture.send_signal(worker, Signal::SIGTERM);
    let list_replicas = async || list_assignments(&client, "c1").await.unwrap();
    wait_until("the move", async || list_replicas().await.iter().any(|it| it.is_outgoing)).await;
    let mut commits = vec![fixture.commit_row().await];
    fixture.assert_history(&commits).await;
    fixture.fleet.cluster.services[worker].ensure_running().unwrap();

    successor.is_open.send_replace(true);
    wait_until("the drain", async || count_workers().await == 1).await;
    let process = &mut fixture.fleet.cluster.services[worker];
    assert!(process.wait_for_exit(std::time::Instant::now() + TIMEOUT).unwrap().success());
    commits.push(fixture.commit_row().await);
    fixture.assert_history(&commits).await;
}

#[tokio::test]
async fn leave_gap_only_while_every_replica_has_failed() {
    let mut fixture = Fixture::start().await;
    set_replica_count(&fixture.fleet.lease, "c1", 2).await.unwrap();
    fixture.fleet.spawn_controller("c1", &[]).unwrap();
    let workers = [(); 2].map(|()| fixture.start_gated_worker(true));
    let mut commits = Vec::new();
    for workload in &workers {
        fixture.wait_for_replicas(2).await;
        workload.is_failing.send_replace(true);
        commits.push(fixture.commit_row().await);
        fixture.wait_for_replicas(1).await;
        commits.push(fixture.commit_row().await);
        fixture.assert_history(&commits).await;
        assert_eq!(fixture.get_status().await.state, ViewState::Current);
        workload.is_failing.send_replace(false);
    }

    // Either replica ends the gap, whichever has extended it.
    for (index, recovering) in workers.iter().enumerate() {
        workers.iter().for_each(|workload| _ = workload.is_failing.send_replace(true));
        let failed_at = ReadTime::At(fixture.commit_row().await);
        let error = fixture.read_count(&fixture.view, failed_at).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Compacted, "{error}");
        recovering.is_failing.send_replace(false);
        let expected = Ok(vec![(commits.len() + index + 1).to_string()]);
        let read_latest = async || fixture.read_count(&fixture.view, ReadTime::Latest).await;
        wait_until("the recomputation", async || read_latest().await == expected).await;
    }
}

#[tokio::test]
async fn resume_after_outdated_recomputation_while_other_replica_restarts() {
    let mut fixture = Fixture::start().await;
    set_replica_count(&fixture.fleet.lease, "c1", 2).await.unwrap();
    fixture.fleet.spawn_controller("c1", &[]).unwrap();
    let slow = fixture.start_gated_worker(true);
    fixture.wait_for_replicas(1).await;
    slow.is_failing.send_replace(true);
    let failed_at = ReadTime::At(fixture.commit_row().await);
    let error = fixture.read_count(&fixture.view, failed_at).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Compacted, "{error}");

    // One replica begins to recompute, and another ends the gap before it.
    slow.is_open.send_replace(false);
    wait_until("the recomputation", async || *slow.is_blocked.borrow()).await;
    slow.is_failing.send_replace(false);
    let worker = fixture.fleet.spawn_worker("c1").unwrap();
    fixture.wait_for_replicas(1).await;
    fixture.send_signal(worker, Signal::SIGKILL);
    let time = ReadTime::At(fixture.commit_row().await);
    fixture.wait_for_replicas(0).await;
    slow.is_open.send_replace(true);
    assert_eq!(fixture.read_count(&fixture.view, time).await, Ok(vec!["2".into()]));
}

#[tokio::test]
async fn leave_no_gap_until_the_controller_has_reassigned_a_lost_replica() {
    let mut fixture = Fixture::start().await;
    set_replica_count(&fixture.fleet.lease, "c1", 2).await.unwrap();
    let controller = fixture.fleet.spawn_controller("c1", &[]).unwrap();
    let worker = fixture.fleet.spawn_worker("c1").unwrap();
    let failing = fixture.start_gated_worker(true);
    fixture.wait_for_replicas(2).await;
    fixture.fleet.spawn_worker("c1").unwrap();
    let client = fixture.fleet.client.clone();
    let count_workers = async || list_clusters(&client).await.unwrap()[0].worker_count;
    wait_until("the spare worker", async || count_workers().await == 3).await;

    fixture.send_signal(controller, Signal::SIGSTOP);
    fixture.send_signal(worker, Signal::SIGKILL);
    wait_until("the end of its lease", async || count_workers().await == 2).await;
    failing.is_failing.send_replace(true);
    let commits = [fixture.commit_row().await];
    fixture.wait_for_replicas(0).await;
    // The failed replica decides several times meanwhile.
    tokio::time::sleep(Duration::from_millis(500)).await;
    fixture.send_signal(controller, Signal::SIGCONT);
    fixture.assert_history(&commits).await;
}
