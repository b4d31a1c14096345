//! Updates, their two sort orders and their encoding.

use std::cmp::Ordering;
use std::ops::Range;

use jovial_types::{Row, Timestamp};

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Update<'a> {
    pub key: &'a [u8],
    pub value: &'a [u8],
    pub timestamp: Timestamp,
    pub diff: i64,
}

impl Update<'_> {
    /// Returns about the encoded size.
    pub fn byte_count(&self) -> usize {
        self.key.len() + self.value.len() + 4
    }

    pub fn has_same_row(&self, other: &Update<'_>) -> bool {
        self.key == other.key && self.value == other.value
    }

    /// Appends the timestamp and the row to `block`, in `postcard` encoding.
    pub fn encode(&self, block: &mut Vec<u8>) {
        let Self { key, value, timestamp, diff } = *self;
        postcard::to_io(&(timestamp, Row { key, value, diff }), block)
            .expect("a Vec accepts every write");
    }
}

/// Returns the first `N` bytes, padded with zeros. Prefixes are ordered like their bytes, with ties.
pub(crate) fn get_prefix<const N: usize>(bytes: &[u8]) -> [u8; N] {
    bytes.first_chunk().copied().unwrap_or_else(|| {
        let mut prefix = [0; N];
        prefix[..bytes.len()].copy_from_slice(bytes);
        prefix
    })
}

/// Integers that order most updates without a look at their bytes. If the abbreviations of two
/// updates differ, they are in the order of the updates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Abbreviation {
    /// The timestamp in time order, and 0 in key order.
    pub time: u64,
    /// 15 bytes of the key, its length up to 16 and, if that is the whole key, 8 bytes of the value.
    row: [u64; 3],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Order {
    /// By (key, value, timestamp).
    Key,
    /// By (timestamp, key, value).
    Time,
}

impl Order {
    pub fn abbreviate(self, update: &Update<'_>) -> Abbreviation {
        let key = u128::from_be_bytes(get_prefix(update.key));
        let key_length = update.key.len().min(16) as u64;
        let value = if key_length < 16 { u64::from_be_bytes(get_prefix(update.value)) } else { 0 };
        Abbreviation {
            time: if self == Self::Time { update.timestamp.0 } else { 0 },
            row: [(key >> 64) as u64, (key as u64 & !0xff) | key_length, value],
        }
    }

    pub fn compare(self, left: &Update<'_>, right: &Update<'_>) -> Ordering {
        let compare_rows = || left.key.cmp(right.key).then_with(|| left.value.cmp(right.value));
        match self {
            Self::Key => compare_rows().then(left.timestamp.cmp(&right.timestamp)),
            Self::Time => left.timestamp.cmp(&right.timestamp).then_with(compare_rows),
        }
    }
}

/// An arrangement of a set of updates, each of which suits one kind of read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum View {
    /// Every update, in key order.
    Key,
    /// Every update, in time order.
    Time,
    /// Updates in key order with the same sum for each row. Their timestamps are meaningless.
    Net,
}

impl View {
    pub fn order(self) -> Order {
        if self == Self::Time { Order::Time } else { Order::Key }
    }
}

/// The lowest and the highest timestamp of a set of updates.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub(crate) struct TimeBounds {
    pub min: Timestamp,
    pub max: Timestamp,
}

impl Default for TimeBounds {
    /// Returns the bounds of the empty set.
    fn default() -> Self {
        Self { min: Timestamp::MAX, max: Timestamp::MIN }
    }
}

impl TimeBounds {
    pub const ALL: Self = Self { min: Timestamp::MIN, max: Timestamp::MAX };

    pub fn include(&mut self, timestamp: Timestamp) {
        (self.min, self.max) = (self.min.min(timestamp), self.max.max(timestamp));
    }

    pub fn contains(self, timestamp: Timestamp) -> bool {
        (self.min..=self.max).contains(&timestamp)
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.min.max(other.min) <= self.max.min(other.max)
    }

    /// Returns whether there is one timestamp, in which case the two orders are the same.
    pub fn is_single(self) -> bool {
        self.min == self.max
    }
}

/// An update whose key and value are ranges of a buffer, so that it can be stored beside the buffer.
#[derive(Clone, Debug, Default)]
pub(crate) struct UpdateSpan {
    key: Range<usize>,
    value: Range<usize>,
    pub timestamp: Timestamp,
    pub diff: i64,
    /// The offset of the next update.
    pub end: usize,
}

impl UpdateSpan {
    /// Decodes what [`Update::encode`] wrote at `offset`.
    pub fn decode_update(block: &[u8], offset: usize) -> Option<Self> {
        let (timestamp, rest) = postcard::take_from_bytes(&block[offset..]).ok()?;
        Self::decode_row(block, block.len() - rest.len(), timestamp)
    }

    /// Decodes the row at `offset`.
    pub fn decode_row(buffer: &[u8], offset: usize, timestamp: Timestamp) -> Option<Self> {
        let (row, rest) = postcard::take_from_bytes::<Row<'_>>(&buffer[offset..]).ok()?;
        let locate_slice = |slice: &[u8]| {
            let start = slice.as_ptr().addr() - buffer.as_ptr().addr();
            start..start + slice.len()
        };
        let (key, value) = (locate_slice(row.key), locate_slice(row.value));
        Some(Self { key, value, timestamp, diff: row.diff, end: buffer.len() - rest.len() })
    }

    pub fn resolve<'a>(&self, buffer: &'a [u8]) -> Update<'a> {
        let (key, value) = (&buffer[self.key.clone()], &buffer[self.value.clone()]);
        Update { key, value, timestamp: self.timestamp, diff: self.diff }
    }
}
