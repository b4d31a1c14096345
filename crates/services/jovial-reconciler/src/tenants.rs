//! Dropping a tenant together with the definitions of its views.

use jovial_client::{Client, Error, ErrorKind, LeaseOptions, OwnerKind, Result, TenantId};

use crate::catalog::{list_records, read_records};
use crate::definition::{DefinitionRecord, get_views_table_spec};
use crate::repair_views;

/// Like [`Client::drop_tenant`], and retracts the definitions of the tenant's views. Returns the id
/// for [`Client::get_erasure_progress`].
///
/// A view of another tenant may have copies of the rows, which no erasure would remove. So this fails
/// with `conflict` while one reads the tenant, unless `is_forced`. That view then fails, and keeps its contents.
pub async fn drop_tenant(client: &Client, tenant: &str, is_forced: bool) -> Result<TenantId> {
    let id = client.describe_tenant(tenant).await?.entry.id;
    let is_own = |name: &str| name.split('/').next() == Some(tenant);
    if !is_forced {
        let mut readers = list_records(client).await?;
        readers.retain(|record| !is_own(&record.view.output.name));
        let inputs = readers.iter().flat_map(|it| it.iter_inputs().map(move |input| (it, input)));
        let inputs = Vec::from_iter(inputs.filter(|(_, input)| is_own(&input.name)));
        let ids = Vec::from_iter(inputs.iter().map(|(_, input)| input.id));
        let mut entries = client.get_catalog_entries(&ids).await?.into_iter();
        if let Some(index) = entries.position(|entry| entry.is_some_and(|it| !it.is_dropped)) {
            let message = format!(
                "view {:?} of another tenant reads {:?}, so drop that view first, or force the drop",
                inputs[index].0.view.output.name, inputs[index].1.name
            );
            return Err(Error::new(ErrorKind::Conflict, message));
        }
    }
    client.drop_tenant(id).await?;
    let retract_definitions = async {
        let records =
            read_records::<DefinitionRecord>(client, &get_views_table_spec().name).await?;
        if !records.iter().any(|record| is_own(&record.view.output.name)) {
            return Ok(());
        }
        let lease = client.open_lease(LeaseOptions::new(OwnerKind::Client, "drop")).await?;
        let result = repair_views(&lease).await;
        // A lease that is not closed expires by itself.
        let _ = lease.close().await;
        result.map(drop)
    };
    if let Err(error) = retract_definitions.await {
        tracing::warn!(tenant, %error, "leaving the definitions of a dropped tenant's views to a later call");
    }
    Ok(id)
}
