//! The authority's replicated state and its log entries.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use jovial_proto::admin::TimelineBounds;
use jovial_proto::control::{
    AuthorityRequest, ControlResponse, DEFAULT_LEASE_DURATION, EventKind, Floors, IdempotencyToken,
    TimelineJump,
};
use jovial_types::schema::FormatHistory;
use jovial_types::{Epoch, Error, LeaseId, NodeId, Result, Timestamp};
use serde::{Deserialize, Serialize};

use super::deadlines::DeadlineCache;
use super::election::Role;
use super::lease::Lease;
use super::membership::MembershipLog;
use super::release::ReleaseFeed;
use super::v1;
use crate::control::{
    AUTHORITY_FORMAT, EventLog, FairShare, Stored, StoredVersion, is_forced_term, skip_counter,
};
use crate::timeline::TimelineConfig;

/// How far the ceiling is above the present.
pub const CEILING_MARGIN: Duration = DEFAULT_LEASE_DURATION.saturating_add(Duration::from_secs(1));
/// The least excess of the timeline over the elapsed time that is reported as a jump.
pub(super) const JUMP_THRESHOLD: Duration = Duration::from_secs(5);
/// Leaves a counter room to rise without overflow. No backup has a floor near it.
const MAX_FLOOR: u64 = 1 << 63;
/// How far a lost ceiling may be above the timeline's present at a forced quorum. The leader waits for the
/// raised ceiling, at most as long, so that the recovery adds nothing to the timeline's lead.
pub(super) const RECOVERY_MARGIN: Duration = CEILING_MARGIN.saturating_add(Duration::from_secs(1));
/// How far above the last known ceiling the timeline resumes before version 5, whose restarts add a lead.
const LEGACY_RECOVERY_SKIP: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Command {
    Initialize {
        floors: Floors,
        timeline_replicas: Vec<NodeId>,
    },
    Batch(Batch),
    /// Follows a forced quorum. `wall` estimates the lost timeline's present.
    Recover {
        wall: Timestamp,
        timeline_replicas: Vec<NodeId>,
    },
    SealTimeline {
        generation: u64,
    },
    /// Follows `sealed_generation`, whose final value is `initial`.
    StartTimeline {
        sealed_generation: u64,
        replicas: Vec<NodeId>,
        initial: Timestamp,
    },
    /// Is logged with a forced quorum, so that the later `Recover` is above the bounds even after a crash.
    RaiseCeiling(TimelineBounds),
}

/// The leader's clocks, and the requests that arrived since its previous batch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Batch {
    pub present: Timestamp,
    /// A timestamp that is published on the timeline.
    pub published: Timestamp,
    /// What the batch adds to the silence clock.
    pub elapsed: Duration,
    /// By how much more than the elapsed time the present advanced, if that is significant.
    pub jump: Duration,
    /// Owners may not have found this leader yet.
    pub is_grace_period: bool,
    /// Each with the principal that sent it.
    pub requests: Vec<(Arc<str>, AuthorityRequest)>,
    /// How far `present` is ahead of the wall clocks.
    pub lead: Duration,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct AuthorityState {
    /// The term of the latest entry other than `RaiseCeiling`.
    pub(super) term: u64,
    pub(super) timeline: TimelineConfig,
    /// The highest present of any batch.
    pub(super) present: Timestamp,
    /// The sum of every batch's `elapsed`.
    pub(super) silence_clock: Duration,
    pub(super) next_lease: LeaseId,
    /// The leases that are not released.
    pub(super) leases: BTreeMap<LeaseId, Lease>,
    pub(super) lease_tokens: BTreeMap<IdempotencyToken, LeaseId>,
    /// Every role's first epoch is above it.
    pub(super) epoch_floor: Epoch,
    pub(super) roles: BTreeMap<Arc<str>, Role>,
    pub(super) membership: MembershipLog,
    pub(super) releases: ReleaseFeed,
    pub(super) events: EventLog,
    /// The leases and the waiting campaigns, which become leases, of each principal.
    pub(super) shares: FairShare,
    /// The latest released leases that are still in `lease_tokens`, so that a late `OpenLease` does
    /// not revive their members.
    pub(super) released_tokens: VecDeque<IdempotencyToken>,
    pub(super) latest_jump: Option<TimelineJump>,
    /// The latest batch's `lead`. The timeline keeps most of it while this replica is down.
    pub(super) lead: Duration,
    #[serde(skip)]
    pub(super) deadlines: DeadlineCache,
}

