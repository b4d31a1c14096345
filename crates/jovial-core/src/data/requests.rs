//! Routes clients' requests to the leaders of this node.

use std::time::Duration;

use jovial_proto::Rejection;
use jovial_proto::data::{Attempt, DataRequest, DataResponse, Mutation, TransactionPart};
use jovial_proto::read::ReadTime;
use jovial_types::{Error, GroupId};

use super::floor_queue::QueuedRequest;
use super::leader::{Leader, Responder, StateLimits};
use super::outbox::Outgoing;
use super::{DataPlane, PartitionReplica};
use crate::partition::{Command, Partition, Transaction};
use crate::transaction::Reservation;
use crate::{Caller, Now};

const BACKLOG_RETRY_AFTER: Duration = Duration::from_millis(50);

/// Returns the partition whose leader must receive `request`.
fn get_partition(request: &DataRequest) -> Option<GroupId> {
    match request {
        DataRequest::GetTimestamp | DataRequest::ResolveNames(_) => None,
        DataRequest::Commit { parts, .. } => Some(parts[0].partition),
        DataRequest::Read(read) => Some(read.partition),
        DataRequest::Mutate { partition, .. }
        | DataRequest::Describe { partition, .. }
        | DataRequest::ListHolds { partition, .. }
        | DataRequest::AwaitReader { partition, .. }
        | DataRequest::Reserve { partition, .. } => Some(*partition),
    }
}

fn needs_floor(request: &DataRequest) -> bool {
    match request {
        DataRequest::Commit { .. } | DataRequest::Mutate { .. } | DataRequest::GetTimestamp => true,
        DataRequest::Read(read) => read.time == ReadTime::Latest,
        DataRequest::Describe { .. }
        | DataRequest::ListHolds { .. }
        | DataRequest::Reserve { .. }
        | DataRequest::AwaitReader { .. }
        | DataRequest::ResolveNames(_) => false,
    }
}

fn adds_rows(request: &DataRequest) -> bool {
    match request {
        DataRequest::Commit { .. }
        | DataRequest::Mutate { mutation: Mutation::Stage { .. }, .. } => true,
        DataRequest::Mutate { mutation: mutation @ Mutation::Append(_), .. } => {
            !mutation.is_deferrable()
        }
        _ => false,
    }
}

impl DataPlane {
    fn get_leader(&mut self, partition: GroupId) -> Result<&mut Leader, Rejection> {
        Ok(self.get_led_partition(partition)?.1)
    }

    fn get_led_partition(
        &mut self,
        partition: GroupId,
    ) -> Result<(&Partition, &mut Leader), Rejection> {
        let replica = self.partitions.get_mut(&partition);
        replica.and_then(|replica| Some((&replica.state, replica.leader.as_mut()?))).ok_or_else(
            || {
                let leader =
                    self.replicas.get_leader(partition).filter(|leader| *leader != self.node);
                Rejection::NotLeader { group: partition, leader }
            },
        )
    }

    fn check_state_limits(&mut self, id: GroupId, request: &DataRequest) -> Result<(), Error> {
        let Some(PartitionReplica { state, leader: Some(leader), .. }) =
            self.partitions.get_mut(&id)
        else {
            return Ok(());
        };
        match request {
            DataRequest::Commit { attempt, .. } => StateLimits::check_attempt(state, attempt),
            DataRequest::Mutate { attempt, mutation, .. } => {
                leader.state_limits.admit_mutation(state, self.link.catalog(), attempt, mutation)
            }
            _ => Ok(()),
        }
    }

    pub(super) fn admit_request(
        &mut self,
        now: Now,
        caller: Caller,
        request: DataRequest,
    ) -> Result<(), Rejection> {
        if let Some(partition) = get_partition(&request) {
            self.get_leader(partition)?;
            self.check_state_limits(partition, &request).map_err(Rejection::Failed)?;
            if adds_rows(&request) && self.replicas.is_backlogged(partition) {
                let message =
                    format!("the log of partition {partition} is growing faster than it is stored");
                return Err(Rejection::Failed(Error::overloaded(message, BACKLOG_RETRY_AFTER)));
            }
        }
        if !needs_floor(&request) {
            return self.dispatch_request(now, caller, request);
        }
        let ticket = self.link.timeline_mut().request_floor();
        self.floor_queue.push(QueuedRequest { caller, request, ticket, arrived_at: now.monotonic });
        Ok(())
    }

