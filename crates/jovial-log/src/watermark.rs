//! The watermark: a file beside the segments that names a record that was synced, and the area of the
//! [tail copy](crate::tail_copy).
//!
//! The segments alone cannot show that their newest records are missing. The watermark is written
//! after each record's sync, so it is never ahead of the segments. Before a record is acknowledged,
//! the synced watermark names either that record or an area that has its copy.
//!
//! | Bytes | Field, little-endian |
//! |---|---|
//! | 4 | CRC-32 of the file's key and the next two fields |
//! | 8 | The record's sequence |
//! | 8 | The record's first live sequence. Releases up to 0.5.0 read and write only up to here |
//! | 8 | The key of the segment file with the area |
//! | 8 | The area's offset |
//! | 4 | The area's length, or 0 if there is none |
//! | 4 | CRC-32 of the file's key and all of the above |

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut};

use crate::LogConfig;
use crate::error::{IoContext, LogError};
use crate::pool::sync_directory;
use crate::record::{FileKey, Header};
use crate::tail_copy::CopyArea;

const FILE_NAME: &str = "watermark";
const SEQUENCES_BYTES: usize = 20;
/// It is within one sector, so it cannot tear.
const WATERMARK_BYTES: usize = 44;
/// Bounds the records that a segment file can lose unnoticed by reverting, with its tail copy, to
/// earlier contents.
const MAX_SYNC_INTERVAL: Duration = Duration::from_secs(1);

/// The contents of a valid watermark.
#[derive(Clone, Copy)]
pub struct StoredWatermark {
    /// The two sequences of the record that it names.
    pub header: Header,
    pub area: Option<CopyArea>,
    /// Whether the fields of the area are invalid, so that later records may have been acknowledged.
    pub is_area_lost: bool,
}

/// Returns `None` if the file is missing or its sequences are invalid.
pub fn read_watermark(config: &LogConfig) -> Option<StoredWatermark> {
    let bytes = std::fs::read(config.directory.join(FILE_NAME)).ok()?;
    let key = config.get_file_key(FILE_NAME.as_ref());
    let (mut fields, area_fields) = bytes.split_at_checked(SEQUENCES_BYTES)?;
    let is_valid = fields.get_u32_le() == key.compute_checksum(0, fields);
    let (sequence, first_live_sequence) = (fields.get_u64_le(), fields.get_u64_le());
    let header = Header { sequence, first_live_sequence, ..Header::default() };
    let area = parse_area(&bytes, key);
    (is_valid && header.is_valid()).then_some(StoredWatermark {
        header,
        area: area.filter(|area| area.byte_count > 0),
        is_area_lost: area.is_none() && !area_fields.is_empty(),
    })
}

fn parse_area(bytes: &[u8], key: FileKey) -> Option<CopyArea> {
    let (checked, checksum) = bytes.get(..WATERMARK_BYTES)?.split_last_chunk()?;
    let mut fields = &checked[SEQUENCES_BYTES..];
    (u32::from_le_bytes(*checksum) == key.compute_checksum(0, checked)).then(|| CopyArea {
        key: FileKey(fields.get_u64_le()),
        offset: fields.get_u64_le() as usize,
        byte_count: fields.get_u32_le() as usize,
    })
}

/// Returns whether the file was deleted. It is created before the first record of the current format.
pub fn is_watermark_missing(config: &LogConfig) -> bool {
    !config.directory.join(FILE_NAME).exists()
}

pub struct Watermark {
    file: File,
    path: PathBuf,
    key: FileKey,
    /// What was written last.
    header: Header,
    /// What this process has synced last, and when.
    area: Option<CopyArea>,
    synced_at: Instant,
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
        Ok(Self::new(file, path, config.get_file_key(FILE_NAME.as_ref())))
    }

    fn new(file: File, path: PathBuf, key: FileKey) -> Self {
        Self { file, path, key, header: Header::default(), area: None, synced_at: Instant::now() }
    }

    /// Returns the area that the synced watermark names.
    pub fn get_area(&self) -> Option<CopyArea> {
        self.area
    }

    /// Names the record with `header`, which must be synced and have its copy in [`Self::get_area`].
    pub fn advance(&mut self, header: Header) -> Result<(), LogError> {
        if self.synced_at.elapsed() >= MAX_SYNC_INTERVAL {
            return self.write_durably(header, self.area);
        }
        self.write_fields(header, self.area)
    }

    /// Durably names the record with `header` and `area`, which must both be synced.
    pub fn write_durably(
        &mut self,
        header: Header,
        area: Option<CopyArea>,
    ) -> Result<(), LogError> {
        self.write_fields(header, area)?;
        self.file.sync_data().with_path("sync", &self.path)?;
        (self.area, self.synced_at) = (area, Instant::now());
        Ok(())
    }

    /// Durably names no area, so that a record may overwrite it.
    pub fn release_area(&mut self) -> Result<(), LogError> {
        self.write_durably(self.header, None)
    }

    fn write_fields(&mut self, header: Header, area: Option<CopyArea>) -> Result<(), LogError> {
        self.header = header;
        let mut bytes = [0; WATERMARK_BYTES];
        let mut fields = &mut bytes[4..];
        fields.put_u64_le(header.sequence);
        fields.put_u64_le(header.first_live_sequence);
        if let Some(area) = area {
            fields.put_u64_le(area.key.0);
            fields.put_u64_le(area.offset as u64);
            fields.put_u32_le(area.byte_count as u32);
        }
        let checksum = self.key.compute_checksum(0, &bytes[4..SEQUENCES_BYTES]);
        bytes[..4].copy_from_slice(&checksum.to_le_bytes());
        let (checked, checksum) = bytes.split_at_mut(WATERMARK_BYTES - 4);
        checksum.copy_from_slice(&self.key.compute_checksum(0, checked).to_le_bytes());
        self.file.write_all_at(&bytes, 0).with_path("write", &self.path)
    }
}

#[test]
fn sync_before_a_write_returns() {
    // This device accepts every write, and refuses every sync.
    let path = PathBuf::from("/dev/null");
    let file = File::options().write(true).open(&path).unwrap();
    let mut watermark = Watermark::new(file, path, FileKey::new(1, 1, b""));
    let result = watermark.write_durably(Header::default(), None);
    assert!(matches!(result, Err(LogError::Io { action: "sync", .. })), "{result:?}");
}
