//! The engine's threads: flushes, compaction, scheduling, log archives, deletion, scrubbing, key
//! indexes and scans for live sizes.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, select_biased};

use crate::archive::Archives;
use crate::ballast::replenish_ballast;
use crate::compaction::Compaction;
use crate::consolidation::PROGRESS_INTERVAL_BYTES;
use crate::engine::Shared;
use crate::file_store::{FileName, FileStore};
use crate::flush::flush_group;
use crate::holes::reclaim_dropped_space;
use crate::indexing::maintain_key_indexes;
use crate::live_size::{LiveSizeScanner, ScanPriority};
use crate::maintenance::{COMPACTION_THREAD_COUNT, Scheduler};
use crate::manifest::ignore_not_found;
use crate::salvage::salvage_group;
use crate::scrub::{recheck_unreadable_files, scrub_group};

const FLUSH_THREAD_COUNT: usize = 2;
const BALLAST_INTERVAL: Duration = Duration::from_secs(1);
const RECLAIM_INTERVAL: Duration = Duration::from_secs(1);
const TICK_INTERVAL: Duration = Duration::from_millis(20);
const IDLE_TICK_INTERVAL: Duration = Duration::from_millis(100);
/// A file system frees a file's blocks in one journal transaction, which a sync of the write-ahead
/// log may have to wait for. So a large file is truncated in steps of this size, with pauses.
pub(crate) const TRUNCATION_STEP_BYTES: u64 = 8 << 20;
const TRUNCATION_PAUSE: Duration = Duration::from_millis(10);
/// The scrubber verifies 4 MiB a second, and pauses after each pass over all files.
const SCRUB_STEP_PAUSE: Duration = Duration::from_micros(62_500);
const SCRUB_PASS_PAUSE: Duration = Duration::from_secs(30);
/// Files that could not be read are tried again at this interval, at 64 MiB a second. Damaged copies
/// are merged at the same interval.
const RECHECK_INTERVAL: Duration = Duration::from_secs(5);
const RECHECK_STEP_PAUSE: Duration = Duration::from_millis(4);
/// Key indexes are reviewed at this interval, and built from up to 128 MiB a second.
const INDEXING_INTERVAL: Duration = Duration::from_secs(1);
const INDEXING_STEP_PAUSE: Duration = Duration::from_millis(4);
/// The scans for live sizes are planned at this interval.
const LIVE_SIZE_INTERVAL: Duration = Duration::from_millis(500);
/// Unless they are urgent, they pause for this multiple of their duration.
const LIVE_SIZE_PAUSE_FACTOR: u32 = 9;
/// The same for `ScanPriority::Background`.
const BACKGROUND_SIZE_PAUSE_FACTOR: u32 = 49;

/// Disconnects when the engine is dropped.
#[derive(Clone)]
struct StopSignal(Receiver<Infallible>);

impl StopSignal {
    /// Returns false, early, if the engine is dropped.
    fn sleep(&self, duration: Duration) -> bool {
        self.0.recv_timeout(duration) == Err(RecvTimeoutError::Timeout)
    }

    /// Returns the next item of `queue`, or `None` if the engine is dropped.
    fn receive<T>(&self, queue: &Receiver<T>) -> Option<T> {
        select_biased! {
            recv(self.0) -> _ => None,
            recv(queue) -> item => item.ok(),
        }
    }
}

/// Dropping it stops the threads and waits for them.
pub(crate) struct BackgroundThreads {
    stop_sender: Option<Sender<Infallible>>,
    stop: StopSignal,
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

impl BackgroundThreads {
    pub fn start(shared: &Arc<Shared>) -> io::Result<Self> {
        let (stop_sender, stop) = crossbeam_channel::bounded(0);
        let (stop_sender, stop) = (Some(stop_sender), StopSignal(stop));
        let mut threads = Self { stop_sender, stop, shared: shared.clone(), threads: Vec::new() };
        let (compaction_sender, compactions) = crossbeam_channel::unbounded();
        for _ in 0..FLUSH_THREAD_COUNT {
            threads.spawn("storage-flush", run_flushes)?;
        }
        for _ in 0..COMPACTION_THREAD_COUNT {
            let queue = compactions.clone();
            threads.spawn("storage-compact", move |shared, stop| {
                run_compactions(shared, stop, &queue);
            })?;
        }
        threads.spawn("storage-tick", move |shared, stop| {
            run_scheduler(shared, stop, &compaction_sender);
        })?;
        threads.spawn("storage-archive", run_archives)?;
        threads.spawn("storage-ballast", run_ballast)?;
        threads.spawn("storage-delete", run_deletions)?;
        threads.spawn("storage-reclaim", run_reclamation)?;
        threads.spawn("storage-scrub", run_scrubber)?;
        threads.spawn("storage-recheck", run_rechecker)?;
        threads.spawn("storage-index", run_indexing)?;
        threads.spawn("storage-size", run_live_size_scans)?;
        Ok(threads)
    }

