//! Removes the bytes of dropped rows from the directory on request, and reports when that is done.
//!
//! Files are rewritten, not punched: a hole covers only whole blocks, and overwriting a partial block
//! could tear its live bytes.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use crate::archive::ArchiveTask;
use crate::engine::Shared;
use crate::file_store::FileName;
use crate::group::Group;

/// An erasure of the rows whose drops were durable when it began. A restart forgets it.
pub struct Erasure {
    shared: Arc<Shared>,
    /// The `written_bytes` of the compactions that were running. Their outputs may have those rows.
    compactions: Vec<Weak<AtomicU64>>,
    /// The names of the batch files that may have those rows. `None` until `compactions` have ended.
    remaining_files: Option<BTreeSet<String>>,
}

impl Erasure {
    pub(crate) fn begin(shared: Arc<Shared>) -> Self {
        let mut compactions = Vec::new();
        for group in shared.list_groups() {
            let state = group.state.lock();
            compactions
                .extend(state.compactions.iter().map(|it| Arc::downgrade(&it.written_bytes)));
        }
        Self { shared, compactions, remaining_files: None }
    }

    /// Advances the erasure, and returns whether no file has any of those rows. Blocks on I/O.
    pub fn check_completion(&mut self) -> io::Result<bool> {
        self.compactions.retain(|compaction| compaction.strong_count() > 0);
        if !self.compactions.is_empty() {
            return Ok(false);
        }
        let (directory, groups) = (&self.shared.store.directory, self.shared.list_groups());
        let mut names = BTreeSet::from_iter(directory.list_files()?);
        names.retain(|name| matches!(FileName::parse(name), Some(FileName::Batch(..))));
        let remaining_files = self.remaining_files.get_or_insert_with(|| {
            // An interrupted transfer would keep its files for minutes, and an archive for as long
            // as its follower is down.
            for group in &groups {
                drop(group.incoming_snapshot.lock().take());
                self.shared.archive_queue.push(group.id, ArchiveTask::Erase);
            }
            names.clone()
        });
        remaining_files.retain(|name| names.contains(name));
        groups.iter().for_each(|group| review_files(group, remaining_files));
        if !remaining_files.is_empty() {
            return Ok(false);
        }
        directory.sync().map(|()| true)
    }
}

/// Removes from `remaining_files` those of `group` without a dropped run, and has the others rewritten.
fn review_files(group: &Group, remaining_files: &mut BTreeSet<String>) {
    let version = group.state.lock().version.clone();
    for batch in &version.batches {
        let name = batch.file.file.name().to_string();
        if batch.edits.list_dropped_owners().is_empty() {
            remaining_files.remove(&name);
        } else if remaining_files.contains(&name) {
            batch.file.file.needs_erasure.store(true, Relaxed);
        }
    }
}
