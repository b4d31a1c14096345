use std::time::Duration;

use serde::Serialize;

/// Percentiles in milliseconds. An operation that never completed is infinite, or `null` in JSON.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Latency {
    pub count: usize,
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

impl FromIterator<Option<Duration>> for Latency {
    fn from_iter<I: IntoIterator<Item = Option<Duration>>>(samples: I) -> Self {
        let to_millis = |duration: Duration| duration.as_micros() as f64 / 1000.0;
        let mut millis: Vec<_> =
            samples.into_iter().map(|sample| sample.map_or(f64::INFINITY, to_millis)).collect();
        millis.sort_unstable_by(f64::total_cmp);
        let get_percentile = |per_mille: usize| {
            let rank = (millis.len() * per_mille).div_ceil(1000);
            millis.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
        };
        let [p50, p99, p999, max] = [500, 990, 999, 1000].map(get_percentile);
        Self { count: millis.len(), p50, p99, p999, max }
    }
}
