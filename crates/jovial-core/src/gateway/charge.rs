//! What admission control charges for each request: memory, and work in one class.

use jovial_proto::control::{CatalogRequest, ControlRequest};
use jovial_proto::data::{DataRequest, Mutation, TransactionPart};
use jovial_proto::read::Query;
use jovial_types::CollectionId;
use jovial_types::limits::MAX_METADATA_BYTES;

use super::access_set::{AccessSet, try_visit_part};
use crate::catalog::CatalogView;

/// The unit of cost is one table write, or this many bytes of a request.
const BYTES_PER_COST_UNIT: usize = 1024;
/// The vote, the decision and the messages of each participant of a transaction that has several.
const PARTICIPANT_COST: usize = 4;
/// The memory that a request in flight takes beyond its frame.
pub const REQUEST_OVERHEAD_BYTES: usize = 512;
/// The memory that one collection or hold set takes in a response, decoded and encoded.
const RESPONSE_ENTRY_BYTES: usize = 256;
/// The entries that a listing of unknown length is charged for.
const LISTING_ENTRY_COUNT: usize = 4096;
/// A partition ends its descriptions after the one that passes this much metadata.
const MAX_DESCRIPTION_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Class {
    /// Keyed by tenant.
    Writes,
    /// Commits in a reserved turn, for which writes that fill the tenant's share may be waiting.
    ReservedCommits,
    /// Keyed by tenant.
    Reads,
    /// Reads of ranges with no end, keyed by tenant.
    Scans,
    /// Keyed by connection.
    Holds,
    /// Keyed by connection.
    Catalog,
}

impl Class {
    pub const COUNT: usize = 6;

    pub fn describe_excess(self) -> &'static str {
        match self {
            Self::Writes | Self::ReservedCommits => {
                "the tenant has its share of the node's writes in flight"
            }
            Self::Reads => "the tenant has its share of the node's reads in flight",
            Self::Scans => "the tenant has its share of the node's scans in flight",
            Self::Holds => "the client has its share of the node's hold changes in flight",
            Self::Catalog => "the client has its share of the catalog's requests in flight",
        }
    }

    fn for_parts(parts: &[TransactionPart]) -> Self {
        let is_reserved = parts.iter().any(|part| part.reservation.is_some());
        if is_reserved { Self::ReservedCommits } else { Self::Writes }
    }
}

/// The requests of one class and one tenant or connection, which are scheduled together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Flow(pub(super) Class, pub(super) u64);

pub struct Charge {
    pub flow: Flow,
    pub cost: u64,
}

fn get_tenant_key(catalog: &CatalogView, collection: Option<CollectionId>) -> u64 {
    let entry = collection.and_then(|collection| catalog.get_collection(collection));
    entry.map_or(u64::MAX, |entry| entry.tenant.0.into())
}

/// Returns the charge of the node that leads or coordinates `request`, which takes `request_bytes`.
pub fn get_data_charge(
    catalog: &CatalogView,
    connection_key: u64,
    request: &DataRequest,
    request_bytes: usize,
) -> Option<Charge> {
    let byte_cost = request_bytes / BYTES_PER_COST_UNIT;
    let charge_tenant = |class, cost: usize| {
        let first = AccessSet(request).try_visit(|touch| Err(touch.collection)).err();
        Some(Charge { flow: Flow(class, get_tenant_key(catalog, first)), cost: cost as u64 })
    };
    match request {
        DataRequest::Commit { parts, .. } => match &parts[..] {
            [part] => charge_tenant(Class::for_parts(parts), part.writes.len().max(1) + byte_cost),
            // The leader of each part charges for its writes.
            _ => charge_tenant(Class::for_parts(parts), parts.len()),
        },
        DataRequest::Mutate {
            mutation: Mutation::Append(_) | Mutation::Stage { .. } | Mutation::StageUpdates { .. },
            ..
        } => charge_tenant(Class::Writes, 1 + byte_cost),
        // A listen's long poll costs nothing while it waits.
        DataRequest::Read(read) if read.query.updates_after.is_some() => None,
        DataRequest::Read(read) => {
            let class = if is_unbounded(&read.query) { Class::Scans } else { Class::Reads };
            charge_tenant(class, 2 * read.query.targets.len() + byte_cost)
        }
        DataRequest::GetTimestamp
        | DataRequest::AwaitReader { .. }
        | DataRequest::Reserve { .. } => None,
        // An entry of these takes a few bytes, and far more work than a byte of a row.
        DataRequest::Mutate { .. }
        | DataRequest::ResolveNames(_)
        | DataRequest::Describe { .. }
        | DataRequest::ListHolds { .. } => Some(Charge {
            flow: Flow(Class::Holds, connection_key),
            cost: 1 + 4 * byte_cost as u64,
        }),
    }
}

