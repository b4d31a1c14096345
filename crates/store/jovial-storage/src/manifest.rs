//! A version on disk: a header frame and one frame with a [`Manifest`] and, from format version 2
//! on, the salt of each batch file. It is replaced by a rename.

use std::io;
use std::sync::Arc;

use jovial_core::storage::Checkpoint;
use jovial_types::{CollectionId, GroupId, NodeId, Timestamp};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::batch::{BatchFile, BatchLocation};
use crate::edits::Edits;
use crate::error::{Result, StorageError};
use crate::file_store::{FileId, FileName, FileStore, StoredFile};
use crate::frame::{self, HEADER_BYTES, Magic, Salt};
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

/// Returns the salt of the manifests that `node` of this cluster writes.
pub(crate) fn get_salt(store: &FileStore, node: NodeId) -> Salt {
    Salt::Node { cluster_id: store.tuning.cluster_id, node }
}

/// Returns the manifest file of `version`, or `None` for the empty version.
pub(crate) fn encode_manifest(
    store: &FileStore,
    group: GroupId,
    version: &Version,
) -> Option<Vec<u8>> {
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
    let salts: Vec<_> = version.batches.iter().map(|batch| batch.file.file.salt).collect();
    let payload = postcard::to_stdvec(&(manifest, salts)).expect("a manifest is serializable");
    let mut output = Vec::new();
    let header = frame::append_frame(&mut output, Salt::None, 0, &frame::encode_header(&MAGIC));
    frame::append_frame(&mut output, get_salt(store, store.tuning.node), header.end(), &payload);
    Some(output)
}

/// A manifest file whose checksums are right.
pub(crate) struct DecodedManifest {
    pub format_version: u32,
    manifest: Manifest,
    /// One for each batch file.
    salts: Vec<Salt>,
}

fn describe_corruption(store: &FileStore, group: GroupId, reason: String) -> StorageError {
    StorageError::Corrupt { path: store.get_path(FileName::Manifest(group)), reason }
}

impl DecodedManifest {
    /// Decodes `contents`, which must be a manifest of `group` that the node `writer` encoded.
    pub fn decode(
        store: &FileStore,
        group: GroupId,
        writer: NodeId,
        contents: &[u8],
    ) -> Result<Self> {
        let describe_corruption = |reason| describe_corruption(store, group, reason);
        let decode_frame = |frame, salt, offset| {
            frame::decode_frame(frame, salt, offset)
                .ok_or_else(|| describe_corruption(format!("checksum mismatch: offset={offset}")))
        };
        let (header, body) = contents.split_at(HEADER_BYTES.min(contents.len()));
        let path = store.get_path(FileName::Manifest(group));
        let format_version =
            frame::check_header(decode_frame(header, Salt::None, 0)?, &MAGIC, &path)?;
        let decoded = if format_version == 1 {
            let payload = decode_frame(body, Salt::None, HEADER_BYTES as u64)?;
            let add_salts = |manifest: Manifest| {
                let salts = vec![Salt::None; manifest.batches.len()];
                (manifest, salts)
            };
            postcard::from_bytes(payload).map(add_salts)
        } else {
            postcard::from_bytes(decode_frame(body, get_salt(store, writer), HEADER_BYTES as u64)?)
        };
        let (manifest, salts) =
            decoded.map_err(|error| describe_corruption(format!("malformed manifest: {error}")))?;
        if manifest.group != group {
            return Err(describe_corruption(format!("it belongs to group {}", manifest.group)));
        }
        let ids: FxHashSet<_> = manifest.batches.iter().map(|entry| entry.location.id).collect();
        if [ids.len(), salts.len()] != [manifest.batches.len(); 2]
            || !manifest.batches.iter().all(|entry| entry.edits.is_valid())
        {
            return Err(describe_corruption("inconsistent list of batch files".into()));
        }
        Ok(Self { format_version, manifest, salts })
    }

    pub fn get_checkpoint_index(&self) -> u64 {
        self.manifest.checkpoint.index
    }

    /// Opens the batch files that `find_file` returns.
    pub fn load_version(
        self,
        store: &FileStore,
        mut find_file: impl FnMut(FileId, Salt) -> Option<Arc<StoredFile>>,
    ) -> Result<Version> {
        let Manifest { group, checkpoint, sinces, batches } = self.manifest;
        let open_batch = |(ManifestEntry { location, edits, is_fully_merged }, salt)| {
            let name = FileName::Batch(group, location.id);
            let file = find_file(location.id, salt)
                .ok_or_else(|| describe_corruption(store, group, format!("{name} is missing")))?;
            let file = BatchFile::open(file, location.directory)?;
            Ok(Batch {
                file: file.drop_owners(&edits.list_dropped_owners()),
                edits,
                is_fully_merged,
            })
        };
        Ok(Version {
            checkpoint: Some(checkpoint),
            sinces: Arc::new(Sinces(sinces.into_iter().collect())),
            batches: batches.into_iter().zip(self.salts).map(open_batch).collect::<Result<_>>()?,
        })
    }
}

/// Reads the manifest file of `group`, from the disk and not from the page cache.
pub(crate) fn read_manifest(store: &FileStore, group: GroupId) -> Result<DecodedManifest> {
    let name = FileName::Manifest(group);
    let contents = store.directory.open_file(&name.to_string()).and_then(|file| {
        let mut contents = vec![0; file.get_size()? as usize];
        file.evict_from_page_cache(0..0)?;
        file.read_at(&mut contents, 0).map(|()| contents)
    });
    let contents = contents.map_err(|error| store.convert_read_error(name, error))?;
    DecodedManifest::decode(store, group, store.tuning.node, &contents)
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
        let result = if let Some(contents) = encode_manifest(store, group, version) {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn match_the_stored_schema() {
        let tracer = jovial_types::schema::Tracer::default()
            .add_root::<(Manifest, Vec<Salt>)>("Manifest")
            .add_root::<Vec<crate::batch::Run>>("BatchDirectory");
        tracer.finish().check_file("schema.toml");
    }
}
