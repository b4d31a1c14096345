//! Turns the files of a run into its report, and checks its histories.

mod classes;
mod faults;
mod holds;
mod hops;
mod html;
mod latency;
mod listens;
mod phases;
mod run_data;
mod text;
mod visibility;

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde::Serialize;

pub use self::classes::ClassReport;
pub use self::faults::FaultReport;
pub use self::hops::{HopReport, PathReport};
pub use self::latency::Latency;
use self::latency::{Percentiles, SampleSeries, convert_to_millis, convert_to_sample};
pub use self::phases::{PhaseReport, PhaseTable, SlowGroup};
use self::run_data::{ProcessData, RunData};
pub(crate) use self::text::format_number;
use self::visibility::Visibility;
use crate::clock::{Micros, SECOND, convert_to_secs};
use crate::measurement::OperationKind;
use crate::record::{NodeSample, TaskCounts};
use crate::workload::Workload;

/// A shorter run has too few samples, checkpoints and compactions for its figures to be quoted.
const MIN_HEADLINE_SECS: f64 = 60.0;
/// The share of the round trip that the p99 of the delay's error may reach without a warning.
const MAX_DELAY_ERROR: f64 = 0.05;

/// The result of a run. `docs/benchmark.md` defines each field. `None` is infinite.
#[derive(Debug, Serialize)]
pub struct Report {
    pub name: String,
    /// Why the figures should not be quoted.
    pub warnings: Vec<String>,
    pub setup_secs: f64,
    pub offered_table_writes_per_sec: f64,
    pub table_writes_per_sec: f64,
    pub commit_ms: Latency,
    pub read_ms: Latency,
    pub range_read_with_rows_ms: Latency,
    pub empty_range_read_ms: Latency,
    pub append_ms: Latency,
    pub append_with_rows_ms: Latency,
    pub empty_append_ms: Latency,
    pub commit_to_visible_ms: Latency,
    pub commit_to_rows_ms: Latency,
    pub classes: Vec<ClassReport>,
    /// With a network delay, the main latencies in round trips.
    pub round_trips: BTreeMap<String, Latency>,
    pub worst_window_p99_ms: Option<f64>,
    pub bystander_p99_ms: Option<f64>,
    pub longest_stall_ms: Option<f64>,
    /// How long the failed transactions took to fail.
    pub failure_ms: Latency,
    pub operation_ms: BTreeMap<OperationKind, Latency>,
    pub clock_error_ms: f64,
    pub delay_error_ms: Latency,
    pub failed_operations: u64,
    pub failures_by_kind: BTreeMap<&'static str, u64>,
    pub false_expirations: usize,
    pub holds: u64,
    pub hold_releases: usize,
    pub hold_release_secs_max: Option<f64>,
    pub compaction_lag_secs_p99: f64,
    pub fenced_calls_refused: usize,
    pub fenced_calls_accepted: usize,
    pub frontier_messages_per_sec: f64,
    pub frontier_bytes_per_sec: f64,
    pub heartbeats_per_sec: f64,
    pub store_cpu_cores: f64,
    pub store_rss_bytes_max: u64,
    pub store_disk_bytes: u64,
    pub client_cpu_cores: f64,
    pub relay_cpu_cores: f64,
    pub relay_rss_bytes_max: u64,
    pub operator_tasks: BTreeMap<String, TaskCounts>,
    pub collections_audited: u64,
    pub collections_not_audited: u64,
    pub operations_checked: u64,
    pub violations: u64,
    pub check: jovial_check::Report,
    /// With `trace_hops`, where the time of a commit went.
    pub commit_paths: Vec<PathReport>,
    pub commit_phases: Vec<PhaseTable>,
    pub faults: Vec<FaultReport>,
    pub timeline: Vec<TimelineEntry>,
    pub workload: Workload,
}

