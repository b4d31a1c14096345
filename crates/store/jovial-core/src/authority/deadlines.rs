//! The earliest times at which a lease may change its state, so that a batch of renewals visits no other lease.

use std::time::Duration;

use jovial_types::Timestamp;

use super::lease::Lease;

/// Covers each lease that was added in its present state. A renewal only postpones a lease's own deadline.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LeaseDeadlines {
    /// At or below the silence clock at which an active lease is silent, without a grace period.
    pub silence: Option<Duration>,
    /// The lowest expiry of an ending lease.
    pub fence: Option<Timestamp>,
    /// The lowest silence clock at which an ended lease is released.
    pub release: Option<Duration>,
}

fn lower_deadline<T: Ord>(deadline: &mut Option<T>, candidate: Option<T>) {
    *deadline = deadline.take().into_iter().chain(candidate).min();
}

impl LeaseDeadlines {
    pub fn add_lease(&mut self, lease: &Lease) {
        lower_deadline(&mut self.silence, lease.get_silence_time());
        lower_deadline(&mut self.fence, lease.get_fence());
        lower_deadline(&mut self.release, lease.get_release_time());
    }
}

impl<'a> FromIterator<&'a Lease> for LeaseDeadlines {
    fn from_iter<I: IntoIterator<Item = &'a Lease>>(leases: I) -> Self {
        let mut deadlines = Self::default();
        leases.into_iter().for_each(|lease| deadlines.add_lease(lease));
        deadlines
    }
}

/// `None` if the deadlines are unknown, as after a checkpoint. It is no part of the replicated state.
#[derive(Clone, Debug, Default)]
pub(super) struct DeadlineCache(pub Option<LeaseDeadlines>);

impl PartialEq for DeadlineCache {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}
