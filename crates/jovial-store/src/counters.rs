//! Totals since the process started.

use std::sync::atomic::{AtomicU64, Ordering};

use jovial_proto::admin::NodeCounters;

/// The shared form of [`NodeCounters`].
#[derive(Debug, Default)]
pub struct Counters {
    pub commits: AtomicU64,
    pub reads: AtomicU64,
    pub heartbeats: AtomicU64,
    pub frontier_messages: AtomicU64,
    pub frontier_bytes: AtomicU64,
    pub overloaded_requests: AtomicU64,
    pub denied_requests: AtomicU64,
}

impl Counters {
    pub fn read(&self) -> NodeCounters {
        let load = |counter: &AtomicU64| counter.load(Ordering::Relaxed);
        NodeCounters {
            commits: load(&self.commits),
            reads: load(&self.reads),
            heartbeats: load(&self.heartbeats),
            frontier_messages: load(&self.frontier_messages),
            frontier_bytes: load(&self.frontier_bytes),
            overloaded_requests: load(&self.overloaded_requests),
            denied_requests: load(&self.denied_requests),
        }
    }
}
