//! The gateways that wait for this node's replicas to apply an attempt.

use std::collections::VecDeque;
use std::time::Duration;

use jovial_types::{GroupId, NodeId};
use rustc_hash::FxHashMap;

use crate::Monotonic;
use crate::partition::TransactionId;

/// The leader answers too, so a watch only has to outlast an ordinary commit.
const WATCH_TIMEOUT: Duration = Duration::from_secs(1);

type Key = (GroupId, TransactionId);
/// A gateway, and the id of the request that it forwarded.
pub type Watcher = (NodeId, u64);

#[derive(Debug, Default)]
pub struct Watches {
    /// A later send of an attempt replaces the watcher of an earlier one.
    watchers: FxHashMap<Key, Watcher>,
    inserted_at: VecDeque<(Monotonic, Key)>,
}

impl Watches {
    pub fn insert(&mut self, now: Monotonic, key: Key, watcher: Watcher) {
        self.watchers.insert(key, watcher);
        self.inserted_at.push_back((now, key));
    }

    pub fn contains(&self, key: &Key) -> bool {
        self.watchers.contains_key(key)
    }

    pub fn remove(&mut self, key: &Key) -> Option<Watcher> {
        self.watchers.remove(key)
    }

    pub fn expire(&mut self, now: Monotonic) {
        while let Some((_, key)) =
            self.inserted_at.pop_front_if(|(at, _)| now >= *at + WATCH_TIMEOUT)
        {
            self.watchers.remove(&key);
        }
    }
}
