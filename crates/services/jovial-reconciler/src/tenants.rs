//! Dropping a tenant together with the definitions of its views.

use jovial_client::{Client, Error, ErrorKind, Result, TenantId};
use tokio::time::Instant;

use crate::catalog::repair_records;
use crate::copies::list_copies;
use crate::drops::{POLL_INTERVAL, open_temporary_lease};
use crate::outlines::{read_outlines, read_upstream_outlines};

/// Like [`Client::drop_tenant`], and retracts the definitions of the tenant's views. Returns the id
/// for [`Client::get_erasure_progress`].
///
/// A view of another tenant may have copies of the rows, which no erasure would remove. So this fails
/// with `conflict` while one that reads or has read the tenant is not deleted, unless `is_forced`. That view
/// then keeps its contents. If one is defined during the call, either that fails or this fails with `indeterminate`.
pub async fn drop_tenant(client: &Client, tenant: &str, is_forced: bool) -> Result<TenantId> {
    let id = client.describe_tenant(tenant).await?.entry.id;
    drop_resolved_tenant(client, tenant, id, is_forced).await
}

/// Like [`drop_tenant`] for the tenant that had the name with `id`. It never drops a later one of that name.
pub async fn drop_resolved_tenant(
    client: &Client,
    tenant: &str,
    id: TenantId,
    is_forced: bool,
) -> Result<TenantId> {
    if !is_forced && let Some(copy) = describe_copy(client, tenant).await? {
        return Err(Error::new(ErrorKind::Conflict, format!("{copy} first, or force the drop")));
    }
    client.drop_tenant(id).await?;
    let retract_definitions = async {
        if read_outlines(client, Some(tenant)).await?.is_empty() {
            return Ok(());
        }
        let records = read_upstream_outlines(client, &[tenant]).await?;
        let lease = open_temporary_lease(client).await?;
        let result = repair_records(&lease, &records).await;
        // A lease that is not closed expires by itself.
        let _ = lease.close().await;
        result
    };
    if let Err(error) = retract_definitions.await {
        tracing::warn!(tenant, %error, "leaving the definitions of a dropped tenant's views to a later call");
    }
    if is_forced {
        return Ok(id);
    }
    // A creation or a replacement that commits its definition after this read finds its input dropped, and fails.
    let problem = match describe_copy(client, tenant).await {
        Ok(None) => return Ok(id),
        Ok(Some(copy)) => format!("since the drop began, {copy} too"),
        Err(error) => format!("cannot tell whether a new view of another tenant reads it: {error}"),
    };
    let message = format!("tenant {tenant:?} is dropped, but {problem}: tenant_id={}", id.0);
    Err(Error::new(ErrorKind::Indeterminate, message))
}

/// Describes a view of another tenant that may have rows of `tenant`, and what to do about it. An erasure covers
/// only deleted collections, so this waits for the deletion of dropped views, for half of the timeout.
async fn describe_copy(client: &Client, tenant: &str) -> Result<Option<String>> {
    let deadline = Instant::now() + client.timeout() / 2;
    let copies = list_copies(client, tenant).await?;
    let ids = Vec::from_iter(copies.iter().map(|copy| copy.view.id));
    loop {
        let views = copies.iter().zip(client.get_catalog_entries(&ids).await?);
        let views = views.filter_map(|(copy, entry)| Some((copy, entry?)));
        let Some((copy, view)) = views.min_by_key(|(_, entry)| entry.is_dropped) else {
            return Ok(None);
        };
        if view.is_dropped && Instant::now() < deadline {
            tokio::time::sleep(POLL_INTERVAL).await;
            continue;
        }
        let origin = client.get_catalog_entries(&[copy.origin.id]).await?.remove(0);
        let origin_name = origin.as_ref().map_or(&*copy.origin.name, |entry| &entry.name);
        let remedy = match view.is_dropped {
            true => "and is dropped but still held, so end its holds and savepoints",
            false => "so drop that view",
        };
        return Ok(Some(format!(
            "view {:?} of another tenant may have rows of {origin_name:?}, {remedy}",
            view.name
        )));
    }
}
