//! A node's status in the OpenMetrics format. No label has more than a few values.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use jovial_proto::activity::Grouping;
use jovial_proto::admin::{LatencyHistogram, NodeStatus};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;

use crate::Console;
use crate::activity_metrics::ActivityCollector;
use crate::exposition::respond_with_metrics;

const ACTIVITY_TIMEOUT: Duration = Duration::from_secs(1);

pub async fn get_metrics(State(console): State<Arc<Console>>) -> Response {
    let status = match console.get_node_status().await {
        Ok(status) => status,
        Err(error) => return (StatusCode::SERVICE_UNAVAILABLE, error.to_string()).into_response(),
    };
    // A node whose data plane hangs must still export the metrics that show it.
    let collect = |grouping| ActivityCollector::collect(&console, grouping);
    let activity =
        async { tokio::try_join!(collect(Grouping::Tenant), collect(Grouping::Collection)) };
    let activity = tokio::time::timeout(ACTIVITY_TIMEOUT, activity).await;
    respond_with_metrics(&console.admin.security, status.unready_reason.is_none(), |registry| {
        registry.register_collector(Box::new(StatusCollector(status)));
        if let Ok(Ok((tenants, collections))) = activity {
            registry.register_collector(Box::new(tenants));
            registry.register_collector(Box::new(collections));
        }
    })
}

#[derive(Debug)]
struct StatusCollector(NodeStatus);

/// A name, its description and its value.
type Sample = (&'static str, &'static str, f64);

impl StatusCollector {
    fn list_counters(&self) -> Vec<Sample> {
        let counters = &self.0.counters;
        vec![
            (
                "commits",
                "Transactions that the node coordinated and acknowledged",
                counters.commits as f64,
            ),
            ("reads", "Pages read", counters.reads as f64),
            ("heartbeats", "Requests on heartbeat connections", counters.heartbeats as f64),
            ("frontier_messages", "Frontier frames sent", counters.frontier_messages as f64),
            ("frontier_bytes", "Bytes of frontier frames sent", counters.frontier_bytes as f64),
            (
                "overloaded_requests",
                "Requests refused as overloaded",
                counters.overloaded_requests as f64,
            ),
            ("denied_requests", "Requests refused as denied", counters.denied_requests as f64),
            ("corruptions", "Damage found in stored files", self.0.corruption_count as f64),
        ]
    }

    fn list_gauges(&self) -> Vec<Sample> {
        let status = &self.0;
        let leaderless_count =
            status.replicas.iter().filter(|replica| replica.leader.is_none()).count();
        let recovering_count =
            status.replicas.iter().filter(|replica| replica.is_recovering).count();
        vec![
            (
                "writes_refused",
                "1 if the node refuses new rows for lack of disk space or speed",
                status.write_refusal.is_some().into(),
            ),
            (
                "unfit",
                "1 while the node gives up its leaderships",
                status.unfit_reason.is_some().into(),
            ),
            (
                "saturated",
                "1 while requests wait for the credits of this node's leaders",
                status.data.saturated_resource.is_some().into(),
            ),
            ("disk_used_bytes", "Size of the data directory", status.disk_used_bytes as f64),
            (
                "disk_available_bytes",
                "Space left on its file system",
                status.disk_available_bytes as f64,
            ),
            (
                "client_connections",
                "Open client connections",
                status.client_connection_count as f64,
            ),
            (
                "relayed_connections",
                "Client connections that pass through a relay",
                status.relayed_connection_count as f64,
            ),
            ("replicas", "Replicas on the node", status.replicas.len() as f64),
            ("leaderships", "Groups that the node leads", status.led_groups.len() as f64),
            ("leaderless_replicas", "Replicas that know no leader", leaderless_count as f64),
            (
                "recovering_replicas",
                "Replicas that wait to prove their disk",
                recovering_count as f64,
            ),
            ("holds", "Holds in the partitions that the node leads", status.data.hold_count as f64),
            (
                "undecided_transactions",
                "Undecided transactions in the partitions that it leads",
                status.data.undecided_count as f64,
            ),
            (
                "table_upper_lag_seconds",
                "The furthest that a table is behind the present, in led and leaderless partitions",
                status.data.closed_lag.as_secs_f64(),
            ),
            (
                "compaction_lag_seconds",
                "The furthest that holds keep a since behind its retention",
                status.data.compaction_lag.as_secs_f64(),
            ),
            (
                "timeline_round_trip_seconds",
                "Smoothed time of an exchange with the timeline",
                status.data.timeline_round_trip.as_secs_f64(),
            ),
        ]
    }
}

impl Collector for StatusCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for (name, help, value) in self.list_counters() {
            ConstCounter::new(value).encode(encoder.encode_descriptor(
                name,
                help,
                None,
                MetricType::Counter,
            )?)?;
        }
        for (name, help, value) in self.list_gauges() {
            ConstGauge::new(value).encode(encoder.encode_descriptor(
                name,
                help,
                None,
                MetricType::Gauge,
            )?)?;
        }
        let help = "Time inside the node, by stage";
        let mut family =
            encoder.encode_descriptor("latency_seconds", help, None, MetricType::Histogram)?;
        for (stage, histogram) in &self.0.latencies {
            let bounds = LatencyHistogram::iter_bounds()
                .map(|bound| bound.as_secs_f64())
                .chain([f64::INFINITY]);
            let buckets: Vec<_> = bounds.zip(histogram.bucket_counts.iter().copied()).collect();
            let (sum, count) = (histogram.sum.as_secs_f64(), histogram.bucket_counts.iter().sum());
            family
                .encode_family(&[("stage", stage.as_str())])?
                .encode_histogram::<NoLabelSet>(sum, count, &buckets, None)?;
        }
        Ok(())
    }
}
