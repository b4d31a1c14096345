//! Keeps the collections within the memory that a node has for them.
//!
//! A replica cannot refuse committed state, so the catalog's leader refuses to create it.

use std::time::Duration;

use jovial_types::{Error, Result};

use crate::catalog::CatalogView;

/// What a collection takes on a node that has its partition, the catalog and the copies of that.
const COLLECTION_BYTES: u64 = 1280;
const BYTES_PER_NAME_BYTE: u64 = 5;
const TYPICAL_NAME_BYTES: u64 = 32;
/// With its lag or its unlogged timestamp, and its part of a checkpoint.
const HOLD_BYTES: u64 = 40;
/// Only a drop or an operator ends the refusal. It is `overloaded` like that of a quota, since an
/// earlier send of the request may have passed.
const RETRY_AFTER: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Default)]
pub struct CollectionMemory {
    limit_bytes: Option<u64>,
    /// The number of collections, and their memory, when they were last summed.
    measured: (u64, u64),
}

/// Returns the memory of a node that has all `collection_count` collections, and `hold_count` holds.
pub fn estimate_state_bytes(collection_count: usize, hold_count: usize) -> u64 {
    collection_count as u64 * (COLLECTION_BYTES + BYTES_PER_NAME_BYTE * TYPICAL_NAME_BYTES)
        + hold_count as u64 * HOLD_BYTES
}

fn estimate_bytes(name: &str) -> u64 {
    COLLECTION_BYTES + BYTES_PER_NAME_BYTE * name.len() as u64
}

impl CollectionMemory {
    pub fn new(limit_bytes: u64) -> Self {
        Self { limit_bytes: Some(limit_bytes), measured: (0, 0) }
    }

    /// Fails if collections with `names` do not fit beside those of `view` and `proposed_count` others.
    pub fn check_names<'a>(
        &mut self,
        view: &CatalogView,
        names: impl Iterator<Item = &'a str>,
        proposed_count: usize,
    ) -> Result<()> {
        let new_bytes: u64 = names.map(estimate_bytes).sum();
        let Some(limit_bytes) = self.limit_bytes.filter(|_| new_bytes > 0) else { return Ok(()) };
        let count = view.iter_collections().len() as u64;
        if 64 * count.abs_diff(self.measured.0) > count {
            self.measured =
                (count, view.iter_collections().map(|it| estimate_bytes(&it.name)).sum());
        }
        let mean_bytes = self.measured.1.checked_div(self.measured.0).unwrap_or(COLLECTION_BYTES);
        let required_bytes = (count + proposed_count as u64) * mean_bytes + new_bytes;
        if required_bytes <= limit_bytes {
            return Ok(());
        }
        let message = format!(
            "the collections would not fit a node's memory, so drop some or raise --memory-limit on every node: \
             collection_count={count}, required_bytes={required_bytes}, limit_bytes={limit_bytes}"
        );
        Err(Error::overloaded(message, RETRY_AFTER))
    }
}
