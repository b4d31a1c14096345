//! Handles that the session keeps for a caller between calls.

use std::collections::HashMap;
use std::time::Duration;

use jovial_client::Result;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::access::Caller;
use crate::budget::{Budget, Permit};

/// Identifiers are below this, so that every JSON parser keeps them exact.
pub const HANDLE_LIMIT: u64 = 1 << 53;

struct Entry<T> {
    owner: Caller,
    deadline: Instant,
    handle: T,
    _permit: Permit,
}

/// A handle is visible to its owner only, and is dropped `timeout` after it was last renewed.
pub struct Registry<T> {
    budget: Budget,
    timeout: Duration,
    entries: Mutex<HashMap<u64, Entry<T>>>,
}

impl<T> Registry<T> {
    pub fn new(limit_name: &'static str, limit: usize, timeout: Duration) -> Self {
        Self { budget: Budget::new(limit_name, limit), timeout, entries: Mutex::default() }
    }

    /// Takes the capacity for a handle, before the request that makes it.
    pub fn reserve_handle(&self, owner: &Caller) -> Result<Permit> {
        self.budget.take_units(owner, 1)
    }

    pub fn insert_handle(&self, owner: &Caller, handle: T) -> Result<u64> {
        Ok(self.insert_reserved(owner, self.reserve_handle(owner)?, self.timeout, handle))
    }

    /// Returns the handle's identifier. It is random, so that another session does not mistake it
    /// for its own.
    pub fn insert_reserved(
        &self,
        owner: &Caller,
        _permit: Permit,
        timeout: Duration,
        handle: T,
    ) -> u64 {
        let mut entries = self.entries.lock();
        let id = std::iter::repeat_with(|| rand::random_range(1..HANDLE_LIMIT))
            .find(|id| !entries.contains_key(id))
            .expect("the iterator is infinite");
        let deadline = Instant::now() + timeout;
        entries.insert(id, Entry { owner: owner.clone(), deadline, handle, _permit });
        id
    }

    /// Like [`Self::insert_reserved`], with an `id` that no other handle has had.
    pub fn insert_with_id(
        &self,
        owner: &Caller,
        id: u64,
        _permit: Permit,
        timeout: Duration,
        handle: T,
    ) {
        let deadline = Instant::now() + timeout;
        self.entries.lock().insert(id, Entry { owner: owner.clone(), deadline, handle, _permit });
    }

    /// Returns the handle if `owner` has it, and does not renew it.
    pub fn get_handle(&self, owner: &Caller, id: u64) -> Option<T>
    where
        T: Clone,
    {
        let entries = self.entries.lock();
        entries.get(&id).filter(|entry| entry.owner == *owner).map(|entry| entry.handle.clone())
    }

    /// Returns the handle if `owner` has it.
    pub fn renew_handle(&self, owner: &Caller, id: u64) -> Option<T>
    where
        T: Clone,
    {
        self.update_handle(owner, id, self.timeout, |handle| handle.clone())
    }

    /// If `owner` has the handle, keeps it for `timeout` from now and calls `update` with it.
    pub fn update_handle<R>(
        &self,
        owner: &Caller,
        id: u64,
        timeout: Duration,
        update: impl FnOnce(&mut T) -> R,
    ) -> Option<R> {
        let mut entries = self.entries.lock();
        let entry = entries.get_mut(&id).filter(|entry| entry.owner == *owner)?;
        entry.deadline = Instant::now() + timeout;
        Some(update(&mut entry.handle))
    }

    pub fn has_handle(&self, owner: &Caller, is_match: impl Fn(&T) -> bool) -> bool {
        self.entries.lock().values().any(|entry| is_match(&entry.handle) && entry.owner == *owner)
    }

    pub fn remove_handle(&self, owner: &Caller, id: u64) -> Option<T> {
        let mut entries = self.entries.lock();
        entries.get(&id).filter(|entry| entry.owner == *owner)?;
        entries.remove(&id).map(|entry| entry.handle)
    }

    pub fn list_handles(&self) -> Vec<T>
    where
        T: Clone,
    {
        self.entries.lock().values().map(|entry| entry.handle.clone()).collect()
    }

    /// Drops the handles that have expired at `now`, and those for which `is_valid` is false.
    pub fn remove_expired(&self, now: Instant, is_valid: impl Fn(&T) -> bool) {
        self.retain_handles(now, |handle, has_expired| !has_expired && is_valid(handle));
    }

    /// Keeps the handles for which `is_kept(handle, has_expired)` is true. No call can renew or find a
    /// handle meanwhile.
    pub fn retain_handles(&self, now: Instant, is_kept: impl Fn(&T, bool) -> bool) {
        self.entries.lock().retain(|_, entry| is_kept(&entry.handle, entry.deadline <= now));
    }
}

#[cfg(test)]
mod tests {
    use jovial_client::ErrorKind;
    use jovial_net::Principal;

    use super::*;
    use crate::limits::MAX_HANDLES;

    const TIMEOUT: Duration = Duration::from_secs(1000);

    #[test]
    fn hide_handle_from_other_caller() {
        let registry = Registry::new("max_holds", MAX_HANDLES, TIMEOUT);
        let owner = Caller(Principal::local());
        let other = Caller(Principal { name: "other".into(), ..Principal::local() });
        let id = registry.insert_handle(&owner, "hold").unwrap();
        assert_eq!(registry.renew_handle(&other, id), None);
        assert_eq!(registry.remove_handle(&other, id), None);
        assert_eq!(registry.remove_handle(&owner, id), Some("hold"));
    }

    #[test]
    fn refuse_handles_until_others_expire() {
        let (registry, owner) =
            (Registry::new("max_holds", MAX_HANDLES, TIMEOUT), Caller(Principal::local()));
        for _ in 0..MAX_HANDLES {
            registry.insert_handle(&owner, ()).unwrap();
        }
        registry.remove_expired(Instant::now(), |()| true);
        assert_eq!(registry.insert_handle(&owner, ()).unwrap_err().kind, ErrorKind::Overloaded);
        registry.remove_expired(Instant::now() + TIMEOUT, |()| true);
        assert!(registry.insert_handle(&owner, ()).is_ok());
    }
}
