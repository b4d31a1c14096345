//! The faults that lose data.

use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use jovial_core::replica::Trust;
use jovial_core::storage::StorageEvent;
use jovial_proto::admin::TimelineBounds;
use jovial_types::{GroupId, NodeId, Timestamp};

use super::{Fault, HOUR_MICROS, Injector};
use crate::network::{Cut, CutMode};
use crate::node::{Disk, DiskLoss, Node};
use crate::simulation::Simulation;

/// How long a node may follow a clock reading after a step: the timeline's probe interval.
const CLOCK_SAMPLE_INTERVAL: Duration = Duration::from_millis(200);

/// Cuts off one of three nodes while the others commit, wipes those two, and forces every group onto it.
pub async fn force_recovery(simulation: Simulation) {
    let injector = Injector { simulation: simulation.clone(), state: Rc::default() };
    simulation
        .sleep(Duration::from_millis(500) + simulation.draw_delay(Duration::from_millis(500)))
        .await;
    while simulation.world().environment.topology.groups.iter().any(|placement| placement.is_new) {
        simulation.sleep(Duration::from_millis(100)).await;
    }
    let mut others = injector.list_nodes();
    let survivor = others.remove(simulation.draw(0..others.len()));
    let cut_at = simulation.now();
    let until = cut_at + simulation.draw_delay(simulation.choose_millis(&[0, 100, 800]));
    // Only the lost disks see this step, so the recovery depends on the operator's bound.
    let has_step =
        simulation.scenario.faults.contains(&Fault::StepClock) && simulation.draw_bool(0.2);
    let set_offsets = |offset_micros| {
        others
            .iter()
            .filter(|_| has_step)
            .for_each(|id| injector.set_clock_offset(*id, offset_micros))
    };
    set_offsets(HOUR_MICROS);
    injector
        .apply_cut(Cut { until, mode: CutMode::Drop }, |from, to| {
            from == survivor || to == survivor
        })
        .await;
    set_offsets(0);
    tracing::info!(time = ?simulation.now(), %survivor, "losing a quorum");
    simulation.world().environment.invariants.ledger.borrow_mut().is_loss_accepted = true;
    let topology = injector.with_node(survivor, |node, _| node.disk.get_topology().clone());
    let wipe_node = |id| {
        let (disk, until) = (
            Disk::new(topology.clone()),
            until + simulation.draw_delay(Duration::from_millis(500)),
        );
        injector.restart_node(id, until, |node| (node.disk, node.trust) = (disk, Trust::Stale))
    };
    let force = async {
        let mut groups = Vec::from_iter(topology.groups.iter().map(|placement| placement.group));
        // A replica refuses while it still knows a leader.
        while !groups.is_empty() {
            simulation.sleep_about(Duration::from_millis(300)).await;
            let bounds = injector.compute_timeline_bounds(cut_at);
            injector.with_node(survivor, |node, environment| {
                groups.retain(|group| !node.force_sole_voter(environment, *group, bounds))
            });
        }
        simulation.record_coverage("forced recoveries");
    };
    join(join_all(others.into_iter().map(wipe_node)), force).await;
}

pub fn read_median_clock(simulation: &Simulation) -> Timestamp {
    Injector { simulation: simulation.clone(), state: Rc::default() }.read_median_clock()
}

impl Injector {
    /// Returns the median clock, which `recover quorum` collects, and the operator's answer to its question.
    /// That is `--trust-clocks` unless most clocks were set back since `cut_at`. The operator knows no
    /// timestamp, so `--min-timestamp` allows for the greatest error of the clocks, both then and now.
    fn compute_timeline_bounds(&self, cut_at: Duration) -> TimelineBounds {
        let wall_clock = self.read_median_clock();
        let set_back_at = self
            .simulation
            .world()
            .environment
            .invariants
            .timeline
            .backward_steps
            .last()
            .map(|it| it.0);
        if set_back_at.is_none_or(|it| it + CLOCK_SAMPLE_INTERVAL < cut_at) {
            return TimelineBounds { wall_clock, ..TimelineBounds::default() };
        }
        self.simulation.record_coverage("recoveries with a minimum timestamp");
        let min_timestamp = wall_clock + 2 * Duration::from_micros(HOUR_MICROS.unsigned_abs());
        TimelineBounds { wall_clock, min_timestamp }
    }

