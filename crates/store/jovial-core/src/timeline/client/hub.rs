//! The timeline in a cluster so large that no replica could answer every node.
//!
//! Each node that is no replica is a *member* of one replica of its column, its *hub*.
//!
//! 1. A member tells its hub of a new batch or stamp, and of what it waits for.
//! 2. The hub makes one request for all its members, whose reports go to every replica.
//! 3. So every hub counts the majorities, and sends a summary to each member whose wait has ended.
//!
//! A hub that relays also raises its value to the clock. Under load a stamp is then published after two
//! messages instead of four, which is before its entry is committed.
//!
//! Nothing is repeated. A member whose wait is overdue asks the replicas itself, as without a hub.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use jovial_types::{NodeId, Timestamp};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{FloorTicket, TimelineClient};
use crate::routing::Routes;
use crate::timeline::{Batch, TimelineMessage};
use crate::{Monotonic, Now};

/// A member has long since asked the replicas itself.
const WAIT_TIMEOUT: Duration = Duration::from_secs(1);

/// From a member to its hub.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HubRequest {
    /// Requests have joined the message's batch, and their leaders need it witnessed.
    pub(super) has_new_batch: bool,
    /// Followers need `awaited_value` published too.
    pub(super) has_new_stamp: bool,
    awaited_batches: Vec<Batch>,
    /// `MIN` if there is none.
    awaited_value: Timestamp,
}

/// From a hub. `floor` is valid for each of `witnessed`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HubSummary {
    floor: Timestamp,
    published: Timestamp,
    witnessed: Vec<Batch>,
}

/// What one member waits for, each with its time of arrival.
#[derive(Debug, Default)]
struct MemberWaits {
    /// With the hub's own batch that began after the arrival.
    batches: VecDeque<(Monotonic, Batch, FloorTicket)>,
    values: VecDeque<(Monotonic, Timestamp)>,
}

#[derive(Debug, Default)]
pub(super) struct HubState {
    /// It may be this node. `None` in a cluster without hubs.
    pub node: Option<NodeId>,
    /// What the next `poll` passes on.
    pub request: HubRequest,
    /// The own batch and the value that this member has last asked for.
    requested: (u64, Timestamp),
    /// By origin, from summaries.
    witnessed: FxHashMap<NodeId, Batch>,
    /// The members' batches for the next request of this hub.
    relayed_batches: Vec<Batch>,
    /// Has no member that waits for nothing.
    members: BTreeMap<NodeId, MemberWaits>,
}

impl HubState {
    pub fn is_witnessed(&self, batch: &Batch) -> bool {
        self.witnessed.get(&batch.node).is_some_and(|it| it.covers(batch))
    }
}

impl TimelineClient {
    /// Prefers a replica whose link works, and then one of this node's column.
    pub(crate) fn select_hub(&mut self, routes: &Routes) {
        let (node, grid) = (self.batch.node, routes.grid());
        let get_rank = |replica: &NodeId| {
            // Spreads the nodes of a column over its replicas.
            let priority = xxhash_rust::xxh3::xxh3_64(&(node.0 << 16 ^ replica.0).to_le_bytes());
            let has_fault = routes.has_link_fault(*replica) || routes.is_slow(*replica);
            (*replica != node, has_fault, !grid.is_same_column(node, *replica), priority)
        };
        let replicas = self.view.replicas.iter().map(|replica| replica.node);
        self.set_hub(replicas.filter(|_| routes.has_hubs()).min_by_key(get_rank));
    }

    pub(in crate::timeline) fn set_hub(&mut self, hub: Option<NodeId>) {
        if std::mem::replace(&mut self.hub.node, hub) != hub {
            self.hub.requested = Default::default();
        }
    }

    /// Returns the hub, unless that is this node.
    pub(super) fn get_remote_hub(&self) -> Option<NodeId> {
        self.hub.node.filter(|hub| *hub != self.batch.node)
    }

    /// Like `join_batch`, for a forwarded request of `batch`, whose origin has asked for the reports.
    pub(crate) fn await_batch(&mut self, batch: Batch) -> FloorTicket {
        let is_new = self.get_remote_hub().is_some() && !self.hub.is_witnessed(&batch);
        if is_new && !self.hub.request.awaited_batches.contains(&batch) {
            self.hub.request.awaited_batches.push(batch);
        }
        self.join_batch()
    }

