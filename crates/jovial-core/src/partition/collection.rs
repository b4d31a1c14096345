use std::time::Duration;

use bytes::Bytes;
use jovial_types::{
    CollectionId, CollectionKind, Error, ErrorKind, GroupId, LeaseId, Result, Timestamp,
};
use serde::{Deserialize, Serialize};

/// The replicated state of one collection, apart from its data and its holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Collection {
    pub kind: CollectionKind,
    pub retention: Duration,
    /// The closed timestamp at the drop. A dropped table's upper stays just above it.
    pub dropped_at: Option<Timestamp>,
    /// Never decreases, and never passes a hold.
    pub since: Timestamp,
    /// Unused for a table, whose upper follows the closed timestamp.
    pub source_upper: Timestamp,
    /// At or above the timestamp of every update, and the end of every gap.
    pub last_write: Timestamp,
    /// Whether the storage engine has yet to be told of a since at or above `last_write`.
    pub has_unconsolidated_updates: bool,
    /// The generation of the write handle, and the lease that opened it.
    pub writer: Option<(u64, LeaseId)>,
    /// The ranges `start..end` that the writer could not compute, in increasing order.
    pub gaps: Vec<(Timestamp, Timestamp)>,
    pub metadata_version: u64,
    pub metadata: Bytes,
    /// While set, `since` stays where it is, so that the destination can copy the history.
    pub export: Option<Export>,
}

/// A move of a collection to `destination`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Export {
    pub move_id: u32,
    pub destination: GroupId,
}

impl Collection {
    pub fn new(kind: CollectionKind, retention: Duration, closed: Timestamp) -> Self {
        Self {
            kind,
            retention,
            dropped_at: None,
            since: match kind {
                CollectionKind::Table => closed - retention,
                CollectionKind::Source => Timestamp::MIN,
            },
            source_upper: Timestamp::MIN,
            last_write: Timestamp::MIN,
            has_unconsolidated_updates: false,
            writer: None,
            gaps: Vec::new(),
            metadata_version: 0,
            metadata: Bytes::new(),
            export: None,
        }
    }

    pub fn is_dropped(&self) -> bool {
        self.dropped_at.is_some()
    }

    pub fn generation(&self) -> u64 {
        self.writer.map_or(0, |(generation, _)| generation)
    }

    /// Returns `compacted` unless the contents at every time in `first..=last` are known.
    pub fn check_history(&self, id: CollectionId, first: Timestamp, last: Timestamp) -> Result<()> {
        let message = if first < self.since {
            format!("collection {id} is compacted: timestamp={first}, since={}", self.since)
        } else if let Some((start, end)) =
            self.gaps.iter().find(|(start, end)| *start <= last && first < *end)
        {
            format!(
                "collection {id} was not computed at these times: gap_start={start}, gap_end={end}"
            )
        } else {
            return Ok(());
        };
        Err(Error::new(ErrorKind::Compacted, message))
    }
}
