//! Routes clients' requests to their leaders, and admits those that this node leads.

use std::time::Duration;

use jovial_proto::control::NodeState;
use jovial_proto::data::{Attempt, DataRequest, DataResponse, Mutation};
use jovial_proto::{Rejection, hops};
use jovial_types::{Error, ErrorKind, GroupId, NodeId, Timestamp};

use super::floor_queue::Waiter;
use super::forwarding::has_large_reply;
use super::leader::{DescriptionQuery, Leader, Responder, StateLimits};
use super::outbox::Outgoing;
use super::validation::validate_share;
use super::{
    DataMessage, DataPlane, Forward, PartitionReplica, PartitionResponse, validate_request,
};
use crate::partition::{Command, Transaction, TransactionId};
use crate::timeline::Batch;
use crate::transaction::{LockId, LockRequest};
use crate::{Caller, Monotonic, Now};

const BACKLOG_RETRY_AFTER: Duration = Duration::from_millis(50);
const REPLICA_RETRY_AFTER: Duration = Duration::from_secs(1);

/// Returns the partition whose leader must receive `request`.
pub(super) fn get_partition(request: &DataRequest) -> Option<GroupId> {
    match request {
        DataRequest::GetTimestamp | DataRequest::ResolveNames(_) => None,
        DataRequest::Commit { parts, .. } => Some(parts[0].partition),
        DataRequest::DowngradeEach { mutations, .. } => Some(mutations.first()?.0),
        DataRequest::Read(read) => Some(read.partition),
        DataRequest::Mutate { partition, .. }
        | DataRequest::MutateEach { partition, .. }
        | DataRequest::Describe { partition, .. }
        | DataRequest::ListHolds { partition, .. }
        | DataRequest::AwaitReader { partition, .. }
        | DataRequest::Reserve { partition, .. } => Some(*partition),
    }
}

pub(super) fn needs_floor(request: &DataRequest) -> bool {
    match request {
        DataRequest::Commit { .. }
        | DataRequest::Mutate { .. }
        | DataRequest::MutateEach { .. }
        | DataRequest::DowngradeEach { .. }
        | DataRequest::GetTimestamp => true,
        DataRequest::Read(read) => read.needs_floor(),
        DataRequest::Describe { .. }
        | DataRequest::ListHolds { .. }
        | DataRequest::Reserve { .. }
        | DataRequest::AwaitReader { .. }
        | DataRequest::ResolveNames(_) => false,
    }
}

/// Returns `false` for holds and for cleanups, which reads and backups need.
fn changes_collections(mutation: &Mutation) -> bool {
    use Mutation::{
        AdvanceSources, Append, OpenWriters, RestoreLoss, RestoreMetadata, SetMetadata, ShareWriter,
    };
    mutation.adds_rows()
        || matches!(
            mutation,
            OpenWriters(_)
                | ShareWriter { .. }
                | Append(_)
                | AdvanceSources(_)
                | SetMetadata { .. }
                | RestoreMetadata { .. }
                | RestoreLoss { .. }
        )
}

impl DataPlane {
    pub(super) fn get_leader(&mut self, partition: GroupId) -> Result<&mut Leader, Rejection> {
        let replica = self.partitions.get_mut(&partition);
        replica.and_then(|replica| replica.leader.as_mut()).ok_or_else(|| {
            let leader = self.replicas.get_leader(partition).filter(|leader| *leader != self.node);
            Rejection::NotLeader { group: partition, leader }
        })
    }

    /// Refuses, for the leader of `id`, what it cannot afford to log.
    pub(super) fn check_capacity(
        &mut self,
        id: GroupId,
        attempt: &Attempt,
        mutation: Option<&Mutation>,
    ) -> Result<(), Error> {
        if self.replicas.is_sole_survivor(id) && mutation.is_none_or(changes_collections) {
            let message =
                format!("partition {id} was recovered from one disk, and has no second copy yet");
            return Err(Error::new(ErrorKind::Unavailable, message));
        }
        if mutation.is_none_or(Mutation::adds_rows) && self.replicas.is_backlogged(id) {
            let message = format!("the log of partition {id} is growing faster than it is stored");
            return Err(Error::overloaded(message, BACKLOG_RETRY_AFTER));
        }
        let Some(PartitionReplica { state, leader: Some(leader), .. }) =
            self.partitions.get_mut(&id)
        else {
            return Ok(());
        };
        match mutation {
            None => StateLimits::check_attempt(state, attempt),
            Some(it) => leader.state_limits.admit_mutation(state, self.link.catalog(), attempt, it),
        }
    }

