//! The storage engine for collection data and checkpoints.
//!
//! # Guarantees
//!
//! - Commands of one group take effect in order, and never wait for the disk.
//! - After a crash, a group has its latest durable checkpoint and exactly the preceding commands.
//! - A read returns the data as it was when the read was pinned, or fails.
//! - Damaged or misplaced bytes are never served, compacted or installed on a peer.
//! - Sums of diffs are exact. One beyond 64 bits is stored as several equal updates.
//!
//! # Structure
//!
//! Writes go to a group's *memtable*, unsorted. A checkpoint freezes the memtable, and a *flush*
//! writes it to an immutable *batch file*, which has sorted *runs* for many collections. The group's
//! *manifest* lists its batch files and holds the checkpoint. Updates commute, so the files have no
//! order and *compaction* may merge any of them.
//!
//! ```
//! use jovial_core::storage::StorageCommand;
//! use jovial_proto::read::{Query, ReadTarget};
//! use jovial_storage::{Engine, Options};
//! use jovial_types::{CollectionId, GroupId, Row, Rows, Timestamp};
//!
//! let directory = tempfile::tempdir()?;
//! let (engine, _checkpoints) = Engine::open(directory.path(), Options::default(), |_event| {})?;
//! let (group, collection, timestamp) = (GroupId(2), CollectionId(1), Timestamp(10));
//! let rows = Rows::from_iter([Row { key: b"key", value: b"value", diff: 1 }]);
//! engine.execute(group, StorageCommand::Write { collection, timestamp, rows: rows.clone() });
//!
//! let targets = vec![ReadTarget { collection, ..ReadTarget::default() }];
//! let page = engine.pin_read(group, timestamp, Query { targets, ..Query::default() }).read_page()?;
//! assert_eq!(page.chunks[0].rows, rows);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod archive;
mod background;
mod ballast;
mod batch;
mod compaction;
mod consolidation;
mod cursor;
mod edits;
mod engine;
mod erasure;
mod error;
mod file_store;
mod file_system;
mod flush;
mod frame;
mod group;
mod holes;
mod indexing;
mod key_code;
mod live_size;
mod maintenance;
mod manifest;
mod memtable;
mod merge;
mod options;
mod policy;
mod prefetch;
mod read;
mod reconstruction;
mod recovery;
mod salvage;
mod scrub;
mod segment;
mod snapshot;
mod source;
#[cfg(any(test, fuzzing))]
#[cfg_attr(fuzzing, allow(dead_code))]
mod tests;
mod unlisted;
mod update;
mod version;

pub use engine::{Engine, Statistics, WritePressure};
pub use erasure::Erasure;
pub use error::StorageError;
pub use live_size::ScanPriority;
pub use options::Options;
pub use read::PinnedRead;
pub use snapshot::{SnapshotChunk, SnapshotOffer, SnapshotProgress, SnapshotSink, SnapshotSource};
#[cfg(fuzzing)]
pub use tests::fuzzing;
