//! Reads a cluster's reports and members once for all of a worker's views that need them.

use std::sync::Arc;
use std::time::Duration;

use jovial_client::{Client, Membership, Result};
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::replica::{Reports, read_reports};

/// A read is followed by a pause of this many times its duration, which bounds its share of a core.
const PAUSE_FACTOR: u32 = 2;
const MAX_PAUSE: Duration = Duration::from_millis(250);

pub(super) struct ClusterState {
    pub reports: Reports,
    pub membership: Membership,
}

struct Observation {
    started_at: Instant,
    next_start: Instant,
    result: Result<Arc<ClusterState>>,
}

/// Its clones share one read at a time. All must be used for the same cluster.
#[derive(Clone, Default)]
pub(super) struct ClusterObserver(Arc<Mutex<Option<Observation>>>);

impl ClusterObserver {
    /// Returns the result of a read that began after this call did.
    pub async fn read_state(&self, client: &Client, cluster: &str) -> Result<Arc<ClusterState>> {
        let requested_at = Instant::now();
        let mut latest = self.0.lock().await;
        match &*latest {
            Some(it) if it.started_at > requested_at => return it.result.clone(),
            Some(it) => tokio::time::sleep_until(it.next_start).await,
            None => {}
        }
        let (started_at, mut watch) = (Instant::now(), client.watch_membership(Some(cluster)));
        let result = tokio::try_join!(read_reports(client, cluster), watch.next_membership());
        let result = result.map(|(reports, membership)| {
            Arc::new(ClusterState { reports: Reports::from_iter(reports), membership })
        });
        let next_start = Instant::now() + MAX_PAUSE.min(PAUSE_FACTOR * started_at.elapsed());
        *latest = Some(Observation { started_at, next_start, result: result.clone() });
        result
    }
}
