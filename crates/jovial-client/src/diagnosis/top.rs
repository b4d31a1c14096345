//! The busiest tenants and collections.

use std::collections::BTreeMap;
use std::sync::Arc;

use jovial_proto::activity::{
    Activity, ActivityListing, ActivityQuery, MAX_ACTIVITY_ROWS, select_highest,
};
pub use jovial_proto::activity::{Grouping, SortKey};
use jovial_proto::admin::{AdminRequest, AdminResponse};
use jovial_types::{Error, NodeId, Result};
use serde::Serialize;

use super::QUERY_TIMEOUT;
use crate::Client;

/// Each node names this many candidates for each row, since it sees only its own share of them.
const CANDIDATES_PER_ROW: usize = 4;
/// The highest [`TopOptions::limit`].
pub const MAX_TOP_ROWS: usize = MAX_ACTIVITY_ROWS / CANDIDATES_PER_ROW;

/// What [`Client::report_top`] lists.
#[derive(Clone, Debug)]
pub struct TopOptions {
    /// Whether a row is a tenant or a collection.
    pub by: Grouping,
    /// The rows with the highest values of this come first.
    pub sort: SortKey,
    /// Selects one tenant. A tenant's credential always selects its own.
    pub tenant: Option<String>,
    /// The most rows, from 1 to [`MAX_TOP_ROWS`].
    pub limit: usize,
}

impl Default for TopOptions {
    fn default() -> Self {
        Self { by: Grouping::Tenant, sort: SortKey::Load, tenant: None, limit: 20 }
    }
}

/// The activity of a window of 2 s, which ended at most 3 s ago.
#[derive(Clone, Debug, Serialize)]
pub struct TopReport {
    /// Whether a row is a tenant or a collection.
    pub by: Grouping,
    /// The order of the rows.
    pub sort: SortKey,
    /// The highest first.
    pub rows: Vec<TopRow>,
    /// Of the selected tenant or of all, with the rows that are not listed.
    pub total: TopRow,
    /// The nodes that did not answer, whose shares are missing, each with its error.
    pub missing_nodes: BTreeMap<NodeId, String>,
}

/// A tenant or a collection. A request counts for the first collection that it names.
#[derive(Clone, Debug, Serialize)]
pub struct TopRow {
    /// `TENANT` or `TENANT/NAME`. Empty in the total.
    pub name: String,
    /// The balancer's estimate of the CPU that its writes and reads take on all replicas.
    pub load_cores: f32,
    /// Its part of the total's `load_cores`, from 0 to 1.
    pub load_share: f32,
    /// Table writes, appends with rows and staged chunks.
    pub writes_per_sec: f32,
    /// The rows of those.
    pub written_bytes_per_sec: f32,
    /// Pages of reads and listens.
    pub reads_per_sec: f32,
    /// The rows of those.
    pub read_bytes_per_sec: f32,
    /// Commits, appends with rows and reads that succeeded.
    pub requests_per_sec: f32,
    /// Their mean time in the store.
    pub latency_secs: Option<f32>,
    /// The longest of those times.
    pub max_latency_secs: Option<f32>,
    /// The part of `latency_secs` in which they waited for capacity.
    pub queue_secs: Option<f32>,
    /// Requests refused for overload or a quota.
    pub refusals_per_sec: f32,
    /// The furthest that an upper is behind the present.
    pub lag_secs: f32,
}

impl TopRow {
    fn new(name: &str, activity: &Activity, total: &Activity) -> Self {
        let Activity { load, service, lag } = activity;
        let (load_cores, total_cores) = (activity.estimate_cores(), total.estimate_cores());
        let latency_secs = service.get_mean_latency_secs();
        Self {
            name: name.into(),
            load_cores,
            load_share: if total_cores > 0.0 { (load_cores / total_cores).min(1.0) } else { 0.0 },
            writes_per_sec: load.writes,
            written_bytes_per_sec: load.written_bytes,
            reads_per_sec: load.read_requests,
            read_bytes_per_sec: load.read_bytes,
            requests_per_sec: service.requests,
            latency_secs,
            max_latency_secs: latency_secs.map(|_| service.max_latency.as_secs_f32()),
            queue_secs: service.get_mean_queue_secs(),
            refusals_per_sec: service.refusals,
            lag_secs: lag.as_secs_f32(),
        }
    }
}

