//! Selects the targets of a fault. A process that is already faulted is never selected.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use jovial_client::GroupId;
use jovial_proto::admin::NodeStatus;
use rand::prelude::*;

use super::{Launcher, POLL_INTERVAL};
use crate::generator::{TableSampler, create_rng, list_phases};
use crate::record::{Slot, Target};
use crate::workload::{Fault, FaultRole, Role, Selection};

/// How long a fault waits for the authority to have a leader.
const LEADER_TIMEOUT: Duration = Duration::from_secs(3);
const TRAFFIC_SAMPLE_COUNT: usize = 10_000;

impl Launcher {
    /// Returns the targets of the fault at `index`, and the partitions that they lead.
    pub(super) async fn select_targets(
        &self,
        index: usize,
        fault: &Fault,
    ) -> (Vec<Target>, Vec<u32>) {
        let workload = self.workload();
        let mut targets: Vec<Target> = match fault.role {
            FaultRole::Store => (0..workload.topology.store_nodes).map(Target::Store).collect(),
            FaultRole::Relay => {
                let count = workload.topology.relays * self.record.borrow().part.count;
                (0..count).map(Target::Relay).collect()
            }
            role => Slot::list(workload, role.get_client_roles())
                .into_iter()
                .map(Target::Client)
                .collect(),
        };
        targets.shuffle(&mut create_rng(workload.seed, "fault_targets", index as u64));
        targets.retain(|target| !self.faulted_targets.borrow().contains(target));

        let statuses = self.query_candidates(&targets, fault).await;
        let list_led_groups = |target: &Target| {
            let status = statuses.iter().find(|(node, _)| Target::Store(*node) == *target);
            status.map_or(&[][..], |(_, status)| &status.led_groups)
        };
        match fault.select {
            Selection::Random | Selection::All => {}
            Selection::AuthorityLeader => {
                targets
                    .sort_by_key(|target| !list_led_groups(target).contains(&GroupId::AUTHORITY));
            }
            Selection::Busiest => {
                let partitions = self.sample_written_partitions(fault);
                targets.sort_by_cached_key(|target| {
                    Reverse(match target {
                        Target::Store(_) => partitions
                            .iter()
                            .filter(|p| list_led_groups(target).contains(p))
                            .count(),
                        Target::Relay(_) => 0,
                        Target::Client(slot) => self.count_collections(*slot),
                    })
                });
            }
        }
        if fault.select != Selection::All {
            targets.truncate(fault.count as usize);
        }
        let led_groups = targets.iter().flat_map(list_led_groups);
        let led_partitions =
            led_groups.filter(|group| group.is_partition()).map(|group| group.0).collect();
        (targets, led_partitions)
    }

    async fn query_candidates(&self, targets: &[Target], fault: &Fault) -> Vec<(u32, NodeStatus)> {
        let deadline = Instant::now() + LEADER_TIMEOUT;
        loop {
            let statuses =
                self.store.query_nodes(|node| targets.contains(&Target::Store(node))).await;
            let has_leader =
                statuses.iter().any(|(_, s)| s.led_groups.contains(&GroupId::AUTHORITY));
            if fault.select != Selection::AuthorityLeader || has_leader || Instant::now() > deadline
            {
                return statuses;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the partitions of a sample of the table writes at the start of `fault`.
    fn sample_written_partitions(&self, fault: &Fault) -> Vec<GroupId> {
        let (workload, settings) = (self.workload(), &self.workload().transactions);
        let phases = list_phases(workload);
        let phase =
            phases.iter().find(|phase| workload.warmup_secs + fault.at_secs < phase.end_secs);
        let tenants = Vec::from_iter(0..self.layout.tenant_count());
        let sampler =
            TableSampler::new(&self.layout, settings, &tenants, phase.map_or(0, |p| p.rotation));
        let mut rng = create_rng(workload.seed, "traffic", 0);
        let tables = std::iter::repeat_with(|| {
            sampler.sample_tables(settings.tables_per_transaction, &mut rng)
        });
        let tables = tables.flatten().take(TRAFFIC_SAMPLE_COUNT);
        tables.map(|table| self.collections[table as usize].partition()).collect()
    }

    fn count_collections(&self, slot: Slot) -> usize {
        let workload = self.workload();
        match slot.role {
            Role::Session => self.layout.tables().len(),
            Role::Controller => self.layout.list_held_collections(workload, slot.index).len(),
            Role::Worker => {
                self.layout.list_worker_sources(slot.index, workload.topology.workers).len()
            }
        }
    }
}
