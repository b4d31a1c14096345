//! Tells the tenants of a backup from later ones that have their names, and must inherit nothing.
//!
//! A backup has only names. If a name was erased since, the first such erasure identifies the saved tenant.
//! A restore that creates that tenant again records this *identity* under the new id, in `system/restored_tenants`.

use std::collections::{BTreeMap, BTreeSet};

use jovial_client::{
    Client, Collection, CollectionSpec, Error, ErrorKind, Lease, ReadTarget, ReadTime, Result,
    TenantId, TenantState,
};
use jovial_reconciler::{SYSTEM_TENANT, ensure_table};

use crate::archive::Backup;

pub(crate) fn get_tenant(name: &str) -> &str {
    name.split_once('/').unwrap_or_default().0
}

fn get_table_spec() -> CollectionSpec {
    CollectionSpec::table(format!("{SYSTEM_TENANT}/restored_tenants"))
}

/// A saved tenant that was erased since its backup.
pub(crate) struct ErasedTenant {
    identity: Vec<u8>,
    /// The tenant that has the name now, if any.
    current_id: Option<TenantId>,
    /// Whether a restore has created that one as the saved tenant.
    pub is_restored: bool,
}

/// Returns `None` unless the catalog has recorded an erasure of `tenant` since `backup`.
pub(crate) async fn find_erased_tenant(
    client: &Client,
    backup: &Backup,
    tenant: &str,
) -> Result<Option<ErasedTenant>> {
    let (manifest, details) = (&backup.manifest, client.get_tenant_details(tenant).await?);
    let mut erasures = details.erasures.into_iter().flatten();
    let Some((erased_id, _)) = erasures.find(|(_, erased_at)| *erased_at > manifest.timestamp)
    else {
        return Ok(None);
    };
    let mut identities = read_identities(client).await?;
    let is_same_cluster = manifest.cluster_id == Some(client.get_cluster_id());
    // The saved tenant may itself have been restored.
    let identity = identities.remove(&encode_key(erased_id)).filter(|_| is_same_cluster);
    let identity = identity.unwrap_or_else(|| {
        format!("{}/{}", manifest.cluster_id.unwrap_or_default(), erased_id.0).into()
    });
    let current_id = details.description.map(|it| it.entry.id);
    let is_restored = current_id.and_then(|id| identities.get(&encode_key(id))) == Some(&identity);
    Ok(Some(ErasedTenant { identity, current_id, is_restored }))
}

fn encode_key(id: TenantId) -> Vec<u8> {
    id.0.to_string().into()
}

async fn read_identities(client: &Client) -> Result<BTreeMap<Vec<u8>, Vec<u8>>> {
    let tables = match client.resolve_current_collections(&[get_table_spec().name]).await {
        Err(error) if error.kind == ErrorKind::NotFound => return Ok(BTreeMap::new()),
        tables => tables?,
    };
    let snapshot = Box::pin(client.read(&[ReadTarget::all(&tables[0])], ReadTime::Latest)).await?;
    let rows = snapshot.rows(0).filter(|row| row.diff > 0);
    Ok(rows.map(|row| (row.key.to_vec(), row.value.to_vec())).collect())
}

/// Returns the tenants that `backup` restores or reads, that were erased since, and whose names others with
/// `visible` collections have.
pub(crate) async fn find_later_tenants<'a>(
    client: &Client,
    backup: &'a Backup,
    visible: impl Iterator<Item = &Collection>,
) -> Result<BTreeSet<&'a str>> {
    let live_tenants = BTreeSet::from_iter(visible.map(|it| get_tenant(it.name())));
    let inputs = backup.manifest.views.iter().flat_map(|view| &view.inputs);
    let names = backup.manifest.collections.iter().map(|record| &record.name).chain(inputs);
    let mut tenants = BTreeSet::from_iter(names.map(|name| get_tenant(name)));
    tenants.retain(|tenant| live_tenants.contains(tenant));
    for tenant in tenants.clone() {
        if find_erased_tenant(client, backup, tenant).await?.is_none_or(|it| it.is_restored) {
            tenants.remove(tenant);
        }
    }
    Ok(tenants)
}

/// Records each erased tenant that `backup` creates again under its own name. Call it once the hidden
/// collections exist, and before they are published. `lease` is the leadership of the restores.
pub(crate) async fn record_restored_tenants(
    lease: &Lease,
    backup: &Backup,
    later_tenants: &BTreeSet<&str>,
) -> Result<()> {
    let (client, manifest) = (lease.client(), &backup.manifest);
    let saved_tenant = manifest.omitted_keys.saved_name.as_deref().map(get_tenant);
    let records = manifest.collections.iter();
    let own = records.filter(|it| !it.is_renamed || saved_tenant == Some(get_tenant(&it.name)));
    let tenants = BTreeSet::from_iter(own.map(|record| get_tenant(&record.name)));
    for tenant in tenants.difference(later_tenants) {
        if let Some(ErasedTenant { identity, current_id: Some(id), is_restored: false }) =
            find_erased_tenant(client, backup, tenant).await?
        {
            let (table, key) = (ensure_table(client, get_table_spec()).await?, encode_key(id));
            let mut transaction = lease.begin_transaction();
            if let Some(previous) = read_identities(client).await?.get(&key) {
                transaction.write(&table, &key, previous, -1);
            }
            transaction.write(&table, &key, &identity, 1);
            Box::pin(transaction.commit()).await?;
        }
    }
    Ok(())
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
