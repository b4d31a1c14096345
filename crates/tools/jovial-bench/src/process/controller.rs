//! A controller: watches frontiers, campaigns for its cluster, and under each epoch holds its
//! collections, reads at held times and commits one row per second.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use jovial_check::history::{Call, Observation, Reply};
use jovial_client::{Error, ErrorKind, Leadership, Timestamp};
use parking_lot::Mutex;
use rand::prelude::*;
use tokio::time::{Instant, Interval, MissedTickBehavior};
use tokio_util::task::TaskTracker;

use super::context::{Collections, Context};
use super::frontiers::record_frontiers;
use super::holds::{HeldCollections, Holds};
use super::lease::wait_for_lease;
use super::load::{Arrival, build_samplers, run_stream};
use super::reads::{ReadPlan, audit_collections, read_snapshot};
use super::transaction::commit_blind;
use super::{RETRY_INTERVAL, retry_overloaded, retry_until_available};
use crate::generator::{Phase, RowGenerator};
use crate::measurement::{Measurement, OperationKind};
use crate::protocol::Notice;
use crate::workload::Bounds;

const EPOCH_WRITE_INTERVAL: Duration = Duration::from_secs(1);

struct Controller {
    context: &'static Context,
    collections: Collections,
    held: &'static HeldCollections,
    /// The table that the controller writes under its epoch.
    own_table: u32,
    rows: Mutex<RowGenerator>,
    /// The holds of the current epoch.
    holds: Mutex<Option<Arc<Holds>>>,
}

pub async fn run_controller(context: &'static Context) -> Result<()> {
    let workload = context.workload();
    let numbers = context.layout.list_held_collections(workload, context.slot.index);
    let own_table = context.layout.controller_tables().start + context.slot.index;
    let collections = context.resolve_collections(&[&numbers[..], &[own_table]].concat()).await?;
    let held = Box::leak(Box::new(HeldCollections::new(context, &collections, numbers)));
    let rows = Mutex::new(RowGenerator::new(&workload.transactions, context.create_rng("rows")));
    let controller: &Controller = Box::leak(Box::new(Controller {
        context,
        collections,
        held,
        own_table,
        rows,
        holds: Mutex::new(None),
    }));
    let held = controller.held;
    let numbers = held.handles.iter().map(|c| c.id()).zip(held.numbers.iter().copied()).collect();
    let run = async {
        retry_until_available(|| controller.wait_for_uppers(Timestamp::MIN)).await?;
        context.measure(&Measurement::WatchStarted { time: context.now() });
        // A successor is ready as a standby. The first process is ready once it has its holds.
        if context.incarnation > 0 {
            context.notify(Notice::Ready).await;
        }
        tokio::select! {
            result = controller.run_epochs() => result,
            result = controller.run_until_finished() => result,
        }
    };
    tokio::select! {
        biased;
        result = record_frontiers(context, &held.watch, &numbers) => result,
        result = watch_membership(context) => result,
        result = run => result,
    }
}

/// Follows the cluster's workers, and records each lease that the store reports as gone.
async fn watch_membership(context: &Context) -> Result<()> {
    let cluster = context.settings.format_cluster_name(context.slot);
    let mut watch = context.client.watch_membership(Some(&cluster));
    let mut previous_leases = Vec::new();
    loop {
        let membership = watch.next_membership().await?;
        let leases: Vec<u64> = membership.members.iter().map(|member| member.lease.0).collect();
        for lease in previous_leases.into_iter().filter(|lease| !leases.contains(lease)) {
            context.history.record_observation(Observation::LeaseEnded { lease });
        }
        previous_leases = leases;
    }
}

impl Controller {
    /// Waits until the upper of every held table is above `timestamp`.
    async fn wait_for_uppers(&self, timestamp: Timestamp) -> Result<(), Error> {
        let table_count =
            self.held.numbers.partition_point(|n| self.context.layout.tables().contains(n));
        for table in &self.held.handles[..table_count] {
            self.held.watch.wait_for_upper(table, timestamp).await?;
        }
        Ok(())
    }

    async fn run_until_finished(&'static self) -> Result<()> {
        let context = self.context;
        self.run_reads().await?;
        context.notify(Notice::Drained).await;
        context.wait_until_finishing().await;
        context.measure(&Measurement::WatchEnding { time: context.now() });
        // A failure here leaves transactions unseen, and so makes their latency infinite.
        let catch_up = async { self.wait_for_uppers(context.client.get_timestamp().await?).await };
        let _ = catch_up.await.inspect_err(|error| context.log_failure(&"final uppers", error));
        audit_collections(context, &self.collections, &[self.own_table], None).await;
        Ok(())
    }

