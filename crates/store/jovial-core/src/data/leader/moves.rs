//! Copies moving collections. The destination pulls one page at a time and logs it.
//! `partition/moves.rs` describes the protocol.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_proto::read::{Query, QueryOptions, ReadPage, ReadTarget};
use jovial_types::{CollectionId, ErrorKind, GroupId, NodeId, Timestamp};

use super::Context;
use super::proposals::{Proposals, Responder};
use crate::data::outbox::Outgoing;
use crate::data::{DataMessage, PartitionRequest, Pull};
use crate::partition::{Command, Import, ImportPage, Partition};
use crate::{Caller, ConnectionId, Monotonic, Output};

/// The imports that one partition runs at a time, which limits their share of its log. Each
/// adds a page to every round, and so to the latency of all tenants on the replicas' nodes.
const MAX_CONCURRENT_IMPORTS: usize = 2;
const PULL_TIMEOUT: Duration = Duration::from_millis(300);
/// The interval between pulls while the origin freezes, since commits wait for these.
const FREEZE_PULL_TIMEOUT: Duration = Duration::from_millis(20);
/// How long an import copies its snapshot before it lets a waiting one run.
const TIME_SLICE: Duration = Duration::from_secs(1);
/// A call that names many moving collections is refused while any one of them is frozen or has just
/// moved. So a partition with more imports than this starts none for `BULK_PAUSE` of each `BULK_PERIOD`.
const MAX_UNPAUSED_IMPORTS: usize = 256;
const BULK_PERIOD: Duration = Duration::from_secs(3);
const BULK_PAUSE: Duration = Duration::from_secs(1);

/// Returns the rest of the current pause. Pauses follow the timeline, so those of all partitions coincide.
fn get_remaining_pause(import_count: usize, present: Timestamp) -> Option<Duration> {
    let phase = Duration::from_micros(present.0 % BULK_PERIOD.as_micros() as u64);
    (import_count > MAX_UNPAUSED_IMPORTS && phase < BULK_PAUSE).then(|| BULK_PAUSE - phase)
}

#[derive(Debug)]
struct ActiveImport {
    /// The move, and the page of it that was asked for.
    requested: (u32, u64),
    retry_at: Monotonic,
    started_at: Monotonic,
}

impl ActiveImport {
    /// Returns whether it should make room for another import. Rounds of updates are not
    /// interrupted while they progress, since they would grow.
    fn should_yield(&self, now: Monotonic, import: &Import) -> bool {
        if self.requested == (import.move_id, import.progress.page_count) {
            return now >= self.retry_at;
        }
        import.progress.through.is_none() && now >= self.started_at + TIME_SLICE
    }
}

/// The destination's side.
#[derive(Debug, Default)]
pub struct Imports {
    /// Up to [`MAX_CONCURRENT_IMPORTS`], and those that have caught up.
    active: BTreeMap<CollectionId, ActiveImport>,
    /// When each import, and any from each origin, last became active.
    import_started_at: BTreeMap<CollectionId, Monotonic>,
    origin_started_at: BTreeMap<GroupId, Monotonic>,
}

impl Imports {
    /// Asks for the next page of each active import. Returns the latest time for the next call.
    pub fn pull_pages(
        &mut self,
        context: &mut Context<'_>,
        partition: &Partition,
    ) -> Option<Monotonic> {
        let (now, imports) = (context.now, partition.imports());
        self.import_started_at.retain(|collection, _| imports.contains_key(collection));
        self.active.retain(|collection, active| {
            let import = imports.get(collection).filter(|_| !partition.is_frozen(*collection));
            import.is_some_and(|it| it.progress.is_caught_up || !active.should_yield(now, it))
        });
        let pause = get_remaining_pause(imports.len(), context.current_timestamp);
        if pause.is_none() {
            self.activate_imports(now, partition);
        }
        for (collection, active) in &mut self.active {
            let Import { move_id, origin, progress, .. } = &imports[collection];
            let requested = (*move_id, progress.page_count);
            if active.requested != requested || now >= active.retry_at {
                let timeout =
                    if progress.is_caught_up { FREEZE_PULL_TIMEOUT } else { PULL_TIMEOUT };
                (active.requested, active.retry_at) = (requested, now + timeout);
                let pull =
                    Pull { collection: *collection, move_id: *move_id, progress: progress.clone() };
                let request = PartitionRequest::Pull(Box::new(pull));
                context.outbox.send(Outgoing::Request(*origin, request));
            }
        }
        self.active.values().map(|active| active.retry_at).chain(pause.map(|it| now + it)).min()
    }

    /// Fills the free slots in round-robin order, among the origins and then within each.
    fn activate_imports(&mut self, now: Monotonic, partition: &Partition) {
        let is_copying = |id: &&CollectionId| !partition.imports()[*id].progress.is_caught_up;
        while self.active.keys().filter(is_copying).count() < MAX_CONCURRENT_IMPORTS {
            let waiting =
                partition.iter_unfinished_imports().filter(|(id, _)| !self.active.contains_key(id));
            let Some((collection, import)) = waiting.min_by_key(|(id, import)| {
                (self.origin_started_at.get(&import.origin), self.import_started_at.get(id))
            }) else {
                return;
            };
            self.import_started_at.insert(*collection, now);
            self.origin_started_at.insert(import.origin, now);
            let requested = (import.move_id, import.progress.page_count);
            self.active
                .insert(*collection, ActiveImport { requested, retry_at: now, started_at: now });
        }
    }

