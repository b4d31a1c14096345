//! Counts the rows that clients have written, for billing. The counts are replicated, so they survive
//! a crash and a change of leader.
//!
//! The leader *seals* the counts so far, and reports them under the seal's timestamp until the catalog
//! has added them. Only then does it propose the next seal. A new leader reports the latest seal again,
//! and the catalog ignores one that it has.

use std::collections::BTreeMap;
use std::sync::Arc;

use jovial_types::{CollectionId, Timestamp};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize, Serializer};

use super::{Effect, Partition};
use crate::storage::StorageCommand;

/// Row bytes by the name of their tenant. An erasure frees a name only once these are billed.
pub type TenantWrites = BTreeMap<String, u64>;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct WriteMeter {
    /// The row bytes since the latest seal, of the collections that the partition has.
    #[serde(serialize_with = "serialize_in_order")]
    by_collection: FxHashMap<CollectionId, u64>,
    /// Those of the collections that it has removed.
    by_tenant: TenantWrites,
    /// The row bytes between the two latest seals.
    pub sealed: Arc<TenantWrites>,
    /// It rises with each seal, and is `MIN` before the first.
    pub sealed_at: Timestamp,
}

/// The checkpoints of all replicas must be equal.
fn serialize_in_order<S: Serializer>(
    counts: &FxHashMap<CollectionId, u64>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_map(BTreeMap::from_iter(counts))
}

impl WriteMeter {
    pub fn has_unsealed_bytes(&self) -> bool {
        !self.by_collection.is_empty() || !self.by_tenant.is_empty()
    }

    /// Follows a forced recovery, since a lost entry may have sealed these counts.
    pub(super) fn discard_unsealed_bytes(&mut self) {
        self.by_collection.clear();
        self.by_tenant.clear();
    }
}

impl Partition {
    pub fn write_meter(&self) -> &WriteMeter {
        &self.write_meter
    }

    /// Returns whether the meter has counted the latest entry, as it does from cluster version 7 on.
    pub fn is_entry_metered(&self) -> bool {
        self.rules >= super::Rules::Version6
    }

    /// Returns the collection and the size of the rows in `command`, an effect of the latest entry.
    pub fn measure_rows(&self, command: &StorageCommand) -> Option<(CollectionId, u64)> {
        let (collection, rows) = match command {
            StorageCommand::Write { collection, rows, .. } => (*collection, rows),
            StorageCommand::Stage { stage, rows, .. } => (self.get_stage_collection(*stage)?, rows),
            _ => return None,
        };
        Some((collection, rows.byte_count() as u64))
    }

    pub(super) fn count_written_rows(&mut self, effects: &[Effect]) {
        for effect in effects {
            if let Effect::Storage(command) = effect
                && let Some((collection, byte_count)) = self.measure_rows(command)
            {
                *self.write_meter.by_collection.entry(collection).or_default() += byte_count;
            }
        }
    }

    /// Moves the count of `collection` to its tenant. It must precede the collection's removal.
    pub(super) fn attribute_writes(&mut self, collection: CollectionId) {
        if let Some(byte_count) = self.write_meter.by_collection.remove(&collection)
            && let Some(state) = self.collections.get(&collection)
            && let Some((tenant, _)) = state.name.split_once('/')
        {
            *self.write_meter.by_tenant.entry(tenant.to_owned()).or_default() += byte_count;
        }
    }

    /// Does nothing unless the latest seal is the one at `billed_at`.
    pub(super) fn seal_writes(&mut self, billed_at: Timestamp) {
        if billed_at != self.write_meter.sealed_at {
            return;
        }
        for collection in Vec::from_iter(self.write_meter.by_collection.keys().copied()) {
            self.attribute_writes(collection);
        }
        self.write_meter.sealed = Arc::new(std::mem::take(&mut self.write_meter.by_tenant));
        self.write_meter.sealed_at = self.closed.max(billed_at.next());
    }
}
