//! The periodic decisions: which groups need a checkpoint or a compaction, and write pressure.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use jovial_core::storage::{DiskLevel, StorageEvent};
use jovial_types::GroupId;

use crate::archive::ArchiveTask;
use crate::compaction::Compaction;
use crate::engine::Shared;
use crate::file_store::FileId;
use crate::file_system::DiskSpace;
use crate::frame::Salt;
use crate::group::{Group, GroupState};
use crate::policy::{self, GroupActivity, SpaceEstimate};
use crate::version::{Sinces, Version};

pub(crate) const COMPACTION_THREAD_COUNT: usize = 2;
/// Only one compaction of this size runs at a time, so that small files are still merged.
const LARGE_COMPACTION_BYTES: u64 = 512 << 20;
/// The number of files in one group at which writes are refused, to keep reads fast.
const MAX_FILE_COUNT: usize = 128;
/// The interval of garbage estimates, and of retries of failed or unanswered work.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);

/// The last estimate and its inputs. An estimate visits every run, so an idle group reuses it.
#[derive(Default)]
struct CachedEstimate(Weak<Version>, Weak<Sinces>, SpaceEstimate);

impl CachedEstimate {
    fn get_or_compute(
        &mut self,
        version: &Arc<Version>,
        sinces: Option<&Arc<Sinces>>,
    ) -> SpaceEstimate {
        let inputs = (Arc::downgrade(version), sinces.map_or_else(Weak::new, Arc::downgrade));
        if !(self.0.ptr_eq(&inputs.0) && self.1.ptr_eq(&inputs.1)) {
            *self =
                Self(inputs.0, inputs.1, SpaceEstimate::compute(version, sinces.map(Arc::as_ref)));
        }
        self.2
    }
}

/// What the scheduler remembers of a group.
struct GroupHistory {
    group: Arc<Group>,
    ingested_bytes: u64,
    last_write: Instant,
    /// When the last full merge began, and `ingested_bytes` at that time.
    last_full_merge: (Instant, u64),
    next_review: Instant,
    next_flush_retry: Instant,
    /// When `CheckpointDue` was last emitted, and the group's `checkpoint_count` at that time.
    checkpoint_request: Option<(Instant, u64)>,
    /// With the sinces of the durable checkpoint, and with the latest ones.
    durable_estimate: CachedEstimate,
    latest_estimate: CachedEstimate,
    /// With any sinces. It changes only with the files, and mostly makes `latest_estimate` needless.
    highest_estimate: CachedEstimate,
}

/// The totals over all groups at one time.
#[derive(Default)]
struct Usage {
    memtable_bytes: u64,
    ingested_bytes: u64,
    /// The mutable memtables for which no checkpoint was requested.
    unrequested: Vec<(u64, GroupId)>,
    /// The files of all groups, with the snapshots that are being received.
    replica_bytes: u64,
    max_group_bytes: u64,
    max_file_count: usize,
    compaction_count: usize,
    has_large_compaction: bool,
    /// The space that running compactions have taken, and what they may still take.
    compaction_written_bytes: u64,
    compaction_remaining_bytes: u64,
}

pub(crate) struct Scheduler {
    shared: Arc<Shared>,
    groups: BTreeMap<GroupId, GroupHistory>,
    /// When the rate of compaction was last set, and the bytes ingested until then.
    last_rate_update: Option<(Instant, u64)>,
    /// The `written_bytes` of the compaction that [`Self::plan_priority_compaction`] began last.
    priority_compaction: Weak<AtomicU64>,
}

