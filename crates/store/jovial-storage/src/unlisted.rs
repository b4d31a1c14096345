//! Opens the batch files of a group that has lost its manifest.
//!
//! Only the manifest says which files are live at which checkpoint, so their rows are never served or
//! merged. A corrupt peer takes them as a guess at its damaged blocks, whose checksums then decide.

use std::sync::Arc;

use jovial_core::storage::Checkpoint;
use jovial_types::GroupId;

use crate::batch::BatchFile;
use crate::file_store::{FileId, FileName, FileStore};
use crate::frame::{self, FrameHandle, HEADER_BYTES, Salt};
use crate::version::{Batch, Version};

/// The directory is searched for in this many bytes at the end of a file.
const MAX_DIRECTORY_BYTES: u64 = 4 << 20;

fn open_batch_file(store: &Arc<FileStore>, group: GroupId, id: FileId) -> Option<Arc<BatchFile>> {
    let name = FileName::Batch(group, id).to_string();
    let size = store.directory.open_file(&name).and_then(|file| file.get_size()).ok()?;
    let (file, tail_offset) =
        (store.attach_file(group, id, Salt::None), size.saturating_sub(MAX_DIRECTORY_BYTES));
    let (mut header, mut tail) = ([0; HEADER_BYTES], vec![0; (size - tail_offset) as usize]);
    file.read_at(&mut header, 0).and_then(|()| file.read_at(&mut tail, tail_offset)).ok()?;
    let salt = frame::derive_salt(&header)?;
    let directory = (0..tail.len()).rev().find_map(|start| {
        let (offset, length) = (tail_offset + start as u64, (tail.len() - start) as u32);
        frame::decode_frame(&tail[start..], salt, offset).map(|_| FrameHandle { offset, length })
    })?;
    BatchFile::open(store.attach_file(group, id, salt), directory).ok()
}

/// Returns those of the files `ids` whose header and directory are intact, with a checkpoint that
/// precedes every other. Returns `None` if there is none.
pub(crate) fn open_unlisted_version(
    store: &Arc<FileStore>,
    group: GroupId,
    ids: impl Iterator<Item = FileId>,
) -> Option<Version> {
    let files = ids.filter_map(|id| open_batch_file(store, group, id));
    let batches = Vec::from_iter(files.map(|file| Batch::new(file, false)));
    let (metadata, state) = Default::default();
    let checkpoint = Some(Checkpoint { index: 0, metadata, state });
    (!batches.is_empty()).then(|| Version { checkpoint, batches, ..Version::default() })
}
