//! What the authority's leader keeps in memory: queued requests, clocks and following nodes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use jovial_proto::control::{AuthorityRequest, CampaignState, ControlResponse};
use jovial_types::{GroupId, NodeId, Result, Timestamp};
use rand::Rng;

use super::AuthorityState;
use super::state::{Batch, CEILING_MARGIN, Command, JUMP_THRESHOLD, RECOVERY_MARGIN};
use crate::control::{AuthorityReport, Context, ControlMessage, FairShare, GroupReport, Queries};
use crate::timeline::{TimelineClient, TimelineMessage};
use crate::{Caller, Monotonic, Now, PlaneKind};

/// The longest time between two batches.
const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// How long renewals are collected after a batch, so that they share an entry.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(20);
/// The most batches in the log that are not applied. While the log stalls, so does the silence clock.
const MAX_PROPOSED_BATCHES: usize = 2;
/// The capacity of one batch, as a [`FairShare`].
const MAX_QUEUED_REQUESTS: usize = 16_384;
/// The most that one batch adds to the silence clock.
const MAX_ELAPSED: Duration = Duration::from_secs(2);
/// A longer gap between batches is an outage, and starts a grace period.
const OUTAGE_THRESHOLD: Duration = Duration::from_secs(1);
/// How long owners have to find a new or resumed leader.
const GRACE_PERIOD: Duration = Duration::from_secs(2);
/// How long the status shows a jump of the timeline.
const JUMP_REPORT_PERIOD: Duration = Duration::from_secs(3600);
/// How long a node gets updates after its last request.
const FOLLOWER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
struct Follower {
    heard_at: Monotonic,
    release_version: u64,
    /// A linearizable read in progress: the node's token, and the confirmation that it needs.
    read: Option<(u64, u64)>,
}

/// Finds the end of the latest pause of this node. No renewal can reach a node that does not run, so
/// a leader counts no silence from before then.
#[derive(Debug, Default)]
pub(crate) struct PauseDetector {
    polled_at: Monotonic,
    resumed_at: Monotonic,
}

impl PauseDetector {
    /// A running node calls this at every Raft tick, as a follower too.
    pub fn record_poll(&mut self, now: Monotonic) {
        if now > self.polled_at + OUTAGE_THRESHOLD {
            self.resumed_at = now;
        }
        self.polled_at = now;
    }
}

/// A request with its caller and principal.
type PendingRequest = (Caller, Arc<str>, AuthorityRequest);

/// What the followers last got: the generation, whether it was sealing, and the release version.
type FeedVersion = (u64, bool, u64);

#[derive(Debug)]
pub(crate) struct AuthorityLeader {
    term: u64,
    elected_at: Monotonic,
    timeline: TimelineClient,
    sealer: Option<TimelineClient>,
    queued: Vec<PendingRequest>,
    queued_shares: FairShare,
    /// Something in `queued` should not wait for `RENEWAL_INTERVAL`.
    is_urgent: bool,
    /// For each entry that is not applied, the callers and their requests.
    proposed: VecDeque<Vec<PendingRequest>>,
    /// The entries of `proposed` up to and including one that changes the timeline's generation.
    generation_entry_count: usize,
    /// When the silence clock last advanced, under this leader or its predecessor.
    ticked_at: Monotonic,
    grace_until: Monotonic,
    next_fence: Option<Timestamp>,
    /// The `present` of this leader's latest batch.
    logged_present: Option<Timestamp>,
    /// The `published` of the latest batch.
    logged_published: Timestamp,
    queries: Queries<AuthorityRequest>,
    followers: BTreeMap<NodeId, Follower>,
    pushed: (FeedVersion, Timestamp),
}

impl AuthorityLeader {
    /// `ticked_at` is when the silence clock last advanced, from [`estimate_tick_time`].
    pub fn new(
        context: &mut Context,
        state: &AuthorityState,
        term: u64,
        ticked_at: Monotonic,
    ) -> Self {
        let mut timeline =
            TimelineClient::new(context.node, PlaneKind::Control, context.random.random());
        timeline.apply_config(&state.timeline);
        timeline.advance_clock(context.now, state.present);
        Self {
            term,
            elected_at: context.now.monotonic,
            timeline,
            sealer: None,
            queued: Vec::new(),
            queued_shares: FairShare::default(),
            logged_present: None,
            is_urgent: true,
            proposed: VecDeque::new(),
            generation_entry_count: 0,
            ticked_at,
            grace_until: Monotonic::MAX,
            next_fence: state.get_next_fence(),
            logged_published: Timestamp::MIN,
            queries: Queries::new(GroupId::AUTHORITY),
            followers: BTreeMap::new(),
            pushed: Default::default(),
        }
    }