/// One second of the measured period.
#[derive(Clone, Debug, Default, Serialize)]
pub struct TimelineEntry {
    pub second: usize,
    pub offered_table_writes_per_sec: u64,
    pub table_writes_per_sec: u64,
    /// Commit-to-visible, at the worst controller.
    pub p99_ms: Option<f64>,
    pub commit_p99_ms: Option<f64>,
    pub store_cpu_cores: f64,
    pub store_rss_bytes_max: u64,
    pub store_disk_bytes: u64,
    /// The faults that were active.
    pub faults: Vec<String>,
}

impl Report {
    /// Analyzes and checks the output `directories` of all parts of a run.
    pub fn build(directories: &[PathBuf]) -> Result<Self> {
        let run = RunData::load(directories)?;
        let (record, schedule) = (&run.record, run.schedule());
        let (commit_paths, attempts) = match record.workload.trace_hops {
            true => hops::analyze_logs(directories, schedule.start_time..schedule.end_time)?,
            false => Default::default(),
        };
        let mut traced_commits = phases::match_transactions(&run, attempts);
        let visibility = Visibility::compute(&run, &mut traced_commits)?;
        let mut commits = SampleSeries::new(run.second_count());
        for transaction in run.list_transactions(schedule.start_time, schedule.end_time) {
            let second =
                run.find_second(transaction.scheduled_time).expect("the time is in the period");
            commits.push(second, transaction.get_commit_sample());
        }
        let failure_samples = run
            .list_transactions(schedule.start_time, schedule.end_time)
            .filter(|t| t.result.is_err())
            .map(|t| convert_to_sample(t.completion_time - t.scheduled_time));
        let commit_ms = Latency::from(commits.compute_percentiles());
        let timeline = build_timeline(&run, &visibility, &mut commits);

        let processes = || run.processes.iter().map(|(_, data)| data);
        let mut failures_by_kind = BTreeMap::new();
        for kind in processes().flat_map(|data| &data.failures) {
            *failures_by_kind.entry(kind.as_str()).or_default() += 1;
        }
        let kinds = processes().flat_map(|data| data.samples.keys().map(|(kind, _)| *kind));
        let kinds: std::collections::BTreeSet<_> = kinds.collect();
        let fenced_calls = || processes().flat_map(|data| &data.fenced_calls);
        let compute_rate = |total: u64| total as f64 / record.workload.duration_secs;
        let node_samples =
            || record.node_samples.iter().filter(|s| find_sample_second(&run, s).is_some());
        let compute_node_rate = |get: fn(&NodeSample) -> u64| {
            node_samples().map(get).sum::<u64>() as f64 / count_sampled_secs(&run)
        };
        let sum_processes = |get: fn(&ProcessData) -> u64| processes().map(get).sum::<u64>();
        let last_samples =
            record.node_samples.iter().filter(|s| s.time <= schedule.end_time + SECOND / 2);
        let disk_bytes: BTreeMap<u32, u64> = last_samples.map(|s| (s.node, s.disk_bytes)).collect();
        let check = jovial_check::check_files(directories)?;

        let mut report = Self {
            name: record.workload.name.clone(),
            warnings: list_warnings(&run),
            setup_secs: record.setup_secs,
            offered_table_writes_per_sec: compute_rate(
                timeline.iter().map(|e| e.offered_table_writes_per_sec).sum(),
            ),
            table_writes_per_sec: compute_rate(
                timeline.iter().map(|e| e.table_writes_per_sec).sum(),
            ),
            commit_ms,
            read_ms: compute_latency(&run, |kind, _| kind.is_read()),
            range_read_with_rows_ms: compute_latency(&run, |kind, is_empty| {
                kind.is_range_read() && !is_empty
            }),
            empty_range_read_ms: compute_latency(&run, |kind, is_empty| {
                kind.is_range_read() && is_empty
            }),
            append_ms: compute_latency(&run, |kind, _| kind == OperationKind::Append),
            append_with_rows_ms: compute_latency(&run, |kind, is_empty| {
                kind == OperationKind::Append && !is_empty
            }),
            empty_append_ms: compute_latency(&run, |kind, is_empty| {
                kind == OperationKind::Append && is_empty
            }),
            commit_to_rows_ms: listens::compute_commit_to_rows(&run).into(),
            classes: classes::build_class_reports(&run, &visibility.percentiles_by_class),
            round_trips: BTreeMap::new(),
            commit_to_visible_ms: visibility.percentiles.into(),
            worst_window_p99_ms: convert_to_millis(visibility.worst_window_p99),
            bystander_p99_ms: convert_to_millis(visibility.bystander_p99),
            longest_stall_ms: commit_ms.max,
            failure_ms: Percentiles::compute(failure_samples.collect()).into(),
            operation_ms: kinds
                .into_iter()
                .map(|k| (k, compute_latency(&run, |kind, _| kind == k)))
                .collect(),
            clock_error_ms: 2.0 * record.clock_error_micros as f64 / 1000.0,
            delay_error_ms: record.delay_error_ms,
            failed_operations: failures_by_kind.values().sum(),
            failures_by_kind,
            false_expirations: processes().filter(|data| data.has_false_expiration).count(),
            holds: holds::count_peak_holds(&run),
            hold_releases: record.releases.len(),
            hold_release_secs_max: holds::compute_max_release_secs(&run),
            compaction_lag_secs_p99: holds::compute_compaction_lag_secs_p99(&run),
            fenced_calls_refused: fenced_calls().filter(|is_refused| **is_refused).count(),
            fenced_calls_accepted: fenced_calls().filter(|is_refused| !**is_refused).count(),
            frontier_messages_per_sec: compute_node_rate(|sample| sample.frontier_messages),
            frontier_bytes_per_sec: compute_node_rate(|sample| sample.frontier_bytes),
            heartbeats_per_sec: compute_node_rate(|sample| sample.heartbeats),
            store_cpu_cores: compute_node_rate(|sample| sample.cpu_micros) / SECOND as f64,
            store_rss_bytes_max: record
                .node_samples
                .iter()
                .map(|s| s.peak_rss_bytes)
                .max()
                .unwrap_or(0),
            store_disk_bytes: disk_bytes.values().sum(),
            client_cpu_cores: compute_rate(sum_processes(|data| data.cpu_micros)) / SECOND as f64,
            relay_cpu_cores: compute_rate(record.relay_usage.cpu_micros) / SECOND as f64,
            relay_rss_bytes_max: record.relay_usage.peak_rss_bytes,
            operator_tasks: record.operator_tasks.clone(),
            collections_audited: sum_processes(|data| data.audited_count),
            collections_not_audited: sum_processes(|data| data.unaudited_count),
            operations_checked: check.operations_checked,
            violations: check.violation_count,
            check,
            commit_paths,
            commit_phases: phases::build_phase_tables(&run, traced_commits),
            faults: faults::build_fault_reports(&run, &visibility),
            timeline,
            workload: record.workload.clone(),
        };
        let round_trip_ms = record.workload.network.round_trip_ms;
        if round_trip_ms > 0.0 {
            let latencies = report.list_main_latencies().into_iter();
            report.round_trips =
                latencies.map(|(name, latency)| (name, latency.divide(round_trip_ms))).collect();
        }
        Ok(report)
    }

