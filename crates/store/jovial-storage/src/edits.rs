//! Drops and stage commits, applied to immutable data when it is read instead of by rewriting it.

use std::collections::{BTreeMap, BTreeSet};

use jovial_core::storage::StageId;
use jovial_types::{CollectionId, Timestamp};
use serde::{Deserialize, Serialize};

/// What rows are stored under.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Owner {
    Collection(CollectionId),
    Stage(StageId),
}

/// The rows stored under `owner`, moved to `timestamp` if there is one.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Alias {
    pub owner: Owner,
    pub timestamp: Option<Timestamp>,
}

impl From<Owner> for Alias {
    fn from(owner: Owner) -> Self {
        Self { owner, timestamp: None }
    }
}

/// The commit timestamp of a stage whose rows keep their own. No update can have it.
const OWN_TIMESTAMPS: Timestamp = Timestamp::MAX;

fn decode_commit_timestamp(timestamp: Timestamp) -> Option<Timestamp> {
    (timestamp != OWN_TIMESTAMPS).then_some(timestamp)
}

/// The net effect of a sequence of commands on the data that preceded them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Edits {
    /// The owners that lost their earlier data. It includes every stage in `committed`.
    cleared: BTreeSet<Owner>,
    /// The stages whose earlier data belongs to a collection.
    committed: BTreeMap<CollectionId, Vec<(StageId, Timestamp)>>,
}

impl Edits {
    pub fn is_empty(&self) -> bool {
        self.cleared.is_empty()
    }

    /// Returns whether each committed stage is cleared, and is committed only once.
    pub fn is_valid(&self) -> bool {
        let mut stages = BTreeSet::new();
        self.list_commits()
            .all(|(_, stage, _)| self.is_cleared(Owner::Stage(stage)) && stages.insert(stage))
    }

    pub fn has_dropped_collection(&self) -> bool {
        matches!(self.cleared.first(), Some(Owner::Collection(_)))
    }

    pub fn drop_owner(&mut self, owner: Owner) {
        self.cleared.insert(owner);
        if let Owner::Collection(collection) = owner {
            self.committed.remove(&collection);
        }
    }

    pub fn commit_stage(
        &mut self,
        stage: StageId,
        collection: CollectionId,
        timestamp: Option<Timestamp>,
    ) {
        if self.cleared.insert(Owner::Stage(stage)) {
            let timestamp = timestamp.unwrap_or(OWN_TIMESTAMPS);
            self.committed.entry(collection).or_default().push((stage, timestamp));
        }
    }

    /// Adds the effect of the commands that followed.
    pub fn extend(&mut self, later: &Self) {
        let (collections, stages): (Vec<Owner>, Vec<Owner>) =
            later.cleared.iter().partition(|owner| matches!(owner, Owner::Collection(_)));
        // In `later`, a surviving commit follows its collection's drop and precedes its stage's.
        collections.into_iter().for_each(|owner| self.drop_owner(owner));
        for (collection, stage, timestamp) in later.list_commits() {
            self.commit_stage(stage, collection, timestamp);
        }
        self.cleared.extend(stages);
    }

    /// Forgets the edits of the owners for which `has_data` is false.
    pub fn restrict(&mut self, has_data: impl Fn(Owner) -> bool) {
        self.cleared.retain(|owner| has_data(*owner));
        self.committed.retain(|_, stages| {
            stages.retain(|(stage, _)| has_data(Owner::Stage(*stage)));
            !stages.is_empty()
        });
    }

    pub fn is_cleared(&self, owner: Owner) -> bool {
        self.cleared.contains(&owner)
    }

    /// Returns the cleared owners, except for the stages whose data belongs to a collection.
    pub fn list_dropped_owners(&self) -> BTreeSet<Owner> {
        let committed = self.list_commits().map(|(_, stage, _)| Owner::Stage(stage)).collect();
        &self.cleared - &committed
    }

    pub fn list_commits(&self) -> impl Iterator<Item = (CollectionId, StageId, Option<Timestamp>)> {
        self.committed.iter().flat_map(|(collection, stages)| {
            stages.iter().map(|(stage, timestamp)| {
                (*collection, *stage, decode_commit_timestamp(*timestamp))
            })
        })
    }

    /// Returns where the data that is `alias` after the edits was stored before them.
    pub fn translate(&self, alias: Alias) -> impl Iterator<Item = Alias> {
        let stages = match alias.owner {
            Owner::Collection(collection) => self.committed.get(&collection),
            Owner::Stage(_) => None,
        };
        let stages = stages.into_iter().flatten().map(|(stage, timestamp)| Alias {
            owner: Owner::Stage(*stage),
            timestamp: decode_commit_timestamp(*timestamp),
        });
        (!self.is_cleared(alias.owner)).then_some(alias).into_iter().chain(stages)
    }
}
