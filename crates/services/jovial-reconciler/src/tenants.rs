//! Dropping a tenant together with the definitions of its views.

use jovial_client::{Client, Error, ErrorKind, LeaseOptions, OwnerKind, Result, TenantId};

use crate::catalog::read_records;
use crate::definition::{DefinitionRecord, get_views_table_spec};
use crate::repair_views;

/// Like [`Client::drop_tenant`], and retracts the definitions of the tenant's views. Returns the id
/// for [`Client::get_erasure_progress`].
///
/// A view of another tenant may have copies of the rows, which no erasure would remove. So this fails
/// with `conflict` while one reads the tenant, unless `is_forced`. That view then fails, and keeps its contents.
/// If such a view is created during the call, either its creation fails or this fails with `indeterminate`.
pub async fn drop_tenant(client: &Client, tenant: &str, is_forced: bool) -> Result<TenantId> {
    let id = client.describe_tenant(tenant).await?.entry.id;
    let is_own = |name: &str| name.split('/').next() == Some(tenant);
    if !is_forced && let Some(reader) = describe_foreign_reader(client, is_own).await? {
        let message = format!("{reader}, so drop that view first, or force the drop");
        return Err(Error::new(ErrorKind::Conflict, message));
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
    if is_forced {
        return Ok(id);
    }
    // A creation that commits its definition after this read finds its input dropped, and fails.
    let problem = match describe_foreign_reader(client, is_own).await {
        Ok(None) => return Ok(id),
        Ok(Some(reader)) => format!("{reader} since the drop began, so drop that view too"),
        Err(error) => format!("cannot tell whether a new view of another tenant reads it: {error}"),
    };
    let message = format!("tenant {tenant:?} is dropped, but {problem}: tenant_id={}", id.0);
    Err(Error::new(ErrorKind::Indeterminate, message))
}

/// Describes a view that `is_own` rejects and that has an input which it accepts, given their names.
/// A view keeps the rows of a dropped input for its retention, and a hidden view has rows too.
async fn describe_foreign_reader(
    client: &Client,
    is_own: impl Fn(&str) -> bool,
) -> Result<Option<String>> {
    let mut records: Vec<DefinitionRecord> =
        read_records(client, &get_views_table_spec().name).await?;
    // A rename never changes the tenant, so the stored names suffice.
    records.retain(|record| {
        !is_own(&record.view.output.name) && record.iter_inputs().any(|it| is_own(&it.name))
    });
    for record in &records {
        let input = record.iter_inputs().find(|it| is_own(&it.name)).expect("it was retained");
        let entries = client.get_catalog_entries(&[record.view.output.id, input.id]).await?;
        if let Some(view) = entries[0].as_ref().filter(|it| !it.is_dropped) {
            let input_name = entries[1].as_ref().map_or(&*input.name, |it| &it.name);
            return Ok(Some(format!(
                "view {:?} of another tenant reads {input_name:?}",
                view.name
            )));
        }
    }
    Ok(None)
}
