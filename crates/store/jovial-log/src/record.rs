//! The format of a record: the unit of atomicity and of one sync.
//!
//! | Bytes | Field, little-endian |
//! |---|---|
//! | 4 | CRC-32 of the file's key, the record's offset and the rest of the header |
//! | 4 | Format version |
//! | 8 | Payload length |
//! | 8 | Sequence: one more than the previous record's |
//! | 8 | The first sequence of the oldest segment that is still needed |
//! | 8 | The log's identity in the sync marker |
//! | 8 | The sum of all groups' digests after this record |
//! | 4 | CRC-32 of the payload |
//! | | Payload: operations in postcard encoding |
//!
//! A header is valid only at its own offset in its own file. So records can be found after damage,
//! and neither a misdirected write nor a row that imitates a record passes for one.

use std::borrow::Cow;

use bytes::{Buf, BufMut};
use jovial_core::replica::{Entry, GroupLog, GroupWrite, Position};
use jovial_types::GroupId;
use serde::{Deserialize, Serialize};

use crate::digest::hash_words;

pub const FORMAT_VERSION: u32 = 2;
pub const HEADER_BYTES: usize = 52;
/// Records start at multiples of this, which speeds up the search for one after damage.
pub const ALIGNMENT_BYTES: usize = 8;
/// The highest valid sequence or entry index, which leaves room for arithmetic.
pub const MAX_COUNTER: u64 = u64::MAX / 2;

#[derive(Serialize, Deserialize)]
pub enum Operation<'a> {
    /// The log's identity, in version 1 only.
    Identity(u64),
    Write(Cow<'a, GroupWrite>),
    /// A copy of entries, which lets an older segment be reused. It replaces no later entry.
    Relocate(GroupId, Cow<'a, [Entry]>),
    /// The digest of the group after the preceding `Write`.
    Digest(GroupId, u64),
    /// The last entry of the group after the preceding `Write`. Releases up to 0.4.0 omit it.
    LastEntry(GroupId, Position),
}

impl Operation<'_> {
    /// Returns whether its entries are consecutive, and all its indexes are in range.
    fn is_valid(&self) -> bool {
        let (entries, truncated_index) = match self {
            Self::Identity(_) | Self::Digest(..) => return true,
            Self::LastEntry(_, last) => return last.term.max(last.index) <= MAX_COUNTER,
            Self::Write(write) => (&write.entries[..], write.state.truncated.index),
            Self::Relocate(_, entries) => (&entries[..], 0),
        };
        truncated_index <= MAX_COUNTER
            && entries.iter().all(|entry| (1..=MAX_COUNTER).contains(&entry.index))
            && entries.windows(2).all(|pair| pair[0].index + 1 == pair[1].index)
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Header {
    pub sequence: u64,
    pub first_live_sequence: u64,
    pub identity: u64,
    pub digest: u64,
}

impl Header {
    pub fn is_valid(&self) -> bool {
        (1..=self.sequence).contains(&self.first_live_sequence) && self.sequence <= MAX_COUNTER
    }
}

/// Identifies a file among those of all nodes of all clusters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileKey(pub u64);

impl FileKey {
    pub fn new(cluster_id: u64, node: u64, file_name: &[u8]) -> Self {
        let name = file_name.iter().map(|byte| u64::from(*byte));
        Self(hash_words([cluster_id, node].into_iter().chain(name)))
    }

    /// Returns the checksum of `bytes` that belong at `offset` of this file.
    pub fn compute_checksum(self, offset: usize, bytes: &[u8]) -> u32 {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&self.0.to_le_bytes());
        hasher.update(&(offset as u64).to_le_bytes());
        hasher.update(bytes);
        hasher.finalize()
    }
}

/// A reusable buffer for one record.
#[derive(Default)]
pub struct RecordBuilder {
    buffer: Vec<u8>,
}

impl RecordBuilder {
    /// The capacity that is kept between records.
    const RETAINED_BYTES: usize = 4 << 20;

    pub fn start(&mut self) {
        self.buffer.clear();
        self.buffer.shrink_to(Self::RETAINED_BYTES);
        self.buffer.resize(HEADER_BYTES, 0);
    }

    pub fn len(&self) -> usize {
        self.buffer.len()
    }

    pub fn push(&mut self, operation: &Operation) {
        postcard::to_io(operation, &mut self.buffer).expect("an operation is serializable");
    }

    /// Adds `write`, which results in `log`. Returns the digest of `log`.
    pub fn push_write(&mut self, write: &GroupWrite, log: &GroupLog) -> u64 {
        let digest = crate::digest::compute_digest(write.group, log);
        self.push(&Operation::Write(Cow::Borrowed(write)));
        self.push(&Operation::Digest(write.group, digest));
        let last = log.entries.last().map_or(log.state.truncated, Entry::position);
        self.push(&Operation::LastEntry(write.group, last));
        digest
    }

    /// Completes the record, and returns it followed by zeros up to `padded_bytes`.
    pub fn finish(
        &mut self,
        header: Header,
        key: FileKey,
        offset: usize,
        padded_bytes: usize,
    ) -> &[u8] {
        let (head, payload) = self.buffer.split_at_mut(HEADER_BYTES);
        let Header { sequence, first_live_sequence, identity, digest } = header;
        let mut fields = &mut head[4..];
        fields.put_u32_le(FORMAT_VERSION);
        for field in [payload.len() as u64, sequence, first_live_sequence, identity, digest] {
            fields.put_u64_le(field);
        }
        fields.put_u32_le(crc32fast::hash(payload));
        let checksum = key.compute_checksum(offset, &head[4..]);
        head[..4].copy_from_slice(&checksum.to_le_bytes());
        self.buffer.resize(padded_bytes, 0);
        &self.buffer
    }
}

/// A header whose checksum is right.
pub struct CheckedHeader {
    pub version: u32,
    pub header: Header,
    payload_bytes: u64,
    pub payload_checksum: u32,
}

impl CheckedHeader {
    /// Parses the header at `offset` of `contents`, which begin at the start of the file.
    pub fn parse(contents: &[u8], offset: usize, key: FileKey) -> Option<Self> {
        Self::parse_bytes(contents.get(offset..offset + HEADER_BYTES)?, offset, key)
    }

    /// Returns the payload of this header, which is at `offset`, unless `contents` ends before it.
    pub fn get_payload<'a>(&self, contents: &'a [u8], offset: usize) -> Option<&'a [u8]> {
        contents[offset + HEADER_BYTES..].get(..usize::try_from(self.payload_bytes).ok()?)
    }

    /// Parses `HEADER_BYTES` that belong at `offset`.
    pub fn parse_bytes(mut fields: &[u8], offset: usize, key: FileKey) -> Option<Self> {
        let checksum = fields.get_u32_le();
        (checksum == key.compute_checksum(offset, fields)).then(|| Self {
            version: fields.get_u32_le(),
            payload_bytes: fields.get_u64_le(),
            header: Header {
                sequence: fields.get_u64_le(),
                first_live_sequence: fields.get_u64_le(),
                identity: fields.get_u64_le(),
                digest: fields.get_u64_le(),
            },
            payload_checksum: fields.get_u32_le(),
        })
    }
}

