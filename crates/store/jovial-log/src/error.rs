use std::io;
use std::path::{Path, PathBuf};

use crate::record::FORMAT_VERSION;

/// The log cannot be used. The node must stop: after a failed sync, the disk's contents are unknown.
#[derive(Debug, thiserror::Error)]
pub enum LogError {
    /// A file operation failed.
    #[error("cannot {action} {}: {cause}", path.display())]
    Io {
        /// What was attempted.
        action: &'static str,
        /// The file or directory.
        path: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
    /// Another release wrote the log.
    #[error("{} has log format version {version}, but this release reads versions up to {FORMAT_VERSION}", path.display())]
    UnknownVersion {
        /// The segment.
        path: PathBuf,
        /// The version found in it.
        version: u32,
    },
    /// An earlier write failed.
    #[error("the write-ahead log is closed, because an earlier write failed")]
    Closed,
}

/// Returns whether `error` shows that bytes are missing or unreadable. Others, such as a lack of
/// descriptors or of permission, say nothing about the file.
pub(crate) fn is_data_lost(error: &io::Error) -> bool {
    use nix::errno::Errno::{EBADMSG, EIO, EUCLEAN};
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof)
        || [EIO, EBADMSG, EUCLEAN].iter().any(|errno| error.raw_os_error() == Some(*errno as i32))
}

/// Adds the action and the path to an I/O error.
pub(crate) trait IoContext<T> {
    fn with_path(self, action: &'static str, path: &Path) -> Result<T, LogError>;
}

impl<T, E: Into<io::Error>> IoContext<T> for Result<T, E> {
    fn with_path(self, action: &'static str, path: &Path) -> Result<T, LogError> {
        self.map_err(|cause| LogError::Io { action, path: path.to_owned(), cause: cause.into() })
    }
}