    pub(super) fn handle_hub_message(&mut self, now: Now, from: NodeId, message: &TimelineMessage) {
        if let Some(request) = &message.hub_request {
            self.add_member_request(now.monotonic, (from, message.batch), request);
        }
        let Some(HubSummary { floor, published, witnessed }) = message.hub_summary.as_deref()
        else {
            return;
        };
        self.view.raise_floor(*floor);
        self.view.published = self.view.published.max(*published);
        for batch in witnessed {
            if self.batch.covers(batch) {
                self.view.witnessed_number = self.view.witnessed_number.max(batch.number);
            } else if !self.hub.is_witnessed(batch) {
                self.hub.witnessed.insert(batch.node, *batch);
            }
        }
        self.advance_clock(now, *floor);
    }

    fn add_member_request(
        &mut self,
        now: Monotonic,
        (member, batch): (NodeId, Batch),
        request: &HubRequest,
    ) {
        if request.has_new_batch {
            self.hub.relayed_batches.push(batch);
        }
        self.hub.request.has_new_batch |= request.has_new_batch;
        self.hub.request.has_new_stamp |= request.has_new_stamp;
        self.request_publish(request.awaited_value);
        if !request.awaited_batches.is_empty() {
            let ticket = self.join_batch();
            let batches = request.awaited_batches.iter().map(|batch| (now, *batch, ticket));
            self.hub.members.entry(member).or_default().batches.extend(batches);
        }
        if request.awaited_value > Timestamp::MIN {
            let waits = self.hub.members.entry(member).or_default();
            waits.values.push_back((now, request.awaited_value));
        }
    }

    /// Asks `hub` for what this node's callers lack. The own batch must be closed.
    pub(super) fn request_from_hub(&mut self, hub: NodeId, awaited_value: Timestamp) {
        let (mut request, (number, value)) =
            (std::mem::take(&mut self.hub.request), self.hub.requested);
        if self.awaited_number > number.max(self.view.witnessed_number) {
            self.hub.requested.0 = self.batch.number;
            request.has_new_batch = true;
            request.awaited_batches.push(self.batch);
        }
        if awaited_value > value.max(self.view.published) {
            (self.hub.requested.1, request.awaited_value) = (awaited_value, awaited_value);
        }
        if request == HubRequest::default() {
            return;
        }
        // An earlier call in the same poll of the plane may have left a request.
        let unsent = self.peers.entry(hub).or_default().hub_request.get_or_insert_default();
        unsent.has_new_batch |= request.has_new_batch;
        unsent.has_new_stamp |= request.has_new_stamp;
        unsent.awaited_batches.append(&mut request.awaited_batches);
        unsent.awaited_value = unsent.awaited_value.max(request.awaited_value);
    }

    /// Has the reports of this hub's next request go to every replica, if another hub needs them.
    /// Returns the members' batches that they must cover. Call it before the own batch closes.
    pub(super) fn begin_relay(&mut self, now: Now) -> Vec<Batch> {
        if self.get_remote_hub().is_some() {
            self.hub.relayed_batches.clear();
            return Vec::new();
        }
        let HubRequest { has_new_batch, has_new_stamp, .. } = std::mem::take(&mut self.hub.request);
        if has_new_batch {
            self.request_floor();
        }
        let batches = std::mem::take(&mut self.hub.relayed_batches);
        if has_new_batch || has_new_stamp {
            self.propose_clock(now);
            for replica in self.view.replicas.iter().filter(|it| it.node != self.batch.node) {
                let peer = self.peers.entry(replica.node).or_default();
                peer.is_report_due = true;
                batches.iter().for_each(|batch| peer.owe_batch(*batch));
                super::add_distinct(&mut self.also_waiting, replica.node);
            }
        }
        batches
    }

    /// Prepares a summary for each member of which a wait has ended.
    pub(super) fn answer_members(&mut self, now: Monotonic) {
        let (view, peers) = (&self.view, &mut self.peers);
        self.hub.members.retain(|member, MemberWaits { batches, values }| {
            let (mut witnessed, value_count) = (Vec::new(), values.len());
            batches.retain(|(arrived_at, batch, ticket)| {
                let is_witnessed = view.is_witnessed(batch, ticket.0);
                witnessed.extend(is_witnessed.then_some(*batch));
                !is_witnessed && now < *arrived_at + WAIT_TIMEOUT
            });
            values.retain(|(arrived_at, value)| {
                *value > view.published && now < *arrived_at + WAIT_TIMEOUT
            });
            if !witnessed.is_empty() || values.len() < value_count {
                let summary =
                    HubSummary { floor: view.floor, published: view.published, witnessed };
                peers.entry(*member).or_default().hub_summary = Some(Box::new(summary));
            }
            !batches.is_empty() || !values.is_empty()
        });
    }
}
