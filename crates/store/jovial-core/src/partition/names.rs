//! A partition's side of a rename, which `catalog/renames.rs` describes.

use jovial_proto::Refusal;
use jovial_proto::control::Naming;
use jovial_proto::data::TransactionPart;
use jovial_types::{CollectionId, CollectionKind, LeaseId, Timestamp};

use super::undecided::iter_used;
use super::{Collection, Effect, Partition, Placement, Rules};

impl Collection {
    pub fn get_name_version(&self) -> u64 {
        Naming::get_version(&self.naming)
    }

    /// Refuses a request whose sender has to look the collection up again.
    pub fn check_name_version(&self, id: CollectionId, name_version: u64) -> Result<(), Refusal> {
        match self.get_name_version() == name_version {
            true => Ok(()),
            false => Err(Refusal::Moved { collection: id }),
        }
    }
}

impl Partition {
    /// Follows the beginning or the end of a rename of `id`.
    pub(super) fn apply_naming(
        &mut self,
        id: CollectionId,
        placement: &Placement,
        effects: &mut Vec<Effect>,
    ) {
        if self.collections[&id].naming == placement.naming {
            return;
        }
        let stamp = self.take_stamp();
        let state = self.collections.get_mut(&id).expect("the collection exists");
        state.naming = placement.naming.clone();
        // An append has no name version. The replicas of a view use its id, and go on.
        let is_shared_by_id =
            state.is_writer_shared && state.named_generation != Some(state.generation());
        if state.kind == CollectionKind::Source && !(state.is_derived && is_shared_by_id) {
            state.writer = Some((state.get_next_generation().max(stamp.0), LeaseId(0)));
            state.is_writer_shared = false;
        }
        // A caller may have a metadata version of the collection that had the name.
        if state.naming.as_ref().is_some_and(|it| it.is_reused && it.pending_name.is_none()) {
            self.record_replaced_metadata(id, stamp);
            let state = self.collections.get_mut(&id).expect("the collection exists");
            state.metadata_version = state.get_next_version(state.metadata_version).max(stamp.0);
            state.metadata_changed_at = stamp;
        }
        effects.extend([Effect::PlacementChanged(id), Effect::ReportChanged]);
    }

    /// Refuses an acquire of `sinces` unless each collection has its entry of `name_versions`.
    pub(super) fn check_held_names(
        &self,
        sinces: &[(CollectionId, Timestamp)],
        name_versions: &[Option<u64>],
    ) -> Result<(), Refusal> {
        if self.rules < Rules::Version6 {
            return Ok(());
        }
        sinces.iter().zip(name_versions).try_for_each(|((id, _), name_version)| {
            name_version.map_or(Ok(()), |it| self.get_served(*id)?.check_name_version(*id, it))
        })
    }

    /// Returns a timestamp at or above every use of `id` under an earlier name version than
    /// `name_version`, or `None` while one may follow.
    pub fn find_former_name_end(&self, id: CollectionId, name_version: u64) -> Option<Timestamp> {
        let state = self.collections.get(&id)?;
        // A transaction that has a yes vote here may commit at any later timestamp. One that has
        // `name_version` is from a handle by id, and a steady load of those must not delay the rename.
        let has_former_name = |part: &TransactionPart| {
            part.name_versions.get(&id) != Some(&name_version) && iter_used(part).any(|it| it == id)
        };
        if state.get_name_version() != name_version
            || self.iter_undecided_parts().any(has_former_name)
        {
            return None;
        }
        Some(match state.kind {
            CollectionKind::Table => self.closed.max(state.last_write),
            CollectionKind::Source => self.closed,
        })
    }
}
