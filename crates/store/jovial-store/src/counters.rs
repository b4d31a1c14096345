//! Totals since the process started.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use jovial_proto::admin::{LatencyHistogram, NodeCounters};

use crate::activity::ActivityMeter;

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
    pub log_corruptions: AtomicU64,
    /// From decoding a commit until the data plane takes it.
    pub commit_queue_latency: Histogram,
    /// From then until its reply: the floor read, replication and publishing.
    pub commit_replication_latency: Histogram,
    /// The sum of those two.
    pub commit_latency: Histogram,
    /// Of reads that are not long polls.
    pub read_latency: Histogram,
    pub log_sync_latency: Histogram,
    pub activity: ActivityMeter,
}

/// The shared form of [`LatencyHistogram`].
#[derive(Debug, Default)]
pub struct Histogram {
    sum_micros: AtomicU64,
    bucket_counts: [AtomicU64; LatencyHistogram::BOUND_COUNT + 1],
}

impl Histogram {
    pub fn record(&self, duration: Duration) {
        let index = LatencyHistogram::iter_bounds().take_while(|bound| *bound < duration).count();
        self.bucket_counts[index].fetch_add(1, Ordering::Relaxed);
        self.sum_micros.fetch_add(duration.as_micros() as u64, Ordering::Relaxed);
    }

    fn read(&self) -> LatencyHistogram {
        LatencyHistogram {
            sum: Duration::from_micros(self.sum_micros.load(Ordering::Relaxed)),
            bucket_counts: self
                .bucket_counts
                .iter()
                .map(|count| count.load(Ordering::Relaxed))
                .collect(),
        }
    }
}

impl Counters {
    pub fn read_latencies(&self) -> Vec<(String, LatencyHistogram)> {
        let stages = [
            ("commit", &self.commit_latency),
            ("commit_queue", &self.commit_queue_latency),
            ("commit_replication", &self.commit_replication_latency),
            ("log_sync", &self.log_sync_latency),
            ("read", &self.read_latency),
        ];
        stages.into_iter().map(|(stage, histogram)| (stage.into(), histogram.read())).collect()
    }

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
