//! Opens the groups in a directory, and deletes what a crash left unfinished.

use std::collections::BTreeMap;
use std::sync::Arc;

use jovial_core::storage::Checkpoint;
use jovial_types::GroupId;

use crate::engine::Shared;
use crate::error::{Result, StorageError};
use crate::file_store::{FileName, StoredFile};
use crate::manifest::{load_version, read_manifest};
use crate::version::Version;

#[derive(Default)]
struct GroupFiles {
    has_manifest: bool,
    batch_files: Vec<Arc<StoredFile>>,
}

/// Loads every group into `shared`, and returns the checkpoints of those that are intact.
pub(crate) fn recover_groups(shared: &Shared) -> Result<Vec<(GroupId, Checkpoint)>> {
    let mut checkpoints = Vec::new();
    for (id, files) in list_group_files(shared)? {
        let version = load_group(shared, id, &files);
        let group = shared.get_group(id);
        let mut manifest = group.manifest.lock();
        // The files of a corrupt group stay on disk until the group is replaced.
        manifest.retained_files = files.batch_files;
        match version {
            Ok(version) => {
                manifest.release_files_except(&version);
                checkpoints.extend(version.checkpoint.clone().map(|checkpoint| (id, checkpoint)));
                group.state.lock().replace_version(version);
            }
            Err(error @ StorageError::Corrupt { .. }) => {
                shared.report_corruption(&group, 0, &error)
            }
            Err(error) => return Err(error),
        }
    }
    Ok(checkpoints)
}

fn list_group_files(shared: &Shared) -> Result<BTreeMap<GroupId, GroupFiles>> {
    let directory = &shared.store.directory;
    let convert_error = |cause| StorageError::Io { path: directory.path().to_owned(), cause };
    // The previous process may have ended between a manifest's rename and the sync. That manifest
    // must be durable before its checkpoint is reported and the files of the older one are deleted.
    directory.sync().map_err(convert_error)?;
    let mut groups = BTreeMap::<GroupId, GroupFiles>::new();
    for name in directory.list_files().map_err(convert_error)? {
        match FileName::parse(&name) {
            Some(FileName::Manifest(group)) => groups.entry(group).or_default().has_manifest = true,
            Some(FileName::Batch(group, id)) => {
                let file = shared.store.attach_file(group, id);
                groups.entry(group).or_default().batch_files.push(file);
            }
            Some(FileName::TemporaryManifest(_)) => {
                directory.remove_file(&name).map_err(convert_error)?;
            }
            None => {}
        }
    }
    Ok(groups)
}

fn load_group(shared: &Shared, group: GroupId, files: &GroupFiles) -> Result<Version> {
    if !files.has_manifest {
        return Ok(Version::default());
    }
    let find_file = |id| files.batch_files.iter().find(|file| file.id == id).cloned();
    load_version(&shared.store, group, &read_manifest(&shared.store, group)?, find_file)
}
