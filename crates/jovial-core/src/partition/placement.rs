//! Follows the catalog: creates and drops collections, and moves them in and out.
//!
//! A move has four steps, each recorded in a log, so any of the leaders may fail at any point:
//!
//! 1. The origin stops advancing the collection's since. The destination copies the contents at
//!    since, and then the updates in rounds, while the origin goes on serving.
//! 2. When a round fits in one page, the origin *freezes* the collection: it refuses every request
//!    for it, and waits for its undecided transactions.
//! 3. The destination logs the last updates with the collection's state, its holds and the origin's
//!    closed timestamp, and starts to serve it.
//! 4. The catalog assigns the collection to the destination, and the origin deletes its copy.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jovial_proto::data::HoldDescription;
use jovial_proto::read::{Cursor, ReadPage};
use jovial_types::{CollectionId, CollectionKind, GroupId, LeaseId, Timestamp};
use serde::{Deserialize, Serialize};

use super::{Collection, Effect, Export, Partition, TimelineJumps};
use crate::storage::StorageCommand;

/// A move does not wait for a stage that has been idle for longer. Its commit then fails.
const MAX_STAGE_IDLE_TIME: Duration = Duration::from_secs(10);

/// What the catalog says about a collection that concerns this partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    pub kind: CollectionKind,
    pub retention: Duration,
    pub is_dropped: bool,
    pub role: PlacementRole,
    /// Another collection may have had the name.
    pub has_predecessor: bool,
    pub is_hidden: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PlacementRole {
    Owner(Option<Export>),
    Destination { move_id: u32, origin: GroupId },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Import {
    pub move_id: u32,
    pub origin: GroupId,
    pub progress: ImportProgress,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportProgress {
    /// The number of pages imported. It orders the pages, so a duplicate is ignored.
    pub page_count: u64,
    /// Every update at or below this time is imported.
    pub through: Option<Timestamp>,
    /// The timestamp and the cursor of an unfinished round.
    pub round: Option<(Timestamp, Cursor)>,
    /// Whether a round of updates fit in one page, so that the origin should freeze.
    pub is_caught_up: bool,
}

/// Everything but the data of a collection that is frozen at its origin.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MovedCollection {
    pub state: Collection,
    pub holds: Vec<HoldDescription>,
    /// At or above every timestamp that the origin revealed for the collection.
    pub closed: Timestamp,
    /// The origin's watermark of each lease. Without them, a delayed send that the origin would
    /// refuse could take effect on a partition that the collection returns to.
    pub watermarks: Vec<(LeaseId, u64)>,
    pub jumps: TimelineJumps,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImportPage {
    pub collection: CollectionId,
    pub move_id: u32,
    /// The `ImportProgress::page_count` that this page continues from.
    pub page_index: u64,
    /// `None` if the collection is a source with no readable time.
    pub page: Option<ReadPage>,
    /// Set on the last page of the move.
    pub moved: Option<MovedCollection>,
}

impl Partition {
    pub fn imports(&self) -> &BTreeMap<CollectionId, Import> {
        &self.imports
    }

    pub(super) fn apply_catalog(
        &mut self,
        version: u64,
        placements: &[(CollectionId, Option<Placement>)],
        effects: &mut Vec<Effect>,
    ) {
        if version < self.catalog_version {
            return;
        }
        self.catalog_version = version;
        let mut removed = Vec::new();
        for (collection, placement) in placements {
            match placement {
                Some(placement) => self.apply_placement(*collection, placement, effects),
                None => removed.push(*collection),
            }
        }
        self.remove_collections(&removed, effects);
    }

    fn apply_placement(
        &mut self,
        collection: CollectionId,
        placement: &Placement,
        effects: &mut Vec<Effect>,
    ) {
        let export = match placement.role {
            PlacementRole::Owner(export) => export,
            PlacementRole::Destination { move_id, .. } if self.get_served(collection).is_ok() => {
                effects.push(Effect::Imported { collection, move_id });
                None
            }
            PlacementRole::Destination { move_id, origin } => {
                if self.imports.get(&collection).is_none_or(|import| import.move_id != move_id) {
                    // A frozen copy remains if the collection left and now returns.
                    self.remove_collections(&[collection], effects);
                    self.imports.insert(
                        collection,
                        Import { move_id, origin, progress: ImportProgress::default() },
                    );
                }
                return;
            }
        };
        // The import had finished, and then began again: after this partition deleted the dropped
        // collection, or after a forced recovery.
        if self.imports.contains_key(&collection) {
            self.remove_collections(&[collection], effects);
        }
        if !self.collections.contains_key(&collection) {
            if placement.is_dropped {
                effects.push(Effect::Removed(collection));
                return;
            }
            effects.push(Effect::PlacementChanged(collection));
            let state = self.create_collection(placement);
            self.collections.insert(collection, state);
        }
        if !placement.is_hidden {
            self.publish_collection(collection);
        }
        let state = self.collections.get_mut(&collection).expect("the collection exists by now");
        (state.retention, state.export) = (placement.retention, export);
        if placement.is_dropped {
            state.dropped_at.get_or_insert(self.closed);
            self.index_dropped_table(collection);
            effects.push(Effect::PlacementChanged(collection));
        }
    }

    fn index_dropped_table(&mut self, collection: CollectionId) {
        if let Collection { kind: CollectionKind::Table, dropped_at: Some(dropped_at), .. } =
            self.collections[&collection]
        {
            self.dropped_tables.insert(collection, dropped_at.next());
        }
    }

    /// Takes one pass over the holds and the stages, however many `collections` there are.
    pub(super) fn remove_collections(
        &mut self,
        collections: &[CollectionId],
        effects: &mut Vec<Effect>,
    ) {
        let mut remove = |id: &CollectionId| {
            self.collections.remove(id).is_some() | self.imports.remove(id).is_some()
        };
        let removed: BTreeSet<_> = collections.iter().copied().filter(&mut remove).collect();
        if removed.is_empty() {
            return;
        }
        self.holds.remove_collections(&removed);
        self.stages.drop_stages(effects, |_, staged_on| removed.contains(&staged_on));
        for collection in removed {
            self.frozen.remove(&collection);
            self.dropped_tables.remove(&collection);
            effects.push(Effect::Storage(StorageCommand::DropCollection { collection }));
            effects.push(Effect::PlacementChanged(collection));
        }
    }

    /// Returns the collection if it is leaving in the move `move_id`.
    pub fn get_exported(&self, collection: CollectionId, move_id: u32) -> Option<&Collection> {
        let is_in_move =
            |state: &&Collection| state.export.is_some_and(|export| export.move_id == move_id);
        self.collections.get(&collection).filter(is_in_move)
    }

    pub fn is_frozen(&self, collection: CollectionId) -> bool {
        self.frozen.contains(&collection)
    }

    /// A staged write cannot follow its collection, so the freeze waits while one is active.
    pub fn can_freeze(&self, collection: CollectionId) -> bool {
        !self.is_frozen(collection)
            && !self.stages.has_stage_after(collection, self.closed - MAX_STAGE_IDLE_TIME)
    }

    pub(super) fn freeze_collection(
        &mut self,
        collection: CollectionId,
        move_id: u32,
        effects: &mut Vec<Effect>,
    ) {
        if self.get_exported(collection, move_id).is_some() && self.can_freeze(collection) {
            self.frozen.insert(collection);
            effects.push(Effect::PlacementChanged(collection));
        }
    }

    /// Returns the final state of a frozen collection, once no transaction can still write it.
    pub fn export_collection(&self, collection: CollectionId) -> Option<MovedCollection> {
        (self.is_frozen(collection) && !self.has_undecided_on(collection)).then(|| {
            MovedCollection {
                state: self.collections[&collection].clone(),
                holds: self.holds.describe_sets(collection),
                closed: self.closed,
                watermarks: self.attempts.list_watermarks(),
                jumps: self.jumps.clone(),
            }
        })
    }

    pub(super) fn import_page(&mut self, imported: &ImportPage, effects: &mut Vec<Effect>) {
        let ImportPage { collection, move_id, page_index, .. } = *imported;
        let is_next_page = |import: &&mut Import| {
            (import.move_id, import.progress.page_count) == (move_id, page_index)
        };
        let Some(Import { progress, .. }) = self.imports.get_mut(&collection).filter(is_next_page)
        else {
            return;
        };
        progress.page_count += 1;
        let is_first_page_of_updates = progress.through.is_some() && progress.round.is_none();
        progress.is_caught_up |= imported
            .page
            .as_ref()
            .is_none_or(|page| is_first_page_of_updates && page.next.is_none());
        if let Some(page) = &imported.page {
            for chunk in &page.chunks {
                let (timestamp, rows) = (chunk.timestamp, chunk.rows.clone());
                effects.push(Effect::Storage(StorageCommand::Write {
                    collection,
                    timestamp,
                    rows,
                }));
            }
            progress.round = page.next.clone().map(|cursor| (page.timestamp, cursor));
            if page.next.is_none() {
                progress.through = Some(page.timestamp);
            }
        }
        if let Some(moved) = &imported.moved {
            self.imports.remove(&collection);
            self.raise_closed(moved.closed);
            self.jumps.merge(&moved.jumps);
            for (lease, watermark) in &moved.watermarks {
                self.attempts.raise_watermark(*lease, *watermark);
            }
            let state = Collection {
                export: None,
                has_unconsolidated_updates: true,
                ..moved.state.clone()
            };
            self.collections.insert(collection, state);
            self.index_dropped_table(collection);
            for set in &moved.holds {
                self.holds.acquire_holds((set.lease, set.hold), &set.sinces, set.acquired_at);
            }
            effects.extend([
                Effect::PlacementChanged(collection),
                Effect::Imported { collection, move_id },
            ]);
        }
    }
}
