//! Logs the catalog's changes to a partition, and reports what the partition has finished.

use std::collections::{BTreeMap, BTreeSet};

use jovial_proto::Rejection;
use jovial_proto::control::CollectionEntry;
use jovial_types::{CollectionId, GroupId, Timestamp};

use super::closing::InheritedVotes;
use super::proposals::{Proposals, Responder};
use crate::Caller;
use crate::catalog::CatalogView;
use crate::control::CatalogChanges;
use crate::partition::{Command, Export, Partition, Placement, PlacementRole};

fn find_placement(partition: GroupId, entry: &CollectionEntry) -> Option<Placement> {
    let move_id = entry.move_count;
    let role = if entry.partition == partition {
        PlacementRole::Owner(entry.moving_to.map(|destination| Export { move_id, destination }))
    } else if entry.moving_to == Some(partition) {
        PlacementRole::Destination { move_id, origin: entry.partition }
    } else {
        return None;
    };
    Some(Placement {
        kind: entry.kind,
        retention: entry.retention,
        is_dropped: entry.is_dropped,
        role,
        has_predecessor: entry.has_predecessor,
        is_hidden: entry.is_hidden,
    })
}

#[derive(Debug)]
pub struct CatalogSync {
    /// The catalog version through which changes are submitted. `None` before the first full pass.
    version: Option<u64>,
    /// The collections that the partition will have after the submitted commands.
    assigned: BTreeSet<CollectionId>,
    /// `Describe` requests, each with the catalog version that it waits for.
    waiting: Vec<(u64, Caller, Vec<CollectionId>, Timestamp)>,
    inherited_votes: InheritedVotes,
    pub removed: BTreeSet<CollectionId>,
    /// With the id of each move.
    pub imported: BTreeMap<CollectionId, u32>,
}

impl CatalogSync {
    pub fn new(partition: &Partition) -> Self {
        Self {
            version: None,
            assigned: BTreeSet::new(),
            waiting: Vec::new(),
            inherited_votes: InheritedVotes::new(partition),
            removed: BTreeSet::new(),
            imported: BTreeMap::new(),
        }
    }

    pub fn describe_at(
        &mut self,
        partition: &Partition,
        version: u64,
        caller: Caller,
        collections: Vec<CollectionId>,
        metadata_at: Timestamp,
    ) -> Result<(), Rejection> {
        self.inherited_votes.check_uppers(partition, &collections)?;
        self.waiting.push((version, caller, collections, metadata_at));
        Ok(())
    }

    pub fn follow_catalog(
        &mut self,
        id: GroupId,
        partition: &Partition,
        catalog: &CatalogView,
        changes: Option<&CatalogChanges>,
        proposals: &mut Proposals,
    ) {
        // A view that is older than the partition would undo what an earlier leader logged.
        if catalog.version() < partition.catalog_version().max(1) {
            return;
        }
        if self.version.is_none() {
            self.assigned =
                partition.collections().keys().chain(partition.imports().keys()).copied().collect();
        }
        if self.version.is_none() || changes.is_some_and(|changes| changes.is_everything) {
            let mut collections = self.assigned.clone();
            collections.extend(catalog.iter_partition(id).map(|entry| entry.id));
            self.submit_placements(id, catalog, &collections, proposals);
        } else if let Some(changes) = changes {
            self.submit_placements(id, catalog, &changes.collections, proposals);
        }
        self.version = Some(catalog.version());
        for (_, caller, collections, metadata_at) in
            self.waiting.extract_if(.., |(version, ..)| *version <= catalog.version())
        {
            proposals.submit_barrier(Responder::Descriptions(caller, collections, metadata_at));
        }
    }

    fn submit_placements(
        &mut self,
        id: GroupId,
        catalog: &CatalogView,
        collections: &BTreeSet<CollectionId>,
        proposals: &mut Proposals,
    ) {
        let mut placements = Vec::new();
        for collection in collections.iter().copied() {
            let placement =
                catalog.get_collection(collection).and_then(|entry| find_placement(id, entry));
            if placement.is_some() {
                self.assigned.insert(collection);
            } else if !self.assigned.remove(&collection) {
                continue;
            }
            placements.push((collection, placement));
        }
        if !placements.is_empty() {
            let command = Command::ApplyCatalog { version: catalog.version(), placements };
            proposals.submit_after_floor(command);
        }
    }

    /// Stops reporting what `catalog` already reflects.
    pub fn forget_acknowledged(&mut self, catalog: &CatalogView) {
        self.removed.retain(|collection| catalog.get_collection(*collection).is_some());
        self.imported.retain(|collection, move_id| {
            catalog.get_collection(*collection).is_some_and(|entry| entry.move_count == *move_id)
        });
    }

    /// Removes and returns the callers that still wait for the catalog.
    pub fn take_waiting_callers(&mut self) -> impl Iterator<Item = Caller> {
        self.waiting.drain(..).map(|(_, caller, ..)| caller)
    }
}
