//! Starts the compute clusters, replaces their workers, and fails one controller.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::ValueEnum;
use jovial_client::{Client, ClientConfig, LeaseOptions, OwnerKind};
use jovial_cluster::Signal;
use jovial_services::{
    CancellationToken, Dataflow, OperatorWorkload, ProcessOptions, ViewDefinition, Workload,
    run_controller,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::layout::format_cluster_name;
use super::{FAULTED_CLUSTER, Options};
use crate::Fleet;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum ControllerFault {
    /// SIGSTOP
    Pause,
    /// SIGKILL
    Kill,
    /// Its main loop blocks while its heartbeat thread runs. This controller is the library, in
    /// this process, with a workload that blocks
    Hang,
}

enum FaultedController {
    /// An index in the cluster's services.
    Process(usize),
    /// Cancelling the token makes the workload block.
    Embedded(CancellationToken),
}

pub struct Faults<'a> {
    options: &'a Options,
    controller: FaultedController,
    /// The cluster of each worker, and its index in the services.
    workers: Vec<(String, usize)>,
}

impl<'a> Faults<'a> {
    pub fn start_clusters(fleet: &mut Fleet, options: &'a Options) -> Result<Self> {
        let faulted_name = format_cluster_name(FAULTED_CLUSTER);
        let controller = match options.controller_fault {
            Some(ControllerFault::Hang) => {
                FaultedController::Embedded(start_hanging_controller(fleet, faulted_name))
            }
            _ => FaultedController::Process(fleet.spawn_controller(&faulted_name, &[])?),
        };
        let mut workers = Vec::new();
        for index in 0..options.clusters {
            let name = format_cluster_name(index);
            if index != FAULTED_CLUSTER {
                fleet.spawn_controller(&name, &[])?;
            }
            for _ in 0..options.workers {
                workers.push((name.clone(), fleet.spawn_worker(&name)?));
            }
        }
        Ok(Self { options, controller, workers })
    }

    /// Runs until the end of the load. Returns the number of replaced workers.
    pub async fn inject_faults(&mut self, fleet: &mut Fleet, start: Instant) -> Result<usize> {
        let Options { duration, worker_exit_interval: interval, .. } = *self.options;
        let exit_count = duration.as_millis().checked_div(interval.as_millis()).unwrap_or(0) as u32;
        let exits = (0..exit_count).map(|index| (interval * index + interval / 2, Some(index)));
        let mut schedule: Vec<_> = exits.chain([(duration / 2, None)]).collect();
        schedule.sort();
        let mut random = StdRng::seed_from_u64(self.options.seed);
        for (offset, exit_index) in schedule {
            tokio::time::sleep_until((start + offset).into()).await;
            let Some(exit_index) = exit_index else {
                self.fail_controller(fleet).await?;
                continue;
            };
            let worker_index = random.random_range(0..self.workers.len());
            let (cluster, service_index) = &mut self.workers[worker_index];
            let signal = if exit_index % 2 == 0 { Signal::SIGKILL } else { Signal::SIGTERM };
            fleet.cluster.services[*service_index].send_signal(signal);
            *service_index = fleet.spawn_worker(cluster)?;
        }
        Ok(exit_count as usize)
    }

    async fn fail_controller(&self, fleet: &mut Fleet) -> Result<()> {
        match (&self.controller, self.options.controller_fault) {
            (_, None) => {}
            (FaultedController::Process(index), Some(fault)) => {
                let is_pause = fault == ControllerFault::Pause;
                let signal = if is_pause { Signal::SIGSTOP } else { Signal::SIGKILL };
                fleet.cluster.services[*index].send_signal(signal);
            }
            (FaultedController::Embedded(hang), Some(_)) => {
                hang.cancel();
                // A change of the cluster's membership makes the controller call its workload.
                let mut member = LeaseOptions::new(OwnerKind::Controller, "bench");
                member.cluster = Some(format_cluster_name(FAULTED_CLUSTER));
                let lease = fleet.client.open_lease(member).await?;
                tokio::spawn(async move {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                    lease.request_close().await
                });
            }
        }
        Ok(())
    }

    /// Starts a successor for the failed controller.
    pub fn repair_controller(&self, fleet: &mut Fleet) -> Result<()> {
        if self.options.controller_fault.is_some() {
            fleet.spawn_controller(&format_cluster_name(FAULTED_CLUSTER), &[])?;
        }
        Ok(())
    }
}

struct HangingWorkload(CancellationToken);

impl Workload for HangingWorkload {
    fn validate_plan(&self, plan: &str, input_count: usize) -> jovial_client::Result<()> {
        OperatorWorkload.validate_plan(plan, input_count)
    }

    fn build_dataflow(&self, view: &ViewDefinition) -> jovial_client::Result<Box<dyn Dataflow>> {
        OperatorWorkload.build_dataflow(view)
    }

    fn estimate_load(&self, _view: &ViewDefinition) -> u32 {
        while self.0.is_cancelled() {
            std::thread::park();
        }
        1
    }
}

/// Runs a controller on a thread that lasts until the process exits. After the returned token is
/// cancelled, it hangs at the next change of the cluster's members or views.
pub fn start_hanging_controller(fleet: &Fleet, cluster: String) -> CancellationToken {
    let hang = CancellationToken::new();
    let workload = Arc::new(HangingWorkload(hang.clone()));
    let config = ClientConfig::new(fleet.cluster.addresses());
    let lease_duration = Duration::from_secs(10);
    let options = ProcessOptions { cluster, name: "embedded".into(), lease_duration };
    std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(async {
            let client = Client::connect(config).await?;
            anyhow::Ok(
                run_controller(&client, &options, workload, &CancellationToken::new()).await?,
            )
        })
    });
    hang
}
