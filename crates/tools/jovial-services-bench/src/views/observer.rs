//! Records how the frontiers move.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use jovial_client::{Client, CollectionId, FrontierOptions, Timestamp};
use parking_lot::Mutex;

use super::layout::Layout;
use super::load::Commit;
use super::{CATCH_UP_TIMEOUT, FAULTED_CLUSTER};
use crate::Latency;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

type Uppers = HashMap<CollectionId, Vec<(Timestamp, Instant)>>;

/// Each upper of each view that a subscriber saw, and when.
pub struct UpperHistory(Arc<Mutex<Uppers>>);

impl UpperHistory {
    pub fn start(client: &Client, layout: &Layout) -> Self {
        let outputs: Vec<_> = layout.views.iter().map(|view| view.output.clone()).collect();
        let uppers: Uppers = outputs.iter().map(|output| (output.id(), Vec::new())).collect();
        let history = Arc::new(Mutex::new(uppers));
        let watch = client.watch_frontiers(&outputs, FrontierOptions::default());
        let shared = Arc::downgrade(&history);
        tokio::spawn(async move {
            while let (Ok(change), Some(history)) = (watch.next_change().await, shared.upgrade()) {
                let mut history = history.lock();
                for (view, upper) in change.source_uppers {
                    history.entry(view).or_default().push((upper, change.received_at));
                }
            }
        });
        Self(history)
    }

    /// Waits until every view has passed every acknowledged commit.
    pub async fn wait_for_views(&self, client: &Client) -> Result<()> {
        let timestamp = client.get_timestamp().await?;
        let has_passed =
            |uppers: &Vec<_>| uppers.last().is_some_and(|&(upper, _)| upper > timestamp);
        let wait = async {
            while !self.0.lock().values().all(has_passed) {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        Ok(tokio::time::timeout(CATCH_UP_TIMEOUT, wait).await?)
    }

    /// Returns commit-to-view for the samples that `select(cluster, commit)` accepts.
    pub fn measure(
        &self,
        layout: &Layout,
        commits: &[Commit],
        select: &dyn Fn(usize, &Commit) -> bool,
    ) -> Latency {
        let history = self.0.lock();
        let mut samples = Vec::new();
        for commit in commits {
            let dependents =
                commit.tables.iter().flat_map(|&table| &layout.tables[table].dependents);
            let mut dependents: Vec<_> = dependents.collect();
            dependents.sort_unstable();
            dependents.dedup();
            let views = dependents.into_iter().map(|&index| &layout.views[index]);
            samples.extend(views.filter(|view| select(view.cluster, commit)).map(|view| {
                let (timestamp, uppers) = (commit.outcome?.0, &history[&view.output.id()]);
                let (_, seen_at) =
                    uppers.get(uppers.partition_point(|entry| entry.0 <= timestamp))?;
                Some(seen_at.duration_since(commit.scheduled_at))
            }));
        }
        samples.into_iter().collect()
    }
}

/// Returns the longest time that a table's since stood still, for the tables of `FAULTED_CLUSTER`
/// and for the others. It counts from the first advance, since a new table's since waits for its
/// retention.
pub async fn measure_pinned_secs(client: &Client, layout: &Layout, end: Instant) -> [f64; 2] {
    let tables: Vec<_> = layout.tables.iter().map(|table| table.collection.clone()).collect();
    let mut states = vec![(None, None::<Instant>); tables.len()];
    let mut longest_secs = [0.0f64; 2];
    while Instant::now() < end {
        let descriptions = client.describe_collections(&tables).await.unwrap_or_default();
        for ((table, description), (since, advanced_at)) in
            layout.tables.iter().zip(descriptions).zip(&mut states)
        {
            let longest = &mut longest_secs[usize::from(table.cluster != FAULTED_CLUSTER)];
            *longest = longest.max(advanced_at.map_or(0.0, |at| at.elapsed().as_secs_f64()));
            if since.replace(description.since).is_some_and(|since| since < description.since) {
                *advanced_at = Some(Instant::now());
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    longest_secs
}
