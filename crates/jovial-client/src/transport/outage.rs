//! Holds back the retries of calls whose groups have no leader.
//!
//! One call retries for all that wait for the same groups, so an election costs a few sends and not
//! a few for each call. See journal/overload.md.

use std::collections::BTreeMap;

use jovial_types::GroupId;
use parking_lot::Mutex;
use tokio::sync::watch;

/// Each entry belongs to a [`RetryPermit`], which closes the channel when it is dropped.
#[derive(Default)]
pub(super) struct Outages(Mutex<BTreeMap<Vec<GroupId>, watch::Sender<()>>>);

/// The right to retry. Dropping it lets the waiting calls send once more.
pub(super) struct RetryPermit<'a> {
    outages: &'a Outages,
    groups: &'a [GroupId],
}

impl Outages {
    /// Returns the permit for `groups` if no call has it. Otherwise waits until it is dropped.
    pub async fn acquire_or_wait<'a>(&'a self, groups: &'a [GroupId]) -> Option<RetryPermit<'a>> {
        let mut receiver = {
            let mut outages = self.0.lock();
            let Some(sender) = outages.get(groups) else {
                outages.insert(groups.to_vec(), watch::Sender::new(()));
                return Some(RetryPermit { outages: self, groups });
            };
            sender.subscribe()
        };
        let _ = receiver.changed().await;
        None
    }
}

impl Drop for RetryPermit<'_> {
    fn drop(&mut self) {
        self.outages.0.lock().remove(self.groups);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn hold_back_other_calls_of_same_groups_until_permit_is_dropped() {
        let (outages, groups) = (Outages::default(), [GroupId(2), GroupId(3)]);
        let permit = outages.acquire_or_wait(&groups).now_or_never().unwrap().unwrap();
        let mut waiter = Box::pin(outages.acquire_or_wait(&groups));
        assert!((&mut waiter).now_or_never().is_none());
        assert!(outages.acquire_or_wait(&groups[..1]).now_or_never().unwrap().is_some());
        drop(permit);
        assert!(waiter.now_or_never().unwrap().is_none());
    }
}
