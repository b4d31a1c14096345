//! Commit-to-rows latency: from a transaction's scheduled send until the listener of one of its
//! tables has the rows and an upper above them.

use rustc_hash::FxHashMap;

use super::latency::{INFINITE, Percentiles, Sample, convert_to_sample};
use super::run_data::{ProcessInfo, RunData, Transaction};
use crate::clock::Micros;

/// When one listener got each upper of one table, in order.
pub type ListenLog = Vec<(Micros, u64)>;

/// Takes one sample for each transaction and each listener of its tables.
pub fn compute_commit_to_rows(run: &RunData) -> Percentiles {
    let mut listeners = FxHashMap::<u32, Vec<_>>::default();
    for (info, data) in &run.processes {
        for (table, log) in &data.listens {
            listeners.entry(*table).or_default().push((info, log));
        }
    }
    let transactions = run.list_transactions(run.schedule().start_time, run.schedule().end_time);
    let samples = transactions.flat_map(|transaction| {
        let listeners = transaction.tables.iter().filter_map(|it| listeners.get(it)).flatten();
        listeners.filter_map(|(info, log)| compute_sample(transaction, info, log))
    });
    Percentiles::compute(samples.collect())
}

/// Returns `None` if the listener had not started yet, or was faulted.
fn compute_sample(
    transaction: &Transaction,
    info: &ProcessInfo,
    log: &ListenLog,
) -> Option<Sample> {
    let Transaction { scheduled_time, completion_time, result, .. } = *transaction;
    let arrival_time = result.ok().map(|timestamp| {
        let index = log.partition_point(|(_, upper)| *upper <= timestamp);
        log.get(index).map_or(Micros::MAX, |(time, _)| *time)
    });
    let end_time = arrival_time.unwrap_or(completion_time);
    if scheduled_time < log.first()?.0 || info.is_excluded(scheduled_time, end_time) {
        return None;
    }
    let arrival_time = arrival_time.filter(|time| *time < Micros::MAX);
    Some(arrival_time.map_or(INFINITE, |it| convert_to_sample(it.saturating_sub(scheduled_time))))
}

#[cfg(test)]
mod tests {
    use jovial_types::ErrorKind;

    use super::*;
    use crate::record::Slot;
    use crate::workload::Role;

    #[test]
    fn wait_for_upper_above_timestamp() {
        let slot = Slot { role: Role::Session, index: 0 };
        let info = ProcessInfo { slot, path: Default::default(), excluded_periods: Vec::new() };
        let log = vec![(2, 50), (10, 100), (30, 200)];
        let compute = |scheduled_time, result| {
            let transaction = Transaction::build_example(scheduled_time, result, &[0]);
            compute_sample(&transaction, &info, &log)
        };
        assert_eq!(compute(5, Ok(99)), Some(5));
        assert_eq!(compute(5, Ok(100)), Some(25));
        assert_eq!(compute(5, Ok(200)), Some(INFINITE));
        assert_eq!(compute(5, Err(ErrorKind::Unavailable)), Some(INFINITE));
        assert_eq!(compute(1, Ok(99)), None);
    }
}
