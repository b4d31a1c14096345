//! The write-ahead log and its sync marker.
#![allow(unused_variables)]

use std::collections::BTreeMap;
use std::path::PathBuf;

use jovial_core::replica::{GroupLog, LogCommand, Trust};
use jovial_types::GroupId;

/// Where a log is stored.
#[derive(Clone, Debug)]
pub struct LogConfig {
    /// A directory for the log alone. It is created if it is missing.
    pub directory: PathBuf,
    /// A directory on a memory file system, outside the data directory. Nodes may share it.
    pub marker_directory: PathBuf,
}

/// The default `LogConfig::marker_directory`.
pub const DEFAULT_MARKER_DIRECTORY: &str = "/dev/shm";

/// The log cannot be used. The node must stop.
#[derive(Debug, thiserror::Error)]
pub enum LogError {}

/// What `Log::open` found.
pub struct OpenedLog {
    pub log: Log,
    /// For `RestoredState::new`.
    pub groups: BTreeMap<GroupId, GroupLog>,
    /// The verdict on the disk. It is already durable in `groups`.
    pub trust: Trust,
}

/// The write-ahead log of one node.
pub struct Log {}

impl Log {
    /// Opens or creates the log.
    pub fn open(config: &LogConfig) -> Result<OpenedLog, LogError> {
        todo!()
    }
    /// Writes `commands` with one sync, then updates the sync marker.
    pub fn write(&mut self, commands: &[LogCommand]) -> Result<(), LogError> {
        todo!()
    }
}
