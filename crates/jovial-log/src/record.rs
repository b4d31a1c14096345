//! The format of a record: the unit of atomicity and of one sync.
//!
//! | Bytes | Field, little-endian |
//! |---|---|
//! | 4 | CRC-32 of all that follows |
//! | 4 | Format version |
//! | 8 | Payload length |
//! | 8 | Salt: random for each use of a segment file, so that its older contents never pass for records |
//! | 8 | Sequence: one more than the previous record's |
//! | 8 | The first sequence of the oldest segment that is still needed |
//! | | Payload: operations in postcard encoding |
//!
//! Every future format must keep the first three fields, so that this release can refuse it.

use std::borrow::Cow;

use bytes::{Buf, BufMut};
use jovial_core::replica::{Entry, GroupWrite};
use jovial_types::GroupId;
use serde::{Deserialize, Serialize};

pub const FORMAT_VERSION: u32 = 1;
pub const HEADER_BYTES: usize = 40;
/// Records start at multiples of this, which speeds up the search for one after damage.
pub const ALIGNMENT_BYTES: usize = 8;

#[derive(Serialize, Deserialize)]
pub enum Operation<'a> {
    /// The log's identity in the sync marker. Each segment repeats it, and every group's state.
    Identity(u64),
    Write(Cow<'a, GroupWrite>),
    /// A copy of entries, which lets an older segment be reused. It replaces no later entry.
    Relocate(GroupId, Cow<'a, [Entry]>),
}

#[derive(Clone, Copy, Debug)]
pub struct Header {
    pub salt: u64,
    pub sequence: u64,
    pub first_live_sequence: u64,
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

    /// Completes the record, and returns it followed by zeros up to `padded_bytes`.
    pub fn finish(&mut self, header: Header, padded_bytes: usize) -> &[u8] {
        let payload_bytes = (self.buffer.len() - HEADER_BYTES) as u64;
        let mut fields = &mut self.buffer[4..];
        fields.put_u32_le(FORMAT_VERSION);
        for field in [payload_bytes, header.salt, header.sequence, header.first_live_sequence] {
            fields.put_u64_le(field);
        }
        let checksum = crc32fast::hash(&self.buffer[4..]);
        self.buffer[..4].copy_from_slice(&checksum.to_le_bytes());
        self.buffer.resize(padded_bytes, 0);
        &self.buffer
    }
}

/// A record whose checksum is right.
pub struct Record<'a> {
    pub version: u32,
    pub header: Header,
    payload: &'a [u8],
}

impl<'a> Record<'a> {
    /// Returns the length that the header at the start of `bytes` claims for its record.
    pub fn peek_length(bytes: &[u8]) -> Option<usize> {
        usize::try_from(bytes.get(8..HEADER_BYTES)?.get_u64_le()).ok()?.checked_add(HEADER_BYTES)
    }

    /// Parses the record at the start of `bytes`. With `expected_salt`, others are skipped without a checksum.
    pub fn parse(bytes: &'a [u8], expected_salt: Option<u64>) -> Option<Self> {
        let mut record = bytes.get(..Self::peek_length(bytes)?)?;
        let checksum = record.get_u32_le();
        let covered = record;
        let (version, _payload_bytes) = (record.get_u32_le(), record.get_u64_le());
        let header = Header {
            salt: record.get_u64_le(),
            sequence: record.get_u64_le(),
            first_live_sequence: record.get_u64_le(),
        };
        let is_valid = expected_salt.is_none_or(|salt| salt == header.salt)
            && checksum == crc32fast::hash(covered);
        is_valid.then_some(Self { version, header, payload: record })
    }

    /// Returns the distance to the next record.
    pub fn get_stored_bytes(&self) -> usize {
        (HEADER_BYTES + self.payload.len()).next_multiple_of(ALIGNMENT_BYTES)
    }

    pub fn decode_operations(&self) -> postcard::Result<Vec<Operation<'static>>> {
        let (mut operations, mut remainder) = (Vec::new(), self.payload);
        while !remainder.is_empty() {
            let (operation, rest) = postcard::take_from_bytes(remainder)?;
            operations.push(operation);
            remainder = rest;
        }
        Ok(operations)
    }
}
