//! Keeps a request from reaching a collection that the gateway's catalog has removed.
//!
//! Its tenant is unknown, and a partition or a newer catalog may have it after a forced recovery.
//! The gateway cannot refuse a change itself, because an earlier send may have taken effect. So it
//! makes the request depend on [`CollectionId::UNASSIGNED`]: the leader then returns the recorded
//! outcome of an earlier send, or else the refusal for a removed collection.

use jovial_proto::control::{CatalogMutation, CatalogRequest, ControlRequest};
use jovial_proto::data::{Append, DataRequest, Mutation};
use jovial_proto::{Principal, Role};
use jovial_types::CollectionId;

use super::access_set::try_visit_part;
use super::authorization::{Access, needs_entry};
use super::tenants::TenantIndex;

pub struct CollectionMask<'a> {
    role: &'a Role,
    tenants: &'a TenantIndex,
}

impl<'a> CollectionMask<'a> {
    pub fn new(principal: &'a Principal, tenants: &'a TenantIndex) -> Self {
        Self { role: &principal.role, tenants }
    }

    pub fn is_masked(&self, access: Access, collection: CollectionId) -> bool {
        needs_entry(self.role, access) && self.tenants.is_removed(collection)
    }

    fn mask_id(&self, access: Access, collection: CollectionId) -> CollectionId {
        if self.is_masked(access, collection) { CollectionId::UNASSIGNED } else { collection }
    }

    pub fn mask_data_request(&self, request: &mut DataRequest) {
        match request {
            // The ids stay, because the digest that identifies the transaction covers them.
            DataRequest::Commit { parts, .. } => {
                for part in parts {
                    let result = try_visit_part(part, &mut |touch| {
                        if self.is_masked(touch.access, touch.collection) {
                            Err(())
                        } else {
                            Ok(())
                        }
                    });
                    if result.is_err() {
                        part.metadata_versions.insert(0, (CollectionId::UNASSIGNED, 0));
                    }
                }
            }
            DataRequest::Mutate { mutation, .. } => self.mask_mutation(mutation),
            DataRequest::Describe { collections, .. } => {
                collections.iter_mut().for_each(|id| *id = self.mask_id(Access::Inspect, *id));
            }
            // `authorize_data` refuses these if they name a removed collection.
            DataRequest::Read(_)
            | DataRequest::ListHolds { .. }
            | DataRequest::AwaitReader { .. }
            | DataRequest::Reserve { .. } => {}
            DataRequest::GetTimestamp
            | DataRequest::ResolveNames(_)
            | DataRequest::MutateEach { .. }
            | DataRequest::DowngradeEach { .. } => {}
        }
    }

    fn mask_mutation(&self, mutation: &mut Mutation) {
        match mutation {
            Mutation::OpenWriters(sources) => {
                let first_masked =
                    sources.iter().position(|(id, _)| self.is_masked(Access::Write, *id));
                // An id may appear only once.
                if let Some(index) = first_masked {
                    sources.truncate(index);
                    sources.push((CollectionId::UNASSIGNED, None));
                }
            }
            Mutation::AcquireHolds { sinces, .. }
            | Mutation::AcquireSkippableHolds { sinces, .. } => {
                let masked =
                    sinces.iter().map(|&(id, since)| (self.mask_id(Access::Read, id), since));
                *sinces = masked.collect();
            }
            Mutation::AdvanceSources(advances) => {
                advances
                    .iter_mut()
                    .for_each(|it| it.source = self.mask_id(Access::Write, it.source));
            }
            Mutation::Append(Append { collection, .. })
            | Mutation::ShareWriter { source: collection, .. }
            | Mutation::Stage { collection, .. }
            | Mutation::StageUpdates { collection, .. }
            | Mutation::SetMetadata { collection, .. }
            | Mutation::RestoreLoss { collection, .. }
            | Mutation::RestoreMetadata { collection, .. } => {
                *collection = self.mask_id(Access::Write, *collection);
            }
            // These need no access to a collection.
            Mutation::DowngradeHolds { .. }
            | Mutation::DowngradeHoldsUnlogged { .. }
            | Mutation::DeclareLags { .. }
            | Mutation::AdvanceHolds { .. }
            | Mutation::ReleaseHolds { .. }
            | Mutation::CancelAttempt { .. }
            | Mutation::DropStage { .. }
            | Mutation::DeferDeletions { .. } => {}
        }
    }

    pub fn mask_control_request(&self, request: &mut ControlRequest) {
        if let ControlRequest::Catalog(CatalogRequest::Mutate { mutation, .. }) = request
            && let CatalogMutation::AssignSources { collections, .. } = mutation
        {
            collections.retain(|id| !self.is_masked(Access::Alter, *id));
        }
        // The catalog changes all collections or none, and its error names the lowest absent id.
        if let ControlRequest::Catalog(CatalogRequest::Mutate { mutation, .. }) = request
            && let CatalogMutation::DropCollections(collections)
            | CatalogMutation::SwapCollections(collections)
            | CatalogMutation::SetRetention { collections, .. }
            | CatalogMutation::PublishCollections(collections) = mutation
            && collections.iter().any(|id| self.is_masked(Access::Alter, *id))
        {
            collections.push(CollectionId::UNASSIGNED);
        }
    }
}

#[cfg(test)]
mod tests;
