//! Commit-to-visible latency: from a transaction's scheduled send until it is acknowledged and a
//! controller has seen the uppers of those of its tables that it watches pass its timestamp.

use anyhow::Result;
use parking_lot::Mutex;
use rayon::prelude::*;

use super::classes::ClassSamples;
use super::latency::{
    INFINITE, Percentiles, Sample, SampleSeries, convert_to_sample, select_quantile,
};
use super::phases::TracedCommit;
use super::run_data::{ProcessInfo, RunData, Transaction};
use crate::clock::Micros;
use crate::measurement::{Measurement, read_measurements};
use crate::record::Slot;
use crate::workload::Role;

/// The number of tenants that `bystander_p99_ms` leaves out.
const BUSIEST_TENANT_COUNT: usize = 10;

struct Frame {
    time: Micros,
    /// The highest table upper up to this frame, so that frames can be searched.
    max_table_upper: u64,
    table_upper: u64,
    /// Sorted.
    lagging_tables: Box<[(u32, u64)]>,
}

impl Frame {
    fn get_upper(&self, table: u32) -> u64 {
        let index = self.lagging_tables.binary_search_by_key(&table, |(held, _)| *held);
        index.map_or(self.table_upper, |index| self.lagging_tables[index].1)
    }
}

/// What one controller saw, and when.
#[derive(Default)]
struct FrontierLog {
    /// The frames of one partition while it had one set of tables.
    segments: Vec<Vec<Frame>>,
    /// By partition, its latest segment.
    partition_segments: rustc_hash::FxHashMap<u32, usize>,
    /// By table, the segments that cover it.
    table_segments: Vec<Vec<usize>>,
    start_time: Option<Micros>,
    ending_time: Option<Micros>,
}

impl FrontierLog {
    fn add_measurement(&mut self, measurement: Measurement) {
        match measurement {
            Measurement::PartitionTables { partition, tables } => {
                let table_count = tables.iter().max().map_or(0, |table| *table as usize + 1);
                self.table_segments.resize(self.table_segments.len().max(table_count), Vec::new());
                tables.iter().for_each(|table| {
                    self.table_segments[*table as usize].push(self.segments.len())
                });
                self.partition_segments.insert(partition, self.segments.len());
                self.segments.push(Vec::new());
            }
            Measurement::Frontier { time, partition, table_upper, mut lagging_tables } => {
                let Some(segment) = self.partition_segments.get(&partition) else { return };
                let frames = &mut self.segments[*segment];
                let max_table_upper =
                    frames.last().map_or(0, |frame| frame.max_table_upper).max(table_upper);
                lagging_tables.sort_unstable();
                frames.push(Frame {
                    time,
                    max_table_upper,
                    table_upper,
                    lagging_tables: lagging_tables.into(),
                });
            }
            Measurement::WatchStarted { time } => self.start_time = Some(time),
            Measurement::WatchEnding { time } => self.ending_time = Some(time),
            _ => {}
        }
    }

    fn is_watched(&self, table: u32) -> bool {
        self.table_segments.get(table as usize).is_some_and(|segments| !segments.is_empty())
    }

    /// Returns when the upper of the watched `table` first passed `timestamp`.
    fn find_visible_time(&self, table: u32, timestamp: u64) -> Option<Micros> {
        let find_in_segment = |segment: &usize| {
            let frames = &self.segments[*segment];
            let first = frames.partition_point(|frame| frame.max_table_upper <= timestamp);
            frames[first..]
                .iter()
                .find(|frame| frame.get_upper(table) > timestamp)
                .map(|frame| frame.time)
        };
        self.table_segments[table as usize].iter().filter_map(find_in_segment).min()
    }

    /// Returns when the uppers of all of `tables` had passed `timestamp`, or `Micros::MAX`.
    fn find_all_visible_time(
        &self,
        tables: impl Iterator<Item = u32>,
        timestamp: u64,
    ) -> Option<Micros> {
        let tables = tables.filter(|table| self.is_watched(*table));
        tables.map(|table| self.find_visible_time(table, timestamp).unwrap_or(Micros::MAX)).max()
    }

