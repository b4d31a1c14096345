//! What the catalog's leader keeps in memory: requests, following nodes and their reports.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use jovial_proto::control::{
    CatalogMutation, CatalogRequest, CollectionEntry, CollectionPage, ControlResponse,
    MAX_CATALOG_BATCH, MAX_COLLECTIONS, MAX_LISTED_ENTRIES, NewCollection, RestoreStep, Setting,
    split_collection_name, validate_name,
};
use jovial_types::limits::MAX_NAME_BYTES;
use jovial_types::{ClusterVersion, CollectionId, Error, GroupId, NodeId, Result};

use super::balancer::Balancer;
use super::followers::{Follower, record_request};
use super::health::ClusterHealth;
use super::reports::CollectionReports;
use super::savepoints::{validate_savepoint, validate_scopes};
use super::state::{Action, Command, Maintenance};
use super::tenants::ErasurePlanner;
use super::usage::TrafficReports;
use super::{CatalogDelta, CatalogState, CatalogView};
use crate::control::{
    AuthorityReport, Context, ControlMessage, FairShare, NodeReport, NodeUsage, Queries,
    WriteReport,
};
use crate::gateway::{CollectionMemory, MemoryGrowth};
use crate::{Caller, Monotonic, Now};

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);
/// How often the time that has passed is logged, while there are savepoints.
const AGING_INTERVAL: Duration = Duration::from_secs(1);
/// The most time that one entry logs. After a longer interval the leader was paused or had no quorum,
/// so no owner could advance its savepoint.
const MAX_AGING_STEP: Duration = AGING_INTERVAL.saturating_mul(2);
const PENDING_RENAME_REASON: &str = "a partition has not applied the rename of a collection";
/// The capacity, as a [`FairShare`], for the weights of the mutations that are not applied.
const MAX_PROPOSED_WEIGHT: usize = 1024;
/// A mutation weighs 1, and 1 more for this many collections.
const COLLECTIONS_PER_WEIGHT: usize = 256;
const MAX_STATUS_CALLERS: usize = 1024;
/// How long a node gets deltas after its last request.
const FOLLOWER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Debug)]
struct Proposer {
    caller: Caller,
    principal: Arc<str>,
    weight: usize,
    /// The collections that the mutation drops.
    dropped: BTreeSet<CollectionId>,
    /// The collections that it renames.
    renamed: Vec<CollectionId>,
    growth: MemoryGrowth,
}

#[derive(Debug)]
pub(crate) struct CatalogLeader {
    term: u64,
    /// The caller of each entry that is not applied, or `None` for the leader's own.
    proposed: VecDeque<Option<Proposer>>,
    shares: FairShare,
    queries: Queries<CatalogRequest>,
    /// Status requests that wait for the first reports.
    status_callers: Vec<Caller>,
    followers: BTreeMap<NodeId, Follower>,
    /// Each request for the unused partitions: its token, and the confirmation that must precede the answer.
    unused_requests: BTreeMap<NodeId, (u64, Option<u64>)>,
    pushed_version: u64,
    /// The latest snapshot, which the nodes share when they start together.
    snapshot: Option<Arc<CatalogDelta>>,
    health: ClusterHealth,
    memory: CollectionMemory,
    leader_hints: Vec<(GroupId, NodeId)>,
    reports: CollectionReports,
    balancer: Balancer,
    erasures: ErasurePlanner,
    /// Those that the next maintenance logs.
    traffic_reports: TrafficReports,
    write_reports: BTreeMap<GroupId, WriteReport>,
    maintain_at: Monotonic,
    /// The savepoints have aged through this time.
    aged_at: Monotonic,
}

impl CatalogLeader {
    pub fn new(now: Now, term: u64, rebuild_delay: Duration, memory: CollectionMemory) -> Self {
        Self {
            term,
            proposed: VecDeque::new(),
            shares: FairShare::default(),
            queries: Queries::new(GroupId::CATALOG),
            status_callers: Vec::new(),
            followers: BTreeMap::new(),
            unused_requests: BTreeMap::new(),
            pushed_version: 0,
            snapshot: None,
            health: ClusterHealth::new(rebuild_delay),
            memory,
            leader_hints: Vec::new(),
            reports: CollectionReports::default(),
            balancer: Balancer::new(now.monotonic),
            erasures: ErasurePlanner::default(),
            traffic_reports: TrafficReports::new(),
            write_reports: BTreeMap::new(),
            maintain_at: now.monotonic,
            aged_at: now.monotonic,
        }
    }

