//! The writers that the guards of undecided transactions keep back. They affect liveness only.
//!
//! Guards do not exclude each other, so a steady load of them would never leave a gap. While a writer
//! waits, the leader therefore votes no on new guards of what it writes, and their clients try again.
//!
//! A writer with guards on other partitions refuses only younger transactions. All leaders agree on
//! that order, so no two transactions refuse each other.

use jovial_proto::data::{Mutation, TransactionPart};
use jovial_proto::lock::MIN_LOCK_TIMEOUT;
use jovial_proto::{Refusal, Rejection};
use jovial_types::{CollectionId, LeaseId, Timestamp};

use super::locks::LockId;
use crate::Monotonic;
use crate::partition::{Applied, Command, Decision, RangeSet, Transaction, TransactionId, Vote};

#[derive(Debug)]
enum Write {
    Rows(TransactionPart),
    Metadata(CollectionId),
}

/// The lower one goes first. It is the same for all parts and attempts of a transaction. Those with
/// a reservation precede the others and are in the order of their locks, since a lock refuses writes too.
type Priority = (u64, Timestamp, LeaseId, u64);

fn get_priority(transaction: &Transaction) -> Priority {
    let part = &transaction.part;
    (
        part.reservation.unwrap_or(u64::MAX),
        part.started_at,
        transaction.id().lease,
        transaction.digest,
    )
}

#[derive(Debug)]
struct BlockedWriter {
    /// Its latest attempt.
    id: TransactionId,
    write: Write,
    /// `None` for a writer that waits at the leader, and so precedes every guard.
    priority: Option<Priority>,
    /// `MAX` while the leader has the command. Otherwise it was aborted, and its client may not return.
    expires_at: Monotonic,
}

impl BlockedWriter {
    fn get_reservation_id(&self) -> Option<LockId> {
        let Write::Rows(part) = &self.write else { return None };
        part.reservation.map(|number| LockId { number, lease: self.id.lease })
    }

    /// Returns whether `transaction` is this writer. A retry has another sequence number.
    fn matches(&self, transaction: &Transaction) -> bool {
        (self.id.lease, self.id.digest) == (transaction.id().lease, transaction.digest)
            && matches!(&self.write, Write::Rows(part) if *part == transaction.part)
    }
}

#[derive(Debug, Default)]
pub struct BlockedWriters(Vec<BlockedWriter>);

impl BlockedWriters {
    /// Adds or removes a writer, according to the result of its command.
    pub fn record_result(&mut self, now: Monotonic, command: &Command, applied: &Applied) {
        match command {
            Command::Transaction(transaction) => self.record_transaction(now, transaction, applied),
            Command::Mutate(attempt, Mutation::SetMetadata { collection, .. }) => {
                let id = attempt.into();
                self.0.retain(|writer| writer.id != id);
                if *applied == Applied::Blocked {
                    let write = Write::Metadata(*collection);
                    self.0.push(BlockedWriter {
                        id,
                        write,
                        priority: None,
                        expires_at: Monotonic::MAX,
                    });
                }
            }
            Command::Decide { id, decision: Decision::Commit(_) } => {
                self.0.retain(|writer| writer.id != *id)
            }
            _ => {}
        }
    }

    fn record_transaction(&mut self, now: Monotonic, transaction: &Transaction, applied: &Applied) {
        self.0.retain(|writer| now < writer.expires_at);
        let index = self.0.iter().position(|writer| writer.matches(transaction));
        let expires_at = match applied {
            Applied::Blocked => Monotonic::MAX,
            Applied::Vote(Vote::No(Rejection::Refused(Refusal::Aborted)))
                if transaction.is_conditional =>
            {
                now + MIN_LOCK_TIMEOUT
            }
            // Another participant may still abort it.
            Applied::Vote(Vote::Yes { .. }) if index.is_some() => now + MIN_LOCK_TIMEOUT,
            _ => return drop(index.map(|index| self.0.remove(index))),
        };
        let write = Write::Rows(transaction.part.clone());
        let has_remote_guards = transaction.is_conditional && !transaction.participants.is_empty();
        let priority = has_remote_guards.then(|| get_priority(transaction));
        let writer = BlockedWriter { id: transaction.id(), write, priority, expires_at };
        match index {
            Some(index) => self.0[index] = writer,
            None => self.0.push(writer),
        }
    }

    /// Removes the writer with the reservation `id`, which will not be sent again.
    pub fn remove_reserved(&mut self, id: LockId) {
        self.0.retain(|writer| writer.get_reservation_id() != Some(id));
    }

    /// Returns whether a yes on `transaction` would guard what an earlier writer waits for. If it
    /// has a lock, only writers with a reservation count.
    pub fn is_obstructed_by(
        &self,
        now: Monotonic,
        transaction: &Transaction,
        has_lock: bool,
    ) -> bool {
        if self.0.is_empty() || transaction.participants.is_empty() {
            return false;
        }
        let (ranges, versions) =
            (RangeSet::from_preconditions(&transaction.part), &transaction.part.metadata_versions);
        let priority = Some(get_priority(transaction));
        let writers = self.0.iter().filter(|it| now < it.expires_at && it.priority < priority);
        let writers = writers.filter(|it| !has_lock || it.get_reservation_id().is_some());
        writers.filter(|writer| !writer.matches(transaction)).any(|writer| match &writer.write {
            Write::Rows(part) => ranges.find_written_table(part).is_some(),
            Write::Metadata(collection) => versions.iter().any(|(id, _)| id == collection),
        })
    }
}

