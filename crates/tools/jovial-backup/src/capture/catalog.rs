//! The part of a plan that comes from the catalog: the collections, their names, and the tenants.

use std::collections::BTreeSet;
use std::sync::Arc;

use jovial_client::{CollectionEntry, Result, TenantState};

use super::gaps::Uncovered;
use super::planner::Planner;
use super::state::{CollectionState, State};
use crate::backup::read_settings;
use crate::cut::{VIEWS_TABLE_NAME, is_backed_up};
use crate::names::LaterNames;

impl Planner<'_> {
    /// Applies the catalog's changes. Returns whether it had to list the collections instead, so that
    /// their earlier names are unknown.
    pub(super) async fn read_catalog(&mut self) -> Result<bool> {
        let mut has_listed = false;
        loop {
            let State { pending_renames, catalog_version, .. } = &mut self.state;
            let changes = pending_renames.read_changes(self.client, None, catalog_version).await?;
            let Some(mut entries) = changes else {
                if std::mem::replace(&mut has_listed, true) {
                    self.wait_to_retry(|| "the catalog changes too fast to list".into()).await?;
                }
                self.list_catalog_again().await?;
                continue;
            };
            // A drop follows an entry of the live collection, unless an earlier segment has ended it.
            let live =
                BTreeSet::from_iter(entries.iter().filter(|it| !it.is_dropped).map(|it| it.id));
            entries.retain(|it| {
                live.contains(&it.id)
                    || self.state.collections.contains_key(&it.id)
                    || !self.is_selected(it)
            });
            self.apply_entries(&entries);
            return Ok(has_listed);
        }
    }

    /// Replaces what the feed has given. A forced recovery may have lost some of that.
    async fn list_catalog_again(&mut self) -> Result<()> {
        let client = self.client;
        let (version, mut entries) = self.state.pending_renames.list_entries(client, None).await?;
        self.state.catalog_version = version;
        let listed = BTreeSet::from_iter(entries.iter().map(|entry| entry.id));
        let mut others = BTreeSet::from_iter(self.state.collections.keys().copied());
        if self.state.has_change_logs {
            let dropped = client.list_dropped_entries().await?;
            others.extend(dropped.iter().filter(|it| self.is_selected(it)).map(|it| it.id));
        }
        // One that is deleted before this hold was dropped before the savepoint, if that still stands.
        let others = Vec::from_iter(others.difference(&listed).copied());
        self.capture.holds.add_collections(others.clone()).await?;
        entries.extend(client.get_catalog_entries(&others).await?.into_iter().flatten());
        if !self.state.has_change_logs || !self.capture.is_history_held(self.state.start).await? {
            let (start, end) = (self.state.start, client.get_timestamp().await?.next());
            let cause = "the catalog no longer knew its changes, and no savepoint kept them".into();
            let (tenant, collections) = Default::default();
            self.state.uncovered.push(Uncovered { tenant, collections, start, end, cause });
        }
        let foreign = self.state.foreign_collections.keys().filter(|id| !listed.contains(id));
        for id in Vec::from_iter(foreign.copied()) {
            self.state.drop_foreign_collection(id);
        }
        for entry in &entries {
            if self.state.collections.contains_key(&entry.id) {
                let collection = self.get_mut(entry.id);
                (collection.name, collection.later_names) =
                    (entry.name.clone(), LaterNames::default());
            } else if self.state.foreign_collections.contains_key(&entry.id) {
                self.state.apply_foreign_entry(entry, true);
            }
        }
        self.apply_entries(&entries);
        Ok(())
    }

    /// A later tenant of the captured one's name is another tenant.
    fn is_selected(&self, entry: &CollectionEntry) -> bool {
        let is_own = self.state.tenant_id.is_none_or(|id| id == entry.tenant);
        self.capture.holds.is_selected(&entry.name) && (is_own || &*entry.name == VIEWS_TABLE_NAME)
    }

    pub(super) fn apply_entries(&mut self, entries: &[CollectionEntry]) {
        for entry in entries.iter().filter(|entry| !entry.is_hidden) {
            self.state.tenant_ids.insert(entry.id, entry.tenant);
            if self.is_selected(entry) {
                let create_state = || Arc::new(CollectionState::new(entry));
                self.state.collections.entry(entry.id).or_insert_with(create_state);
                if entry.naming.is_some() {
                    let (start, names) =
                        (self.state.start, &mut self.get_mut(entry.id).later_names);
                    names.add_entry(entry);
                    names.forget_through(start);
                }
            } else if is_backed_up(&entry.name) {
                self.state.apply_foreign_entry(entry, false);
            }
        }
    }

    /// Adds the tenants of the collections that release 0.6.0 has captured.
    pub(super) async fn read_missing_tenant_ids(&mut self) -> Result<()> {
        let State { collections, foreign_collections, tenant_ids, .. } = &mut self.state;
        let ids = collections.keys().chain(foreign_collections.keys()).copied();
        let ids = Vec::from_iter(ids.filter(|id| !tenant_ids.contains_key(id)));
        let entries = self.client.get_catalog_entries(&ids).await?.into_iter().flatten();
        tenant_ids.extend(entries.map(|entry| (entry.id, entry.tenant)));
        Ok(())
    }

    /// Reads the quotas and the settings, and whether the captured tenant has been dropped.
    pub(super) async fn read_tenants(&mut self) -> Result<()> {
        let own_id = self.state.tenant_id;
        let tenants = self.client.list_tenants().await?.into_iter().map(|tenant| tenant.entry);
        let tenants = Vec::from_iter(tenants.filter(|it| own_id.is_none_or(|id| id == it.id)));
        self.state.is_tenant_dropped =
            own_id.is_some() && !tenants.iter().any(|it| it.state == TenantState::Active);
        let tenants = tenants.into_iter().filter(|entry| entry.state == TenantState::Active);
        let quotas = tenants.map(|entry| (entry.name.to_string(), entry.quota));
        self.state.quotas = Some(Arc::new(quotas.collect()));
        self.state.settings = read_settings(self.client, self.state.tenant.as_deref()).await?;
        Ok(())
    }
}
