//! Exchanges messages with the leaders of other partitions, on this node or elsewhere.

use std::time::Duration;

use jovial_proto::Response;
use jovial_proto::data::DataResponse;
use jovial_types::{GroupId, NodeId};

use super::leader::Responder;
use super::outbox::Outgoing;
use super::splitting::SplitRequests;
use super::{DataMessage, DataPlane, PartitionRequest, PartitionResponse, create_context};
use crate::partition::{Command, Decision};
use crate::transaction::CoordinatorAction;
use crate::{Caller, ConnectionId, Monotonic, Now, Output, PeerMessage, PlaneKind};

impl DataPlane {
    pub(super) fn handle_data_message(
        &mut self,
        now: Now,
        from: NodeId,
        message: DataMessage,
        outputs: &mut Vec<Output>,
    ) {
        match message {
            DataMessage::Request { partition, request } => {
                self.handle_partition_request(now, from, partition, request, outputs)
            }
            DataMessage::Response { partition, response } => {
                self.handle_partition_response(now.monotonic, from, partition, response)
            }
            DataMessage::Forward(forward) => self.submit_forward(now, from, forward),
            DataMessage::Reply { request_id, result } => {
                self.handle_reply(now.monotonic, request_id, result)
            }
            DataMessage::Watch { partition, id, request_id } => {
                self.watches.insert(now.monotonic, (partition, id), (from, request_id))
            }
            DataMessage::Vote { partition, id, vote } => self.handle_partition_response(
                now.monotonic,
                from,
                partition,
                PartitionResponse::Vote { id, vote },
            ),
            DataMessage::ClientDisconnected(connection) => {
                self.cancel_reservations((Some(from), connection))
            }
            DataMessage::Read { partition, message } => {
                self.handle_read_message(now, (from, partition), message)
            }
            DataMessage::Grant(grant) => self.queue.set_grant(now.monotonic, from, grant),
            DataMessage::Mirror(message) => {
                self.handle_mirror_message(now.monotonic, from, message, outputs)
            }
            DataMessage::WriteCharges { sent_at, charges } => {
                let delay = self.link.timeline().current_timestamp(now).duration_since(sent_at);
                let rates = &mut self.admission.write_rates;
                rates.follow_catalog(now.monotonic, self.link.catalog());
                rates.add_charges(now.monotonic, delay, from, &charges);
            }
        }
    }

    /// Tells the other nodes what this one has charged to tenants' write rates, if that is due.
    fn send_write_charges(&mut self, now: Now, outputs: &mut Vec<Output>) {
        let Some(charges) = self.admission.write_rates.take_charges(now.monotonic) else { return };
        let sent_at = self.link.timeline().current_timestamp(now);
        for node in self.link.catalog().topology().nodes.iter().filter(|it| it.id != self.node) {
            let message = DataMessage::WriteCharges { sent_at, charges: charges.clone() };
            let message = PeerMessage::Data(message);
            outputs.push(Output::Send { to: node.id, plane: PlaneKind::Data, message });
        }
    }

