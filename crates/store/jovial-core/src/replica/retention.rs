//! Bounds the memory of a host's logs, by checkpoints, truncation and the archive.

use std::cmp::Reverse;

use super::leader::Leader;
use super::raft::Raft;

/// How long an erasure keeps entries for a follower, which otherwise needs a snapshot.
const ERASURE_GRACE_TICKS: u32 = 60;

/// A demand that neither the log nor its archive have the entries up to `index`.
pub struct LogErasure {
    index: u64,
    grace_ticks: u32,
}

impl LogErasure {
    pub fn new(index: u64) -> Self {
        Self { index, grace_ticks: ERASURE_GRACE_TICKS }
    }
}

fn advance_erasure(raft: &mut Raft) {
    let core = &mut raft.core;
    let Some(LogErasure { index, grace_ticks }) = &mut core.erasure else { return };
    *grace_ticks = grace_ticks.saturating_sub(1);
    let (index, is_needed) = (*index, core.replicated_index < *index);
    core.checkpoints.is_due |= core.checkpoints.requested_index < index;
    if is_needed && *grace_ticks > 0 {
        return;
    }
    truncate_log(raft, index);
    let core = &mut raft.core;
    if core.log.truncated().index >= index {
        core.archive.discard_entries(&mut core.storage_commands);
        core.archive.is_lost |= is_needed;
        core.erasure = None;
    }
}

/// Requests checkpoints and truncates, and returns the memory in use.
///
/// Half of `budget_bytes` is for entries that no checkpoint covers yet. The rest retains older
/// entries for lagging followers. Beyond that, a leader archives them.
pub fn limit_log_memory(replicas: &mut [&mut Raft], budget_bytes: usize) -> usize {
    let mut unsaved_bytes: usize = replicas.iter().map(|raft| get_unsaved_bytes(raft)).sum();
    if unsaved_bytes > budget_bytes / 2 {
        replicas.sort_by_key(|raft| Reverse(get_unsaved_bytes(raft)));
    }
    for raft in replicas.iter_mut() {
        let group_bytes = get_unsaved_bytes(raft);
        // A checkpoint should cost less than the log that it replaces.
        let is_large = group_bytes > (budget_bytes / 8).max(2 * raft.core.checkpoints.state_bytes);
        if is_large || unsaved_bytes > budget_bytes / 2 {
            raft.core.checkpoints.is_due = true;
            unsaved_bytes -= group_bytes;
        }
        advance_erasure(raft);
        truncate_log(raft, raft.core.replicated_index);
        let core = &mut raft.core;
        if core.replicated_index >= core.log.truncated().index {
            core.archive.discard_entries(&mut core.storage_commands);
            core.archive.is_lost = false;
        }
    }

    let mut total_bytes: usize = replicas.iter().map(|raft| get_retained_bytes(raft)).sum();
    if total_bytes > budget_bytes {
        replicas.sort_by_key(|raft| {
            let is_needed = has_follower_behind(raft, raft.core.checkpoints.durable_index);
            (is_needed, raft.as_leader().is_some(), Reverse(get_retained_bytes(raft)))
        });
    }
    for raft in replicas.iter_mut() {
        if total_bytes > budget_bytes {
            total_bytes -= get_retained_bytes(raft);
            truncate_log(raft, u64::MAX);
            total_bytes += get_retained_bytes(raft);
        }
    }
    // Uncommitted entries fill the budget. Appends may be waiting for the memory of the applied ones.
    if total_bytes > budget_bytes {
        for raft in replicas.iter_mut().filter(|raft| get_unsaved_bytes(raft) > 0) {
            let checkpoints = &mut raft.core.checkpoints;
            checkpoints.is_due |= checkpoints.durable_index == checkpoints.requested_index;
        }
    }
    total_bytes
}

fn get_retained_bytes(raft: &Raft) -> usize {
    raft.core.log.get_bytes_after(0)
}

/// Returns the memory of the applied entries that no requested checkpoint covers.
fn get_unsaved_bytes(raft: &Raft) -> usize {
    let log = &raft.core.log;
    log.get_bytes_after(raft.core.checkpoints.requested_index)
        - log.get_bytes_after(log.applied().index)
}

fn has_follower_behind(raft: &Raft, index: u64) -> bool {
    raft.as_leader().is_some_and(|leader| leader.list_followers_behind(index).next().is_some())
}

/// Discards the entries up to `index`, as far as they are synced and a durable checkpoint covers
/// them. Archives them if a follower can use them.
fn truncate_log(raft: &mut Raft, index: u64) {
    let core = &raft.core;
    let index = index.min(core.checkpoints.durable_index).min(core.log.synced_index());
    // The snapshot that repairs a corrupt replica must reach the start of its log.
    if index <= core.log.truncated().index || core.is_corrupt() || core.checkpoints.is_installing()
    {
        return;
    }
    let is_required = raft.as_leader().is_some_and(Leader::has_repeated_snapshots);
    // A follower that needs a snapshot has a use for the later entries only once it is back.
    let is_useful = raft.as_leader().is_some()
        && core.replicated_index < index
        && (is_required || !core.archive.is_lost || has_follower_behind(raft, index));
    let core = &mut raft.core;
    if is_useful {
        let entries = core.log.entries_after(0).take_while(|entry| entry.index <= index);
        core.archive.store_entries(
            core.log.truncated(),
            entries.cloned().collect(),
            is_required,
            &mut core.storage_commands,
        );
    } else {
        core.archive.discard_entries(&mut core.storage_commands);
    }
    core.log.truncate(index);
}
