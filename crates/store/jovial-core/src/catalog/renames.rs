//! Renames and swaps collections, although clients cache names and no commit calls the catalog.
//!
//! 1. The catalog gives each collection a pending name and a new name version. Lookups of the names
//!    involved wait.
//! 2. Each partition logs that version, and refuses requests with the former one. Once the transactions
//!    that it had accepted are decided, it reports a published timestamp above all of them.
//! 3. The catalog changes the names and the versions in one entry, and records the highest of those
//!    timestamps as `renamed_at`.
//!
//! So every use of a former name is at or below `renamed_at`, and every use of a new one begins above it.
//! Step 1 waits until the drop of the new name's previous owner is applied, and a drop waits for step 3,
//! so `renamed_at` is also above that drop.

use std::collections::BTreeMap;
use std::sync::Arc;

use jovial_proto::control::{
    CatalogMutation, CatalogRequest, CollectionEntry, EventKind, Naming, Predecessor, RestoreStep,
    split_collection_name,
};
use jovial_types::{CollectionId, Error, ErrorKind, Result, Timestamp};

use super::collections::Creation;
use super::state::Change;
use super::{CatalogState, CatalogView, strip_tenant};
use crate::control::StoredVersion;
use crate::gateway::{RECORD_TABLE_SUFFIXES, SYSTEM_TENANT};

/// The length of `Naming::earlier_renames`. A handle from before those can no longer read its past times.
const MAX_EARLIER_RENAMES: usize = 15;

/// See `CollectionReport::renamed`.
pub(super) type AppliedRenames = BTreeMap<CollectionId, (u64, Timestamp)>;

impl CatalogView {
    /// Returns whether a rename in progress takes `name` from a collection, or gives it to one.
    fn is_name_changing(&self, name: &str) -> bool {
        self.find_renaming(name).is_some()
            || self.find_collection(name).is_some_and(|it| it.get_pending_name().is_some())
    }

    /// Returns whether `request` uses a name that a rename in progress is changing.
    pub(super) fn uses_changing_name(&self, request: &CatalogRequest) -> bool {
        match request {
            _ if self.iter_renaming().next().is_none() => false,
            CatalogRequest::ResolveNames(names) => names.iter().any(|it| self.is_name_changing(it)),
            CatalogRequest::Mutate {
                mutation:
                    CatalogMutation::CreateCollections { collections, .. }
                    | CatalogMutation::CreateHiddenCollections(collections)
                    | CatalogMutation::Restore { step: RestoreStep::Create(collections), .. },
                ..
            } => collections.iter().any(|new| self.is_name_changing(&new.name)),
            CatalogRequest::Mutate { mutation, name_versions, .. } => {
                let is_renaming = |id| self.get_collection(id)?.get_pending_name();
                let mut ids = mutation.get_collection_ids().iter();
                ids.any(|id| name_versions.contains_key(id) && is_renaming(*id).is_some())
            }
            _ => false,
        }
    }

    /// Iterates over the renames that `applied` ends, each with its `renamed_at`. That is `None` if a
    /// forced recovery has lost the other half of a swap, so that the rename is cancelled.
    pub(super) fn iter_ended_renames(
        &self,
        applied: &AppliedRenames,
    ) -> impl Iterator<Item = (&CollectionEntry, Option<Timestamp>)> {
        let get_end = |entry: &CollectionEntry| {
            let (version, end) = applied.get(&entry.id)?;
            (*version == entry.get_name_version()).then_some(*end)
        };
        self.iter_renaming().filter_map(move |entry| {
            let (name, end) = (entry.get_pending_name()?, get_end(entry)?);
            match self.find_collection(name).or(self.find_hidden_collection(name)) {
                None => Some((entry, Some(end))),
                Some(holder) if holder.get_pending_name() == Some(&entry.name) => {
                    Some((entry, Some(end.max(get_end(holder)?))))
                }
                Some(_) => Some((entry, None)),
            }
        })
    }
}

impl CatalogState {
    /// Fails with `not_found` unless each collection of `mutation` has the name that its caller knows.
    pub(super) fn check_name_versions(
        &self,
        mutation: &CatalogMutation,
        name_versions: &BTreeMap<CollectionId, u64>,
    ) -> Result<()> {
        for id in mutation.get_collection_ids() {
            if let Some((entry, version)) = self.view.get_collection(*id).zip(name_versions.get(id))
                && entry.get_name_version() != *version
            {
                return Err(Error::new(
                    ErrorKind::NotFound,
                    format!("collection {id} was renamed"),
                ));
            }
        }
        Ok(())
    }

    /// Fails with `already_exists` if a rename in progress gives `name` to a collection.
    pub(super) fn check_not_pending(&self, name: &str) -> Result<()> {
        if self.view.find_renaming(name).is_some() {
            let message = format!("a collection is being renamed to this name: name={name:?}");
            return Err(Error::new(ErrorKind::AlreadyExists, message));
        }
        Ok(())
    }

