//! Decides whether this node is much slower than the other voters, and so should not lead.
//!
//! Each node measures its *quorum delay*: the longest round trip of a tick, to the nearest majority.
//! That includes the time in which messages waited for the node's own thread, so it shows a starved
//! node as well as slow links. Nodes only compare their delays. Load or distance that slows all of
//! them therefore moves no leadership. Nor does a delay that comes from the node's own work or traffic.
//!
//! The delay that all others have beyond their distance is the *noise*. Among nodes that all wait for a CPU, any one
//! is often twice as slow as the rest for a moment. So noise raises both the excess and the time that a verdict takes.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::timing::TICK;

/// The ticks by which those with an excess must outnumber the others, so that one stall counts for nothing.
const EVIDENCE_TICKS: u32 = 4;
/// They must also cover this many times the noise, up to `MAX_NOISE_EVIDENCE`.
const NOISE_EVIDENCE_FACTOR: u32 = 20;
const MAX_NOISE_EVIDENCE: Duration = Duration::from_secs(2);
/// The time without an excess after which a node's first demotion ends. A relapse multiplies it.
const MIN_PROBATION: Duration = Duration::from_secs(2);
const MAX_PROBATION: Duration = Duration::from_secs(64);
const PROBATION_FACTOR: u32 = 4;
/// The weight of the older ticks in the delay that is reported.
const SMOOTHING_FACTOR: u32 = 16;

/// A node's verdict on itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Speed {
    #[default]
    Normal,
    /// Its delay exceeds twice the sum of a majority's delay and the noise by the margin.
    Slow,
    /// It has lately been slow, and gets no leadership back yet.
    OnProbation,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Delay {
    pub total: Duration,
    /// The part that the node's own load does not explain. The rest would follow its leaderships.
    pub without_load: Duration,
}

impl Delay {
    /// Returns the maximum of each field.
    pub fn combine(self, other: Self) -> Self {
        Self {
            total: self.total.max(other.total),
            without_load: self.without_load.max(other.without_load),
        }
    }
}

pub struct SpeedMonitor {
    margin: Duration,
    noise: Duration,
    speed: Speed,
    /// Of the latest tick. `None` if no majority is reachable.
    delay: Option<Duration>,
    average_delay: Duration,
    /// By how much the delay without load exceeded twice the sum of a majority's delay and the noise.
    excess: Duration,
    evidence_ticks: u32,
    /// The length of the present or latest probation.
    probation: Duration,
    time_since_slow: Duration,
}

impl SpeedMonitor {
    pub fn new(margin: Duration) -> Self {
        Self {
            margin,
            noise: Duration::ZERO,
            speed: Speed::Normal,
            delay: None,
            average_delay: Duration::ZERO,
            excess: Duration::ZERO,
            evidence_ticks: 0,
            probation: MIN_PROBATION,
            time_since_slow: Duration::MAX,
        }
    }

    pub fn speed(&self) -> Speed {
        self.speed
    }

    pub fn excess(&self) -> Duration {
        self.excess
    }

    /// Returns the delay that the other nodes compare theirs with. It rises at once and falls slowly,
    /// so that no node looks fast between two stalls.
    pub fn get_reported_delay(&self) -> Option<Duration> {
        Some(self.delay?.max(self.average_delay))
    }

    /// Records that another voter has become slow. If this node's excess has just ended with its
    /// demotion, the delay is probably that of the leaderships' own load, and would return with them.
    pub fn record_slow_peer(&mut self) {
        if self.speed != Speed::Normal && self.excess <= self.margin / 2 {
            self.probation = MAX_PROBATION;
        }
    }

    /// Records the lowest delay that another voter reports, and the round trip to the farthest one without queueing.
    /// A higher report may be that of a node which has just recovered.
    pub fn record_noise(&mut self, min_delay: Duration, distance: Duration) {
        self.noise = min_delay.saturating_sub(distance + self.margin / 4);
    }

