//! Exchanges messages with the leaders of other partitions, on this node or elsewhere.

use jovial_proto::Response;
use jovial_proto::data::DataResponse;
use jovial_types::{GroupId, NodeId};

use super::leader::Responder;
use super::outbox::Outgoing;
use super::{
    DataMessage, DataPlane, FrontierUpdate, PartitionRequest, PartitionResponse, create_context,
};
use crate::partition::{Command, Decision};
use crate::transaction::CoordinatorAction;
use crate::{Monotonic, Now, Output, PeerMessage, PlaneKind};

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
            DataMessage::Announce(announcement) => outputs
                .push(Output::Frontier(FrontierUpdate::Announce { node: self.node, announcement })),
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
            PartitionRequest::Prepare { stamp, transaction } => {
                let responder = Responder::Vote(from, transaction.id());
                proposals.require_stamp(stamp);
                proposals.submit_command(Command::Transaction(*transaction), responder);
            }
            PartitionRequest::ForceVote { id, expiry } => proposals
                .submit_command(Command::ForceVote { id, expiry }, Responder::Vote(from, id)),
            PartitionRequest::Decide { id, decision } => {
                if let Decision::Commit(timestamp) = decision {
                    // A vote is sent only when its proposal is published.
                    self.link.timeline_mut().observe_published(now, timestamp);
                }
                proposals
                    .submit_command(Command::Decide { id, decision }, Responder::Decision(from, id))
            }
            PartitionRequest::Settle(id) => proposals.submit_lazily(Command::Settle(id)),
            PartitionRequest::FindLeader => self.outbox.send(Outgoing::respond(
                from,
                id,
                PartitionResponse::IsLeader { term: leader.term },
            )),
            PartitionRequest::Pull(pull) => {
                let mut context = create_context(now, &self.link, &mut self.outbox, outputs);
                self.exports.handle_pull(&mut context, from, id, partition, *pull, proposals);
            }
            PartitionRequest::Import(page) => {
                leader.imports.accept_page(now.monotonic, page, proposals)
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
                self.coordinator.handle_vote(now, partition, id, vote, actions)
            }
            PartitionResponse::DecisionLogged(id) => {
                self.coordinator.handle_decision_logged(partition, id, actions)
            }
            PartitionResponse::IsLeader { term } => {
                if let Some(has_lost_requests) = self.router.handle_is_leader(partition, term, from)
                {
                    self.coordinator.handle_leader_found(
                        now,
                        partition,
                        has_lost_requests,
                        actions,
                    );
                }
            }
            PartitionResponse::NotLeader => {
                self.router.handle_not_leader(partition);
                self.probe_partition(now, partition);
            }
        }
    }

    /// Returns the node that probably leads `partition`, unless it is known to be down.
    pub(super) fn find_leader_node(&self, partition: GroupId) -> Option<NodeId> {
        let get_preferred =
            || Some(self.link.catalog().topology().get_group(partition)?.preferred_leader);
        let local_hint = self.replicas.get_leader(partition);
        let candidates = [
            local_hint.filter(|node| *node == self.node),
            self.router.get_leader(partition),
            local_hint,
            get_preferred(),
        ];
        candidates
            .into_iter()
            .flatten()
            .find(|node| *node == self.node || self.replicas.is_reachable(*node))
    }

    /// Asks the replicas of `partition` which of them leads it.
    pub(super) fn probe_partition(&mut self, now: Monotonic, partition: GroupId) {
        let topology = self.link.catalog().topology();
        let Some(placement) =
            topology.get_group(partition).filter(|_| self.router.begin_probe(now, partition))
        else {
            return;
        };
        // While the membership changes, the leader may be a node that the target does not name.
        let is_search_wide = self.router.begin_wide_probe(now, partition);
        let nodes = topology.nodes.iter().map(|node| node.id);
        for node in nodes.filter(|node| {
            is_search_wide
                || placement.replicas.contains(node)
                || self.router.get_leader(partition) == Some(*node)
        }) {
            self.outbox.send(Outgoing::Message(
                node,
                DataMessage::Request { partition, request: PartitionRequest::FindLeader },
            ));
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

    /// Adds the announcements of the frontier updates in `outputs[start..]`.
    pub(super) fn announce_commits(&mut self, now: Now, outputs: &mut Vec<Output>, start: usize) {
        for index in start..outputs.len() {
            let Output::Frontier(update @ FrontierUpdate::Advance { partition, .. }) =
                &outputs[index]
            else {
                continue;
            };
            let leader =
                self.partitions.get_mut(partition).and_then(|replica| replica.leader.as_mut());
            let get_status =
                || self.is_sharing_pushes.then(|| self.replicas.get_status(*partition))?;
            let announcement = leader.and_then(|leader| {
                leader.announcements.build_announcement(
                    now.monotonic,
                    self.node,
                    update,
                    get_status,
                )
            });
            let Some(announcement) = announcement else { continue };
            for to in announcement.announcers[1..].iter().copied() {
                let message = PeerMessage::Data(DataMessage::Announce(announcement.clone()));
                outputs.push(Output::Send { to, plane: PlaneKind::Data, message });
            }
            let (partition, announcers) = (announcement.partition, announcement.announcers);
            outputs.push(Output::Frontier(FrontierUpdate::Announcers { partition, announcers }));
        }
    }

    /// Sends everything that may be sent. Returns whether any of it was for this node.
    pub(super) fn flush_outbox(&mut self, now: Now, outputs: &mut Vec<Output>) -> bool {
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
            let (to, message) = match outgoing {
                Outgoing::Reply(caller, result) => {
                    outputs.push(Output::Reply { caller, result: result.map(Response::Data) });
                    continue;
                }
                Outgoing::Message(to, message) => (to, message),
                Outgoing::Request(partition, request) => {
                    // No coordinator times a pull, so only this notices that the origin's leader is gone.
                    if matches!(request, PartitionRequest::Pull(_)) {
                        self.probe_partition(now.monotonic, partition);
                        has_local_work = true;
                    }
                    // With no leader to send to, this node's own refusal starts a probe.
                    let to = self.find_leader_node(partition).unwrap_or(self.node);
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
