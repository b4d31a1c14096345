//! Updates, their two sort orders and their encoding.

use std::cmp::Ordering;
use std::ops::Range;

use jovial_types::Timestamp;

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

    #[inline]
    pub fn compare_row(&self, other: &Update<'_>) -> Ordering {
        compare_bytes(self.key, other.key).then_with(|| compare_bytes(self.value, other.value))
    }

    /// Appends the timestamp and the row to `block`, in `postcard` encoding.
    #[inline]
    pub fn encode(&self, block: &mut Vec<u8>) {
        encode_varint(block, self.timestamp.0);
        for bytes in [self.key, self.value] {
            encode_varint(block, bytes.len() as u64);
            block.extend_from_slice(bytes);
        }
        encode_varint(block, ((self.diff << 1) ^ (self.diff >> 63)).cast_unsigned());
    }
}

/// Returns the fewest diffs that add up to `sum`: one, or several beyond 64 bits.
#[inline]
pub(crate) fn split_sum(sum: i128) -> impl Iterator<Item = i64> {
    let mut remaining = Some(sum);
    std::iter::from_fn(move || {
        let sum = remaining?;
        let diff = sum.clamp(i64::MIN.into(), i64::MAX.into());
        remaining = (sum != diff).then_some(sum - diff);
        Some(diff as i64)
    })
}

/// Returns the first `N` bytes, padded with zeros. Prefixes are ordered like their bytes, with ties.
pub(crate) fn get_prefix<const N: usize>(bytes: &[u8]) -> [u8; N] {
    bytes.first_chunk().copied().unwrap_or_else(|| {
        let mut prefix = [0; N];
        prefix[..bytes.len()].copy_from_slice(bytes);
        prefix
    })
}

/// Returns `get_prefix` of 8 bytes as a big-endian integer, without a call of `memcpy`.
#[inline]
pub(crate) fn load_prefix(bytes: &[u8]) -> u64 {
    if let Some(prefix) = bytes.first_chunk() {
        return u64::from_be_bytes(*prefix);
    }
    if let (Some(first), Some(last)) = (bytes.first_chunk(), bytes.last_chunk()) {
        let [first, last] = [first, last].map(|chunk| u64::from(u32::from_be_bytes(*chunk)));
        return first << 32 | last << (64 - 8 * bytes.len());
    }
    bytes
        .iter()
        .zip([56, 48, 40])
        .fold(0, |prefix, (byte, shift)| prefix | u64::from(*byte) << shift)
}

/// Like `cmp`, but needs no call for most short strings. With AVX-512, `memcmp` also takes hundreds
/// of cycles for an empty slice, whose address is not mapped.
#[inline]
pub(crate) fn compare_bytes(left: &[u8], right: &[u8]) -> Ordering {
    load_prefix(left).cmp(&load_prefix(right)).then_with(|| {
        if left.len().min(right.len()) <= 8 {
            left.len().cmp(&right.len())
        } else {
            left.cmp(right)
        }
    })
}