    /// Refuses collections and names that would take more memory than a node has for them.
    fn check_memory(&self, view: &CatalogView, mutation: &CatalogMutation) -> Result<MemoryGrowth> {
        let mut growth = MemoryGrowth::default();
        list_new_names(view, mutation).for_each(|name| growth.add_name(name, None));
        if let CatalogMutation::RenameCollection { collection, name } = mutation
            && let Some(entry) = view.get_collection(*collection)
        {
            growth.add_name(name, Some(&entry.name));
        }
        let proposed = self.proposed.iter().flatten().map(|proposer| &proposer.growth);
        // A backup may come from a cluster in which its tenants had larger shares.
        let has_shares = !matches!(mutation, CatalogMutation::Restore { .. });
        self.memory.check_growth(view, &growth, proposed, has_shares).map(|()| growth)
    }

    /// Answers everything that is pending, after the loss of leadership.
    pub fn reject_all(self, context: &mut Context) {
        for Proposer { caller, .. } in self.proposed.into_iter().flatten() {
            context.reject_as_unknown(caller);
        }
        for caller in self.status_callers {
            context.reject_as_follower(caller, GroupId::CATALOG);
        }
        self.queries.reject_all(context);
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        state: &CatalogState,
        caller: Caller,
        principal: Arc<str>,
        request: CatalogRequest,
    ) {
        if let Err(error) = validate_request(&request) {
            return context.reply(caller, Err(error));
        }
        if let Some(reason) = self.find_obstacle(&state.view, &request) {
            return context.reject_as_not_ready(caller, &reason);
        }
        let is_full = !self.shares.can_acquire(&principal, MAX_PROPOSED_WEIGHT)
            || self.status_callers.len() >= MAX_STATUS_CALLERS;
        match request {
            _ if !state.is_serving(self.term) => {
                context.reject_as_not_ready(caller, "the cluster is starting")
            }
            CatalogRequest::Mutate { ref mutation, .. }
                if count_collections(mutation) > 0
                    && context.host.is_sole_survivor(GroupId::CATALOG) =>
            {
                context.reject_as_not_ready(caller, "the recovered catalog has no second copy yet");
            }
            CatalogRequest::Mutate { ref mutation, .. }
                if state.has_unconfirmed_recovery && issues_ids(&state.view, mutation) =>
            {
                let reason = format!(
                    "the recovered catalog issues no id until nodes {:?} have a copy: start them, \
                     with an empty disk if their own is lost",
                    list_lagging_replicas(context)
                );
                context.reject_as_not_ready(caller, &reason);
            }
            CatalogRequest::Mutate { .. } | CatalogRequest::GetClusterStatus
                if is_full || context.host.is_backlogged(GroupId::CATALOG) =>
            {
                context.reject_as_not_ready(caller, "the catalog's queue is full");
            }
            CatalogRequest::Mutate { token, mutation, name_versions } => {
                let growth = match self.check_memory(&state.view, &mutation) {
                    Ok(growth) => growth,
                    Err(error) => return context.reply(caller, Err(error)),
                };
                let weight = 1 + count_collections(&mutation) / COLLECTIONS_PER_WEIGHT;
                // The time that has passed so far must not count against a new time to live.
                if let CatalogMutation::CreateSavepoint { .. }
                | CatalogMutation::CreateScopedSavepoint { .. }
                | CatalogMutation::AdvanceSavepoint { .. } = mutation
                {
                    self.age_savepoints(context);
                }
                self.shares.acquire(&principal, weight);
                let dropped = match &mutation {
                    CatalogMutation::DropCollections(ids) => ids.iter().copied().collect(),
                    _ => BTreeSet::new(),
                };
                let renamed = match &mutation {
                    CatalogMutation::RenameCollection { .. }
                    | CatalogMutation::SwapCollections(_) => mutation.get_collection_ids().to_vec(),
                    _ => Vec::new(),
                };
                let proposer = Proposer {
                    caller,
                    principal: principal.clone(),
                    weight,
                    dropped,
                    renamed,
                    growth,
                };
                self.propose(
                    context,
                    Some(proposer),
                    Action::Mutate { token, principal, mutation, name_versions },
                );
            }
            CatalogRequest::GetClusterStatus => self.status_callers.push(caller),
            CatalogRequest::WatchCollections { max_wait, .. } => {
                self.queries.add_unconfirmed(context, (caller, principal), request, max_wait);
            }
            _ => {
                self.queries.add_unconfirmed(context, (caller, principal), request, Duration::ZERO)
            }
        }
    }

