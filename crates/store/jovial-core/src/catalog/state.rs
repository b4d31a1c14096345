//! The catalog's replicated state and its log entries.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use jovial_proto::control::{
    AheadInterval, Bootstrap, CatalogMutation, ClusterSecret, CollectionChanges, CollectionEntry,
    ControlResponse, EventKind, IdempotencyToken, MAX_CATALOG_BATCH, NewCollection, Quota,
    RestoreStep, TenantEntry, Topology, get_token_outcome_count,
};
use jovial_types::schema::FormatHistory;
use jovial_types::{CollectionId, Error, ErrorKind, GroupId, NodeId, Result, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use super::collections::Creation;
use super::recovery::Reconciliation;
use super::renames::AppliedRenames;
use super::restores::Restores;
use super::savepoint_table::Savepoints;
use super::tenants::ErasedTenant;
use super::tombstones::{TenantTombstones, Tombstones};
use super::usage::{TrafficReports, TrafficTotals};
use super::v3::AheadIntervals;
use super::{CatalogDelta, CatalogView, create_initial_topology, v1};
use crate::control::{
    CATALOG_FORMAT, EventLog, RECOVERY_SKIP, Stored, StoredVersion, WriteReport, is_forced_term,
    skip_counter,
};

/// The number of mutations whose retries are recognized.
pub(super) const MAX_OUTCOMES: usize = 32_768;
/// The most entries in the deltas that are kept for followers and watches.
const MAX_HISTORY_ENTRIES: usize = 65_536;
/// Collection ids have 32 bits, so skips follow a coarse clock, which starts on 2026-01-01.
const ID_CLOCK_ORIGIN: Timestamp = Timestamp(1_767_225_600_000_000);
const ID_CLOCK_RATE_PER_SEC: u64 = 4;
/// The ids that a recovery skips after a forced quorum or a proven loss.
const ID_SKIP: u32 = RECOVERY_SKIP as u32;
/// The ids that a vouch skips. A replica is usually down then, so `ID_SKIP` must cover many vouches.
const VOUCHED_ID_SKIP: u32 = ID_SKIP / 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Command {
    /// The leader's wall clock, for the event log.
    pub timestamp: Timestamp,
    pub action: Action,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Action {
    Initialize(Bootstrap),
    /// Follows a forced quorum.
    Recover,
    Mutate {
        token: IdempotencyToken,
        principal: Arc<str>,
        mutation: CatalogMutation,
        name_versions: BTreeMap<CollectionId, u64>,
    },
    Maintain(Maintenance),
    /// Like `Recover`, after a node has shown this version, which the catalog lacks.
    RecoverAbove(u64),
    /// Ends a recovery.
    Reconcile(Reconciliation),
    /// With the id of each move and the reason.
    AbandonMoves(BTreeMap<CollectionId, (u32, String)>),
    /// Drops the collections whose import a forced recovery of their partition has lost.
    DropLost(Vec<CollectionId>),
    /// Like `Recover`, with the topology of the leader's node, which lost entries have changed.
    RecoverWithTopology(Topology),
    /// With the id of each finished move whose import is on every voter of the destination.
    ReleaseFormerOwners(Vec<(CollectionId, u32)>),
    /// With the id of each finished move whose import a forced recovery has lost.
    ReturnToFormerOwners(Vec<(CollectionId, u32)>),
    /// Only in stored version 3.
    RecordAheadIntervals(BTreeMap<CollectionId, AheadInterval>),
    /// Replaces the set of partitions that have no intact replica.
    SetDamagedPartitions(BTreeSet<GroupId>),
    /// Like `Recover`, after a vouch that is not known to have lost anything.
    RecoverAfterVouch,
    /// Every replica has the latest recovery.
    ConfirmRecovery,
    /// This much time has passed on the leader's monotonic clock.
    AgeSavepoints(Duration),
    /// Starts the erasure of the dropped tenants without a collection, which were deleted by this time.
    BeginErasure(Timestamp),
    /// Removes the tenants of the erasure, which only these silent nodes have not reported.
    FinishErasure {
        unerased_nodes: Vec<NodeId>,
    },
    /// These nodes have reported the latest erasure, or have left the cluster.
    ClearUnerasedNodes(Vec<NodeId>),
    FinishRenames(AppliedRenames),
    AddTraffic(TrafficReports),
    /// Like `Recover`, or `RecoverWithTopology`, after the leader's machine has seen this id, which the
    /// catalog lacks. From stored version 6.
    RecoverAboveCollection(CollectionId, Option<Topology>),
    /// From stored version 6.
    AddWrites(Vec<WriteReport>),
    /// Replaces `FinishErasure` from stored version 6, with the highest timestamp that a node has reported.
    FinishErasureAt(Timestamp, Vec<NodeId>),
}

/// What the leader concluded from the nodes' reports.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Maintenance {
    /// Applies only if its `version` is still the current one. Each message is an event.
    pub topology: Option<(Topology, Vec<String>)>,
    pub removed_collections: Vec<CollectionId>,
    pub finished_moves: Vec<(CollectionId, u32)>,
    pub started_moves: Vec<(CollectionId, GroupId)>,
    /// The new value of each tenant's `is_over_storage_quota`.
    pub storage_quota_flags: Vec<(TenantId, bool)>,
}

/// The effect of one command, which becomes one version.
#[derive(Debug, Default)]
pub(super) struct Change {
    pub delta: CatalogDelta,
    pub events: Vec<(EventKind, String)>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CatalogState {
    /// The term of the latest entry.
    pub(super) term: u64,
    pub(super) view: CatalogView,
    pub(super) secret: ClusterSecret,
    /// Groups below it may get tenants while they are new, because no others exist yet.
    pub(super) initial_group_count: u32,
    pub(super) last_node: NodeId,
    pub(super) last_tenant: TenantId,
    pub(super) last_collection: CollectionId,
    /// For each recent mutation, the ids of the collections that it created, or its error.
    pub(super) outcomes: BTreeMap<IdempotencyToken, Result<Range<u32>>>,
    pub(super) outcome_order: VecDeque<IdempotencyToken>,
    /// The number of outcomes ever recorded, without those of stored version 1.
    pub(super) outcome_count: u64,
    pub(super) tombstones: Tombstones,
    /// The lowest id of a move that starts.
    pub(super) move_id_floor: u32,
    /// The moves that began in stored version 1, whose destinations may already be serving. They are
    /// never cancelled.
    pub(super) version_1_moves: BTreeSet<CollectionId>,
    pub(super) events: EventLog,
    /// `last_collection` before the latest recovery. No lost entry has created a collection up to it.
    pub(super) last_known_collection: CollectionId,
    pub(super) restores: Restores,
    /// Empty from the first entry of version 4 on.
    pub(super) ahead_intervals: AheadIntervals,
    /// They serve no reads, so they get no new collections.
    pub(super) damaged_partitions: BTreeSet<GroupId>,
    /// The number of collection ids that the initialization left to an earlier cluster.
    pub(super) earlier_cluster_id_count: u32,
    /// A replica may lack the latest recovery. A recovery from it would skip to the same ids, so no
    /// collection or node gets one yet.
    pub(super) has_unconfirmed_recovery: bool,
    /// The lowest id that a restore has published since the first `RecordEarlierCluster`.
    pub(super) first_restored_collection: Option<CollectionId>,
    /// `last_collection` before the first entry of version 3. The earlier versions did not record
    /// which collections a restore published.
    pub(super) last_legacy_collection: Option<CollectionId>,
    pub(super) savepoints: Savepoints,
    /// The nodes that may have rows of removed tenants.
    pub(super) unerased_nodes: Vec<NodeId>,
    pub(super) traffic: TrafficTotals,
    /// The latest that were erased from stored version 6 on, oldest first.
    pub(super) erased_tenants: VecDeque<ErasedTenant>,
    /// The latest seal of each partition's write meter that is in `traffic`.
    pub(super) billed_times: BTreeMap<GroupId, Timestamp>,
    pub(super) tenant_tombstones: TenantTombstones,
    /// Replaces [`MAX_OUTCOMES`].
    #[serde(skip)]
    pub(crate) max_outcomes: Option<usize>,
    /// Consecutive deltas up to the current version.
    #[serde(skip)]
    pub(super) history: VecDeque<Arc<CatalogDelta>>,
    #[serde(skip)]
    pub(super) history_entry_count: usize,
}

impl Stored for Command {
    type V1 = v1::Command;
    const FORMAT: &FormatHistory = &CATALOG_FORMAT;
    const ROOTS: [&str; 2] = ["EntryV1", "Entry"];
}

impl Stored for CatalogState {
    type V1 = v1::State;
    const FORMAT: &FormatHistory = &CATALOG_FORMAT;
    const ROOTS: [&str; 2] = ["StateV1", "State"];
}

impl CatalogState {
    pub fn view(&self) -> &CatalogView {
        &self.view
    }

    pub fn is_entry_valid(data: &[u8]) -> bool {
        Command::try_decode(data).is_some()
    }

    pub fn apply_entry(&mut self, term: u64, data: &[u8]) -> Result<ControlResponse> {
        self.term = term;
        let (version, command) = Command::decode(data);
        let result = self.apply_command(version, command);
        if version == StoredVersion::V1 {
            self.version_1_moves = self.view.iter_moving().map(|entry| entry.id).collect();
        } else {
            let is_moving = |entry: &CollectionEntry| entry.moving_to.is_some();
            self.version_1_moves.retain(|id| self.view.get_collection(*id).is_some_and(is_moving));
        }
        result
    }

    pub(super) fn is_initialized(&self) -> bool {
        self.view.version() > 0
    }

    /// Returns whether the leader of `term` may serve from this state.
    pub(super) fn is_serving(&self, term: u64) -> bool {
        self.is_initialized() && !is_forced_term(self.term, term)
    }

    pub(super) fn apply_command(
        &mut self,
        version: StoredVersion,
        command: Command,
    ) -> Result<ControlResponse> {
        if version >= StoredVersion::V3 {
            self.last_legacy_collection.get_or_insert(self.last_collection);
        }
        if version >= StoredVersion::V4 {
            self.ahead_intervals = AheadIntervals::default();
        }
        let Command { timestamp, action } = command;
        match action {
            Action::Initialize(bootstrap) => self.initialize(version, timestamp, &bootstrap),
            Action::Recover => self.recover_after_loss(version, timestamp, 0),
            Action::RecoverAbove(seen_version) => {
                self.recover_after_loss(version, timestamp, seen_version)
            }
            Action::RecoverAfterVouch => self.recover(version, timestamp, 0, VOUCHED_ID_SKIP),
            Action::ConfirmRecovery => self.has_unconfirmed_recovery = false,
            Action::AgeSavepoints(elapsed) => {
                let change = self.age_savepoints(elapsed);
                self.commit_change(timestamp, None, change);
            }
            Action::AddTraffic(reports) => self.traffic.add_reports(&self.view, reports),
            Action::AddWrites(reports) => self.add_writes(reports),
            Action::BeginErasure(deleted_at) => {
                self.commit_change(timestamp, None, self.plan_erasure(deleted_at))
            }
            Action::FinishErasure { unerased_nodes } => {
                if version >= StoredVersion::V6 {
                    self.record_erased_tenants(self.view.erasure().timestamp);
                }
                let change = self.finish_erasure(unerased_nodes);
                self.commit_change(timestamp, None, change);
            }
            Action::FinishErasureAt(erased_at, unerased_nodes) => {
                self.record_erased_tenants(erased_at);
                let change = self.finish_erasure(unerased_nodes);
                self.commit_change(timestamp, None, change);
            }
            Action::ClearUnerasedNodes(nodes) => {
                let change = self.clear_unerased_nodes(&nodes);
                self.commit_change(timestamp, None, change);
            }
            Action::FinishRenames(applied) => {
                let change = self.finish_renames(version, &applied);
                self.commit_change(timestamp, None, change);
            }
            Action::RecoverWithTopology(topology) => {
                self.recover_after_loss(version, timestamp, topology.version);
                let message = "took the nodes and the groups from a node's topology".to_owned();
                self.commit_topology(timestamp, topology, message);
            }
            Action::RecoverAboveCollection(CollectionId(seen_id), topology) => {
                let action = topology.map_or(Action::Recover, Action::RecoverWithTopology);
                self.apply_command(version, Command { timestamp, action })?;
                self.last_collection.0 =
                    self.last_collection.0.max(seen_id.saturating_add(ID_SKIP));
                self.move_id_floor = self.last_collection.0;
            }
            Action::Reconcile(reconciliation) => {
                if self.view.recovery_version() == Some(reconciliation.recovery_version) {
                    self.last_collection = self.last_collection.max(reconciliation.last_deleted);
                    for hashed in &reconciliation.ahead_intervals {
                        self.ahead_intervals.record_hashed_interval(hashed.clone());
                    }
                    let change = self.plan_reconciliation(version, &reconciliation);
                    self.commit_version(timestamp, None, change, None);
                }
            }
            Action::AbandonMoves(moves) => {
                self.commit_change(timestamp, None, self.plan_abandonment(&moves))
            }
            Action::DropLost(lost) => self.commit_change(timestamp, None, self.plan_loss(&lost)),
            Action::ReleaseFormerOwners(arrivals) => {
                self.commit_change(timestamp, None, self.plan_release(&arrivals))
            }
            Action::ReturnToFormerOwners(arrivals) => {
                self.commit_change(timestamp, None, self.plan_return(&arrivals))
            }
            Action::RecordAheadIntervals(intervals) => {
                for (id, interval) in intervals {
                    if let Some(entry) = self.view.get_collection(id) {
                        self.ahead_intervals.record_interval(&entry.name, interval);
                    }
                }
            }
            Action::SetDamagedPartitions(partitions) => self.damaged_partitions = partitions,
            Action::Maintain(maintenance) => {
                let change = self.plan_maintenance(version, maintenance);
                if version > StoredVersion::V1 {
                    let removed = BTreeSet::from_iter(&change.delta.removed_collections);
                    let entries = removed.into_iter().flat_map(|&id| self.view.get_collection(id));
                    for name in Vec::from_iter(entries.map(|entry| entry.name.clone())) {
                        self.tombstones.count_removal();
                        self.record_used_name(version, &name);
                    }
                }
                self.commit_change(timestamp, None, change);
            }
            Action::Mutate { token, principal, mutation, name_versions } => {
                if !self.outcomes.contains_key(&token) {
                    self.check_token(token)?;
                    let outcome =
                        self.check_name_versions(&mutation, &name_versions).and_then(|()| {
                            self.apply_mutation(version, timestamp, &principal, &mutation)
                        });
                    self.record_outcome(token, outcome);
                    self.outcome_count += u64::from(version > StoredVersion::V1);
                }
                return self.create_response(&mutation, self.outcomes[&token].clone()?);
            }
        }
        Ok(ControlResponse::Done)
    }

    /// Checks that an unknown `token` has never had an outcome. That outcome would have had an index
    /// at or above the count in the token.
    fn check_token(&self, token: IdempotencyToken) -> Result<()> {
        let evicted_count = self.outcome_count.saturating_sub(self.outcomes.len() as u64);
        let token_count = get_token_outcome_count(token);
        if token_count < evicted_count {
            let message = format!(
                "the catalog no longer knows whether an earlier send of this change took effect: \
                 token_outcome_count={token_count}, evicted_count={evicted_count}"
            );
            return Err(Error::new(ErrorKind::Indeterminate, message));
        }
        Ok(())
    }

    fn initialize(&mut self, version: StoredVersion, timestamp: Timestamp, bootstrap: &Bootstrap) {
        if self.is_initialized() || bootstrap.nodes.is_empty() {
            return;
        }
        let topology = create_initial_topology(bootstrap);
        self.secret = bootstrap.secret;
        self.initial_group_count = topology.groups.len() as u32;
        let message = format!("initialized the cluster with {} nodes", bootstrap.nodes.len());
        self.commit_topology(timestamp, topology, message);
        if version > StoredVersion::V1 && bootstrap.floors.timestamp > Timestamp::MIN {
            self.skip_issued_values(timestamp.max(bootstrap.floors.timestamp), ID_SKIP);
            if version >= StoredVersion::V3 {
                self.earlier_cluster_id_count = self.last_collection.0;
            }
            let message = "skipped the ids and versions of the earlier cluster".to_owned();
            self.commit_topology(timestamp, self.view.topology().clone(), message);
        }
    }

    fn recover_after_loss(
        &mut self,
        version: StoredVersion,
        timestamp: Timestamp,
        seen_version: u64,
    ) {
        let is_current = version >= StoredVersion::V3;
        // Only a recovery raises the version that far, and it has skipped ids too.
        let has_missed_recovery = seen_version >= self.view.version().saturating_add(RECOVERY_SKIP);
        let id_skip = if is_current && has_missed_recovery { 2 * ID_SKIP } else { ID_SKIP };
        self.has_unconfirmed_recovery = is_current;
        self.savepoints.mark_outdated();
        self.recover(version, timestamp, seen_version, id_skip);
    }

    fn recover(
        &mut self,
        version: StoredVersion,
        timestamp: Timestamp,
        seen_version: u64,
        id_skip: u32,
    ) {
        if version >= StoredVersion::V3 && self.view.recovery_version().is_none() {
            self.last_known_collection = self.last_collection;
        }
        if version > StoredVersion::V1 {
            self.skip_issued_values(timestamp, id_skip);
            let version = self.view.version().max(seen_version.saturating_add(RECOVERY_SKIP));
            let recovery_version = Some(version);
            self.view =
                CatalogDelta { version, recovery_version, ..self.view.create_snapshot() }.into();
            self.move_id_floor = self.last_collection.0;
            self.outcome_count = skip_counter(self.outcome_count, timestamp);
        } else {
            self.skip_issued_values(Timestamp::MIN, id_skip);
        }
        for last_id in [&mut self.last_node.0, &mut self.last_tenant.0] {
            *last_id = last_id.saturating_add(id_skip);
        }
        let message = "resumed the catalog after a forced quorum".to_owned();
        self.commit_topology(timestamp, self.view.topology().clone(), message);
        self.events.skip_lost_sequences(version);
    }

    /// Skips the versions and the collection ids that lost entries may have used until `now`.
    fn skip_issued_values(&mut self, now: Timestamp, id_skip: u32) {
        let version = skip_counter(self.view.version(), now);
        self.view = CatalogDelta { version, ..self.view.create_snapshot() }.into();
        (self.history, self.history_entry_count) = Default::default();
        let clock_id = now.duration_since(ID_CLOCK_ORIGIN).as_secs() * ID_CLOCK_RATE_PER_SEC;
        // A wrong clock must not use up the ids.
        let clock_id = clock_id.min(u64::from(u32::MAX / 4 * 3)) as u32;
        self.last_collection.0 = self.last_collection.0.max(clock_id).saturating_add(id_skip);
    }

    fn commit_topology(&mut self, timestamp: Timestamp, topology: Topology, message: String) {
        let delta = CatalogDelta { topology: Some(topology), ..Default::default() };
        let events = vec![(EventKind::Cluster, message)];
        self.commit_change(timestamp, None, Change { delta, events });
    }

    /// Returns the ids of the collections that it created.
    fn apply_mutation(
        &mut self,
        version: StoredVersion,
        timestamp: Timestamp,
        principal: &str,
        mutation: &CatalogMutation,
    ) -> Result<Range<u32>> {
        let change = match mutation {
            CatalogMutation::CreateCollections { collections, allow_existing } => {
                let creation =
                    if *allow_existing { Creation::AllowExisting } else { Creation::Exclusive };
                self.plan_creation(version, collections, creation)
            }
            CatalogMutation::CreateHiddenCollections(collections) => {
                self.plan_creation(version, collections, Creation::Hidden)
            }
            CatalogMutation::PublishCollections(collections) => self.plan_publication(collections),
            CatalogMutation::Restore { epoch, step } => {
                self.apply_restore_step(version, *epoch, step)
            }
            CatalogMutation::DropCollections(collections) => self.plan_drop(collections),
            CatalogMutation::SetRetention { collections, retention } => {
                self.plan_retention(collections, *retention)
            }
            CatalogMutation::MoveCollections { collections, partition } => {
                self.plan_move(collections, *partition)
            }
            CatalogMutation::RenameCollection { collection, name } => {
                self.plan_rename(version, *collection, name)
            }
            CatalogMutation::SwapCollections(collections) => self.plan_swap(version, collections),
            CatalogMutation::CancelMoves(collections) => self.plan_cancellation(collections),
            CatalogMutation::SetQuota { tenant, quota } => self.plan_quota(tenant, *quota),
            CatalogMutation::UpdateQuota { tenant, storage_bytes, write_bytes_per_sec } => {
                let current = self.view.find_tenant(tenant).map(|it| it.quota).unwrap_or_default();
                let quota = Quota {
                    storage_bytes: storage_bytes.unwrap_or(current.storage_bytes),
                    write_bytes_per_sec: write_bytes_per_sec.unwrap_or(current.write_bytes_per_sec),
                };
                self.plan_quota(tenant, quota)
            }
            CatalogMutation::RegisterNode(node) => self.plan_registration(node),
            CatalogMutation::FinalizeUpgrade(version) => Ok(self.plan_finalization(*version)),
            CatalogMutation::ChangeSetting { key, value } => {
                Ok(self.plan_setting(key, value.as_deref()))
            }
            CatalogMutation::DrainNode { node, is_draining } => {
                self.plan_drain(*node, *is_draining)
            }
            CatalogMutation::RemoveNode { node } => self.plan_removal(*node),
            CatalogMutation::CreateSavepoint {
                name,
                collections,
                history_versions,
                since,
                ttl,
            } => self.create_savepoint(name, collections, history_versions, *since, *ttl),
            CatalogMutation::AdvanceSavepoint { name, collections, since, ttl } => {
                self.advance_savepoint(name, collections, *since, *ttl)
            }
            CatalogMutation::CreateScopedSavepoint { name, scopes, since, ttl } => {
                self.create_scoped_savepoint(name, scopes, *since, *ttl)
            }
            CatalogMutation::DropSavepoint { name } => self.drop_savepoint(name),
            CatalogMutation::AssignSources { collections, cluster } => {
                Ok(self.plan_assignment(collections, cluster))
            }
            CatalogMutation::DropTenant(tenant) => self.drop_tenant(*tenant),
        }?;
        let first_created = self.last_collection.0.saturating_add(1);
        self.commit_change(timestamp, Some(principal), change);
        Ok(first_created..self.last_collection.0.saturating_add(1))
    }

    fn record_outcome(&mut self, token: IdempotencyToken, outcome: Result<Range<u32>>) {
        if self.outcome_order.len() >= self.max_outcomes.unwrap_or(MAX_OUTCOMES).max(1) {
            self.outcomes.remove(&self.outcome_order.pop_front().expect("the queue is full"));
        }
        self.outcome_order.push_back(token);
        self.outcomes.insert(token, outcome);
    }

    /// Describes the current state of what a successful `mutation` changed.
    fn create_response(
        &self,
        mutation: &CatalogMutation,
        created: Range<u32>,
    ) -> Result<ControlResponse> {
        let get_entry = |&id: &CollectionId| self.view.get_collection(id);
        Ok(match mutation {
            CatalogMutation::CreateCollections { collections, .. }
            | CatalogMutation::CreateHiddenCollections(collections)
            | CatalogMutation::Restore { step: RestoreStep::Create(collections), .. } => {
                let entries = self.find_created(collections, created).ok_or_else(|| {
                    let message = "an earlier send of this creation took effect, and one of its \
                                   collections has been dropped since";
                    Error::new(ErrorKind::Indeterminate, message)
                })?;
                let names = BTreeSet::from_iter(collections.iter().map(|new| &*new.name));
                let dropped = names.into_iter().flat_map(|it| self.view.iter_dropped(it.into()));
                let partitions = list_partitions(entries.iter().copied().chain(dropped));
                self.describe_entries(entries.into_iter().map(Some), partitions)
            }
            CatalogMutation::DropCollections(collections)
            | CatalogMutation::CancelMoves(collections)
            | CatalogMutation::SetRetention { collections, .. }
            | CatalogMutation::MoveCollections { collections, .. } => {
                let entries = collections.iter().map(get_entry);
                self.describe_entries(entries.clone(), list_partitions(entries.flatten()))
            }
            CatalogMutation::PublishCollections(collections)
            | CatalogMutation::CreateSavepoint { collections, .. }
            | CatalogMutation::Restore { step: RestoreStep::Publish { collections, .. }, .. } => {
                self.describe_entries([], list_partitions(collections.iter().filter_map(get_entry)))
            }
            CatalogMutation::DropTenant(tenant) => {
                let tenant = self.view.get_tenant(*tenant).into_iter();
                let dropped = tenant.flat_map(|it| self.view.iter_tenant_dropped(Some(&it.name)));
                self.describe_entries([], list_partitions(dropped))
            }
            CatalogMutation::RenameCollection { .. } | CatalogMutation::SwapCollections(_) => self
                .describe_entries(mutation.get_collection_ids().iter().map(get_entry), Vec::new()),
            CatalogMutation::RegisterNode(node) => self.describe_registration(node)?,
            CatalogMutation::Restore { .. }
            | CatalogMutation::SetQuota { .. }
            | CatalogMutation::UpdateQuota { .. }
            | CatalogMutation::DrainNode { .. }
            | CatalogMutation::FinalizeUpgrade(_)
            | CatalogMutation::ChangeSetting { .. }
            | CatalogMutation::AdvanceSavepoint { .. }
            | CatalogMutation::CreateScopedSavepoint { .. }
            | CatalogMutation::DropSavepoint { .. }
            | CatalogMutation::AssignSources { .. }
            | CatalogMutation::RemoveNode { .. } => ControlResponse::Done,
        })
    }

    /// Returns the entry of each of `collections` after a creation that issued the ids `created`, or
    /// `None` if one is gone or renamed. The successor of a created collection belongs to another caller.
    fn find_created(
        &self,
        collections: &[NewCollection],
        created: Range<u32>,
    ) -> Option<Vec<&CollectionEntry>> {
        let created = created
            .map(|id| self.view.get_collection(CollectionId(id)).filter(|it| it.naming.is_none()));
        let created: BTreeMap<&str, _> =
            created.map(|entry| entry.map(|it| (&*it.name, it))).collect::<Option<_>>()?;
        let find_entry = |new: &NewCollection| {
            let entry = created.get(&*new.name).copied();
            entry.or_else(|| self.view.find_collection(&new.name)).filter(|it| it.kind == new.kind)
        };
        collections.iter().map(find_entry).collect()
    }

    pub(super) fn describe_entries<'a>(
        &self,
        entries: impl IntoIterator<Item = Option<&'a CollectionEntry>>,
        affected_partitions: Vec<GroupId>,
    ) -> ControlResponse {
        ControlResponse::Collections {
            version: self.view.version(),
            collections: entries.into_iter().map(Option::<&_>::cloned).collect(),
            affected_partitions,
            outcome_count: self.outcome_count,
        }
    }

    fn plan_maintenance(&self, version: StoredVersion, maintenance: Maintenance) -> Change {
        let mut change = Change::default();
        if let Some((topology, messages)) = maintenance.topology
            && topology.version == self.view.topology().version
        {
            change.delta.topology = Some(topology);
            change.events.extend(messages.into_iter().map(|it| (EventKind::Placement, it)));
        }
        self.finish_moves(version, &maintenance.finished_moves, &mut change);
        self.start_moves(&maintenance.started_moves, &mut change);
        let is_dropped =
            |&id: &CollectionId| self.view.get_collection(id).is_some_and(|it| it.is_dropped);
        change.delta.removed_collections =
            maintenance.removed_collections.into_iter().filter(is_dropped).collect();
        for (tenant, is_over_storage_quota) in maintenance.storage_quota_flags {
            let Some(entry) = self.view.get_tenant(tenant) else { continue };
            let relation = if is_over_storage_quota { "over" } else { "within" };
            let message = format!("tenant {:?} is {relation} its storage quota", entry.name);
            change.events.push((EventKind::Quota, message));
            change.delta.tenants.push(TenantEntry { is_over_storage_quota, ..entry.clone() });
        }
        change
    }

    fn commit_change(&mut self, timestamp: Timestamp, principal: Option<&str>, change: Change) {
        if change.delta.count_entries() > 0 {
            self.commit_version(timestamp, principal, change, self.view.recovery_version());
        } else {
            // A savepoint above another one changes no entry, and neither does a node's late erasure.
            for (kind, message) in change.events {
                if matches!(kind, EventKind::Savepoint | EventKind::Tenant) {
                    self.events.record_event(timestamp, kind, principal, message);
                }
            }
        }
    }

    fn commit_version(
        &mut self,
        timestamp: Timestamp,
        principal: Option<&str>,
        Change { mut delta, events }: Change,
        recovery_version: Option<u64>,
    ) {
        delta.recovery_version = recovery_version;
        (delta.base_version, delta.version) = (self.view.version(), self.view.version() + 1);
        if let Some(topology) = &mut delta.topology {
            topology.version = delta.version;
            self.view.retain_topology_changes(topology);
            self.last_node = topology.nodes.iter().map(|it| it.id).fold(self.last_node, Ord::max);
        }
        self.last_tenant = delta.tenants.iter().map(|it| it.id).fold(self.last_tenant, Ord::max);
        self.last_collection =
            delta.collections.iter().map(|it| it.id).fold(self.last_collection, Ord::max);
        assert!(self.view.apply_delta(&delta), "delta does not apply: version={}", delta.version);
        for (kind, message) in events {
            self.events.record_event(timestamp, kind, principal, message);
        }
        self.history_entry_count += delta.count_entries();
        self.history.push_back(Arc::new(delta));
        while self.history_entry_count > MAX_HISTORY_ENTRIES && self.history.len() > 1 {
            self.history_entry_count -= self.history.pop_front().map_or(0, |it| it.count_entries());
        }
    }

    /// Returns the deltas after `version`, if they are all known.
    pub(super) fn iter_deltas(
        &self,
        version: u64,
    ) -> Option<impl Iterator<Item = &Arc<CatalogDelta>>> {
        let missing_count = usize::try_from(self.view.version().checked_sub(version)?).ok()?;
        Some(self.history.range(self.history.len().checked_sub(missing_count)?..))
    }

    pub(super) fn get_collection_changes(
        &self,
        tenant: Option<&str>,
        version: u64,
    ) -> CollectionChanges {
        let mut changes = CollectionChanges { version: self.view.version(), ..Default::default() };
        // The tenant's id is gone once it is erased.
        let prefix = tenant.map_or(String::new(), |name| format!("{name}/"));
        match self.iter_deltas(version) {
            Some(deltas) => {
                let entries = deltas.flat_map(|delta| &delta.collections);
                let selected = entries.filter(|it| !it.is_hidden && it.name.starts_with(&prefix));
                changes.collections = selected.take(MAX_CATALOG_BATCH + 1).cloned().collect();
                if changes.collections.len() > MAX_CATALOG_BATCH {
                    (changes.is_reset, changes.collections) = (true, Vec::new());
                }
            }
            None => changes.is_reset = true,
        }
        changes
    }
}

/// Returns the partitions that own or are receiving `entries`.
fn list_partitions<'a>(entries: impl Iterator<Item = &'a CollectionEntry>) -> Vec<GroupId> {
    let partitions = entries.flat_map(|entry| [Some(entry.partition), entry.moving_to]).flatten();
    Vec::from_iter(BTreeSet::from_iter(partitions))
}
