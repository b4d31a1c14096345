//! Workers that leave, by SIGKILL or by deregistering, and their replacements.

use anyhow::Result;
use futures::TryStreamExt;
use jovial_check::history::Observation;
use jovial_cluster::Signal;
use rand::prelude::*;

use super::{Launcher, RECOVERY_TIMEOUT, wait_until};
use crate::clock::convert_to_micros;
use crate::generator::{Arrivals, create_rng};
use crate::record::{Schedule, Slot, Target};
use crate::workload::Role;

impl Launcher {
    /// Runs this part's share of the workload's churn.
    pub(super) async fn churn_workers(&self, schedule: Schedule) -> Result<()> {
        let workload = self.workload();
        let slots = Slot::list(workload, &[Role::Worker]);
        let rates = vec![(
            workload.warmup_secs + workload.duration_secs,
            workload.churn.worker_exits_per_sec,
        )];
        let mut rng = create_rng(workload.seed, "churn_victims", 0);
        let exits = Arrivals::new(rates, 0.0, create_rng(workload.seed, "churn", 0)).filter_map(
            |(secs, _)| {
                let is_crash = rng.random_bool(workload.churn.worker_crash_fraction);
                Some((
                    schedule.warmup_time + convert_to_micros(secs),
                    *slots.choose(&mut rng)?,
                    is_crash,
                ))
            },
        );
        let exits = exits.filter(|(_, slot, _)| self.fleet.has_slot(*slot)).map(Ok);
        let replace = async |(time, slot, is_crash)| {
            self.settings.clock.sleep_until(time).await;
            self.replace_worker(slot, is_crash).await
        };
        futures::stream::iter(exits).try_for_each_concurrent(slots.len().max(1), replace).await
    }

    async fn replace_worker(&self, slot: Slot, is_crash: bool) -> Result<()> {
        let is_faulted = || self.faulted_targets.borrow().contains(&Target::Client(slot));
        // A process that is still starting has no handler for SIGTERM yet.
        if is_faulted()
            || self.fleet.visit_slot(slot, |child| child.status.lock().is_ready) != [true]
        {
            return Ok(());
        }
        self.fleet.visit_slot(slot, |child| {
            child.terminate(if is_crash { Signal::SIGKILL } else { Signal::SIGTERM });
            if is_crash {
                let process = child.process.spec.name.clone();
                self.history.record_observation(Observation::Silenced { process });
            }
        });
        wait_until(RECOVERY_TIMEOUT, || !self.fleet.has_leaving_process(slot)).await;
        // The end of a fault fills the slot.
        if is_faulted() { Ok(()) } else { self.fleet.fill_slot(slot, 1) }
    }
}