    /// Fails if the history has a violation, or if a lost write could have gone unnoticed.
    pub fn ensure_verified(&self) -> Result<()> {
        let first = self.check.violations.first().map(ToString::to_string).unwrap_or_default();
        ensure!(
            self.violations == 0,
            "the history has {} violations, such as {first}",
            self.violations
        );
        ensure!(
            self.collections_not_audited == 0,
            "the final audit is incomplete: collections_not_audited={}",
            self.collections_not_audited
        );
        Ok(())
    }

    /// Returns the latencies of transactions, appends and range reads that have samples.
    fn list_main_latencies(&self) -> Vec<(String, Latency)> {
        let mut latencies = vec![("commit".to_owned(), self.commit_ms)];
        latencies
            .extend(self.classes.iter().map(|it| (format!("commit/{}", it.name), it.commit_ms)));
        latencies.push(("commit_to_visible".into(), self.commit_to_visible_ms));
        for class in &self.classes {
            latencies
                .push((format!("commit_to_visible/{}", class.name), class.commit_to_visible_ms));
        }
        let others = [
            ("commit_to_rows", self.commit_to_rows_ms),
            ("append_with_rows", self.append_with_rows_ms),
            ("empty_append", self.empty_append_ms),
            ("range_read_with_rows", self.range_read_with_rows_ms),
            ("empty_range_read", self.empty_range_read_ms),
        ];
        latencies.extend(others.map(|(name, latency)| (name.into(), latency)));
        latencies.retain(|(_, latency)| latency.count > 0);
        latencies
    }
}

