//! Admission control and quotas.
//!
//! Writes, reads, scans, hold changes and catalog requests each have their own [`FairLimiter`], so
//! an excess of one kind refuses only that kind. Lease requests are never refused for load.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use jovial_proto::control::{CatalogRequest, ControlRequest};
use jovial_proto::data::{DataRequest, Mutation};
use jovial_proto::read::Query;
use jovial_types::limits::MAX_METADATA_BYTES;
use jovial_types::{Error, Result, TenantId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::access_set::AccessSet;
use super::limiter::{FairLimiter, Ticket};
use super::tenants::TenantIndex;
use crate::{ConnectionId, Monotonic};

/// The unit of cost is one table write, or this many bytes of a request.
const BYTES_PER_COST_UNIT: usize = 1024;
/// The vote, the decision and the messages of each participant of a transaction that has several.
const PARTICIPANT_COST: usize = 4;
/// The memory that a request in flight takes beyond its frame.
const REQUEST_OVERHEAD_BYTES: usize = 512;
/// The memory that one collection or hold set takes in a response, decoded and encoded.
const RESPONSE_ENTRY_BYTES: usize = 256;
/// The entries that a listing of unknown length is charged for.
const LISTING_ENTRY_COUNT: usize = 4096;
/// A partition ends its descriptions after the one that passes this much metadata.
const MAX_DESCRIPTION_BYTES: usize = 1 << 20;
const LARGE_REQUEST_BYTES: usize = 128 << 10;
const BUSY_RETRY_AFTER: Duration = Duration::from_millis(20);
const SPACE_RETRY_AFTER: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Class {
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

/// The requests of one class and one tenant or connection, which are scheduled together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Flow(Class, u64);

struct Charge {
    class: Class,
    key: u64,
    cost: u64,
}

pub struct Admission {
    max_bytes: usize,
    /// A permit is released by its `Drop`, which takes no time parameter.
    read_clock: Box<dyn Fn() -> Monotonic + Send + Sync>,
    state: Mutex<State>,
}

struct State {
    bytes_in_flight: usize,
    /// The part of `bytes_in_flight` that each connection's large requests have.
    large_bytes: FxHashMap<ConnectionId, usize>,
    /// Indexed by `Class`.
    limiters: [FairLimiter; 6],
}

/// The share of the limits that a request has until it is dropped.
pub struct Permit {
    admission: Arc<Admission>,
    connection: ConnectionId,
    byte_count: usize,
    ticket: Option<(Class, Ticket)>,
}

impl Permit {
    pub fn get_flow(&self) -> Option<Flow> {
        self.ticket.map(|(class, ticket)| Flow(class, ticket.key))
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.admission.state.lock();
        state.bytes_in_flight -= self.byte_count;
        if self.byte_count > LARGE_REQUEST_BYTES
            && let Entry::Occupied(mut own_bytes) = state.large_bytes.entry(self.connection)
        {
            *own_bytes.get_mut() -= self.byte_count;
            if *own_bytes.get() == 0 {
                own_bytes.remove();
            }
        }
        if let Some((class, ticket)) = self.ticket {
            state.limiters[class as usize].release((self.admission.read_clock)(), ticket);
        }
    }
}

impl Admission {
    /// Each class may have at least `min_limit` in flight, and all together `max_bytes` of memory.
    pub fn new(
        min_limit: u64,
        max_bytes: usize,
        read_clock: impl Fn() -> Monotonic + Send + Sync + 'static,
    ) -> Self {
        let limiters = std::array::from_fn(|_| FairLimiter::new(min_limit, read_clock()));
        Self {
            max_bytes,
            read_clock: Box::new(read_clock),
            state: Mutex::new(State {
                bytes_in_flight: 0,
                large_bytes: FxHashMap::default(),
                limiters,
            }),
        }
    }

    pub(super) fn admit_data(
        self: &Arc<Self>,
        connection: ConnectionId,
        access_set: &AccessSet<'_>,
        tenants: &TenantIndex,
        frame_bytes: usize,
    ) -> Result<Permit> {
        let byte_cost = (frame_bytes / BYTES_PER_COST_UNIT) as u64;
        let response_bytes = estimate_response_bytes(access_set.0);
        let charge_tenant = |class, count: usize| {
            let first = access_set.try_visit(|touch| Err(touch.collection)).err();
            let tenant = first.and_then(|collection| tenants.get_collection(collection));
            let key = tenant.map_or(u64::MAX, |entry| entry.tenant.0.into());
            Some(Charge { class, key, cost: count.max(1) as u64 + byte_cost })
        };
        let charge = match access_set.0 {
            DataRequest::Commit { parts, .. } => {
                let part_cost = if parts.len() > 1 { PARTICIPANT_COST } else { 0 };
                let is_reserved = parts.iter().any(|part| part.reservation.is_some());
                charge_tenant(
                    if is_reserved { Class::ReservedCommits } else { Class::Writes },
                    parts.iter().map(|part| part.writes.len() + part_cost).sum(),
                )
            }
            DataRequest::Mutate {
                mutation: Mutation::Append(_) | Mutation::Stage { .. }, ..
            } => charge_tenant(Class::Writes, 1),
            // A listen's long poll costs nothing while it waits.
            DataRequest::Read(read) if read.query.updates_after.is_some() => None,
            DataRequest::Read(read) => {
                let class = if is_unbounded(&read.query) { Class::Scans } else { Class::Reads };
                charge_tenant(class, 2 * read.query.targets.len())
            }
            DataRequest::GetTimestamp
            | DataRequest::AwaitReader { .. }
            | DataRequest::Reserve { .. } => None,
            // An entry of these takes a few bytes, and far more work than a byte of a row.
            DataRequest::Mutate { .. }
            | DataRequest::ResolveNames(_)
            | DataRequest::Describe { .. }
            | DataRequest::ListHolds { .. } => {
                Some(Charge { class: Class::Holds, key: connection.0, cost: 1 + 4 * byte_cost })
            }
        };
        let mut permit =
            self.admit(connection, charge, frame_bytes + response_bytes + REQUEST_OVERHEAD_BYTES)?;
        if let (DataRequest::Mutate { .. }, Some((_, ticket))) = (access_set.0, &mut permit.ticket)
        {
            // It may be deferred until another request needs a log entry.
            ticket.sampled_from = None;
        }
        Ok(permit)
    }

    pub(super) fn record_applied_writes(&self, tenant: TenantId, write_count: u64) {
        let limiter = &mut self.state.lock().limiters[Class::Writes as usize];
        limiter.record_applied_work((self.read_clock)(), tenant.0.into(), write_count);
    }

    pub(super) fn admit_control(
        self: &Arc<Self>,
        connection: ConnectionId,
        request: &ControlRequest,
        frame_bytes: usize,
    ) -> Result<Permit> {
        let ControlRequest::Catalog(request) = request else {
            return self.admit(connection, None, 0);
        };
        let cost = match request {
            CatalogRequest::WatchCollections { .. } => 0,
            CatalogRequest::ListCollections { limit, .. } => 1 + u64::from(*limit) / 64,
            _ => 1 + (4 * frame_bytes / BYTES_PER_COST_UNIT) as u64,
        };
        let charge = Charge { class: Class::Catalog, key: connection.0, cost };
        let response_bytes = RESPONSE_ENTRY_BYTES
            * match request {
                CatalogRequest::ResolveNames(names) => names.len(),
                CatalogRequest::ResolveIds(ids) => ids.len(),
                CatalogRequest::ListCollections { limit, .. } => {
                    LISTING_ENTRY_COUNT.min(*limit as usize)
                }
                _ => 0,
            };
        self.admit(connection, Some(charge), frame_bytes + response_bytes + REQUEST_OVERHEAD_BYTES)
    }

    /// Refuses a request that adds rows under storage pressure or over a quota. Otherwise charges the
    /// rows to their tenants' write rates.
    pub(super) fn check_new_rows(
        &self,
        access_set: &AccessSet<'_>,
        tenants: &TenantIndex,
        storage_refusal: Option<Error>,
    ) -> Result<()> {
        if storage_refusal.is_none() && !tenants.has_quotas() {
            return Ok(());
        }
        let now = (self.read_clock)();
        let mut writes = Vec::new();
        access_set.try_visit(|touch| {
            if touch.row_bytes > 0 {
                storage_refusal.clone().map_or(Ok(()), Err)?;
                writes.extend(
                    tenants.get_owner(touch.collection).map(|tenant| (tenant, touch.row_bytes)),
                );
            }
            Ok::<_, Error>(())
        })?;
        for (tenant, _) in &writes {
            let (name, quota) = (&tenant.entry.name, tenant.entry.quota);
            if let Some(limit) = quota.storage_bytes.filter(|_| tenant.entry.is_over_storage_quota)
            {
                let message =
                    format!("tenant {name:?} is over its storage quota: storage_bytes={limit}");
                return Err(Error::overloaded(message, SPACE_RETRY_AFTER));
            }
            if let Some((delay, limit)) = tenant.get_write_delay(now).zip(quota.write_bytes_per_sec)
            {
                let message =
                    format!("tenant {name:?} is over its write quota: write_bytes_per_sec={limit}");
                return Err(Error::overloaded(message, delay));
            }
        }
        writes.into_iter().for_each(|(tenant, row_bytes)| tenant.charge_write(now, row_bytes));
        Ok(())
    }

    fn admit(
        self: &Arc<Self>,
        connection: ConnectionId,
        charge: Option<Charge>,
        byte_count: usize,
    ) -> Result<Permit> {
        let mut state = self.state.lock();
        // Large requests stop at half of the memory, which leaves the rest to small ones. Those of
        // one connection count twice against it, which leaves some to other connections.
        let is_large = byte_count > LARGE_REQUEST_BYTES;
        let max_bytes = if is_large { self.max_bytes / 2 } else { self.max_bytes };
        let own_bytes = state.large_bytes.get(&connection).filter(|_| is_large).unwrap_or(&0);
        if byte_count > 0 && state.bytes_in_flight + own_bytes >= max_bytes {
            let message = format!("too many request bytes in flight: limit={max_bytes}");
            return Err(Error::overloaded(message, BUSY_RETRY_AFTER));
        }
        let acquire = |Charge { class, key, cost }| {
            let ticket = state.limiters[class as usize].try_acquire((self.read_clock)(), key, cost);
            ticket
                .map(|ticket| (class, ticket))
                .ok_or_else(|| Error::overloaded(class.describe_excess(), BUSY_RETRY_AFTER))
        };
        let ticket = charge.map(acquire).transpose()?;
        state.bytes_in_flight += byte_count;
        if is_large {
            *state.large_bytes.entry(connection).or_default() += byte_count;
        }
        Ok(Permit { admission: self.clone(), connection, byte_count, ticket })
    }
}

/// Returns the most memory that the response to `request` takes, unless it is a page.
fn estimate_response_bytes(request: &DataRequest) -> usize {
    match request {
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
    }
}

impl Class {
    fn describe_excess(self) -> &'static str {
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
}

/// Returns whether a range of `query` has no end.
pub fn is_unbounded(query: &Query) -> bool {
    query.targets.iter().any(|target| target.range.end.is_none())
}

#[cfg(test)]
mod tests {
    use jovial_types::{CollectionId, GroupId};

    use super::*;

    #[test]
    fn charge_describe_for_metadata_and_leave_memory_to_other_connections() {
        let admission = Arc::new(Admission::new(4096, 16 << 20, || Monotonic::ZERO));
        let collections = (1..=64).map(CollectionId).collect();
        let request = DataRequest::Describe {
            partition: GroupId(2),
            collections,
            catalog_version: 0,
            metadata_at: jovial_types::Timestamp::MAX,
        };
        let fill_share = |connection| {
            let (access_set, tenants) = (AccessSet(&request), TenantIndex::default());
            let admit =
                || admission.admit_data(ConnectionId(connection), &access_set, &tenants, 100).ok();
            std::iter::from_fn(admit).collect::<Vec<_>>()
        };
        let first = fill_share(1);
        assert_eq!((first.len(), fill_share(2).len()), (4, 2));
        drop(first);
        assert_eq!(fill_share(1).len(), 4);
    }
}
