//! The report as rows of text, for the terminal and the HTML page.

use std::fmt;

use super::{FaultReport, HopReport, Latency, PhaseReport, Report, SlowGroup};

pub const LATENCY_HEADER: [&str; 6] = ["latency (ms)", "p50", "p99", "p99.9", "max", "count"];
pub const ROUND_TRIP_HEADER: [&str; 6] =
    ["latency (round trips)", "p50", "p99", "p99.9", "max", "count"];
pub const FAULT_HEADER: [&str; 8] = [
    "fault",
    "seconds",
    "stall ms",
    "return stall ms",
    "untouched p99 ms",
    "other zones p99 ms",
    "current after s",
    "holds after s",
];

/// Formats a number that is `None` if it is infinite.
pub fn format_number(value: Option<f64>) -> String {
    value.map_or("inf".into(), |value| format!("{value:.*}", if value < 100.0 { 2 } else { 0 }))
}

fn format_mebibytes(byte_count: u64) -> String {
    format!("{} MiB", byte_count >> 20)
}

fn format_latency_row(name: &str, latency: &Latency) -> [String; 6] {
    let [p50, p99, p999, max] =
        [latency.p50, latency.p99, latency.p999, latency.max].map(format_number);
    [name.replace('_', " ").replace('/', ", "), p50, p99, p999, max, latency.count.to_string()]
}

fn format_hop_row(hop: &HopReport) -> [String; 7] {
    let [median_commit, p99_commit] = [hop.median_commit_ms, hop.p99_commit_ms]
        .map(|millis| millis.map_or("-".into(), |_| format_number(millis)));
    let [name, p50, p99, _, _, count] = format_latency_row(&hop.hop, &hop.elapsed_ms);
    [name, hop.process.clone(), p50, p99, count, median_commit, p99_commit]
}

fn format_phase_row(phase: &PhaseReport) -> [String; 7] {
    let (duration, elapsed) = (phase.duration_ms, phase.elapsed_ms);
    let [p50, p99, end_p50, end_p99] =
        [duration.p50, duration.p99, elapsed.p50, elapsed.p99].map(format_number);
    let [mean, slowest] = [phase.mean_ms, phase.slowest_mean_ms].map(Some).map(format_number);
    [phase.name.into(), p50, p99, mean, slowest, end_p50, end_p99]
}

fn format_group_row(group: &SlowGroup) -> [String; 4] {
    let [slowest, all] =
        [group.percent_of_slowest, group.percent_of_all].map(|it| format!("{it:.1}"));
    [group.name.clone(), slowest, all, group.longest_phase.into()]
}

impl Report {
    pub(super) fn list_round_trip_rows(&self) -> Vec<[String; 6]> {
        let names = self.list_main_latencies().into_iter().map(|(name, _)| name);
        names.filter_map(|it| Some(format_latency_row(&it, self.round_trips.get(&it)?))).collect()
    }

    pub(super) fn list_latency_rows(&self) -> Vec<[String; 6]> {
        let latencies = self.list_main_latencies().into_iter();
        let mut rows: Vec<_> = latencies.map(|(name, it)| format_latency_row(&name, &it)).collect();
        rows.extend(
            self.operation_ms
                .iter()
                .map(|(kind, latency)| format_latency_row(kind.as_str(), latency)),
        );
        rows.extend(
            (self.failure_ms.count > 0)
                .then(|| format_latency_row("failed commit", &self.failure_ms)),
        );
        rows.extend(
            (self.delay_error_ms.count > 0)
                .then(|| format_latency_row("delay error", &self.delay_error_ms)),
        );
        rows
    }

    pub(super) fn list_fault_rows(&self) -> Vec<[String; 8]> {
        let format_row = |fault: &FaultReport| {
            [
                fault.description.clone(),
                format!("{:.1}-{:.1}", fault.start_secs, fault.end_secs),
                format_number(fault.longest_stall_ms),
                format_number(fault.return_stall_ms),
                format_number(fault.untouched_visible_p99_ms),
                format!(
                    "{}, before {}",
                    format_number(fault.other_zone_commit_ms.p99),
                    format_number(fault.other_zone_baseline_ms.p99)
                ),
                format_number(fault.time_to_current_secs),
                format_number(fault.time_to_rehold_secs),
            ]
        };
        self.faults.iter().map(format_row).collect()
    }