    /// Refuses rows that the replicas of `id` cannot take.
    fn check_replicas(&self, id: GroupId, has_rows: bool) -> Result<(), Error> {
        if has_rows && self.replicas.lacks_disk_space(id) {
            let message = if self.replicas.has_space_on_majority(id) {
                format!(
                    "partition {id} needs a replica whose disk is nearly full, because another is silent or behind"
                )
            } else {
                format!("the disk is nearly full on the replicas of partition {id}")
            };
            return Err(Error::overloaded(message, REPLICA_RETRY_AFTER));
        }
        Ok(())
    }

    /// Like `check_replicas`, but admits the rows of a `request` that may use the disks' reserve.
    fn check_disk_space(
        &mut self,
        id: GroupId,
        has_rows: bool,
        request: &DataRequest,
    ) -> Result<(), Error> {
        let result = self.check_replicas(id, has_rows);
        let reserve = &mut self.admission.disk_reserve;
        if result.is_err() && reserve.admit_rows(self.link.catalog(), id, request) {
            return Ok(());
        }
        result
    }

    fn is_leaving(&self) -> bool {
        let entry = self.link.catalog().topology().get_node(self.node);
        self.is_stopping || entry.is_some_and(|entry| entry.state == NodeState::Removing)
    }

    /// Handles a request of one of this node's clients, once it has credits.
    pub(super) fn route_request(
        &mut self,
        now: Now,
        caller: Caller,
        request: DataRequest,
    ) -> Result<(), Rejection> {
        hops::trace_commit(hops::RECEIVED, &request);
        // The clients of a node that is leaving must learn of the others in time.
        if self.is_leaving()
            && let Some(group) = get_partition(&request)
            && let leader @ Some(node) = self.find_leader_node(group)
            && node != self.node
        {
            return Err(Rejection::NotLeader { group, leader });
        }
        if matches!(&request, DataRequest::Commit { parts, .. } if parts.len() > 1) {
            return self.start_coordinator(now, caller, request);
        }
        let Some(partition) = get_partition(&request) else {
            return self.admit_request(now, (caller, Monotonic::MAX), None, request);
        };
        let Some(leader) = self.find_serving_node(now, (caller, partition), &request) else {
            self.probe_partition(now.monotonic, partition);
            return Err(Rejection::NotLeader { group: partition, leader: None });
        };
        self.read_routing.record_request(now.monotonic, &request);
        if self.deferral.should_defer(now.monotonic, caller, &request) {
            self.deferral.hold_request(now.monotonic, leader, caller, request);
            return Ok(());
        }
        if needs_floor(&request) {
            self.send_held_requests(now, leader);
        }
        self.send_request(now, caller, leader, request)
    }

    pub(super) fn send_request(
        &mut self,
        now: Now,
        caller: Caller,
        leader: NodeId,
        request: DataRequest,
    ) -> Result<(), Rejection> {
        match get_partition(&request).filter(|_| leader != self.node) {
            Some(partition) => {
                self.forward_request(now.monotonic, caller, (partition, leader), request)
            }
            None => {
                let deadline = self.queue.get_request_deadline(caller);
                self.admit_request(now, (caller, deadline), None, request)?
            }
        }
        Ok(())
    }

    /// Sends the held requests that are due.
    pub(super) fn send_overdue_requests(&mut self, now: Now) {
        while let Some((_, leader)) =
            self.deferral.get_deadline().filter(|it| now.monotonic >= it.0)
        {
            self.send_held_requests(now, leader);
        }
    }

    /// Ends the admission of the request or the part that `outgoing` answers.
    pub(super) fn record_answer(&mut self, now: Monotonic, outgoing: &Outgoing) {
        match outgoing {
            Outgoing::Reply(caller, result) => {
                self.release_credits(now, *caller, result);
                self.deferral.record_reply(now, *caller);
            }
            Outgoing::Message(
                _,
                DataMessage::Response { partition, response: PartitionResponse::Vote { id, .. } },
            ) => self.admission.release_part(now, *partition, *id),
            _ => {}
        }
    }

    /// Handles a request that `gateway` has authorized. Only a read is forwarded again, to the leader.
    pub(super) fn handle_forward(&mut self, now: Now, gateway: NodeId, forward: Forward) {
        let Forward { connection, request_id, batch, is_deferred, timeout_ms, request } = forward;
        let deadline = now.monotonic + Duration::from_millis(timeout_ms.into());
        hops::trace_commit(hops::FORWARDED, &request);
        let caller = Caller { gateway: Some(gateway), connection, request_id };
        if is_deferred {
            self.deferral.deferred_callers.insert(caller);
        }
        let result = match &request {
            DataRequest::Commit { parts, .. } if parts.len() > 1 => {
                Err(Error::invalid("a forwarded commit has several parts"))
            }
            request => validate_request(request),
        };
        let mut result = result.map_err(Rejection::Failed);
        if has_large_reply(&request) {
            result = result.and_then(|()| self.check_backlog(gateway));
        }
        if let Err(rejection) =
            result.and_then(|()| self.admit_request(now, (caller, deadline), batch, request))
        {
            self.outbox.reject(caller, rejection);
        }
    }

