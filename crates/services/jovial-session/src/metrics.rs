//! The Prometheus metrics of the sessions in this process. No label has a caller's text.

use std::sync::LazyLock;
use std::time::Duration;

use jovial_client::ErrorKind;
use jovial_reconciler::metrics::register_lease_metrics;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::transport::iter_call_names;

pub(crate) const OK_OUTCOME: &str = "ok";
pub(crate) const CANCELLED_OUTCOME: &str = "cancelled";
const ERROR_KINDS: [ErrorKind; 10] = {
    use ErrorKind::*;
    [
        Invalid,
        NotFound,
        AlreadyExists,
        Compacted,
        Conflict,
        Fenced,
        Denied,
        Overloaded,
        Unavailable,
        Indeterminate,
    ]
};

pub(crate) static METRICS: LazyLock<Metrics> = LazyLock::new(|| Metrics {
    connections: Gauge::default(),
    calls: Family::default(),
    call_seconds: Family::new_with_constructor(|| {
        Histogram::new(exponential_buckets(0.000_25, 2.0, 17))
    }),
});

type Label = (&'static str, &'static str);

pub(crate) struct Metrics {
    pub connections: Gauge,
    calls: Family<[Label; 2], Counter>,
    call_seconds: Family<[Label; 1], Histogram>,
}

impl Metrics {
    pub fn record_call(&self, call: &'static str, outcome: &'static str, latency: Duration) {
        self.calls.get_or_create(&[("call", call), ("outcome", outcome)]).inc();
        self.call_seconds.get_or_create(&[("call", call)]).observe(latency.as_secs_f64());
    }
}

/// Registers the metrics of [`run_session`](crate::run_session).
pub fn register_session_metrics(registry: &mut Registry) {
    // Prometheus takes the first sample of a series as its baseline, so each must start at 0.
    let outcomes = [OK_OUTCOME, CANCELLED_OUTCOME].into_iter();
    let outcomes = Vec::from_iter(outcomes.chain(ERROR_KINDS.map(ErrorKind::as_str)));
    for call in iter_call_names() {
        drop(METRICS.call_seconds.get_or_create(&[("call", call)]));
        for &outcome in &outcomes {
            drop(METRICS.calls.get_or_create(&[("call", call), ("outcome", outcome)]));
        }
    }
    register_lease_metrics(registry);
    let registry = registry.sub_registry_with_prefix("session");
    registry.register("connections", "Open connections of callers", METRICS.connections.clone());
    registry.register("calls", "Calls, by outcome", METRICS.calls.clone());
    let help = "Time until the response to a call begins";
    registry.register("call_seconds", help, METRICS.call_seconds.clone());
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn export_failure_series_before_first_failure() {
        let (mut registry, mut text) = (Registry::default(), String::new());
        register_session_metrics(&mut registry);
        prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
        assert!(text.contains(r#"session_calls_total{call="commit",outcome="indeterminate"} 0"#));
        assert!(text.contains(r#"session_call_seconds_count{call="commit"} 0"#));
    }
}
