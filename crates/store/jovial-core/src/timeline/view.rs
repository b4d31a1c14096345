//! Derives floors and the published timestamp from the reports of one generation's replicas.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use jovial_types::{NodeId, Timestamp};
use rustc_hash::FxHashMap;

use super::{Batch, Report, TimelineConfig};
use crate::Monotonic;

/// The most replicas in a generation.
const MAX_REPLICAS: usize = 7;
/// An older batch gets the floor of a later one.
const MAX_COVERING_VALUE_COUNT: usize = 256;
/// The lowest round-trip time rises by this part with each sample, so that it follows a slower route.
const MIN_ROUND_TRIP_DRIFT_DIVISOR: u32 = 1024;
/// A sample counts toward a replica's distance for between one and two such periods.
const DISTANCE_PERIOD: Duration = Duration::from_secs(60);

/// What a node knows about one replica.
#[derive(Debug, Default)]
pub(super) struct ReplicaProgress {
    pub node: NodeId,
    /// The latest own batch in a report whose estimate, if it has one, the floor covers.
    pub covered_number: u64,
    /// The latest reports that raised `covered_number`, each as that number and its value or its estimate.
    covering_values: VecDeque<(u64, Timestamp)>,
    /// Like `covered_number`, for each other origin.
    covered_batches: FxHashMap<NodeId, Batch>,
    /// The latest own batch in a report with an estimate above the floor, and that estimate.
    estimated: (u64, Timestamp),
    /// The highest value that the replica has reported.
    pub value: Timestamp,
    /// The batch and the value of the latest request for a report, and when it was sent.
    pub requested: (u64, Timestamp, Monotonic),
    /// The oldest unanswered request that is being timed, and when it was sent.
    unanswered: Option<(u64, Monotonic)>,
    round_trip: Duration,
    min_round_trip: Option<Duration>,
    /// The lowest samples of the present `DISTANCE_PERIOD` and of the previous one.
    lowest_samples: [Option<Duration>; 2],
    period_started_at: Monotonic,
    /// The lower of `lowest_samples`.
    distance: Duration,
}

impl ReplicaProgress {
    pub fn has_estimate(&self) -> bool {
        self.estimated.0 > self.covered_number
    }

    /// Orders the replicas by how soon a report that counts is expected.
    pub fn get_rank(&self, now: Monotonic) -> (bool, Duration, NodeId) {
        let waited = self.unanswered.map(|(_, sent_at)| now.saturating_sub(sent_at));
        (self.has_estimate(), self.round_trip.max(waited.unwrap_or_default()), self.node)
    }

    pub fn record_request(&mut self, now: Monotonic, number: u64, value: Timestamp) {
        self.requested = (number, value, now);
        self.unanswered.get_or_insert((number, now));
    }

    fn record_coverage(&mut self, number: u64, report: &Report) {
        if number > self.covered_number {
            if self.covering_values.len() == MAX_COVERING_VALUE_COUNT {
                self.covering_values.pop_front();
            }
            let value = report.value.max(report.estimate.unwrap_or_default());
            self.covering_values.push_back((number, value));
            self.covered_number = number;
        }
    }

    /// Returns the lowest round-trip time, if the report of `number` gave a sample.
    fn record_round_trip(&mut self, now: Monotonic, number: u64) -> Option<Duration> {
        let (_, sent_at) = self.unanswered.filter(|(timed, _)| *timed <= number)?;
        let (requested, _, requested_at) = self.requested;
        self.unanswered = (requested > number).then_some((requested, requested_at));
        // After a loss or a pause, the latest request is the one that was answered.
        let sample = now.saturating_sub(if requested <= number { requested_at } else { sent_at });
        let previous = self.min_round_trip.map_or(sample, |_| self.round_trip);
        self.round_trip = (previous * 3 + sample.min(previous * 4 + Duration::from_millis(1))) / 4;
        let drifted = self.min_round_trip.map(|it| it + it / MIN_ROUND_TRIP_DRIFT_DIVISOR);
        self.min_round_trip = Some(drifted.unwrap_or(sample).min(sample));
        if now >= self.period_started_at + DISTANCE_PERIOD {
            (self.lowest_samples, self.period_started_at) = ([None, self.lowest_samples[0]], now);
        }
        self.lowest_samples[0] = Some(self.lowest_samples[0].unwrap_or(sample).min(sample));
        self.distance = self.lowest_samples.into_iter().flatten().min().unwrap_or(sample);
        self.min_round_trip
    }
}

