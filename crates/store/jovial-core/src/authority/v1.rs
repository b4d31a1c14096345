//! Stored version 1 of the authority, which is only decoded and migrated. A type that is not copied
//! here has not changed since, which `golden/authority.v1` checks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use jovial_proto::control::{self as current, AuthorityRequest, Floors, LeaseState, OwnerKind};
use jovial_types::{Epoch, LeaseId, NodeId, Timestamp};
use serde::Deserialize;

use super::election::{Campaigns, Election, Role};
use super::lease::{self, EndCause};
use super::membership::MembershipLog;
use super::release::ReleaseFeed;
use super::{AuthorityState, state};
use crate::control::{EventLog, FairShare};
use crate::timeline::TimelineConfig;

#[derive(Deserialize)]
pub(super) enum Command {
    Initialize(Timestamp, Epoch, LeaseId, Vec<NodeId>),
    Batch(Timestamp, Timestamp, Duration, bool, Vec<(Arc<str>, Request)>),
    Recover(Timestamp, Vec<NodeId>),
    SealTimeline(u64),
    StartTimeline(u64, Vec<NodeId>, Timestamp),
}

/// The queries were never logged. Their variants keep the others' tags.
#[derive(Deserialize)]
pub(super) enum Request {
    OpenLease(u128, Owner, Duration),
    RenewLease(LeaseId),
    CloseLease(LeaseId),
    Campaign(LeaseId, u64, String, Duration),
    Resign(LeaseId, u64),
    WatchMembership,
    ListLeases,
    RevokeLease(LeaseId),
    ListEvents,
    RaiseEpochFloor(Epoch),
}

#[derive(Deserialize)]
pub(super) struct Owner(OwnerKind, String, Option<String>, String, u32, Option<String>);

#[derive(Deserialize)]
struct Lease {
    owner: Owner,
    principal: Arc<str>,
    duration: Duration,
    opened_at: Timestamp,
    expiry: Timestamp,
    renewed_at: Duration,
    state: LeaseState,
    end_cause: Option<EndCause>,
    election: Option<Election>,
    campaigns: Campaigns,
    token: Option<u128>,
}

#[derive(Deserialize)]
pub(crate) struct State {
    term: u64,
    timeline: TimelineConfig,
    present: Timestamp,
    silence_clock: Duration,
    next_lease: LeaseId,
    leases: BTreeMap<LeaseId, Lease>,
    lease_tokens: BTreeMap<u128, LeaseId>,
    epoch_floor: Epoch,
    roles: BTreeMap<Arc<str>, Role>,
    membership: MembershipLog,
    releases: ReleaseFeed,
    events: EventLog,
}

impl From<Command> for state::Command {
    fn from(command: Command) -> Self {
        match command {
            Command::Initialize(timestamp, epoch, lease, timeline_replicas) => {
                Self::Initialize { floors: Floors { timestamp, epoch, lease }, timeline_replicas }
            }
            Command::Batch(present, published, elapsed, is_grace_period, requests) => {
                let requests = requests.into_iter().map(|(principal, it)| (principal, it.into()));
                let (requests, jump) = (requests.collect(), Duration::ZERO);
                Self::Batch(state::Batch {
                    lead: Duration::ZERO,
                    present,
                    published,
                    elapsed,
                    jump,
                    is_grace_period,
                    requests,
                })
            }
            Command::Recover(wall, timeline_replicas) => Self::Recover { wall, timeline_replicas },
            Command::SealTimeline(generation) => Self::SealTimeline { generation },
            Command::StartTimeline(sealed_generation, replicas, initial) => {
                Self::StartTimeline { sealed_generation, replicas, initial }
            }
        }
    }
}

impl From<Request> for AuthorityRequest {
    fn from(request: Request) -> Self {
        match request {
            Request::OpenLease(token, owner, duration) => {
                Self::OpenLease { token, owner: owner.into(), duration }
            }
            Request::RenewLease(lease) => Self::RenewLease { lease, number: 0 },
            Request::CloseLease(lease) => Self::CloseLease { lease },
            Request::Campaign(lease, campaign, role, max_wait) => {
                Self::Campaign { lease, campaign, role, max_wait }
            }
            Request::Resign(lease, campaign) => Self::Resign { lease, campaign },
            Request::RevokeLease(lease) => Self::RevokeLease { lease },
            Request::RaiseEpochFloor(floor) => Self::RaiseEpochFloor { floor },
            Request::WatchMembership | Request::ListLeases | Request::ListEvents => {
                Self::ListLeases { leases: Vec::new(), after: LeaseId(0) }
            }
        }
    }
}

impl From<Owner> for current::Owner {
    fn from(Owner(kind, name, cluster, host, pid, address): Owner) -> Self {
        Self { kind, name, cluster, host, pid, address, ..Self::default() }
    }
}

impl From<Lease> for lease::Lease {
    fn from(entry: Lease) -> Self {
        Self {
            owner: entry.owner.into(),
            principal: entry.principal,
            duration: entry.duration,
            opened_at: entry.opened_at,
            expiry: entry.expiry,
            renewed_at: entry.renewed_at,
            renewal_number: 0,
            state: entry.state,
            end_cause: entry.end_cause,
            election: entry.election,
            campaigns: entry.campaigns,
            token: entry.token,
        }
    }
}

/// Replicas checkpoint at different indexes, so this must equal a replay of version 1's entries.
impl From<State> for AuthorityState {
    fn from(state: State) -> Self {
        let mut shares = FairShare::default();
        for entry in state.leases.values() {
            shares.acquire(&entry.principal, 1 + entry.campaigns.count_waiting());
        }
        Self {
            term: state.term,
            timeline: state.timeline,
            present: state.present,
            silence_clock: state.silence_clock,
            next_lease: state.next_lease,
            leases: state.leases.into_iter().map(|(lease, entry)| (lease, entry.into())).collect(),
            lease_tokens: state.lease_tokens,
            epoch_floor: state.epoch_floor,
            roles: state.roles,
            membership: state.membership,
            releases: state.releases,
            events: state.events,
            shares,
            ..Self::default()
        }
    }
}
