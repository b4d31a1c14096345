//! The response bytes that wait for callers to read them.
//!
//! At capacity, new large responses are refused, and those in progress go on. Only an entry that has
//! waited for `CALLER_TIMEOUT` is evicted then, which closes its connection and frees its buffers.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use jovial_client::{Error, Result};
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::access::Caller;
use crate::budget::RETRY_AFTER;
use crate::limits::{CALLER_TIMEOUT, TENANT_SHARE_DIVISOR};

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
    added_at: Instant,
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

    /// Adds an entry whose eviction cancels `eviction`.
    pub fn add_entry(
        &self,
        caller: &Caller,
        byte_count: usize,
        eviction: &CancellationToken,
    ) -> BacklogGuard {
        let mut state = self.0.lock();
        let sequence = state.next_sequence;
        state.next_sequence += 1;
        let tenant = caller.tenant().map(str::to_owned);
        let entry =
            Entry { tenant, byte_count, added_at: Instant::now(), eviction: eviction.clone() };
        state.total.insert_entry(sequence, entry.clone());
        if let Some(tenant) = caller.tenant() {
            state.tenants.entry(tenant.to_owned()).or_default().insert_entry(sequence, entry);
        }
        state.evict_unread_entries(caller);
        BacklogGuard { backlog: self.clone(), sequence }
    }

    /// Fails with `overloaded` if the caller's tenant is above its share, or the session above its limit.
    pub fn check_capacity(&self, caller: &Caller) -> Result<()> {
        self.0.lock().evict_unread_entries(caller).map_or(Ok(()), |limit_bytes| {
            let message = format!(
                "earlier responses wait for their callers: max_unsent_response_bytes={limit_bytes}"
            );
            Err(Error::overloaded(message, RETRY_AFTER))
        })
    }
}

impl State {
    /// Evicts entries that are older than `CALLER_TIMEOUT` while a limit of `caller` is exceeded.
    /// Returns a limit that is still exceeded.
    fn evict_unread_entries(&mut self, caller: &Caller) -> Option<usize> {
        loop {
            let share = caller.tenant().and_then(|tenant| self.tenants.get(tenant));
            let share = share.map(|queue| (queue, self.limit_bytes / TENANT_SHARE_DIVISOR));
            let is_exceeded = |(queue, limit): &(&Queue, usize)| queue.byte_count > *limit;
            let total = Some((&self.total, self.limit_bytes));
            let (queue, limit_bytes) = share.filter(is_exceeded).or(total.filter(is_exceeded))?;
            let (sequence, oldest) = queue.entries.first_key_value()?;
            if oldest.added_at.elapsed() < CALLER_TIMEOUT {
                return Some(limit_bytes);
            }
            self.remove_entry(*sequence)?.eviction.cancel();
        }
    }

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

    #[tokio::test(start_paused = true)]
    async fn refuse_new_responses_and_evict_only_unread_entries() {
        let backlog = Backlog::new(2 * TENANT_SHARE_DIVISOR);
        let [first, second, operator] = ["tenant:a", "tenant:b", "operator"]
            .map(|role| Caller(Principal { role: role.parse().unwrap(), ..Principal::local() }));
        let add_entry = |caller, byte_count| {
            let eviction = CancellationToken::new();
            (backlog.add_entry(caller, byte_count, &eviction), eviction)
        };
        let list_evictions = |entries: &[(_, CancellationToken)]| -> Vec<_> {
            entries.iter().map(|(_, eviction)| eviction.is_cancelled()).collect()
        };
        drop(add_entry(&first, 2));
        let mut entries = vec![add_entry(&second, 1)];
        entries.extend([1, 1, 1].map(|byte_count| add_entry(&first, byte_count)));
        assert!(backlog.check_capacity(&first).is_err());
        assert!(backlog.check_capacity(&second).is_ok());
        assert_eq!(list_evictions(&entries), [false; 4]);

        tokio::time::advance(CALLER_TIMEOUT).await;
        assert!(backlog.check_capacity(&first).is_ok());
        assert_eq!(list_evictions(&entries), [false, true, false, false]);
        entries.push(add_entry(&operator, 2 * TENANT_SHARE_DIVISOR - 2));
        assert_eq!(list_evictions(&entries), [true, true, false, false, false]);
    }
}
