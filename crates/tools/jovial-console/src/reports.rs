//! The console's data. Each report is computed at most once per period, however many pages poll it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use jovial_client::diagnosis::{LeaseReport, is_upper_in_gap};
use jovial_client::{Client, ClientConfig};
use jovial_cluster::AdminClient;
use jovial_proto::admin::LatencyHistogram;
use jovial_types::{Error, ErrorKind, Result, Timestamp};
use serde_json::{Value, json};
use tokio::sync::{Mutex, OnceCell};

use crate::Console;
use crate::holders::report_holders;

const OVERVIEW_PERIOD: Duration = Duration::from_millis(900);
/// Longer, because this report visits every collection and every hold.
const FRONTIER_PERIOD: Duration = Duration::from_secs(10);
const MAX_LISTED_ROWS: usize = 10;
/// The start of the year 2000. A lower upper is 0 or an offset, which has no distance to the present.
const MIN_CLOCK_UPPER: Timestamp = Timestamp(946_684_800_000_000);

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

    pub async fn get_client(&self, console: &Console) -> Result<&Client> {
        self.client.get_or_try_init(|| self.connect(console)).await
    }

    /// Connects only to the node's own cluster, wherever its advertised address leads.
    async fn connect(&self, console: &Console) -> Result<Client> {
        let status = console.get_node_status().await?;
        if status.cluster_id.is_none() {
            let reason = status.unready_reason.unwrap_or_default();
            return Err(Error::new(ErrorKind::Unavailable, reason));
        }
        let mut config = self.config.clone();
        config.cluster_id = status.cluster_id;
        Client::connect(config).await
    }

    async fn respond(
        &self,
        console: &Console,
        cache: &Cache,
        period: Duration,
        build: impl AsyncFnOnce(Client) -> Result<Value>,
    ) -> Response {
        let mut cached = cache.lock().await;
        let report = match cached.take().filter(|(built_at, _)| built_at.elapsed() < period) {
            Some(report) => report,
            None => {
                let report = match self.get_client(console).await {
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
    console
        .reports
        .respond(&console, &console.reports.overview, OVERVIEW_PERIOD, build_overview)
        .await
}

pub async fn get_frontiers(State(console): State<Arc<Console>>) -> Response {
    console
        .reports
        .respond(&console, &console.reports.frontiers, FRONTIER_PERIOD, build_frontiers)
        .await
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
    let (mut collections, statuses) =
        (client.list_collections(None).await?, client.get_node_statuses().await?);
    // One refused collection fails a whole description, and a summary names only the first few.
    let refusals = statuses.into_iter().flat_map(|(_, status)| status).flat_map(|status| {
        status.refusals.into_iter().filter(move |it| status.led_groups.contains(&it.partition))
    });
    let refusals = Vec::from_iter(refusals);
    let refused_names =
        BTreeSet::from_iter(refusals.iter().flat_map(|it| &it.names).map(|it| &**it));
    let unlisted = refusals.iter().filter(|it| it.count > it.names.len());
    let omitted_partitions = BTreeSet::from_iter(unlisted.map(|it| it.partition));
    collections.retain(|it| {
        !refused_names.contains(it.name()) && !omitted_partitions.contains(&it.partition())
    });
    let refused = refused_names.iter().map(|name| json!({"collection": name, "is_refused": true}));
    let present = client.get_timestamp().await?;
    let descriptions = client.describe_collections(&collections).await?;
    let mut uppers: Vec<_> =
        descriptions.iter().map(|it| (is_upper_in_gap(it), it.upper)).zip(&collections).collect();
    uppers.sort_by_key(|((is_in_gap, upper), _)| (!is_in_gap, *upper < MIN_CLOCK_UPPER, *upper));
    let lagging = uppers.iter().map(|((is_in_gap, upper), collection)| {
        let has_lag = !is_in_gap && *upper >= MIN_CLOCK_UPPER;
        let lag_secs = has_lag.then(|| present.duration_since(*upper).as_secs_f64());
        json!({"collection": collection.to_string(), "upper": upper, "lag_secs": lag_secs, "is_in_gap": is_in_gap})
    });
    let lagging = refused.take(MAX_LISTED_ROWS).chain(lagging.take(MAX_LISTED_ROWS));
    let holds = report_holders(&client, &[]).await?;
    Ok(json!({"lagging": lagging.collect::<Vec<_>>(), "holds": holds}))
}
