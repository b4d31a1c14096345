//! The node's activity by tenant and by collection, for `jovial top` and the metrics.
//!
//! A request costs one update of a hash map. Names, sums and lags are computed only when someone asks.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use jovial_core::data::DataPlane;
use jovial_proto::Rejection;
use jovial_proto::activity::{
    Activity, ActivityListing, ActivityQuery, Grouping, MAX_ACTIVITY_ROWS, Service, select_highest,
};
use jovial_proto::load::LOAD_WINDOW;
use jovial_types::{CollectionId, Error, ErrorKind, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::member::Member;

/// Queries share a snapshot for this long, so that no number of them keeps the data plane busy.
const SNAPSHOT_LIFETIME: Duration = Duration::from_secs(1);

type Rows = Vec<(Arc<str>, Activity)>;

#[derive(Debug, Default)]
pub struct ActivityMeter {
    counts: Mutex<FxHashMap<CollectionId, Service>>,
    window: Mutex<Window>,
    snapshot: tokio::sync::Mutex<Option<(Instant, Arc<Snapshot>)>>,
}

/// The latest complete window.
#[derive(Debug, Default)]
struct Window {
    ended_at: Option<Instant>,
    rates: Vec<(CollectionId, Service)>,
}

#[derive(Debug)]
struct Snapshot {
    tenants: Rows,
    collections: Rows,
}

impl ActivityMeter {
    pub fn record_success(
        &self,
        collection: CollectionId,
        latency: Duration,
        queue_time: Duration,
    ) {
        *self.counts.lock().entry(collection).or_default() += Service {
            requests: 1.0,
            refusals: 0.0,
            latency_secs: latency.as_secs_f32(),
            queue_secs: queue_time.as_secs_f32(),
            max_latency: latency,
        };
    }

    /// Counts `rejection` if it is for overload or a quota.
    pub fn record_rejection(&self, collection: Option<CollectionId>, rejection: &Rejection) {
        if let (Some(collection), Rejection::Failed(error)) = (collection, rejection)
            && error.kind == ErrorKind::Overloaded
        {
            self.counts.lock().entry(collection).or_default().refusals += 1.0;
        }
    }

    /// Ends the window if it is due, and frees a snapshot that no query will use.
    pub fn advance_window(&self) {
        if let Ok(mut cached) = self.snapshot.try_lock() {
            cached.take_if(|(taken_at, _)| taken_at.elapsed() >= SNAPSHOT_LIFETIME);
        }
        let (now, mut window) = (Instant::now(), self.window.lock());
        let elapsed = now - *window.ended_at.get_or_insert(now);
        if elapsed >= LOAD_WINDOW {
            let counts = std::mem::take(&mut *self.counts.lock()).into_iter();
            let rates = counts.map(|(id, it)| (id, it.divide_by(elapsed))).collect();
            *window = Window { ended_at: Some(now), rates };
        }
    }

    pub async fn list_activity(
        &self,
        member: &Arc<Member>,
        query: ActivityQuery,
    ) -> Result<ActivityListing> {
        if query.names.len().max(query.limit as usize) > MAX_ACTIVITY_ROWS {
            let (limit, name_count) = (query.limit, query.names.len());
            return Err(Error::invalid(format!(
                "too many rows: limit={limit}, name_count={name_count}, maximum={MAX_ACTIVITY_ROWS}"
            )));
        }
        let snapshot = self.get_snapshot(member).await;
        Ok(run_blocking(move || snapshot.select_rows(&query)).await)
    }

    async fn get_snapshot(&self, member: &Arc<Member>) -> Arc<Snapshot> {
        let mut cached = self.snapshot.lock().await;
        if let Some((_, snapshot)) = cached.as_ref().filter(|it| it.0.elapsed() < SNAPSHOT_LIFETIME)
        {
            return snapshot.clone();
        }
        let (clock, member) = (member.clock, member.clone());
        let list_activity = move |plane: &mut DataPlane| plane.list_activity(clock.read());
        let mut parts = member.planes.inspect(list_activity).await;
        let convert = |&(id, service): &_| (id, Activity { service, ..Activity::default() });
        parts.extend(self.window.lock().rates.iter().map(convert));
        let snapshot = Arc::new(run_blocking(move || Snapshot::new(&member, parts)).await);
        cached.insert((Instant::now(), snapshot)).1.clone()
    }
}

async fn run_blocking<T: Send + 'static>(task: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(task).await.expect("the runtime runs until the process exits")
}

fn get_tenant(name: &str) -> &str {
    name.split_once('/').map_or(name, |(tenant, _)| tenant)
}

/// Sums the rows with the same name.
fn sum_rows<'a>(rows: impl Iterator<Item = (&'a str, Activity)>) -> Rows {
    let mut sums = FxHashMap::<&str, Activity>::default();
    rows.for_each(|(name, activity)| *sums.entry(name).or_default() += activity);
    sums.into_iter().map(|(name, sum)| (Arc::from(name), sum)).collect()
}

impl Snapshot {
    fn new(member: &Member, parts: Vec<(CollectionId, Activity)>) -> Self {
        let add_name =
            |(id, activity)| Some((member.request_filter.get_collection_name(id)?, activity));
        let parts = Vec::from_iter(parts.into_iter().filter_map(add_name));
        let collections = sum_rows(parts.iter().map(|(name, it)| (&**name, *it)));
        let tenants = sum_rows(collections.iter().map(|(name, it)| (get_tenant(name), *it)));
        Self { tenants, collections }
    }

    fn select_rows(&self, query: &ActivityQuery) -> ActivityListing {
        let is_in_tenant =
            |name: &str| query.tenant.as_ref().is_none_or(|tenant| tenant == get_tenant(name));
        let mut total = Activity::default();
        self.tenants.iter().filter(|(name, _)| is_in_tenant(name)).for_each(|it| total += it.1);
        let rows = match query.grouping {
            Grouping::Tenant => &self.tenants,
            Grouping::Collection => &self.collections,
        };
        let names = BTreeSet::from_iter(&query.names);
        let is_selected =
            |name: &Arc<str>| is_in_tenant(name) && (names.is_empty() || names.contains(name));
        let mut rows = rows.iter().filter(|(name, _)| is_selected(name)).cloned().collect();
        select_highest(&mut rows, query.sort_key, query.limit as usize);
        ActivityListing { total, rows }
    }
}
