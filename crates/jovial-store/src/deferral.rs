//! Holds back requests that nobody is waiting to see, so that they share a replication round.
//!
//! A round costs a dozen thread wake-ups across the cluster and a sync on each replica, whatever
//! it carries. Appends without rows and downgrades are most of the requests, so they join the round
//! of the next commit, or else get one round per `delay`. A node that has been idle for `delay`
//! passes them on at once. See `journal/driver.md`.

use std::task::{Context, Poll};
use std::time::Duration;

use jovial_core::Monotonic;
use jovial_proto::data::{DataRequest, Mutation};

use crate::mailbox::Mailbox;
use crate::plane::Event;

pub fn can_defer(request: &DataRequest) -> bool {
    match request {
        DataRequest::Mutate { mutation: Mutation::Append(append), .. } => {
            append.updates.is_empty() && append.staged_updates.is_empty()
        }
        DataRequest::Mutate { mutation: Mutation::DowngradeHolds { .. }, .. } => true,
        _ => false,
    }
}

/// The default has no requests.
#[derive(Default)]
pub struct Deferral {
    requests: Mailbox<Event>,
    delay: Duration,
    /// Until then, a deferred request does not wake the plane.
    held_until: Option<Monotonic>,
    released: Vec<Event>,
}

impl Deferral {
    pub fn new(requests: Mailbox<Event>, delay: Duration) -> Self {
        Self { requests, delay, ..Self::default() }
    }

    /// Adds the deferred requests to `batch` if they are due, or if it starts a round anyway.
    pub fn release_due(&mut self, now: Monotonic, batch: &mut Vec<Event>) {
        let starts_round = |event: &Event| {
            matches!(
                event,
                Event::DataRequest(_, DataRequest::Commit { .. } | DataRequest::Mutate { .. })
            )
        };
        self.held_until.take_if(|held_until| *held_until <= now);
        if self.held_until.is_none() || batch.iter().any(starts_round) {
            self.requests.take_all(&mut self.released);
            if !self.released.is_empty() && !self.delay.is_zero() {
                self.held_until = Some(now + self.delay);
            }
            batch.append(&mut self.released);
        }
    }

    pub fn get_deadline(&self) -> Monotonic {
        self.held_until.unwrap_or(Monotonic::MAX)
    }

    /// Is ready when a request may be released before the deadline.
    pub fn poll_due(&self, context: &mut Context<'_>) -> Poll<()> {
        if self.held_until.is_some() { Poll::Pending } else { self.requests.poll_nonempty(context) }
    }
}
