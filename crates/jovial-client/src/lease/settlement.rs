//! Decides when a closed lease has ended.
//!
//! A close fences nothing, since a lease token is valid until its expiry. It only keeps this client
//! from sending further writes. So a closed lease has ended once each write under it is *settled*: it
//! has its outcome, or the timeline has published the expiry of every lease token that it carried.
//! The same holds after a change of the process's credential.

use std::pin::pin;
use std::sync::Arc;

use jovial_proto::Request;
use jovial_proto::data::{DataRequest, Mutation};
use jovial_types::{Result, Timestamp};

use super::{EndCause, Lease, LeaseRecord};
use crate::Client;
use crate::backoff::Backoff;

/// The writes of one lease that have no outcome.
#[derive(Default)]
pub(super) struct UnsettledWrites {
    in_flight_count: usize,
    /// The highest expiry that a write carried which has timed out or was cancelled.
    abandoned_expiry: Timestamp,
    /// A timestamp that the timeline has published.
    published: Timestamp,
}

/// A write that is being sent. Dropping it abandons the write, unless `is_settled` returns true then.
pub(super) struct WriteInFlight<'a, F: Fn() -> bool> {
    record: &'a LeaseRecord,
    is_settled: F,
}

impl<'a, F: Fn() -> bool> WriteInFlight<'a, F> {
    /// Fails if `lease` has ended, so that a close either sees the write or prevents it.
    pub fn begin(lease: &'a Lease, is_settled: F) -> Result<Self> {
        let record = lease.record();
        let mut writes = record.unsettled_writes.lock();
        lease.get_lease_token()?;
        writes.in_flight_count += 1;
        Ok(Self { record, is_settled })
    }
}

impl<F: Fn() -> bool> Drop for WriteInFlight<'_, F> {
    fn drop(&mut self) {
        let mut writes = self.record.unsettled_writes.lock();
        writes.in_flight_count -= 1;
        if !(self.is_settled)() {
            writes.abandoned_expiry = self.record.get_status().lease_token.expiry;
        }
        if writes.in_flight_count == 0 {
            self.record.writes_ended.notify_waiters();
        }
    }
}

/// Returns false for a request whose only effect is on what the lease owns, which ends with it.
pub(super) fn has_lasting_effect(request: &Request) -> bool {
    let Request::Data(DataRequest::Mutate { mutation, .. }) = request else { return true };
    !matches!(
        mutation,
        Mutation::AcquireHolds { .. }
            | Mutation::AcquireSkippableHolds { .. }
            | Mutation::DowngradeHolds { .. }
            | Mutation::DowngradeHoldsUnlogged { .. }
            | Mutation::DeclareLags { .. }
            | Mutation::AdvanceHolds { .. }
            | Mutation::ReleaseHolds { .. }
            | Mutation::Stage { .. }
            | Mutation::StageUpdates { .. }
            | Mutation::DropStage { .. }
            | Mutation::DeferDeletions { .. }
    )
}

impl LeaseRecord {
    /// Returns the timestamp whose publication settles every write so far, unless they are settled.
    pub(super) fn get_unsettled_expiry(&self) -> Option<Timestamp> {
        let (writes, status) = (self.unsettled_writes.lock(), self.get_status());
        let expiry = match writes.in_flight_count {
            0 => writes.abandoned_expiry,
            _ => status.lease_token.expiry,
        };
        (status.end != Some(EndCause::Fence) && writes.published < expiry).then_some(expiry)
    }

    pub(super) fn record_publication(&self, published: Timestamp) {
        let mut writes = self.unsettled_writes.lock();
        writes.published = writes.published.max(published);
    }

    /// Call it once the lease is closed. Repeats failed requests without a deadline.
    async fn wait_until_settled(&self, client: &Client) {
        let backoff = Backoff::default();
        loop {
            let writes_ended = pin!(self.writes_ended.notified());
            let Some(expiry) = self.get_unsettled_expiry() else { return };
            let follow_timeline = async {
                let Ok(published) = client.get_timestamp().await else {
                    return backoff.wait().await;
                };
                self.record_publication(published);
                tokio::time::sleep(expiry.duration_since(published)).await;
            };
            tokio::select! {
                biased;
                () = writes_ended => {}
                () = follow_timeline => {}
            }
        }
    }
}

impl Lease {
    /// Returns whether the lease is fenced or closed, and no write under it or its children can
    /// take effect any more. After a write with an unknown outcome, only [`Self::close`] and
    /// [`Self::wait_until_ended`] find that out.
    pub fn has_ended(&self) -> bool {
        match self.record().get_status().end {
            None => false,
            Some(EndCause::Fence) => true,
            Some(_) => self.list_unsettled_records().is_empty(),
        }
    }

    /// Waits until the lease [has ended](Self::has_ended).
    pub async fn wait_until_ended(&self) {
        self.record().wait_until_ended().await;
        if !self.has_ended() {
            for record in self.list_unsettled_records() {
                Box::pin(record.wait_until_settled(&self.client)).await;
            }
        }
    }

    fn list_unsettled_records(&self) -> Vec<Arc<LeaseRecord>> {
        let mut records = match self.owner.parent {
            Some(_) => Vec::new(),
            None => self.owner.heartbeat.list_closed_children(),
        };
        records.push(self.owner.record.clone());
        records.retain(|record| record.get_unsettled_expiry().is_some());
        records
    }
}
