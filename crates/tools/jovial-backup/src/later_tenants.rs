//! Tells the tenants of a backup from later ones that have their names, and must inherit nothing.

use std::collections::{BTreeMap, BTreeSet};

use jovial_client::{Client, Collection, CollectionKind, Error, ErrorKind, Result, TenantState};

use crate::archive::Backup;
use crate::idempotency::is_idempotency_table;
use crate::import::is_progress_table;
use crate::publication::RestoredCollection;

pub(crate) fn get_tenant(name: &str) -> &str {
    name.split_once('/').unwrap_or_default().0
}

/// Returns whether the catalog has recorded an erasure of `tenant` since `backup`.
pub(crate) async fn is_erased_since(
    client: &Client,
    backup: &Backup,
    tenant: &str,
) -> Result<bool> {
    let erasures = client.get_tenant_details(tenant).await?.erasures.unwrap_or_default();
    Ok(erasures.iter().any(|(_, erased_at)| *erased_at > backup.manifest.timestamp))
}

/// Returns the tenants that `backup` restores or reads, that were erased since, and that have `visible`
/// collections again. One whose first table or source was restored counts as the saved tenant.
pub(crate) async fn find_later_tenants<'a>(
    client: &Client,
    backup: &'a Backup,
    visible: impl Iterator<Item = &Collection>,
) -> Result<BTreeSet<&'a str>> {
    let manifest = &backup.manifest;
    let inputs = manifest.views.iter().flat_map(|view| &view.inputs);
    let names = manifest.collections.iter().map(|record| &record.name).chain(inputs);
    let mut by_tenant = BTreeMap::from_iter(names.map(|name| (get_tenant(name), Vec::new())));
    // A restore may create these without restoring them.
    for collection in visible.filter(|it| !is_progress_table(it) && !is_idempotency_table(it)) {
        if let Some(collections) = by_tenant.get_mut(get_tenant(collection.name())) {
            collections.push(collection.clone());
        }
    }
    let mut later_tenants = BTreeSet::new();
    for (tenant, collections) in by_tenant {
        if collections.is_empty() || !is_erased_since(client, backup, tenant).await? {
            continue;
        }
        let descriptions = client.describe_collections(&collections).await?;
        let pairs = collections.iter().zip(&descriptions);
        let others =
            pairs.filter(|(it, entry)| it.kind() == CollectionKind::Table || !entry.is_derived);
        let first = others.min_by_key(|(_, entry)| entry.created_at);
        if first.is_none_or(|(it, entry)| RestoredCollection::new(it, entry).is_none()) {
            later_tenants.insert(tenant);
        }
    }
    Ok(later_tenants)
}

/// Fails if `backup` would restore a collection into one of `later_tenants` without being told to, or into a
/// tenant that is being erased.
pub(crate) async fn check_restored_tenants(
    client: &Client,
    backup: &Backup,
    later_tenants: &BTreeSet<&str>,
) -> Result<()> {
    let mut saved = backup.manifest.collections.iter().filter(|it| !it.is_renamed);
    if let Some(record) = saved.find(|it| later_tenants.contains(get_tenant(&it.name))) {
        let message = format!(
            "tenant {:?} was erased since the backup, and another has its name, so nothing was \
             restored. Restore each tenant with `--tenant TENANT`, and that one with `--as NEW`",
            get_tenant(&record.name)
        );
        return Err(Error::new(ErrorKind::AlreadyExists, message));
    }
    let names = backup.manifest.collections.iter().map(|record| get_tenant(&record.name));
    let names = BTreeSet::from_iter(names);
    let mut tenants = client.list_tenants().await?.into_iter().map(|it| it.entry);
    match tenants.find(|it| it.state != TenantState::Active && names.contains(&*it.name)) {
        None => Ok(()),
        Some(tenant) => {
            let message = format!(
                "nothing was restored, because the tenant is dropped and not erased yet: tenant={:?}",
                tenant.name
            );
            Err(Error::new(ErrorKind::Conflict, message))
        }
    }
}
