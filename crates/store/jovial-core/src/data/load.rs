//! Counts a replica's load by collection, for the balancer, for `jovial top` and for billing.
//!
//! The leader counts the writes that it applies, and each replica counts the reads that it serves.

use std::time::Duration;

use jovial_proto::activity::Activity;
use jovial_proto::control::Traffic;
use jovial_proto::data::Mutation;
use jovial_proto::load::{LOAD_WINDOW, Load};
use jovial_proto::read::Query;
use jovial_types::{CollectionId, CollectionKind, GroupId, TenantId, Timestamp};
use rustc_hash::FxHashMap;

use super::DataPlane;
use super::leader::IDLE_TICK_INTERVAL;
use crate::catalog::{CatalogView, MIN_HOT_COST};
use crate::control::ReplicaLoad;
use crate::partition::{Command, Partition, Transaction};
use crate::storage::StorageCommand;
use crate::{Monotonic, Now};

/// An idle table's upper is up to one tick behind, so less than this counts as no lag.
const MIN_TABLE_LAG: Duration = IDLE_TICK_INTERVAL.saturating_mul(2);
const REPORTED_TENANT_COUNT: usize = 16;
const REPORTED_COLLECTION_COUNT: usize = 64;

#[derive(Debug, Default)]
pub struct LoadMeter {
    /// `None` until the first report.
    window_start: Option<Monotonic>,
    counts: FxHashMap<CollectionId, Load>,
    rates: Vec<(CollectionId, Load)>,
    report: ReplicaLoad,
    /// The writes of cluster version 6. Unlike `counts`, it omits refused writes and moves.
    traffic: FxHashMap<CollectionId, Traffic>,
}

impl LoadMeter {
    fn get_counts(&mut self, collection: CollectionId) -> &mut Load {
        self.counts.entry(collection).or_default()
    }

    pub fn record_command(&mut self, command: &Command) {
        match command {
            Command::Transaction(transaction) => self.record_transaction(transaction),
            Command::Mutate(_, mutation) => self.record_mutation(mutation),
            Command::MutateEach(mutations) => {
                mutations.iter().flat_map(|(_, it)| it).for_each(|it| self.record_mutation(it))
            }
            _ => {}
        }
    }

    /// Counts the rows of a client in `command`, which is an effect of the latest entry of `state`,
    /// unless the partition's write meter has.
    pub fn record_written_rows(&mut self, state: &Partition, command: &StorageCommand) {
        if !state.is_entry_metered()
            && let Some((collection, byte_count)) = state.measure_rows(command)
            && !state.imports().contains_key(&collection)
        {
            self.traffic.entry(collection).or_default().written_bytes += byte_count;
        }
    }

    fn record_transaction(&mut self, Transaction { part, participants, .. }: &Transaction) {
        let written = part.writes.iter().map(|(table, rows)| (*table, Some(rows)));
        let staged = part.staged_writes.iter().map(|(table, _)| (*table, None));
        let guarded = part.preconditions.iter().map(|guard| (guard.collection, None));
        let tables = written.chain(staged).chain(guarded);
        let Some((first, _)) = tables.clone().next() else { return };
        let is_joint = tables.clone().any(|(table, _)| table != first);
        for (table, rows) in tables {
            let counts = self.get_counts(table);
            counts.joint_commits += f32::from(is_joint);
            if let Some(rows) = rows {
                counts.writes += 1.0;
                counts.written_bytes += rows.byte_count() as f32;
            }
        }
        match participants.is_empty() {
            true => self.get_counts(first).local_commits += 1.0,
            false => self.get_counts(first).distributed_commits += 1.0,
        }
    }

    fn record_mutation(&mut self, mutation: &Mutation) {
        let (collection, byte_count) = match mutation {
            Mutation::AdvanceSources(advances) => {
                return advances.iter().for_each(|it| self.get_counts(it.source).advances += 1.0);
            }
            Mutation::Append(append) if append.updates.is_empty() => {
                return self.get_counts(append.collection).advances += 1.0;
            }
            Mutation::Append(jovial_proto::data::Append { collection, updates, .. })
            | Mutation::StageUpdates { collection, updates, .. } => {
                (*collection, updates.iter().map(|(_, rows)| rows.byte_count()).sum())
            }
            Mutation::Stage { collection, rows, .. } => (*collection, rows.byte_count()),
            _ => return,
        };
        let written_bytes = byte_count as f32;
        *self.get_counts(collection) +=
            Load { local_commits: 1.0, writes: 1.0, written_bytes, ..Load::default() };
    }

    /// A listen's poll reads only the collections that have updates, so its targets are no `reads`.
    pub fn record_read(&mut self, query: &Query) {
        let first = query.targets[0].collection;
        let is_joint = query.targets.iter().any(|target| target.collection != first);
        for target in &query.targets {
            let counts = self.get_counts(target.collection);
            counts.reads += f32::from(query.updates_after.is_none());
            counts.joint_reads += f32::from(is_joint);
        }
        self.get_counts(first).read_requests += 1.0;
    }