    /// Answers everything that is pending, after the loss of leadership.
    pub fn reject_all(self, context: &mut Context) {
        for (caller, _, _) in self.queued {
            context.reject_as_follower(caller, GroupId::AUTHORITY);
        }
        for (caller, _, _) in self.proposed.into_iter().flatten() {
            context.reject_as_unknown(caller);
        }
        self.queries.reject_all(context);
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        caller: Caller,
        principal: Arc<str>,
        request: AuthorityRequest,
    ) {
        if let Err(error) = request.validate() {
            return context.reply(caller, Err(error));
        }
        match request {
            AuthorityRequest::WatchMembership { max_wait, .. } => {
                self.queries.add_unconfirmed(context, (caller, principal), request, max_wait);
            }
            AuthorityRequest::ListLeases { .. }
            | AuthorityRequest::ListMembership { .. }
            | AuthorityRequest::ListEvents { .. } => {
                self.queries.add_unconfirmed(context, (caller, principal), request, Duration::ZERO);
            }
            _ if !self.queued_shares.can_acquire(&principal, MAX_QUEUED_REQUESTS) => {
                context.reject_as_not_ready(caller, "the authority's queue is full");
            }
            _ => {
                self.is_urgent |= !matches!(request, AuthorityRequest::RenewLease { .. });
                self.queued_shares.acquire(&principal, 1);
                self.queued.push((caller, principal, request));
            }
        }
    }

    pub fn handle_follow(
        &mut self,
        context: &mut Context,
        state: &AuthorityState,
        from: NodeId,
        release_version: u64,
        read_token: Option<u64>,
    ) {
        if !state.is_serving(self.term) {
            return;
        }
        let follower = self.followers.entry(from).or_default();
        follower.heard_at = context.now.monotonic;
        follower.release_version = release_version;
        match read_token {
            Some(token) if follower.read.is_some_and(|(pending, _)| pending == token) => {}
            Some(token) => {
                follower.read = Some((token, self.queries.request_confirmation(context)))
            }
            None => send_update(context, state, from, follower, None),
        }
    }

    pub fn handle_timeline_message(&mut self, now: Now, from: NodeId, message: &TimelineMessage) {
        for client in [&mut self.timeline].into_iter().chain(&mut self.sealer) {
            client.handle_message(now, from, message, &mut Vec::new());
        }
    }

    pub fn handle_read_ready(&mut self, token: u64) {
        self.queries.confirm(token);
    }

    /// Takes the results of this leader's oldest proposal, which `state` has just applied.
    pub fn handle_applied(
        &mut self,
        context: &mut Context,
        state: &AuthorityState,
        results: Vec<Result<ControlResponse>>,
    ) {
        let callers = self.proposed.pop_front().expect("a leader applies only its own proposals");
        self.generation_entry_count = self.generation_entry_count.saturating_sub(1);
        for ((caller, principal, request), result) in callers.into_iter().zip(results) {
            match (&request, &result) {
                (
                    &AuthorityRequest::Campaign { max_wait, .. },
                    Ok(ControlResponse::Campaign(CampaignState::Waiting { .. })),
                ) => self.queries.add_confirmed(context, (caller, principal), request, max_wait),
                _ => context.reply(caller, result),
            }
        }
        self.timeline.apply_config(&state.timeline);
        self.next_fence = state.get_next_fence();
    }

    /// Returns the latest time for the next call.
    pub fn poll(
        &mut self,
        context: &mut Context,
        state: &AuthorityState,
        pauses: &PauseDetector,
    ) -> Monotonic {
        let now = context.now;
        if !state.is_serving(self.term) {
            self.initialize(context, state);
            return now.monotonic + TICK_INTERVAL;
        }
        let version = state.membership.version();
        let answer = |request: &mut _, is_due| answer_query(state, request, is_due);
        let mut deadline = self.queries.poll(context, version, answer);
        self.update_followers(context, state);
        deadline = deadline.min(self.change_generation(context, state));
        deadline = deadline.min(self.publish_next_fence(now));
        deadline = deadline.min(self.propose_batch(context, state, pauses.resumed_at));
        deadline.min(self.timeline.poll_and_send(now, context.outputs))
    }

    fn propose(&mut self, context: &mut Context, command: &Command, callers: Vec<PendingRequest>) {
        context.propose(GroupId::AUTHORITY, command);
        self.proposed.push_back(callers);
    }