impl Scheduler {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self {
            shared,
            groups: BTreeMap::new(),
            last_rate_update: None,
            priority_compaction: Weak::new(),
        }
    }

    /// Updates the write pressure and requests checkpoints. Returns the compactions to run, which
    /// never makes more than `COMPACTION_THREAD_COUNT` unfinished ones.
    pub fn tick(&mut self, now: Instant) -> Vec<Compaction> {
        let mut usage = self.measure_usage(now);
        let space = policy::measure_space(&self.shared.store).unwrap_or_else(|error| {
            tracing::error!(%error, "cannot measure the free disk space");
            DiskSpace { capacity_bytes: u64::MAX, free_bytes: 0 }
        });
        self.update_pressure(&usage, space);
        self.update_compaction_rate(now, &usage);
        self.relieve_memory(now, std::mem::take(&mut usage.unrequested));

        let priority_compaction = self.plan_priority_compaction(now, &mut usage, space);
        let mut due: Vec<_> =
            self.groups.values_mut().filter(|history| history.next_review <= now).collect();
        due.sort_by_cached_key(|history| {
            std::cmp::Reverse(history.group.state.lock().version.batches.len())
        });
        let shared = &self.shared;
        let others = due.into_iter().filter_map(|due| due.review(shared, now, &mut usage, space));
        priority_compaction.into_iter().chain(others).collect()
    }

    /// Gives a free thread to a group that an erasure waits for, or else to the idle group that has
    /// waited longest for a review. Steady writes keep a backlog, so the order by the number of files
    /// would never reach either. Only one such compaction runs at a time.
    fn plan_priority_compaction(
        &mut self,
        now: Instant,
        usage: &mut Usage,
        space: DiskSpace,
    ) -> Option<Compaction> {
        if usage.compaction_count >= COMPACTION_THREAD_COUNT
            || self.priority_compaction.strong_count() > 0
        {
            return None;
        }
        let shared = &self.shared;
        let due = self.groups.values_mut().filter(|history| history.next_review <= now);
        let candidates = due.filter_map(|history| {
            let needs_erasure = plan_erasure(&history.group.state.lock(), |_| true).is_some();
            let is_starved = history.is_idle(shared, now)
                && now >= history.next_review + shared.store.tuning.idle_delay;
            (needs_erasure || is_starved).then_some((needs_erasure, history))
        });
        let mut candidates = Vec::from_iter(candidates);
        candidates.sort_by_key(|(needs_erasure, history)| (!needs_erasure, history.next_review));
        let compaction =
            candidates.into_iter().find_map(|(_, it)| it.review(shared, now, usage, space))?;
        self.priority_compaction = Arc::downgrade(&compaction.written_bytes);
        Some(compaction)
    }

    /// Returns whether no group has been written lately, and no write waits for the next tick.
    pub fn is_idle(&self) -> bool {
        let metrics = &self.shared.metrics;
        self.groups.values().all(|history| history.last_write.elapsed() >= REVIEW_INTERVAL)
            && !metrics.has_backlog.load(Relaxed)
            && !metrics.is_disk_nearly_full()
    }

    fn measure_usage(&mut self, now: Instant) -> Usage {
        let mut usage = Usage::default();
        for group in self.shared.list_groups() {
            let history = self.groups.entry(group.id).or_insert_with(|| GroupHistory {
                group: group.clone(),
                ingested_bytes: 0,
                last_write: now,
                last_full_merge: (now, 0),
                next_review: now,
                next_flush_retry: now,
                checkpoint_request: None,
                durable_estimate: CachedEstimate::default(),
                latest_estimate: CachedEstimate::default(),
                highest_estimate: CachedEstimate::default(),
            });
            let state = group.state.lock();
            if state.ingested_bytes != history.ingested_bytes {
                (history.ingested_bytes, history.last_write) = (state.ingested_bytes, now);
            }
            history.checkpoint_request.take_if(|(requested_at, checkpoint_count)| {
                *checkpoint_count != state.checkpoint_count
                    || now >= *requested_at + REVIEW_INTERVAL
            });
            if history.checkpoint_request.is_none() {
                usage.unrequested.push((state.active.byte_count, group.id));
            }
            usage.add_group(&state);
            usage.replica_bytes += group.incoming_bytes.load(Relaxed);
        }
        usage
    }

    fn update_pressure(&self, usage: &Usage, space: DiskSpace) {
        let (metrics, tuning) = (&self.shared.metrics, &self.shared.store.tuning);
        let has_backlog = usage.memtable_bytes
            >= metrics.get_memtable_scale() * tuning.memtable_limit_bytes
            || usage.max_file_count >= MAX_FILE_COUNT;
        metrics.has_backlog.store(has_backlog, Relaxed);
        metrics.free_disk_bytes.store(space.free_bytes, Relaxed);

        // Any group must fit a second time, or its garbage could never be freed.
        let working_bytes = usage.memtable_bytes + usage.max_group_bytes;
        metrics
            .working_bytes
            .store(working_bytes.saturating_sub(usage.compaction_written_bytes), Relaxed);
        let free_bytes = space.free_bytes + usage.compaction_written_bytes;
        let reserve_bytes = policy::compute_reserve_bytes(space);
        let capacity_bytes = (free_bytes + usage.replica_bytes).saturating_sub(reserve_bytes);
        metrics.replica_capacity_bytes.store(capacity_bytes, Relaxed);

        let level = policy::compute_disk_level(DiskSpace { free_bytes, ..space }, working_bytes);
        let previous = std::mem::replace(&mut *metrics.disk_level.write(), level);
        if level > previous {
            let required_bytes = reserve_bytes + working_bytes;
            tracing::warn!(free_bytes, required_bytes, ?level, "the disk is nearly full");
            for group in self.groups.keys() {
                self.shared.archive_queue.push(*group, ArchiveTask::FreeSpace);
            }
        } else if level < previous && level == DiskLevel::Normal {
            tracing::info!(free_bytes, "the disk has enough space again");
        }
    }

    fn update_compaction_rate(&mut self, now: Instant, usage: &Usage) {
        let ingested_bytes_per_sec = match self.last_rate_update {
            None => 0,
            Some((time, _)) if now < time + REVIEW_INTERVAL => return,
            Some((time, ingested_bytes)) => {
                ((usage.ingested_bytes - ingested_bytes) as f64 / (now - time).as_secs_f64()) as u64
            }
        };
        self.last_rate_update = Some((now, usage.ingested_bytes));
        let metrics = &self.shared.metrics;
        let is_full = metrics.is_disk_nearly_full();
        let rate =
            policy::compute_compaction_rate(ingested_bytes_per_sec, usage.max_file_count, is_full);
        metrics
            .compaction_bytes_per_sec
            .store(rate / usage.compaction_count.max(1) as u64, Relaxed);
    }

    /// Requests checkpoints of the largest memtables, which also staggers the flushes.
    fn relieve_memory(&mut self, now: Instant, mut memtables: Vec<(u64, GroupId)>) {
        let (tuning, scale) = (&self.shared.store.tuning, self.shared.metrics.get_memtable_scale());
        let mut total_bytes: u64 = memtables.iter().map(|(byte_count, _)| byte_count).sum();
        memtables.sort_unstable();
        while let Some((byte_count, group)) = memtables.pop_if(|(byte_count, _)| {
            total_bytes >= scale * tuning.flush_total_bytes
                || *byte_count >= scale * tuning.flush_group_bytes
        }) {
            total_bytes -= byte_count;
            let history = self.groups.get_mut(&group).expect("the group was just measured");
            history.request_checkpoint(&self.shared, now);
        }
    }
}