    fn admit_request(
        &mut self,
        now: Now,
        (caller, deadline): (Caller, Monotonic),
        batch: Option<Batch>,
        request: DataRequest,
    ) -> Result<(), Rejection> {
        if let DataRequest::Read(read) = &request
            && read.needs_floor()
        {
            self.prepare_latest_read(read.partition);
        }
        let needs_leader = !matches!(&request, DataRequest::Read(it) if it.max_staleness.is_some());
        if let Some(partition) = get_partition(&request).filter(|_| needs_leader) {
            if let Err(rejection) = self.get_leader(partition) {
                // This node may be the preferred leader, or the previous one.
                self.probe_partition(now.monotonic, partition);
                return Err(rejection);
            }
            let capacity = match &request {
                DataRequest::Commit { attempt, parts } => self
                    .check_disk_space(partition, !parts[0].writes.is_empty(), &request)
                    .and_then(|()| self.check_capacity(partition, attempt, None)),
                DataRequest::Mutate { attempt, mutation, .. } => self
                    .check_disk_space(partition, mutation.adds_rows(), &request)
                    .and_then(|()| self.check_capacity(partition, attempt, Some(mutation))),
                _ => Ok(()),
            };
            capacity.map_err(Rejection::Failed)?;
        }
        let admission = self.admission.admit_request(
            now.monotonic,
            self.link.catalog(),
            (caller, deadline),
            &request,
        );
        admission.map_err(Rejection::Failed)?;
        if !needs_floor(&request) {
            return self.dispatch_request(now, caller, request, Timestamp::MIN);
        }
        let (origin, waiter) =
            (caller.gateway.unwrap_or(self.node), Waiter::Request(caller, request));
        self.floor_queue.push(now.monotonic, self.link.timeline_mut(), (origin, batch), waiter);
        Ok(())
    }

    /// Handles the share of a transaction whose partition this node leads.
    pub(super) fn admit_prepare(
        &mut self,
        now: Now,
        from: NodeId,
        batch: Option<Batch>,
        transaction: Box<Transaction>,
    ) {
        let (partition, id) = (transaction.part.partition, transaction.id());
        hops::trace_attempt(hops::FORWARDED, id.lease, id.sequence);
        let capacity = validate_share(&transaction)
            .and_then(|()| self.check_replicas(partition, !transaction.part.writes.is_empty()))
            .and_then(|()| self.check_capacity(partition, &transaction.attempt, None))
            .and_then(|()| {
                self.admission.admit_part(now.monotonic, self.link.catalog(), from, &transaction)
            });
        if let Err(error) = capacity {
            // The others may have voted yes, and only a logged no lets them abort.
            let (expiry, error) = (transaction.attempt.lease_token.expiry, Box::new(error));
            self.submit_vote(from, partition, id, Command::RefuseVote { id, expiry, error });
        } else if transaction.needs_floor() {
            let waiter = Waiter::Prepare(from, transaction);
            self.floor_queue.push(now.monotonic, self.link.timeline_mut(), (from, batch), waiter);
        } else {
            self.submit_vote(from, partition, id, Command::Transaction(*transaction));
        }
    }

    fn submit_vote(
        &mut self,
        from: NodeId,
        partition: GroupId,
        id: TransactionId,
        command: Command,
    ) {
        match self.get_leader(partition) {
            Ok(leader) => leader.proposals.submit_command(command, Responder::Vote(from, id)),
            Err(_) => {
                self.outbox.send(Outgoing::respond(from, partition, PartitionResponse::NotLeader))
            }
        }
    }

    /// Starts a request that is witnessed.
    pub(super) fn dispatch_waiter(&mut self, now: Now, waiter: Waiter, floor: Timestamp) {
        match waiter {
            Waiter::Request(caller, _) if self.admission.is_overdue(now.monotonic, caller) => {
                self.outbox.reject(caller, Rejection::create_expired())
            }
            Waiter::Request(caller, request) => {
                hops::trace_commit(hops::WITNESSED, &request);
                if let Err(rejection) = self.dispatch_request(now, caller, request, floor) {
                    self.outbox.reject(caller, rejection);
                }
            }
            Waiter::Prepare(from, transaction) => {
                let (partition, id) = (transaction.part.partition, transaction.id());
                hops::trace_attempt(hops::WITNESSED, id.lease, id.sequence);
                self.submit_vote(from, partition, id, Command::Transaction(*transaction));
            }
        }
    }

