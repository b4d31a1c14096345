//! The versions of formats, and of the processes that use them.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A version of everything that processes exchange or store. A connection uses the highest one that
/// both sides support. Nodes store data in that of their cluster, which `jovial upgrade finalize` raises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ClusterVersion(pub u32);

impl ClusterVersion {
    /// The oldest version that this binary can send and store.
    pub const OLDEST: Self = Self(6);
    pub const V7: Self = Self(7);
    /// The version that the Rust types have.
    pub const LATEST: Self = Self::V7;

    /// Returns the version in the header of its log entries and checkpoints.
    pub const fn to_stored_version(self) -> u8 {
        self.0 as u8 - 1
    }

    pub const fn from_stored_version(version: u8) -> Self {
        Self(version as u32 + 1)
    }
}

const _: () = assert!(matches!(ClusterVersion::LATEST.0 - ClusterVersion::OLDEST.0, 0 | 1));

impl fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The binary of a process, or of the library that it embeds.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProcessVersion {
    /// The highest cluster version that it supports.
    pub max_cluster_version: ClusterVersion,
    /// Such as `0.6.0`.
    pub release: String,
}

impl ProcessVersion {
    /// Returns the version of this process.
    pub fn current() -> Self {
        Self {
            max_cluster_version: ClusterVersion::LATEST,
            release: env!("CARGO_PKG_VERSION").into(),
        }
    }
}
