//! A queue for calls whose memory and load on the store grow with the catalog, not with the request.

use std::sync::Arc;
use std::time::Duration;

use jovial_client::{Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Lets a fixed number of calls run, in order of arrival.
pub struct Slots {
    /// What the calls are, for errors.
    name: &'static str,
    semaphore: Arc<Semaphore>,
}

impl Slots {
    pub fn new(name: &'static str, slot_count: usize) -> Self {
        Self { name, semaphore: Arc::new(Semaphore::new(slot_count)) }
    }

    /// Fails with `overloaded` after `timeout`.
    pub async fn wait_for_slot(&self, timeout: Duration) -> Result<OwnedSemaphorePermit> {
        let slot = tokio::time::timeout(timeout, Arc::clone(&self.semaphore).acquire_owned()).await;
        slot.ok().and_then(Result::ok).ok_or_else(|| {
            let message = format!("earlier {} are still running: timeout={timeout:?}", self.name);
            Error::overloaded(message, RETRY_AFTER)
        })
    }
}
