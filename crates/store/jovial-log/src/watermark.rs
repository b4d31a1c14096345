//! The watermark: a file beside the segments that names a record that was synced.
//!
//! The segments alone cannot show that their newest records are missing, or that an invalid last
//! record was damaged after its sync and not torn before it. Before a record is acknowledged, this file
//! is synced with either a watermark that names the record, or the previous one and the record's
//! [copy](crate::tail_copy). A watermark is never ahead of the segments.
//!
//! | Bytes | Field, little-endian |
//! |---|---|
//! | 4 | CRC-32 of the file's key and the other fields |
//! | 8 | The record's sequence |
//! | 8 | The record's first live sequence. The watermark ends here unless the next record has a copy |
//! | 8 | The key of the next record's file |
//! | 4 | The next record's offset |
//! | 4 | The next record's length |

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use bytes::{Buf, BufMut};

use crate::LogConfig;
use crate::error::{IoContext, LogError};
use crate::pool::sync_directory;
use crate::record::{FileKey, Header};

const FILE_NAME: &str = "watermark";
const SHORT_WATERMARK_BYTES: usize = 20;
/// It is within one sector, so it cannot tear.
const LONG_WATERMARK_BYTES: usize = 36;

/// Where a record that has a copy belongs.
#[derive(Clone, Copy, Debug)]
pub struct CopyLocation {
    pub key: FileKey,
    pub offset: u32,
    pub byte_count: u32,
}

/// Opens the file for reading, and returns it with its key.
pub fn open_watermark_file(config: &LogConfig) -> Option<(File, FileKey)> {
    let file = File::open(config.directory.join(FILE_NAME)).ok()?;
    Some((file, config.get_file_key(FILE_NAME.as_ref())))
}

/// Returns the two sequences of the record that the watermark names, unless it is missing or invalid,
/// and the location of the next record if that has a copy.
pub fn read_watermark(config: &LogConfig) -> Option<(Header, Option<CopyLocation>)> {
    let (file, key) = open_watermark_file(config)?;
    [SHORT_WATERMARK_BYTES, LONG_WATERMARK_BYTES].into_iter().find_map(|byte_count| {
        let mut bytes = vec![0; byte_count];
        file.read_exact_at(&mut bytes, 0).ok()?;
        let mut fields = &bytes[..];
        let is_valid = fields.get_u32_le() == key.compute_checksum(0, fields);
        let (sequence, first_live_sequence) = (fields.get_u64_le(), fields.get_u64_le());
        let header = Header { sequence, first_live_sequence, ..Header::default() };
        let location = fields.has_remaining().then(|| CopyLocation {
            key: FileKey(fields.get_u64_le()),
            offset: fields.get_u32_le(),
            byte_count: fields.get_u32_le(),
        });
        (is_valid && header.is_valid()).then_some((header, location))
    })
}

/// Writes a watermark to the empty `buffer`.
pub fn encode_watermark(
    buffer: &mut Vec<u8>,
    key: FileKey,
    header: Header,
    next: Option<CopyLocation>,
) {
    buffer.put_u32_le(0);
    buffer.put_u64_le(header.sequence);
    buffer.put_u64_le(header.first_live_sequence);
    if let Some(location) = next {
        buffer.put_u64_le(location.key.0);
        buffer.put_u32_le(location.offset);
        buffer.put_u32_le(location.byte_count);
    }
    let checksum = key.compute_checksum(0, &buffer[4..]);
    buffer[..4].copy_from_slice(&checksum.to_le_bytes());
}

/// Returns whether the file was deleted. It is created before the first record of the current format.
pub fn is_watermark_missing(config: &LogConfig) -> bool {
    !config.directory.join(FILE_NAME).exists()
}

pub struct Watermark {
    pub file: File,
    pub path: PathBuf,
    pub key: FileKey,
}

impl Watermark {
    /// Opens the file for writing. An invalid one is replaced, since it may be on a bad sector.
    pub fn open(config: &LogConfig) -> Result<Self, LogError> {
        let path = config.directory.join(FILE_NAME);
        if read_watermark(config).is_none() && path.exists() {
            std::fs::remove_file(&path).with_path("remove", &path)?;
        }
        let file = File::options().write(true).create(true).truncate(false).open(&path);
        let file = file.with_path("open", &path)?;
        sync_directory(&config.directory)?;
        Ok(Self { file, path, key: config.get_file_key(FILE_NAME.as_ref()) })
    }

    /// Durably names the record with `header`, which must be synced.
    pub fn write(&self, header: Header) -> Result<(), LogError> {
        self.write_unsynced(header)?;
        self.file.sync_data().with_path("sync", &self.path)
    }

    /// Like `write`, for a record whose copy is synced. The next sync or the kernel makes it durable.
    pub fn write_unsynced(&self, header: Header) -> Result<(), LogError> {
        let mut bytes = Vec::with_capacity(SHORT_WATERMARK_BYTES);
        encode_watermark(&mut bytes, self.key, header, None);
        self.file.write_all_at(&bytes, 0).with_path("write", &self.path)
    }
}

#[test]
fn sync_before_a_write_returns() {
    // This device accepts every write, and refuses every sync.
    let path = PathBuf::from("/dev/null");
    let file = File::options().write(true).open(&path).unwrap();
    let watermark = Watermark { file, path, key: FileKey::new(1, 1, b"") };
    let result = watermark.write(Header::default());
    assert!(matches!(result, Err(LogError::Io { action: "sync", .. })), "{result:?}");
}
