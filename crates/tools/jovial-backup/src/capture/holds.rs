//! The holds that keep each collection's history until its segment is durable.

use std::collections::BTreeMap;
use std::convert::Infallible;

use jovial_client::{
    Collection, CollectionDescription, CollectionId, CollectionKind, HoldMode, Lease, ReadHold,
    Result, Timestamp,
};
use jovial_reconciler::retry_transient;
use tokio::sync::Mutex;

use super::state::State;
use crate::cut::{VIEWS_TABLE_NAME, add_existing_holds, is_backed_up};

pub(super) struct CaptureHolds {
    lease: Lease,
    tenant: Option<String>,
    hold: ReadHold,
    /// Locked across each change of `hold`.
    held: Mutex<BTreeMap<CollectionId, Collection>>,
}

impl CaptureHolds {
    pub async fn new(lease: &Lease, tenant: Option<&str>) -> Result<Self> {
        let hold = lease.create_backup_hold();
        let (lease, tenant) = (lease.clone(), tenant.map(str::to_owned));
        Ok(Self { lease, tenant, hold, held: Mutex::default() })
    }

    /// Returns whether the collection `name` is captured.
    pub fn is_selected(&self, name: &str) -> bool {
        let is_own = self.tenant.as_deref().is_none_or(|it| name.split('/').next() == Some(it));
        name == VIEWS_TABLE_NAME || (is_own && is_backed_up(name))
    }

    pub async fn list_collections(&self) -> BTreeMap<CollectionId, Collection> {
        self.held.lock().await.clone()
    }

    pub fn get_since(&self, collection: &Collection) -> Timestamp {
        self.hold.get_since(collection).unwrap_or_default()
    }

    /// Holds all the remaining history of those of `ids` that still exist.
    pub async fn add_collections(&self, mut ids: Vec<CollectionId>) -> Result<()> {
        let held = self.held.lock().await;
        ids.retain(|id| !held.contains_key(id));
        drop(held);
        let found = self.lease.client().find_collections(&ids).await?.into_iter().flatten();
        self.add_holds(found.map(|collection| (collection, Timestamp::MIN)).collect()).await
    }

    async fn add_holds(&self, mut sinces: Vec<(Collection, Timestamp)>) -> Result<()> {
        let mut held = self.held.lock().await;
        // A failed call may have held some of them.
        let is_held =
            |(collection, _): &mut (Collection, _)| self.hold.get_since(collection).is_some();
        let mut added = Vec::from_iter(sinces.extract_if(.., is_held).map(|(it, _)| it));
        added.extend(add_existing_holds(&self.hold, &sinces, HoldMode::Skippable).await?);
        held.extend(added.into_iter().map(|collection| (collection.id(), collection)));
        Ok(())
    }

    /// Holds every selected collection. With `oldest`, it leaves out the history before that, unless
    /// the collection's retention keeps it anyway.
    pub async fn add_listed_collections(&self, oldest: Option<Timestamp>) -> Result<()> {
        let client = self.lease.client();
        let listed = client.list_collections(None).await?;
        let selected = listed.iter().filter(|collection| self.is_selected(collection.name()));
        let collections = Vec::from_iter(selected.map(Collection::follow_renames));
        let mut sinces = vec![Timestamp::MIN; collections.len()];
        if let Some(oldest) = oldest {
            let descriptions = client.describe_collections(&collections).await?.into_iter();
            let choose_since = |it: CollectionDescription| {
                oldest.min(it.closed - it.retention).min(it.upper.previous())
            };
            sinces = descriptions.map(choose_since).collect();
        }
        self.add_holds(collections.into_iter().zip(sinces).collect()).await
    }

    /// Holds each collection as soon as it is created, so that it cannot be dropped and deleted
    /// between two segments.
    pub async fn follow_creations(&self) -> Result<Infallible> {
        let mut watch = self.lease.client().watch_catalog(None);
        loop {
            let created = watch.next_change().await?.created;
            let selected = created.into_iter().filter(|it| self.is_selected(it.name()));
            let sinces = Vec::from_iter(selected.map(|it| (it.follow_renames(), Timestamp::MIN)));
            retry_transient("hold new collections", || self.add_holds(sinces.clone())).await?;
        }
    }

    /// Gives up the history below `state`, which is durable.
    pub async fn downgrade(&self, state: &State) -> Result<()> {
        self.hold.downgrade_each(|collection| {
            let upper = match state.collections.get(&collection.id()).map(|it| it.kind) {
                Some(CollectionKind::Table) => Some(&state.upper),
                _ => state.source_uppers.get(&collection.id()),
            };
            upper.map_or(Timestamp::MIN, |upper| state.upper.min(*upper).previous())
        });
        self.remove_collections(|id| {
            let dropped_at = state.collections.get(id).and_then(|collection| collection.dropped_at);
            dropped_at.is_some_and(|dropped_at| dropped_at < state.upper)
        })
        .await
    }

    /// Like [`Self::downgrade`], for foreign collections. They need only exist.
    pub async fn downgrade_inputs(&self, state: &State) -> Result<()> {
        self.hold.downgrade_each(|_| state.upper.previous());
        self.remove_collections(|id| state.foreign_collections.get(id) != Some(&true)).await
    }

    async fn remove_collections(&self, is_finished: impl Fn(&CollectionId) -> bool) -> Result<()> {
        let mut held = self.held.lock().await;
        let removed =
            Vec::from_iter(held.extract_if(.., |id, _| is_finished(id)).map(|(_, it)| it));
        if removed.is_empty() { Ok(()) } else { self.hold.remove(&removed).await }
    }
}