    fn dispatch_request(
        &mut self,
        now: Now,
        caller: Caller,
        request: DataRequest,
        floor: Timestamp,
    ) -> Result<(), Rejection> {
        match request {
            DataRequest::GetTimestamp => {
                let reply = Outgoing::Reply(caller, Ok(DataResponse::Timestamp(floor)));
                self.outbox.send_when_published(now.monotonic, floor, reply);
            }
            DataRequest::ResolveNames(names) => {
                let catalog = self.link.catalog();
                // A recovering catalog may list collections that their partitions have dropped.
                let is_usable = catalog.recovery_version().is_none();
                let find_entry =
                    |name: &String| catalog.find_collection(name).filter(|_| is_usable).cloned();
                let entries = names.iter().map(find_entry).collect();
                let response =
                    DataResponse::Entries { catalog_version: catalog.version(), entries };
                self.outbox.send(Outgoing::Reply(caller, Ok(response)));
            }
            DataRequest::Commit { attempt, mut parts } => {
                let digest = TransactionId::from_commit(&attempt, &parts).digest;
                let part = parts.swap_remove(0);
                let (leader, is_conditional) =
                    (self.get_leader(part.partition)?, !part.preconditions.is_empty());
                let transaction = Transaction {
                    attempt,
                    part,
                    participants: Vec::new(),
                    is_conditional,
                    conflict: None,
                    digest,
                };
                leader
                    .proposals
                    .submit_command(Command::Transaction(transaction), Responder::Outcome(caller));
            }
            DataRequest::Mutate { partition, attempt, mutation } => {
                self.submit_mutation(now.monotonic, (caller, partition), (attempt, mutation))?
            }
            DataRequest::MutateEach { partition, mutations } => {
                self.submit_mutations(now.monotonic, (caller, partition), mutations)?
            }
            DataRequest::DowngradeEach { attempt, mutations } => {
                self.split_by_partition(now.monotonic, caller, attempt, mutations)
            }
            DataRequest::Read(read) => self.add_read(now, caller, read, floor),
            DataRequest::AwaitReader { partition, source, above, max_wait } => {
                self.get_leader(partition)?;
                let replica = self.partitions.get_mut(&partition).expect("a leader has a replica");
                replica.reads.add_writer(now.monotonic, caller, source, above, max_wait);
            }
            DataRequest::Describe {
                partition,
                collections,
                catalog_version,
                waits_for_drops,
                metadata_at,
                changes_after,
            } => {
                let query = DescriptionQuery {
                    caller,
                    collections,
                    waits_for_drops,
                    metadata_at,
                    changes_after,
                };
                self.get_leader(partition)?.catalog_sync.describe_at(catalog_version, query);
            }
            DataRequest::ListHolds { partition, collections, after } => {
                let responder = Responder::Holds(caller, collections, after);
                self.get_leader(partition)?.proposals.submit_command(Command::Barrier, responder);
            }
            DataRequest::Reserve {
                partition,
                lease_token,
                reservation,
                ranges,
                action,
                timeout,
            } => {
                let id = LockId { number: reservation, lease: lease_token.lease };
                let ranges = ranges.into_iter().collect();
                let request = LockRequest { id, caller, action, ranges, timeout };
                self.get_leader(partition)?.proposals.handle_lock_request(now.monotonic, request);
            }
        }
        Ok(())
    }

    fn start_coordinator(
        &mut self,
        now: Now,
        caller: Caller,
        request: DataRequest,
    ) -> Result<(), Rejection> {
        let DataRequest::Commit { parts, .. } = &request else {
            unreachable!("only a commit has parts")
        };
        let is_conditional = parts.iter().any(|part| !part.preconditions.is_empty());
        let participants: Vec<_> = parts.iter().map(|part| part.partition).collect();
        for partition in participants.iter().copied() {
            // A vote would hold back tables of healthy partitions until this one answered.
            if self.find_leader_node(partition).is_none()
                || self.router.is_unavailable(now.monotonic, partition)
            {
                self.probe_partition(now.monotonic, partition);
                return Err(Rejection::NotReady {
                    reason: format!("partition {partition} has no known leader"),
                });
            }
        }
        let admission = self.admission.admit_request(
            now.monotonic,
            self.link.catalog(),
            (caller, Monotonic::MAX),
            &request,
        );
        admission.map_err(Rejection::Failed)?;
        let DataRequest::Commit { attempt, parts } = request else { unreachable!() };
        let digest = TransactionId::from_commit(&attempt, &parts).digest;
        let create_share = |part| Transaction {
            attempt,
            part,
            participants: participants.clone(),
            is_conditional,
            conflict: None,
            digest,
        };
        let shares = parts.into_iter().map(create_share).collect();
        self.coordinator.start_commit(now.monotonic, caller, shares, &mut self.coordinator_actions);
        Ok(())
    }
}
