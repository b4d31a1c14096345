//! Follows the catalog: creates and drops collections, and moves them in and out.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use jovial_proto::control::{Naming, Predecessor};
use jovial_types::{CollectionId, CollectionKind, GroupId, Timestamp};
use serde::{Deserialize, Serialize};

use super::{Collection, Effect, Export, Import, Partition, Rules};
use crate::control::{CollectionCopy, CopyState};
use crate::storage::StorageCommand;

/// What the catalog says about a collection that concerns this partition. The fields are those of
/// its `CollectionEntry`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    pub name: Arc<str>,
    pub kind: CollectionKind,
    pub retention: Duration,
    pub is_dropped: bool,
    pub role: PlacementRole,
    pub move_count: u32,
    pub arrival: Option<u32>,
    pub predecessor: Predecessor,
    pub is_hidden: bool,
    pub savepoint_since: Option<Timestamp>,
    pub naming: Option<Arc<Naming>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PlacementRole {
    Owner(Option<Export>),
    Destination {
        move_id: u32,
        origin: GroupId,
    },
    /// The origin of a finished move, which keeps its copy frozen.
    FormerOwner(Export),
    /// Like `Owner(None)`, while a `FormerOwner` keeps its copy.
    NewOwner,
}

impl PlacementRole {
    pub fn is_owner(self) -> bool {
        matches!(self, Self::Owner(_) | Self::NewOwner)
    }
}

impl Partition {
    /// Refuses every catalog version below `version`, since the catalog has lost some of them.
    pub(super) fn fence_catalog(&mut self, version: u64, effects: &mut Vec<Effect>) {
        if version > self.catalog_version {
            (self.catalog_version, self.unrecorded_until) = (version, None);
            self.record_catalog_fence();
            effects.push(Effect::ReportChanged);
        }
    }

    /// Lists every complete copy of a collection, from which a recovered catalog rebuilds itself.
    pub fn list_copies(&self) -> Vec<CollectionCopy> {
        let describe = |(id, state): (&CollectionId, &Collection)| {
            let (copy_state, move_count) = match self.imports.get(id) {
                Some(import) => (CopyState::Imported, import.move_id),
                None if self.is_frozen(*id) => (CopyState::Exported, state.move_count),
                None => (CopyState::Served, state.move_count),
            };
            CollectionCopy {
                id: *id,
                name: state.name.clone(),
                kind: state.kind,
                retention: state.retention,
                is_dropped: state.is_dropped() || self.pending_drops.contains(id),
                is_hidden: state.is_hidden(),
                move_count,
                state: copy_state,
                naming: state.naming.clone(),
            }
        };
        self.collections.iter().map(describe).collect()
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
        self.record_applied_catalog(effects);
        if self.rules >= Rules::Version3 {
            self.record_cluster_start();
        }
        if self.rules >= Rules::Version2 {
            self.unrecorded_until.get_or_insert(self.closed.next());
        }
        let mut removed = Vec::new();
        for (collection, placement) in placements {
            match placement {
                Some(placement) => self.apply_placement(*collection, placement, effects),
                None => removed.push(*collection),
            }
        }
        self.remove_collections(&removed, effects);
        // A dropped table is readable at `dropped_at`, so the next latest read must be above that.
        if self.rules >= Rules::Version2
            && placements.iter().flat_map(|(_, placement)| placement).any(|it| it.is_dropped)
        {
            self.take_stamp();
        }
    }

    /// Returns `true` only if applying `placement` now would change nothing.
    pub fn has_placement(&self, collection: CollectionId, placement: &Placement) -> bool {
        let Placement { ref name, retention, move_count, savepoint_since, .. } = *placement;
        (placement.role, placement.is_dropped) == (PlacementRole::Owner(None), false)
            && !self.imports.contains_key(&collection)
            && self.collections.get(&collection).is_some_and(|state| {
                (state.export, state.is_dropped(), state.is_hidden())
                    == (None, false, placement.is_hidden)
                    && state.naming == placement.naming
                    && (&state.name, state.retention, state.move_count, state.savepoint_since)
                        == (name, retention, move_count, savepoint_since)
            })
    }