    /// Returns why `request` must wait for the partitions, if it must.
    fn find_obstacle(&self, view: &CatalogView, request: &CatalogRequest) -> Option<String> {
        if self.reports.is_recovering(view) && uses_collections(request) {
            let partitions = self.reports.list_unreported(view);
            return Some(format!("the recovered catalog waits for partitions {partitions:?}"));
        }
        if view.uses_changing_name(request) {
            return Some(PENDING_RENAME_REASON.into());
        }
        let CatalogRequest::Mutate { mutation, .. } = request else { return None };
        self.find_overlapping_owner(view, mutation)
    }

    /// Returns why `mutation` could give a name two owners at one timestamp, if it could. A partition
    /// logs a change above every drop that was reported before the change began, and above no other.
    fn find_overlapping_owner(
        &self,
        view: &CatalogView,
        mutation: &CatalogMutation,
    ) -> Option<String> {
        let proposers = || self.proposed.iter().flatten();
        // The other half of a swap would take the name without waiting for this drop.
        if let CatalogMutation::DropCollections(ids) = mutation {
            let pending = view.iter_renaming().map(|entry| &entry.id);
            let renamed =
                BTreeSet::from_iter(pending.chain(proposers().flat_map(|it| &it.renamed)));
            let is_renamed = ids.iter().any(|id| renamed.contains(id));
            return is_renamed.then(|| PENDING_RENAME_REASON.into());
        }
        let drops = proposers().map(|proposer| &proposer.dropped);
        let drops: Vec<_> = drops.filter(|dropped| !dropped.is_empty()).collect();
        let is_being_dropped = |name: &&str| match view.find_collection(name) {
            Some(entry) => drops.iter().any(|dropped| dropped.contains(&entry.id)),
            None => view.iter_dropped((*name).into()).any(|it| !self.reports.is_drop_applied(it)),
        };
        let name = match mutation {
            CatalogMutation::RenameCollection { name, .. } => {
                Some(&**name).filter(is_being_dropped)
            }
            _ => get_new_collections(mutation).iter().map(|new| &*new.name).find(is_being_dropped),
        }?;
        Some(format!("the partition of the previous collection {name:?} has not applied its drop"))
    }

    pub fn handle_report(
        &mut self,
        now: Now,
        state: &CatalogState,
        from: NodeId,
        mut report: NodeReport,
        usage: &NodeUsage,
        authority: Option<Box<AuthorityReport>>,
    ) {
        if state.view.topology().get_node(from).is_none() {
            return;
        }
        report.partitions.retain(|it| state.view.topology().get_group(it.replicas.group).is_some());
        for partition in &mut report.partitions {
            let collections = std::mem::take(&mut partition.collections);
            self.reports.record_report(state, partition.replicas.group, collections);
        }
        if self.reports.has_ended_moves() || self.reports.has_ended_renames(&state.view) {
            self.maintain_at = now.monotonic;
        }
        if let Some(read_token) = report.read_token {
            self.unused_requests.entry(from).or_insert((read_token, None));
        }
        for usage in report.usage_reports.iter().filter(|it| !state.traffic.has_report(from, it.id))
        {
            self.traffic_reports.insert((from, usage.id), usage.traffic.clone());
        }
        if let Some(follower) = self.followers.get_mut(&from) {
            follower.billed_partitions =
                report.write_reports.iter().map(|it| it.partition).collect();
        }
        for writes in report.write_reports.iter().filter(|it| !state.has_writes(it)) {
            self.write_reports.insert(writes.partition, writes.clone());
        }
        self.health.record_node(now.monotonic, from, report, usage);
        if let Some(authority) = authority {
            self.health.record_authority(now.monotonic, from, *authority);
        }
    }

    pub fn handle_follow(
        &mut self,
        context: &mut Context,
        state: &CatalogState,
        from: NodeId,
        version: u64,
    ) {
        if !state.is_serving(self.term) {
            return;
        }
        self.reports.record_version(version);
        record_request(&mut self.followers, context.now.monotonic, from, version);
        self.send_update(context, state, from);
    }

    pub fn handle_read_ready(&mut self, token: u64) {
        self.queries.confirm(token);
    }

    /// Takes the result of this leader's oldest proposal.
    pub fn handle_applied(&mut self, context: &mut Context, result: Result<ControlResponse>) {
        if let Some(Proposer { caller, principal, weight, .. }) =
            self.proposed.pop_front().expect("a leader applies only its own proposals")
        {
            self.shares.release(&principal, weight);
            context.reply(caller, result);
        }
    }