    /// Returns the latency of `transaction`, or `None` if it does not count at this controller.
    fn compute_sample(&self, transaction: &Transaction, info: &ProcessInfo) -> Option<Sample> {
        let Transaction { scheduled_time, completion_time, .. } = *transaction;
        let tables = transaction.tables.iter().copied();
        let visible_time = self.find_all_visible_time(tables, transaction.result.unwrap_or(0))?;
        let end_time = match visible_time {
            _ if transaction.result.is_err() => completion_time,
            // Another part's transaction can be acknowledged after this controller has finished.
            Micros::MAX if self.ending_time.is_some_and(|time| completion_time > time) => {
                completion_time
            }
            _ => visible_time.max(completion_time),
        };
        if scheduled_time < self.start_time? || info.is_excluded(scheduled_time, end_time) {
            return None;
        }
        let is_infinite = transaction.result.is_err() || end_time == Micros::MAX;
        Some(if is_infinite { INFINITE } else { convert_to_sample(end_time - scheduled_time) })
    }
}

/// The figures of one controller, or the worst of each among several.
pub struct Visibility {
    pub percentiles: Percentiles,
    pub percentiles_by_class: Vec<Percentiles>,
    pub worst_window_p99: Sample,
    pub bystander_p99: Sample,
    pub p99_by_second: Vec<Sample>,
    /// For each fault, the p99 of the transactions on partitions that its targets did not lead.
    pub untouched_p99_by_fault: Vec<Sample>,
    /// For each controller process and each fault, when it had seen every upper pass the fault's end.
    pub current_times: Vec<(Slot, Vec<Option<Micros>>)>,
}

impl Visibility {
    /// Without controllers, a transaction counts as visible when it is acknowledged.
    /// Also fills the `visible_samples` of `traced`.
    pub fn compute(run: &RunData, traced: &mut [TracedCommit<'_>]) -> Result<Self> {
        let traced_transactions = Vec::from_iter(traced.iter().map(|it| it.transaction));
        let traced = Mutex::new(traced);
        let is_bystander = mark_bystander_tables(run);
        let controllers =
            run.processes.par_iter().filter(|(info, _)| info.slot.role == Role::Controller);
        let compute = |(info, _): &(ProcessInfo, _)| {
            let mut log = FrontierLog::default();
            read_measurements(&info.path, |measurement| log.add_measurement(measurement))?;
            let samples = traced_transactions.iter().map(|it| log.compute_sample(it, info));
            let samples: Vec<_> = samples.collect();
            for (commit, sample) in traced.lock().iter_mut().zip(samples) {
                let sample = sample.filter(|sample| *sample != INFINITE);
                commit.visible_samples.extend(sample.map(|sample| (sample, info.slot.index)));
            }
            let find_current_time =
                |timestamp| log.find_all_visible_time(run.layout.tables(), timestamp);
            let times =
                run.record.faults.iter().map(|fault| find_current_time(fault.end_timestamp));
            let times = times.map(|time| time.filter(|time| *time < Micros::MAX)).collect();
            let visibility = Self::summarize(run, &is_bystander, |t| log.compute_sample(t, info));
            Ok(Self { current_times: vec![(info.slot, times)], ..visibility })
        };
        let worst =
            controllers.map(compute).try_reduce_with(|left, right| Ok(left.take_worst(right)));
        match worst {
            Some(result) if run.record.workload.holds.collection_fraction > 0.0 => result,
            _ => Ok(Self::summarize(run, &is_bystander, |t| Some(t.get_commit_sample()))),
        }
    }

    fn summarize(
        run: &RunData,
        is_bystander: &[bool],
        compute_sample: impl Fn(&Transaction) -> Option<Sample>,
    ) -> Self {
        let (schedule, faults) = (run.schedule(), &run.record.faults);
        let mut all = SampleSeries::new(run.second_count());
        let mut bystanders = SampleSeries::new(run.second_count());
        let mut classes = ClassSamples::new(run);
        let mut untouched = vec![Vec::new(); faults.len()];
        for transaction in run.list_transactions(schedule.start_time, schedule.end_time) {
            let time = transaction.scheduled_time;
            let (Some(second), Some(sample)) = (run.find_second(time), compute_sample(transaction))
            else {
                continue;
            };
            all.push(second, sample);
            classes.push(transaction, sample);
            if transaction.tables.iter().all(|table| is_bystander[*table as usize]) {
                bystanders.push(second, sample);
            }
            for (fault, samples) in faults.iter().zip(&mut untouched) {
                if (fault.start_time..fault.end_time).contains(&time)
                    && run.is_untouched(transaction, fault)
                {
                    samples.push(sample);
                }
            }
        }
        Self {
            percentiles: all.compute_percentiles(),
            percentiles_by_class: classes.compute_percentiles(),
            worst_window_p99: all.compute_worst_window_p99(),
            bystander_p99: bystanders.compute_worst_window_p99(),
            p99_by_second: all.compute_p99_by_second(),
            untouched_p99_by_fault: untouched
                .iter_mut()
                .map(|s| select_quantile(s, 0.99))
                .collect(),
            current_times: Vec::new(),
        }
    }

    fn take_worst(self, other: Self) -> Self {
        let take_maxima = |left: Vec<Sample>, right| {
            std::iter::zip(left, right).map(|(l, r)| Sample::max(l, r)).collect()
        };
        Self {
            percentiles: self.percentiles.take_worst(other.percentiles),
            percentiles_by_class: std::iter::zip(
                self.percentiles_by_class,
                other.percentiles_by_class,
            )
            .map(|(left, right)| left.take_worst(right))
            .collect(),
            worst_window_p99: self.worst_window_p99.max(other.worst_window_p99),
            bystander_p99: self.bystander_p99.max(other.bystander_p99),
            p99_by_second: take_maxima(self.p99_by_second, other.p99_by_second),
            untouched_p99_by_fault: take_maxima(
                self.untouched_p99_by_fault,
                other.untouched_p99_by_fault,
            ),
            current_times: [self.current_times, other.current_times].concat(),
        }
    }
}

/// Returns, by table, whether its tenant is outside the ten with most scheduled table writes.
fn mark_bystander_tables(run: &RunData) -> Vec<bool> {
    let tenants: Vec<usize> =
        run.layout.tables().map(|table| run.layout.find_tenant(table) as usize).collect();
    let mut write_counts = vec![0u64; run.layout.tenant_count() as usize];
    for transaction in run.list_transactions(run.schedule().start_time, run.schedule().end_time) {
        transaction.tables.iter().for_each(|table| write_counts[tenants[*table as usize]] += 1);
    }
    let mut busiest = Vec::from_iter(0..write_counts.len());
    busiest.sort_by_key(|tenant| std::cmp::Reverse(write_counts[*tenant]));
    busiest.truncate(BUSIEST_TENANT_COUNT);
    tenants.iter().map(|tenant| !busiest.contains(tenant)).collect()
}

#[cfg(test)]
mod tests {
    use jovial_types::ErrorKind;