    fn apply_placement(
        &mut self,
        collection: CollectionId,
        placement: &Placement,
        effects: &mut Vec<Effect>,
    ) {
        let export = match placement.role {
            PlacementRole::Owner(export) => export,
            PlacementRole::NewOwner => {
                // After a forced recovery, this partition may have a copy from before the collection
                // left it. The former owner's is more recent, and all its voters have it.
                if !self.imports.contains_key(&collection)
                    && !self.has_arrived(collection, placement.arrival)
                {
                    self.remove_collections(&[collection], effects);
                }
                None
            }
            PlacementRole::FormerOwner(export) => {
                return self.keep_frozen_copy(collection, export, effects);
            }
            PlacementRole::Destination { .. } if self.is_served_since_version_1(collection) => None,
            PlacementRole::Destination { move_id, origin } => {
                if self.imports.get(&collection).is_none_or(|import| import.move_id != move_id) {
                    // A frozen copy remains if the collection left and now returns.
                    self.remove_collections(&[collection], effects);
                    let (progress, rounds) = Default::default();
                    self.imports.insert(collection, Import { move_id, origin, progress, rounds });
                }
                return;
            }
        };
        if self.imports.contains_key(&collection) {
            if placement.arrival.is_some_and(|move_id| self.has_imported(collection, move_id)) {
                self.imports.remove(&collection);
                self.end_move(collection, effects);
                effects.push(Effect::Arrived(collection));
            } else {
                // The import had finished. A forced recovery lost that, or it began again after
                // this partition deleted the dropped collection.
                self.remove_collections(&[collection], effects);
            }
        }
        if !self.collections.contains_key(&collection) {
            // A collection that has moved in must not start again as an empty one.
            if placement.is_dropped || placement.arrival.is_some() {
                effects.push(Effect::Removed(collection));
                return;
            }
            effects.push(Effect::PlacementChanged(collection));
            let state = self.create_collection(placement);
            self.collections.insert(collection, state);
        }
        self.mark_outdated_copy(collection, placement.arrival);
        let exported_move = self.collections[&collection].export.map(|export| export.move_id);
        if self.rules >= Rules::Version3
            && exported_move.is_some()
            && exported_move <= placement.arrival
        {
            self.mark_undone_move(collection);
        }
        if !placement.is_hidden {
            self.publish_collection(collection);
        }
        if self.rules >= Rules::Version2 && self.collections[&collection].export != export {
            self.end_move(collection, effects);
        }
        self.log_placement(collection, placement);
        self.mark_displaced(collection, &placement.name);
        let state = self.collections.get_mut(&collection).expect("the collection exists by now");
        (state.retention, state.export) = (placement.retention, export);
        state.savepoint_since = placement.savepoint_since;
        self.index.add_collection(collection, state);
        if placement.role.is_owner() {
            (state.name, state.move_count) = (placement.name.clone(), placement.move_count);
            self.apply_naming(collection, placement, effects);
        }
        if !placement.is_dropped {
            return;
        }
        // A transaction that has a yes vote here may commit at any later timestamp.
        if self.rules >= Rules::Version3 && self.has_undecided_on(collection) {
            self.pending_drops.insert(collection);
        } else {
            self.drop_collection(collection, effects);
        }
    }

    fn drop_collection(&mut self, collection: CollectionId, effects: &mut Vec<Effect>) {
        let state = self.collections.get_mut(&collection).expect("a dropped collection exists");
        if state.kind == CollectionKind::Source && !state.is_dropped() {
            self.holds.end_trailing(collection);
        }
        state.dropped_at.get_or_insert(self.closed);
        self.index.add_collection(collection, state);
        self.index_dropped_table(collection);
        effects.extend([Effect::PlacementChanged(collection), Effect::ReportChanged]);
    }

    /// Applies each pending drop whose transactions are all decided.
    pub(super) fn finish_pending_drops(&mut self, effects: &mut Vec<Effect>) {
        let pending = self.pending_drops.iter().copied();
        for collection in Vec::from_iter(pending.filter(|it| !self.has_undecided_on(*it))) {
            self.pending_drops.remove(&collection);
            self.drop_collection(collection, effects);
            self.take_stamp();
        }
    }

    pub(super) fn index_dropped_table(&mut self, collection: CollectionId) {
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
            self.record_departure(*id);
            self.attribute_writes(*id);
            let state = self.collections.remove(id);
            if let Some(state) =
                state.as_ref().filter(|it| it.is_dropped() && self.rules >= Rules::Version3)
            {
                self.deleted_collections.record_deletion(*id, state);
            }
            state.is_some() | self.imports.remove(id).is_some()
        };
        let removed: BTreeSet<_> = collections.iter().copied().filter(&mut remove).collect();
        if removed.is_empty() {
            return;
        }
        self.holds.remove_collections(&removed);
        self.stages.drop_stages(effects, |_, staged_on| removed.contains(&staged_on));
        for collection in removed {
            self.frozen.remove(&collection);
            self.index.remove_collection(collection);
            self.pending_drops.remove(&collection);
            self.end_move(collection, effects);
            self.dropped_tables.remove(&collection);
            effects.push(Effect::Storage(StorageCommand::DropCollection { collection }));
            effects.push(Effect::PlacementChanged(collection));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::partition::{Command, Entry};

    #[test]
    fn refuse_times_of_an_unrecorded_predecessor_if_the_first_term_preceded_the_timeline() {
        let (mut partition, present) = (Partition::default(), Timestamp(1_800_000_000_000_000));
        let create_table = |id, predecessor| {
            let retention = Duration::from_secs(3600);
            let (name, is_dropped, move_count, arrival, is_hidden) = Default::default();
            let (kind, role) = (CollectionKind::Table, PlacementRole::Owner(None));
            let placement = Placement {
                name,
                kind,
                retention,
                is_dropped,
                role,
                move_count,
                arrival,
                predecessor,
                is_hidden,
                savepoint_since: None,
                naming: None,
            };
            Command::ApplyCatalog {
                version: 1,
                placements: vec![(CollectionId(id), Some(placement))],
            }
        };
        for (stamp, command) in [
            (Timestamp(20_001), Command::BeginCheckedTerm { term: 1 }),
            (Timestamp(20_002), create_table(1, Predecessor::None)),
            (present, create_table(2, Predecessor::Unrecorded)),
            (present + Duration::from_secs(1), create_table(3, Predecessor::Unrecorded)),
        ] {
            let entry = Entry::new(stamp, partition.closed(), vec![command]);
            partition.apply_entry(&entry, &mut Vec::new(), drop);
        }
        for id in [2, 3] {
            assert_eq!(partition.collections[&CollectionId(id)].since, present, "id={id}");
        }
    }
}
