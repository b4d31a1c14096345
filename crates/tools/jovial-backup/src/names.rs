//! The names of a collection over time, from the catalog's entries.

use std::collections::BTreeMap;
use std::sync::Arc;

use jovial_client::{CollectionEntry, Timestamp};
use serde::{Deserialize, Serialize};

/// Each name that a rename gave, by its first timestamp. Both halves of a swap have the same one.
///
/// A rename that ends after the entries were read may still have an earlier timestamp. Nothing has used
/// its new names by then, so the former ones are right too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LaterNames(BTreeMap<Timestamp, Arc<str>>);

impl LaterNames {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Entries may come in any order.
    pub fn add_entry(&mut self, entry: &CollectionEntry) {
        if let Some(naming) = &entry.naming {
            self.0.insert(naming.renamed_at.next(), entry.name.clone());
        }
    }

    /// Returns `None` before the first.
    pub fn find_name(&self, timestamp: Timestamp) -> Option<&Arc<str>> {
        self.0.range(..=timestamp).next_back().map(|(_, name)| name)
    }

    /// Forgets the names that were replaced at or below `timestamp`.
    pub fn forget_through(&mut self, timestamp: Timestamp) {
        while self.0.keys().nth(1).is_some_and(|second| *second <= timestamp) {
            self.0.pop_first();
        }
    }
}
