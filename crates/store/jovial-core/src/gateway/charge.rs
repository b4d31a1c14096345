//! What flow control charges for each request: memory, and work in one class.

use jovial_proto::WorkClass;
use jovial_proto::control::{CatalogRequest, ControlRequest};
use jovial_proto::data::{DataRequest, TransactionPart};
use jovial_types::CollectionId;
use jovial_types::limits::MAX_METADATA_BYTES;

use super::access_set::{find_first_collection, try_visit_part};
use crate::catalog::CatalogView;

/// The unit of cost is one table write, or this many bytes of a request.
const BYTES_PER_COST_UNIT: usize = 1024;
/// The vote, the decision and the messages of each participant of a transaction that has several.
const PARTICIPANT_COST: usize = 4;
/// The memory that a request in flight takes beyond its frame.
pub const REQUEST_OVERHEAD_BYTES: usize = 512;
/// The memory that one collection or hold set takes in a response, decoded and encoded.
const RESPONSE_ENTRY_BYTES: usize = 256;
/// The memory of a decoded target or precondition, with the data that is pinned for it.
const RANGE_BYTES: usize = 256;
/// The entries that a listing of unknown length is charged for.
const LISTING_ENTRY_COUNT: usize = 4096;
/// A partition ends its descriptions after the one that passes this much metadata.
const MAX_DESCRIPTION_BYTES: usize = 1 << 20;

/// The later pages of a scan are full.
const SCAN_PAGE_COST: usize = 64;
/// A poll costs 1 for this many targets, whether or not they have updates. One with fewer is free.
const TARGETS_PER_LISTEN_COST_UNIT: usize = 32;

/// The requests of one class and one tenant or connection, which are served in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Flow {
    pub(crate) class: WorkClass,
    /// The connection for `WorkClass::Maintenance`, and otherwise the tenant.
    pub(crate) key: u64,
}

#[derive(Clone, Copy)]
pub struct Charge {
    pub flow: Flow,
    /// Above 0.
    pub cost: u64,
}

impl Charge {
    /// Returns what it counts as in a rate. A read returns one page however wide it is, and the
    /// requests behind it wait for this cost.
    pub fn get_rate_cost(self) -> u64 {
        if self.flow.class == WorkClass::BulkWrite {
            self.cost
        } else {
            self.cost.min(SCAN_PAGE_COST as u64)
        }
    }
}

fn get_tenant_key(catalog: &CatalogView, collection: Option<CollectionId>) -> u64 {
    let tenant = collection.and_then(|collection| catalog.get_collection_tenant(collection));
    tenant.map_or(u64::MAX, |tenant| tenant.0.into())
}

/// Returns the charge for `request`, which takes `request_bytes`, or `None` if it is free. A
/// transaction of several parts costs each leader `get_part_cost` instead.
pub fn get_charge(
    catalog: &CatalogView,
    connection_key: u64,
    request: &DataRequest,
    request_bytes: usize,
) -> Option<Charge> {
    let (class, byte_cost) =
        (WorkClass::of_request(request, request_bytes)?, request_bytes / BYTES_PER_COST_UNIT);
    let cost = match (class, request) {
        // An entry of these takes a few bytes, and far more work than a byte of a row.
        (WorkClass::Maintenance, _) => 1 + 4 * byte_cost,
        (_, DataRequest::Read(read)) if read.query.cursor.is_some() && class.is_bulk() => {
            SCAN_PAGE_COST
        }
        (WorkClass::Listen, DataRequest::Read(read)) => {
            read.query.targets.len() / TARGETS_PER_LISTEN_COST_UNIT
        }
        (_, DataRequest::Read(read)) => 2 * read.query.targets.len() + byte_cost,
        (_, DataRequest::Commit { parts, .. }) => parts[0].writes.len().max(1) + byte_cost,
        _ => 1 + byte_cost,
    };
    // The later pages of a listen read rows, as those of a scan do.
    let has_cursor = matches!(request, DataRequest::Read(read) if read.query.cursor.is_some());
    let class = if has_cursor && class == WorkClass::Listen { WorkClass::Scan } else { class };
    let key = match class {
        WorkClass::Maintenance => connection_key,
        _ => get_tenant_key(catalog, find_first_collection(request)),
    };
    (cost > 0).then_some(Charge { flow: Flow { class, key }, cost: cost as u64 })
}

/// Returns the cost of one `part` of a transaction that has several.
pub fn get_part_cost(part: &TransactionPart) -> u64 {
    let row_bytes: usize = part.writes.iter().map(|(_, rows)| rows.byte_count()).sum();
    (PARTICIPANT_COST + part.writes.len() + row_bytes / BYTES_PER_COST_UNIT) as u64
}

pub fn get_part_charge(catalog: &CatalogView, part: &TransactionPart, part_bytes: usize) -> Charge {
    let key = get_tenant_key(catalog, try_visit_part(part, &mut |it| Err(it.collection)).err());
    let class = WorkClass::of_write(part.reservation.is_some(), part_bytes);
    Charge { flow: Flow { class, key }, cost: get_part_cost(part) }
}

pub fn get_catalog_cost(request: &CatalogRequest, request_bytes: usize) -> usize {
    match request {
        CatalogRequest::WatchCollections { .. } => 0,
        CatalogRequest::ListCollections { limit, .. } => 1 + *limit as usize / 64,
        _ => 1 + 4 * request_bytes / BYTES_PER_COST_UNIT,
    }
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
        DataRequest::DowngradeEach { mutations, .. } => mutations.len() * REQUEST_OVERHEAD_BYTES,
        _ => 0,
    };
    let range_count = match request {
        // A poll pins nothing while it waits, and the limit on holds bounds the targets of listens.
        DataRequest::Read(read) if !read.is_long_poll() => read.query.targets.len(),
        DataRequest::Commit { parts, .. } => parts.iter().map(|it| it.preconditions.len()).sum(),
        _ => 0,
    };
    request_bytes + range_count * RANGE_BYTES + response_bytes + REQUEST_OVERHEAD_BYTES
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