/// A record whose checksums are right.
pub struct Record<'a> {
    pub header: Header,
    pub payload: &'a [u8],
    /// The offset of the next record.
    pub end: usize,
}

impl<'a> Record<'a> {
    /// Parses the record at `offset` of `contents`, which begin at the start of the file.
    pub fn parse(contents: &'a [u8], offset: usize, key: FileKey) -> Option<Self> {
        if contents.get(offset + 4..offset + 8)? != FORMAT_VERSION.to_le_bytes() {
            return None;
        }
        let checked = CheckedHeader::parse(contents, offset, key)?;
        let payload = checked.get_payload(contents, offset)?;
        let end = (offset + HEADER_BYTES + payload.len()).next_multiple_of(ALIGNMENT_BYTES);
        let is_valid =
            checked.header.is_valid() && checked.payload_checksum == crc32fast::hash(payload);
        is_valid.then_some(Self { header: checked.header, payload, end })
    }

    /// Returns `None` if the payload is malformed.
    pub fn decode_operations(&self) -> Option<Vec<Operation<'static>>> {
        let (mut operations, mut remainder) = (Vec::new(), self.payload);
        while !remainder.is_empty() {
            let (operation, rest) = postcard::take_from_bytes(remainder).ok()?;
            operations.push(operation);
            remainder = rest;
        }
        operations.iter().all(Operation::is_valid).then_some(operations)
    }
}

/// Returns the records that `parse` finds in the first `file_bytes`, also after an invalid one.
/// They may include records from an earlier use of the file.
pub fn find_records<'a>(
    file_bytes: usize,
    mut parse: impl FnMut(usize) -> Option<Record<'a>>,
) -> Vec<Record<'a>> {
    let (mut records, mut offset) = (Vec::new(), 0);
    while let Some(record) = (offset..file_bytes).step_by(ALIGNMENT_BYTES).find_map(&mut parse) {
        offset = record.end;
        records.push(record);
    }
    records
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn match_the_stored_schema() {
        let tracer = jovial_types::schema::Tracer::default().add_root::<Operation>("Operation");
        tracer.finish().check_file("schema.toml");
    }
}
