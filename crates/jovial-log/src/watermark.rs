//! The watermark: a file beside the segments that names a record that was synced.
//!
//! The segments alone cannot show that their newest records are missing, or that an invalid last
//! record was damaged after its sync and not torn before it. The watermark is synced after each
//! record and before that record is acknowledged. So it is never ahead of the segments, and a record
//! after it was never acknowledged.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use bytes::{Buf, BufMut};

use crate::LogConfig;
use crate::error::{IoContext, LogError};
use crate::pool::sync_directory;
use crate::record::{FileKey, Header};

const FILE_NAME: &str = "watermark";
/// A checksum, the sequence and the first live sequence. It is within one sector, so it cannot tear.
const WATERMARK_BYTES: usize = 20;

/// Returns the two sequences of the record that the watermark names, unless it is missing or invalid.
pub fn read_watermark(config: &LogConfig) -> Option<Header> {
    let mut bytes = [0; WATERMARK_BYTES];
    File::open(config.directory.join(FILE_NAME)).ok()?.read_exact_at(&mut bytes, 0).ok()?;
    let mut fields = &bytes[..];
    let checksum = fields.get_u32_le();
    let expected = config.get_file_key(FILE_NAME.as_ref()).compute_checksum(0, fields);
    let (sequence, first_live_sequence) = (fields.get_u64_le(), fields.get_u64_le());
    let header = Header { sequence, first_live_sequence, ..Header::default() };
    (checksum == expected && header.is_valid()).then_some(header)
}

/// Returns whether the file was deleted. It is created before the first record of the current format.
pub fn is_watermark_missing(config: &LogConfig) -> bool {
    !config.directory.join(FILE_NAME).exists()
}

pub struct Watermark {
    file: File,
    path: PathBuf,
    key: FileKey,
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
        let mut bytes = [0; WATERMARK_BYTES];
        let mut fields = &mut bytes[4..];
        fields.put_u64_le(header.sequence);
        fields.put_u64_le(header.first_live_sequence);
        let checksum = self.key.compute_checksum(0, &bytes[4..]);
        bytes[..4].copy_from_slice(&checksum.to_le_bytes());
        self.file.write_all_at(&bytes, 0).with_path("write", &self.path)?;
        self.file.sync_data().with_path("sync", &self.path)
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
