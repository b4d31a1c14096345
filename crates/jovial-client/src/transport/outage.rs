//! Holds back the retries of calls whose groups have no leader.
//!
//! One call retries for all that wait for the same groups, so an election costs a few sends and not
//! a few for each call. See journal/overload.md.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_types::GroupId;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

/// How long a retry that is due and unanswered keeps the calls of its groups waiting. It may be a
/// long poll, or its future may no longer be polled.
const MAX_PERMIT_DURATION: Duration = Duration::from_millis(150);

/// Each entry has the expiry of a [`RetryPermit`], which closes the channel when it is dropped.
#[derive(Default)]
pub(super) struct Outages(Mutex<BTreeMap<Vec<GroupId>, watch::Sender<Instant>>>);

/// The right to retry. When it expires or is dropped, the waiting calls send once more.
pub(super) struct RetryPermit<'a> {
    outages: &'a Outages,
    groups: &'a [GroupId],
    expiry: watch::Sender<Instant>,
}

impl Outages {
    /// Returns the permit for `groups` if no call has it. Otherwise waits until it ends.
    pub async fn acquire_or_wait<'a>(&'a self, groups: &'a [GroupId]) -> Option<RetryPermit<'a>> {
        let mut receiver = {
            let (mut outages, now) = (self.0.lock(), Instant::now());
            let Some(sender) = outages.get(groups).filter(|expiry| now < *expiry.borrow()) else {
                let expiry = watch::Sender::new(now + MAX_PERMIT_DURATION);
                outages.insert(groups.to_vec(), expiry.clone());
                return Some(RetryPermit { outages: self, groups, expiry });
            };
            sender.subscribe()
        };
        loop {
            let expiry = *receiver.borrow();
            if Instant::now() >= expiry
                || tokio::time::timeout_at(expiry, receiver.changed()).await.is_ok()
            {
                return None;
            }
        }
    }
}

impl RetryPermit<'_> {
    pub fn has_expired(&self) -> bool {
        Instant::now() >= *self.expiry.borrow()
    }

    /// Keeps the permit for a retry at `retry_at`. The waiting calls are not woken.
    pub fn extend_for_retry(&self, retry_at: Instant) {
        self.expiry.send_if_modified(|expiry| {
            *expiry = retry_at + MAX_PERMIT_DURATION;
            false
        });
    }
}

impl Drop for RetryPermit<'_> {
    fn drop(&mut self) {
        let mut outages = self.outages.0.lock();
        if outages.get(self.groups).is_some_and(|expiry| expiry.same_channel(&self.expiry)) {
            outages.remove(self.groups);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn hold_back_other_calls_of_same_groups_until_permit_is_dropped() {
        let (outages, groups) = (Outages::default(), [GroupId(2), GroupId(3)]);
        let permit = outages.acquire_or_wait(&groups).now_or_never().unwrap().unwrap();
        let mut waiter = Box::pin(outages.acquire_or_wait(&groups));
        assert!((&mut waiter).now_or_never().is_none());
        assert!(outages.acquire_or_wait(&groups[..1]).now_or_never().unwrap().is_some());
        drop(permit);
        assert!(waiter.now_or_never().unwrap().is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn release_waiting_calls_when_owner_of_permit_is_not_polled() {
        let (outages, groups) = (Outages::default(), [GroupId(2)]);
        let expired = outages.acquire_or_wait(&groups).await.unwrap();
        let mut waiter = Box::pin(outages.acquire_or_wait(&groups));
        assert!((&mut waiter).now_or_never().is_none());
        let retry_at = Instant::now() + Duration::from_secs(1);
        expired.extend_for_retry(retry_at);
        assert!(waiter.await.is_none());
        assert_eq!(Instant::now(), retry_at + MAX_PERMIT_DURATION);

        let _successor = outages.acquire_or_wait(&groups).await.unwrap();
        drop(expired);
        assert!(outages.acquire_or_wait(&groups).now_or_never().is_none());
    }
}
