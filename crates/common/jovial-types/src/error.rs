use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The result of a call to the store.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// What the caller should do about an error. Only `Indeterminate` may have changed anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorKind {
    /// The request is malformed or over a limit. Correct it.
    Invalid,
    /// The named object does not exist.
    NotFound,
    /// An object with that name exists.
    AlreadyExists,
    /// The timestamp is no longer readable. Use a later one.
    Compacted,
    /// A precondition does not hold. Read again and retry.
    Conflict,
    /// The lease, epoch or write handle is superseded. Stop using it.
    Fenced,
    /// The credential does not permit the request.
    Denied,
    /// The store or a quota is at capacity. Retry after [`Error::retry_after`].
    Overloaded,
    /// The deadline passed and nothing happened. Retry.
    Unavailable,
    /// The request may have taken effect, and may still do so.
    Indeterminate,
}

impl ErrorKind {
    /// Returns the name that the command line and the HTTP API print.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Invalid => "invalid",
            Self::NotFound => "not_found",
            Self::AlreadyExists => "already_exists",
            Self::Compacted => "compacted",
            Self::Conflict => "conflict",
            Self::Fenced => "fenced",
            Self::Denied => "denied",
            Self::Overloaded => "overloaded",
            Self::Unavailable => "unavailable",
            Self::Indeterminate => "indeterminate",
        }
    }
}

impl fmt::Display for ErrorKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

/// A failed call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{kind}: {message}")]
pub struct Error {
    /// What the caller should do.
    pub kind: ErrorKind,
    /// The cause, with the values involved.
    pub message: String,
    /// How long to wait before a retry, if the store knows.
    pub retry_after: Option<Duration>,
}

impl Error {
    /// Returns an error with no `retry_after`.
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Self {
        Self { kind, message: message.into(), retry_after: None }
    }

    /// Returns how long to sleep before a retry: `retry_after`, but at most 5 s, since a change of
    /// the quota may end the overload earlier. Compare `retry_after` itself with a deadline.
    pub fn get_retry_delay(&self) -> Option<Duration> {
        const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
        self.retry_after.map(|retry_after| retry_after.min(MAX_RETRY_DELAY))
    }

    /// Returns an error of kind [`ErrorKind::Invalid`].
    pub fn invalid(message: impl Into<String>) -> Self {
        Self::new(ErrorKind::Invalid, message)
    }

    /// Returns an error of kind [`ErrorKind::Overloaded`].
    pub fn overloaded(message: impl Into<String>, retry_after: Duration) -> Self {
        Self { retry_after: Some(retry_after), ..Self::new(ErrorKind::Overloaded, message) }
    }
}
