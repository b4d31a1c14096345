//! Connects each replica's reads to its node and to its leader.

use std::time::Duration;

use jovial_proto::Rejection;
use jovial_proto::read::{MAX_READ_WAIT, ReadRequest};
use jovial_types::{GroupId, NodeId, Timestamp};

use super::step::ReplicaView;
use super::waiting::WaitingRead;
use super::{FUTURE_CHECK_INTERVAL, Promise, ReadContext, ReadMessage, Role};
use crate::data::leader::{CLOSING_MARGIN, IDLE_TICK_INTERVAL};
use crate::data::outbox::Outgoing;
use crate::data::{DataMessage, DataPlane, PartitionReplica};
use crate::frontier::ReplicaDirectory;
use crate::replica::Position;
use crate::{Caller, Monotonic, Now, Output};

/// A follower whose closed timestamp is older serves nothing.
const MAX_FOLLOWER_LAG: Duration = IDLE_TICK_INTERVAL.saturating_mul(2);
/// With four round trips, how long a follower may take to close a timestamp.
const MIN_FOLLOWER_TIMEOUT: Duration = Duration::from_millis(100);
/// How often a follower with listens says so to its leader.
const LISTEN_NOTICE_INTERVAL: Duration = Duration::from_secs(1);

impl DataPlane {
    pub(super) fn get_read_role(&self, now: Now, group: GroupId) -> Role {
        let Some(replica) = self.partitions.get(&group) else { return Role::Unavailable };
        if replica.leader.is_some() {
            return Role::Leader;
        }
        let Some((leader, term)) = self.replicas.get_followed_leader(group) else {
            return Role::Unavailable;
        };
        let timeline = self.link.timeline();
        // Raft's messages take no detour, but a read that is passed on does.
        let is_current = timeline.is_synchronized()
            && replica.state.closed() + MAX_FOLLOWER_LAG >= timeline.current_timestamp(now)
            && !self.routes.is_slow(leader)
            && !self.routes.has_detour(leader)
            // Its leader stops sending it entries without notice.
            && !self.is_local_leaving(group);
        if is_current && !replica.state.is_suspended(term) {
            Role::Follower
        } else {
            Role::Unavailable
        }
    }

    /// Between zones, starts to close the present on `group` while the floor of a read is being read.
    pub(in crate::data) fn prepare_latest_read(&mut self, group: GroupId) {
        if let Some(replica) = self.partitions.get_mut(&group) {
            replica.reads.is_present_needed |= self.link.timeline().is_distant();
        }
    }

    pub(in crate::data) fn add_read(
        &mut self,
        now: Now,
        caller: Caller,
        request: ReadRequest,
        mut floor: Timestamp,
    ) {
        let Some(replica) = self.partitions.get_mut(&request.partition) else {
            return self.redirect_read(now.monotonic, caller, request);
        };
        replica.load.record_read(&request.query);
        if let (None, Some(staleness)) = (&replica.leader, request.max_staleness)
            && !request.needs_floor()
        {
            floor = self.link.timeline().current_timestamp(now) - staleness;
        }
        let arrived_at = now.monotonic;
        let deadline = arrived_at + request.max_wait.min(MAX_READ_WAIT);
        let read = WaitingRead { caller, request, floor, arrived_at, deadline, awaited: None };
        replica.reads.add_read(arrived_at, read);
    }

    pub(in crate::data) fn handle_read_message(
        &mut self,
        now: Now,
        (from, group): (NodeId, GroupId),
        message: ReadMessage,
    ) {
        let Some(PartitionReplica { leader, reads, .. }) = self.partitions.get_mut(&group) else {
            return;
        };
        match message {
            ReadMessage::Promise(promise) => reads.promises.add_promise(promise),
            _ if leader.is_none() => {}
            ReadMessage::Close(timestamp) => {
                let present = self.link.timeline().current_timestamp(now).previous();
                let timestamp = timestamp.unwrap_or(present).min(present + MIN_FOLLOWER_TIMEOUT);
                reads.promise_requests.add_request(from, timestamp);
            }
            ReadMessage::HasListens => {
                reads.remote_listens_until = now.monotonic + 2 * LISTEN_NOTICE_INTERVAL
            }
        }
    }

    /// Serves the reads of every replica. Call it before the leaders propose. Returns the latest
    /// time for the next call.
    pub(in crate::data) fn serve_reads(
        &mut self,
        now: Now,
        outputs: &mut Vec<Output>,
    ) -> Monotonic {
        let busy = self.partitions.iter().filter(|(_, replica)| !replica.reads.is_idle());
        let mut deadline = Monotonic::MAX;
        for group in Vec::from_iter(busy.map(|(group, _)| *group)) {
            let role = self.get_read_role(now, group);
            deadline = deadline.min(self.serve_replica(now, (group, role), outputs));
        }
        deadline
    }

