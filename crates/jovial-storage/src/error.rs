use std::io;
use std::path::PathBuf;

pub(crate) type Result<T, E = StorageError> = std::result::Result<T, E>;

/// A failure to use the engine's files.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// The operating system refused an operation, which may succeed later.
    #[error("cannot access {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    /// A file is missing, truncated or unreadable, or fails a checksum.
    #[error("{} is corrupt: {reason}", path.display())]
    Corrupt { path: PathBuf, reason: String },
    /// A file was written by a release with another format.
    #[error(
        "{} has an unsupported format: format_version={version}, supported_version={}",
        path.display(),
        crate::frame::FORMAT_VERSION
    )]
    UnsupportedVersion { path: PathBuf, version: u32 },
    /// The operation was abandoned and changed nothing.
    #[error("{0}")]
    Aborted(String),
}
