//! Keeps a follower from serving what this client knows that the leader refuses.
//!
//! A follower's page is exact, but it may lack the entry that has raised a since or removed a collection.
//! So a read demands the entries up to the client's start, and up to its latest description or refusal.

use std::time::Duration;

use jovial_types::GroupId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

pub(crate) struct StalenessBounds {
    started_at: Instant,
    observed_at: Mutex<FxHashMap<GroupId, Instant>>,
}

impl Default for StalenessBounds {
    fn default() -> Self {
        Self { started_at: Instant::now(), observed_at: Mutex::default() }
    }
}

impl StalenessBounds {
    /// Records that the leader of `partition` has just revealed its state.
    pub fn record_observation(&self, partition: GroupId) {
        self.observed_at.lock().insert(partition, Instant::now());
    }

    /// Returns the `ReadRequest::max_staleness` of a read of `partition` that is sent now.
    pub fn get_max_staleness(&self, partition: GroupId) -> Duration {
        self.observed_at.lock().get(&partition).unwrap_or(&self.started_at).elapsed()
    }
}
