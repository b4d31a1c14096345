//! Queries for uppers that wait for a decision.
//!
//! Any node may have released a transaction that is still undecided here, and announced an upper
//! above its proposal. So a query waits for those that were undecided when its barrier was applied.
//! A query that confirms a drop waits in the same way for those that use a dropped collection.

use std::time::Duration;

use jovial_proto::Rejection;
use jovial_proto::data::DataResponse;
use jovial_types::{CollectionId, Timestamp};

use super::Context;
use crate::data::outbox::Outgoing;
use crate::partition::{Partition, TransactionId};
use crate::{Caller, Monotonic};

/// Longer than the recovery of a transaction whose participants are available.
const DECISION_TIMEOUT: Duration = Duration::from_millis(800);

/// The caller and the fields of a `DataRequest::Describe`.
#[derive(Debug)]
pub struct DescriptionQuery {
    pub caller: Caller,
    pub collections: Vec<CollectionId>,
    pub waits_for_drops: bool,
    pub metadata_at: Timestamp,
    pub changes_after: Option<Timestamp>,
}

#[derive(Debug)]
struct WaitingQuery {
    caller: Caller,
    collections: Vec<CollectionId>,
    metadata_at: Timestamp,
    changes_after: Option<Timestamp>,
    undecided: Vec<(TransactionId, CollectionId)>,
    deadline: Monotonic,
}

/// In order of deadline.
#[derive(Debug, Default)]
pub struct WaitingDescriptions(Vec<WaitingQuery>);

impl WaitingDescriptions {
    pub fn add_query(&mut self, now: Monotonic, partition: &Partition, query: DescriptionQuery) {
        let DescriptionQuery { caller, collections, waits_for_drops, metadata_at, changes_after } =
            query;
        let list_writers = |&table: &CollectionId| {
            partition.iter_undecided_writers(table).map(move |id| (id, table))
        };
        let mut undecided = Vec::from_iter(collections.iter().flat_map(list_writers));
        if waits_for_drops {
            undecided.extend(partition.iter_undecided_on_dropped());
        }
        self.0.push(WaitingQuery {
            caller,
            collections,
            metadata_at,
            changes_after,
            undecided,
            deadline: now + DECISION_TIMEOUT,
        });
    }

    /// Returns the latest time for the next call.
    pub fn answer_queries(
        &mut self,
        context: &mut Context<'_>,
        partition: &Partition,
    ) -> Option<Monotonic> {
        self.0.retain_mut(|query| {
            // A missing description would mean that the collection has moved or was dropped.
            if let Some(reason) = partition.get_suspension_reason() && !query.collections.is_empty() {
                context.outbox.reject(query.caller, Rejection::NotReady { reason: reason.into() });
                return false;
            }
            if let Err(error) = partition.check_descriptions(&query.collections) {
                context.outbox.reject(query.caller, Rejection::Failed(error));
                return false;
            }
            while query.undecided.pop_if(|(id, _)| !partition.undecided().contains_key(id)).is_some() {}
            let Some((id, table)) = query.undecided.last() else {
                let response = DataResponse::Descriptions(partition.describe_collections(context.cluster_id, &query.collections, query.metadata_at, query.changes_after));
                let reply = Outgoing::Reply(query.caller, Ok(response));
                context.outbox.send_when_published(context.now, partition.closed(), reply);
                return false;
            };
            if context.now >= query.deadline {
                let participants = &partition.undecided()[id].transaction.participants;
                let participants: Vec<_> = participants.iter().map(|group| group.0).collect();
                let reason = format!(
                    "the leader is recovering the outcome of a transaction on table {table}: lease={}, participants={participants:?}",
                    id.lease
                );
                context.outbox.reject(query.caller, Rejection::NotReady { reason });
            }
            context.now < query.deadline
        });
        self.0.first().map(|query| query.deadline)
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        self.0.into_iter().map(|query| query.caller)
    }
}
