//! The release feed: the leases whose holds every partition must drop.

use std::collections::{BTreeSet, VecDeque};

use jovial_types::{LeaseId, Timestamp};
use serde::{Deserialize, Serialize};

use super::lease::MAX_LEASES;

/// The number of releases that can be sent as a delta.
const HISTORY_LENGTH: usize = 4096;

/// All released leases, in space proportional to the unreleased ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseSet {
    /// Rises by one with each release.
    version: u64,
    /// No lease at or above it is released.
    frontier: LeaseId,
    /// The leases below `frontier` that are not released.
    unreleased: BTreeSet<LeaseId>,
    /// The highest final expiry of a released lease. It is published.
    max_expiry: Timestamp,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReleaseUpdate {
    Snapshot(ReleaseSet),
    Delta { base_version: u64, leases: Vec<LeaseId>, max_expiry: Timestamp },
}

impl ReleaseSet {
    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn max_expiry(&self) -> Timestamp {
        self.max_expiry
    }

    pub fn contains(&self, lease: LeaseId) -> bool {
        lease < self.frontier && !self.unreleased.contains(&lease)
    }

    /// Applies `update`, unless it is out of date or does not follow this version.
    pub fn apply_update(&mut self, update: ReleaseUpdate) {
        match update {
            ReleaseUpdate::Snapshot(snapshot) if snapshot.version > self.version => {
                *self = snapshot
            }
            ReleaseUpdate::Delta { base_version, leases, max_expiry } => {
                let Some(known_count) = self.version.checked_sub(base_version) else { return };
                for lease in leases.into_iter().skip(known_count as usize) {
                    // The leases between would all be unreleased, so the update is malformed.
                    if lease.0.saturating_sub(self.frontier.0) > 2 * MAX_LEASES as u64 {
                        return;
                    }
                    self.insert(lease, max_expiry);
                }
            }
            ReleaseUpdate::Snapshot(_) => {}
        }
    }

    fn insert(&mut self, lease: LeaseId, expiry: Timestamp) {
        self.unreleased.remove(&lease);
        self.unreleased.extend((self.frontier.0..lease.0).map(LeaseId));
        self.frontier = self.frontier.max(LeaseId(lease.0.saturating_add(1)));
        self.max_expiry = self.max_expiry.max(expiry);
        self.version = self.version.saturating_add(1);
    }
}

/// The authority's set, with its latest releases in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ReleaseFeed {
    set: ReleaseSet,
    history: VecDeque<LeaseId>,
}

impl ReleaseFeed {
    /// Returns a feed in which every lease below `first_lease` is released, at `expiry`.
    pub fn new(version: u64, first_lease: LeaseId, expiry: Timestamp) -> Self {
        let unreleased = BTreeSet::new();
        let set = ReleaseSet { version, frontier: first_lease, unreleased, max_expiry: expiry };
        Self { set, history: VecDeque::new() }
    }

    pub fn version(&self) -> u64 {
        self.set.version
    }

    pub fn release_lease(&mut self, lease: LeaseId, expiry: Timestamp) {
        self.set.insert(lease, expiry);
        if self.history.len() == HISTORY_LENGTH {
            self.history.pop_front();
        }
        self.history.push_back(lease);
    }

    /// Returns what a copy at `base_version` lacks.
    pub fn create_update(&self, base_version: u64) -> Option<ReleaseUpdate> {
        let missing_count =
            self.set.version.checked_sub(base_version).filter(|&count| count > 0)?;
        Some(match self.history.len().checked_sub(missing_count as usize) {
            Some(start) => ReleaseUpdate::Delta {
                base_version,
                leases: self.history.range(start..).copied().collect(),
                max_expiry: self.set.max_expiry,
            },
            None => ReleaseUpdate::Snapshot(self.set.clone()),
        })
    }
}
