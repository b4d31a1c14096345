//! The response bytes that wait for callers to read them.
//!
//! A refusal of new responses would let slow callers stop fast ones. So at capacity the entries that
//! have waited the longest are evicted, which ends their stream or connection and frees its buffers.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::access::Caller;
use crate::limits::TENANT_SHARE_DIVISOR;

#[derive(Clone)]
pub struct Backlog(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    limit_bytes: usize,
    next_sequence: u64,
    total: Queue,
    /// The entries of `total` that belong to each tenant's credentials.
    tenants: HashMap<String, Queue>,
}

/// Entries by sequence number, and so oldest first.
#[derive(Default)]
struct Queue {
    entries: BTreeMap<u64, Entry>,
    byte_count: usize,
}

#[derive(Clone)]
struct Entry {
    tenant: Option<String>,
    byte_count: usize,
    eviction: CancellationToken,
}

/// Dropping it removes its bytes from the backlog.
pub struct BacklogGuard {
    backlog: Backlog,
    sequence: u64,
}

impl Backlog {
    pub fn new(limit_bytes: usize) -> Self {
        Self(Arc::new(Mutex::new(State { limit_bytes, ..State::default() })))
    }

    /// Adds an entry whose eviction cancels `eviction`. Evicts older entries while the caller's
    /// tenant is above its share, or the session above its limit.
    pub fn add_entry(
        &self,
        caller: &Caller,
        byte_count: usize,
        eviction: &CancellationToken,
    ) -> BacklogGuard {
        let mut state = self.0.lock();
        let (sequence, limit_bytes) = (state.next_sequence, state.limit_bytes);
        state.next_sequence += 1;
        let tenant = caller.tenant().map(str::to_owned);
        let entry = Entry { tenant, byte_count, eviction: eviction.clone() };
        state.total.insert_entry(sequence, entry.clone());
        let mut evicted = Vec::new();
        if let Some(tenant) = caller.tenant() {
            state.tenants.entry(tenant.to_owned()).or_default().insert_entry(sequence, entry);
            let share_bytes = limit_bytes / TENANT_SHARE_DIVISOR;
            while let Some(oldest) = state.tenants[tenant].find_excess_entry(share_bytes) {
                evicted.extend(state.remove_entry(oldest));
            }
        }
        while let Some(oldest) = state.total.find_excess_entry(limit_bytes) {
            evicted.extend(state.remove_entry(oldest));
        }
        drop(state);
        evicted.iter().for_each(|entry| entry.eviction.cancel());
        BacklogGuard { backlog: self.clone(), sequence }
    }
}

impl State {
    fn remove_entry(&mut self, sequence: u64) -> Option<Entry> {
        let entry = self.total.remove_entry(sequence)?;
        if let Some(queue) = entry.tenant.as_ref().and_then(|tenant| self.tenants.get_mut(tenant)) {
            queue.remove_entry(sequence);
        }
        Some(entry)
    }
}

impl Queue {
    fn insert_entry(&mut self, sequence: u64, entry: Entry) {
        self.byte_count += entry.byte_count;
        self.entries.insert(sequence, entry);
    }

    fn remove_entry(&mut self, sequence: u64) -> Option<Entry> {
        self.entries.remove(&sequence).inspect(|entry| self.byte_count -= entry.byte_count)
    }

    /// Returns the oldest entry if the queue exceeds `limit_bytes`, unless it is the only one.
    fn find_excess_entry(&self, limit_bytes: usize) -> Option<u64> {
        let has_excess = self.byte_count > limit_bytes && self.entries.len() > 1;
        self.entries.keys().next().copied().filter(|_| has_excess)
    }
}

impl Drop for BacklogGuard {
    fn drop(&mut self) {
        self.backlog.0.lock().remove_entry(self.sequence);
    }
}

#[cfg(test)]
mod tests {
    use jovial_net::Principal;

    use super::*;

    #[test]
    fn evict_oldest_entry_of_tenant_and_then_of_session() {
        let backlog = Backlog::new(2 * TENANT_SHARE_DIVISOR);
        let add_entry = |role: &str, byte_count| {
            let caller = Caller(Principal { role: role.parse().unwrap(), ..Principal::local() });
            let eviction = CancellationToken::new();
            (backlog.add_entry(&caller, byte_count, &eviction), eviction)
        };
        drop(add_entry("tenant:a", 2));
        let mut entries = vec![add_entry("tenant:b", 1)];
        entries.extend([1, 1, 1].map(|byte_count| add_entry("tenant:a", byte_count)));
        let list_evictions = |entries: &[(_, CancellationToken)]| -> Vec<_> {
            entries.iter().map(|(_, eviction)| eviction.is_cancelled()).collect()
        };
        assert_eq!(list_evictions(&entries), [false, true, false, false]);
        entries.push(add_entry("operator", 2 * TENANT_SHARE_DIVISOR - 2));
        assert_eq!(list_evictions(&entries), [true, true, false, false, false]);
    }
}
