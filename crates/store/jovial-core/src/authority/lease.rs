//! The life cycle of a lease.

use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use jovial_proto::LeaseToken;
use jovial_proto::control::{
    EventKind, HOLD_RELEASE_DELAY, IdempotencyToken, LeaseDescription, LeaseGrant, LeaseState,
    MAX_LISTED_ENTRIES, Owner,
};
use jovial_types::{Error, ErrorKind, LeaseId, Result, Timestamp};
use serde::{Deserialize, Serialize};

use super::AuthorityState;
use super::deadlines::LeaseDeadlines;
use super::election::{Campaigns, Election};
use crate::control::StoredVersion;

/// The most unreleased leases and waiting campaigns, as a `FairShare`.
pub(super) const MAX_LEASES: usize = 100_000;
const MAX_RELEASED_TOKENS: usize = 16_384;
/// How long a lease may be overdue before grace periods stop protecting it. It exceeds what one
/// failover and its grace period add to the silence clock, so only repeated failovers reach it.
const MAX_GRACE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum EndCause {
    Silence,
    Closed,
    Revoked,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Lease {
    pub owner: Owner,
    pub principal: Arc<str>,
    pub duration: Duration,
    pub opened_at: Timestamp,
    /// Never decreases, and is final unless `state` is `Active`.
    pub expiry: Timestamp,
    /// The silence clock at the last renewal.
    pub renewed_at: Duration,
    /// The highest number of a `RenewLease`, or 0.
    pub renewal_number: u64,
    pub state: LeaseState,
    /// `None` while `state` is `Active`.
    pub end_cause: Option<EndCause>,
    /// Set for a child lease, which is active only while its parent is.
    pub election: Option<Election>,
    /// Empty for a child lease.
    pub campaigns: Campaigns,
    /// `None` for a child lease.
    pub token: Option<IdempotencyToken>,
}

impl Lease {
    pub fn create_lease_token(&self, lease: LeaseId) -> LeaseToken {
        LeaseToken { lease, expiry: self.expiry, signature: [0; 16] }
    }

    /// Returns the silence clock at which an active process lease is silent, without a grace period.
    pub fn get_silence_time(&self) -> Option<Duration> {
        (self.state == LeaseState::Active && self.election.is_none())
            .then(|| self.renewed_at + self.duration)
    }

    /// Returns the timestamp whose publication ends an ending lease.
    pub fn get_fence(&self) -> Option<Timestamp> {
        (self.state == LeaseState::Ending).then_some(self.expiry)
    }

    /// Returns the silence clock at which an ended lease is released.
    pub fn get_release_time(&self) -> Option<Duration> {
        (self.state == LeaseState::Ended).then(|| match self.end_cause {
            Some(EndCause::Revoked) => Duration::ZERO,
            _ => self.renewed_at + HOLD_RELEASE_DELAY,
        })
    }

    /// Names the lease and its owner, for the event log.
    pub fn format_subject(&self, lease: LeaseId) -> String {
        let Owner { name, host, pid, .. } = &self.owner;
        let owner = format!("lease {lease} of {name:?} (host {host:?}, pid {pid})");
        match &self.election {
            Some(Election { role, epoch, .. }) => format!("epoch {epoch} of {role:?}, {owner}"),
            None => owner,
        }
    }
}

impl AuthorityState {
    /// Returns `fenced` if `lease` has ended or is unknown.
    pub(super) fn get_unfenced_lease(&self, lease: LeaseId) -> Result<&Lease> {
        let entry = self.leases.get(&lease).filter(|entry| entry.state != LeaseState::Ended);
        entry
            .ok_or_else(|| Error::new(ErrorKind::Fenced, format!("lease has ended: lease={lease}")))
    }

    /// Checks that `lease` is an unfenced process lease of `principal`.
    pub(super) fn check_owner(&self, principal: &str, lease: LeaseId) -> Result<&Lease> {
        let entry = self.get_unfenced_lease(lease)?;
        if *entry.principal != *principal {
            let message =
                format!("another principal owns the lease: lease={lease}, principal={principal:?}");
            return Err(Error::new(ErrorKind::Denied, message));
        }
        if entry.election.is_some() {
            return Err(Error::invalid(format!(
                "lease is the child of an election: lease={lease}"
            )));
        }
        Ok(entry)
    }

    pub(super) fn get_lease_mut(&mut self, lease: LeaseId) -> &mut Lease {
        self.leases.get_mut(&lease).unwrap_or_else(|| panic!("lease is missing: lease={lease}"))
    }

    pub(super) fn insert_lease(&mut self, entry: Lease) -> LeaseId {
        let lease = self.next_lease;
        self.next_lease.0 += 1;
        self.membership.record_lease(lease, &entry);
        self.shares.acquire(&entry.principal, 1);
        self.leases.insert(lease, entry);
        self.update_deadlines(lease);
        lease
    }

    /// Must follow each change of `lease` that may make it due sooner.
    fn update_deadlines(&mut self, lease: LeaseId) {
        if let Some(deadlines) = &mut self.deadlines.0 {
            deadlines.add_lease(&self.leases[&lease]);
        }
    }

    /// Checks that `principal` may add a lease or a campaign.
    pub(super) fn check_share(&self, principal: &str) -> Result<()> {
        if self.shares.can_acquire(principal, MAX_LEASES) {
            return Ok(());
        }
        let (own_count, total_count) = (self.shares.get_usage(principal), self.shares.total());
        let message = format!(
            "principal has more leases and campaigns than remain free: principal={principal:?}, \
             own_count={own_count}, total_count={total_count}, limit={MAX_LEASES}"
        );
        Err(Error::overloaded(message, Duration::from_secs(1)))
    }

    pub(super) fn open_lease(
        &mut self,
        version: StoredVersion,
        principal: &Arc<str>,
        token: IdempotencyToken,
        owner: Owner,
        duration: Duration,
    ) -> Result<LeaseId> {
        if let Some(&lease) = self.lease_tokens.get(&token) {
            return Ok(lease);
        }
        if version > StoredVersion::V1 {
            self.check_share(principal)?;
        } else if self.leases.len() >= MAX_LEASES {
            let message = format!("too many leases: limit={MAX_LEASES}");
            return Err(Error::overloaded(message, Duration::from_secs(1)));
        }
        let lease = self.insert_lease(Lease {
            owner,
            principal: principal.clone(),
            duration,
            opened_at: self.present,
            expiry: Timestamp::MIN,
            renewed_at: self.silence_clock,
            renewal_number: 0,
            state: LeaseState::Active,
            end_cause: None,
            election: None,
            campaigns: Campaigns::default(),
            token: Some(token),
        });
        self.lease_tokens.insert(token, lease);
        Ok(lease)
    }

    /// `OpenLease` and the renewals of stored version 1 have `number` 0.
    pub(super) fn renew_lease(
        &mut self,
        principal: &str,
        lease: LeaseId,
        number: u64,
    ) -> Result<LeaseGrant> {
        let children = self.check_owner(principal, lease)?.campaigns.list_children();
        let (present, silence_clock) = (self.present, self.silence_clock);
        let latest_number = &mut self.get_lease_mut(lease).renewal_number;
        let is_late = *latest_number > 0 && number <= *latest_number;
        *latest_number = number.max(*latest_number);
        for renewed in children.iter().map(|&(_, child)| child).chain([lease]) {
            let entry = self.get_lease_mut(renewed);
            if entry.state == LeaseState::Active && !is_late {
                entry.expiry = entry.expiry.max(present + entry.duration);
                entry.renewed_at = silence_clock;
            }
        }
        let entry = &self.leases[&lease];
        let leaderships = children.into_iter().map(|(_, child)| self.get_leadership(child));
        Ok(LeaseGrant {
            lease_token: entry.create_lease_token(lease),
            is_ending: entry.state != LeaseState::Active,
            leaderships: leaderships.collect(),
            present,
        })
    }

    pub(super) fn close_lease(&mut self, principal: &str, lease: LeaseId) -> Result<()> {
        if self.get_unfenced_lease(lease).is_ok() {
            self.check_owner(principal, lease)?;
            self.stop_renewing(lease, EndCause::Closed);
        }
        Ok(())
    }

    pub(super) fn revoke_lease(&mut self, principal: &str, lease: LeaseId) -> Result<()> {
        let Some(entry) = self.leases.get(&lease) else {
            // A retry may arrive after the release that the first send caused.
            let is_released = lease.0 > 0 && lease < self.next_lease;
            let error = Error::new(ErrorKind::NotFound, format!("no such lease: lease={lease}"));
            return is_released.then_some(()).ok_or(error);
        };
        if entry.end_cause != Some(EndCause::Revoked) {
            let message = format!("revoked {}", entry.format_subject(lease));
            self.events.record_event(self.present, EventKind::Revocation, Some(principal), message);
            self.stop_renewing(lease, EndCause::Revoked);
        }
        Ok(())
    }

    /// Makes the expiries of `lease` and its children final, and withdraws its campaigns.
    pub(super) fn stop_renewing(&mut self, lease: LeaseId, cause: EndCause) {
        let entry = self.get_lease_mut(lease);
        if entry.end_cause.is_none() || cause == EndCause::Revoked {
            entry.end_cause = Some(cause);
        }
        let children = entry.campaigns.list_children();
        if entry.state == LeaseState::Active {
            entry.state = LeaseState::Ending;
            self.membership.record_lease(lease, &self.leases[&lease]);
            self.withdraw_campaigns(lease);
        }
        self.update_deadlines(lease);
        for (_, child) in children {
            self.stop_renewing(child, cause);
        }
    }

    fn list_leases_where(&self, predicate: impl Fn(&Lease) -> bool) -> Vec<LeaseId> {
        self.leases.iter().filter(|(_, entry)| predicate(entry)).map(|(&lease, _)| lease).collect()
    }

    /// Expires, ends and releases the leases that are due. Visits none before one of `deadlines`.
    pub(super) fn advance_leases(
        &mut self,
        version: StoredVersion,
        is_grace_period: bool,
        published: Timestamp,
    ) {
        let (clock, grace) =
            (self.silence_clock, if is_grace_period { MAX_GRACE } else { Duration::ZERO });
        let is_silent = |time: Option<Duration>| time.is_some_and(|time| clock >= time + grace);
        let is_fenced = |fence: Option<Timestamp>| fence.is_some_and(|fence| fence <= published);
        let is_released = |time: Option<Duration>| time.is_some_and(|time| clock >= time);
        if let Some(LeaseDeadlines { silence, fence, release }) = self.deadlines.0
            && !(is_silent(silence) || is_fenced(fence) || is_released(release))
        {
            return;
        }
        for lease in self.list_leases_where(|entry| is_silent(entry.get_silence_time())) {
            self.stop_renewing(lease, EndCause::Silence);
        }
        self.end_leases(self.list_leases_where(|entry| is_fenced(entry.get_fence())));
        let released = self.list_leases_where(|entry| is_released(entry.get_release_time()));
        self.release_leases(version, released);
        self.deadlines.0 = Some(self.leases.values().collect());
    }

    /// Returns the lowest expiry that must be published to end a lease.
    pub(super) fn get_next_fence(&self) -> Option<Timestamp> {
        self.deadlines.0.unwrap_or_else(|| self.leases.values().collect()).fence
    }

    /// The final expiries of `leases` must be published.
    fn end_leases(&mut self, leases: Vec<LeaseId>) {
        for lease in leases {
            self.get_lease_mut(lease).state = LeaseState::Ended;
            let entry = &self.leases[&lease];
            self.membership.record_lease(lease, entry);
            let cause = match entry.end_cause {
                Some(EndCause::Silence) => Some("its owner was silent"),
                Some(EndCause::Revoked) => Some("it was revoked"),
                _ => entry.election.as_ref().map(|_| "its owner resigned"),
            };
            if let Some(cause) = cause {
                let subject = entry.format_subject(lease);
                let message = format!("fenced {subject} at {}: {cause}", entry.expiry);
                self.events.record_event(self.present, EventKind::Fence, None, message);
            }
            if let Some(election) = entry.election.clone() {
                self.finish_election(&election);
            }
        }
    }

    fn release_leases(&mut self, version: StoredVersion, leases: Vec<LeaseId>) {
        for lease in leases {
            let entry = self.leases.remove(&lease).expect("the lease was listed");
            self.shares.release(&entry.principal, 1);
            let mut evicted = entry.token;
            if version > StoredVersion::V1 {
                self.released_tokens.extend(entry.token);
                let is_full = self.released_tokens.len() > MAX_RELEASED_TOKENS;
                evicted = is_full.then(|| self.released_tokens.pop_front()).flatten();
            }
            if let Some(token) = evicted {
                self.lease_tokens.remove(&token);
            }
            self.releases.release_lease(lease, entry.expiry);
        }
    }

    /// Describes `leases`, or every lease if it is empty.
    pub(super) fn describe_leases(
        &self,
        leases: &[LeaseId],
        after: LeaseId,
    ) -> Vec<LeaseDescription> {
        let describe = |(&lease, entry): (&LeaseId, &Lease)| LeaseDescription {
            lease,
            owner: entry.owner.clone(),
            principal: entry.principal.to_string(),
            state: entry.state,
            duration: entry.duration,
            opened_at: entry.opened_at,
            expiry: entry.expiry,
            silence: self.silence_clock - entry.renewed_at,
            election: entry.election.as_ref().map(|it| (it.parent, it.role.to_string(), it.epoch)),
        };
        if leases.is_empty() {
            let following = self.leases.range((Bound::Excluded(after), Bound::Unbounded));
            return following.take(MAX_LISTED_ENTRIES).map(describe).collect();
        }
        leases.iter().filter_map(|lease| self.leases.get_key_value(lease)).map(describe).collect()
    }
}