impl Client {
    /// Reports the busiest tenants or collections. It needs one reachable node and no quorum, and a
    /// silent node delays it by 2 s. A tenant's credential sees its own tenant only.
    pub async fn report_top(&self, options: &TopOptions) -> Result<TopReport> {
        self.report_top_among(options, &[]).await
    }

    /// Like [`Self::report_top`], with rows only for `names`, unless it is empty. The total is unchanged.
    #[doc(hidden)]
    pub async fn report_top_among(
        &self,
        options: &TopOptions,
        names: &[&str],
    ) -> Result<TopReport> {
        let TopOptions { by, sort, tenant, limit } = options.clone();
        if !(1..=MAX_TOP_ROWS).contains(&limit) {
            let message = format!("limit must be from 1 to {MAX_TOP_ROWS}: limit={limit}");
            return Err(Error::invalid(message));
        }
        let mut nodes = Vec::from_iter(self.get_topology().await?.nodes.iter().map(|it| it.id));
        let mut missing_nodes = BTreeMap::new();
        let mut query = ActivityQuery {
            grouping: by,
            sort_key: sort,
            tenant,
            names: names.iter().copied().map(Arc::from).collect(),
            limit: (limit * CANDIDATES_PER_ROW) as u32,
        };
        let mut listing = self.sum_activity(&query, &mut nodes, &mut missing_nodes).await?;
        // A node that did not name a candidate may have a share of it too.
        if listing.rows.len() == query.limit as usize {
            query.names = listing.rows.into_iter().map(|(name, _)| name).collect();
            listing = self.sum_activity(&query, &mut nodes, &mut missing_nodes).await?;
        }
        let ActivityListing { total, rows } = listing;
        let rows =
            rows.iter().take(limit).map(|(name, it)| TopRow::new(name, it, &total)).collect();
        Ok(TopReport { by, sort, rows, total: TopRow::new("", &total, &total), missing_nodes })
    }

    /// Moves those of `nodes` that fail to `missing_nodes`. Fails if all do.
    async fn sum_activity(
        &self,
        query: &ActivityQuery,
        nodes: &mut Vec<NodeId>,
        missing_nodes: &mut BTreeMap<NodeId, String>,
    ) -> Result<ActivityListing> {
        let ask_node = async |node| {
            let request = AdminRequest::ListActivity(query.clone());
            (node, self.call_node(node, request, self.timeout().min(QUERY_TIMEOUT)).await)
        };
        let answers = futures::future::join_all(std::mem::take(nodes).into_iter().map(ask_node));
        let (mut total, mut sums) = (Activity::default(), BTreeMap::<Arc<str>, Activity>::new());
        let mut errors = Vec::new();
        for (node, answer) in answers.await {
            match answer {
                Ok(AdminResponse::Activity(listing)) => {
                    nodes.push(node);
                    total += listing.total;
                    listing.rows.into_iter().for_each(|it| *sums.entry(it.0).or_default() += it.1);
                }
                Ok(other) => return Err(Error::invalid(format!("unexpected response: {other:?}"))),
                Err(error) => {
                    missing_nodes.insert(node, error.message.clone());
                    errors.push(error);
                }
            }
        }
        let error = errors.into_iter().max_by_key(|it| it.kind == jovial_types::ErrorKind::Denied);
        if let Some(error) = error.filter(|_| nodes.is_empty()) {
            return Err(error);
        }
        let mut rows = Vec::from_iter(sums);
        select_highest(&mut rows, query.sort_key, query.limit as usize);
        Ok(ActivityListing { total, rows })
    }
}