    /// Proposes the first entry of the cluster, or the first after a forced quorum.
    fn initialize(&mut self, context: &mut Context, state: &AuthorityState) {
        let timeline_replicas = context.get_target_voters(GroupId::AUTHORITY).to_vec();
        let command = match context.bootstrap {
            _ if !self.proposed.is_empty() => return,
            _ if state.is_initialized() => {
                let wall = context.now.wall + state.lead;
                if wall < state.timeline.ceiling
                    && context.now.monotonic < self.elected_at + RECOVERY_MARGIN
                {
                    return;
                }
                Command::Recover { wall, timeline_replicas }
            }
            Some(bootstrap) => Command::Initialize { floors: bootstrap.floors, timeline_replicas },
            None => return,
        };
        self.propose(context, &command, Vec::new());
    }

    /// Publishes the expiry of an ending lease as soon as the clock reaches it.
    fn publish_next_fence(&mut self, now: Now) -> Monotonic {
        let Some(expiry) = self.next_fence else { return Monotonic::MAX };
        let remaining = expiry.duration_since(self.timeline.get_clock(now));
        if !remaining.is_zero() {
            return now.monotonic + remaining;
        }
        self.timeline.request_publish(expiry);
        Monotonic::MAX
    }

    /// Returns whether the clock follows a majority of the timeline's replicas. A new cluster waits
    /// briefly for all of them, because one that starts under a raised ceiling has only an estimate.
    fn has_clock(&self, now: Now, state: &AuthorityState) -> bool {
        let is_new_cluster = state.timeline.ceiling < state.present + CEILING_MARGIN;
        self.timeline.is_synchronized()
            && self.timeline.has_median_clock(now)
            && (!is_new_cluster
                || self.timeline.has_heard_every_replica()
                || now.monotonic >= self.elected_at + OUTAGE_THRESHOLD)
    }

    fn propose_batch(
        &mut self,
        context: &mut Context,
        state: &AuthorityState,
        resumed_at: Monotonic,
    ) -> Monotonic {
        let now = context.now;
        if self.proposed.len() >= MAX_PROPOSED_BATCHES || !self.has_clock(now, state) {
            return now.monotonic + TICK_INTERVAL;
        }
        let present = self.timeline.get_clock(now).max(self.timeline.floor().next());
        let published = self.timeline.published();
        let can_fence =
            self.next_fence.is_some_and(|it| self.logged_published < it && it <= published);
        let has_jumped = present > state.present + OUTAGE_THRESHOLD && self.proposed.is_empty();
        let interval = if self.queued.is_empty() { TICK_INTERVAL } else { RENEWAL_INTERVAL };
        if !(self.is_urgent || can_fence || has_jumped) && now.monotonic < self.ticked_at + interval
        {
            return self.ticked_at + interval;
        }
        let gap = now.monotonic.saturating_sub(self.ticked_at);
        if gap > OUTAGE_THRESHOLD || self.grace_until == Monotonic::MAX {
            self.grace_until = now.monotonic + GRACE_PERIOD;
        }
        let advance = self.logged_present.replace(present).map(|it| present.duration_since(it));
        let excess = advance.unwrap_or_default().saturating_sub(gap);
        let jump = if excess > JUMP_THRESHOLD { excess } else { Duration::ZERO };
        if !jump.is_zero() {
            tracing::warn!(?jump, %present, "the timeline jumped forward, because wall clocks stepped");
        }
        let callers = std::mem::take(&mut self.queued);
        self.queued_shares = FairShare::default();
        let requests =
            callers.iter().map(|(_, principal, it)| (principal.clone(), it.clone())).collect();
        let is_grace_period = now.monotonic < self.grace_until;
        let batch = Batch {
            present,
            published,
            elapsed: gap.min(MAX_ELAPSED).min(now.monotonic.saturating_sub(resumed_at)),
            jump,
            is_grace_period,
            requests,
            lead: self.timeline.get_lead(now, present),
        };
        self.propose(context, &Command::Batch(batch), callers);
        (self.ticked_at, self.is_urgent, self.logged_published) = (now.monotonic, false, published);
        // Expiries count from this clock, so the timeline must not fall behind it.
        self.timeline.request_publish(present);
        now.monotonic + TICK_INTERVAL
    }

    /// Moves the timeline to the authority's voters, once they have reached their target.
    fn change_generation(&mut self, context: &mut Context, state: &AuthorityState) -> Monotonic {
        let generation = state.timeline.generation;
        let target = context.get_target_voters(GroupId::AUTHORITY);
        if !state.timeline.is_sealing {
            self.sealer = None;
            if target != state.timeline.replicas
                && context.create_group_report(GroupId::AUTHORITY).voters == target
            {
                self.propose_generation_change(context, &Command::SealTimeline { generation });
            }
            return Monotonic::MAX;
        }
        let sealer = self.sealer.get_or_insert_with(|| {
            TimelineClient::new_sealer(context.node, context.random.random(), &state.timeline)
        });
        let deadline = sealer.poll_and_send(context.now, context.outputs);
        if sealer.is_synchronized() {
            let command = Command::StartTimeline {
                sealed_generation: generation,
                replicas: context.create_group_report(GroupId::AUTHORITY).voters,
                initial: sealer.floor(),
            };
            self.propose_generation_change(context, &command);
        }
        deadline
    }

