//! Tells a last record that was damaged after its sync from one that a power loss has torn.
//!
//! A torn record lacks whole sectors, so its checksum is off by an arbitrary value. If one byte is
//! wrong instead, the difference is one of few values, which a CRC can recognize. A wrong verdict
//! only makes a node recover from its peers, and no record is ever corrected.

use crate::record::{CheckedHeader, FileKey, HEADER_BYTES};

const SECTOR_BYTES: usize = 512;
/// The reflected polynomial of CRC-32.
const POLYNOMIAL: u32 = 0xedb8_8320;
/// A torn payload passes for one with a wrong byte with a probability of its size over 2^24. Above
/// this size only a single wrong bit counts, which divides that by 32.
const MAX_BYTE_ERROR_PAYLOAD_BYTES: usize = 256 << 10;

/// Returns whether `contents` has, at `offset`, the record `sequence` with one wrong byte.
pub fn has_damaged_record(contents: &[u8], offset: usize, key: FileKey, sequence: u64) -> bool {
    let Some(header) = contents.get(offset..offset + HEADER_BYTES) else { return false };
    let Some(checked) = CheckedHeader::parse(contents, offset, key) else {
        let is_expected = |(index, mask): (usize, u8)| {
            let mut corrected = header.to_vec();
            corrected[index] ^= mask;
            CheckedHeader::parse_bytes(&corrected, offset, key)
                .is_some_and(|checked| checked.header.sequence == sequence)
        };
        let mut errors = (0..HEADER_BYTES).flat_map(|index| (1..=255).map(move |it| (index, it)));
        return errors.any(is_expected);
    };
    let payload = checked.get_payload(contents, offset);
    let Some(payload) = payload.filter(|_| checked.header.sequence == sequence) else {
        return false;
    };
    let is_last_byte_alone = (offset + HEADER_BYTES + payload.len()) % SECTOR_BYTES == 1;
    let syndrome = crc32fast::hash(payload) ^ checked.payload_checksum;
    iter_byte_errors(syndrome, payload.len()).any(|(index, mask)| {
        (payload.len() <= MAX_BYTE_ERROR_PAYLOAD_BYTES || mask.is_power_of_two())
            && !(is_last_byte_alone && index + 1 == payload.len())
    })
}

/// Iterates over the index and the mask of each one-byte error that changes the CRC-32 of
/// `byte_count` bytes by `syndrome`. It runs the CRC's register backward.
fn iter_byte_errors(mut syndrome: u32, byte_count: usize) -> impl Iterator<Item = (usize, u8)> {
    (0..byte_count).rev().filter_map(move |index| {
        for _ in 0..8 {
            syndrome = match syndrome >> 31 {
                0 => syndrome << 1,
                _ => ((syndrome ^ POLYNOMIAL) << 1) | 1,
            };
        }
        Some((index, u8::try_from(syndrome).ok().filter(|mask| *mask != 0)?))
    })
}
