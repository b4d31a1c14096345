//! The OpenMetrics response, with the metrics that every process has.

use axum::http::header;
use axum::response::{IntoResponse, Response};
use jovial_net::Security;
use procfs::Current;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Returns the metrics of the process, and those that `register_metrics` adds.
pub fn respond_with_metrics(
    security: &Security,
    is_ready: bool,
    register_metrics: impl FnOnce(&mut Registry),
) -> Response {
    let (mut registry, mut text) = (Registry::with_prefix("jovial"), String::new());
    registry.register("ready", "1 if /readyz succeeds", ConstGauge::new(i64::from(is_ready)));
    if let Some(validity) = security.get_remaining_validity() {
        let help = "Time until the credential expires";
        registry.register(
            "certificate_validity_seconds",
            help,
            ConstGauge::new(validity.as_secs_f64()),
        );
    }
    if let Err(error) = register_usage(&mut registry) {
        tracing::warn!(%error, "cannot measure the process");
    }
    register_metrics(&mut registry);
    prometheus_client::encoding::text::encode(&mut text, &registry)
        .expect("a String accepts every write");
    ([(header::CONTENT_TYPE, CONTENT_TYPE)], text).into_response()
}

fn register_usage(registry: &mut Registry) -> procfs::ProcResult<()> {
    let stat = procfs::process::Process::myself()?.stat()?;
    let to_seconds = |ticks: u64| ticks as f64 / procfs::ticks_per_second() as f64;
    let cpu_seconds = ConstCounter::new(to_seconds(stat.utime + stat.stime));
    registry.register("cpu_seconds", "User and system time", cpu_seconds);
    let resident_bytes = ConstGauge::new((stat.rss * procfs::page_size()) as f64);
    registry.register("resident_bytes", "Resident memory", resident_bytes);
    let uptime = ConstGauge::new(procfs::Uptime::current()?.uptime - to_seconds(stat.starttime));
    registry.register("uptime_seconds", "Time since the process started", uptime);
    Ok(())
}
