//! The calls on tenants.

use std::collections::BTreeSet;
use std::time::Duration;

use jovial_api as api;
use jovial_client::diagnosis::format_variant;
use jovial_client::{
    Client, ErasureProgress, Error, ErrorKind, Result, TenantDescription, TenantId, TenantState,
    Timestamp,
};

use crate::access::Caller;
use crate::session::{Session, translate_fenced};

const DROP_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// An erasure's time comes from the nodes' reports, and its entry may wait for an election.
const MAX_ERASURE_TIME_LAG: Duration = Duration::from_secs(30);

/// Returns `not_found` once one of `tenants` is dropped. The hold of a slow read would delay its erasure.
pub(super) async fn wait_for_tenant_drop(client: &Client, tenants: &BTreeSet<String>) -> Error {
    loop {
        tokio::time::sleep(DROP_CHECK_INTERVAL).await;
        for tenant in tenants {
            let description = client.describe_tenant(tenant).await;
            if description.is_ok_and(|it| it.entry.state != TenantState::Active) {
                let message = format!("the tenant was dropped during the read: tenant={tenant:?}");
                return Error::new(ErrorKind::NotFound, message);
            }
        }
    }
}

impl Session {
    pub async fn list_tenants(
        &self,
        caller: &Caller,
        request: api::ListTenantsRequest,
    ) -> Result<api::ListTenantsResponse> {
        let tenant = caller.authorize_listing(&request.tenant)?;
        let _permit = self.listings.take_units(caller, 1)?;
        let _slot = self.listing_slots.wait_for_slot(caller, self.client.timeout()).await?;
        self.connection_backlog.check_capacity(caller)?;
        let mut tenants = match tenant {
            Some(tenant) => {
                Vec::from_iter(self.client.get_tenant_details(tenant).await?.description)
            }
            None => self.client.list_tenants().await?,
        };
        tenants.retain(|tenant| caller.authorize_tenant(&tenant.entry.name).is_ok());
        Ok(api::ListTenantsResponse { tenants: tenants.into_iter().map(to_api_tenant).collect() })
    }

    pub async fn drop_tenant(
        &self,
        caller: &Caller,
        request: api::DropTenantRequest,
    ) -> Result<api::DropTenantResponse> {
        caller.authorize_tenant_drop(&request.tenant)?;
        let permit = self.take_name_memory(caller, std::slice::from_ref(&request.tenant))?;
        // The end of the call stops this, so a change that runs late drops no later tenant.
        let id = self.client.describe_tenant(&request.tenant).await?.entry.id;
        if let Some(issued_at) = request.issued_at {
            self.check_tenant_issue_time(&request.tenant, Timestamp(issued_at)).await?;
        }
        let slot = self.view_slots.wait_for_slot(caller, self.client.timeout()).await?;
        let client = self.client.clone();
        let remove = async move {
            let _slot = slot;
            jovial_reconciler::drop_resolved_tenant(&client, &request.tenant, id, request.force)
                .await
        };
        self.run_to_completion(caller, permit, remove).await.map_err(translate_fenced)?;
        Ok(api::DropTenantResponse { tenant_id: id.0 })
    }

    /// Fails with `conflict` if an erased tenant may have had the name `tenant` at `issued_at`.
    async fn check_tenant_issue_time(&self, tenant: &str, issued_at: Timestamp) -> Result<()> {
        let erasures = self.client.get_tenant_details(tenant).await?.erasures.unwrap_or_default();
        let Some(&(_, erased_at)) = erasures.last() else { return Ok(()) };
        let mut is_later = erased_at > issued_at;
        // The erasure may have lasted beyond its time, but not beyond the creation of a later collection.
        if !is_later
            && issued_at < erased_at + MAX_ERASURE_TIME_LAG
            && let Some(oldest) = self.client.list_collections(Some(tenant)).await?.iter().min()
        {
            is_later = self.client.describe_collection(oldest).await?.created_at > issued_at;
        }
        if is_later {
            let message = format!(
                "a tenant of this name has been erased since the call was issued: \
                 issued_at={issued_at}, erased_at={erased_at}"
            );
            return Err(Error::new(ErrorKind::Conflict, message));
        }
        Ok(())
    }

    pub async fn get_erasure(
        &self,
        caller: &Caller,
        request: api::GetErasureRequest,
    ) -> Result<api::GetErasureResponse> {
        caller.authorize_tenant_drop(&request.tenant)?;
        let _permit = self.listings.take_units(caller, 1)?;
        let id = TenantId(request.tenant_id);
        let progress = self.client.get_erasure_progress(&request.tenant, id).await?;
        let mut response =
            api::GetErasureResponse { progress: progress.to_string(), ..Default::default() };
        if let ErasureProgress::Erased { unerased_nodes } = progress {
            response.is_erased = true;
            response.unerased_nodes = unerased_nodes.iter().map(|node| node.0).collect();
        }
        Ok(response)
    }
}

fn to_api_tenant(tenant: TenantDescription) -> api::Tenant {
    api::Tenant {
        name: tenant.entry.name.to_string(),
        state: format_variant(&tenant.entry.state),
        collection_count: tenant.collection_count,
        stored_bytes: tenant.stored_bytes,
        written_bytes: tenant.traffic.written_bytes,
        read_bytes: tenant.traffic.read_bytes,
    }
}
