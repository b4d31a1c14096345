//! The collections of other tenants than the captured one. A view may read them, and a restore finds its
//! inputs by their names of the restored timestamp.

use std::collections::BTreeSet;
use std::sync::Arc;

use jovial_client::{CollectionDescription, CollectionEntry, CollectionId, Result, Timestamp};
use jovial_reconciler::list_views;
use serde::{Deserialize, Serialize};

use super::planner::Planner;
use super::state::{State, Versions};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ForeignName {
    /// It was never renamed, so a definition has its name.
    Original,
    Renamed(Arc<str>),
    Dropped,
    Unknown,
}

impl State {
    pub fn get_foreign_name(&self, id: CollectionId, timestamp: Timestamp) -> ForeignName {
        if let Some(names) = self.foreign_changes.get(&id) {
            return names.get_at(timestamp).clone();
        }
        match (self.foreign_collections.get(&id), self.foreign_names.get(&id)) {
            (Some(true), None) => ForeignName::Original,
            (Some(true), Some(name)) => ForeignName::Renamed(name.clone()),
            _ => ForeignName::Dropped,
        }
    }

    /// Records that `id` has `name` from `timestamp` on. Call it before changing the latest name.
    fn push_foreign_name(&mut self, id: CollectionId, timestamp: Timestamp, name: ForeignName) {
        let latest = self.get_foreign_name(id, Timestamp::MAX);
        if latest != name {
            self.foreign_changes.entry(id).or_insert(Versions::new(latest)).push(timestamp, name);
        }
    }

    /// `is_listed` says that the entries before this one are missing.
    pub(super) fn apply_foreign_entry(&mut self, entry: &CollectionEntry, is_listed: bool) {
        let is_new = !self.foreign_collections.contains_key(&entry.id);
        if entry.is_dropped {
            return self.drop_foreign_collection(entry.id);
        }
        self.foreign_collections.insert(entry.id, true);
        let Some(naming) = &entry.naming else {
            // A forced recovery may have lost a rename. A difference cannot remove a name.
            self.foreign_changes.remove(&entry.id);
            self.foreign_names.entry(entry.id).and_modify(|name| name.clone_from(&entry.name));
            return;
        };
        let from = naming.renamed_at.next();
        if (is_listed || is_new) && from > self.start {
            self.foreign_changes.insert(entry.id, Versions::new(ForeignName::Unknown));
        }
        self.push_foreign_name(entry.id, from, ForeignName::Renamed(entry.name.clone()));
        self.foreign_names.insert(entry.id, entry.name.clone());
    }

    /// The time of the drop is unknown until [`Planner::read_foreign_drops`] finds it.
    pub(super) fn drop_foreign_collection(&mut self, id: CollectionId) {
        if self.foreign_collections.get(&id) == Some(&true) {
            self.push_foreign_name(id, Timestamp::MAX, ForeignName::Dropped);
            self.foreign_collections.insert(id, false);
        }
    }
}

impl Planner<'_> {
    /// Holds the foreign inputs of the tenant's views, so that none is deleted before its drop is read.
    /// `views` describes the table of definitions.
    pub(super) async fn hold_foreign_inputs(&self, views: &CollectionDescription) -> Result<()> {
        let Some(tenant) = &self.state.tenant else { return Ok(()) };
        if views.last_write < self.state.start && !self.capture.is_resuming() {
            return Ok(());
        }
        let mut views = list_views(self.client).await?;
        views.retain(|view| view.output.name.split('/').next() == Some(tenant));
        let inputs = views.iter().flat_map(|view| &view.inputs).map(|input| input.id);
        let inputs = inputs.filter(|id| self.state.foreign_collections.contains_key(id));
        self.capture.input_holds.add_collections(Vec::from_iter(BTreeSet::from_iter(inputs))).await
    }

    /// Gives each drop that this plan has seen its timestamp, if the collection still exists.
    pub(super) async fn read_foreign_drops(&mut self) -> Result<()> {
        let has_new_drop =
            |names: &Versions<_>| names.get_at(Timestamp::MAX.previous()) != names.get_latest();
        let dropped = self.state.foreign_changes.iter().filter(|(_, names)| has_new_drop(names));
        let ids = Vec::from_iter(dropped.map(|(id, _)| *id));
        let held = self.capture.input_holds.list_collections().await;
        let (start, last) = (self.state.start, self.state.upper.previous());
        for id in ids {
            let description = match held.get(&id) {
                Some(input) => {
                    self.client.describe_changes(std::slice::from_ref(input), None).await?.remove(0)
                }
                None => None,
            };
            let names = self.state.foreign_changes.get_mut(&id).expect("it has a drop");
            names.pop();
            match description.and_then(|it| it.dropped_at) {
                Some(dropped_at) => names.push(dropped_at.next(), ForeignName::Dropped),
                None => {
                    names.push(start, ForeignName::Unknown);
                    names.push(last, ForeignName::Dropped);
                }
            }
        }
        Ok(())
    }
}