impl Stored for Command {
    type V1 = v1::Command;
    const FORMAT: &FormatHistory = &AUTHORITY_FORMAT;
    const ROOTS: [&str; 2] = ["EntryV1", "Entry"];
}

impl Stored for AuthorityState {
    type V1 = v1::State;
    const FORMAT: &FormatHistory = &AUTHORITY_FORMAT;
    const ROOTS: [&str; 2] = ["StateV1", "State"];
}

impl AuthorityState {
    pub fn timeline(&self) -> &TimelineConfig {
        &self.timeline
    }

    pub fn silence_clock(&self) -> Duration {
        self.silence_clock
    }

    pub fn lease_count(&self) -> usize {
        self.leases.len()
    }

    pub fn is_entry_valid(data: &[u8]) -> bool {
        Command::try_decode(data).is_some()
    }

    /// Returns the log entry that precedes the membership entry of a forced quorum.
    pub fn encode_bounds(bounds: TimelineBounds) -> Bytes {
        let bounds = TimelineBounds {
            wall_clock: bounds.wall_clock + RECOVERY_MARGIN,
            min_timestamp: bounds.min_timestamp + RECOVERY_MARGIN,
        };
        // Its effect is the same in every version.
        Command::RaiseCeiling(bounds).encode_for(jovial_types::ClusterVersion::OLDEST)
    }

    /// Applies a log entry. Returns one result for each request in it.
    pub fn apply_entry(&mut self, term: u64, data: &[u8]) -> Vec<Result<ControlResponse>> {
        let (version, command) = Command::decode(data);
        // `is_serving` must stay false until `Recover`.
        if !matches!(command, Command::RaiseCeiling(_)) {
            self.term = term;
        }
        self.apply_command(version, command)
    }

    pub(super) fn is_initialized(&self) -> bool {
        self.timeline.generation > 0
    }

    /// Returns whether the leader of `term` may serve from this state.
    pub(super) fn is_serving(&self, term: u64) -> bool {
        self.is_initialized() && !is_forced_term(self.term, term)
    }

    pub(super) fn apply_command(
        &mut self,
        version: StoredVersion,
        command: Command,
    ) -> Vec<Result<ControlResponse>> {
        match command {
            Command::Initialize { floors, timeline_replicas } => {
                self.initialize(floors, timeline_replicas);
            }
            Command::Recover { wall, timeline_replicas } => {
                self.recover(version, wall, timeline_replicas)
            }
            Command::RaiseCeiling(TimelineBounds { wall_clock, min_timestamp }) => {
                let bound = min_timestamp.max(wall_clock + self.lead);
                self.timeline.ceiling = self.timeline.ceiling.max(bound);
            }
            Command::Batch(batch) => return self.apply_batch(version, batch),
            Command::SealTimeline { generation } => {
                self.timeline.is_sealing |= generation == self.timeline.generation;
            }
            Command::StartTimeline { sealed_generation, replicas, initial } => {
                if self.timeline.is_sealing && sealed_generation == self.timeline.generation {
                    self.start_generation(replicas, initial);
                }
            }
        }
        Vec::new()
    }

    fn initialize(&mut self, floors: Floors, timeline_replicas: Vec<NodeId>) {
        if self.is_initialized() {
            return;
        }
        self.timeline = TimelineConfig {
            generation: 1,
            replicas: timeline_replicas,
            initial: floors.timestamp,
            is_sealing: false,
            ceiling: floors.timestamp.next(),
        };
        self.present = floors.timestamp;
        self.next_lease = LeaseId(floors.lease.0.min(MAX_FLOOR) + 1);
        self.epoch_floor = floors.epoch.min(Epoch(MAX_FLOOR));
        self.releases = ReleaseFeed::new(1, self.next_lease, floors.timestamp);
    }

    /// Skips everything that lost entries may have issued, and fences every lease. The previous
    /// generation cannot be sealed: the operator has promised that its majority's disks are gone for good,
    /// and has started blank nodes in their places.
    fn recover(&mut self, version: StoredVersion, wall: Timestamp, timeline_replicas: Vec<NodeId>) {
        self.present = self.timeline.ceiling.max(wall);
        if version < StoredVersion::V5 {
            self.present = self.present + LEGACY_RECOVERY_SKIP;
        }
        // As in a new cluster, a replica that starts under this ceiling has no estimate to jump to.
        self.timeline.ceiling = if version >= StoredVersion::V4 {
            self.present.next()
        } else {
            self.present + CEILING_MARGIN
        };
        let now = if version > StoredVersion::V1 { self.present } else { Timestamp::MIN };
        let skip = |value| skip_counter(value, now);
        self.timeline.generation = skip(self.timeline.generation);
        self.next_lease.0 = skip(self.next_lease.0);
        self.epoch_floor.0 = skip(self.epoch_floor.0);
        for role in self.roles.values_mut() {
            *role = Role::new(Epoch(skip(role.epoch.0)));
        }
        self.leases.clear();
        self.deadlines = DeadlineCache::default();
        self.lease_tokens.clear();
        self.released_tokens.clear();
        self.shares = FairShare::default();
        self.membership.skip_to_version(skip(self.membership.version()));
        self.releases =
            ReleaseFeed::new(skip(self.releases.version()), self.next_lease, self.present);
        let message = "fenced every lease after a forced quorum".to_owned();
        self.events.record_event(self.present, EventKind::Cluster, None, message);
        self.events.skip_lost_sequences(version);
        self.start_generation(timeline_replicas, self.present);
    }

