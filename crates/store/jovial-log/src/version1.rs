//! Reads the records of releases up to 0.3.0. The first start rewrites them all.
//!
//! The header has a CRC-32 of all that follows, the version as a `u32`, and four `u64`: the payload
//! length, a salt that is odd and random for each use of a file, the sequence and the first live one.

use bytes::Buf;

use crate::record::{self, ALIGNMENT_BYTES, Header, Record};

pub const HEADER_BYTES: usize = 40;

/// Returns the valid records that have the salt of the first valid one.
pub fn find_records(contents: &[u8]) -> Vec<Record<'_>> {
    let mut expected_salt = None;
    record::find_records(contents.len(), |offset| {
        let mut fields = contents.get(offset..offset + HEADER_BYTES)?;
        let checksum = fields.get_u32_le();
        if fields.get_u32_le() != 1 {
            return None;
        }
        let (payload_bytes, salt) = (fields.get_u64_le(), fields.get_u64_le());
        let (sequence, first_live_sequence) = (fields.get_u64_le(), fields.get_u64_le());
        let header = Header { sequence, first_live_sequence, ..Header::default() };
        let start = offset + HEADER_BYTES;
        let payload = contents[start..].get(..usize::try_from(payload_bytes).ok()?)?;
        let end = start + payload.len();
        let is_valid = header.is_valid()
            && expected_salt.unwrap_or(salt | 1) == salt
            && checksum == crc32fast::hash(&contents[offset + 4..end]);
        is_valid.then(|| {
            expected_salt = Some(salt);
            Record { header, payload, end: end.next_multiple_of(ALIGNMENT_BYTES) }
        })
    })
}