    fn get_renamable_entry(&self, id: CollectionId) -> Result<&CollectionEntry> {
        let entry = self.view.get_collection(id).filter(|it| !it.is_dropped && !it.is_hidden);
        let entry = entry.ok_or_else(|| {
            Error::new(ErrorKind::NotFound, format!("no such collection: collection={id}"))
        })?;
        if entry.get_pending_name().is_some() {
            let message = format!("collection {id} is being renamed");
            return Err(Error::new(ErrorKind::Conflict, message));
        }
        Ok(entry)
    }

    fn begin_rename(
        &self,
        version: StoredVersion,
        entry: &CollectionEntry,
        name: &str,
    ) -> Result<CollectionEntry> {
        let (tenant, _) = split_collection_name(name)?;
        if entry.name.split('/').next() != Some(tenant) {
            return Err(Error::invalid(format!(
                "collection {} cannot change its tenant: new_name={name:?}",
                entry.id
            )));
        }
        let is_reserved = |name: &&str| {
            tenant == SYSTEM_TENANT || RECORD_TABLE_SUFFIXES.contains(&strip_tenant(name))
        };
        if let Some(name) = [&*entry.name, name].into_iter().find(is_reserved) {
            return Err(Error::invalid(format!("a reserved name cannot change: name={name:?}")));
        }
        let mut previous = entry.naming.as_deref().cloned().unwrap_or_default();
        // The two versions are equal before the first rename, and after a cancelled one.
        if version >= StoredVersion::V6 && previous.former_version != previous.version {
            if previous.earlier_renames.len() == MAX_EARLIER_RENAMES {
                previous.earlier_renames.remove(0);
            }
            previous.earlier_renames.push((previous.former_version, previous.renamed_at));
        }
        let naming = Naming {
            version: self.view.version() + 1,
            former_version: entry.get_name_version(),
            pending_name: Some(name.into()),
            ..previous
        };
        Ok(CollectionEntry { naming: Some(Arc::new(naming)), ..entry.clone() })
    }

    pub(super) fn plan_rename(
        &self,
        version: StoredVersion,
        id: CollectionId,
        name: &str,
    ) -> Result<Change> {
        let mut change = Change::default();
        let entry = self.begin_rename(version, self.get_renamable_entry(id)?, name)?;
        self.check_not_pending(name)?;
        if self.view.find_collection(name).or(self.view.find_hidden_collection(name)).is_some() {
            let message = format!("collection exists: name={name:?}");
            return Err(Error::new(ErrorKind::AlreadyExists, message));
        }
        change
            .events
            .push((EventKind::Collection, format!("renamed {:?} to {name:?}", entry.name)));
        change.delta.collections.push(entry);
        Ok(change)
    }

    pub(super) fn plan_swap(&self, version: StoredVersion, ids: &[CollectionId]) -> Result<Change> {
        let entries = ids.iter().map(|id| self.get_renamable_entry(*id));
        let (first, second) = match entries.collect::<Result<Vec<_>>>()?[..] {
            [first, second] if first.id != second.id => (first, second),
            _ => return Err(Error::invalid("a swap needs two different collections")),
        };
        let mut change = Change::default();
        change.delta.collections = vec![
            self.begin_rename(version, first, &second.name)?,
            self.begin_rename(version, second, &first.name)?,
        ];
        let message = format!("swapped {:?} and {:?}", first.name, second.name);
        change.events.push((EventKind::Collection, message));
        Ok(change)
    }

    pub(super) fn finish_renames(
        &mut self,
        stored_version: StoredVersion,
        applied: &AppliedRenames,
    ) -> Change {
        let (mut change, version) = (Change::default(), self.view.version() + 1);
        let ended = self.view.iter_ended_renames(applied);
        for name in Vec::from_iter(ended.map(|(entry, _)| entry.name.clone())) {
            self.record_used_name(stored_version, &name);
        }
        for (entry, renamed_at) in self.view.iter_ended_renames(applied) {
            let mut naming =
                Naming { version, ..entry.naming.as_deref().cloned().unwrap_or_default() };
            let name = match naming.pending_name.take().zip(renamed_at) {
                Some((name, renamed_at)) => {
                    let predecessor =
                        self.find_predecessor(StoredVersion::V5, &name, Creation::Exclusive);
                    naming.renamed_at = renamed_at.max(naming.renamed_at);
                    // Each collection of a tenant refuses the times of an erased one already.
                    naming.is_reused = !matches!(
                        predecessor,
                        Predecessor::None | Predecessor::ErasedTenant { is_unrecorded: false, .. }
                    );
                    name
                }
                None => {
                    naming.former_version = version;
                    let message = format!("cancelled the rename of {:?}", entry.name);
                    change.events.push((EventKind::Collection, message));
                    entry.name.clone()
                }
            };
            let naming = Some(Arc::new(naming));
            change.delta.collections.push(CollectionEntry { name, naming, ..entry.clone() });
        }
        change
    }

