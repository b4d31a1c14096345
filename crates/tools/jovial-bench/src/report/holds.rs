//! The number of holds, their release, and how far compaction trails them.

use rustc_hash::FxHashMap;

use super::latency::{Sample, convert_to_sample, select_quantile};
use super::run_data::{ProcessData, RunData};
use crate::clock::{Micros, convert_to_secs};

/// Returns when the holds of `lease`, which belongs to `process`, were gone.
fn find_end_time(run: &RunData, process: &ProcessData, lease: u64) -> Option<Micros> {
    match run.find_release(lease) {
        Some(release) => release.release_time,
        None => process.lost_leases.iter().find(|(_, lost)| *lost == lease).map(|(time, _)| *time),
    }
}

/// Returns the most holds that the store had granted and not released at one time.
pub fn count_peak_holds(run: &RunData) -> u64 {
    let mut changes: Vec<(Micros, i64)> = Vec::new();
    for (_, process) in &run.processes {
        for &(time, lease, hold_count) in &process.acquisitions {
            changes.push((time, hold_count.cast_signed()));
            changes.extend(
                find_end_time(run, process, lease).map(|end| (end, -hold_count.cast_signed())),
            );
        }
    }
    changes.sort_unstable();
    let totals = changes.iter().scan(0, |total, (_, change)| {
        *total += change;
        Some(*total)
    });
    totals.max().unwrap_or(0).cast_unsigned()
}

/// Returns the longest time from silence to release: 0 if there was none, `None` if one never came.
pub fn compute_max_release_secs(run: &RunData) -> Option<f64> {
    run.record.releases.iter().try_fold(0.0, |max: f64, release| {
        Some(max.max(convert_to_secs(release.release_time? - release.silence_time)))
    })
}

/// Returns the p99 of how far the sampled sinces trailed the lowest of their retention windows and
/// of the holds that the controllers had last requested. A collection has nothing to compact below
/// the time of its creation.
pub fn compute_compaction_lag_secs_p99(run: &RunData) -> f64 {
    let leases = run.processes.iter().flat_map(|(_, process)| {
        process
            .hold_sinces
            .iter()
            .map(|(lease, series)| (series, find_end_time(run, process, *lease)))
    });
    let leases: Vec<_> = leases.collect();
    let mut lags: Vec<Sample> = Vec::new();
    for sample in
        run.record.since_samples.iter().filter(|sample| run.schedule().contains(sample.time))
    {
        let mut limits: FxHashMap<u32, u64> =
            sample.entries.iter().map(|entry| (entry.0, entry.2)).collect();
        for (series, _) in leases.iter().filter(|(_, end)| end.is_none_or(|end| sample.time < end))
        {
            let latest = series[..series.partition_point(|(time, _)| *time <= sample.time)].last();
            for (collection, since) in latest.into_iter().flat_map(|(_, sinces)| sinces) {
                limits.entry(*collection).and_modify(|limit| *limit = (*limit).min(*since));
            }
        }
        let compute_lag = |(collection, since, _): &(u32, u64, u64)| {
            limits[collection].saturating_sub(run.record.creation_timestamp.max(*since))
        };
        lags.extend(sample.entries.iter().map(compute_lag).map(convert_to_sample));
    }
    convert_to_secs(select_quantile(&mut lags, 0.99).into())
}
