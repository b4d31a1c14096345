//! The timestamp marker: a bound on the values that a timeline replica at this address has reported.
//!
//! It is beside the sync marker, so it outlives the data directory. Every revealed timestamp was
//! on a majority of the replicas, so `init` starts above a cluster that it replaces on the same
//! machines, however far that one was ahead of the clocks.

use std::fs::{File, OpenOptions};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jovial_types::Timestamp;
use nix::fcntl::OFlag;

/// How far a new bound is above the value that needed it, and so the interval between writes.
const BOUND_MARGIN: Duration = Duration::from_millis(250);

pub struct TimestampMarker {
    file: File,
    bound: AtomicU64,
}

impl TimestampMarker {
    /// Opens the marker of the node that advertises `address`. Users may share `directory`.
    pub fn open(directory: &Path, address: &str) -> Result<Self> {
        let user_id = nix::unistd::geteuid().as_raw();
        let name = format!("jovial-{user_id}-{}.timestamp", address.replace('/', "_"));
        let path = directory.join(name);
        let open = || {
            std::fs::create_dir_all(directory)?;
            let mut options = OpenOptions::new();
            options.read(true).write(true).create(true).mode(0o600);
            let file = options.custom_flags(OFlag::O_NOFOLLOW.bits()).open(&path)?;
            ensure!(file.metadata()?.uid() == user_id, "it belongs to another user");
            // A new file leaves the bytes 0.
            let mut bytes = [0; 8];
            file.read_at(&mut bytes, 0)?;
            // A full file system then fails the start, and not a later write.
            file.write_all_at(&bytes, 0)?;
            Ok(Self { file, bound: u64::from_le_bytes(bytes).into() })
        };
        open().with_context(|| format!("cannot open the timestamp marker {}", path.display()))
    }

    pub fn get_bound(&self) -> Timestamp {
        Timestamp(self.bound.load(Ordering::Relaxed))
    }

    /// Raises the bound to at least `value`. Only one thread calls it, before it reports `value`.
    pub fn record_value(&self, value: Timestamp) -> std::io::Result<()> {
        if value > self.get_bound() {
            let bound = value + BOUND_MARGIN;
            self.file.write_all_at(&bound.0.to_le_bytes(), 0)?;
            self.bound.store(bound.0, Ordering::Relaxed);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_the_highest_bound_of_each_address() {
        let directory = tempfile::tempdir().unwrap();
        let open_marker = |address| TimestampMarker::open(directory.path(), address).unwrap();
        for value in [5_000_000, 1_000_000] {
            open_marker("store-1:7400").record_value(Timestamp(value)).unwrap();
        }
        assert_eq!(open_marker("store-1:7400").get_bound(), Timestamp(5_000_000) + BOUND_MARGIN);
        assert_eq!(open_marker("store-2:7400").get_bound(), Timestamp(0));
    }
}