    fn start_generation(&mut self, replicas: Vec<NodeId>, initial: Timestamp) {
        let generation = self.timeline.generation + 1;
        let nodes: Vec<u32> = replicas.iter().map(|node| node.0).collect();
        let message = format!("timeline generation {generation} started on nodes {nodes:?}");
        self.events.record_event(self.present, EventKind::Timeline, None, message);
        let ceiling = self.timeline.ceiling;
        self.timeline =
            TimelineConfig { generation, replicas, initial, is_sealing: false, ceiling };
    }

    /// Records that the timeline jumped by `jump` to the present. A clock step that arrives in
    /// parts is one jump in `latest_jump`.
    fn record_jump(&mut self, jump: Duration) {
        let (from, to) = (self.present - jump, self.present);
        let message = format!(
            "the timeline jumped forward by {jump:?}, because wall clocks stepped: from={from}, to={to}"
        );
        self.events.record_event(to, EventKind::Timeline, None, message);
        let previous = self.latest_jump.filter(|it| from < it.to + JUMP_THRESHOLD);
        self.latest_jump = Some(TimelineJump { from: previous.map_or(from, |it| it.from), to });
    }

    /// Renewals come before expiry, so a lease whose renewal waited in the leader's queue survives.
    fn apply_batch(
        &mut self,
        version: StoredVersion,
        batch: Batch,
    ) -> Vec<Result<ControlResponse>> {
        self.present = self.present.max(batch.present);
        self.timeline.ceiling = self.timeline.ceiling.max(self.present + CEILING_MARGIN);
        self.silence_clock += batch.elapsed;
        self.lead = batch.lead;
        if !batch.jump.is_zero() {
            self.record_jump(batch.jump);
        }
        let requests = batch.requests.into_iter();
        let results =
            requests.map(|(principal, request)| self.apply_request(version, principal, request));
        let results = results.collect();
        self.advance_leases(version, batch.is_grace_period, batch.published);
        results
    }

    fn apply_request(
        &mut self,
        version: StoredVersion,
        principal: Arc<str>,
        request: AuthorityRequest,
    ) -> Result<ControlResponse> {
        match request {
            AuthorityRequest::OpenLease { token, owner, duration } => {
                let lease = self.open_lease(version, &principal, token, owner, duration)?;
                self.renew_lease(&principal, lease, 0).map(ControlResponse::Lease)
            }
            AuthorityRequest::RenewLease { lease, number } => {
                self.renew_lease(&principal, lease, number).map(ControlResponse::Lease)
            }
            AuthorityRequest::CloseLease { lease } => {
                self.close_lease(&principal, lease).map(|()| ControlResponse::Done)
            }
            AuthorityRequest::RevokeLease { lease } => {
                self.revoke_lease(&principal, lease).map(|()| ControlResponse::Done)
            }
            AuthorityRequest::RaiseEpochFloor { floor } => {
                self.raise_epoch_floor(&principal, floor).map(|()| ControlResponse::Done)
            }
            AuthorityRequest::Campaign { lease, campaign, role, .. } => {
                self.start_campaign(version, &principal, lease, campaign, &role)?;
                self.get_campaign_state(lease, campaign).map(ControlResponse::Campaign)
            }
            AuthorityRequest::Resign { lease, campaign } => {
                self.resign_campaign(&principal, lease, campaign)?;
                self.get_campaign_state(lease, campaign).map(ControlResponse::Campaign)
            }
            AuthorityRequest::WatchMembership { .. }
            | AuthorityRequest::ListMembership { .. }
            | AuthorityRequest::ListLeases { .. }
            | AuthorityRequest::ListEvents { .. } => Err(Error::invalid("a query is not logged")),
        }
    }
}
