//! The limit on the memory of requests in flight.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use jovial_types::{Error, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::charge::Flow;
use super::grants::Grant;
use crate::Caller;

const LARGE_REQUEST_BYTES: usize = 128 << 10;
pub(super) const BUSY_RETRY_AFTER: Duration = Duration::from_millis(20);

/// The limits of one plane.
#[derive(Clone, Copy, Debug)]
pub struct AdmissionLimits {
    /// The most that a leader grants as `Grant::total`. The simulator lowers it to exercise the queues.
    pub max_cost: u64,
    /// The memory of all requests in flight.
    pub max_bytes: usize,
}

impl Default for AdmissionLimits {
    fn default() -> Self {
        Self { max_cost: Grant::default().total, max_bytes: 64 << 20 }
    }
}

/// Is shared with its permits, which other threads may drop.
pub struct Admission(Arc<Mutex<State>>);

struct State {
    max_bytes: usize,
    bytes_in_flight: usize,
    /// The part of `bytes_in_flight` that each connection's large requests have.
    large_bytes: FxHashMap<u64, usize>,
}

/// The share of the limit that a request has until it is dropped.
pub struct Permit {
    state: Arc<Mutex<State>>,
    connection_key: u64,
    byte_count: usize,
    /// Set by the request's leader, so that its page is read in the turn of this flow.
    pub flow: Option<Flow>,
    /// Set by the same leader: how much longer the client waits for the page.
    pub timeout: Duration,
}

impl std::fmt::Debug for Permit {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Permit").field(&self.flow).finish()
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let state = &mut *self.state.lock();
        state.bytes_in_flight -= self.byte_count;
        if self.byte_count > LARGE_REQUEST_BYTES
            && let Entry::Occupied(mut own_bytes) = state.large_bytes.entry(self.connection_key)
        {
            *own_bytes.get_mut() -= self.byte_count;
            if *own_bytes.get() == 0 {
                own_bytes.remove();
            }
        }
    }
}

/// Returns a key that differs between the client connections of a cluster.
pub(super) fn get_connection_key(caller: Caller) -> u64 {
    caller.gateway.map_or(0, |gateway| (u64::from(gateway.0) + 1) << 40) ^ caller.connection.0
}

impl Admission {
    pub fn new(max_bytes: usize) -> Self {
        let state = State { max_bytes, bytes_in_flight: 0, large_bytes: FxHashMap::default() };
        Self(Arc::new(Mutex::new(state)))
    }

    pub fn admit(&self, connection_key: u64, byte_count: usize) -> Result<Permit> {
        self.admit_excluding(connection_key, byte_count, &[])
    }

    /// Like `admit`, as if the distinct permits in `excluded` were not in flight.
    pub fn admit_excluding(
        &self,
        connection_key: u64,
        byte_count: usize,
        excluded: &[&Permit],
    ) -> Result<Permit> {
        let state = &mut *self.0.lock();
        // Large requests stop at half of the memory, which leaves the rest to small ones. Those of
        // one connection count twice against it, which leaves some to other connections.
        let is_large = byte_count > LARGE_REQUEST_BYTES;
        let max_bytes = if is_large { state.max_bytes / 2 } else { state.max_bytes };
        let own_bytes = state.large_bytes.get(&connection_key).filter(|_| is_large).unwrap_or(&0);
        let count_bytes = |permit: &&Permit| {
            let is_in_own_bytes = is_large
                && permit.byte_count > LARGE_REQUEST_BYTES
                && permit.connection_key == connection_key;
            permit.byte_count * if is_in_own_bytes { 2 } else { 1 }
        };
        let excluded_bytes: usize = excluded.iter().map(count_bytes).sum();
        if byte_count > 0 && state.bytes_in_flight + own_bytes - excluded_bytes >= max_bytes {
            let message = format!("too many request bytes in flight: limit={max_bytes}");
            return Err(Error::overloaded(message, BUSY_RETRY_AFTER));
        }
        state.bytes_in_flight += byte_count;
        if is_large {
            *state.large_bytes.entry(connection_key).or_default() += byte_count;
        }
        Ok(Permit {
            state: self.0.clone(),
            connection_key,
            byte_count,
            flow: None,
            timeout: Duration::MAX,
        })
    }
}

#[cfg(test)]
mod tests {
    use jovial_proto::data::DataRequest;
    use jovial_proto::read::{Query, ReadRequest, ReadTarget, ReadTime};
    use jovial_types::{CollectionId, GroupId};

    use super::super::charge::{estimate_data_memory, measure_encoded_bytes};
    use super::*;

    #[test]
    fn charge_a_read_for_each_of_its_targets() {
        let target = ReadTarget::default();
        let query = Query { targets: vec![target; 4096], ..Query::default() };
        let request = DataRequest::Read(ReadRequest::new(GroupId(2), ReadTime::Latest, query));
        let byte_count = estimate_data_memory(&request, measure_encoded_bytes(&request));
        assert!(byte_count > 2 * 4096 * size_of::<ReadTarget>(), "byte_count={byte_count}");
    }

    #[test]
    fn charge_describe_for_metadata_and_leave_memory_to_other_connections() {
        let admission = Admission::new(16 << 20);
        let collections = (1..=64).map(CollectionId).collect();
        let request = DataRequest::Describe {
            partition: GroupId(2),
            collections,
            catalog_version: 0,
            waits_for_drops: false,
            metadata_at: jovial_types::Timestamp::MAX,
            changes_after: None,
        };
        let fill_share = |connection_key| {
            let byte_count = estimate_data_memory(&request, 100);
            Vec::from_iter(std::iter::from_fn(|| admission.admit(connection_key, byte_count).ok()))
        };
        let first = fill_share(1);
        assert_eq!((first.len(), fill_share(2).len()), (4, 2));
        drop(first);
        assert_eq!(fill_share(1).len(), 4);
    }
}
