//! Copies moving collections. The destination pulls one page at a time and logs it.
//! [`crate::partition`] describes the protocol.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_proto::read::{Query, QueryOptions, ReadPage, ReadTarget};
use jovial_types::{CollectionId, GroupId, NodeId};

use super::Context;
use super::proposals::{Proposals, Responder};
use crate::data::outbox::Outgoing;
use crate::data::{DataMessage, PartitionRequest, Pull};
use crate::partition::{Command, ImportPage, Partition};
use crate::{Caller, ConnectionId, Monotonic, Output};

/// The imports that one partition runs at a time, which limits their share of its log. Each
/// adds a page to every round, and so to the latency of all tenants on the replicas' nodes.
const MAX_CONCURRENT_IMPORTS: usize = 2;
const PULL_TIMEOUT: Duration = Duration::from_millis(300);
/// The interval between pulls while the origin freezes, since commits wait for these.
const FREEZE_PULL_TIMEOUT: Duration = Duration::from_millis(20);

/// The destination's side.
#[derive(Debug, Default)]
pub struct Imports {
    /// For each collection, the page that was asked for and when to ask again.
    pulls: BTreeMap<CollectionId, (u64, Monotonic)>,
}

impl Imports {
    /// Asks for the next page of each import. Returns the latest time for the next call.
    pub fn pull_pages(
        &mut self,
        context: &mut Context<'_>,
        partition: &Partition,
    ) -> Option<Monotonic> {
        self.pulls.retain(|collection, _| partition.imports().contains_key(collection));
        for (collection, import) in partition.imports() {
            let pull = self.pulls.get(collection);
            let is_due =
                pull.map_or(self.pulls.len() < MAX_CONCURRENT_IMPORTS, |(page_index, retry_at)| {
                    *page_index != import.progress.page_count || context.now >= *retry_at
                });
            if is_due {
                let timeout =
                    if import.progress.is_caught_up { FREEZE_PULL_TIMEOUT } else { PULL_TIMEOUT };
                self.pulls.insert(*collection, (import.progress.page_count, context.now + timeout));
                let pull = Pull {
                    collection: *collection,
                    move_id: import.move_id,
                    progress: import.progress.clone(),
                };
                context
                    .outbox
                    .send(Outgoing::Request(import.origin, PartitionRequest::Pull(Box::new(pull))));
            }
        }
        self.pulls.values().map(|(_, retry_at)| *retry_at).min()
    }

    /// Logs a page, unless it is not the one that was asked for.
    pub fn accept_page(
        &mut self,
        now: Monotonic,
        page: Box<ImportPage>,
        proposals: &mut Proposals,
    ) {
        if let Some((_, retry_at)) = self
            .pulls
            .get_mut(&page.collection)
            .filter(|(page_index, _)| *page_index == page.page_index)
        {
            *retry_at = now + PULL_TIMEOUT;
            proposals.submit_command(Command::Import(page), Responder::Nobody);
        }
    }
}

/// The origin's side: the answers that wait for a page from storage, by request id.
#[derive(Debug, Default)]
pub struct Exports {
    next_request_id: u64,
    pending: BTreeMap<u64, (NodeId, GroupId, ImportPage)>,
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
        let Some(state) = partition.get_exported(collection, move_id) else { return };
        let destination = state.export.expect("the collection is exported").destination;
        let moved = partition.export_collection(collection);
        if progress.is_caught_up && progress.round.is_none() && moved.is_none() {
            if partition.can_freeze(collection) {
                proposals
                    .submit_command(Command::Freeze { collection, move_id }, Responder::Nobody);
            }
            return;
        }
        let upper = partition.get_upper(collection, state);
        let (timestamp, cursor) = match (progress.round, progress.through) {
            (Some((timestamp, cursor)), _) => (timestamp, Some(cursor)),
            (None, None) => (state.since, None),
            (None, Some(through)) if moved.is_some() => (state.last_write.max(through), None),
            (None, Some(through)) => (upper.previous().max(through), None),
        };
        let is_unwritten = upper == jovial_types::Timestamp::MIN;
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
        let caller =
            Caller { connection: ConnectionId::INTERNAL, request_id: self.next_request_id };
        let targets = vec![ReadTarget { collection, ..ReadTarget::default() }];
        let options = QueryOptions { can_split_counts: true, ..QueryOptions::default() };
        let query = Query { targets, updates_after: progress.through, cursor, options };
        context.outputs.push(Output::Read { caller, group, timestamp, query });
    }

    pub fn handle_page(
        &mut self,
        context: &mut Context<'_>,
        request_id: u64,
        result: jovial_types::Result<ReadPage>,
    ) {
        if let (Some((to, destination, answer)), Ok(page)) =
            (self.pending.remove(&request_id), result)
        {
            let moved = answer.moved.filter(|_| page.next.is_none());
            send_page(context, to, destination, ImportPage { page: Some(page), moved, ..answer });
        }
    }
}

fn send_page(context: &mut Context<'_>, to: NodeId, partition: GroupId, page: ImportPage) {
    let request = PartitionRequest::Import(Box::new(page));
    context.outbox.send(Outgoing::Message(to, DataMessage::Request { partition, request }));
}
