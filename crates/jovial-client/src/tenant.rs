//! Describing and dropping a tenant, and following the erasure of its rows.

use jovial_proto::control::{
    CatalogMutation, CatalogRequest, ControlResponse, OwnerKind, TenantDescription, TenantDetails,
    TenantState,
};
use jovial_types::{Error, ErrorKind, NodeId, Result, TenantId};

use crate::Client;
use crate::diagnosis::{HoldReport, SavepointReport, join_values};
use crate::transport::extract_response;

/// How far the erasure of a dropped tenant is. It displays as a sentence for an operator.
#[derive(Clone, Debug)]
pub enum ErasureProgress {
    /// Its collections still exist. These are the leases with holds on them, other than sessions', or
    /// none if the partitions are about to delete them.
    Dropping(Vec<HoldReport>),
    /// Only these sessions hold its collections, and release them within 20 s. Each has all its
    /// callers' holds under one lease, so a revocation would end those of other tenants.
    AwaitingSessions(Vec<HoldReport>),
    /// No lease holds its collections, but a continuous backup has yet to save them, under these savepoints.
    AwaitingBackup(Vec<SavepointReport>),
    /// These live nodes may still have its rows on disk.
    Erasing(Vec<NodeId>),
    /// No live node has any of its rows, and its name is free.
    Erased {
        /// The nodes that were down. Each erases the rows when it is back.
        unerased_nodes: Vec<NodeId>,
    },
}

impl std::fmt::Display for ErasureProgress {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let describe = |it: &HoldReport| format!("{} on {}", it.describe_owner(), it.collection);
        match self {
            Self::Dropping(holds) if holds.is_empty() => {
                write!(formatter, "the partitions are deleting its collections")
            }
            Self::Dropping(holds) => write!(
                formatter,
                "its erasure waits for holds, which `jovial lease revoke` ends with all others of \
                 their lease: {}",
                join_values(holds.iter().map(describe))
            ),
            Self::AwaitingSessions(holds) => write!(
                formatter,
                "its erasure waits until sessions have released their holds on it: {}",
                join_values(holds.iter().map(describe))
            ),
            Self::AwaitingBackup(savepoints) => write!(
                formatter,
                "its erasure waits until a continuous backup has saved the drop, or until `jovial \
                 savepoint drop` leaves that backup a gap: {}",
                join_values(savepoints)
            ),
            Self::Erasing(nodes) if nodes.is_empty() => {
                write!(formatter, "the catalog is confirming its erasure")
            }
            Self::Erasing(nodes) => {
                write!(formatter, "its rows are being erased on node {}", join_values(nodes))
            }
            Self::Erased { unerased_nodes } if unerased_nodes.is_empty() => {
                write!(formatter, "no node has any of its rows")
            }
            Self::Erased { unerased_nodes } => write!(
                formatter,
                "no live node has any of its rows, and node {} erases them when it is back",
                join_values(unerased_nodes)
            ),
        }
    }
}

/// Returns whether the name of `details` had a tenant with `id` that is erased. Before cluster version 7, it
/// can only exclude the ids that no earlier tenant of the name can have had.
fn is_erased(details: &TenantDetails, id: TenantId) -> bool {
    match &details.erasures {
        Some(erasures) => erasures.iter().any(|(erased_id, _)| *erased_id == id),
        None => id.0 > 0 && details.description.as_ref().is_none_or(|it| id < it.entry.id),
    }
}

impl Client {
    /// Returns the state, the quota and the usage of `tenant`. Fails with `NotFound`.
    pub async fn describe_tenant(&self, tenant: &str) -> Result<TenantDescription> {
        self.get_tenant_details(tenant).await?.description.ok_or_else(|| {
            Error::new(ErrorKind::NotFound, format!("tenant does not exist: tenant={tenant:?}"))
        })
    }

    /// Like [`Self::describe_tenant`], with what its erasure waits for. It does not fail for a missing tenant.
    pub async fn get_tenant_details(&self, tenant: &str) -> Result<TenantDetails> {
        let request = CatalogRequest::DescribeTenant(tenant.to_owned());
        let response = self.query_catalog(request, self.get_deadline()).await?;
        extract_response!(response, ControlResponse::Tenant(details) => *details)
    }

    /// Drops the collections, the quota and the savepoints of the tenant with this id, and removes
    /// its collections from other savepoints. When it returns, none accepts a write. Existing holds keep
    /// their data readable, and the nodes then erase it.
    ///
    /// Repeating it changes nothing. It ignores views, so another tenant's that read the collections
    /// fail. `jovial_reconciler::drop_tenant` checks for those.
    pub async fn drop_tenant(&self, id: TenantId) -> Result<()> {
        self.complete_mutation(CatalogMutation::DropTenant(id), &[]).await.map(drop)
    }

    /// Returns how far the erasure of `tenant` is, which had `id` at its drop. Fails with `Conflict`
    /// if it is not dropped, as after a forced recovery that lost the drop, and with `NotFound` if the
    /// catalog has neither that tenant nor a record of its erasure.
    pub async fn get_erasure_progress(
        &self,
        tenant: &str,
        id: TenantId,
    ) -> Result<ErasureProgress> {
        let details = self.get_tenant_details(tenant).await?;
        let is_erased = is_erased(&details, id);
        let TenantDetails {
            description, dropped_collections, erasing_nodes, unerased_nodes, ..
        } = details;
        match description.filter(|it| it.entry.id == id).map(|it| it.entry.state) {
            None if is_erased => Ok(ErasureProgress::Erased { unerased_nodes }),
            None => {
                let message = format!(
                    "no tenant of this name has the id, and the catalog has no record of its erasure: \
                     tenant={tenant:?}, tenant_id={}",
                    id.0
                );
                Err(Error::new(ErrorKind::NotFound, message))
            }
            Some(TenantState::Erasing) => Ok(ErasureProgress::Erasing(erasing_nodes)),
            Some(TenantState::Dropping) => {
                let found = self.find_collections(&dropped_collections).await?;
                let collections = Vec::from_iter(found.into_iter().flatten());
                let holds = match collections.is_empty() {
                    true => Ok(Vec::new()),
                    false => self.report_holds(&collections).await,
                };
                // A partition may have deleted one of them meanwhile.
                let is_deleted = holds.as_ref().is_err_and(|it| it.kind == ErrorKind::NotFound);
                let holds = if is_deleted { Vec::new() } else { holds? };
                // A lease whose owner is unknown may be a session's.
                let is_shared = |it: &HoldReport| {
                    it.owner.as_ref().is_none_or(|it| it.kind == OwnerKind::Session)
                };
                let (session_holds, holds): (Vec<_>, Vec<_>) =
                    holds.into_iter().partition(is_shared);
                if holds.is_empty() && !session_holds.is_empty() {
                    return Ok(ErasureProgress::AwaitingSessions(session_holds));
                }
                if !holds.is_empty() || collections.is_empty() {
                    return Ok(ErasureProgress::Dropping(holds));
                }
                Ok(match self.report_collection_savepoints(&collections).await? {
                    savepoints if savepoints.is_empty() => ErasureProgress::Dropping(holds),
                    savepoints => ErasureProgress::AwaitingBackup(savepoints),
                })
            }
            Some(TenantState::Active) => {
                let message =
                    format!("the tenant is not dropped, so drop it again: tenant={tenant:?}");
                Err(Error::new(ErrorKind::Conflict, message))
            }
        }
    }
}