    /// Returns the latest time for the next call.
    pub fn poll(&mut self, context: &mut Context, state: &CatalogState) -> Monotonic {
        let now = context.now.monotonic;
        if !state.is_serving(self.term) {
            let initialize = context.bootstrap.cloned().map(Action::Initialize);
            let action =
                state.is_initialized().then(|| plan_recovery(state, context)).or(initialize);
            if let Some(action) = action.filter(|_| self.proposed.is_empty()) {
                self.propose(context, None, action);
            }
            return now + MAINTENANCE_INTERVAL;
        }
        if std::mem::replace(&mut self.pushed_version, state.view.version()) != state.view.version()
        {
            self.snapshot = None;
            self.health.update_nodes(now, state.view.topology());
            self.health.sizes.follow_catalog(state);
            self.followers.retain(|_, follower| now < follower.heard_at + FOLLOWER_TIMEOUT);
            for node in self.followers.keys().copied().collect::<Vec<_>>() {
                self.send_update(context, state, node);
            }
        }
        let is_maintaining = self.proposed.iter().any(Option::is_none);
        if now >= self.maintain_at && !is_maintaining {
            self.maintain_at = now + MAINTENANCE_INTERVAL;
            self.maintain_cluster(context, state);
        }
        if !self.status_callers.is_empty() && self.health.is_complete(now) {
            let mut status = self.health.create_status(now, &state.view);
            status.unerased_nodes = state.unerased_nodes.clone();
            for caller in self.status_callers.drain(..) {
                context.reply(caller, Ok(ControlResponse::ClusterStatus(status.clone())));
            }
        }
        self.send_unused_partitions(context, state);
        let answer = |request: &mut _, is_due| {
            answer_query(now, state, &self.health, &self.reports, request, is_due).map(Ok)
        };
        let deadline = self.queries.poll(context, state.view.version(), answer);
        deadline.min(if is_maintaining { now + MAINTENANCE_INTERVAL } else { self.maintain_at })
    }

    /// Answers each request once a quorum has confirmed that `state` is at least as new as it.
    fn send_unused_partitions(&mut self, context: &mut Context, state: &CatalogState) {
        self.unused_requests.retain(|node, (read_token, confirmation)| {
            let confirmation =
                *confirmation.get_or_insert_with(|| self.queries.request_confirmation(context));
            let is_confirmed = confirmation <= self.queries.confirmed();
            // Entries that a forced recovery lost may have used any partition.
            if is_confirmed && !self.reports.is_recovering(&state.view) {
                let groups = state.view.topology().partitions().iter().map(|it| it.group);
                let partitions = groups.filter(|it| !state.is_usable_partition(*it)).collect();
                let read_token = *read_token;
                context.send(*node, ControlMessage::UnusedPartitions { read_token, partitions });
            }
            !is_confirmed
        });
    }

    fn propose(&mut self, context: &mut Context, proposer: Option<Proposer>, action: Action) {
        context.propose(GroupId::CATALOG, &Command { timestamp: context.now.wall, action });
        self.proposed.push_back(proposer);
    }

    fn send_update(&mut self, context: &mut Context, state: &CatalogState, node: NodeId) {
        let follower = self.followers.get_mut(&node).expect("the node follows");
        let deltas: Vec<Arc<CatalogDelta>> = match state.iter_deltas(follower.sent_version()) {
            Some(deltas) => deltas.cloned().collect(),
            None if follower.sent_version() > state.view.version() => return,
            None => vec![
                self.snapshot
                    .get_or_insert_with(|| Arc::new(create_follower_snapshot(state)))
                    .clone(),
            ],
        };
        if !deltas.is_empty() {
            let entry_count: usize = deltas.iter().map(|delta| delta.count_entries()).sum();
            follower.record_update(context.now.monotonic, state.view.version(), entry_count);
        }
        let get_billed_at = |it: &GroupId| Some((*it, *state.billed_times.get(it)?));
        let billed_times = follower.billed_partitions.iter().filter_map(get_billed_at).collect();
        let leader_hints = self.leader_hints.clone();
        let (secret, usage_report_id) =
            (state.secret, state.traffic.report_ids.get(&node).copied());
        context.send(
            node,
            ControlMessage::CatalogUpdate {
                deltas,
                secret,
                leader_hints,
                usage_report_id,
                billed_times,
            },
        );
    }

