//! What each fault cost, and how long its targets took to recover.

use std::collections::BTreeMap;

use serde::Serialize;

use super::latency::{Latency, Percentiles, Sample, convert_to_millis, select_quantile};
use super::run_data::{RunData, Transaction};
use super::visibility::Visibility;
use crate::clock::{Micros, SECOND, convert_to_secs};
use crate::record::{FaultRecord, Slot, Target};
use crate::workload::{Action, FaultRole, Role};

/// How long after a fault's end a stall is attributed to the end.
const RETURN_PERIOD: Micros = 10 * SECOND;
const BASELINE_PERIOD: Micros = 10 * SECOND;

/// One fault. A latency or a time is `None` if it is infinite.
#[derive(Clone, Debug, Serialize)]
pub struct FaultReport {
    pub description: String,
    pub action: Action,
    pub role: FaultRole,
    pub target_count: usize,
    pub start_secs: f64,
    pub end_secs: f64,
    /// The longest commit among those scheduled from a second before the fault until its end.
    pub longest_stall_ms: Option<f64>,
    /// The same, in the 10 s after its end, or until the next fault starts.
    pub return_stall_ms: Option<f64>,
    /// During the fault, of the transactions on partitions that no target led.
    pub untouched_commit_p99_ms: Option<f64>,
    pub untouched_visible_p99_ms: Option<f64>,
    /// The commits among those from sessions outside the zones of the targets.
    pub other_zone_commit_ms: Latency,
    /// The same class of commits in the 10 s before the fault.
    pub other_zone_baseline_ms: Latency,
    /// From the end until the last affected client was current: it had committed or appended
    /// again, or had seen every table's upper pass the end.
    pub time_to_current_secs: Option<f64>,
    /// From the end until the last targeted controller that had lost its holds had them again.
    pub time_to_rehold_secs: Option<f64>,
}

pub fn build_fault_reports(run: &RunData, visibility: &Visibility) -> Vec<FaultReport> {
    let faults = &run.record.faults;
    let build_report = |(index, fault): (usize, &FaultRecord)| {
        let find_longest_stall = |start_time, end_time| {
            let samples =
                run.list_transactions(start_time, end_time).map(Transaction::get_commit_sample);
            convert_to_millis(samples.max().unwrap_or(0))
        };
        let later_starts =
            faults.iter().map(|f| f.start_time).filter(|time| *time >= fault.end_time);
        let next_start_time = later_starts.min().unwrap_or(Micros::MAX);
        let return_end_time =
            (fault.end_time + RETURN_PERIOD).min(next_start_time.saturating_sub(SECOND));
        let untouched = run
            .list_transactions(fault.start_time, fault.end_time)
            .filter(|t| run.is_untouched(t, fault));
        let mut untouched: Vec<Sample> = untouched.map(Transaction::get_commit_sample).collect();
        let network = &run.record.workload.network;
        let zones = Vec::from_iter(fault.targets.iter().map(|it| network.get_zone(it.get_index())));
        let compute_other_zone_latency = |start_time, end_time| {
            let transactions = run.list_transactions(start_time, end_time).filter(|it| {
                run.is_untouched(it, fault) && (it.zone.is_none() || !zones.contains(&it.zone))
            });
            Percentiles::compute(transactions.map(Transaction::get_commit_sample).collect()).into()
        };
        // A commit that is scheduled just before the fault runs into it.
        let baseline_end_time = fault.start_time.saturating_sub(SECOND / 2);
        let convert_time =
            |time: Micros| convert_to_secs(time.saturating_sub(run.schedule().start_time));
        let convert_delay = |time: Micros| convert_to_secs(time.saturating_sub(fault.end_time));
        FaultReport {
            description: fault.to_string(),
            action: fault.fault.action,
            role: fault.fault.role,
            target_count: fault.targets.len(),
            start_secs: convert_time(fault.start_time),
            end_secs: convert_time(fault.end_time),
            longest_stall_ms: find_longest_stall(
                fault.start_time.saturating_sub(SECOND),
                fault.end_time,
            ),
            return_stall_ms: find_longest_stall(fault.end_time, return_end_time),
            untouched_commit_p99_ms: convert_to_millis(select_quantile(&mut untouched, 0.99)),
            untouched_visible_p99_ms: convert_to_millis(visibility.untouched_p99_by_fault[index]),
            other_zone_commit_ms: compute_other_zone_latency(fault.start_time, fault.end_time),
            other_zone_baseline_ms: compute_other_zone_latency(
                baseline_end_time.saturating_sub(BASELINE_PERIOD),
                baseline_end_time,
            ),
            time_to_current_secs: find_current_time(run, visibility, index).map(convert_delay),
            time_to_rehold_secs: find_rehold_time(run, fault, next_start_time).map(convert_delay),
        }
    };
    faults.iter().enumerate().map(build_report).collect()
}

/// Returns when the last affected slot was current. A slot counts only if it has work to show it.
fn find_current_time(run: &RunData, visibility: &Visibility, index: usize) -> Option<Micros> {
    let fault = &run.record.faults[index];
    let is_affected = |slot: Slot| match fault.fault.role {
        FaultRole::Store | FaultRole::Relay => slot.role != Role::Worker,
        _ => fault.targets.contains(&Target::Client(slot)),
    };
    let workload = &run.record.workload;
    let has_work = |slot: Slot| match slot.role {
        Role::Session => {
            workload.transactions.table_writes_per_sec > 0.0
                && fault.end_time + SECOND < run.schedule().end_time
        }
        Role::Controller => true,
        Role::Worker => {
            slot.index < workload.collections.sources
                && fault.end_time + SECOND < run.schedule().end_time
        }
    };
    let writers = run.processes.iter().filter(|(info, _)| info.slot.role != Role::Controller);
    let times = writers.map(|(info, data)| (info.slot, data.recovery_times[index]));
    let times =
        times.chain(visibility.current_times.iter().map(|(slot, times)| (*slot, times[index])));
    let mut slot_times = BTreeMap::<Slot, Micros>::new();
    for (slot, time) in times.filter(|(slot, _)| is_affected(*slot) && has_work(*slot)) {
        let earliest = slot_times.entry(slot).or_insert(Micros::MAX);
        *earliest = (*earliest).min(time.unwrap_or(Micros::MAX));
    }
    Some(slot_times.into_values().max().unwrap_or(0)).filter(|time| *time < Micros::MAX)
}

/// Returns when the last targeted controller whose lease was released had acquired new holds.
fn find_rehold_time(run: &RunData, fault: &FaultRecord, next_start_time: Micros) -> Option<Micros> {
    let mut rehold_time = 0;
    for target in &fault.targets {
        let processes =
            run.processes.iter().filter(|(info, _)| Target::Client(info.slot) == *target);
        let acquisitions = processes.flat_map(|(_, data)| &data.acquisitions);
        let was_released = |lease| {
            run.find_release(lease).is_some_and(|r| {
                (fault.start_time - SECOND..next_start_time).contains(&r.silence_time)
            })
        };
        if acquisitions
            .clone()
            .any(|(time, lease, _)| *time < fault.start_time && was_released(*lease))
        {
            let later_times =
                acquisitions.map(|(time, ..)| *time).filter(|time| *time > fault.start_time);
            rehold_time = rehold_time.max(later_times.min()?);
        }
    }
    Some(rehold_time)
}
