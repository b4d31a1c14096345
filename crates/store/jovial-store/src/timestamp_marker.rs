//! The timestamp marker: a bound on the values that a timeline replica at this address has reported.
//!
//! It is beside the sync marker, so it outlives the data directory. Every revealed timestamp was
//! on a majority of the replicas, so `init` starts above a cluster that it replaces on the same
//! machines, however far that one was ahead of the clocks.
//!
//! The bound is followed by the identity of the log whose processes it all covers. A log keeps its identity
//! only while the sync marker vouches for it, so none of them ran in another boot or on another machine.

use std::fs::{File, OpenOptions};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use jovial_core::timeline::{TimelineClient, ValueBound};
use jovial_types::Timestamp;
use nix::fcntl::OFlag;
use parking_lot::Mutex;

const LOG_IDENTITY_OFFSET: u64 = 8;

struct State {
    bound: ValueBound,
    /// The file's until `bind_log`, and then that of the open log.
    log_identity: u64,
}

pub struct TimestampMarker {
    file: File,
    state: Mutex<State>,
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
            let mut bytes = [0; 16];
            file.read_at(&mut bytes, 0)?;
            // A full file system then fails the start, and not a later write.
            file.write_all_at(&bytes, 0)?;
            let [timestamp, log_identity] =
                [0, 1].map(|index| u64::from_le_bytes(bytes.as_chunks().0[index]));
            let bound = ValueBound { timestamp: Timestamp(timestamp), is_complete: false };
            Ok(Self { file, state: Mutex::new(State { bound, log_identity }) })
        };
        open().with_context(|| format!("cannot open the timestamp marker {}", path.display()))
    }

    pub fn get_bound(&self) -> Timestamp {
        self.state.lock().bound.timestamp
    }

    /// Returns the bound on the earlier processes of the node whose open log has `log_identity`.
    pub fn bind_log(&self, log_identity: u64) -> ValueBound {
        let mut state = self.state.lock();
        state.bound.is_complete = state.log_identity == log_identity;
        state.log_identity = log_identity;
        state.bound
    }

    /// Covers the value of the replica in `timeline`, before that is reported.
    pub fn record_replica(&self, timeline: &TimelineClient) -> std::io::Result<()> {
        self.update_bound(|bound| timeline.raise_bound(bound))
    }

    fn update_bound(&self, update: impl FnOnce(ValueBound) -> ValueBound) -> std::io::Result<()> {
        let mut state = self.state.lock();
        let bound = update(state.bound);
        if bound.timestamp != state.bound.timestamp {
            self.file.write_all_at(&bound.timestamp.0.to_le_bytes(), 0)?;
        }
        if bound.is_complete && !state.bound.is_complete {
            self.file.write_all_at(&state.log_identity.to_le_bytes(), LOG_IDENTITY_OFFSET)?;
        }
        state.bound = bound;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_the_bound_of_each_address_and_complete_it_for_one_log() {
        let directory = tempfile::tempdir().unwrap();
        let open_marker = |address| TimestampMarker::open(directory.path(), address).unwrap();
        for is_complete in [false, true] {
            let marker = open_marker("store-1:7400");
            let bound = ValueBound { timestamp: Timestamp(5_000_000), is_complete };
            assert!(!marker.bind_log(1).is_complete);
            marker.update_bound(|_| bound).unwrap();
            assert_eq!(open_marker("store-1:7400").bind_log(1), bound);
        }
        let expected = ValueBound { timestamp: Timestamp(5_000_000), is_complete: false };
        assert_eq!(open_marker("store-1:7400").bind_log(2), expected);
        assert_eq!(open_marker("store-2:7400").get_bound(), Timestamp(0));
    }
}
