//! The sync marker: the log's identity and last synced sequence, on a memory file system.
//!
//! It survives a restart of the process, but neither a reboot nor a restore of the disk affects it
//! in the same way as the log. A log that has reached its marker has therefore forgotten nothing.

use std::fs::{File, OpenOptions};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use bytes::{Buf, BufMut};
use jovial_core::replica::Trust;
use nix::fcntl::OFlag;
use nix::sys::statfs::{TMPFS_MAGIC, fstatfs};

use crate::error::{IoContext, LogError};

const MARKER_BYTES: usize = 20;

/// A point in the history of one log.
#[derive(Clone, Copy, Debug)]
pub struct SyncPoint {
    pub identity: u64,
    pub sequence: u64,
}

pub struct Marker {
    file: File,
    path: PathBuf,
}

impl Marker {
    pub fn open(path: &Path) -> Result<Self, LogError> {
        if let Some(directory) = path.parent() {
            std::fs::create_dir_all(directory).with_path("create", directory)?;
        }
        let path = path.to_owned();
        let mut options = OpenOptions::new();
        options
            .read(true)
            .write(true)
            .create(true)
            .mode(0o600)
            .custom_flags(OFlag::O_NOFOLLOW.bits());
        let file = options.open(&path).with_path("open the sync marker", &path)?;
        if fstatfs(&file).with_path("inspect", &path)?.filesystem_type() != TMPFS_MAGIC {
            tracing::warn!(
                path = %path.display(),
                "the sync marker is not on tmpfs: restoring an image that includes it would go unnoticed"
            );
        }
        Ok(Self { file, path })
    }

    fn read(&self) -> Option<SyncPoint> {
        let mut bytes = [0; MARKER_BYTES];
        self.file.read_exact_at(&mut bytes, 0).ok()?;
        let mut fields = &bytes[..];
        let point = SyncPoint { identity: fields.get_u64_le(), sequence: fields.get_u64_le() };
        (fields.get_u32_le() == crc32fast::hash(&bytes[..16])).then_some(point)
    }

    /// Returns the trust in a log that was found to end at `found`, or to be empty.
    pub fn assess_log(&self, found: Option<SyncPoint>) -> Trust {
        match (self.read(), found) {
            (Some(marker), Some(log))
                if marker.identity == log.identity && marker.sequence <= log.sequence =>
            {
                Trust::Trusted
            }
            (None, Some(_)) => Trust::Unverified,
            _ => Trust::Stale,
        }
    }

    pub fn write(&self, point: SyncPoint) -> Result<(), LogError> {
        let mut bytes = [0; MARKER_BYTES];
        let mut fields = &mut bytes[..];
        fields.put_u64_le(point.identity);
        fields.put_u64_le(point.sequence);
        let checksum = crc32fast::hash(&bytes[..16]);
        bytes[16..].copy_from_slice(&checksum.to_le_bytes());
        self.file.write_all_at(&bytes, 0).with_path("write the sync marker", &self.path)
    }
}