    fn maintain_cluster(&mut self, context: &mut Context, state: &CatalogState) {
        let now = context.now.monotonic;
        self.health.record_group(now, context.node, context.create_group_report(GroupId::CATALOG));
        // No recovery is proposed and unapplied here: `poll` has waited for this leader's entries.
        if state.has_unconfirmed_recovery && list_lagging_replicas(context).is_empty() {
            self.propose(context, None, Action::ConfirmRecovery);
        }
        self.leader_hints = self.health.list_leader_hints(state.view.topology());
        self.health.sizes.save_sums(now, &state.view);
        let mut maintenance = Maintenance {
            topology: self.balancer.plan_topology(now, &state.view, &self.health),
            storage_quota_flags: self.health.sizes.list_quota_flags(now, &state.view),
            ..Maintenance::default()
        };
        if !self.reports.is_recovering(&state.view) {
            maintenance.started_moves = self.balancer.plan_moves(now, &state.view, &self.health);
        }
        let actions = self.reports.take_actions(now, state, &self.health, &mut maintenance);
        if maintenance != Maintenance::default() {
            self.propose(context, None, Action::Maintain(maintenance));
        }
        actions.into_iter().for_each(|action| self.propose(context, None, action));
        let damaged = self.health.list_damaged_partitions(&state.damaged_partitions);
        if damaged != state.damaged_partitions {
            self.propose(context, None, Action::SetDamagedPartitions(damaged));
        }
        if !self.traffic_reports.is_empty() {
            let reports = std::mem::take(&mut self.traffic_reports);
            self.propose(context, None, Action::AddTraffic(reports));
        }
        // A catalog that is recovering may lack a tenant.
        if !self.write_reports.is_empty()
            && !self.reports.is_recovering(&state.view)
            && *context.cluster_version >= ClusterVersion::V7
        {
            let reports = std::mem::take(&mut self.write_reports).into_values().collect();
            self.propose(context, None, Action::AddWrites(reports));
        }
        if !self.reports.is_recovering(&state.view)
            && let Some(action) = self.erasures.plan_action(now, state, &self.health)
        {
            self.propose(context, None, action);
        }
        // No owner can advance a savepoint during a recovery.
        if self.reports.is_recovering(&state.view) {
            self.aged_at = now;
        } else if !state.savepoints.is_empty() && now >= self.aged_at + AGING_INTERVAL {
            self.age_savepoints(context);
        }
    }

    fn age_savepoints(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        let elapsed = now - std::mem::replace(&mut self.aged_at, now);
        self.propose(context, None, Action::AgeSavepoints(elapsed.min(MAX_AGING_STEP)));
    }
}

/// Lists the nodes that should have a replica of the catalog, and may lack a committed entry.
fn list_lagging_replicas(context: &Context) -> Vec<u32> {
    let members = context.host.get_status(GroupId::CATALOG).map_or(Vec::new(), |it| it.members);
    let is_current =
        |node| members.iter().any(|it| it.node == node && it.is_voter && it.lag_entry_count == 0);
    let target = context.get_target_voters(GroupId::CATALOG).iter();
    target.filter(|node| !is_current(**node)).map(|node| node.0).collect()
}

/// Returns whether `mutation` would give a collection or a node a new id.
fn issues_ids(view: &CatalogView, mutation: &CatalogMutation) -> bool {
    match mutation {
        CatalogMutation::RegisterNode(node) => view.topology().find_node(&node.address).is_none(),
        _ => list_new_names(view, mutation).next().is_some(),
    }
}

/// Lists the names that `mutation` creates, and that `view` lacks.
fn list_new_names<'a>(
    view: &CatalogView,
    mutation: &'a CatalogMutation,
) -> impl Iterator<Item = &'a str> {
    let names = get_new_collections(mutation).iter().map(|new| &*new.name);
    names.filter(|name| view.find_collection(name).is_none())
}

fn get_new_collections(mutation: &CatalogMutation) -> &[NewCollection] {
    match mutation {
        CatalogMutation::CreateCollections { collections, .. }
        | CatalogMutation::CreateHiddenCollections(collections)
        | CatalogMutation::Restore { step: RestoreStep::Create(collections), .. } => collections,
        _ => &[],
    }
}

/// Returns the first action after a forced quorum or a vouch.
fn plan_recovery(state: &CatalogState, context: &Context) -> Action {
    let topology = (context.topology.version > state.view.topology().version).then(|| {
        let mut topology = context.topology.clone();
        topology.groups.iter_mut().for_each(|placement| placement.leader_hint = None);
        topology
    });
    let has_missed_ids = context.seen_collection > state.last_collection
        && context.cluster_version.to_stored_version() >= crate::control::StoredVersion::V6 as u8;
    match topology {
        None if !context.host.is_sole_survivor(GroupId::CATALOG) => Action::RecoverAfterVouch,
        _ if has_missed_ids => Action::RecoverAboveCollection(context.seen_collection, topology),
        None => Action::Recover,
        Some(topology) => Action::RecoverWithTopology(topology),
    }
}

