//! Divides the time from a traced commit's scheduled send until its last controller has seen it
//! into consecutive phases, and reports what the slowest commits have in common.

use std::collections::BTreeMap;
use std::ops::Range;

use jovial_proto::hops::{
    APPENDED, APPLIED, DECODED, DISPATCHED, FORWARDED, PROPOSED, PUBLISHED, RECEIVED, REPLIED,
    SENT, SYNCED, WITNESSED,
};
use serde::Serialize;

use super::classes::get_kind_name;
use super::latency::{Latency, Percentiles, Sample, convert_to_sample};
use super::run_data::{RunData, Transaction};
use crate::clock::{Micros, convert_to_secs};

/// The hops at which the first phases end.
pub const HOPS: [&str; 12] = [
    SENT, DISPATCHED, DECODED, RECEIVED, FORWARDED, WITNESSED, PROPOSED, APPENDED, SYNCED, APPLIED,
    PUBLISHED, REPLIED,
];
/// The shares of a commit's controllers at which the last phases end.
const CONTROLLER_QUANTILES: [f64; 3] = [0.5, 0.9, 1.0];
const PHASE_NAMES: [&str; 16] = [
    "client: schedule, reads and earlier attempts",
    "client: credits",
    "client to gateway",
    "gateway: queue and credits",
    "gateway to leader",
    "timeline: floor",
    "leader: queue",
    "replication",
    "log sync",
    "commit notice and apply",
    "timeline: publication",
    "reply to gateway",
    "reply to client",
    "frontier: 50% of controllers",
    "frontier: 90% of controllers",
    "frontier: last controller",
];
/// The groups of each dimension that a report lists.
const LISTED_GROUP_COUNT: usize = 3;

/// The phases of the traced commits in one part of the measured period.
#[derive(Clone, Debug, Serialize)]
pub struct PhaseTable {
    /// The seconds of the run in which they were scheduled.
    pub period_secs: Range<f64>,
    pub phases: Vec<PhaseReport>,
    /// The groups with most of the slowest 1% of the commits.
    pub slowest_groups: Vec<SlowGroup>,
}

#[derive(Clone, Debug, Serialize)]
pub struct PhaseReport {
    pub name: &'static str,
    pub duration_ms: Latency,
    /// From the scheduled send to the end of the phase.
    pub elapsed_ms: Latency,
    pub mean_ms: f64,
    /// The mean over the slowest 1% of the commits.
    pub slowest_mean_ms: f64,
}

/// The commits that have one leader, gateway, tenant, kind or last controller.
#[derive(Clone, Debug, Serialize)]
pub struct SlowGroup {
    pub name: String,
    pub percent_of_slowest: f64,
    pub percent_of_all: f64,
    /// The phase in which its members among the slowest 1% spent most time.
    pub longest_phase: &'static str,
}

/// What the logs say about one acknowledged attempt.
#[derive(Debug, PartialEq)]
pub struct TracedAttempt {
    pub timestamp: u64,
    pub acknowledgement_time: Micros,
    /// For each of [`HOPS`], or `None` if the attempt skipped it.
    pub hop_times: [Option<Micros>; HOPS.len()],
    pub gateway: String,
    /// Of the partition that applied it last.
    pub leader: String,
}

pub struct TracedCommit<'a> {
    pub transaction: &'a Transaction,
    pub attempt: TracedAttempt,
    /// The commit-to-visible latency at each controller that watches one of its tables, with its index.
    pub visible_samples: Vec<(Sample, u32)>,
}

/// Pairs each attempt with the transaction that has its timestamp and ended nearest to it. An attempt
/// without one in the measured period is dropped.
pub fn match_transactions(run: &RunData, attempts: Vec<TracedAttempt>) -> Vec<TracedCommit<'_>> {
    let transactions = run.list_transactions(run.schedule().start_time, run.schedule().end_time);
    let mut committed: Vec<_> = transactions.filter_map(|t| Some((t.result.ok()?, t))).collect();
    committed.sort_unstable_by_key(|(timestamp, _)| *timestamp);
    let find_commit = |attempt: TracedAttempt| {
        let first = committed.partition_point(|(timestamp, _)| *timestamp < attempt.timestamp);
        let (_, transaction) = committed[first..]
            .iter()
            .take_while(|(timestamp, _)| *timestamp == attempt.timestamp)
            .min_by_key(|(_, t)| t.completion_time.abs_diff(attempt.acknowledgement_time))?;
        Some(TracedCommit { transaction, attempt, visible_samples: Vec::new() })
    };
    attempts.into_iter().filter_map(find_commit).collect()
}