#[cfg(test)]
mod tests {
    use jovial_proto::LeaseToken;
    use jovial_proto::data::{Attempt, Outcome, Precondition};
    use jovial_types::{GroupId, KeyRange, Row, Rows};

    use super::*;

    const TABLE: CollectionId = CollectionId(1);
    const START: Monotonic = Monotonic::ZERO;

    /// A transaction with a lower `written_key` is older.
    fn build_share(sequence: u64, read_key: &'static str, written_key: &str) -> Transaction {
        let lease_token =
            LeaseToken { lease: LeaseId(1), expiry: Timestamp::MAX, signature: [0; 16] };
        let rows = Rows::from_iter([Row { key: written_key.as_bytes(), value: b"", diff: 1 }]);
        let read = Precondition {
            collection: TABLE,
            range: KeyRange::single(read_key),
            read_timestamp: Timestamp::MIN,
        };
        Transaction {
            attempt: Attempt { lease_token, sequence, watermark: 0 },
            part: TransactionPart {
                writes: vec![(TABLE, rows)],
                preconditions: vec![read],
                metadata_versions: vec![(TABLE, 0)],
                started_at: Timestamp(written_key.as_bytes()[0].into()),
                ..TransactionPart::default()
            },
            participants: vec![GroupId(2), GroupId(3)],
            is_conditional: true,
            conflict: None,
            digest: 0,
        }
    }

    #[test]
    fn refuse_guards_of_aborted_writer_until_its_retry_commits_or_is_overdue() {
        let (mut writers, aborted) = (
            BlockedWriters::default(),
            Applied::Vote(Vote::No(Rejection::Refused(Refusal::Aborted))),
        );
        writers.record_result(START, &Command::Transaction(build_share(1, "a", "a")), &aborted);
        let (guard, retry) = (build_share(2, "a", "z"), build_share(3, "a", "a"));
        assert!(writers.is_obstructed_by(START, &guard, false));
        assert!(!writers.is_obstructed_by(START + MIN_LOCK_TIMEOUT, &guard, false));
        assert!(!writers.is_obstructed_by(START, &build_share(4, "b", "z"), false));
        assert!(!writers.is_obstructed_by(START, &retry, false));

        let decide = Command::Decide { id: retry.id(), decision: Decision::Commit(Timestamp(1)) };
        writers.record_result(
            START,
            &Command::Transaction(retry),
            &Applied::Vote(Vote::Yes { proposal: Timestamp(1) }),
        );
        assert!(writers.is_obstructed_by(START, &guard, false));
        writers.record_result(START, &decide, &Applied::Done);
        assert!(!writers.is_obstructed_by(START, &guard, false));
    }

    #[test]
    fn prefer_older_transaction_in_any_order_of_arrival() {
        let aborted = Applied::Vote(Vote::No(Rejection::Refused(Refusal::Aborted)));
        let (older, younger) = (build_share(2, "b", "a"), build_share(1, "a", "b"));
        for arrivals in [[&older, &younger], [&younger, &older]] {
            let mut writers = BlockedWriters::default();
            for share in arrivals {
                writers.record_result(START, &Command::Transaction(share.clone()), &aborted);
            }
            assert!(!writers.is_obstructed_by(START, &older, false));
            assert!(writers.is_obstructed_by(START, &younger, false));
        }
    }

    #[test]
    fn prefer_reserved_writer_to_older_guard_until_it_is_released() {
        let aborted = Applied::Vote(Vote::No(Rejection::Refused(Refusal::Aborted)));
        let (older, mut reserved) = (build_share(2, "b", "a"), build_share(1, "a", "b"));
        reserved.part.reservation = Some(7);
        let mut writers = BlockedWriters::default();
        writers.record_result(START, &Command::Transaction(reserved), &aborted);
        assert!(writers.is_obstructed_by(START, &older, false));
        writers.remove_reserved(LockId { number: 7, lease: LeaseId(1) });
        assert!(!writers.is_obstructed_by(START, &older, false));
    }

    #[test]
    fn refuse_guards_of_metadata_for_as_long_as_its_writer_waits() {
        let (mut writers, guard) = (BlockedWriters::default(), build_share(1, "a", "z"));
        let mutation = Mutation::SetMetadata {
            collection: TABLE,
            expected_version: 0,
            metadata: "new".into(),
            name_version: 0,
        };
        let command = Command::Mutate(Attempt { sequence: 2, ..guard.attempt }, mutation);
        writers.record_result(START, &command, &Applied::Blocked);
        assert!(writers.is_obstructed_by(START + 100 * MIN_LOCK_TIMEOUT, &guard, false));
        writers.record_result(START, &command, &Applied::Outcome(Ok(Outcome::MetadataVersion(1))));
        assert!(!writers.is_obstructed_by(START, &guard, false));
    }
}
