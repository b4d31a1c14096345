//! Continuous backup, from which any covered timestamp can be restored.
//!
//! About once a second the backup writes a segment of [`crate::capture`]. Now and then it also writes a
//! *base* with all contents, beside the segments, so that a restore does not replay the whole history.
//! A manifest is created only if its index is free, so of two writers one fails. See `format` for the
//! objects.

mod format;
mod location;
mod parts;
mod position;
mod replay;
mod runner;
mod selection;
mod writer;

pub use self::location::BackupLocation;
pub use self::replay::{ContinuousBackup, Coverage};
pub use self::runner::{ContinuousOptions, Progress, run_continuous_backup};
pub use self::selection::Scope;