/// Returns `None` if a long poll should go on waiting.
fn answer_query(
    now: Monotonic,
    state: &CatalogState,
    health: &ClusterHealth,
    reports: &CollectionReports,
    request: &mut CatalogRequest,
    is_due: bool,
) -> Option<ControlResponse> {
    let view = &state.view;
    Some(match request {
        CatalogRequest::ResolveNames(names) => {
            let entries = Vec::from_iter(names.iter().map(|name| view.find_collection(name)));
            let missing = names.iter().zip(&entries).filter(|(_, entry)| entry.is_none());
            let dropped = missing.flat_map(|(name, _)| view.iter_dropped(name.as_str().into()));
            let partitions = reports.list_partitions_with_pending_drops(dropped);
            state.describe_entries(entries, partitions)
        }
        CatalogRequest::ResolveDroppedNames(names) => {
            let entries = Vec::from_iter(
                names.iter().map(|(name, below)| view.find_dropped_collection(name, *below)),
            );
            let partitions =
                reports.list_partitions_with_pending_drops(entries.iter().copied().flatten());
            state.describe_entries(entries, partitions)
        }
        CatalogRequest::ResolveIds(ids) => {
            let entries = ids.iter().map(|&id| view.get_collection(id));
            let partitions = reports.list_partitions_with_pending_drops(entries.clone().flatten());
            state.describe_entries(entries, partitions)
        }
        CatalogRequest::ListCollections { tenant, after, limit } => {
            let entries = view.iter_names(tenant.as_deref(), after.as_deref());
            let dropped = view.iter_tenant_dropped(tenant.as_deref()).filter(|it| !it.is_hidden);
            let partitions = reports.list_partitions_with_pending_drops(dropped);
            let limit = (*limit as usize).clamp(1, MAX_CATALOG_BATCH);
            create_page(view.version(), entries, limit, partitions)
        }
        CatalogRequest::ListDroppedCollections { after } => {
            let dropped = view.iter_tenant_dropped(None).filter(|it| !it.is_hidden);
            let mut entries = Vec::from_iter(dropped.filter(|it| it.id > *after));
            entries.sort_unstable_by_key(|entry| entry.id);
            let partitions = reports.list_partitions_with_pending_drops(entries.iter().copied());
            create_page(view.version(), entries.into_iter(), MAX_CATALOG_BATCH / 2, partitions)
        }
        CatalogRequest::ListHiddenCollections { after } => {
            let entries = view.iter_hidden(after.as_deref().unwrap_or_default());
            let dropped = view.iter_tenant_dropped(None).filter(|it| it.is_hidden);
            let partitions = reports.list_partitions_with_pending_drops(dropped);
            create_page(view.version(), entries, MAX_CATALOG_BATCH / 2, partitions)
        }
        CatalogRequest::WatchCollections { tenant, version, .. } => {
            let mut changes = state.get_collection_changes(tenant.as_deref(), *version);
            let entries = changes.collections.iter().filter_map(|it| view.get_collection(it.id));
            changes.affected_partitions = reports.list_partitions_with_pending_drops(entries);
            *version = changes.version;
            let is_ready = is_due || changes.is_reset || !changes.collections.is_empty();
            is_ready.then_some(ControlResponse::CollectionChanges(changes))?
        }
        CatalogRequest::ListTenants { after } => {
            let entries = view.iter_tenants_after(after).take(MAX_LISTED_ENTRIES);
            ControlResponse::Tenants(state.describe_tenants(now, health, entries))
        }
        CatalogRequest::DescribeTenant(name) => {
            ControlResponse::Tenant(Box::new(state.describe_tenant(now, health, name)))
        }
        CatalogRequest::ListSavepoints { prefix, after, limit } => {
            ControlResponse::Savepoints(state.savepoints.list_page(prefix, after, *limit))
        }
        CatalogRequest::GetSettings => ControlResponse::Settings(view.topology().settings.clone()),
        CatalogRequest::ListEvents { after, limit } => {
            ControlResponse::Events(state.events.list_events(*after, *limit))
        }
        CatalogRequest::Mutate { .. } | CatalogRequest::GetClusterStatus => {
            unreachable!("not a query: {request:?}")
        }
    })
}