/// Returns the charge for one `part` of a transaction that has several.
pub fn get_part_charge(catalog: &CatalogView, part: &TransactionPart, part_bytes: usize) -> Charge {
    let first = try_visit_part(part, &mut |touch| Err(touch.collection)).err();
    let flow = Flow(Class::for_parts(std::slice::from_ref(part)), get_tenant_key(catalog, first));
    let cost = PARTICIPANT_COST + part.writes.len() + part_bytes / BYTES_PER_COST_UNIT;
    Charge { flow, cost: cost as u64 }
}

pub fn get_catalog_charge(
    connection_key: u64,
    request: &CatalogRequest,
    request_bytes: usize,
) -> Charge {
    let cost = match request {
        CatalogRequest::WatchCollections { .. } => 0,
        CatalogRequest::ListCollections { limit, .. } => 1 + u64::from(*limit) / 64,
        _ => 1 + (4 * request_bytes / BYTES_PER_COST_UNIT) as u64,
    };
    Charge { flow: Flow(Class::Catalog, connection_key), cost }
}

/// Returns the memory that `request` and its response take, unless that is a page.
pub fn estimate_data_memory(request: &DataRequest, request_bytes: usize) -> usize {
    let response_bytes = match request {
        DataRequest::ResolveNames(names) => names.len() * RESPONSE_ENTRY_BYTES,
        DataRequest::Describe { collections, .. } => {
            let metadata_bytes = collections.len() * MAX_METADATA_BYTES;
            collections.len() * RESPONSE_ENTRY_BYTES
                + metadata_bytes.min(MAX_DESCRIPTION_BYTES + MAX_METADATA_BYTES)
        }
        DataRequest::ListHolds { collections, .. } if collections.is_empty() => {
            LISTING_ENTRY_COUNT * RESPONSE_ENTRY_BYTES
        }
        DataRequest::ListHolds { collections, .. } => collections.len() * RESPONSE_ENTRY_BYTES,
        _ => 0,
    };
    request_bytes + response_bytes + REQUEST_OVERHEAD_BYTES
}

/// Returns 0 for a request that is never refused for load.
pub fn estimate_control_memory(request: &ControlRequest, request_bytes: usize) -> usize {
    let ControlRequest::Catalog(request) = request else { return 0 };
    let entry_count = match request {
        CatalogRequest::ResolveNames(names) => names.len(),
        CatalogRequest::ResolveDroppedNames(names) => names.len(),
        CatalogRequest::ResolveIds(ids) => ids.len(),
        CatalogRequest::ListCollections { limit, .. } => LISTING_ENTRY_COUNT.min(*limit as usize),
        _ => 0,
    };
    request_bytes + entry_count * RESPONSE_ENTRY_BYTES + REQUEST_OVERHEAD_BYTES
}

pub fn measure_encoded_bytes(value: &impl serde::Serialize) -> usize {
    postcard::experimental::serialized_size(value).expect("a request is serializable")
}

/// Returns whether a range of `query` has no end.
pub fn is_unbounded(query: &Query) -> bool {
    query.targets.iter().any(|target| target.range.end.is_none())
}