    /// Gives up everything that waits on the replica of `group`, whose state is about to be replaced.
    pub(in crate::data) fn abandon_reads(
        &mut self,
        now: Now,
        group: GroupId,
        outputs: &mut Vec<Output>,
    ) {
        if self.partitions.contains_key(&group) {
            self.serve_replica(now, (group, Role::Unavailable), outputs);
        }
    }

    fn serve_replica(
        &mut self,
        now: Now,
        (group, role): (GroupId, Role),
        outputs: &mut Vec<Output>,
    ) -> Monotonic {
        let (timeline, leader_node) = (self.link.timeline(), self.get_other_leader(group));
        let (published, present) = (timeline.published(), timeline.current_timestamp(now));
        let PartitionReplica { state, applied_index, applied_term, leader, reads, .. } =
            self.partitions.get_mut(&group).expect("the node has the replica");
        for caller in reads.set_role(role) {
            self.outbox.reject(caller, Rejection::NotLeader { group, leader: leader_node });
        }
        let closed = match leader {
            Some(leader) if state.has_unmarked_loss(leader.term) => return Monotonic::MAX,
            Some(leader) => leader.proposals.get_revealed_closed(state, published),
            None => {
                let applied = Position { term: *applied_term, index: *applied_index };
                let (logged, promised) = (state.closed(), reads.promises.get_closed(applied));
                debug_assert!(
                    role != Role::Follower || promised <= logged + CLOSING_MARGIN,
                    "the next leader may stamp below a promise: logged={logged}, promised={promised}"
                );
                logged.max(promised)
            }
        };
        let mut context = ReadContext {
            group,
            view: ReplicaView {
                cluster_id: self.link.topology().cluster_id,
                partition: state,
                current_timestamp: present,
                published,
                revealed_closed: closed.min(published),
            },
            now: now.monotonic,
            follower_timeout: MIN_FOLLOWER_TIMEOUT + 4 * timeline.get_round_trip(),
            outbox: &mut self.outbox,
            outputs,
            redirected: &mut Vec::new(),
            required_closed: Timestamp::MIN,
        };
        reads.serve_reads(&mut context, *applied_index);
        let (required_closed, redirected) =
            (context.required_closed, std::mem::take(context.redirected));
        let is_present_needed = std::mem::take(&mut reads.is_present_needed);
        let mut deadline = reads.get_deadline().unwrap_or(Monotonic::MAX);
        if let Some(leader) = leader {
            leader.proposals.close_timestamp(required_closed);
            // The floor will be about half a round trip ahead of the present.
            if is_present_needed {
                leader.proposals.extend_margin(present + timeline.get_round_trip() / 2, present);
            }
            for timestamp in reads.promise_requests.iter_timestamps() {
                leader.proposals.extend_margin(timestamp.min(present), present);
                if timestamp >= present {
                    let lead = timestamp.next().duration_since(present);
                    deadline = deadline.min(now.monotonic + lead.min(FUTURE_CHECK_INTERVAL));
                }
            }
        } else if let (Role::Follower, Some(leader_node)) = (role, leader_node) {
            let needs_promise =
                required_closed > closed && reads.promises.begin_request(required_closed);
            let is_notice_due =
                reads.waiting.has_parked() && now.monotonic >= reads.next_listen_notice_at;
            if is_notice_due {
                reads.next_listen_notice_at = now.monotonic + LISTEN_NOTICE_INTERVAL;
            }
            let messages = [
                needs_promise.then_some(ReadMessage::Close(Some(required_closed))),
                is_present_needed.then_some(ReadMessage::Close(None)),
                is_notice_due.then_some(ReadMessage::HasListens),
            ];
            for message in messages.into_iter().flatten() {
                let message = DataMessage::Read { partition: group, message };
                self.outbox.send(Outgoing::Message(leader_node, message));
            }
            self.link.timeline_mut().request_publish(required_closed);
        }
        for WaitingRead { caller, request, deadline, .. } in redirected {
            let max_wait = deadline.saturating_sub(now.monotonic);
            self.redirect_read(now.monotonic, caller, ReadRequest { max_wait, ..request });
        }
        deadline
    }

    /// Answers the followers that have asked for a promise. Call it after the leaders have proposed.
    pub(in crate::data) fn send_promises(&mut self, now: Now) {
        for (partition, PartitionReplica { applied_index, leader, reads, .. }) in
            &mut self.partitions
        {
            let Some(leader) = leader.as_mut().filter(|_| !reads.promise_requests.is_empty())
            else {
                continue;
            };
            let present = self.link.timeline().current_timestamp(now);
            let Some((index, closed)) = leader.proposals.make_promise(*applied_index, present)
            else {
                continue;
            };
            let promise = Promise { entry: Position { term: leader.term, index }, closed };
            let message =
                DataMessage::Read { partition: *partition, message: ReadMessage::Promise(promise) };
            reads.promise_requests.answer_requests(closed, |follower| {
                self.outbox.send(Outgoing::Message(follower, message.clone()))
            });
        }
    }
}