/// Returns whether `request` reads or changes collections, as opposed to nodes, events or status.
fn uses_collections(request: &CatalogRequest) -> bool {
    match request {
        CatalogRequest::Mutate { mutation, .. } => count_collections(mutation) > 0,
        CatalogRequest::ResolveIds(ids) => !ids.is_empty(),
        CatalogRequest::GetClusterStatus
        | CatalogRequest::GetSettings
        | CatalogRequest::ListEvents { .. } => false,
        _ => true,
    }
}

fn count_collections(mutation: &CatalogMutation) -> usize {
    match mutation {
        CatalogMutation::CreateCollections { collections, .. }
        | CatalogMutation::CreateHiddenCollections(collections)
        | CatalogMutation::Restore { step: RestoreStep::Create(collections), .. } => {
            collections.len()
        }
        CatalogMutation::DropCollections(collections)
        | CatalogMutation::CancelMoves(collections)
        | CatalogMutation::SetRetention { collections, .. }
        | CatalogMutation::AssignSources { collections, .. }
        | CatalogMutation::CreateSavepoint { collections, .. }
        | CatalogMutation::AdvanceSavepoint { collections, .. }
        | CatalogMutation::MoveCollections { collections, .. } => collections.len(),
        CatalogMutation::DropTenant(_)
        | CatalogMutation::CreateScopedSavepoint { .. }
        | CatalogMutation::DropSavepoint { .. }
        | CatalogMutation::RenameCollection { .. }
        | CatalogMutation::SwapCollections(_) => 1,
        // A publication is larger than a batch, and must not take the whole capacity.
        CatalogMutation::PublishCollections(collections)
        | CatalogMutation::Restore { step: RestoreStep::Publish { collections, .. }, .. } => {
            collections.len().min(MAX_CATALOG_BATCH)
        }
        _ => 0,
    }
}

fn create_page<'a>(
    version: u64,
    mut entries: impl Iterator<Item = &'a CollectionEntry>,
    limit: usize,
    affected_partitions: Vec<GroupId>,
) -> ControlResponse {
    let collections = entries.by_ref().take(limit).cloned().collect();
    let has_more = entries.next().is_some();
    ControlResponse::CollectionPage(CollectionPage {
        version,
        collections,
        has_more,
        affected_partitions,
    })
}

