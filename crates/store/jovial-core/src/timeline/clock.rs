//! A node's estimate of the timeline's present.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_types::{NodeId, Timestamp};

use super::view::get_majority_value;
use crate::Monotonic;

/// The furthest that the local monotonic clock is believed. A longer interval between two of its readings
/// may be a step of that clock, and a smaller correction of the median is taken for its drift.
const MAX_EXTRAPOLATION: Duration = Duration::from_secs(1);
/// A larger rise of an origin is a step, which is followed only if a majority's clocks have it at once.
const STEP_THRESHOLD: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug)]
struct Sample {
    /// The replica's wall clock at this process's monotonic origin.
    origin: Timestamp,
    received_at: Monotonic,
    /// When the replica's latest forward step was seen, or zero.
    stepped_at: Monotonic,
    /// The lowest `origin` since `stepped_at`, so that a drift adds up to a step.
    min_origin: Timestamp,
}

/// Follows the median of the replicas' wall clocks, and never goes back below a reading that was
/// used. While it is ahead of that median, it runs at 90% of its speed. The local monotonic clock only
/// bridges the time between samples.
#[derive(Debug, Default)]
pub(super) struct Clock {
    /// The latest of each replica.
    samples: BTreeMap<NodeId, Sample>,
    /// The highest origin that a majority has reached, so that a minority cannot raise it.
    median_origin: Option<Timestamp>,
    /// A reading of this clock, and when it was taken.
    anchor: (Timestamp, Monotonic),
    /// How far the median's origin is below its highest value since `anchor`. It slows a monotonic
    /// clock that is fast. A rise only undoes it, since a rise may be a sample with less delay.
    correction: Duration,
    /// The reading before the latest correction.
    minimum: Timestamp,
    observed_at: Monotonic,
}

impl Clock {
    pub fn get_time(&self, now: Monotonic) -> Timestamp {
        let now = now.min(self.observed_at + MAX_EXTRAPOLATION);
        let (anchor, anchored_at) = self.anchor;
        let elapsed = now.saturating_sub(anchored_at);
        let median = self.median_origin.map_or(Timestamp::MIN, |origin| origin + now);
        median.max(anchor + (elapsed - elapsed / 10) - self.correction).max(self.minimum)
    }

    /// Returns how far `timestamp` is ahead of the median wall clock, or zero if that is unknown.
    pub fn get_lead(&self, now: Monotonic, timestamp: Timestamp) -> Duration {
        self.median_origin.map_or(Duration::ZERO, |origin| timestamp.duration_since(origin + now))
    }

    pub fn sample_count(&self) -> usize {
        self.samples.len()
    }

    fn is_outdated(&self, now: Monotonic) -> bool {
        now > self.observed_at + MAX_EXTRAPOLATION
    }

    pub fn has_median(&self, now: Monotonic) -> bool {
        self.median_origin.is_some() && !self.is_outdated(now)
    }

    /// Call it at each poll. After a pause or a step, the clock needs new samples to catch up.
    pub fn observe_time(&mut self, now: Monotonic) {
        if self.is_outdated(now) {
            *self = Self { anchor: (self.get_time(now), now), ..Self::default() };
        }
        self.observed_at = now;
    }

    pub fn advance_to(&mut self, now: Monotonic, timestamp: Timestamp) {
        self.observe_time(now);
        if timestamp > self.get_time(now) {
            (self.anchor, self.correction) = ((timestamp, now), Duration::ZERO);
        }
    }