    async fn run_reads(&'static self) -> Result<()> {
        let (context, workload) = (self.context, self.context.workload());
        let tenants = context.layout.list_held_tenants(workload, context.slot.index);
        let samplers = if tenants.is_empty() {
            Vec::new()
        } else {
            build_samplers(context, |_| tenants.clone())
        };
        let per_sec = workload.reads.per_sec * workload.get_historical_fraction()
            / f64::from(workload.topology.controllers);
        let mut rng = context.create_rng("reads/tables");
        let start = |Arrival { scheduled_time, sampler, admission }: Arrival<'_>| {
            let (kind, plan) =
                ReadPlan::draw(context, sampler, OperationKind::HistoricalRangeRead, &mut rng);
            let held_read =
                self.holds.lock().as_ref().map(|holds| holds.begin_read(&plan.collections));
            async move {
                // A standby has no holds, so it does not read.
                let Some(held_read) = held_read else { return };
                let read = async {
                    admission?;
                    read_snapshot(context, &self.collections, &plan, Some(held_read.timestamp))
                        .await
                };
                context.measure_read(kind, scheduled_time, &read.await);
            }
        };
        let get_rate = |phase: &Phase, _: &_| per_sec * phase.rate_multiplier;
        run_stream(context, "reads", &samplers, get_rate, start).await
    }

    /// Campaigns, leads until the epoch ends, and campaigns again.
    async fn run_epochs(&'static self) -> Result<()> {
        let context = self.context;
        let role = format!("controller/{}", context.settings.format_cluster_name(context.slot));
        let mut set_count = 0;
        loop {
            let election = wait_for_lease(context).await.open_election(&role);
            let build_reply =
                |won: &Leadership| Reply::Elected { epoch: won.epoch().0, lease: won.id().0 };
            let call = Call::Campaign { role: role.clone() };
            let result = match context.history.record(call, election.campaign(), build_reply).await
            {
                Ok(leadership) => self.lead(Epoch { context, leadership }, &mut set_count).await,
                Err(error) => Err(error),
            };
            match result {
                Err(error) if matches!(error.kind, ErrorKind::Invalid | ErrorKind::Denied) => {
                    return Err(error.into());
                }
                Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
                Ok(()) => {}
            }
        }
    }

    async fn lead(&'static self, epoch: Epoch, set_count: &mut u64) -> Result<(), Error> {
        let (context, leadership) = (self.context, &epoch.leadership);
        let start_time = context.now();
        let result = retry_until_available(|| {
            *set_count += 1;
            Holds::acquire(context, self.held, leadership, *set_count)
        })
        .await;
        context.measure_operation(OperationKind::AcquireHolds, start_time, &result);
        let holds = result?;
        *self.holds.lock() = Some(holds.clone());
        let (lease, epoch_number) = (leadership.id().0, leadership.epoch().0);
        context.notify(Notice::Elected { lease, epoch: epoch_number }).await;
        context.notify(Notice::Ready).await;

        let calls = TaskTracker::new();
        tokio::select! {
            () = leadership.wait_until_ended() => {}
            () = self.act_periodically(leadership, &holds, &calls) => {}
        }
        *self.holds.lock() = None;
        context.history.record_observation(Observation::LeaseEnded { lease });
        context.measure(&Measurement::LeaseLost { time: context.now(), lease });
        calls.close();
        calls.wait().await;
        self.probe_fence(leadership, &holds).await;
        Ok(())
    }

    /// Downgrades and writes. Each runs in its own task, so a stalled partition delays no other.
    async fn act_periodically(
        &'static self,
        leadership: &Leadership,
        holds: &Arc<Holds>,
        calls: &TaskTracker,
    ) {
        let context = self.context;
        let mut rng = context.create_rng("phases");
        let downgrade_ms = context.workload().holds.downgrade_interval_ms;
        let mut downgrades = create_interval(Duration::from_millis(downgrade_ms.into()), &mut rng);
        let mut writes = create_interval(EPOCH_WRITE_INTERVAL, &mut rng);
        loop {
            let is_downgrade = tokio::select! {
                _ = downgrades.tick() => true,
                _ = writes.tick() => false,
            };
            let (leadership, holds, time) = (leadership.clone(), holds.clone(), context.now());
            calls.spawn(async move {
                if is_downgrade {
                    let result = holds.downgrade().await;
                    return context.measure_operation(OperationKind::DowngradeHolds, time, &result);
                }
                let result = self.write_under_epoch(&leadership).await;
                context.measure_operation(OperationKind::EpochWrite, time, &result);
                if result.is_ok() {
                    context.notify(Notice::LeaseConfirmed { lease: leadership.id().0, time }).await;
                }
            });
        }
    }

    async fn write_under_epoch(&self, leadership: &Leadership) -> Result<Timestamp, Error> {
        let writes = [(self.own_table, self.rows.lock().draw_insertions(Bounds(1, 1)))];
        let commit = |timeout| {
            commit_blind(self.context, &self.collections, leadership.with_timeout(timeout), &writes)
        };
        retry_overloaded(self.context.workload(), self.context.get_deadline(), commit).await
    }

    /// Sends a write and a hold change under an epoch that has ended, as a process would that has
    /// not noticed. The checker requires both to be refused.
    async fn probe_fence(&self, leadership: &Leadership, holds: &Arc<Holds>) {
        leadership.ignore_end_until_refused();
        let write = self.write_under_epoch(leadership).await.map(drop);
        leadership.ignore_end_until_refused();
        let results = [("write", write), ("hold change", holds.downgrade().await)];
        for (call, result) in results {
            let outcome = match &result {
                Ok(()) => "ACCEPTED".into(),
                Err(error) if error.kind == ErrorKind::Fenced => format!("refused ({error})"),
                Err(error) => format!("not answered ({error})"),
            };
            if result.as_ref().err().is_none_or(|error| error.kind == ErrorKind::Fenced) {
                self.context.measure(&Measurement::FencedCall { is_refused: result.is_err() });
            }
            let event = format!("{call} under ended epoch {}: {outcome}", leadership.epoch());
            self.context.notify(Notice::Event(event)).await;
        }
    }
}

/// A won election. Dropping the last handle ends its lease, which the history must have.
struct Epoch {
    context: &'static Context,
    leadership: Leadership,
}

impl Drop for Epoch {
    fn drop(&mut self) {
        self.context.history.record_call(Call::EndLease { lease: self.leadership.id().0 });
    }
}

/// Returns an interval with a random phase.
fn create_interval(period: Duration, rng: &mut SmallRng) -> Interval {
    let mut interval =
        tokio::time::interval_at(Instant::now() + period.mul_f64(rng.random()), period);
    interval.set_missed_tick_behavior(MissedTickBehavior::Skip);
    interval
}