impl Usage {
    fn add_group(&mut self, state: &GroupState) {
        self.memtable_bytes += state.memtable_bytes();
        self.ingested_bytes += state.ingested_bytes;
        let disk_bytes = state.version.disk_bytes();
        self.replica_bytes += disk_bytes;
        self.max_group_bytes = self.max_group_bytes.max(disk_bytes);
        self.max_file_count = self.max_file_count.max(state.version.batches.len());
        for record in &state.compactions {
            let written_bytes = record.written_bytes.load(Relaxed);
            self.compaction_written_bytes += written_bytes;
            if !record.is_finished() {
                self.add_compaction(record.estimated_bytes, written_bytes);
            }
        }
    }

    fn add_compaction(&mut self, estimated_bytes: u64, written_bytes: u64) {
        self.compaction_count += 1;
        self.has_large_compaction |= estimated_bytes >= LARGE_COMPACTION_BYTES;
        self.compaction_remaining_bytes += estimated_bytes.saturating_sub(written_bytes);
    }

    fn admits_compaction(&self, estimated_bytes: u64, space: DiskSpace) -> bool {
        !(self.has_large_compaction && estimated_bytes >= LARGE_COMPACTION_BYTES)
            && self.compaction_remaining_bytes + estimated_bytes
                < policy::compute_bulk_write_bytes(space)
    }
}

impl GroupHistory {
    fn request_checkpoint(&mut self, shared: &Shared, now: Instant) {
        if self.checkpoint_request.is_none() {
            self.checkpoint_request = Some((now, self.group.state.lock().checkpoint_count));
            (shared.on_event)(StorageEvent::CheckpointDue { group: self.group.id });
        }
    }

