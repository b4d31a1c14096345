//! Durable replacement of files.

use std::io;
use std::path::{Path, PathBuf};

use fs_err::tokio::{self as fs, File};
use tokio::io::AsyncWriteExt;

/// Returns `path` with `suffix` after its whole file name.
pub(crate) fn add_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut path = path.as_os_str().to_owned();
    path.push(suffix);
    path.into()
}

pub(crate) async fn sync_parent_directory(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    File::open(path.parent().unwrap_or(&path)).await?.sync_all().await
}

/// Creates the directory `path` and its missing ancestors, and syncs the parent of each.
pub(crate) async fn create_directory_durably(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let directories = list_new_directories(&path);
    fs::create_dir_all(&path).await?;
    for directory in directories {
        sync_parent_directory(directory).await?;
    }
    Ok(())
}

/// Returns `path`, which the caller may just have created, and its missing ancestors.
fn list_new_directories(path: &Path) -> Vec<&Path> {
    path.ancestors().take_while(|ancestor| *ancestor == path || !ancestor.exists()).collect()
}

/// Syncs `file`, reporting any error of a write that was still in progress.
pub(crate) async fn sync_file(file: &mut File) -> io::Result<()> {
    file.flush().await?;
    file.sync_all().await
}

pub(crate) async fn rename_durably(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to).await?;
    sync_parent_directory(to).await
}

/// Replaces the file at `path`, so that a crash leaves the old contents or the new.
pub(crate) async fn write_atomically(path: &Path, contents: &[u8]) -> io::Result<()> {
    let temporary_path = add_suffix(path, ".tmp");
    let mut file = File::create(&temporary_path).await?;
    file.write_all(contents).await?;
    sync_file(&mut file).await?;
    sync_parent_directory(path).await?;
    rename_durably(&temporary_path, path).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn list_every_new_directory() {
        let root = tempfile::tempdir().unwrap();
        let expected = ["a/b/c", "a/b", "a"].map(|name| root.path().join(name));
        assert_eq!(list_new_directories(&expected[0]), expected);
    }
}