#[derive(Debug, Default)]
pub(super) struct TimelineView {
    pub generation: u64,
    pub replicas: Vec<ReplicaProgress>,
    /// The highest value in any report or accepted estimate.
    pub floor: Timestamp,
    /// Like `floor`, without the local replica's reports.
    pub remote_floor: Timestamp,
    pub published: Timestamp,
    /// The latest own batch that is witnessed.
    pub witnessed_number: u64,
}

impl TimelineView {
    pub fn start_generation(&mut self, config: &TimelineConfig) {
        assert!(config.replicas.len() <= MAX_REPLICAS, "too many replicas: {config:?}");
        self.generation = config.generation;
        let create_progress = |&node| ReplicaProgress { node, ..ReplicaProgress::default() };
        self.replicas = config.replicas.iter().map(create_progress).collect();
        self.raise_floor(config.initial);
    }

    pub fn get_majority(&self) -> usize {
        self.replicas.len() / 2 + 1
    }

    pub fn is_replica(&self, node: NodeId) -> bool {
        self.replicas.iter().any(|replica| replica.node == node)
    }

    pub fn raise_floor(&mut self, timestamp: Timestamp) {
        self.remote_floor = self.remote_floor.max(timestamp);
        self.floor = self.floor.max(timestamp);
    }

    /// Returns the smoothed time that the fastest majority takes to answer.
    pub fn get_round_trip(&self) -> Duration {
        let round_trips = self.replicas.iter().map(|it| Reverse(it.round_trip));
        get_majority_value(round_trips, self.get_majority()).unwrap_or_default().0
    }

    /// Like `get_round_trip`, without the time in queues.
    pub fn get_min_round_trip(&self) -> Duration {
        let round_trips =
            self.replicas.iter().map(|it| Reverse(it.min_round_trip.unwrap_or_default()));
        get_majority_value(round_trips, self.get_majority()).unwrap_or_default().0
    }

    /// Returns whether a majority has lately answered within `round_trip`. Under load, `get_min_round_trip`
    /// follows the queues within seconds, and this does not.
    pub fn is_majority_within(&self, round_trip: Duration) -> bool {
        self.replicas.iter().filter(|it| it.distance >= round_trip).count()
            <= self.replicas.len().saturating_sub(self.get_majority())
    }

    /// Returns whether a majority has reported `batch` or the own batch `own_number`.
    pub fn is_witnessed(&self, batch: &Batch, own_number: u64) -> bool {
        let is_witness = |replica: &&ReplicaProgress| {
            replica.covered_number >= own_number
                || replica.covered_batches.get(&batch.node).is_some_and(|it| it.covers(batch))
        };
        self.witnessed_number >= own_number
            || self.replicas.iter().filter(is_witness).count() >= self.get_majority()
    }

    /// Returns the floor of the own batch `number` from the lowest majority of its first reports. A near
    /// replica's later reports are ahead of what a distant leader can have closed.
    pub fn get_first_floor(&self, number: u64) -> Option<Timestamp> {
        let first_values = self.replicas.iter().filter_map(|replica| {
            let index = replica.covering_values.partition_point(|(covered, _)| *covered < number);
            replica.covering_values.get(index).map(|(_, value)| Reverse(*value))
        });
        get_majority_value(first_values, self.get_majority()).map(|Reverse(floor)| floor)
    }