    /// Retries failed work, and looks for a compaction. A group that finds every compaction thread
    /// busy stays due, so that it is reviewed as soon as one is free.
    fn review(
        &mut self,
        shared: &Shared,
        now: Instant,
        usage: &mut Usage,
        space: DiskSpace,
    ) -> Option<Compaction> {
        let group = self.group.clone();
        crate::snapshot::expire_incoming_snapshot(&group, now);
        let mut state = group.state.lock();
        let is_retry_due = now >= self.next_flush_retry;
        if is_retry_due {
            self.next_flush_retry = now + REVIEW_INTERVAL;
            shared.schedule_flush(&group, &mut state);
        }
        let is_intact = !state.is_corrupt && state.replacement_events.is_empty();
        let generation = state.generation;
        drop(state);
        if usage.compaction_count >= COMPACTION_THREAD_COUNT {
            // Until that checkpoint, the running merges and every snapshot copy the dropped rows.
            if is_retry_due && is_intact && self.has_large_pending_drop(shared, now) {
                self.request_checkpoint(shared, now);
            }
            return None;
        }
        self.next_review = now + REVIEW_INTERVAL;
        if !is_intact {
            return None;
        }

        let is_admitted = |(_, byte_count): &(_, u64)| usage.admits_compaction(*byte_count, space);
        let full_merge = self.plan_full_merge(shared, now).filter(is_admitted);
        let is_urgent = self.durable_estimate.2.is_full_merge_urgent();
        let mut extra_bytes_per_sec = 0;
        if full_merge.is_some() {
            let (time, byte_count) =
                std::mem::replace(&mut self.last_full_merge, (now, self.ingested_bytes));
            let interval = (now - time).max(REVIEW_INTERVAL);
            let rate = (self.ingested_bytes - byte_count) as f64 / interval.as_secs_f64();
            extra_bytes_per_sec = u64::from(is_urgent) * policy::URGENT_RATE_FACTOR * rate as u64;
        }
        let needs_space = full_merge.is_none() && shared.metrics.is_disk_nearly_full();
        let version = needs_space.then(|| group.state.lock().version.clone());
        let rewrite = version.and_then(|version| plan_file_rewrite(&version, is_admitted));
        let mut state = group.state.lock();
        // A full merge needs a moment without another, which overlapping ones would never leave.
        let file_count = state.version.batches.len();
        if is_urgent && !state.compactions.is_empty() && file_count < MAX_FILE_COUNT / 2 {
            return None;
        }
        let (input_ids, estimated_bytes) = full_merge
            .or(rewrite.filter(|_| state.compactions.is_empty()))
            .or_else(|| plan_erasure(&state, is_admitted))
            .or_else(|| plan_tiered_merge(&state).filter(is_admitted))
            .or_else(|| plan_format_upgrade(&state).filter(is_admitted))?;
        (state.generation == generation).then(|| {
            usage.add_compaction(estimated_bytes, 0);
            let mut compaction = Compaction::begin(&group, &mut state, input_ids, estimated_bytes);
            compaction.extra_bytes_per_sec = extra_bytes_per_sec;
            compaction
        })
    }

    fn get_activity(&self, shared: &Shared, now: Instant) -> GroupActivity {
        GroupActivity {
            is_eager: self.is_idle(shared, now) || shared.metrics.is_disk_nearly_full(),
            time_since_full_merge: now.duration_since(self.last_full_merge.0),
        }
    }

    fn is_idle(&self, shared: &Shared, now: Instant) -> bool {
        now >= self.last_write + shared.store.tuning.idle_delay
    }

    /// Returns whether drops that no checkpoint has yet would justify a full merge. Drops are not
    /// writes, so they alone would never fill the memtable or the log.
    fn has_large_pending_drop(&mut self, shared: &Shared, now: Instant) -> bool {
        let state = self.group.state.lock();
        if !state.active.edits.has_dropped_collection() {
            return false;
        }
        let (version, edits) = (state.version.clone(), state.active.edits.clone());
        drop(state);
        let dropped_bytes = policy::measure_dropped_bytes(&version, &edits);
        let mut estimate = self.durable_estimate.get_or_compute(&version, Some(&version.sinces));
        estimate.garbage_bytes += dropped_bytes;
        dropped_bytes > 0 && estimate.justifies_full_merge(self.get_activity(shared, now))
    }

