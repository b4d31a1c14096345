//! An operator's work beside the load and the faults: re-creations, moves, membership changes, views
//! and backups. Each kind repeats by itself, and records what it sees in the launcher's history.

mod backups;
mod nodes;
mod recreation;
mod views;

use std::cell::RefCell;
use std::time::Duration;

use anyhow::{Context, Result};
use jovial_check::history::{Call, Reply, Slice};
use jovial_client::{Collection, ErrorKind, Lease, LeaseOptions, LeaseState, OwnerKind, Timestamp};
use jovial_proto::control::CatalogMutation;
use rand::prelude::*;

use self::recreation::Scratch;
use super::Launcher;
use crate::generator::create_rng;
use crate::record::Schedule;

const RETRY_INTERVAL: Duration = Duration::from_millis(250);

struct Operator<'a> {
    launcher: &'a Launcher,
    lease: RefCell<Option<Lease>>,
    rng: RefCell<SmallRng>,
    scratch: RefCell<Scratch>,
}

impl Launcher {
    /// Runs the tasks of the workload's `[operator]` until the run ends.
    pub(super) async fn run_operator(&self, schedule: Schedule) -> Result<()> {
        let settings = &self.workload().operator;
        let operator = Operator {
            launcher: self,
            lease: RefCell::default(),
            rng: RefCell::new(create_rng(self.workload().seed, "operator", 0)),
            scratch: RefCell::new(Scratch::new(self.layout.collections().end)),
        };
        let access_interval_ms = settings.recreate_interval_ms.div_ceil(20);
        let tasks = async {
            tokio::join!(
                operator.repeat_task("recreate", settings.recreate_interval_ms, async || {
                    operator.recreate_table().await
                }),
                operator.repeat_task("access_recreated", access_interval_ms, async || {
                    operator.access_scratch_table().await
                }),
                operator.repeat_task("move", settings.move_interval_ms, async || {
                    operator.move_collection().await
                }),
                operator.repeat_task("membership", settings.membership_interval_ms, async || {
                    operator.change_membership().await
                }),
                operator.repeat_task("view", settings.view_interval_ms, async || {
                    operator.check_view().await
                }),
                operator.repeat_task("backup", settings.backup_interval_ms, async || {
                    operator.check_backup().await
                }),
            )
        };
        // A call that is cancelled has no reply, so the checker takes it as indeterminate.
        tokio::select! {
            _ = tasks => {}
            () = self.settings.clock.sleep_until(schedule.end_time) => {}
        }
        Ok(())
    }
}

impl Operator<'_> {
    /// Runs `task` after each pause of about `interval_ms`, and counts its outcomes. 0 disables it.
    async fn repeat_task(&self, name: &str, interval_ms: u32, task: impl AsyncFn() -> Result<()>) {
        if interval_ms == 0 {
            return;
        }
        loop {
            self.launcher.record.borrow_mut().operator_tasks.entry(name.into()).or_default();
            self.pause_about(interval_ms).await;
            let result = task().await;
            if let Err(error) = &result {
                self.launcher.print_event(format_args!("operator: {name} failed: {error:#}"));
            }
            let tasks = &mut self.launcher.record.borrow_mut().operator_tasks;
            let counts = tasks.entry(name.into()).or_default();
            *if result.is_ok() { &mut counts.completed } else { &mut counts.failed } += 1;
        }
    }

    async fn pause_about(&self, millis: u32) {
        let factor = self.rng.borrow_mut().random_range(0.5..1.5);
        tokio::time::sleep(Duration::from_millis(millis.into()).mul_f64(factor)).await;
    }

    fn draw_index(&self, count: usize) -> usize {
        self.rng.borrow_mut().random_range(0..count)
    }

    /// Draws a tenant of the load, most often a busy one.
    fn draw_tenant(&self) -> u32 {
        let count = self.launcher.layout.tenant_count();
        (f64::from(count + 1).powf(self.rng.borrow_mut().random()) as u32).clamp(1, count) - 1
    }

    fn get_collection(&self, number: u32) -> &Collection {
        &self.launcher.collections[number as usize]
    }

    /// Returns the operator's lease, and opens another if it has ended.
    async fn get_lease(&self) -> Result<Lease> {
        let lease = self.lease.borrow().clone();
        if let Some(lease) = lease.filter(|lease| lease.state() != LeaseState::Fenced) {
            return Ok(lease);
        }
        let options = LeaseOptions::new(OwnerKind::Client, "operator");
        let lease = self.launcher.client.open_lease(options).await?;
        Ok(self.lease.borrow_mut().insert(lease).clone())
    }

    /// Records that something other than a read gave `slices` for `collection` at `timestamp`.
    fn record_contents(&self, collection: u32, timestamp: Timestamp, slices: Vec<Slice>) {
        let (history, timestamp) = (&self.launcher.history, timestamp.0);
        let call = Call::Read { collections: vec![collection], timestamp: Some(timestamp) };
        history.record_reply(history.record_call(call), Ok(Reply::Read { timestamp, slices }));
    }

    /// Starts to move a tenant's busiest table, any of its collections, or a scratch table.
    async fn move_collection(&self) -> Result<()> {
        let (client, layout) = (&self.launcher.client, &self.launcher.layout);
        let numbers = Vec::from_iter(layout.list_tenant_collections(self.draw_tenant()));
        let collection = match (self.draw_index(3), self.draw_scratch_table()) {
            (0, Some(table)) => table.id(),
            (1, _) => self.get_collection(numbers[0]).id(),
            _ => self.get_collection(numbers[self.draw_index(numbers.len())]).id(),
        };
        let topology = client.get_topology().await?;
        let partition = topology.partitions().choose(&mut *self.rng.borrow_mut());
        let partition = partition.context("the store has no partition")?.group;
        let collections = vec![collection];
        match client
            .change_catalog(CatalogMutation::MoveCollections { collections, partition })
            .await
        {
            // It is still moving, or it is a scratch table that was dropped meanwhile.
            Err(error) if matches!(error.kind, ErrorKind::Conflict | ErrorKind::NotFound) => Ok(()),
            result => Ok(result.map(drop)?),
        }
    }
}