    /// `own` is this origin's latest batch. Returns the replica's lowest round-trip time if the
    /// report answers a request.
    pub fn record_report(
        &mut self,
        now: Monotonic,
        (from, is_local): (NodeId, bool),
        own: Batch,
        report: &Report,
    ) -> Option<Duration> {
        let index = self.replicas.iter().position(|replica| replica.node == from);
        let index = index.filter(|_| report.generation == self.generation)?;
        self.floor = self.floor.max(report.value);
        if !is_local {
            self.raise_floor(report.value);
        }
        let (replica, mut round_trip) = (&mut self.replicas[index], None);
        replica.value = replica.value.max(report.value);
        let estimate = report.estimate.filter(|estimate| *estimate > self.remote_floor);
        for batch in &report.batches {
            if own.covers(batch) {
                round_trip = replica.record_round_trip(now, batch.number).or(round_trip);
                match estimate {
                    Some(bound) => replica.estimated = replica.estimated.max((batch.number, bound)),
                    None => replica.record_coverage(batch.number, report),
                }
            } else if estimate.is_none() {
                let covered = replica.covered_batches.entry(batch.node).or_insert(*batch);
                if !covered.covers(batch) {
                    *covered = *batch;
                }
            }
        }
        self.count_majorities();
        round_trip
    }

    fn count_majorities(&mut self) {
        let majority = self.get_majority();
        let values = self.replicas.iter().map(|replica| replica.value);
        self.published =
            self.published.max(get_majority_value(values, majority).unwrap_or_default());
        let numbers = self.replicas.iter().map(|replica| replica.covered_number);
        let witnessed_number = get_majority_value(numbers, majority).unwrap_or_default();
        self.witnessed_number = self.witnessed_number.max(witnessed_number);
    }

    /// Returns the lowest floor at which reports with estimates would witness the next batch.
    pub fn find_estimated_floor(&self) -> Option<Timestamp> {
        let bounds = self.replicas.iter().filter_map(|replica| match replica.estimated {
            _ if replica.covered_number > self.witnessed_number => Some(Reverse(Timestamp::MIN)),
            (number, estimate) if number > self.witnessed_number => Some(Reverse(estimate)),
            _ => None,
        });
        get_majority_value(bounds, self.get_majority()).map(|Reverse(bound)| bound)
    }

    /// Raises the floor to `bound`, and counts the reports whose estimates it covers.
    pub fn accept_estimates(&mut self, bound: Timestamp) {
        if bound > self.floor {
            tracing::warn!(floor = %self.floor, estimate = %bound, "the timeline jumps to an estimate");
        }
        self.raise_floor(bound);
        for replica in self.replicas.iter_mut().filter(|replica| replica.estimated.1 <= bound) {
            replica.covered_number = replica.covered_number.max(replica.estimated.0);
        }
        self.count_majorities();
    }
}

/// Returns the highest value that at least `majority` of `values` reach.
pub(super) fn get_majority_value<T: Copy + Default + Ord>(
    values: impl Iterator<Item = T>,
    majority: usize,
) -> Option<T> {
    let mut sorted = [T::default(); MAX_REPLICAS];
    let count = sorted.iter_mut().zip(values).map(|(slot, value)| *slot = value).count();
    sorted[..count].sort_unstable();
    count.checked_sub(majority).map(|index| sorted[index])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tell_queueing_from_distance() {
        let mut view = TimelineView::default();
        view.start_generation(&TimelineConfig { replicas: vec![NodeId(1)], ..<_>::default() });
        let (mut now, mut number) = (Monotonic::ZERO, 0);
        for (round_trip_ms, duration_secs, is_near) in
            [(1, 1, true), (8, 100, true), (4, 1, true), (20, 60, true), (20, 70, false)]
        {
            let end = now + Duration::from_secs(duration_secs);
            while now < end {
                number += 1;
                view.replicas[0].record_request(now, number, Timestamp::MIN);
                now += Duration::from_millis(round_trip_ms);
                view.replicas[0].record_round_trip(now, number);
            }
            assert_eq!(view.is_majority_within(Duration::from_millis(5)), is_near, "now={now:?}");
        }
    }
}
