//! Every file is a sequence of checksummed frames, and its first frame is a header.
//!
//! A frame is `payload_length: u32`, `checksum: u32` and the payload, in little-endian order. The
//! checksum is the CRC-32 of the file's [`Salt`], the frame's offset as a `u64`, `payload_length` and
//! the payload, so neither zeros nor a valid frame of another offset or another file pass it.

use std::path::Path;

use jovial_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::error::{Result, StorageError};

/// The version of the manifest and batch file formats.
pub(crate) const FORMAT_VERSION: u32 = 2;
/// The bytes of a frame before its payload.
pub(crate) const PREFIX_BYTES: usize = 8;
/// The size of the header frame, whose payload is a magic string and `FORMAT_VERSION`.
pub(crate) const HEADER_BYTES: usize = PREFIX_BYTES + 12;

pub(crate) type Magic = [u8; 8];

/// What makes a checksum valid in one file only. It is never stored in that file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Salt {
    /// For files of version 1, and for a manifest's header, which gives the version.
    None,
    /// For a batch file. The manifest has it, and copies of the file on other nodes share it.
    Random(u64),
    /// For a manifest, which also names its group.
    Node { cluster_id: u64, node: NodeId },
}

/// The location of a frame in its file. `length` includes the prefix.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct FrameHandle {
    pub offset: u64,
    pub length: u32,
}

impl FrameHandle {
    pub const HEADER: Self = Self { offset: 0, length: HEADER_BYTES as u32 };

    pub fn end(self) -> u64 {
        self.offset.saturating_add(self.length.into())
    }
}

fn compute_checksum(salt: Salt, offset: u64, payload: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    match salt {
        Salt::None => {}
        Salt::Random(value) => hasher.update(&value.to_le_bytes()),
        Salt::Node { cluster_id, node } => {
            hasher.update(&cluster_id.to_le_bytes());
            hasher.update(&node.0.to_le_bytes());
        }
    }
    hasher.update(&offset.to_le_bytes());
    hasher.update(&(payload.len() as u32).to_le_bytes());
    hasher.update(payload);
    hasher.finalize()
}

/// Appends to `output` a frame that will be stored at `offset`.
pub(crate) fn append_frame(
    output: &mut Vec<u8>,
    salt: Salt,
    offset: u64,
    payload: &[u8],
) -> FrameHandle {
    let length = u32::try_from(PREFIX_BYTES + payload.len()).expect("a frame is below 4 GiB");
    output.extend_from_slice(&(payload.len() as u32).to_le_bytes());
    output.extend_from_slice(&compute_checksum(salt, offset, payload).to_le_bytes());
    output.extend_from_slice(payload);
    FrameHandle { offset, length }
}

/// Returns the size of the frame that starts with `prefix`.
pub(crate) fn decode_frame_length(prefix: &[u8; PREFIX_BYTES]) -> u64 {
    let [a, b, c, d, ..] = *prefix;
    PREFIX_BYTES as u64 + u64::from(u32::from_le_bytes([a, b, c, d]))
}

/// Returns the payload if `frame` is exactly one intact frame that belongs at `offset`.
pub(crate) fn decode_frame(frame: &[u8], salt: Salt, offset: u64) -> Option<&[u8]> {
    let (prefix, payload) = frame.split_first_chunk()?;
    let is_intact = decode_frame_length(prefix) == frame.len() as u64
        && prefix[4..] == compute_checksum(salt, offset, payload).to_le_bytes();
    is_intact.then_some(payload)
}

/// Returns a salt under which `header`, a file's first frame, has its checksum. If that frame is intact, so
/// does every other: the salt only sets the 32 bits of the CRC's state, on which it acts linearly.
pub(crate) fn derive_salt(header: &[u8; HEADER_BYTES]) -> Option<Salt> {
    let checksum = u32::from_le_bytes([header[4], header[5], header[6], header[7]]);
    let compute =
        |salt: u32| compute_checksum(Salt::Random(salt.into()), 0, &header[PREFIX_BYTES..]);
    // Gaussian elimination. Each element has a change of the checksum, and the salt that causes it.
    let mut basis = Vec::<(u32, u32)>::new();
    let reduce = |basis: &[(u32, u32)], row: (u32, u32)| {
        basis.iter().fold(row, |row, other| row.min((row.0 ^ other.0, row.1 ^ other.1)))
    };
    for salt in (0..32).map(|bit| 1 << bit) {
        basis.push(reduce(&basis, (compute(salt) ^ compute(0), salt)));
    }
    let (remainder, salt) = reduce(&basis, (checksum ^ compute(0), 0));
    (remainder == 0).then_some(Salt::Random(salt.into()))
}

/// Returns the payload of the header frame of a new file.
pub(crate) fn encode_header(magic: &Magic) -> Vec<u8> {
    [&magic[..], &FORMAT_VERSION.to_le_bytes()].concat()
}

/// Checks the `payload` of the header frame of the file at `path`, and returns its version.
pub(crate) fn check_header(payload: &[u8], magic: &Magic, path: &Path) -> Result<u32> {
    let path = path.to_owned();
    let version = payload.strip_prefix(magic).and_then(|version| version.try_into().ok());
    match version.map(u32::from_le_bytes) {
        Some(version @ 1..=FORMAT_VERSION) => Ok(version),
        Some(version) => Err(StorageError::UnsupportedVersion { path, version }),
        None => Err(StorageError::Corrupt { path, reason: "wrong magic string".into() }),
    }
}
