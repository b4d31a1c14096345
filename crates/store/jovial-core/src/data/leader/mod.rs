//! The volatile state of a partition's leader. It is dropped with the leadership.

mod catalog_sync;
mod closing;
mod descriptions;
mod export_backlog;
mod losses;
mod moves;
mod proposals;
mod redaction;
mod rounds;
mod state_limits;
mod usage;

use std::time::Duration;

use jovial_proto::Rejection;
use jovial_types::{CollectionId, GroupId, NodeId, Timestamp};

use self::catalog_sync::CatalogSync;
pub use self::closing::CLOSING_MARGIN;
use self::closing::get_idle_tick_time;
pub use self::descriptions::DescriptionQuery;
use self::export_backlog::ExportBacklogs;
pub use self::moves::Exports;
use self::moves::Imports;
use self::proposals::Proposals;
pub use self::proposals::Responder;
pub use self::state_limits::StateLimits;
use super::outbox::Outbox;
use crate::catalog::CatalogView;
use crate::control::{ControlLink, PartitionReport};
use crate::partition::{Command, Effect, Partition};
use crate::transaction::RecoveryTimer;
use crate::{Monotonic, Output};

/// How often an idle partition's table uppers advance.
pub const IDLE_TICK_INTERVAL: Duration = Duration::from_millis(400);
/// The same while a listen waits, since a view's freshness depends on its slowest input.
const LISTEN_TICK_INTERVAL: Duration = Duration::from_millis(50);
/// How often sinces advance and released leases are looked for.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);

/// The node's state during one step.
pub struct Context<'a> {
    pub cluster_id: u64,
    pub now: Monotonic,
    /// The stamp for new entries, which is above every floor that has been read.
    pub current_timestamp: Timestamp,
    pub published: Timestamp,
    /// Whether a round trip between nodes costs more than packets do.
    pub is_distant: bool,
    /// See [`crate::control::write_version`].
    pub cluster_version: jovial_types::ClusterVersion,
    pub outbox: &'a mut Outbox,
    pub outputs: &'a mut Vec<Output>,
}

#[derive(Debug)]
pub struct Leader {
    id: GroupId,
    pub term: u64,
    pub proposals: Proposals,
    pub catalog_sync: CatalogSync,
    pub imports: Imports,
    pub export_backlogs: ExportBacklogs,
    pub state_limits: StateLimits,
    pub recovery: RecoveryTimer,
    next_maintenance_at: Monotonic,
    /// A move or a removal has finished, so the catalog should be told at once.
    pub has_finished_work: bool,
    /// The catalog should be told again when this is published, since the report of a drop waits for that.
    report_timestamp: Option<Timestamp>,
}

impl Leader {
    pub fn new(now: Monotonic, id: GroupId, term: u64, partition: &Partition) -> Self {
        Self {
            id,
            term,
            proposals: Proposals::new(partition.closed(), term),
            catalog_sync: CatalogSync::new(!partition.has_unmarked_loss(term)),
            imports: Imports::default(),
            export_backlogs: ExportBacklogs::default(),
            state_limits: StateLimits::default(),
            recovery: RecoveryTimer::new(now, partition),
            // Spreads the partitions' maintenance over the interval.
            next_maintenance_at: now + MAINTENANCE_INTERVAL * (id.0 * 7 % 16) / 16,
            has_finished_work: false,
            report_timestamp: None,
        }
    }

    /// Counts rows that the entry which `partition` has just applied adds to `collection`.
    pub fn record_write(
        &mut self,
        partition: &Partition,
        collection: CollectionId,
        byte_count: usize,
    ) {
        if let Some(export) = partition.collections().get(&collection).and_then(|it| it.export)
            && let Some(failure) =
                self.export_backlogs.record_write(collection, export.move_id, byte_count)
        {
            self.proposals.submit_command(failure, Responder::Nobody);
        }
    }