    /// Returns all files and the size of their merge, if it would free enough space. Requests a
    /// checkpoint if the commands that allow that are not durable.
    fn plan_full_merge(&mut self, shared: &Shared, now: Instant) -> Option<(Vec<FileId>, u64)> {
        let state = self.group.state.lock();
        let (version, latest_sinces) = (state.version.clone(), state.sinces.clone());
        let (has_commands, has_edits) = (!state.active.is_empty(), !state.active.edits.is_empty());
        let is_compacting = !state.compactions.is_empty();
        let edits = &state.active.edits;
        // The pending checkpoint may fail until a later one, which has the drop, frees space.
        let waits_for_flush = state.pending_checkpoint.is_some() && !edits.has_dropped_collection();
        drop(state);

        let activity = self.get_activity(shared, now);
        let estimate = self.durable_estimate.get_or_compute(&version, Some(&version.sinces));
        let is_justified = estimate.justifies_full_merge(activity);
        let needs_checkpoint = (self.is_idle(shared, now) && has_commands)
            || (activity.is_eager && has_edits)
            || self.has_large_pending_drop(shared, now)
            || (!is_justified
                && !is_compacting
                && self
                    .highest_estimate
                    .get_or_compute(&version, None)
                    .justifies_full_merge(activity)
                && self
                    .latest_estimate
                    .get_or_compute(&version, Some(&latest_sinces))
                    .justifies_full_merge(activity));
        if needs_checkpoint && !waits_for_flush {
            self.request_checkpoint(shared, now);
        }
        let input_ids = version.batches.iter().map(|batch| batch.file.file.id).collect();
        (is_justified && !is_compacting)
            .then_some((input_ids, estimate.total_bytes - estimate.garbage_bytes))
    }
}

/// Returns the admitted file with the most bytes of dropped runs, and the size of its live runs.
/// Its rewrite needs less free space than a full merge, and makes room for the next one.
fn plan_file_rewrite(
    version: &Version,
    is_admitted: impl Fn(&(Vec<FileId>, u64)) -> bool,
) -> Option<(Vec<FileId>, u64)> {
    let activity = GroupActivity { is_eager: true, time_since_full_merge: Duration::ZERO };
    let plans = version.batches.iter().filter_map(|batch| {
        let total_bytes: u64 = batch.file.runs.iter().map(|run| run.byte_count()).sum();
        let live_bytes: u64 = batch.list_live_runs().map(|(.., run)| run.byte_count()).sum();
        let garbage_bytes = total_bytes - live_bytes;
        let estimate = SpaceEstimate { total_bytes, garbage_bytes, unmerged_bytes: 0 };
        let plan = (vec![batch.file.file.id], live_bytes);
        (estimate.justifies_full_merge(activity) && is_admitted(&plan))
            .then_some((garbage_bytes, plan))
    });
    plans.max_by_key(|(garbage_bytes, _)| *garbage_bytes).map(|(_, plan)| plan)
}

/// Returns as many of the files that an erasure waits for as are admitted, smallest first, and the
/// size of their live runs.
fn plan_erasure(
    state: &GroupState,
    is_admitted: impl Fn(&(Vec<FileId>, u64)) -> bool,
) -> Option<(Vec<FileId>, u64)> {
    let is_busy = |id| state.compactions.iter().any(|record| record.input_ids.contains(&id));
    let files = state.version.batches.iter().map(|batch| &batch.file);
    let files = files.filter(|it| it.file.needs_erasure.load(Relaxed) && !is_busy(it.file.id));
    let mut files =
        Vec::from_iter(files.map(|it| (it.size() - it.count_dropped_bytes(), it.file.id)));
    files.sort_unstable_by_key(|(live_bytes, _)| *live_bytes);
    let mut plans = (1..=files.len()).rev().map(|count| {
        let inputs = &files[..count];
        (inputs.iter().map(|(_, id)| *id).collect(), inputs.iter().map(|(bytes, _)| bytes).sum())
    });
    plans.find(is_admitted)
}

/// Returns a file of format version 1, and its size. Its rewrite has salted checksums.
fn plan_format_upgrade(state: &GroupState) -> Option<(Vec<FileId>, u64)> {
    let mut files = state.version.batches.iter().map(|batch| &batch.file);
    let batch = files.find(|batch| batch.file.salt == Salt::None)?;
    state.compactions.is_empty().then(|| (vec![batch.file.id], batch.size()))
}

/// Returns the inputs of a tiered merge, and their size.
fn plan_tiered_merge(state: &GroupState) -> Option<(Vec<FileId>, u64)> {
    let files = state.version.batches.iter().map(|batch| (batch.file.size(), batch.file.file.id));
    let is_busy = |id| state.compactions.iter().any(|record| record.input_ids.contains(&id));
    let inputs = policy::select_tiered_inputs(files.filter(|(_, id)| !is_busy(*id)).collect())?;
    Some((inputs.iter().map(|(_, id)| *id).collect(), inputs.iter().map(|(size, _)| size).sum()))
}