/// Integers that order most updates without a look at their bytes. If the abbreviations of two
/// updates differ, they are in the order of the updates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Abbreviation {
    /// The timestamp in time order, and 0 in key order.
    pub time: u64,
    /// 15 bytes of the key, its length up to 16 and, if that is the whole key, 8 bytes of the value.
    pub row: (u128, u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Order {
    /// By (key, value, timestamp).
    Key,
    /// By (timestamp, key, value).
    Time,
}

impl Order {
    #[inline(always)]
    pub fn abbreviate(self, update: &Update<'_>) -> Abbreviation {
        let key_length = update.key.len().min(16) as u64;
        let key_suffix = load_prefix(update.key.get(8..).unwrap_or_default());
        let value = if key_length < 16 { load_prefix(update.value) } else { 0 };
        Abbreviation {
            time: if self == Self::Time { update.timestamp.0 } else { 0 },
            row: (
                u128::from(load_prefix(update.key)) << 64
                    | u128::from(key_suffix & !0xff | key_length),
                value,
            ),
        }
    }

    pub fn compare(self, left: &Update<'_>, right: &Update<'_>) -> Ordering {
        let compare_rows = || left.compare_row(right);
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
    #[inline(always)]
    pub fn decode_update(block: &[u8], mut offset: usize) -> Option<Self> {
        let timestamp = Timestamp(decode_varint(block, &mut offset)?);
        Self::decode_row(block, offset, timestamp)
    }

    /// Decodes the row at `offset`. Through `serde`, this took a third of a scan's time.
    #[inline(always)]
    pub fn decode_row(buffer: &[u8], mut offset: usize, timestamp: Timestamp) -> Option<Self> {
        let key = locate_bytes(buffer, &mut offset)?;
        let value = locate_bytes(buffer, &mut offset)?;
        let zigzag = decode_varint(buffer, &mut offset)?;
        let diff = (zigzag >> 1).cast_signed() ^ -(zigzag & 1).cast_signed();
        Some(Self { key, value, timestamp, diff, end: offset })
    }

    #[inline]
    pub fn resolve<'a>(&self, buffer: &'a [u8]) -> Update<'a> {
        let (key, value) = (&buffer[self.key.clone()], &buffer[self.value.clone()]);
        Update { key, value, timestamp: self.timestamp, diff: self.diff }
    }
}

#[inline]
fn encode_varint(buffer: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        buffer.push(value as u8 | 0x80);
        value >>= 7;
    }
    buffer.push(value as u8);
}

/// Decodes a `postcard` integer, and moves `offset` past it.
#[inline]
fn decode_varint(buffer: &[u8], offset: &mut usize) -> Option<u64> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *buffer.get(*offset)?;
        *offset += 1;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

/// Returns the range of a length-prefixed byte string, and moves `offset` past it.
#[inline]
fn locate_bytes(buffer: &[u8], offset: &mut usize) -> Option<Range<usize>> {
    let length = usize::try_from(decode_varint(buffer, offset)?).ok()?;
    let end = offset.checked_add(length).filter(|end| *end <= buffer.len())?;
    Some(std::mem::replace(offset, end)..end)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn load_prefix_of_any_length() {
        let bytes = [255, 1, 254, 2, 253, 3, 252, 4, 251];
        for bytes in (0..=bytes.len()).map(|length| &bytes[..length]) {
            assert_eq!(load_prefix(bytes), u64::from_be_bytes(get_prefix(bytes)), "{bytes:?}");
        }
    }

    #[test]
    fn compare_bytes_like_slices() {
        let patterns =
            [[0; 10], [0, 0, 0, 0, 0, 0, 0, 1, 0, 0], [0, 0, 0, 0, 0, 0, 0, 0, 0, 1], [9; 10]];
        let strings = patterns.iter().flat_map(|it| (0..=10).map(|length| &it[..length]));
        for left in strings.clone() {
            assert!(strings.clone().all(|right| compare_bytes(left, right) == left.cmp(right)));
        }
    }

    #[test]
    fn decode_complete_postcard_encoding_only() {
        let cases = [
            (0, 0, 0),
            (127, 128, -1),
            (128, 1 << 56, 64),
            (20_000, u64::MAX, i64::MIN),
            (1, 1, i64::MAX),
        ];
        for (value_bytes, time, diff) in cases {
            let (value, mut block) = (vec![0x87; value_bytes], Vec::new());
            Update { key: b"key", value: &value, timestamp: Timestamp(time), diff }
                .encode(&mut block);
            let row = jovial_types::Row { key: b"key", value: &value, diff };
            assert_eq!(block, postcard::to_stdvec(&(Timestamp(time), row)).unwrap());
            let span = UpdateSpan::decode_update(&block, 0).unwrap();
            let update = span.resolve(&block);
            assert_eq!(
                (update.key, update.value, update.timestamp.0, update.diff, span.end),
                (&b"key"[..], &value[..], time, diff, block.len())
            );
            assert!(
                (0..block.len()).all(|end| UpdateSpan::decode_update(&block[..end], 0).is_none())
            );
        }
    }
}
