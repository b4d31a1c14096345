//! Exact percentiles of latencies, in which a failure is infinite.

use serde::{Deserialize, Serialize};

use crate::clock::Micros;

/// A latency in microseconds.
pub type Sample = u32;
pub const INFINITE: Sample = Sample::MAX;
/// The length of the sliding window of [`SampleSeries::compute_worst_window_p99`].
const WINDOW_SECS: usize = 5;

pub fn convert_to_sample(latency: Micros) -> Sample {
    latency.min(Micros::from(INFINITE - 1)) as Sample
}

/// Returns `None` for an infinite sample.
pub fn convert_to_millis(sample: Sample) -> Option<f64> {
    (sample != INFINITE).then(|| f64::from(sample) / 1000.0)
}

/// Returns the nearest-rank `quantile`, or 0 without samples. Reorders `samples`.
pub fn select_quantile(samples: &mut [Sample], quantile: f64) -> Sample {
    if samples.is_empty() {
        return 0;
    }
    let rank = (samples.len() as f64 * quantile).ceil() as usize;
    *samples.select_nth_unstable(rank.max(1) - 1).1
}

/// The p50, p99, p99.9 and maximum of some samples.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Percentiles {
    values: [Sample; 4],
    count: usize,
}

impl Percentiles {
    pub fn compute(mut samples: Vec<Sample>) -> Self {
        let values =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| select_quantile(&mut samples, quantile));
        Self { values, count: samples.len() }
    }

    /// Returns the higher of each percentile.
    pub fn take_worst(self, other: Self) -> Self {
        let values = std::array::from_fn(|index| self.values[index].max(other.values[index]));
        Self { values, count: self.count.max(other.count) }
    }
}

/// Milliseconds from the scheduled send. `None` is infinite, and all are 0 without samples.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Latency {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub p999: Option<f64>,
    pub max: Option<f64>,
    pub count: usize,
}

impl Latency {
    /// Returns the same latency in units of `unit_ms`.
    pub fn divide(self, unit_ms: f64) -> Self {
        let [p50, p99, p999, max] =
            [self.p50, self.p99, self.p999, self.max].map(|value| Some(value? / unit_ms));
        Self { p50, p99, p999, max, count: self.count }
    }
}

impl Default for Latency {
    fn default() -> Self {
        Percentiles::default().into()
    }
}

impl From<Percentiles> for Latency {
    fn from(Percentiles { values, count }: Percentiles) -> Self {
        let [p50, p99, p999, max] = values.map(convert_to_millis);
        Self { p50, p99, p999, max, count }
    }
}

/// Samples by the second of the run in which they were scheduled.
pub struct SampleSeries(Vec<Vec<Sample>>);

impl SampleSeries {
    pub fn new(second_count: usize) -> Self {
        Self(vec![Vec::new(); second_count])
    }

    pub fn push(&mut self, second: usize, sample: Sample) {
        self.0[second].push(sample);
    }

    pub fn compute_percentiles(&self) -> Percentiles {
        Percentiles::compute(self.0.concat())
    }

    pub fn compute_p99_by_second(&mut self) -> Vec<Sample> {
        self.0.iter_mut().map(|samples| select_quantile(samples, 0.99)).collect()
    }

    /// Returns the highest p99 of any 5 consecutive seconds.
    pub fn compute_worst_window_p99(&self) -> Sample {
        let windows = self.0.windows(WINDOW_SECS.min(self.0.len()));
        windows.map(|window| select_quantile(&mut window.concat(), 0.99)).max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_failures_as_infinite() {
        let samples = (1..=995).map(|millis| millis * 1000).chain([INFINITE; 5]).collect();
        let expected =
            Latency { p50: Some(500.0), p99: Some(990.0), p999: None, max: None, count: 1000 };
        assert_eq!(Latency::from(Percentiles::compute(samples)), expected);
    }

    #[test]
    fn slide_window_over_every_second() {
        let mut series = SampleSeries::new(10);
        for second in 0..10 {
            let slow_count = if (4..=5).contains(&second) { 3 } else { 0 };
            (0..100)
                .for_each(|index| series.push(second, if index < slow_count { 900 } else { 1 }));
        }
        assert_eq!(series.compute_worst_window_p99(), 900);
        assert_eq!(Latency::from(series.compute_percentiles()).p99, Some(0.001));
    }
}
