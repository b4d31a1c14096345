//! Opens the groups in a directory, and deletes what a crash left unfinished.

use std::collections::BTreeMap;
use std::sync::Arc;

use jovial_core::storage::Checkpoint;
use jovial_types::GroupId;

use crate::engine::Shared;
use crate::error::{Result, StorageError};
use crate::file_store::{FileId, FileName, StoredFile};
use crate::frame::{FORMAT_VERSION, Salt};
use crate::manifest::read_manifest;
use crate::unlisted::open_unlisted_version;
use crate::version::Version;

#[derive(Default)]
struct GroupFiles {
    has_manifest: bool,
    /// The batch files on disk that are not in `listed_files`.
    other_ids: Vec<FileId>,
    listed_files: Vec<Arc<StoredFile>>,
    has_outdated_manifest: bool,
}

/// Loads every group into `shared`, and returns the checkpoints of those that are intact.
pub(crate) fn recover_groups(shared: &Shared) -> Result<Vec<(GroupId, Checkpoint)>> {
    let mut checkpoints = Vec::new();
    for (id, mut files) in list_group_files(shared)? {
        let version = load_group(shared, id, &mut files);
        let group = shared.get_group(id);
        let mut manifest = group.manifest.lock();
        // The files of a corrupt group stay on disk until the group is replaced.
        manifest.retained_files = files.listed_files;
        let attach_file = |file_id| shared.store.attach_file(id, file_id, Salt::None);
        manifest.retained_files.extend(files.other_ids.into_iter().map(attach_file));
        match version {
            Ok(version) => {
                manifest.release_files_except(&version);
                checkpoints.extend(version.checkpoint.clone().map(|checkpoint| (id, checkpoint)));
                let mut state = group.state.lock();
                state.replace_version(version);
                state.needs_manifest_rewrite = files.has_outdated_manifest;
            }
            Err(error @ StorageError::Corrupt { .. }) => {
                shared.report_corruption(&group, 0, &error);
                let ids = manifest.retained_files.iter().map(|file| file.id);
                let unlisted_version = open_unlisted_version(&shared.store, id, ids).map(Arc::new);
                group.state.lock().damaged_copies.unlisted_version = unlisted_version;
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
                groups.entry(group).or_default().other_ids.push(id);
            }
            Some(FileName::TemporaryManifest(_)) => {
                directory.remove_file(&name).map_err(convert_error)?;
            }
            None => {}
        }
    }
    Ok(groups)
}

fn load_group(shared: &Shared, group: GroupId, files: &mut GroupFiles) -> Result<Version> {
    if !files.has_manifest {
        return Ok(Version::default());
    }
    let manifest = read_manifest(&shared.store, group)?;
    files.has_outdated_manifest = manifest.format_version < FORMAT_VERSION;
    manifest.load_version(&shared.store, |id, salt| {
        files.other_ids.swap_remove(files.other_ids.iter().position(|other| *other == id)?);
        files.listed_files.push(shared.store.attach_file(group, id, salt));
        files.listed_files.last().cloned()
    })
}
