//! The `partition` threads, which help a busy data thread apply the entries of several partitions.

use std::cell::Cell;
use std::time::{Duration, Instant};

use jovial_core::data::Job;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::batching::read_thread_cpu_time;
use crate::config::get_core_count;

/// A node at its peak keeps about this many other threads busy.
const CORES_PER_THREAD: usize = 6;
/// A node has 12 replicas or more, and the busiest takes about a fifth of the time.
const MAX_THREAD_COUNT: usize = 4;

thread_local! {
    /// Has the data thread as a member, and starts with its first jobs.
    static POOL: ThreadPool = ThreadPoolBuilder::new()
        .num_threads(1 + (get_core_count() / CORES_PER_THREAD).min(MAX_THREAD_COUNT))
        .thread_name(|_| "partition".into())
        .use_current_thread()
        .build()
        .expect("the process can start a few threads");
    static JOIN_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Runs `jobs` on the calling thread and on the pool. They start in order.
pub fn run_jobs(jobs: Vec<Job<'_>>) {
    let (started_at, cpu_time) = (Instant::now(), read_thread_cpu_time());
    POOL.with(|pool| {
        pool.scope_fifo(|scope| jobs.into_iter().for_each(|job| scope.spawn_fifo(|_| job())))
    });
    let join_time = started_at.elapsed().saturating_sub(read_thread_cpu_time() - cpu_time);
    JOIN_TIME.set(JOIN_TIME.get() + join_time);
}

/// Returns the total time in which the calling thread was in [`run_jobs`] and did not run.
pub fn get_join_time() -> Duration {
    JOIN_TIME.get()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finish_every_job_before_returning() {
        for job_count in [0, 1, 50] {
            let mut results = vec![0; job_count];
            let jobs = results
                .iter_mut()
                .zip(1..)
                .map(|(result, value)| -> Job<'_> { Box::new(move || *result = value) });
            run_jobs(jobs.collect());
            assert!(results.into_iter().eq(1..=job_count));
        }
    }
}