/// The time from the scheduled send to the end of each phase.
type PhaseEnds = [Sample; PHASE_NAMES.len()];

fn get_duration(ends: &PhaseEnds, phase: usize) -> Sample {
    ends[phase] - phase.checked_sub(1).map_or(0, |previous| ends[previous])
}

impl TracedCommit<'_> {
    /// A skipped hop ends with the one before it. No hop ends after a later one, which need not
    /// have waited for it: a follower can answer before the leader has applied the entry.
    fn compute_phase_ends(&mut self) -> PhaseEnds {
        let Transaction { scheduled_time, completion_time, .. } = *self.transaction;
        let mut ends = PhaseEnds::default();
        let times = self.attempt.hop_times.into_iter().chain([Some(completion_time)]);
        let mut previous = 0;
        for (end, time) in ends.iter_mut().zip(times) {
            *end = time.map_or(previous, |it| convert_to_sample(it.saturating_sub(scheduled_time)));
            previous = *end;
        }
        self.visible_samples.sort_unstable();
        for (end, quantile) in ends[HOPS.len() + 1..].iter_mut().zip(CONTROLLER_QUANTILES) {
            let rank = (self.visible_samples.len() as f64 * quantile).ceil() as usize;
            *end = rank.checked_sub(1).map_or(previous, |index| self.visible_samples[index].0);
        }
        (1..ends.len()).rev().for_each(|index| ends[index - 1] = ends[index - 1].min(ends[index]));
        ends
    }

    /// Returns its group in each dimension.
    fn list_groups(&self, run: &RunData) -> [String; 5] {
        let last_controller = self.visible_samples.last().map(|(_, index)| index + 1);
        [
            format!("leader {}", self.attempt.leader),
            format!("gateway {}", self.attempt.gateway),
            format!("tenant{}", run.layout.find_tenant(self.transaction.tables[0])),
            get_kind_name(self.transaction).replace('_', " "),
            last_controller.map_or("no controller".into(), |it| format!("last at controller-{it}")),
        ]
    }
}

/// Returns a table for each part of the measured period that the bursts' starts and ends delimit.
pub fn build_phase_tables(run: &RunData, commits: Vec<TracedCommit<'_>>) -> Vec<PhaseTable> {
    let workload = &run.record.workload;
    let bursts = workload.bursts.iter().flat_map(|it| [it.at_secs, it.at_secs + it.duration_secs]);
    let mut bounds: Vec<f64> = bursts.filter(|secs| *secs < workload.duration_secs).collect();
    bounds.extend([0.0, workload.duration_secs]);
    bounds.sort_by(f64::total_cmp);
    let mut periods = BTreeMap::<_, Vec<_>>::new();
    for mut commit in commits {
        let secs = convert_to_secs(commit.transaction.scheduled_time - run.schedule().start_time);
        let end_index = bounds.partition_point(|bound| *bound <= secs).min(bounds.len() - 1);
        let row = (commit.compute_phase_ends(), commit.list_groups(run));
        periods.entry(end_index).or_default().push(row);
    }
    let build = |(end, rows): (usize, _)| build_table(bounds[end - 1]..bounds[end], rows);
    periods.into_iter().map(build).collect()
}

fn compute_mean_ms<'a>(rows: impl Iterator<Item = &'a PhaseEnds>, phase: usize) -> f64 {
    let durations = rows.map(|ends| f64::from(get_duration(ends, phase)));
    let (count, sum) = durations.fold((0.0, 0.0), |(count, sum), it| (count + 1.0, sum + it));
    sum / count / 1000.0
}