    /// Logs a page, unless it is not the one that was asked for.
    pub fn accept_page(
        &mut self,
        now: Monotonic,
        page: Box<ImportPage>,
        proposals: &mut Proposals,
    ) {
        let active = self.active.get_mut(&page.collection);
        if let Some(active) = active.filter(|it| it.requested == (page.move_id, page.page_index)) {
            active.retry_at = now + PULL_TIMEOUT;
            proposals.submit_command(Command::Import(page), Responder::Nobody);
        }
    }
}

/// The origin's side: the answers that wait for a page from storage, by request id.
#[derive(Debug, Default)]
pub struct Exports {
    next_request_id: u64,
    pending: BTreeMap<u64, (NodeId, GroupId, ImportPage)>,
    /// The move and the error of each page read that no retry can fix, until the next pull.
    failed_reads: BTreeMap<CollectionId, (u32, String)>,
}

impl Exports {
    /// Answers `pull` unless the collection has yet to be frozen or drained. The destination repeats it.
    pub fn handle_pull(
        &mut self,
        context: &mut Context<'_>,
        from: NodeId,
        group: GroupId,
        partition: &Partition,
        pull: Pull,
        proposals: &mut Proposals,
    ) {
        let Pull { collection, move_id, progress } = pull;
        if let Some((move_id, reason)) = self.failed_reads.remove(&collection) {
            let command = Command::FailMove { collection, move_id, reason };
            return proposals.submit_command(command, Responder::Nobody);
        }
        let Some(state) = partition.get_exported(collection, move_id) else { return };
        if let Some(reason) = partition.find_export_obstacle(collection) {
            let command = Command::FailMove { collection, move_id, reason: reason.to_owned() };
            return proposals.submit_command(command, Responder::Nobody);
        }
        let destination = state.export.expect("the collection is exported").destination;
        let moved = partition.export_collection(collection);
        let upper = partition.get_upper(collection, state);
        if progress.is_caught_up && progress.round.is_none() && moved.is_none() {
            let through = progress.through.unwrap_or_default();
            if partition.is_freeze_due(collection, through) {
                let command = Command::Freeze { collection, move_id };
                return proposals.submit_command(command, Responder::Nobody);
            }
            // While the freeze waits for staged writes, the rounds go on.
            if partition.is_frozen(collection) || state.last_write.min(upper.previous()) <= through
            {
                return;
            }
        }
        let (timestamp, cursor) = match (progress.round, progress.through) {
            (Some((timestamp, cursor)), _) => (timestamp, Some(cursor)),
            (None, None) => (state.since, None),
            (None, Some(through)) if moved.is_some() => (state.last_write.max(through), None),
            (None, Some(through)) => (upper.previous().max(through), None),
        };
        let is_unwritten = upper == Timestamp::MIN;
        if moved.is_none() && timestamp >= upper && !(is_unwritten && progress.through.is_none()) {
            // This is a deposed leader, which is behind the one that sent the previous page.
            return;
        }
        let moved = moved.filter(|_| timestamp >= state.last_write);
        let answer =
            ImportPage { collection, move_id, page_index: progress.page_count, page: None, moved };
        if is_unwritten {
            return send_page(context, from, destination, answer);
        }
        self.next_request_id += 1;
        self.pending.insert(self.next_request_id, (from, destination, answer));
        let caller = Caller::new(ConnectionId::INTERNAL, self.next_request_id);
        let targets = vec![ReadTarget { collection, ..ReadTarget::default() }];
        let options = QueryOptions {
            can_split_counts: true,
            includes_cancelled_rows: true,
            ..QueryOptions::default()
        };
        let query = Query { targets, updates_after: progress.through, cursor, options };
        context.outputs.push(Output::Read { caller, group, timestamp, query, permit: None });
    }

    pub fn handle_page(
        &mut self,
        context: &mut Context<'_>,
        request_id: u64,
        result: jovial_types::Result<ReadPage>,
    ) {
        let Some((to, destination, answer)) = self.pending.remove(&request_id) else { return };
        match result {
            Ok(page) => {
                let moved = answer.moved.filter(|_| page.next.is_none());
                let page = ImportPage { page: Some(page), moved, ..answer };
                send_page(context, to, destination, page);
            }
            Err(error) if matches!(error.kind, ErrorKind::Invalid | ErrorKind::Compacted) => {
                let reason = format!("its origin cannot read it: {}", error.message);
                self.failed_reads.insert(answer.collection, (answer.move_id, reason));
            }
            Err(_) => {}
        }
    }
}

fn send_page(context: &mut Context<'_>, to: NodeId, partition: GroupId, page: ImportPage) {
    let request = PartitionRequest::Import(Box::new(page));
    context.outbox.send(Outgoing::Message(to, DataMessage::Request { partition, request }));
}
