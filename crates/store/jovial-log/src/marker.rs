//! The sync marker: the log's identity and last synced sequence, on a memory file system.
//!
//! It survives a restart of the process, but neither a reboot nor a restore of the disk affects it
//! in the same way as the log. A log that has reached its marker has therefore forgotten nothing.
//!
//! A marker that was restored with the log would prove nothing. So it names its boot and its own
//! change time, which no copy can preserve. Its lock keeps a second process of the node from starting.

use std::fs::{File, OpenOptions};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::{Buf, BufMut};
use jovial_core::replica::Trust;
use nix::fcntl::OFlag;
use nix::sys::statfs::{TMPFS_MAGIC, fstatfs};

use crate::error::{IoContext, LogError};

/// The sync point and its checksum. The marker of releases up to 0.4.0 ends there.
const POINT_BYTES: usize = 20;
/// The point, a checksum of the boot id, and the change time, which is 0 until the point is written.
const MARKER_BYTES: usize = POINT_BYTES + 12;
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
/// Writing the change time into the file changes it again, by less than this.
const CHANGE_TIME_TOLERANCE: Duration = Duration::from_millis(100);

/// A point in the history of one log.
#[derive(Clone, Copy, Debug)]
pub struct SyncPoint {
    pub identity: u64,
    pub sequence: u64,
}

pub struct Marker {
    file: File,
    path: PathBuf,
    boot_checksum: u32,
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
        file.try_lock()
            .with_path("run beside another process of this node, which has locked", &path)?;
        if fstatfs(&file).with_path("inspect", &path)?.filesystem_type() != TMPFS_MAGIC {
            tracing::warn!(
                path = %path.display(),
                "the sync marker is not on tmpfs: restoring a volume that includes it, without a reboot, would go unnoticed"
            );
        }
        let boot_checksum = crc32fast::hash(&std::fs::read(BOOT_ID_PATH).unwrap_or_default());
        Ok(Self { file, path, boot_checksum })
    }

    fn read_change_nanos(&self) -> std::io::Result<i64> {
        let metadata = self.file.metadata()?;
        Ok(metadata.ctime().wrapping_mul(1_000_000_000).wrapping_add(metadata.ctime_nsec()))
    }

    /// Returns `None` unless the log of this node was the last to write the file, since the boot.
    fn read(&self) -> Option<SyncPoint> {
        let mut bytes = [0; MARKER_BYTES];
        let byte_count = self.file.read_at(&mut bytes, 0).ok()?;
        let mut fields = &bytes[..];
        let point = SyncPoint { identity: fields.get_u64_le(), sequence: fields.get_u64_le() };
        if byte_count < POINT_BYTES || fields.get_u32_le() != crc32fast::hash(&bytes[..16]) {
            return None;
        }
        let (boot_checksum, change_nanos) = (fields.get_u32_le(), fields.get_i64_le());
        let delay = Duration::from_nanos(self.read_change_nanos().ok()?.abs_diff(change_nanos));
        let is_original = byte_count == POINT_BYTES
            || (boot_checksum == self.boot_checksum
                && (change_nanos == 0 || delay < CHANGE_TIME_TOLERANCE));
        if !is_original {
            tracing::warn!(path = %self.path.display(), "ignoring a sync marker that was copied or is from an earlier boot");
        }
        is_original.then_some(point)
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
        bytes[16..POINT_BYTES].copy_from_slice(&checksum.to_le_bytes());
        (&mut bytes[POINT_BYTES..]).put_u32_le(self.boot_checksum);
        let write = || {
            self.file.write_all_at(&bytes, 0)?;
            let change_time = self.read_change_nanos()?.to_le_bytes();
            self.file.write_all_at(&change_time, (MARKER_BYTES - change_time.len()) as u64)
        };
        write().with_path("write the sync marker", &self.path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const POINT: SyncPoint = SyncPoint { identity: 1, sequence: 2 };

    fn write_marker(directory: &Path) -> Marker {
        let marker = Marker::open(&directory.join("marker")).unwrap();
        while marker.read().is_none() {
            marker.write(POINT).unwrap();
        }
        marker
    }

    #[test]
    fn ignore_a_restored_marker() {
        let directory = tempfile::tempdir().unwrap();
        let marker = write_marker(directory.path());
        let image = std::fs::read(&marker.path).unwrap();
        std::thread::sleep(2 * CHANGE_TIME_TOLERANCE);
        assert_eq!(marker.assess_log(Some(POINT)), Trust::Trusted);
        std::fs::write(&marker.path, image).unwrap();
        assert_eq!(marker.assess_log(Some(POINT)), Trust::Unverified);
    }

    #[test]
    fn ignore_a_marker_of_another_boot_and_accept_one_of_an_earlier_release() {
        let directory = tempfile::tempdir().unwrap();
        let mut marker = write_marker(directory.path());
        marker.boot_checksum ^= 1;
        assert_eq!(marker.assess_log(Some(POINT)), Trust::Unverified);
        marker.file.set_len(POINT_BYTES as u64).unwrap();
        assert_eq!(marker.assess_log(Some(POINT)), Trust::Trusted);
    }

    #[test]
    fn refuse_a_second_process_of_the_node() {
        let directory = tempfile::tempdir().unwrap();
        let marker = write_marker(directory.path());
        let error = Marker::open(&marker.path).err().unwrap().to_string();
        assert!(error.contains("another process of this node"), "{error}");
    }
}
