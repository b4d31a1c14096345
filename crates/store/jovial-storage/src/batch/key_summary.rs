//! The keys of one block in key order, in about a tenth of its size.
//!
//! A short read opens a cursor in every file, and most have no key in its range. The summary shows that
//! without the block. Otherwise it gives the offset of the first row, to which a cursor would have to
//! decode row after row, each a miss of the CPU's cache.
//!
//! | Bytes | Field, little-endian |
//! |---|---|
//! | 4 | The length of the prefix that all keys share |
//! | That length | The prefix |
//! | 12 for each distinct *abbreviation* | The next 8 bytes of a key, and the offset of its first row |

use bytes::{Buf, BufMut, Bytes};

use crate::update::{UpdateSpan, get_prefix};

const ENTRY_BYTES: usize = 12;

/// Where a key range is in a block.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum RangeLocation {
    /// All rows before this offset are below the range.
    From(usize),
    /// No row is in the range, and one is above it.
    Absent,
    /// All rows are below the range.
    Later,
}

/// Never decreases with `key`.
fn abbreviate_key(key: &[u8], shared_prefix: &[u8]) -> u64 {
    match key.strip_prefix(shared_prefix) {
        Some(rest) => u64::from_be_bytes(get_prefix(rest)),
        None if key < shared_prefix => u64::MIN,
        None => u64::MAX,
    }
}

/// Returns `None` if `block` is empty or malformed.
pub(crate) fn summarize_block(block: &[u8]) -> Option<Bytes> {
    let (mut rows, mut offset) = (Vec::with_capacity(64), 0);
    while offset < block.len() {
        let span = UpdateSpan::decode_update(block, offset)?;
        rows.push((span.resolve(block).key, offset as u32));
        offset = span.end;
    }
    let (first, last) = (rows.first()?.0, rows.last()?.0);
    let shared_prefix = &first[..first.iter().zip(last).take_while(|(a, b)| a == b).count()];
    rows.dedup_by_key(|(key, _)| abbreviate_key(key, shared_prefix));
    let mut summary = Vec::with_capacity(4 + shared_prefix.len() + rows.len() * ENTRY_BYTES);
    summary.put_u32_le(shared_prefix.len() as u32);
    summary.put_slice(shared_prefix);
    for (key, offset) in rows {
        summary.put_u64_le(abbreviate_key(key, shared_prefix));
        summary.put_u32_le(offset);
    }
    Some(summary.into())
}

/// Locates `start..end` with a result of [`summarize_block`].
pub(crate) fn locate_range(mut summary: &[u8], start: &[u8], end: &[u8]) -> RangeLocation {
    let prefix_bytes = summary.get_u32_le() as usize;
    let (shared_prefix, entries) = summary.split_at(prefix_bytes);
    let [start, end] = [start, end].map(|key| abbreviate_key(key, shared_prefix));
    let decode_entry = |mut entry: &[u8]| (entry.get_u64_le(), entry.get_u32_le());
    match entries.chunks_exact(ENTRY_BYTES).map(decode_entry).find(|(key, _)| *key >= start) {
        Some((key, offset)) if key <= end => RangeLocation::From(offset as usize),
        Some(_) => RangeLocation::Absent,
        None => RangeLocation::Later,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::update::Update;

    #[test]
    fn skip_only_rows_outside_the_range() {
        let keys = ["row/b", "row/d", "row/d", "row/f1234567a", "row/f1234567c", "row/h"];
        let (mut block, mut offsets) = (Vec::new(), Vec::new());
        for key in keys {
            offsets.push(block.len());
            Update { key: key.as_bytes(), ..Update::default() }.encode(&mut block);
        }
        let summary = summarize_block(&block).unwrap();
        for (start, end, expected) in [
            ("a", "row", RangeLocation::Absent),
            ("a", "z", RangeLocation::From(0)),
            ("row/c", "row/cc", RangeLocation::Absent),
            ("row/c", "row/e", RangeLocation::From(offsets[1])),
            ("row/f1234567b", "row/f1234567d", RangeLocation::From(offsets[3])),
            ("row/h", "s", RangeLocation::From(offsets[5])),
            ("row/i", "s", RangeLocation::Later),
            ("s", "t", RangeLocation::Later),
        ] {
            let location = locate_range(&summary, start.as_bytes(), end.as_bytes());
            assert_eq!(location, expected, "start={start}, end={end}");
        }
        assert_eq!(summarize_block(&block[..block.len() - 1]), None);
    }
}