    pub(super) fn list_summary_rows(&self) -> Vec<[String; 2]> {
        let failures =
            self.failures_by_kind.iter().map(|(kind, count)| format!(", {count} {kind}"));
        let rows = [
            (
                "table writes/s",
                format!(
                    "{:.0} of {:.0} offered",
                    self.table_writes_per_sec, self.offered_table_writes_per_sec
                ),
            ),
            (
                "worst 5 s p99",
                format!(
                    "{} ms, bystanders {} ms",
                    format_number(self.worst_window_p99_ms),
                    format_number(self.bystander_p99_ms)
                ),
            ),
            (
                "failed operations",
                format!("{}{}", self.failed_operations, failures.collect::<String>()),
            ),
            ("false expirations", self.false_expirations.to_string()),
            (
                "holds",
                format!("{}, compaction lag p99 {:.1} s", self.holds, self.compaction_lag_secs_p99),
            ),
            (
                "silent owners",
                format!(
                    "{}, released within {} s",
                    self.hold_releases,
                    format_number(self.hold_release_secs_max)
                ),
            ),
            (
                "calls after a fence",
                format!(
                    "{} refused, {} accepted",
                    self.fenced_calls_refused, self.fenced_calls_accepted
                ),
            ),
            (
                "frontier messages/s",
                format!(
                    "{:.0} ({:.0} KiB/s)",
                    self.frontier_messages_per_sec,
                    self.frontier_bytes_per_sec / 1024.0
                ),
            ),
            ("heartbeats/s", format!("{:.0}", self.heartbeats_per_sec)),
            (
                "CPU cores",
                format!("store {:.2}, clients {:.2}", self.store_cpu_cores, self.client_cpu_cores),
            ),
            (
                "store size",
                format!(
                    "{} in the largest process, {} on disk",
                    format_mebibytes(self.store_rss_bytes_max),
                    format_mebibytes(self.store_disk_bytes)
                ),
            ),
            ("set-up", format!("{:.1} s", self.setup_secs)),
            ("clock error", format!("{:.2} ms", self.clock_error_ms)),
            (
                "final audit",
                format!(
                    "{} collections read, {} failed",
                    self.collections_audited, self.collections_not_audited
                ),
            ),
        ];
        let relay_row = (self.workload.topology.relays > 0).then(|| {
            let (cores, size) = (self.relay_cpu_cores, format_mebibytes(self.relay_rss_bytes_max));
            ("relays", format!("{cores:.2} CPU cores in all, {size} in the largest process"))
        });
        let tasks = self.operator_tasks.iter().map(|(name, counts)| {
            (
                "operator",
                format!("{name}: {} completed, {} failed", counts.completed, counts.failed),
            )
        });
        let warnings = self.warnings.iter().map(|warning| ("warning", warning.clone()));
        rows.into_iter()
            .chain(relay_row)
            .chain(tasks)
            .chain(warnings)
            .map(|(name, value)| [name.into(), value])
            .collect()
    }
}

fn write_table<const N: usize>(
    formatter: &mut fmt::Formatter<'_>,
    header: [&str; N],
    rows: Vec<[String; N]>,
) -> fmt::Result {
    if rows.is_empty() {
        return Ok(());
    }
    let mut table = comfy_table::Table::new();
    table.load_preset(comfy_table::presets::NOTHING).set_header(header).add_rows(rows);
    writeln!(formatter, "{}\n", table.trim_fmt())
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_table(
            formatter,
            ["workload", &self.name.escape_debug().to_string()],
            self.list_summary_rows(),
        )?;
        write_table(formatter, LATENCY_HEADER, self.list_latency_rows())?;
        write_table(formatter, ROUND_TRIP_HEADER, self.list_round_trip_rows())?;
        for path in &self.commit_paths {
            let header = [path.name, "at", "p50", "p99", "count", "median commit", "p99 commit"];
            write_table(formatter, header, path.hops.iter().map(format_hop_row).collect())?;
        }
        for table in &self.commit_phases {
            let title = format!(
                "phase (ms), seconds {}-{}",
                table.period_secs.start, table.period_secs.end
            );
            let header = [&title, "p50", "p99", "mean", "slowest 1%", "end p50", "end p99"];
            write_table(formatter, header, table.phases.iter().map(format_phase_row).collect())?;
            let header = ["slowest 1%", "% of them", "% of all", "longest phase"];
            let rows = table.slowest_groups.iter().map(format_group_row).collect();
            write_table(formatter, header, rows)?;
        }
        write_table(formatter, FAULT_HEADER, self.list_fault_rows())?;
        self.check.fmt(formatter)
    }
}
