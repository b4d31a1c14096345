//! Starts and ends the faults of a workload.

use std::collections::BTreeMap;

use anyhow::Result;
use jovial_check::history::Observation;
use jovial_cluster::Signal;

use super::Launcher;
use super::fleet::Child;
use crate::clock::convert_to_micros;
use crate::record::{FaultRecord, Schedule, Slot, Target};
use crate::workload::{Action, Direction, Fault, Role, Selection};

/// Orders the steps of one instant, so that a fault can follow another on the same target.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    End,
    Start,
    EndOfInstantFault,
}

impl Launcher {
    pub(super) async fn inject_faults(&self, schedule: Schedule) -> Result<()> {
        let (clock, faults) = (self.settings.clock, self.workload().schedule_faults());
        if faults.iter().any(|fault| fault.action == Action::RollbackDisk) {
            clock
                .sleep_until(
                    schedule.warmup_time + (schedule.start_time - schedule.warmup_time) / 3,
                )
                .await;
            self.print_event("taking an image of each node's disk");
            for node in 0..self.workload().topology.store_nodes {
                self.store.take_image(node).await?;
            }
        }
        let list_steps = |(index, fault): (usize, &Fault)| {
            let (start, end) = (
                convert_to_micros(fault.at_secs),
                convert_to_micros(fault.at_secs + fault.duration_secs),
            );
            [
                (start, Step::Start, index),
                (end, if end > start { Step::End } else { Step::EndOfInstantFault }, index),
            ]
        };
        let mut steps: Vec<_> = faults.iter().enumerate().flat_map(list_steps).collect();
        steps.sort_unstable();
        let mut active_faults = BTreeMap::new();
        for (offset, _, index) in steps {
            clock.sleep_until(schedule.start_time + offset).await;
            match active_faults.remove(&index) {
                None => drop(
                    active_faults.insert(index, self.start_fault(index, &faults[index]).await?),
                ),
                Some(record) => self.end_fault(record)?,
            }
        }
        Ok(())
    }

    /// Returns the victim of the previous disk fault if it has not caught up.
    async fn find_recovering_node(&self) -> Option<Target> {
        let target = {
            let faults = &self.record.borrow().faults;
            *faults.iter().rfind(|it| it.fault.action.is_disk_action())?.targets.first()?
        };
        let statuses = self.store.query_nodes(|node| Target::Store(node) == target).await;
        statuses.iter().all(|(_, status)| status.unready_reason.is_some()).then_some(target)
    }

    async fn start_fault(&self, index: usize, fault: &Fault) -> Result<FaultRecord> {
        // A lost disk stays a fault until its node has caught up. Losing another one meanwhile would
        // take two of a group's three replicas, which only a higher `count` or an overlap asks for.
        let (targets, led_partitions) = if fault.action.is_disk_action()
            && fault.count == 1
            && fault.select != Selection::All
            && let Some(target) = self.find_recovering_node().await
            && !self.faulted_targets.borrow().contains(&target)
        {
            (vec![target], Vec::new())
        } else {
            self.select_targets(index, fault).await
        };
        self.faulted_targets.borrow_mut().extend(&targets);
        self.update_outage(false);
        let mut record = FaultRecord {
            index,
            fault: fault.clone(),
            start_time: self.now(),
            end_time: 0,
            end_timestamp: 0,
            targets,
            processes: Vec::new(),
            led_partitions,
        };
        if fault.action == Action::Partition {
            self.network.cut(index, record.targets.clone(), fault.direction);
        }
        for target in &record.targets {
            match *target {
                Target::Store(node) => self.store.start_fault(node, fault.action),
                Target::Relay(index) => self.relays.start_fault(index, fault.action),
                Target::Client(slot) => {
                    record.processes.extend(self.start_client_fault(slot, fault))
                }
            }
        }
        self.print_event(format_args!("FAULT {record}"));
        if fault.action == Action::Pause {
            // A paused controller gets a successor, which campaigns until the lease has ended.
            let mut slots =
                self.list_local_slots(&record).filter(|slot| slot.role == Role::Controller);
            slots.try_for_each(|slot| self.fleet.fill_slot(slot, 2))?;
        }
        Ok(record)
    }

    /// Returns the names of the processes that the fault acts on.
    fn start_client_fault(&self, slot: Slot, fault: &Fault) -> Vec<String> {
        // A pause stops the slot's leader and leaves its standby running.
        let get_rank = |child: &mut Child| (child.status.lock().leadership, child.process.pid());
        let leader = self.fleet.visit_slot(slot, get_rank).into_iter().max();
        let act = |child: &mut Child| {
            match fault.action {
                Action::Partition => {}
                Action::Pause if leader.is_some_and(|(_, pid)| pid != child.process.pid()) => {
                    return None;
                }
                Action::Pause => child.process.send_signal(Signal::SIGSTOP),
                Action::Kill | Action::WipeDisk | Action::RollbackDisk => {
                    child.terminate(Signal::SIGKILL)
                }
            }
            let process = child.process.spec.name.clone();
            // Heartbeats still pass an inbound partition.
            if fault.direction != Direction::Inbound {
                self.history.record_observation(Observation::Silenced { process: process.clone() });
                self.track_silent_lease(child);
            }
            Some(process)
        };
        self.fleet.visit_slot(slot, act).into_iter().flatten().collect()
    }

    fn end_fault(&self, mut record: FaultRecord) -> Result<()> {
        let action = record.fault.action;
        if matches!(action, Action::Pause | Action::Partition) {
            for process in record.processes.iter().cloned() {
                self.history.record_observation(Observation::Resumed { process });
            }
        }
        record.end_timestamp = self.client.estimate_timestamp().0;
        record.end_time = self.now();
        self.network.heal(record.index);
        for target in &record.targets {
            match *target {
                Target::Store(node) => self.store.end_fault(node, action)?,
                Target::Relay(index) => self.relays.end_fault(index)?,
                Target::Client(_) => {}
            }
        }
        for slot in self.list_local_slots(&record) {
            self.fleet.visit_slot(slot, |child| child.process.send_signal(Signal::SIGCONT));
            self.fleet.fill_slot(slot, 1)?;
        }
        self.faulted_targets.borrow_mut().retain(|target| !record.targets.contains(target));
        self.print_event(format_args!("END OF {record}"));
        self.record.borrow_mut().faults.push(record);
        Ok(())
    }

    fn list_local_slots(&self, record: &FaultRecord) -> impl Iterator<Item = Slot> {
        record.targets.iter().filter_map(|target| match target {
            Target::Client(slot) if self.fleet.has_slot(*slot) => Some(*slot),
            _ => None,
        })
    }
}
