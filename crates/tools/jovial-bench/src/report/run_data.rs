//! The files of all parts of a run, loaded for analysis.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use jovial_types::ErrorKind;
use rayon::prelude::*;

use super::latency::{INFINITE, Sample, convert_to_sample};
use super::listens::ListenLog;
use crate::clock::{Micros, SECOND};
use crate::generator::Layout;
use crate::measurement::{FILE_EXTENSION, Measurement, OperationKind, read_measurements};
use crate::record::{FaultRecord, Release, RunRecord, Schedule, Slot};
use crate::workload::Action;

/// How long after a fault the calls of its target are still left out.
const RECOVERY_TIME: Micros = 5 * SECOND;
/// How long before its loss a lease can have been damaged by a fault.
const LEASE_TIME: Micros = 10 * SECOND;

#[derive(Clone, Debug)]
pub struct Transaction {
    pub scheduled_time: Micros,
    pub completion_time: Micros,
    pub result: Result<u64, ErrorKind>,
    pub tables: Box<[u32]>,
    /// Whether its session was faulted meanwhile.
    pub is_excluded: bool,
    pub is_conditional: bool,
    pub is_multi_partition: bool,
    /// The zone of its session.
    pub zone: Option<u32>,
}

impl Transaction {
    /// Returns a blind transaction that completes at time 15.
    #[cfg(test)]
    pub fn build_example(
        scheduled_time: Micros,
        result: Result<u64, ErrorKind>,
        tables: &[u32],
    ) -> Self {
        Self {
            scheduled_time,
            completion_time: 15,
            result,
            tables: tables.into(),
            is_excluded: false,
            is_conditional: false,
            is_multi_partition: false,
            zone: None,
        }
    }

    pub fn get_commit_sample(&self) -> Sample {
        self.result
            .map_or(INFINITE, |_| convert_to_sample(self.completion_time - self.scheduled_time))
    }
}

#[derive(Clone, Debug)]
pub struct ProcessInfo {
    pub slot: Slot,
    pub path: PathBuf,
    /// The periods in which it was faulted or recovering.
    pub excluded_periods: Vec<(Micros, Micros)>,
}

impl ProcessInfo {
    pub fn is_excluded(&self, start_time: Micros, end_time: Micros) -> bool {
        self.excluded_periods.iter().any(|period| start_time < period.1 && end_time >= period.0)
    }
}

/// The requested sinces of one lease on the sampled collections, in order of time.
pub type SinceSeries = Vec<(Micros, Vec<(u32, u64)>)>;

/// The measurements of one process, other than its frontiers.
#[derive(Default)]
pub struct ProcessData {
    transactions: Vec<Transaction>,
    /// By kind, and by whether the operation carried no rows.
    pub samples: BTreeMap<(OperationKind, bool), Vec<Sample>>,
    /// By table.
    pub listens: BTreeMap<u32, ListenLog>,
    pub failures: Vec<ErrorKind>,
    /// For each fault, the first completion of a commit or an append scheduled after its end.
    pub recovery_times: Vec<Option<Micros>>,
    /// The time, lease and hold count of each acquisition.
    pub acquisitions: Vec<(Micros, u64, u64)>,
    pub hold_sinces: BTreeMap<u64, SinceSeries>,
    pub lost_leases: Vec<(Micros, u64)>,
    pub has_false_expiration: bool,
    /// Whether each call under an ended epoch was refused.
    pub fenced_calls: Vec<bool>,
    pub audited_count: u64,
    pub unaudited_count: u64,
    pub cpu_micros: Micros,
}

pub struct RunData {
    /// The record of the first part, with the faults and releases of all parts.
    pub record: RunRecord,
    pub layout: Layout,
    pub processes: Vec<(ProcessInfo, ProcessData)>,
    /// In order of scheduled time, the warm-up included.
    pub transactions: Vec<Transaction>,
}

