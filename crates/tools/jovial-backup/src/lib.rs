//! Backup, restore, bulk import and export, on the public client library.
//!
//! - A [`Backup`] has the contents of every collection at one timestamp, and the catalog.
//! - [`run_continuous_backup`] keeps adding updates, and a [`ContinuousBackup`] gives any timestamp as a `Backup`.
//! - [`restore_backup`] checks the files before it changes anything, and the store afterwards.
//! - [`import_file`] adds each row of a file exactly once, however often it is interrupted.
//! - [`export_collection`] writes one timestamp, and continues after an interruption.
//!
//! A failure of the store has a [`jovial_client::Error`] in its chain of causes.

#![warn(missing_docs)]

mod archive;
mod backup;
mod capture;
mod checksum;
mod comparison;
mod continuous;
mod cut;
mod export;
mod files;
mod idempotency;
mod import;
mod load;
mod names;
mod publication;
mod restore;
mod restore_progress;
mod restore_records;
mod row_file;
mod saved_keys;
mod skipped_rows;
mod sorter;
mod tenant_identity;
mod text;

pub use archive::{Backup, BackupSummary, SavedCollection};
pub use backup::create_backup;
pub use capture::Uncovered;
pub use checksum::{Checksum, Contents, compute_collection_checksum};
pub use continuous::{
    BackupLocation, ContinuousBackup, ContinuousOptions, Coverage, Progress, Scope,
    run_continuous_backup,
};
pub use export::{ExportSummary, export_collection};
pub use import::{ImportSummary, import_file};
/// The library of [`BackupLocation::new`].
pub use object_store;
pub use restore::{CLOCK_MARGIN, compute_floors, create_floors, restore_backup};
pub use row_file::compute_file_checksum;
pub use text::TextReader;
