//! The tail copy: a second copy of the newest record, in an area at the end of its segment.
//!
//! It shares the record's sync, and tells a damaged record from a torn one without a second sync. A
//! power loss leaves each sector either old or new, and every sector of the area is valid by itself.
//! So if the record is invalid, its copy shows one of three things:
//!
//! | The copy's sectors | Conclusion |
//! |---|---|
//! | All have the record's sequence | The record is restored from them |
//! | One has an earlier sequence | The sync never ended, so the record was never acknowledged |
//! | One is invalid, and none is earlier | The record may have been acknowledged |
//!
//! | Bytes | Field of a sector, little-endian |
//! |---|---|
//! | 4 | CRC-32 of the file's key, the sector's offset and the rest of the sector |
//! | 8 | The record's sequence |
//! | 4 | The record's offset |
//! | 4 | The record's length, or 0 in a new area |
//! | 492 | The next bytes of the record |

use bytes::{Buf, BufMut};

use crate::PAGE_BYTES;
use crate::record::FileKey;

const SECTOR_BYTES: usize = 512;
const SECTOR_HEADER_BYTES: usize = 20;
const SECTOR_DATA_BYTES: usize = SECTOR_BYTES - SECTOR_HEADER_BYTES;
/// Writing a larger record twice would cost more than syncing the watermark.
const MAX_AREA_BYTES: usize = 32 << 10;

/// Where the tail copy is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopyArea {
    pub key: FileKey,
    pub offset: usize,
    pub byte_count: usize,
}

/// The record that a sector belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordLocation {
    pub sequence: u64,
    pub offset: usize,
    pub byte_count: usize,
}

/// What an area has.
#[derive(Debug, PartialEq, Eq)]
pub enum TailCopy {
    /// All bytes of the record.
    Complete(RecordLocation, Vec<u8>),
    /// The sync of the record `sequence` never ended.
    Torn { sequence: u64 },
    /// The record `sequence` was written, and may have been acknowledged.
    Damaged { sequence: u64 },
    /// No sector is valid.
    Missing,
}

impl CopyArea {
    /// Returns the area of the segment file `key`, which has `segment_bytes`.
    pub fn new(key: FileKey, segment_bytes: usize) -> Self {
        let byte_count = (segment_bytes / 4).min(MAX_AREA_BYTES).next_multiple_of(PAGE_BYTES);
        let offset = segment_bytes.saturating_sub(byte_count) / PAGE_BYTES * PAGE_BYTES;
        Self { key, offset, byte_count }
    }

    /// Returns the length of the longest record that it can store.
    pub fn get_capacity(self) -> usize {
        self.byte_count / SECTOR_BYTES * SECTOR_DATA_BYTES
    }

    /// Sets `buffer` to the whole pages that store `record`, which is at most the capacity. An empty
    /// `record` fills the whole area.
    pub fn encode_copy(self, sequence: u64, offset: usize, record: &[u8], buffer: &mut Vec<u8>) {
        let used_bytes = record.len().div_ceil(SECTOR_DATA_BYTES) * SECTOR_BYTES;
        let used_bytes = if record.is_empty() { self.byte_count } else { used_bytes };
        buffer.clear();
        buffer.resize(used_bytes.next_multiple_of(PAGE_BYTES), 0);
        let mut chunks = record.chunks(SECTOR_DATA_BYTES);
        for (index, sector) in buffer.chunks_mut(SECTOR_BYTES).enumerate() {
            let mut fields = &mut sector[4..];
            fields.put_u64_le(sequence);
            fields.put_u32_le(offset as u32);
            fields.put_u32_le(record.len() as u32);
            fields.put_slice(chunks.next().unwrap_or_default());
            let checksum = self.key.compute_checksum(self.get_sector_offset(index), &sector[4..]);
            sector[..4].copy_from_slice(&checksum.to_le_bytes());
        }
    }

    fn get_sector_offset(self, index: usize) -> usize {
        self.offset + index * SECTOR_BYTES
    }

    /// Returns `None` if the sector `index` is invalid. `contents` begin at the start of the file.
    fn parse_sector(self, contents: &[u8], index: usize) -> Option<(RecordLocation, &[u8])> {
        let offset = self.get_sector_offset(index);
        let mut fields = contents.get(offset..offset + SECTOR_BYTES)?;
        let is_valid = fields.get_u32_le() == self.key.compute_checksum(offset, fields);
        let location = RecordLocation {
            sequence: fields.get_u64_le(),
            offset: fields.get_u32_le() as usize,
            byte_count: fields.get_u32_le() as usize,
        };
        (is_valid && location.byte_count <= self.get_capacity()).then_some((location, fields))
    }

    /// Returns whether the sector that every copy replaces is valid. If it is not, it may be all that
    /// a later copy than that of [`Self::decode_copy`] had.
    pub fn is_first_sector_valid(self, contents: &[u8]) -> bool {
        self.parse_sector(contents, 0).is_some()
    }

    /// Returns the newest copy in `contents`, which begin at the start of the file.
    pub fn decode_copy(self, contents: &[u8]) -> TailCopy {
        let indexes = 0..self.byte_count / SECTOR_BYTES;
        let sectors = Vec::from_iter(indexes.map(|index| self.parse_sector(contents, index)));
        let locations = sectors.iter().flatten().map(|(location, _)| *location);
        let Some(newest) = locations.max_by_key(|location| location.sequence) else {
            return TailCopy::Missing;
        };
        let (sequence, used) =
            (newest.sequence, &sectors[..newest.byte_count.div_ceil(SECTOR_DATA_BYTES)]);
        if used.iter().flatten().any(|(location, _)| location.sequence < sequence) {
            return TailCopy::Torn { sequence };
        }
        let chunks: Option<Vec<_>> = used.iter().map(|sector| Some(sector.as_ref()?.1)).collect();
        chunks.map_or(TailCopy::Damaged { sequence }, |chunks| {
            TailCopy::Complete(newest, chunks.concat()[..newest.byte_count].to_vec())
        })
    }
}