impl RunData {
    pub fn load(directories: &[PathBuf]) -> Result<Self> {
        let parts =
            directories.iter().map(|directory| Ok((RunRecord::load(directory)?, directory)));
        let mut parts: Vec<(RunRecord, &PathBuf)> = parts.collect::<Result<_>>()?;
        parts.sort_by_key(|(record, _)| record.part.number);
        let record = combine_records(&parts)?;
        let mut infos = Vec::new();
        for (part, directory) in &parts {
            for (name, slot) in &part.processes {
                let faults = part.faults.iter().filter(|fault| fault.processes.contains(name));
                let excluded_periods = faults.map(compute_excluded_period).collect();
                let path = directory.join(format!("{name}.{FILE_EXTENSION}"));
                infos.push(ProcessInfo { slot: *slot, path, excluded_periods });
            }
        }
        let load = |info: ProcessInfo| ProcessData::load(&info, &record).map(|data| (info, data));
        let mut processes: Vec<_> = infos.into_par_iter().map(load).collect::<Result<_>>()?;
        let transactions =
            processes.iter_mut().flat_map(|(_, data)| std::mem::take(&mut data.transactions));
        let mut transactions: Vec<Transaction> = transactions.collect();
        transactions.par_sort_unstable_by_key(|transaction| transaction.scheduled_time);
        Ok(Self { layout: Layout::new(&record.workload), record, processes, transactions })
    }

    pub fn schedule(&self) -> Schedule {
        self.record.schedule
    }

    pub fn second_count(&self) -> usize {
        (self.schedule().end_time - self.schedule().start_time).div_ceil(SECOND) as usize
    }

    /// Returns the second of the measured period that has `time`.
    pub fn find_second(&self, time: Micros) -> Option<usize> {
        let schedule = self.schedule();
        schedule.contains(time).then(|| ((time - schedule.start_time) / SECOND) as usize)
    }

    /// Returns the transactions of healthy sessions that were scheduled in `start_time..end_time`.
    pub fn list_transactions(
        &self,
        start_time: Micros,
        end_time: Micros,
    ) -> impl Iterator<Item = &Transaction> {
        let first = self.transactions.partition_point(|t| t.scheduled_time < start_time);
        let transactions = self.transactions[first..].iter();
        transactions.take_while(move |t| t.scheduled_time < end_time).filter(|t| !t.is_excluded)
    }

    /// Returns whether the targets of `fault` led none of the partitions of `transaction`.
    pub fn is_untouched(&self, transaction: &Transaction, fault: &FaultRecord) -> bool {
        let mut partitions =
            transaction.tables.iter().map(|t| self.record.table_partitions[*t as usize]);
        partitions.all(|partition| !fault.led_partitions.contains(&partition))
    }

    pub fn find_release(&self, lease: u64) -> Option<&Release> {
        self.record.releases.iter().find(|release| release.lease == lease)
    }
}

/// Returns the period in which `fault` excuses its processes. A killed one never comes back, and
/// its replacement is another process.
fn compute_excluded_period(fault: &FaultRecord) -> (Micros, Micros) {
    let is_killed = fault.fault.action == Action::Kill;
    (fault.start_time, if is_killed { Micros::MAX } else { fault.end_time + RECOVERY_TIME })
}

/// Checks that `parts`, which are sorted, are all the parts of one run.
fn combine_records(parts: &[(RunRecord, &PathBuf)]) -> Result<RunRecord> {
    let (first, first_directory) = parts.first().context("no directory was given")?;
    let numbers: Vec<u32> = parts.iter().map(|(record, _)| record.part.number).collect();
    ensure!(
        numbers.iter().copied().eq(1..=first.part.count),
        "expected each of the parts 1 to {} once, found {numbers:?}",
        first.part.count
    );
    let mut combined = first.clone();
    for (record, directory) in &parts[1..] {
        ensure!(
            (&record.workload, &record.name_prefix, record.part.count)
                == (&first.workload, &first.name_prefix, first.part.count),
            "{} and {} have different workloads, start times or part counts",
            first_directory.display(),
            directory.display()
        );
        combined.setup_secs = combined.setup_secs.max(record.setup_secs);
        combined.clock_error_micros = combined.clock_error_micros.max(record.clock_error_micros);
        combined.relay_usage.add(record.relay_usage);
        combined.releases.extend(record.releases.iter().cloned());
    }
    combined.faults.sort_by_key(|fault| fault.index);
    Ok(combined)
}