fn list_warnings(run: &RunData) -> Vec<String> {
    let (workload, mut warnings) = (&run.record.workload, Vec::new());
    if workload.duration_secs < MIN_HEADLINE_SECS {
        warnings.push(format!(
            "duration_secs={} is too short to quote: a headline run lasts at least \
             {MIN_HEADLINE_SECS} s",
            workload.duration_secs
        ));
    }
    let error_ms = run.record.delay_error_ms.p99.unwrap_or_default();
    if error_ms > MAX_DELAY_ERROR * workload.network.round_trip_ms {
        warnings.push(format!(
            "the machine was too busy for a precise network delay: delay_error_ms.p99={error_ms}"
        ));
    }
    warnings
}

/// `is_included` gets the kind of an operation, and whether it carried no rows.
fn compute_latency(run: &RunData, is_included: impl Fn(OperationKind, bool) -> bool) -> Latency {
    let entries = run.processes.iter().flat_map(|(_, data)| &data.samples);
    let samples = entries.filter(|((kind, is_empty), _)| is_included(*kind, *is_empty));
    Percentiles::compute(samples.flat_map(|(_, samples)| samples).copied().collect()).into()
}

/// Nodes are sampled at each whole second, and a sample covers the second before it.
fn find_sample_second(run: &RunData, sample: &NodeSample) -> Option<usize> {
    run.find_second(sample.time.checked_sub(SECOND / 2)?)
}

/// The run may end before the sample of its last second is taken.
fn count_sampled_secs(run: &RunData) -> f64 {
    let seconds = run.record.node_samples.iter().filter_map(|s| find_sample_second(run, s));
    seconds.max().map_or(1.0, |last_second| (last_second + 1) as f64)
}

fn build_timeline(
    run: &RunData,
    visibility: &Visibility,
    commits: &mut SampleSeries,
) -> Vec<TimelineEntry> {
    let build_entry = |(second, (p99, commit_p99)): (usize, (&u32, u32))| {
        let start_time = run.schedule().start_time + second as Micros * SECOND;
        // A fault that ends just after a whole second does not mark that second.
        let faults = run.record.faults.iter().filter(|fault| {
            fault.start_time < start_time + SECOND
                && fault.end_time.max(fault.start_time + SECOND / 5) > start_time + SECOND / 10
        });
        TimelineEntry {
            second,
            p99_ms: convert_to_millis(*p99),
            commit_p99_ms: convert_to_millis(commit_p99),
            faults: faults.map(ToString::to_string).collect(),
            ..TimelineEntry::default()
        }
    };
    let p99s = visibility.p99_by_second.iter().zip(commits.compute_p99_by_second());
    let mut timeline: Vec<TimelineEntry> = p99s.enumerate().map(build_entry).collect();
    for transaction in &run.transactions {
        let write_count = transaction.tables.len() as u64;
        if let Some(second) = run.find_second(transaction.scheduled_time) {
            timeline[second].offered_table_writes_per_sec += write_count;
        }
        if let (Some(second), Ok(_)) =
            (run.find_second(transaction.completion_time), transaction.result)
        {
            timeline[second].table_writes_per_sec += write_count;
        }
    }
    for sample in &run.record.node_samples {
        let Some(second) = find_sample_second(run, sample) else { continue };
        let entry = &mut timeline[second];
        entry.store_cpu_cores += convert_to_secs(sample.cpu_micros);
        entry.store_rss_bytes_max = entry.store_rss_bytes_max.max(sample.rss_bytes);
        entry.store_disk_bytes += sample.disk_bytes;
    }
    timeline
}