    /// Starts a request whose floor read, if it needs one, has completed.
    pub(super) fn dispatch_request(
        &mut self,
        now: Now,
        caller: Caller,
        request: DataRequest,
    ) -> Result<(), Rejection> {
        let floor = self.link.timeline().floor();
        match request {
            DataRequest::GetTimestamp => {
                let reply = Outgoing::Reply(caller, Ok(DataResponse::Timestamp(floor)));
                self.outbox.send_when_published(now.monotonic, floor, reply);
            }
            DataRequest::ResolveNames(names) => {
                let entries =
                    names.iter().map(|name| self.link.catalog().find_collection(name).cloned());
                self.outbox
                    .send(Outgoing::Reply(caller, Ok(DataResponse::Entries(entries.collect()))));
            }
            DataRequest::Commit { attempt, parts } => {
                self.start_commit(now, caller, attempt, parts)?
            }
            DataRequest::Mutate {
                partition,
                attempt,
                mutation: Mutation::DowngradeHoldsUnlogged { hold, sinces },
            } => {
                let responder =
                    Responder::Downgrade(caller, (attempt.lease_token.lease, hold), sinces);
                self.get_leader(partition)?
                    .proposals
                    .submit_command(Command::AdmitDowngrade(attempt), responder);
            }
            DataRequest::Mutate { partition, attempt, mutation } => {
                let command = Command::Mutate(attempt, mutation);
                self.get_leader(partition)?
                    .proposals
                    .submit_command(command, Responder::Outcome(caller));
            }
            DataRequest::Read(read) => {
                let leader = self.get_leader(read.partition)?;
                leader.count_operation(read.query.targets[0].collection);
                leader.reads.add_read(now.monotonic, caller, read, floor);
            }
            DataRequest::AwaitReader { partition, source, above, max_wait } => {
                let reads = &mut self.get_leader(partition)?.reads;
                reads.add_writer(now.monotonic, caller, source, above, max_wait);
            }
            DataRequest::Describe { partition, collections, catalog_version, metadata_at } => {
                let (state, leader) = self.get_led_partition(partition)?;
                leader.catalog_sync.describe_at(
                    state,
                    catalog_version,
                    caller,
                    collections,
                    metadata_at,
                )?;
            }
            DataRequest::ListHolds { partition, collections, after } => {
                let responder = Responder::Holds(caller, collections, after);
                self.get_leader(partition)?.proposals.submit_command(Command::Barrier, responder);
            }
            DataRequest::Reserve { partition, lease_token, reservation, ranges } => {
                let reservation = Reservation {
                    id: (lease_token.lease, reservation),
                    connection: caller.connection,
                    ranges: ranges.into_iter().collect(),
                };
                self.get_leader(partition)?.proposals.request_turn(reservation, caller);
            }
        }
        Ok(())
    }

    fn start_commit(
        &mut self,
        now: Now,
        caller: Caller,
        attempt: Attempt,
        mut parts: Vec<TransactionPart>,
    ) -> Result<(), Rejection> {
        let is_conditional = parts.iter().any(|part| !part.preconditions.is_empty());
        if parts.len() == 1 {
            let part = parts.swap_remove(0);
            let leader = self.get_leader(part.partition)?;
            let transaction = Transaction {
                attempt,
                part,
                participants: Vec::new(),
                is_conditional,
                conflict: None,
            };
            leader
                .proposals
                .submit_command(Command::Transaction(transaction), Responder::Outcome(caller));
            return Ok(());
        }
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
        let create_share = |part| Transaction {
            attempt,
            part,
            participants: participants.clone(),
            is_conditional,
            conflict: None,
        };
        let (stamp, shares) =
            (self.link.timeline().present(now), parts.into_iter().map(create_share).collect());
        self.coordinator.start_commit(
            now.monotonic,
            caller,
            stamp,
            shares,
            &mut self.coordinator_actions,
        );
        Ok(())
    }
}