impl ProcessData {
    fn load(info: &ProcessInfo, record: &RunRecord) -> Result<Self> {
        let mut data = Self { recovery_times: vec![None; record.faults.len()], ..Self::default() };
        read_measurements(&info.path, |measurement| {
            data.add_measurement(measurement, info, record)
        })?;
        Ok(data)
    }

    fn add_measurement(
        &mut self,
        measurement: Measurement,
        info: &ProcessInfo,
        record: &RunRecord,
    ) {
        let schedule = record.schedule;
        match measurement {
            Measurement::Transaction {
                scheduled_time,
                latency,
                result,
                tables,
                is_conditional,
                is_multi_partition,
            } => {
                let completion_time = scheduled_time + latency;
                let is_excluded = info.is_excluded(scheduled_time, completion_time);
                match result {
                    Ok(_) => self.note_success(scheduled_time, completion_time, record),
                    Err(kind) if !is_excluded && schedule.contains(scheduled_time) => {
                        self.failures.push(kind)
                    }
                    Err(_) => {}
                }
                let tables = tables.into();
                self.transactions.push(Transaction {
                    scheduled_time,
                    completion_time,
                    result,
                    tables,
                    is_excluded,
                    is_conditional,
                    is_multi_partition,
                    zone: record.workload.network.get_zone(info.slot.index),
                });
            }
            Measurement::Operation { kind, scheduled_time, latency, error, is_empty } => {
                if kind == OperationKind::Append && error.is_none() {
                    self.note_success(scheduled_time, scheduled_time + latency, record);
                }
                // Most acquisitions are part of the set-up.
                let is_measured =
                    schedule.contains(scheduled_time) || kind == OperationKind::AcquireHolds;
                if is_measured && !info.is_excluded(scheduled_time, scheduled_time + latency) {
                    let sample =
                        if error.is_some() { INFINITE } else { convert_to_sample(latency) };
                    self.samples.entry((kind, is_empty)).or_default().push(sample);
                    self.failures.extend(error);
                }
            }
            Measurement::ListenUpper { time, table, upper } => {
                self.listens.entry(table).or_default().push((time, upper))
            }
            Measurement::HoldsAcquired { time, lease, hold_count } => {
                self.acquisitions.push((time, lease, hold_count))
            }
            Measurement::HoldSinces { time, lease, sinces } => {
                self.hold_sinces.entry(lease).or_default().push((time, sinces))
            }
            Measurement::LeaseLost { time, lease } => {
                self.lost_leases.push((time, lease));
                self.has_false_expiration |=
                    !info.is_excluded(time.saturating_sub(LEASE_TIME), time);
            }
            Measurement::FencedCall { is_refused } => self.fenced_calls.push(is_refused),
            Measurement::Audit { collection_count, is_complete: true } => {
                self.audited_count += collection_count
            }
            Measurement::Audit { collection_count, is_complete: false } => {
                self.unaudited_count += collection_count
            }
            Measurement::CpuUsage { time, cpu_micros } if schedule.contains(time) => {
                self.cpu_micros += cpu_micros
            }
            _ => {}
        }
    }

    fn note_success(
        &mut self,
        scheduled_time: Micros,
        completion_time: Micros,
        record: &RunRecord,
    ) {
        for (fault, recovery_time) in record.faults.iter().zip(&mut self.recovery_times) {
            if recovery_time.is_none() && scheduled_time >= fault.end_time {
                *recovery_time = Some(completion_time);
            }
        }
    }
}
