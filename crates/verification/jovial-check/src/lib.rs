//! Records what clients send and receive, and checks the record against the store's promises.
//!
//! This crate depends on no other crate of the workspace, so that a bug in the system cannot hide
//! behind the same bug in the checker.
//!
//! The check reads each file twice. The first pass loads the calls. The second streams frontiers
//! and hold downgrades, which are too many to keep in memory. Time is `O(n log n)`.

mod checks;
pub mod history;
mod operations;
mod report;
mod staircase;

use std::path::{Path, PathBuf};

use history::{FILE_EXTENSION, HistoryError};
use operations::Operations;
pub use report::{Coverage, Promise, Report, Violation};

/// Checks the history that `paths` form together. A directory stands for the `.history` files in
/// it and in its subdirectories.
pub fn check_files(paths: &[PathBuf]) -> Result<Report, HistoryError> {
    let mut files = Vec::new();
    for path in paths {
        let file_count = files.len();
        collect_files(path, &mut files).map_err(|error| HistoryError::new(path, error))?;
        if files.len() == file_count {
            return Err(HistoryError::new(path, format!("it has no .{FILE_EXTENSION} file")));
        }
    }
    files.sort();
    files.dedup();
    checks::check_operations(&Operations::load(&files)?)
}

fn collect_files(path: &Path, files: &mut Vec<PathBuf>) -> std::io::Result<()> {
    if !path.is_dir() {
        files.push(path.canonicalize()?);
        return Ok(());
    }
    for entry in path.read_dir()? {
        let path = entry?.path();
        if path.is_dir() || path.extension().is_some_and(|extension| extension == FILE_EXTENSION) {
            collect_files(&path, files)?;
        }
    }
    Ok(())
}