    /// Does not wait for the batches in the log, of which there may always be one.
    fn propose_generation_change(&mut self, context: &mut Context, command: &Command) {
        if self.generation_entry_count == 0 {
            self.propose(context, command, Vec::new());
            self.generation_entry_count = self.proposed.len();
        }
    }

    /// Answers confirmed reads, and pushes changes. The ceiling is pushed only when it jumps.
    fn update_followers(&mut self, context: &mut Context, state: &AuthorityState) {
        let timeline = &state.timeline;
        let version = (timeline.generation, timeline.is_sealing, state.releases.version());
        let is_changed =
            version != self.pushed.0 || timeline.ceiling > self.pushed.1 + OUTAGE_THRESHOLD;
        self.pushed = (version, timeline.ceiling);
        let (now, confirmed) = (context.now.monotonic, self.queries.confirmed());
        self.followers.retain(|&node, follower| {
            let read = follower.read.take_if(|(_, needed)| *needed <= confirmed);
            if is_changed || read.is_some() {
                send_update(context, state, node, follower, read.map(|(token, _)| token));
            }
            now < follower.heard_at + FOLLOWER_TIMEOUT
        });
    }
}

/// Returns when a batch that is applied `now` was proposed, given `previous`, the estimate for the
/// batch before it, and the `elapsed` time that the batch carries.
///
/// `now` itself would be wrong in the case that matters: a leader's last batch is often applied only
/// after the next election, whose duration the silence clock would then miss. The estimate still
/// moves toward `now`, so that clock drift and outages do not accumulate.
pub(crate) fn estimate_tick_time(
    now: Monotonic,
    previous: Monotonic,
    elapsed: Duration,
) -> Monotonic {
    let delay = now.saturating_sub(previous + elapsed).min(MAX_ELAPSED);
    now - delay * 15 / 16
}

fn send_update(
    context: &mut Context,
    state: &AuthorityState,
    node: NodeId,
    follower: &mut Follower,
    read_token: Option<u64>,
) {
    let releases = state.releases.create_update(follower.release_version);
    follower.release_version = state.releases.version();
    let timeline = state.timeline.clone();
    context.send(node, ControlMessage::AuthorityUpdate { timeline, releases, read_token });
    if node == context.node {
        let replicas: GroupReport = context.create_group_report(GroupId::AUTHORITY);
        let report = AuthorityReport {
            replicas,
            timeline_replicas: state.timeline.replicas.clone(),
            latest_timeline_jump: state
                .latest_jump
                .filter(|it| state.present < it.to + JUMP_REPORT_PERIOD),
        };
        context.send(node, ControlMessage::AuthorityReport(Box::new(report)));
    }
}

/// Returns `None` if a long poll should go on waiting.
fn answer_query(
    state: &AuthorityState,
    request: &mut AuthorityRequest,
    is_due: bool,
) -> Option<Result<ControlResponse>> {
    match request {
        AuthorityRequest::WatchMembership { filter, version, .. } => {
            let delta = state.get_membership(filter, *version);
            *version = delta.version;
            let change_count = delta.members.len() + delta.departed.len() + delta.roles.len();
            (is_due || delta.is_snapshot || change_count > 0)
                .then_some(Ok(ControlResponse::Membership(delta)))
        }
        AuthorityRequest::Campaign { lease, campaign, .. } => {
            let result = state.get_campaign_state(*lease, *campaign);
            let is_waiting = matches!(result, Ok(CampaignState::Waiting { .. }));
            (is_due || !is_waiting).then(|| result.map(ControlResponse::Campaign))
        }
        AuthorityRequest::ListMembership { filter, start } => {
            Some(Ok(ControlResponse::Membership(state.list_membership(filter, start))))
        }
        AuthorityRequest::ListLeases { leases, after } => {
            Some(Ok(ControlResponse::Leases(state.describe_leases(leases, *after))))
        }
        AuthorityRequest::ListEvents { after, limit } => {
            Some(Ok(ControlResponse::Events(state.events.list_events(*after, *limit))))
        }
        _ => unreachable!("not a query: {request:?}"),
    }
}
