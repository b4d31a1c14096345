use std::io;
use std::path::PathBuf;

use jovial_types::CollectionId;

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
        "{} has an unsupported format: format_version={version}, highest_supported_version={}",
        path.display(),
        crate::frame::FORMAT_VERSION
    )]
    UnsupportedVersion { path: PathBuf, version: u32 },
    /// A read selected a row whose count it cannot return.
    #[error(
        "a row's count exceeds 64 bits, and reads of it are refused until it is retracted: \
         collection={collection}, key={key:?}, count={count}"
    )]
    CountOverflow { collection: CollectionId, key: String, count: i128 },
    /// The operation was abandoned and changed nothing.
    #[error("{0}")]
    Aborted(String),
}

impl StorageError {
    /// Returns the error for corruption in one of several batch files that are read together.
    pub(crate) fn from_unknown_file(reason: &str) -> Self {
        Self::Corrupt { path: "a batch file".into(), reason: reason.into() }
    }
}
