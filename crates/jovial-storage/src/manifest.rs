//! A version on disk: a header frame and one frame with a [`Manifest`], replaced by a rename.

use std::io;
use std::sync::Arc;

use jovial_core::storage::Checkpoint;
use jovial_types::{CollectionId, GroupId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::batch::{BatchFile, BatchLocation};
use crate::edits::Edits;
use crate::error::{Result, StorageError};
use crate::file_store::{FileId, FileName, FileStore, StoredFile};
use crate::frame::{self, HEADER_BYTES, Magic};
use crate::version::{Batch, Sinces, Version};

const MAGIC: Magic = *b"JVLMANIF";

#[derive(Serialize, Deserialize)]
struct ManifestEntry {
    location: BatchLocation,
    edits: Arc<Edits>,
    is_fully_merged: bool,
}

#[derive(Serialize, Deserialize)]
struct Manifest {
    group: GroupId,
    checkpoint: Checkpoint,
    sinces: Vec<(CollectionId, Timestamp)>,
    batches: Vec<ManifestEntry>,
}

/// Returns the manifest file of `version`, or `None` for the empty version.
pub(crate) fn encode_manifest(group: GroupId, version: &Version) -> Option<Vec<u8>> {
    let batches = version.batches.iter().map(|batch| ManifestEntry {
        location: batch.file.location(),
        edits: batch.edits.clone(),
        is_fully_merged: batch.is_fully_merged,
    });
    let manifest = Manifest {
        group,
        checkpoint: version.checkpoint.clone()?,
        sinces: version.sinces.0.iter().map(|(collection, since)| (*collection, *since)).collect(),
        batches: batches.collect(),
    };
    let payload = postcard::to_stdvec(&manifest).expect("a manifest is serializable");
    let mut output = Vec::new();
    let header = frame::append_frame(&mut output, 0, &frame::encode_header(&MAGIC));
    frame::append_frame(&mut output, header.end(), &payload);
    Some(output)
}

/// Decodes the manifest file `contents`, and opens the batch files that `find_file` returns for it.
pub(crate) fn load_version(
    store: &FileStore,
    group: GroupId,
    contents: &[u8],
    find_file: impl Fn(FileId) -> Option<Arc<StoredFile>>,
) -> Result<Version> {
    let path = store.get_path(FileName::Manifest(group));
    let describe_corruption = |reason| StorageError::Corrupt { path: path.clone(), reason };
    let decode_frame = |frame, offset| {
        frame::decode_frame(frame, offset)
            .ok_or_else(|| describe_corruption(format!("checksum mismatch: offset={offset}")))
    };
    let (header, body) = contents.split_at(HEADER_BYTES.min(contents.len()));
    frame::check_header(decode_frame(header, 0)?, &MAGIC, &path)?;
    let manifest: Manifest = postcard::from_bytes(decode_frame(body, HEADER_BYTES as u64)?)
        .map_err(|error| describe_corruption(format!("malformed manifest: {error}")))?;
    if manifest.group != group {
        return Err(describe_corruption(format!("it belongs to group {}", manifest.group)));
    }
    let open_batch = |ManifestEntry { location, edits, is_fully_merged }| {
        let name = FileName::Batch(group, location.id);
        let file = find_file(location.id);
        let file = file.ok_or_else(|| describe_corruption(format!("{name} is missing")))?;
        Ok(Batch { file: BatchFile::open(file, location.directory)?, edits, is_fully_merged })
    };
    Ok(Version {
        checkpoint: Some(manifest.checkpoint),
        sinces: Arc::new(Sinces(manifest.sinces.into_iter().collect())),
        batches: manifest.batches.into_iter().map(open_batch).collect::<Result<_>>()?,
    })
}

/// Returns the contents of the manifest file of `group`.
pub(crate) fn read_manifest(store: &FileStore, group: GroupId) -> Result<Vec<u8>> {
    let name = FileName::Manifest(group);
    let contents = store.directory.open_file(&name.to_string()).and_then(|file| {
        let mut contents = vec![0; file.get_size()? as usize];
        file.read_at(&mut contents, 0).map(|()| contents)
    });
    contents.map_err(|error| store.convert_read_error(name, error))
}

/// The manifest file of one group.
#[derive(Default)]
pub(crate) struct ManifestFile {
    /// Every batch file that the manifest might list after a crash.
    pub retained_files: Vec<Arc<StoredFile>>,
}

impl ManifestFile {
    /// Durably replaces the manifest. After an error, a crash leaves the old one or the new one.
    pub fn replace(&mut self, store: &FileStore, group: GroupId, version: &Version) -> Result<()> {
        let directory = &store.directory;
        let name = FileName::Manifest(group);
        let convert_error = |error| store.convert_error(name, error);
        let files: Vec<_> = version.batches.iter().map(|batch| batch.file.file.clone()).collect();
        let result = if let Some(contents) = encode_manifest(group, version) {
            let temporary_name = FileName::TemporaryManifest(group).to_string();
            let file = directory.create_file(&temporary_name).map_err(convert_error)?;
            file.write_at(&contents, 0).and_then(|()| file.sync()).map_err(convert_error)?;
            // The entries of new batch files must not be lost in a crash that keeps the rename.
            directory.sync().map_err(convert_error)?;
            self.retain_files(&files);
            directory.rename_file(&temporary_name, &name.to_string())
        } else {
            ignore_not_found(directory.remove_file(&name.to_string()))
        };
        result.and_then(|()| directory.sync()).map_err(convert_error)?;
        self.release_files_except(version);
        Ok(())
    }

    fn retain_files(&mut self, files: &[Arc<StoredFile>]) {
        for file in files {
            if !self.retained_files.iter().any(|retained| retained.id == file.id) {
                file.set_retained(true);
                self.retained_files.push(file.clone());
            }
        }
    }

    /// Lets the files that `version` does not list be deleted. `version` must be durable.
    pub fn release_files_except(&mut self, version: &Version) {
        self.retained_files.retain(|file| {
            let is_listed = version.batches.iter().any(|batch| batch.file.file.id == file.id);
            file.set_retained(is_listed);
            is_listed
        });
    }
}

pub(crate) fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    result
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
