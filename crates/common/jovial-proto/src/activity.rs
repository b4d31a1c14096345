//! What a node has lately done for each tenant and collection, which `jovial top` sums over the nodes.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::load::Load;

/// The most rows of one answer, and the most names of one query.
pub const MAX_ACTIVITY_ROWS: usize = 4000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Grouping {
    #[default]
    Tenant,
    Collection,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SortKey {
    #[default]
    Load,
    Requests,
    Latency,
    Queueing,
    Refusals,
    Lag,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ActivityQuery {
    pub grouping: Grouping,
    pub sort_key: SortKey,
    /// Selects one tenant. A node fills in that of a tenant's credential.
    pub tenant: Option<String>,
    /// Selects these rows, unless it is empty.
    pub names: Vec<Arc<str>>,
    pub limit: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ActivityListing {
    /// Of the query's tenant, or of all.
    pub total: Activity,
    /// In descending order of the query's key.
    pub rows: Vec<(Arc<str>, Activity)>,
}

/// Rates per second, over [`crate::load::LOAD_WINDOW`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Activity {
    /// On the node's replicas.
    pub load: Load,
    /// As the gateway of its clients.
    pub service: Service,
    /// The furthest that an upper is behind the present, in the partitions that the node leads.
    pub lag: Duration,
}

/// Commits, appends with rows and reads that are no listens. Each counts for its first collection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Service {
    /// Those that succeeded.
    pub requests: f32,
    /// Of any kind of request, for overload or a quota.
    pub refusals: f32,
    /// The sum over `requests` of the time from decoding to the reply, and its part in queues.
    pub latency_secs: f32,
    pub queue_secs: f32,
    pub max_latency: Duration,
}

impl Service {
    /// Turns the counts of `window` into rates.
    pub fn divide_by(self, window: Duration) -> Self {
        let get_rate = |count: f32| count / window.as_secs_f32();
        let [requests, refusals, latency_secs, queue_secs] =
            [self.requests, self.refusals, self.latency_secs, self.queue_secs].map(get_rate);
        Self { requests, refusals, latency_secs, queue_secs, ..self }
    }

    pub fn get_mean_latency_secs(&self) -> Option<f32> {
        (self.requests > 0.0).then(|| self.latency_secs / self.requests)
    }

    pub fn get_mean_queue_secs(&self) -> Option<f32> {
        (self.requests > 0.0).then(|| self.queue_secs / self.requests)
    }
}

impl std::ops::AddAssign for Service {
    fn add_assign(&mut self, other: Self) {
        self.requests += other.requests;
        self.refusals += other.refusals;
        self.latency_secs += other.latency_secs;
        self.queue_secs += other.queue_secs;
        self.max_latency = self.max_latency.max(other.max_latency);
    }
}

impl std::ops::AddAssign for Activity {
    fn add_assign(&mut self, other: Self) {
        self.load += other.load;
        self.service += other.service;
        self.lag = self.lag.max(other.lag);
    }
}

impl Activity {
    /// Returns the balancer's estimate of the cores that the load takes on three replicas.
    pub fn estimate_cores(&self) -> f32 {
        self.load.estimate_total_cost(3) / 1e6
    }

    pub fn get_sort_value(&self, key: SortKey) -> f32 {
        match key {
            SortKey::Load => self.estimate_cores(),
            SortKey::Requests => self.service.requests,
            SortKey::Latency => self.service.get_mean_latency_secs().unwrap_or_default(),
            SortKey::Queueing => self.service.get_mean_queue_secs().unwrap_or_default(),
            SortKey::Refusals => self.service.refusals,
            SortKey::Lag => self.lag.as_secs_f32(),
        }
    }
}

/// Keeps the `limit` rows with the highest `key`, in descending order. The load, and then the name, break ties.
pub fn select_highest(rows: &mut Vec<(Arc<str>, Activity)>, key: SortKey, limit: usize) {
    let compare = |(left_name, left): &(Arc<str>, Activity),
                   (right_name, right): &(_, Activity)| {
        let compare_by = |key| right.get_sort_value(key).total_cmp(&left.get_sort_value(key));
        compare_by(key)
            .then_with(|| compare_by(SortKey::Load))
            .then_with(|| left_name.cmp(right_name))
    };
    if limit < rows.len() {
        rows.select_nth_unstable_by(limit, compare);
        rows.truncate(limit);
    }
    rows.sort_unstable_by(compare);
}