    /// Records that the wall clock of `node` read `wall` shortly before `now`. No reading above
    /// `max_used` has been used.
    pub fn add_sample(
        &mut self,
        now: Monotonic,
        node: NodeId,
        wall: Timestamp,
        majority: usize,
        max_used: Timestamp,
    ) {
        self.observe_time(now);
        self.insert_sample(now, node, wall - now);
        let median = self.compute_median(majority);
        if let Some((previous, median)) = self.median_origin.zip(median) {
            self.minimum = self.get_time(now);
            let (gain, loss) = (median.duration_since(previous), previous.duration_since(median));
            if gain + loss < MAX_EXTRAPOLATION {
                self.correction = (self.correction + loss).saturating_sub(gain);
            } else {
                // The unused part of a reverted step would raise the timeline with each new ceiling.
                self.minimum = self.minimum.min(max_used);
                (self.anchor, self.correction) = ((self.minimum, now), Duration::ZERO);
            }
        }
        self.median_origin = median.or(self.median_origin);
    }

    fn insert_sample(&mut self, now: Monotonic, node: NodeId, origin: Timestamp) {
        let (min_origin, stepped_at) = match self.samples.get(&node) {
            Some(previous) => (previous.min_origin, previous.stepped_at),
            None => (self.median_origin.unwrap_or(origin), Monotonic::ZERO),
        };
        let (min_origin, stepped_at) = match origin > min_origin + STEP_THRESHOLD {
            true => (origin, now),
            false => (min_origin.min(origin), stepped_at),
        };
        self.samples.insert(node, Sample { origin, received_at: now, stepped_at, min_origin });
    }

    /// Returns the highest origin that a majority had reached at the same time, within 1 s. The latest
    /// samples alone do not show that, since a silent replica's may be of any age.
    fn compute_median(&self, majority: usize) -> Option<Timestamp> {
        let get_median_at = |time| {
            let samples =
                self.samples.values().filter(|it| (it.stepped_at..=it.received_at).contains(&time));
            get_majority_value(samples.map(|it| it.origin), majority)
        };
        let concurrent =
            self.samples.values().filter_map(|it| get_median_at(it.stepped_at)).max()?;
        let latest = get_majority_value(self.samples.values().map(|it| it.origin), majority)?;
        Some(if latest > concurrent + STEP_THRESHOLD { concurrent } else { latest })
    }

    pub fn retain_replicas(&mut self, replicas: &[NodeId]) {
        self.samples.retain(|node, _| replicas.contains(node));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(10);

    /// Returns the lead after 10 s in which a stamp of another node precedes each sample.
    fn measure_lead(
        initial_lead: Duration,
        get_sample_delay: impl Fn(u32) -> Duration,
    ) -> Duration {
        let (mut clock, origin) = (Clock::default(), Timestamp::TIMELINE_START + 10_000 * STEP);
        clock.advance_to(Duration::ZERO, origin + initial_lead);
        for index in 1..=1000 {
            let now = index * STEP;
            clock.observe_time(now);
            clock.advance_to(now, clock.get_time(now) + Duration::from_micros(1));
            clock.add_sample(
                now,
                NodeId(1),
                origin + now - get_sample_delay(index),
                1,
                Timestamp::MAX,
            );
        }
        clock.get_time(1000 * STEP).duration_since(origin + 1000 * STEP)
    }

    #[test]
    fn gain_no_lead_from_varying_delays_of_samples() {
        let lead = measure_lead(Duration::ZERO, |index| index % 2 * 5 * STEP);
        assert!(lead < STEP, "lead={lead:?}");
    }

    #[test]
    fn gain_no_lead_from_backlog_of_samples() {
        let lead = measure_lead(Duration::ZERO, |index| 10 * STEP * 80u32.saturating_sub(index));
        assert!(lead < STEP, "lead={lead:?}");
    }

    #[test]
    fn keep_advancing_while_ahead_despite_varying_delays() {
        let (mut clock, origin) = (Clock::default(), Timestamp::TIMELINE_START + 10_000 * STEP);
        let start = origin + Duration::from_secs(3600);
        clock.advance_to(Duration::ZERO, start);
        for index in 1..=1000 {
            let now = index * STEP;
            clock.add_sample(
                now,
                NodeId(1),
                origin + now - index % 2 * 5 * STEP,
                1,
                Timestamp::MAX,
            );
        }
        assert_eq!(clock.get_time(1000 * STEP), start + 900 * STEP);
    }
}