    pub(super) async fn lose_data(&self, fault: Fault, id: NodeId, until: Duration) {
        let simulation = &self.simulation;

        // A node that takes a group for new assumes that no other disk has forgotten it.
        let mut topology = simulation.world().environment.topology.clone();
        let is_created = topology.partitions().iter().all(|placement| !placement.is_new);
        let is_affected = |node: &&Node| {
            self.state.borrow().recovering.contains(&node.id)
                || (!node.is_retired && node.disk.has_stale_replica())
        };
        let other_count = simulation
            .world()
            .nodes
            .values()
            .filter(is_affected)
            .filter(|node| node.id != id)
            .count();
        let may_overlap = simulation.scenario.has_overlapping_disk_loss
            && is_created
            && !self.state.borrow().has_exclusive_loss;
        if other_count > usize::from(may_overlap) {
            return;
        }
        self.state.borrow_mut().recovering.insert(id);
        // Beside a loss that is known, one more may go unnoticed.
        let is_last_loss = !may_overlap || (other_count == 1 && simulation.draw_bool(0.5));
        self.state.borrow_mut().has_exclusive_loss = is_last_loss;
        let image =
            self.state.borrow().images.get(&id).and_then(|images| simulation.choose(images));
        // The seeds of a wiped node may have an old topology.
        if let Some(image) = image.as_ref().filter(|_| !may_overlap && simulation.draw_bool(0.3)) {
            topology = image.get_topology().clone();
        }
        let (is_log_only, is_noticed) = (simulation.draw_bool(0.2), simulation.draw_bool(0.5));
        let change_disk = |node: &mut Node| {
            node.trust = Trust::Stale;
            match image.filter(|_| fault == Fault::RollBackDisk) {
                None => node.disk = Disk::new(topology),
                Some(image) if may_overlap => {
                    let trust = if is_last_loss { Trust::Unverified } else { Trust::Stale };
                    (node.disk, node.trust) = (image.with_topology(topology), trust)
                }
                Some(_) if is_log_only && is_noticed => {
                    node.disk.lose_entries();
                    node.trust = Trust::Unverified;
                }
                Some(image) if is_log_only => node.disk.roll_back_log(&image),
                Some(image) if is_noticed => node.disk = image,
                Some(image) => (node.disk, node.trust) = (image, Trust::Unverified),
            }
        };
        let previous_copies = simulation.world().list_sole_damaged_copies();
        let record_copies = || simulation.world().record_sole_damaged_copies(&previous_copies);
        if fault == Fault::CorruptData && !may_overlap {
            self.corrupt_data(id);
            record_copies();
        } else {
            let clone_disk = || self.with_node(id, |node, _| node.disk.clone());
            let before = clone_disk();
            let record_loss = async {
                let loss = DiskLoss { node: id, before, after: clone_disk() };
                simulation.world().disk_losses.push(loss);
                record_copies();
            };
            // `join` polls in order, and the first poll of the restart changes the disk.
            join(self.restart_node(id, until, change_disk), record_loss).await;
        }
    }

    fn corrupt_data(&self, id: NodeId) {
        let statuses = self.with_node(id, |node, _| node.list_statuses());
        let Some(group) = self.simulation.choose(&statuses).map(|status| status.group) else {
            return;
        };
        // Damage is in stored blocks, so only replicas with a checkpoint can all have some.
        let list_others = || self.list_nodes().into_iter().filter(|other| *other != id);
        let has_checkpoint = |id| self.with_node(id, |node, _| node.has_checkpoint(group));
        if has_checkpoint(id) && self.simulation.draw_bool(0.5) {
            list_others()
                .filter(|it| has_checkpoint(*it))
                .for_each(|it| self.corrupt_replica(it, group));
        }
        self.corrupt_replica(id, group);
    }

    fn corrupt_replica(&self, id: NodeId, group: GroupId) {
        self.with_node(id, |node, environment| {
            let Some(engine) = node.get_engine() else { return };
            // The engine reports no damage of data that it is replacing.
            if engine.unsynced.iter().all(|(unsynced_group, ..)| *unsynced_group != group) {
                engine.groups.entry(group).or_default().is_corrupt = true;
                node.push_storage_event(environment, group, StorageEvent::Corrupt { group });
            }
        });
    }
}