    fn handle_partition_request(
        &mut self,
        now: Now,
        from: NodeId,
        id: GroupId,
        request: PartitionRequest,
        outputs: &mut Vec<Output>,
    ) {
        let replica = self.partitions.get_mut(&id);
        let Some((partition, leader)) =
            replica.and_then(|replica| Some((&replica.state, replica.leader.as_mut()?)))
        else {
            if !matches!(request, PartitionRequest::FindLeader | PartitionRequest::Import(_)) {
                self.outbox.send(Outgoing::respond(from, id, PartitionResponse::NotLeader));
            }
            return;
        };
        let proposals = &mut leader.proposals;
        match request {
            PartitionRequest::Prepare { batch, transaction } => {
                self.admit_prepare(now, from, batch, transaction)
            }
            PartitionRequest::ForceVote { id, expiry } => proposals
                .submit_command(Command::ForceVote { id, expiry }, Responder::Vote(from, id)),
            PartitionRequest::Decide { id: transaction, decision } => {
                if let Decision::Commit(timestamp) = decision {
                    // A vote is sent only when its proposal is published.
                    self.link.timeline_mut().observe_published(now, timestamp);
                }
                let command = Command::Decide { id: transaction, decision };
                proposals.submit_command(command, Responder::Decision(from, transaction));
                self.votes.record_decision(now.monotonic, transaction, decision);
                self.release_tables(id, transaction, decision);
            }
            PartitionRequest::Settle(id) => proposals.submit_lazily(Command::Settle(id)),
            PartitionRequest::AdvanceAllSinces => proposals.rounds.request_all_sinces(),
            PartitionRequest::Postpone(id) => leader.recovery.postpone_recovery(now.monotonic, id),
            PartitionRequest::FindLeader => self.outbox.send(Outgoing::respond(
                from,
                id,
                PartitionResponse::IsLeader { term: leader.term, failed_node: None },
            )),
            PartitionRequest::Pull(pull) => {
                let mut context = create_context(now, &self.link, &mut self.outbox, outputs);
                leader.export_backlogs.record_pull(&pull);
                self.exports.handle_pull(&mut context, from, id, partition, *pull, proposals);
            }
            PartitionRequest::Import(page) => {
                let reason = if self.replicas.is_sole_survivor(id) {
                    "its destination was recovered from one disk, and has no second copy yet"
                } else if self.replicas.lacks_disk_space(id) {
                    "the disks of its destination are nearly full"
                } else {
                    return leader.imports.accept_page(now.monotonic, page, proposals);
                };
                let (collection, move_id) = (page.collection, page.move_id);
                let failure = Command::FailMove { collection, move_id, reason: reason.to_owned() };
                proposals.submit_command(failure, Responder::Nobody)
            }
        }
    }

    fn handle_partition_response(
        &mut self,
        now: Monotonic,
        from: NodeId,
        partition: GroupId,
        response: PartitionResponse,
    ) {
        let actions = &mut self.coordinator_actions;
        match response {
            PartitionResponse::Vote { id, vote } => {
                self.coordinator.handle_vote(now, partition, id, vote.clone(), actions);
                self.record_vote(now, (partition, id), &vote, &[]);
            }
            PartitionResponse::DecisionLogged(id) => {
                self.coordinator.handle_decision_logged(partition, id, actions)
            }
            PartitionResponse::IsLeader { term, failed_node } => {
                self.handle_leader(now, (partition, from), term, failed_node)
            }
            PartitionResponse::NotLeader => {
                self.coordinator.record_loss(from, Some(partition));
                let local_hint = self.replicas.get_presumed_leader(partition);
                self.router.handle_not_leader(partition, None, local_hint);
                self.probe_partition(now, partition);
            }
        }
    }

    /// Returns the node that probably leads `partition`, unless it is known to be down.
    pub(super) fn find_leader_node(&self, partition: GroupId) -> Option<NodeId> {
        let get_preferred =
            || Some(self.link.catalog().topology().get_group(partition)?.preferred_leader);
        let local_hint = self.replicas.get_presumed_leader(partition);
        let candidates = [
            local_hint.filter(|node| *node == self.node),
            self.router.get_leader(partition, local_hint),
            local_hint,
            get_preferred(),
        ];
        candidates.into_iter().flatten().find(|node| self.is_reachable(*node))
    }

    /// Returns whether `node` is presumed to answer, directly or through a detour.
    pub(super) fn is_reachable(&self, node: NodeId) -> bool {
        node == self.node
            || self.replicas.is_reachable(node) && !self.routes.is_suspected(node)
            || self.routes.has_detour(node)
    }

    pub(super) fn get_target_replicas(&self, partition: GroupId) -> &[NodeId] {
        let placement = self.link.catalog().topology().get_group(partition);
        placement.map_or(&[], |placement| &placement.replicas)
    }

    /// Iterates over the other nodes that are reachable and should have a replica of `partition`, each
    /// with its round-trip time. One that is not measured counts as the timeline's.
    pub(super) fn list_remote_replicas(
        &self,
        partition: GroupId,
    ) -> impl Iterator<Item = (NodeId, Duration)> {
        let nodes = self.get_target_replicas(partition).iter().copied();
        nodes.filter(|node| *node != self.node && self.is_reachable(*node)).map(|node| {
            let round_trip = self.replicas.get_round_trip(node);
            (node, round_trip.unwrap_or_else(|| self.link.timeline().get_round_trip()))
        })
    }

