//! The console's data. Each report is computed at most once per period, however many pages poll it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use jovial_client::diagnosis::LeaseReport;
use jovial_client::{Client, ClientConfig};
use jovial_cluster::AdminClient;
use jovial_proto::admin::LatencyHistogram;
use jovial_types::Result;
use serde_json::{Value, json};
use tokio::sync::{Mutex, OnceCell};

use crate::Console;

const OVERVIEW_PERIOD: Duration = Duration::from_millis(900);
/// Longer, because this report visits every collection and every hold.
const FRONTIER_PERIOD: Duration = Duration::from_secs(10);
const MAX_LISTED_ROWS: usize = 10;

type Cache = Mutex<Option<(Instant, Result<String>)>>;

pub struct Reports {
    config: ClientConfig,
    client: OnceCell<Client>,
    overview: Cache,
    frontiers: Cache,
}

impl Reports {
    pub fn new(admin: &AdminClient, node_address: &str) -> Self {
        let mut config = ClientConfig::new([node_address.to_owned()]);
        (config.security, config.address_map) = (admin.security.clone(), admin.address_map.clone());
        config.timeout = admin.timeout;
        Self {
            config,
            client: OnceCell::new(),
            overview: Cache::default(),
            frontiers: Cache::default(),
        }
    }

    async fn respond(
        &self,
        cache: &Cache,
        period: Duration,
        build: impl AsyncFnOnce(Client) -> Result<Value>,
    ) -> Response {
        let mut cached = cache.lock().await;
        let report = match cached.take().filter(|(built_at, _)| built_at.elapsed() < period) {
            Some(report) => report,
            None => {
                let report = match self
                    .client
                    .get_or_try_init(|| Client::connect(self.config.clone()))
                    .await
                {
                    Ok(client) => build(client.clone()).await.map(|report| report.to_string()),
                    Err(error) => Err(error),
                };
                (Instant::now(), report)
            }
        };
        match &cached.insert(report).1 {
            Ok(body) => {
                ([(header::CONTENT_TYPE, "application/json")], body.clone()).into_response()
            }
            Err(error) => (StatusCode::SERVICE_UNAVAILABLE, error.to_string()).into_response(),
        }
    }
}

pub async fn get_overview(State(console): State<Arc<Console>>) -> Response {
    console.reports.respond(&console.reports.overview, OVERVIEW_PERIOD, build_overview).await
}

pub async fn get_frontiers(State(console): State<Arc<Console>>) -> Response {
    console.reports.respond(&console.reports.frontiers, FRONTIER_PERIOD, build_frontiers).await
}

async fn build_overview(client: Client) -> Result<Value> {
    let lookup = client.with_timeout(Duration::from_secs(2));
    let (status, nodes, leases) = tokio::join!(
        jovial_reconciler::report_status(&client),
        client.get_node_statuses(),
        lookup.list_leases(&[])
    );
    let samples = nodes?.into_iter().filter_map(|(entry, status)| {
        let status = status.ok()?;
        let latencies: serde_json::Map<_, _> = status
            .latencies
            .into_iter()
            .map(|(stage, histogram)| (stage, histogram.bucket_counts.into()))
            .collect();
        Some(json!({
            "node": entry.id,
            "uptime_secs": status.uptime.as_secs_f64(),
            "counters": status.counters,
            "latencies": latencies,
            "table_lag_secs": status.data.closed_lag.as_secs_f64(),
        }))
    });
    Ok(json!({
        "status": status?,
        "samples": samples.collect::<Vec<_>>(),
        "latency_bounds_secs": LatencyHistogram::iter_bounds().map(|bound| bound.as_secs_f64()).collect::<Vec<_>>(),
        "leases": leases.ok().map(|leases| leases.into_iter().map(LeaseReport::from).collect::<Vec<_>>()),
    }))
}

async fn build_frontiers(client: Client) -> Result<Value> {
    let (collections, present) =
        (client.list_collections(None).await?, client.get_timestamp().await?);
    let descriptions = client.describe_collections(&collections).await?;
    let mut uppers: Vec<_> =
        descriptions.iter().map(|description| description.upper).zip(&collections).collect();
    uppers.sort_by_key(|(upper, _)| *upper);
    let lagging = uppers.iter().take(MAX_LISTED_ROWS).map(|(upper, collection)| {
        let lag_secs = (upper.0 > 0).then(|| present.duration_since(*upper).as_secs_f64());
        json!({"collection": collection.to_string(), "upper": upper, "lag_secs": lag_secs})
    });
    let mut holds = client.report_holds(&[]).await?;
    holds.truncate(MAX_LISTED_ROWS);
    Ok(json!({"lagging": lagging.collect::<Vec<_>>(), "holds": holds}))
}
