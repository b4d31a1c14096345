//! The readiness and the Prometheus metrics of the services in this process. If the process runs
//! several, counts are their sums.

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, LazyLock};

use jovial_client::{Lease, LeaseState};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

pub(crate) static METRICS: LazyLock<Metrics> = LazyLock::new(Metrics::default);

/// The leases that services run under. Their state is read on demand, so a hung service shows.
static LEASES: Mutex<Vec<Arc<Lease>>> = Mutex::new(Vec::new());

#[derive(Default)]
pub(crate) struct Metrics {
    pub fenced_leases: Counter,
    pub elected: Gauge,
    pub cluster_views: Gauge,
    pub cluster_workers: Gauge,
    pub view_lag_seconds: Gauge<f64, AtomicU64>,
    pub running_views: Gauge,
    pub view_failures: Counter,
    pub input_bytes: Counter,
    pub appends: Counter,
}

/// Returns why this process does not serve, or `None` if it has an active lease.
pub fn get_unready_reason() -> Option<&'static str> {
    let leases = LEASES.lock();
    if leases.is_empty() {
        return Some("it has no lease");
    }
    let is_active = leases.iter().all(|lease| lease.state() == LeaseState::Active);
    (!is_active).then_some("its lease has not been renewed")
}

/// Registers the metrics that every service has.
pub fn register_lease_metrics(registry: &mut Registry) {
    registry.register(
        "fenced_leases",
        "Leases that the process lost",
        METRICS.fenced_leases.clone(),
    );
}

/// Registers the metrics of [`run_controller`](crate::run_controller).
pub fn register_controller_metrics(registry: &mut Registry) {
    register_lease_metrics(registry);
    let registry = registry.sub_registry_with_prefix("controller");
    registry.register("elected", "1 if elected, and 0 on a standby", METRICS.elected.clone());
    registry.register("views", "Views of the cluster", METRICS.cluster_views.clone());
    registry.register("workers", "Live workers of the cluster", METRICS.cluster_workers.clone());
    let help = "The furthest that the upper of a view of the cluster is behind the present";
    registry.register("view_lag_seconds", help, METRICS.view_lag_seconds.clone());
}

/// Registers the metrics of [`run_worker`](crate::run_worker).
pub fn register_worker_metrics(registry: &mut Registry) {
    register_lease_metrics(registry);
    let registry = registry.sub_registry_with_prefix("worker");
    registry.register("views", "Views that run or are being built", METRICS.running_views.clone());
    let help = "Runs of a view that ended with an error";
    registry.register("view_failures", help, METRICS.view_failures.clone());
    registry.register(
        "input_bytes",
        "Bytes of rows passed to dataflows",
        METRICS.input_bytes.clone(),
    );
    registry.register("appends", "Appends to views", METRICS.appends.clone());
}

/// Makes readiness depend on a lease until this is dropped.
pub(crate) struct LeaseRegistration(Arc<Lease>);

impl LeaseRegistration {
    pub fn new(lease: &Lease) -> Self {
        let lease = Arc::new(lease.clone());
        LEASES.lock().push(lease.clone());
        Self(lease)
    }
}

impl Drop for LeaseRegistration {
    fn drop(&mut self) {
        // Not by id, which the leases of two clusters can share.
        LEASES.lock().retain(|lease| !Arc::ptr_eq(lease, &self.0));
    }
}

/// One owner's part of a gauge, which is subtracted when this is dropped.
pub struct GaugeShare {
    gauge: &'static Gauge,
    value: i64,
}

impl GaugeShare {
    /// Adds `value` to `gauge`.
    pub fn new(gauge: &'static Gauge, value: usize) -> Self {
        let mut share = Self { gauge, value: 0 };
        share.set_value(value);
        share
    }

    /// Replaces this owner's part.
    pub fn set_value(&mut self, value: usize) {
        self.gauge.inc_by(value as i64 - std::mem::replace(&mut self.value, value as i64));
    }
}

impl Drop for GaugeShare {
    fn drop(&mut self) {
        self.set_value(0);
    }
}