    /// Is called once in each tick, with the own quorum delay and the highest that the fastest
    /// majority of the voters has reported, this node excluded.
    pub fn review_delay(&mut self, delay: Option<Delay>, majority_delay: Option<Duration>) {
        self.delay = delay.map(|delay| delay.total);
        if let Some(delay) = self.delay {
            // The messages that queued up during a pause must not distort the average.
            let sample = delay.min(2 * self.average_delay + SMOOTHING_FACTOR * self.margin);
            self.average_delay =
                (self.average_delay * (SMOOTHING_FACTOR - 1) + sample) / SMOOTHING_FACTOR;
        }
        let excess = delay
            .zip(majority_delay)
            .map(|(own, other)| own.without_load.saturating_sub(2 * (other + self.noise)));
        self.excess = excess.unwrap_or_default();
        let is_slow = self.speed == Speed::Slow;
        if self.excess > if is_slow { self.margin / 2 } else { self.margin } {
            // If all links have become slow, the reports that show it arrive within half of `delay`.
            let duration =
                self.excess / 2 + (NOISE_EVIDENCE_FACTOR * self.noise).min(MAX_NOISE_EVIDENCE);
            let required_ticks = EVIDENCE_TICKS + duration.div_duration_f64(TICK) as u32;
            if self.evidence_ticks < required_ticks {
                self.evidence_ticks += 1;
            }
            if !is_slow && self.evidence_ticks >= required_ticks {
                self.begin_demotion();
            }
        } else {
            self.evidence_ticks = self.evidence_ticks.saturating_sub(1);
        }
        if self.speed == Speed::Slow && self.evidence_ticks > 0 {
            self.time_since_slow = Duration::ZERO;
        } else {
            self.time_since_slow = self.time_since_slow.saturating_add(TICK);
            let is_over = self.time_since_slow >= self.probation;
            self.speed = if is_over { Speed::Normal } else { Speed::OnProbation };
        }
    }

    fn begin_demotion(&mut self) {
        self.probation = match self.speed {
            Speed::Normal if self.time_since_slow >= self.probation + MAX_PROBATION => {
                MIN_PROBATION
            }
            Speed::Normal => (self.probation * PROBATION_FACTOR).min(MAX_PROBATION),
            _ => self.probation,
        };
        self.speed = Speed::Slow;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_ticks(monitor: &mut SpeedMonitor, count: u32, own_ms: u64, majority_ms: u64) -> Speed {
        let [own, majority] = [own_ms, majority_ms].map(Duration::from_millis);
        let own = Delay { total: own, without_load: own };
        (0..count).for_each(|_| monitor.review_delay(Some(own), Some(majority)));
        monitor.speed()
    }

    fn create_monitor() -> SpeedMonitor {
        SpeedMonitor::new(Duration::from_millis(25))
    }

    #[test]
    fn demote_only_for_lasting_excess_over_majority() {
        for (count, own_ms, majority_ms, expected) in [
            (4, 30, 1, Speed::Slow),
            (3, 30, 1, Speed::Normal),
            (1000, 25, 1, Speed::Normal),
            (1000, 900, 450, Speed::Normal),
            (7, 450, 1, Speed::Normal),
            (8, 450, 1, Speed::Slow),
        ] {
            let speed = run_ticks(&mut create_monitor(), count, own_ms, majority_ms);
            assert_eq!(speed, expected, "count={count}, own_ms={own_ms}");
        }
    }

    #[test]
    fn demote_later_and_for_more_excess_beside_noisy_majority() {
        for (count, own_ms, expected) in
            [(1000, 350, Speed::Normal), (30, 450, Speed::Normal), (47, 450, Speed::Slow)]
        {
            let mut monitor = create_monitor();
            monitor.record_noise(Duration::from_millis(100), Duration::ZERO);
            assert_eq!(run_ticks(&mut monitor, count, own_ms, 100), expected, "count={count}");
        }
    }

    #[test]
    fn lengthen_probation_with_each_relapse_and_then_forget_them() {
        let mut monitor = create_monitor();
        for (pause_ticks, expected_secs) in [(0, 2), (0, 8), (0, 32), (0, 64), (0, 64), (1280, 2)] {
            run_ticks(&mut monitor, pause_ticks, 1, 1);
            assert_eq!(run_ticks(&mut monitor, 100, 60, 1), Speed::Slow);
            let tick_count = (1..).find(|_| run_ticks(&mut monitor, 1, 1, 1) == Speed::Normal);
            assert_eq!((TICK * tick_count.unwrap()).as_secs(), expected_secs);
        }
    }

    #[test]
    fn stay_on_probation_if_successor_becomes_slow() {
        let mut monitor = create_monitor();
        run_ticks(&mut monitor, 4, 60, 1);
        assert_eq!(run_ticks(&mut monitor, 6, 1, 1), Speed::OnProbation);
        monitor.record_slow_peer();
        assert_eq!(run_ticks(&mut monitor, 1000, 1, 1), Speed::OnProbation);
    }
}