    use super::*;

    /// Tables 0 and 1 are on partition 2. Table 1 is held back until time 30, and moves at time 50.
    fn build_log() -> FrontierLog {
        let build_frame =
            |time, partition, table_upper, lagging_tables: &[_]| Measurement::Frontier {
                time,
                partition,
                table_upper,
                lagging_tables: lagging_tables.to_vec(),
            };
        let mut log = FrontierLog::default();
        for measurement in [
            Measurement::WatchStarted { time: 1 },
            Measurement::PartitionTables { partition: 2, tables: vec![0, 1] },
            build_frame(10, 2, 100, &[]),
            build_frame(20, 2, 200, &[(1, 100)]),
            build_frame(30, 2, 200, &[]),
            Measurement::PartitionTables { partition: 2, tables: vec![0] },
            build_frame(40, 2, 300, &[]),
            Measurement::PartitionTables { partition: 3, tables: vec![1] },
            build_frame(50, 3, 300, &[]),
        ] {
            log.add_measurement(measurement);
        }
        log
    }

    fn compute_sample(
        tables: &[u32],
        result: Result<u64, ErrorKind>,
        faults: &[(Micros, Micros)],
    ) -> Option<Sample> {
        let slot = Slot { role: Role::Controller, index: 0 };
        let info =
            ProcessInfo { slot, path: Default::default(), excluded_periods: faults.to_vec() };
        let transaction = Transaction::build_example(5, result, tables);
        build_log().compute_sample(&transaction, &info)
    }

    #[test]
    fn wait_for_acknowledgement_and_every_watched_upper() {
        assert_eq!(compute_sample(&[0], Ok(99), &[]), Some(10));
        assert_eq!(compute_sample(&[0], Ok(100), &[]), Some(15));
        assert_eq!(compute_sample(&[0, 1, 7], Ok(100), &[]), Some(25));
        assert_eq!(compute_sample(&[1], Ok(250), &[]), Some(45));
        assert_eq!(compute_sample(&[7], Ok(100), &[]), None);
    }

    #[test]
    fn count_failed_and_unseen_transactions_as_infinite() {
        assert_eq!(compute_sample(&[0], Err(ErrorKind::Unavailable), &[]), Some(INFINITE));
        assert_eq!(compute_sample(&[0], Ok(300), &[]), Some(INFINITE));
    }

    #[test]
    fn exclude_only_transactions_that_overlap_controller_fault() {
        assert_eq!(compute_sample(&[1], Ok(100), &[(25, 60)]), None);
        assert_eq!(compute_sample(&[0], Ok(100), &[(25, 60)]), Some(15));
    }
}