/// `rows` has the phases and the groups of each commit, and must not be empty.
fn build_table<const N: usize>(
    period_secs: Range<f64>,
    mut rows: Vec<(PhaseEnds, [String; N])>,
) -> PhaseTable {
    rows.sort_unstable_by_key(|(ends, _)| std::cmp::Reverse(ends[ends.len() - 1]));
    let slowest = &rows[..rows.len().div_ceil(100)];
    let compute_latency = |get_sample: &dyn Fn(&PhaseEnds) -> Sample| {
        Percentiles::compute(rows.iter().map(|(ends, _)| get_sample(ends)).collect()).into()
    };
    let build_phase = |(phase, name)| PhaseReport {
        name,
        duration_ms: compute_latency(&|ends| get_duration(ends, phase)),
        elapsed_ms: compute_latency(&|ends| ends[phase]),
        mean_ms: compute_mean_ms(rows.iter().map(|(ends, _)| ends), phase),
        slowest_mean_ms: compute_mean_ms(slowest.iter().map(|(ends, _)| ends), phase),
    };
    let mut slowest_groups = Vec::new();
    for dimension in 0..N {
        let mut groups = BTreeMap::<&str, Vec<&PhaseEnds>>::new();
        for (ends, names) in slowest {
            groups.entry(&names[dimension]).or_default().push(ends);
        }
        let mut groups = Vec::from_iter(groups);
        groups.sort_by_key(|(_, members)| std::cmp::Reverse(members.len()));
        for (name, members) in groups.into_iter().take(LISTED_GROUP_COUNT) {
            let total_count = rows.iter().filter(|(_, names)| names[dimension] == name).count();
            let sum_durations = |phase: &usize| -> u64 {
                members.iter().map(|ends| u64::from(get_duration(ends, *phase))).sum()
            };
            let longest = (0..PHASE_NAMES.len()).max_by_key(sum_durations).unwrap_or_default();
            slowest_groups.push(SlowGroup {
                name: name.into(),
                percent_of_slowest: 100.0 * members.len() as f64 / slowest.len() as f64,
                percent_of_all: 100.0 * total_count as f64 / rows.len() as f64,
                longest_phase: PHASE_NAMES[longest],
            });
        }
    }
    let phases = PHASE_NAMES.into_iter().enumerate().map(build_phase).collect();
    PhaseTable { period_secs, phases, slowest_groups }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn give_skipped_and_overtaken_hops_no_duration() {
        let mut hop_times = [None; HOPS.len()];
        // Sent, proposed, applied on the leader, and an earlier reply.
        (hop_times[0], hop_times[6], hop_times[9]) = (Some(6), Some(8), Some(14));
        hop_times[11] = Some(12);
        let (gateway, leader) = Default::default();
        let mut commit = TracedCommit {
            transaction: &Transaction::build_example(5, Ok(1), &[0]),
            attempt: TracedAttempt {
                timestamp: 1,
                acknowledgement_time: 15,
                hop_times,
                gateway,
                leader,
            },
            visible_samples: (11..=20).rev().map(|sample| (sample, 0)).collect(),
        };
        let expected = [1, 1, 1, 1, 1, 1, 3, 3, 3, 7, 7, 7, 10, 15, 19, 20];
        assert_eq!(commit.compute_phase_ends(), expected);
    }

    #[test]
    fn name_group_and_phase_of_slowest_commits() {
        let build_row = |index| {
            let is_slow = |phase| index == 0 && phase >= 8;
            let ends = std::array::from_fn(|phase| if is_slow(phase) { 9000 } else { 1000 });
            (ends, [format!("leader store-{}", index % 4)])
        };
        let table = build_table(0.0..1.0, (0..100).map(build_row).collect());
        let sync = &table.phases[8];
        assert_eq!((sync.mean_ms, sync.slowest_mean_ms), (0.08, 8.0));
        let [group] = &table.slowest_groups[..] else { panic!("{:?}", table.slowest_groups) };
        assert_eq!((&*group.name, group.longest_phase), ("leader store-0", "log sync"));
        assert_eq!((group.percent_of_slowest, group.percent_of_all), (100.0, 25.0));
    }
}