fn validate_request(request: &CatalogRequest) -> Result<()> {
    let limit = match request {
        CatalogRequest::Mutate {
            mutation:
                CatalogMutation::PublishCollections(_)
                | CatalogMutation::Restore { step: RestoreStep::Publish { .. }, .. },
            ..
        } => MAX_COLLECTIONS,
        _ => MAX_CATALOG_BATCH,
    };
    let check_count = |collection_count: usize| match collection_count {
        count if count <= limit => Ok(()),
        _ => Err(Error::invalid(format!(
            "too many collections in one request: collection_count={collection_count}, \
             limit={limit}"
        ))),
    };
    let check_name = |name: &String| split_collection_name(name).map(drop);
    match request {
        CatalogRequest::Mutate { mutation, name_versions, .. }
            if name_versions.len() > mutation.get_collection_ids().len() =>
        {
            Err(Error::invalid("name_versions has more entries than the mutation has collections"))
        }
        CatalogRequest::Mutate { mutation, .. } => match mutation {
            CatalogMutation::RenameCollection { name, .. } => check_name(name),
            CatalogMutation::CreateCollections { collections, .. }
            | CatalogMutation::CreateHiddenCollections(collections)
            | CatalogMutation::Restore { step: RestoreStep::Create(collections), .. } => {
                check_count(collections.len())?;
                collections.iter().map(|new| &new.name).try_for_each(check_name)
            }
            CatalogMutation::DropCollections(collections)
            | CatalogMutation::PublishCollections(collections)
            | CatalogMutation::SwapCollections(collections)
            | CatalogMutation::CancelMoves(collections)
            | CatalogMutation::SetRetention { collections, .. }
            | CatalogMutation::MoveCollections { collections, .. } => {
                // The id with which a gateway masks a mutation does not count.
                let is_masked = collections.last() == Some(&CollectionId::UNASSIGNED);
                check_count(collections.len() - usize::from(is_masked))
            }
            CatalogMutation::Restore {
                step: RestoreStep::Publish { collections, quotas }, ..
            } => {
                check_count(collections.len().max(quotas.len()))?;
                quotas.iter().try_for_each(|(tenant, _)| validate_tenant(tenant))
            }
            CatalogMutation::CreateSavepoint {
                name, collections, history_versions, ttl, ..
            } => {
                check_count(collections.len().max(history_versions.len()))?;
                validate_savepoint(name, Some(*ttl))
            }
            CatalogMutation::AdvanceSavepoint { name, collections, ttl, .. } => {
                check_count(collections.len()).and(validate_savepoint(name, *ttl))
            }
            CatalogMutation::AssignSources { collections, cluster } => {
                check_count(collections.len()).and(validate_name("cluster", cluster))
            }
            CatalogMutation::CreateScopedSavepoint { name, scopes, ttl, .. } => {
                validate_scopes(name, scopes).and(validate_savepoint(name, Some(*ttl)))
            }
            CatalogMutation::DropSavepoint { name } => validate_savepoint(name, None),
            CatalogMutation::Restore {
                step: RestoreStep::Begin | RestoreStep::RecordEarlierCluster(_),
                ..
            } => Ok(()),
            CatalogMutation::Restore { .. } => {
                Err(Error::invalid("only release 0.5.0 has this step of a restore"))
            }
            CatalogMutation::SetQuota { tenant, .. }
            | CatalogMutation::UpdateQuota { tenant, .. } => validate_tenant(tenant),
            CatalogMutation::RegisterNode(node) if node.zone.is_empty() => {
                validate_name("node", &node.address)
            }
            CatalogMutation::RegisterNode(node) => {
                validate_name("node", &node.address).and(validate_name("zone", &node.zone))
            }
            CatalogMutation::FinalizeUpgrade(version)
                if *version > jovial_types::ClusterVersion::LATEST =>
            {
                Err(Error::invalid(format!(
                    "the catalog's leader does not support cluster_version={version}"
                )))
            }
            CatalogMutation::ChangeSetting { key, value } => {
                let setting = Setting::parse_key(key)?;
                value.as_deref().map_or(Ok(()), |value| setting.validate_value(value))
            }
            CatalogMutation::DrainNode { .. }
            | CatalogMutation::DropTenant(_)
            | CatalogMutation::FinalizeUpgrade(_)
            | CatalogMutation::RemoveNode { .. } => Ok(()),
        },
        CatalogRequest::ResolveNames(names) => {
            check_count(names.len())?;
            names.iter().try_for_each(check_name)
        }
        CatalogRequest::ResolveDroppedNames(names) => {
            check_count(names.len())?;
            names.iter().try_for_each(|(name, _)| check_name(name))
        }
        CatalogRequest::DescribeTenant(tenant) => validate_tenant(tenant),
        CatalogRequest::ResolveIds(collections) => check_count(collections.len()),
        CatalogRequest::ListCollections { after: Some(after), .. }
        | CatalogRequest::ListHiddenCollections { after: Some(after) }
        | CatalogRequest::ListTenants { after }
            if after.len() > 2 * MAX_NAME_BYTES + 1 =>
        {
            Err(Error::invalid(format!(
                "after is longer than any name: byte_count={}",
                after.len()
            )))
        }
        CatalogRequest::ListSavepoints { prefix, after, .. } => match prefix.len().max(after.len())
        {
            byte_count if byte_count > 2 * MAX_NAME_BYTES + 1 => Err(Error::invalid(format!(
                "a savepoint's name is too long: byte_count={byte_count}"
            ))),
            _ => Ok(()),
        },
        CatalogRequest::ListCollections { tenant, .. }
        | CatalogRequest::WatchCollections { tenant, .. } => {
            tenant.as_deref().map_or(Ok(()), validate_tenant)
        }
        CatalogRequest::ListTenants { .. }
        | CatalogRequest::ListHiddenCollections { .. }
        | CatalogRequest::ListDroppedCollections { .. }
        | CatalogRequest::GetClusterStatus
        | CatalogRequest::GetSettings
        | CatalogRequest::ListEvents { .. } => Ok(()),
    }
}

fn validate_tenant(tenant: &str) -> Result<()> {
    validate_name("tenant", tenant)?;
    if tenant.contains('/') {
        return Err(Error::invalid(format!("tenant name has a slash: name={tenant:?}")));
    }
    Ok(())
}

/// Lists the highest id as removed if it has no entry, or gateways would wait for its creation.
pub(super) fn create_follower_snapshot(state: &CatalogState) -> CatalogDelta {
    let mut snapshot = state.view.create_snapshot();
    if state.view.get_collection(state.last_collection).is_none() {
        snapshot.removed_collections.push(state.last_collection);
    }
    snapshot
}
