use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// How a collection is written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CollectionKind {
    /// Written by transactions.
    Table,
    /// Written through one write handle.
    Source,
}

/// The keys in `start..end`, in byte order. The default range has every key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyRange {
    /// The lowest key in the range.
    pub start: Bytes,
    /// The lowest key above the range, or `None` for no bound.
    pub end: Option<Bytes>,
}

impl KeyRange {
    /// Returns the range of every key.
    pub fn all() -> Self {
        Self::default()
    }

    /// Returns the range `start..end`.
    pub fn new(start: impl Into<Bytes>, end: impl Into<Bytes>) -> Self {
        Self { start: start.into(), end: Some(end.into()) }
    }

    /// Returns the range that has only `key`.
    pub fn single(key: impl Into<Bytes>) -> Self {
        let start = key.into();
        let end = [&start[..], &[0]].concat();
        Self::new(start, end)
    }

    /// Returns whether `key` is in the range.
    pub fn contains(&self, key: &[u8]) -> bool {
        *key >= *self.start && self.end.as_deref().is_none_or(|end| key < end)
    }

    /// Returns whether each range starts below the end of the other.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.end.as_ref().is_none_or(|end| other.start < *end)
            && other.end.as_ref().is_none_or(|end| self.start < *end)
    }
}
