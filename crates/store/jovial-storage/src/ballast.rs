//! A file that only holds space. It is deleted when a drop finds no room for its manifest.

use std::io;

use crate::engine::Shared;
use crate::error::StorageError;
use crate::group::Group;

const FILE_NAME: &str = "ballast";
/// The size of the file beyond that of the largest checkpoint.
const MARGIN_BYTES: usize = 1 << 20;

/// Creates or enlarges the file, unless the disk is nearly full.
pub(crate) fn replenish_ballast(shared: &Shared) -> io::Result<()> {
    let measure_checkpoint = |group: &Group| {
        group.state.lock().version.checkpoint.as_ref().map_or(0, |it| it.state.len())
    };
    let checkpoint_bytes = shared.list_groups().iter().map(|it| measure_checkpoint(it)).max();
    let required_bytes = MARGIN_BYTES + checkpoint_bytes.unwrap_or(0);
    let directory = &shared.store.directory;
    let size = directory.open_file(FILE_NAME).and_then(|file| file.get_size()).unwrap_or(0);
    if size >= required_bytes as u64 || shared.metrics.is_disk_nearly_full() {
        return Ok(());
    }
    // Zeros would take no space on a file system that compresses.
    let mut contents = vec![0; required_bytes.next_multiple_of(MARGIN_BYTES / 4)];
    rand::fill(&mut contents[..]);
    directory.create_file(FILE_NAME)?.write_at(&contents, 0)
}

/// Deletes the file if a flush of `group` that leads to free space has failed for lack of it.
/// Returns whether it did.
pub(crate) fn release_ballast(shared: &Shared, group: &Group, error: &StorageError) -> bool {
    use io::ErrorKind::{QuotaExceeded, StorageFull};
    let is_out_of_space = matches!(error, StorageError::Io { cause, .. } if matches!(cause.kind(), StorageFull | QuotaExceeded));
    let has_drop = group.state.lock().frozen.iter().any(|it| it.edits.has_dropped_collection());
    is_out_of_space && has_drop && shared.store.directory.remove_file(FILE_NAME).is_ok()
}
