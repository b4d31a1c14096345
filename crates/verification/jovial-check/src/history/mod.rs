//! The history format: one file per process, of timed events.
//!
//! A file is [`MAGIC`], the [`FORMAT_VERSION`] as 4 little-endian bytes, a [`Header`], and then
//! records. The header and each record are a varint length and a `postcard` value.
//!
//! Rules for a recorder:
//! 1. Call [`Recorder::record_call`] before sending a request, and [`Recorder::record_reply`] after
//!    its result arrives. A call without a reply is indeterminate.
//! 2. Record every commit, append and hold change. Collections start empty.
//! 3. Reads and [`Observation`]s may be left out: any subset gives a sound check.
//!    The updates of a listen, summed, and the rows of a view that copies its inputs, are recorded
//!    as reads.
//! 4. Encode keys so that their byte order is the order of their `u64` key numbers.
//!
//! ```
//! use jovial_check::history::{Call, Header, Recorder, Reply, Row, Write};
//!
//! let directory = tempfile::tempdir()?;
//! let recorder = Recorder::create(directory.path().join("s1.history"), Header::new("s1"))?;
//! let writes = vec![Write { collection: 7, rows: vec![Row::new(42, b"value", 1)] }];
//! let call_id = recorder.record_call(Call::Commit { lease: 1, writes, preconditions: vec![] })?;
//! recorder.record_reply(call_id, Reply::Committed { timestamp: 1000 })?;
//! # Ok::<(), std::io::Error>(())
//! ```

mod event;
mod reader;
mod recorder;
mod rows;
mod times;

pub use event::{Call, CallId, Event, Failure, Header, Observation, Reply, TableGroupUpper};
pub use reader::{HistoryError, Reader, Record};
pub use recorder::{Recorder, get_monotonic_micros};
pub use rows::{KeyRange, Precondition, Row, Slice, SliceBuilder, Write};
pub use times::CollectionTimes;

/// The first bytes of a history file.
pub const MAGIC: &[u8; 8] = b"JOVIALHI";
/// The version of the format. A reader refuses any other.
pub const FORMAT_VERSION: u32 = 1;
/// The extension of the files that are checked when a directory is given.
pub const FILE_EXTENSION: &str = "history";
