//! The metrics of the few tenants and collections that stand out on a node.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use jovial_proto::activity::{Activity, ActivityQuery, Grouping, SortKey};
use jovial_types::Result;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::gauge::ConstGauge;

use crate::Console;

/// The most label values that each of `CRITERIA` adds.
const NAMES_PER_CRITERION: u32 = 5;
/// Each key with its lowest value that earns a series, so that the long tail creates none.
const CRITERIA: [(SortKey, f32); 4] = [
    (SortKey::Load, 0.001),
    (SortKey::Requests, 20.0),
    (SortKey::Refusals, 1.0),
    (SortKey::Lag, 10.0),
];

/// A name, its description and its value.
type Gauge = (&'static str, &'static str, fn(&Activity) -> f32);

const GAUGES: [Gauge; 11] = [
    ("load_cores", "Estimated CPU of the load", Activity::estimate_cores),
    ("writes_per_second", "Table writes and appends with rows", |it| it.load.writes),
    ("written_bytes_per_second", "Rows written", |it| it.load.written_bytes),
    ("reads_per_second", "Pages of reads and listens", |it| it.load.read_requests),
    ("read_bytes_per_second", "Rows read", |it| it.load.read_bytes),
    ("requests_per_second", "Commits, appends and reads that succeeded", |it| it.service.requests),
    ("latency_seconds", "Their mean time", |it| it.get_sort_value(SortKey::Latency)),
    ("max_latency_seconds", "Their longest time", |it| it.service.max_latency.as_secs_f32()),
    ("queue_seconds", "Their mean wait for capacity", |it| it.get_sort_value(SortKey::Queueing)),
    ("refusals_per_second", "Requests refused for overload or a quota", |it| it.service.refusals),
    ("lag_seconds", "The furthest that an upper is behind the present", |it| it.lag.as_secs_f32()),
];

#[derive(Debug)]
pub struct ActivityCollector {
    /// Also the start of each metric's name.
    label: &'static str,
    rows: BTreeMap<Arc<str>, Activity>,
}

impl ActivityCollector {
    pub async fn collect(console: &Console, grouping: Grouping) -> Result<Self> {
        let mut rows = BTreeMap::new();
        for (sort_key, min_value) in CRITERIA {
            let limit = NAMES_PER_CRITERION;
            let query = ActivityQuery { grouping, sort_key, limit, ..ActivityQuery::default() };
            let highest = console.list_activity(query).await?.rows.into_iter();
            rows.extend(highest.filter(|(_, it)| it.get_sort_value(sort_key) >= min_value));
        }
        Ok(Self { label: if grouping == Grouping::Tenant { "tenant" } else { "collection" }, rows })
    }
}

impl Collector for ActivityCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for (name, help, get_value) in GAUGES {
            let name = format!("{}_{name}", self.label);
            let mut family = encoder.encode_descriptor(&name, help, None, MetricType::Gauge)?;
            for (value, activity) in &self.rows {
                let labels = [(self.label, &**value)];
                let gauge = ConstGauge::new(f64::from(get_value(activity)));
                gauge.encode(family.encode_family(&labels)?)?;
            }
        }
        Ok(())
    }
}