    /// Gives `entry` another name, since a forced recovery has left its own to a second collection.
    /// A pending rename goes on.
    pub(super) fn displace_entry(&self, entry: &mut CollectionEntry) {
        let (version, tenant) = (self.view.version() + 1, entry.name.split('/').next());
        entry.name = format!("{}/recovered-{}", tenant.unwrap_or_default(), entry.id).into();
        let naming = entry.naming.as_deref().cloned().unwrap_or_default();
        entry.naming = Some(Arc::new(Naming { version, former_version: version, ..naming }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalog::recovery::Reconciliation;
    use crate::catalog::state::Action;
    use crate::catalog::tests::TestCatalog;
    use crate::control::CollectionReport;

    fn list_entries(catalog: &TestCatalog) -> Vec<CollectionEntry> {
        catalog.state.view.iter_collections().cloned().collect()
    }

    fn finish_renames(catalog: &mut TestCatalog) {
        let pending = catalog.state.view.iter_renaming();
        let applied = pending.map(|it| (it.id, (it.get_name_version(), Timestamp(it.id.0.into()))));
        catalog.apply(Action::FinishRenames(applied.collect())).unwrap();
    }

    /// Returns a catalog before, during and after a swap of `t/a` and `t/b`.
    fn list_swap_stages() -> [TestCatalog; 3] {
        [0, 1, 2].map(|stage| {
            let mut catalog = TestCatalog::with_zones(&[""]);
            let ids = catalog.create(&["t/a", "t/b"]).unwrap().iter().map(|it| it.id).collect();
            if stage > 0 {
                catalog.mutate(CatalogMutation::SwapCollections(ids)).unwrap();
            }
            if stage > 1 {
                finish_renames(&mut catalog);
            }
            catalog
        })
    }

    #[test]
    fn end_a_swap_at_the_later_of_its_two_reports() {
        let [_, mut pending, finished] = list_swap_stages();
        let entries = list_entries(&pending);
        let applied = [(entries[0].id, (entries[0].get_name_version(), Timestamp(1)))];
        pending.apply(Action::FinishRenames(applied.into())).unwrap();
        assert_eq!(list_entries(&pending), entries);
        for (entry, name) in list_entries(&finished).into_iter().zip(["t/b", "t/a"]) {
            let naming = entry.naming.unwrap();
            assert_eq!(
                (&*entry.name, naming.renamed_at, naming.is_reused),
                (name, Timestamp(2), true)
            );
        }
    }

    #[test]
    fn reserve_a_pending_name() {
        let [mut catalog, ..] = list_swap_stages();
        let ids = Vec::from_iter(list_entries(&catalog).iter().map(|it| it.id));
        let rename =
            |collection| CatalogMutation::RenameCollection { collection, name: "t/c".into() };
        catalog.mutate(rename(ids[0])).unwrap();
        assert_eq!(catalog.mutate(rename(ids[1])).unwrap_err().kind, ErrorKind::AlreadyExists);
        assert_eq!(catalog.create(&["t/c"]).unwrap_err().kind, ErrorKind::AlreadyExists);
        catalog.mutate(CatalogMutation::DropCollections(vec![ids[0]])).unwrap();
        catalog.create(&["t/c"]).unwrap();
    }

    #[test]
    fn keep_both_collections_whichever_stages_of_a_swap_a_forced_recovery_finds() {
        let entries = list_swap_stages().each_ref().map(list_entries);
        for (stage, copy_stages) in (0..27).map(|it| (it / 9, [it / 3 % 3, it % 3])) {
            let mut catalog = list_swap_stages().into_iter().nth(stage).unwrap();
            catalog.apply(Action::Recover).unwrap();
            let copies = Some([0, 1].map(|it| (&entries[copy_stages[it]][it]).into()).into());
            let report = CollectionReport { copies, ..Default::default() };
            let version = catalog.state.view.recovery_version().unwrap();
            let reports = [(entries[0][0].partition, report)].into();
            let reconciliation = Reconciliation::new(&catalog.state, version, &reports);
            catalog.apply(Action::Reconcile(reconciliation)).unwrap();
            finish_renames(&mut catalog);

            let stages = copy_stages.map(|it| it.max(stage));
            let expected = match stages {
                [0, 0 | 1] | [1, 0] => ["t/a", "t/b"],
                // Only if a partition has lost history too.
                [0, 2] => ["t/recovered-1", "t/a"],
                [2, 0] => ["t/recovered-1", "t/b"],
                _ => ["t/b", "t/a"],
            };
            let view = &catalog.state.view;
            let ids = expected.map(|name| view.find_collection(name).map(|it| it.id.0));
            assert_eq!(ids, [Some(1), Some(2)], "stage={stage}, copy_stages={copy_stages:?}");
            assert_eq!(view.iter_renaming().count(), 0);
        }
    }
}