    fn spawn(
        &mut self,
        name: &str,
        run: impl FnOnce(&Arc<Shared>, &StopSignal) + Send + 'static,
    ) -> io::Result<()> {
        let (shared, stop) = (self.shared.clone(), self.stop.clone());
        let builder = std::thread::Builder::new().name(name.into());
        self.threads.push(builder.spawn(move || run(&shared, &stop))?);
        Ok(())
    }
}

impl Drop for BackgroundThreads {
    fn drop(&mut self) {
        self.stop_sender = None;
        for thread in self.threads.drain(..) {
            if thread.join().is_err() {
                tracing::error!("a storage thread panicked");
            }
        }
    }
}

/// Lowers the CPU priority of the calling thread. On Linux, `nice` affects no other thread.
fn lower_thread_priority(increment: i32) {
    // SAFETY: the call takes no pointer, and raising the nice value needs no privilege.
    unsafe { libc::nice(increment) };
}

fn run_flushes(shared: &Arc<Shared>, stop: &StopSignal) {
    lower_thread_priority(2);
    while let Some(group) = stop.receive(&shared.flush_queue) {
        if let Err(error) = flush_group(shared, &group) {
            tracing::error!(group = group.id.0, %error, "a flush failed and will be retried");
        }
    }
}

fn run_compactions(shared: &Shared, stop: &StopSignal, queue: &Receiver<Compaction>) {
    lower_thread_priority(10);
    while let Some(compaction) = stop.receive(queue) {
        let (mut step_start, extra_bytes_per_sec) =
            (Instant::now(), compaction.extra_bytes_per_sec);
        let pause = || {
            let bytes_per_sec =
                shared.metrics.compaction_bytes_per_sec.load(Relaxed).max(1) + extra_bytes_per_sec;
            let step =
                Duration::from_secs_f64(PROGRESS_INTERVAL_BYTES as f64 / bytes_per_sec as f64);
            let is_running = stop.sleep(step.saturating_sub(step_start.elapsed()));
            step_start = Instant::now();
            is_running
        };
        if let Err(error) = compaction.run(shared, pause) {
            tracing::warn!(%error, "a compaction was abandoned");
        }
    }
}

fn run_scheduler(shared: &Arc<Shared>, stop: &StopSignal, queue: &Sender<Compaction>) {
    let mut scheduler = Scheduler::new(shared.clone());
    while scheduler
        .tick(Instant::now())
        .into_iter()
        .all(|compaction| queue.send(compaction).is_ok())
        && stop.sleep(if scheduler.is_idle() { IDLE_TICK_INTERVAL } else { TICK_INTERVAL })
    {}
}

fn run_archives(shared: &Arc<Shared>, stop: &StopSignal) {
    let mut archives = Archives::default();
    while let Some((group, task)) = stop.receive(&shared.archive_queue.tasks) {
        archives.run_task(shared, group, task);
    }
}

fn run_ballast(shared: &Arc<Shared>, stop: &StopSignal) {
    while stop.sleep(BALLAST_INTERVAL) {
        if let Err(error) = replenish_ballast(shared) {
            tracing::debug!(%error, "cannot write the ballast file");
        }
    }
}

fn run_deletions(shared: &Arc<Shared>, stop: &StopSignal) {
    while let Some(name) = stop.receive(&shared.store.obsolete_files) {
        let pause = || {
            stop.sleep(TRUNCATION_PAUSE);
        };
        delete_obsolete_file(&shared.store, name, pause);
    }
}

/// Leaves a failure to [`FileStore::retry_deletions`].
pub(crate) fn delete_obsolete_file(store: &FileStore, name: FileName, pause: impl Fn()) {
    if let Err(error) = delete_file(store, name, pause) {
        let mut failed_deletions = store.failed_deletions.lock();
        if failed_deletions.is_empty() {
            tracing::error!(%name, %error, "the deletion of a file failed and will be retried");
        }
        failed_deletions.push(name);
    }
}

fn delete_file(store: &FileStore, name: FileName, pause: impl Fn()) -> io::Result<()> {
    let name = name.to_string();
    // The name goes first, so that a copy of the directory has no truncated file.
    ignore_not_found(store.directory.open_file(&name).and_then(|file| {
        store.directory.remove_file(&name)?;
        let mut size = file.get_size()?;
        while size > TRUNCATION_STEP_BYTES {
            size -= TRUNCATION_STEP_BYTES;
            file.truncate(size)?;
            pause();
        }
        drop(file);
        if size > TRUNCATION_STEP_BYTES / 8 {
            pause();
        }
        Ok(())
    }))
}

fn run_reclamation(shared: &Arc<Shared>, stop: &StopSignal) {
    while stop.sleep(RECLAIM_INTERVAL) {
        shared.store.retry_deletions();
        reclaim_dropped_space(shared, || {
            stop.sleep(TRUNCATION_PAUSE);
        });
    }
}

fn run_scrubber(shared: &Arc<Shared>, stop: &StopSignal) {
    lower_thread_priority(10);
    while stop.sleep(SCRUB_PASS_PAUSE) {
        for group in shared.list_groups() {
            if let Err(error) = scrub_group(shared, &group, || stop.sleep(SCRUB_STEP_PAUSE)) {
                tracing::warn!(group = group.id.0, %error, "a scrub failed");
            }
        }
    }
}

fn run_rechecker(shared: &Arc<Shared>, stop: &StopSignal) {
    while stop.sleep(RECHECK_INTERVAL) {
        for group in shared.list_groups() {
            if let Err(error) =
                recheck_unreadable_files(shared, &group, || stop.sleep(RECHECK_STEP_PAUSE))
            {
                tracing::debug!(group = group.id.0, %error, "a file is still unreadable");
            }
            if let Err(error) = salvage_group(shared, &group, || stop.sleep(RECHECK_STEP_PAUSE)) {
                tracing::error!(group = group.id.0, %error, "cannot rebuild the replica from damaged copies");
            }
        }
    }
}

fn run_indexing(shared: &Arc<Shared>, stop: &StopSignal) {
    lower_thread_priority(2);
    while stop.sleep(INDEXING_INTERVAL) {
        maintain_key_indexes(shared, || stop.sleep(INDEXING_STEP_PAUSE));
    }
}

fn run_live_size_scans(shared: &Arc<Shared>, stop: &StopSignal) {
    lower_thread_priority(10);
    let (mut scanner, mut pause) = (LiveSizeScanner::default(), Duration::ZERO);
    while stop.sleep(pause) {
        let (planned_at, steps) = (Instant::now(), LiveSizeScanner::plan_steps(shared));
        pause = if steps.is_empty() { LIVE_SIZE_INTERVAL } else { Duration::ZERO };
        let mut step_start = planned_at;
        for (priority, group, collection) in steps {
            if let Err(error) = scanner.run_step(shared, &group, collection) {
                tracing::warn!(group = group.id.0, %collection, %error, "cannot measure a live size");
                pause += LIVE_SIZE_INTERVAL;
            }
            let factor = match priority {
                ScanPriority::Urgent => 1,
                ScanPriority::Normal => LIVE_SIZE_PAUSE_FACTOR,
                ScanPriority::Background => BACKGROUND_SIZE_PAUSE_FACTOR,
            };
            pause += std::mem::replace(&mut step_start, Instant::now()).elapsed() * factor;
            if planned_at.elapsed() + pause >= LIVE_SIZE_INTERVAL {
                break;
            }
        }
    }
}