    /// Asks the leader of `partition` to keep all its sinces current, if a watch gets them from this node.
    pub(super) fn request_watched_sinces(&mut self, partition: GroupId) {
        if self.mirror.server.serves_sinces(partition)
            && let Some(leader) = self.find_leader_node(partition)
        {
            let request = PartitionRequest::AdvanceAllSinces;
            self.outbox
                .send(Outgoing::Message(leader, DataMessage::Request { partition, request }));
        }
    }

    /// Starts a coordinator for each transaction whose own coordinator has been silent too long.
    pub(super) fn recover_transactions(&mut self, now: Now) {
        for replica in self.partitions.values_mut() {
            if let Some(leader) = &mut replica.leader {
                leader.recovery.start_overdue(
                    now.monotonic,
                    &replica.state,
                    &mut self.coordinator,
                    &mut self.coordinator_actions,
                );
            }
        }
    }

    /// Sends everything that may be sent. Returns whether any of it was for this node.
    pub(super) fn flush_outbox(&mut self, now: Now, outputs: &mut Vec<Output>) -> bool {
        self.send_write_charges(now, outputs);
        self.coordinator.repeat_requests(now.monotonic, &mut self.coordinator_actions);
        for action in std::mem::take(&mut self.coordinator_actions) {
            match action {
                CoordinatorAction::Send(partition, request) => {
                    self.outbox.send(Outgoing::Request(partition, request))
                }
                CoordinatorAction::FindLeader(partition) => {
                    self.probe_partition(now.monotonic, partition)
                }
                // A vote is sent only when its proposal is published, so the commit timestamp is too.
                CoordinatorAction::Reply(caller, result) => {
                    self.outbox.send(Outgoing::Reply(caller, result.map(DataResponse::Outcome)))
                }
            }
        }
        let mut has_local_work = false;
        for outgoing in self.outbox.take_ready(self.link.timeline().published()) {
            self.record_answer(now.monotonic, &outgoing);
            // A charge that this answer makes due must precede the client's next write.
            self.send_write_charges(now, outputs);
            let (to, message) = match outgoing {
                Outgoing::Reply(Caller { gateway: Some(gateway), request_id, .. }, result) => {
                    let result = result.and_then(|response| self.admit_reply(gateway, response));
                    (gateway, DataMessage::Reply { request_id, result })
                }
                Outgoing::Reply(caller, result) if SplitRequests::is_part(caller) => {
                    if let Some(reply) = self.splits.join_reply(caller, result) {
                        self.outbox.send(reply);
                        has_local_work = true;
                    }
                    continue;
                }
                Outgoing::Reply(
                    caller @ Caller { connection: ConnectionId::INTERNAL, .. },
                    result,
                ) => {
                    self.merged.split_reply(caller, result).for_each(|it| self.outbox.send(it));
                    has_local_work = true;
                    continue;
                }
                Outgoing::Reply(caller, result) => {
                    outputs.push(Output::Reply { caller, result: result.map(Response::Data) });
                    continue;
                }
                Outgoing::Message(to, message) => (to, message),
                Outgoing::Request(partition, mut request) => {
                    // No coordinator times a pull, so only this notices that the origin's leader is gone.
                    if matches!(request, PartitionRequest::Pull(_)) {
                        self.probe_partition(now.monotonic, partition);
                        has_local_work = true;
                    }
                    // With no leader to send to, this node's own refusal starts a probe.
                    let to = self.find_leader_node(partition).unwrap_or(self.node);
                    self.coordinator.record_recipient(partition, &request, to);
                    if let PartitionRequest::Prepare { batch, transaction } = &mut request
                        && to != self.node
                    {
                        *batch = transaction
                            .needs_floor()
                            .then(|| self.link.timeline_mut().witness_request(to));
                        self.watch_attempt(
                            now.monotonic,
                            (partition, to),
                            (transaction.id(), 0),
                            false,
                        );
                        has_local_work = true;
                    }
                    (to, DataMessage::Request { partition, request })
                }
            };
            if to == self.node {
                self.handle_data_message(now, to, message, outputs);
                has_local_work = true;
            } else {
                outputs.push(Output::Send {
                    to,
                    plane: PlaneKind::Data,
                    message: PeerMessage::Data(message),
                });
            }
        }
        has_local_work
    }
}
