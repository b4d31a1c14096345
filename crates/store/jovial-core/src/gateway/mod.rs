//! What a client's request must pass. A refused request has no effect.
//!
//! Any node is a gateway. Its [`RequestFilter`] validates and authorizes a request, checks its lease
//! token and bounds its memory. The request then waits in the gateway's `queue` for credits, which its
//! leader `grants`. That leader applies the quotas, to the requests of all gateways together.

mod access_set;
mod admission;
mod authorization;
mod charge;
mod collection_memory;
mod control_requests;
mod deferral;
mod disk_reserve;
mod grants;
mod leader_admission;
mod masking;
mod queue;
mod quotas;
mod signature;
mod tenants;
mod usage;
mod write_rates;

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use jovial_proto::control::{ClusterSecret, ControlRequest, ControlResponse, Traffic};
use jovial_proto::data::DataRequest;
use jovial_proto::frontier::PartitionSubscription;
use jovial_proto::{Principal, Rejection};
use jovial_types::CollectionId;
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;

use self::access_set::AccessSet;
pub use self::access_set::find_first_collection;
pub use self::admission::{Admission, AdmissionLimits, Permit};
pub(crate) use self::authorization::SYSTEM_TENANT;
pub use self::authorization::authorize_admin;
use self::authorization::{Access, deny};
pub use self::charge::Flow;
use self::charge::{estimate_control_memory, estimate_data_memory};
pub(crate) use self::charge::{get_charge, get_part_cost, measure_encoded_bytes};
pub use self::collection_memory::estimate_state_bytes;
pub(crate) use self::collection_memory::{CollectionMemory, MemoryGrowth};
pub use self::control_requests::ControlForward;
pub(crate) use self::control_requests::ControlRequests;
pub(crate) use self::deferral::Deferral;
pub use self::grants::Grant;
pub(crate) use self::leader_admission::LeaderAdmission;
use self::masking::CollectionMask;
pub(crate) use self::queue::{GatewayQueue, Ticket};
pub(crate) use self::quotas::RECORD_TABLE_SUFFIXES;
pub use self::quotas::TenantBytes;
use self::signature::Signer;
pub use self::signature::VerifiedTokens;
use self::tenants::TenantIndex;
pub use self::usage::CollectionSize;
pub use self::write_rates::WriteCharge;
use crate::ConnectionId;
use crate::catalog::CatalogDelta;

/// The client at the other end of a connection.
pub struct Requester {
    pub connection: ConnectionId,
    pub principal: Principal,
    /// The name and the role, which own leases and are covered by their signatures.
    pub identity: Arc<str>,
}

pub struct RequestFilter {
    tenants: RwLock<TenantIndex>,
    /// Empty until a node that joined with a blank disk hears from the catalog.
    signer: OnceLock<Signer>,
    memory: Admission,
    /// That of the collections which `tenants` does not have yet.
    deferred_traffic: Mutex<FxHashMap<CollectionId, Traffic>>,
}

impl RequestFilter {
    /// `max_bytes` bounds the memory of the requests of this node's clients.
    pub fn new(max_bytes: usize) -> Self {
        let memory = Admission::new(max_bytes);
        let (tenants, signer, deferred_traffic) = Default::default();
        Self { tenants, signer, memory, deferred_traffic }
    }

    pub fn apply_catalog_delta(&self, delta: &CatalogDelta) {
        self.tenants.write().apply_delta(delta);
    }

    pub fn get_collection_name(&self, collection: CollectionId) -> Option<Arc<str>> {
        Some(self.tenants.read().get_collection(collection)?.name.clone())
    }

    pub fn set_secret(&self, secret: &ClusterSecret) {
        self.signer.get_or_init(|| Signer::new(secret));
    }

    /// `frame_bytes` is the size of the encoded request. Masks the removed collections in `request`.
    pub fn check_data_request(
        &self,
        requester: &Requester,
        verified: &mut VerifiedTokens,
        request: &mut DataRequest,
        frame_bytes: usize,
    ) -> Result<Permit, Rejection> {
        let access_set = AccessSet(request);
        let tenants = self.tenants.read();
        authorization::authorize_data(&requester.principal, &access_set, &tenants)?;
        if let Some(lease_token) = access_set.get_lease_token()
            && !verified.verify(self.get_signer()?, lease_token, &requester.identity)
        {
            let action = format!(
                "use a lease token of lease {} that was not issued to it",
                lease_token.lease
            );
            return Err(deny(&requester.principal, &action));
        }
        let byte_count = estimate_data_memory(request, frame_bytes);
        crate::data::validate_request(request).map_err(Rejection::Failed)?;
        CollectionMask::new(&requester.principal, &tenants).mask_data_request(request);
        self.memory.admit(requester.connection.0, byte_count).map_err(Rejection::Failed)
    }

    /// Masks the removed collections in `request`.
    pub fn check_control_request(
        &self,
        requester: &Requester,
        request: &mut ControlRequest,
        frame_bytes: usize,
    ) -> Result<Permit, Rejection> {
        let tenants = self.tenants.read();
        authorization::authorize_control(&requester.principal, request, &tenants)?;
        CollectionMask::new(&requester.principal, &tenants).mask_control_request(request);
        if matches!(request, ControlRequest::Authority(_)) {
            self.get_signer()?;
        }
        let byte_count = estimate_control_memory(request, frame_bytes);
        self.memory.admit(requester.connection.0, byte_count).map_err(Rejection::Failed)
    }

    /// Returns the collections that the publisher must mask.
    pub fn check_subscription(
        &self,
        requester: &Requester,
        partitions: &[PartitionSubscription],
    ) -> Result<BTreeSet<CollectionId>, Rejection> {
        let tenants = self.tenants.read();
        let collections = partitions.iter().flat_map(|partition| &partition.collections);
        collections.clone().try_for_each(|collection| {
            authorization::authorize_collection(
                &requester.principal,
                Access::Inspect,
                *collection,
                &tenants,
            )
        })?;
        let mask = CollectionMask::new(&requester.principal, &tenants);
        Ok(collections.copied().filter(|id| mask.is_masked(Access::Inspect, *id)).collect())
    }

    /// Signs the lease tokens in `response`, and removes what `requester` may not see.
    pub fn prepare_response(&self, requester: &Requester, response: &mut ControlResponse) {
        authorization::redact_response(&requester.principal, response);
        if let Some(signer) = self.signer.get() {
            signer.sign_response(response, &requester.identity);
        }
    }

    fn get_signer(&self) -> Result<&Signer, Rejection> {
        let reason = "the node has not received the cluster's secret yet";
        self.signer.get().ok_or_else(|| Rejection::NotReady { reason: reason.into() })
    }
}