    /// Ends the window if it is due, and returns the report on the latest complete one.
    pub fn build_report(&mut self, now: Monotonic, catalog: &CatalogView) -> ReplicaLoad {
        let elapsed = now - *self.window_start.get_or_insert(now);
        if elapsed >= LOAD_WINDOW {
            let scale = elapsed.as_secs_f32().recip();
            self.rates = self.counts.drain().map(|(id, counts)| (id, counts * scale)).collect();
            self.report = summarize_rates(&self.rates, catalog);
            self.window_start = Some(now);
        }
        self.report.clone()
    }
}

fn summarize_rates(rates: &[(CollectionId, Load)], catalog: &CatalogView) -> ReplicaLoad {
    let total: Load = rates.iter().map(|(_, load)| *load).sum();
    // The balancer needs the details of hot partitions only, of which a replica has a share.
    if total.estimate_total_cost(1) < MIN_HOT_COST / 4.0 {
        return ReplicaLoad { total, ..ReplicaLoad::default() };
    }
    let mut tenants = FxHashMap::<TenantId, Load>::default();
    for (collection, load) in rates {
        if let Some(entry) = catalog.get_collection(*collection) {
            *tenants.entry(entry.tenant).or_default() += *load;
        }
    }
    ReplicaLoad {
        total,
        tenants: select_busiest(Vec::from_iter(tenants), REPORTED_TENANT_COUNT),
        collections: select_busiest(rates.to_vec(), REPORTED_COLLECTION_COUNT),
    }
}

fn select_busiest<K: Copy + Ord>(mut loads: Vec<(K, Load)>, count: usize) -> Vec<(K, Load)> {
    loads.sort_by_cached_key(|(key, load)| (-(load.estimate_total_cost(1) as i64), *key));
    loads.truncate(count);
    loads
}

impl DataPlane {
    /// Adds the sizes of the pages that the driver has read since the previous call to the load.
    pub fn record_read_bytes(
        &mut self,
        read_bytes: impl IntoIterator<Item = ((GroupId, CollectionId), u64)>,
    ) {
        for ((partition, collection), byte_count) in read_bytes {
            if let Some(replica) = self.partitions.get_mut(&partition) {
                replica.load.get_counts(collection).read_bytes += byte_count as f32;
            }
        }
    }

    /// Takes each replica's traffic since the previous call.
    pub fn take_traffic(&mut self) -> Vec<FxHashMap<CollectionId, Traffic>> {
        let take = |traffic: &mut FxHashMap<_, _>| {
            let empty = FxHashMap::with_capacity_and_hasher(traffic.len(), Default::default());
            std::mem::replace(traffic, empty)
        };
        self.partitions.values_mut().map(|replica| take(&mut replica.load.traffic)).collect()
    }

    /// See [`crate::control::ControlLink::add_tenant_traffic`].
    pub fn add_tenant_traffic(&mut self, traffic: Vec<(TenantId, Traffic)>, is_due: bool) {
        self.link.add_tenant_traffic(traffic, is_due);
    }

    /// Lists the loads of the local replicas, and the lags in the partitions that this node leads.
    /// A collection may have one entry of each. It visits every collection of those partitions.
    pub fn list_activity(&self, now: Now) -> Vec<(CollectionId, Activity)> {
        let (timeline, mut entries) = (self.link.timeline(), Vec::new());
        let present = timeline.current_timestamp(now).max(timeline.get_clock(now));
        for replica in self.partitions.values() {
            let convert = |&(id, load): &_| (id, Activity { load, ..Activity::default() });
            entries.extend(replica.load.rates.iter().map(convert));
            let (state, is_leader) = (&replica.state, replica.leader.is_some());
            for (id, collection) in state.collections().iter().take_while(|_| is_leader) {
                let (upper, is_table) =
                    (state.get_upper(*id, collection), collection.kind == CollectionKind::Table);
                // Other uppers are offsets, or were never written.
                let has_lag = collection.dropped_at.is_none()
                    && !state.is_frozen(*id)
                    && upper >= Timestamp::TIMELINE_START;
                let lag = present.duration_since(upper);
                if has_lag && (!is_table || lag > MIN_TABLE_LAG) {
                    entries.push((*id, Activity { lag, ..Activity::default() }));
                }
            }
        }
        entries
    }

    pub(super) fn build_load_reports(&mut self, now: Monotonic) -> Vec<(GroupId, ReplicaLoad)> {
        let (replicas, catalog) = (self.partitions.iter_mut(), self.link.catalog());
        let reports = replicas.map(|(id, replica)| (*id, replica.load.build_report(now, catalog)));
        reports.filter(|(_, report)| report.total != Load::default()).collect()
    }
}
