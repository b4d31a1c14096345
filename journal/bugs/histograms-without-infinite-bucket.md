# Latency alerts could not fire

**Found by** a tester of deployments, with a real Prometheus: both quantiles were `NaN` under log syncs of 120 ms.

**Cause.** The last bound was `f64::MAX`, and `prometheus-client` writes `+Inf` only for infinity. The rules' tests had their own input.

**Fix.** The bound is infinite. **Test:** `export_every_metric_that_alerts_use` in `tests/console.rs`.