    /// Handles an effect of the entry that `partition` has just applied.
    pub fn handle_effect(&mut self, partition: &Partition, effect: Effect) {
        match effect {
            Effect::TableWritten { collection, timestamp, rows } => {
                self.proposals.recent_writes.record_write(
                    partition.closed(),
                    timestamp,
                    collection,
                    rows,
                );
            }
            Effect::Removed(collection) => {
                self.catalog_sync.removed.entry(collection).or_insert(partition.closed());
                self.report_timestamp = Some(partition.closed());
            }
            Effect::Arrived(collection) => {
                self.proposals.recent_writes.record_arrival(collection, partition.closed())
            }
            Effect::ReportChanged => {
                (self.has_finished_work, self.report_timestamp) = (true, Some(partition.closed()))
            }
            Effect::Decided => {
                self.has_finished_work |= self.catalog_sync.has_undecided_rename();
                self.proposals.retry_blocked()
            }
            Effect::Appended(_)
            | Effect::PlacementChanged(_)
            | Effect::SincesAdvanced
            | Effect::Storage(_) => {}
        }
    }

    /// Serves queries, and submits periodic commands. Returns the latest time for the next call.
    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        partition: &Partition,
        has_listens: bool,
        link: &ControlLink,
    ) -> Monotonic {
        self.catalog_sync.published = context.published;
        self.has_finished_work |=
            self.report_timestamp.take_if(|it| *it <= context.published).is_some();
        self.proposals.close_timestamp(self.report_timestamp.unwrap_or_default());
        let description_deadline = self.proposals.descriptions.answer_queries(context, partition);
        if context.now >= self.next_maintenance_at {
            self.next_maintenance_at = context.now + MAINTENANCE_INTERVAL;
            self.submit_maintenance(context, partition, link);
        }
        let get_tick_time = |proposed_at| match has_listens {
            true => proposed_at + LISTEN_TICK_INTERVAL,
            false => get_idle_tick_time(proposed_at, (context.now, context.current_timestamp)),
        };
        let mut tick_at = get_tick_time(self.proposals.last_proposed_at);
        if context.now >= tick_at {
            self.proposals.require_stamp(context.current_timestamp);
            tick_at = get_tick_time(context.now);
        }
        let pull_at = match partition.is_suspended(self.term) {
            true => None,
            false => self.imports.pull_pages(context, partition),
        };
        let deadlines = [pull_at, description_deadline];
        deadlines.into_iter().flatten().fold(tick_at.min(self.next_maintenance_at), Monotonic::min)
    }

    fn submit_maintenance(
        &mut self,
        context: &mut Context<'_>,
        partition: &Partition,
        link: &ControlLink,
    ) {
        for caller in self.catalog_sync.take_waiting_callers() {
            let reason = "the partition has not received this version of the catalog".to_owned();
            context.outbox.reject(caller, Rejection::NotReady { reason });
        }
        if self.proposals.rounds.is_stalled() {
            return;
        }
        self.state_limits.invalidate(partition);
        self.export_backlogs.forget_ended_moves(partition);
        let find_expiry = |lease| Some((lease, link.get_release_expiry(lease)?));
        let (leases, expiries): (Vec<_>, Vec<_>) =
            partition.list_owners().into_iter().filter_map(find_expiry).unzip();
        if let Some(expiry) = expiries.into_iter().max() {
            self.proposals.submit_lazily(Command::ReleaseLeases { leases, expiry });
        }
        self.proposals.rounds.begin_round(partition);
    }

    /// Returns the partition's report, apart from its replicas and its tenants' sizes.
    pub fn build_report(
        &mut self,
        partition: &Partition,
        catalog: &CatalogView,
    ) -> PartitionReport {
        self.has_finished_work = false;
        let mut collections = self.catalog_sync.build_report(self.id, partition, catalog);
        self.report_timestamp =
            self.report_timestamp.max(self.catalog_sync.find_unpublished_rename());
        // The catalog would let a former owner serve a table that this partition has lost.
        if partition.is_suspended(self.term) {
            (collections.removed, collections.copies) = (Vec::new(), None);
            collections.renamed.clear();
        }
        PartitionReport { collections, ..PartitionReport::default() }
    }

    /// Answers everything that waits on this leader. `successor` is a hint for the callers.
    pub fn resign(mut self, context: &mut Context<'_>, successor: Option<NodeId>) {
        for caller in self.catalog_sync.take_waiting_callers() {
            context
                .outbox
                .reject(caller, Rejection::NotLeader { group: self.id, leader: successor });
        }
        self.proposals.abandon(self.id, successor, context.outbox);
    }
}
