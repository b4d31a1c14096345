//! The log entries of a partition, and what applying them produces.

use std::ops::RangeInclusive;

use bytes::Bytes;
use jovial_proto::admin::LossUpdate;
use jovial_proto::data::{Attempt, Mutation, Outcome, TransactionPart};
use jovial_proto::{CollectionTimes, Refusal, Rejection};
use jovial_types::{CollectionId, Error, GroupId, LeaseId, Rows, Timestamp};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use super::compaction::SinceBatch;
use super::{ImportPage, Placement, Rules};
use crate::storage::StorageCommand;

/// A batch of commands.
#[derive(Debug, Serialize, Deserialize)]
pub struct Entry {
    /// The lowest stamp that a command may take. It is above a floor whose read began after every
    /// attempt in `commands` arrived.
    pub stamp: Timestamp,
    /// The closed timestamp of the proposer's applied state.
    pub(super) confirmed: Timestamp,
    pub commands: Vec<Command>,
    #[serde(skip)]
    pub(super) rules: Rules,
}

impl Entry {
    pub fn new(stamp: Timestamp, confirmed: Timestamp, commands: Vec<Command>) -> Self {
        Self { stamp, confirmed, commands, rules: Rules::default() }
    }
}

impl Command {
    /// Returns whether it carries rows for the storage engine.
    pub(super) fn adds_rows(&self) -> bool {
        match self {
            Self::Transaction(transaction) => !transaction.part.writes.is_empty(),
            Self::Mutate(_, Mutation::Append(append)) => !append.updates.is_empty(),
            Self::Mutate(_, Mutation::Stage { .. }) | Self::Import(_) => true,
            _ => false,
        }
    }
}

/// A step of a transaction with several participants, for checkers of the log.
pub enum TransactionStep {
    /// Each table is listed with the distance of a write to it below the commit's timestamp.
    Prepare {
        participants: Vec<GroupId>,
        tables: Vec<(CollectionId, u64)>,
    },
    Commit(Timestamp),
}

pub fn list_transaction_steps(encoded_entry: &Bytes) -> Vec<(TransactionId, TransactionStep)> {
    let find_step = |command| match command {
        Command::Transaction(it) if !it.participants.is_empty() => {
            let offsets = it.part.batch.iter().flat_map(|batch| &batch.write_offsets);
            let distances = offsets.map(|offset| (it.part.count_timestamps() - 1 - offset).into());
            let tables = super::undecided::iter_written(&it.part);
            let tables = tables.zip(distances.chain(std::iter::repeat(0))).collect();
            Some((it.id(), TransactionStep::Prepare { participants: it.participants, tables }))
        }
        Command::Decide { id, decision: Decision::Commit(timestamp) } => {
            Some((id, TransactionStep::Commit(timestamp)))
        }
        _ => None,
    };
    Entry::decode(encoded_entry).commands.into_iter().filter_map(find_step).collect()
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Command {
    /// Commits a transaction with one participant, or votes on one with several.
    Transaction(Transaction),
    Mutate(Attempt, Mutation),
    /// Votes no unless there is a vote. `expiry` is that of a lease token that the attempt used.
    ForceVote {
        id: TransactionId,
        expiry: Timestamp,
    },
    Decide {
        id: TransactionId,
        decision: Decision,
    },
    /// Every participant has logged the commit, so none will ask about it again.
    Settle(TransactionId),
    /// Drops what `leases` own. `expiry` is at or above the final expiry of each.
    ReleaseLeases {
        leases: Vec<LeaseId>,
        expiry: Timestamp,
    },
    /// Logged before release 0.6.0. It advances every since.
    AdvanceSinces,
    /// `None` means that the catalog no longer assigns the collection to this partition. The entry
    /// is stamped above a floor whose read began after the catalog reached `version`.
    ApplyCatalog {
        version: u64,
        placements: Vec<(CollectionId, Option<Placement>)>,
    },
    Freeze {
        collection: CollectionId,
        move_id: u32,
    },
    Import(Box<ImportPage>),
    /// Does nothing. Its commit proves that the proposer led the partition after the request.
    Barrier,
    /// The attempt of a downgrade whose timestamps stay with the leader. Its result is `Done` when
    /// the leader must apply them, and otherwise the attempt's outcome.
    AdmitDowngrade(Attempt),
    /// Like `AdvanceSinces`, with the leader's finding of the lowest hold on each held collection.
    AdvanceSincesBelow(CollectionTimes),
    /// The first command of a leader. Its entry is stamped above a floor that the leader has read.
    BeginTerm {
        term: u64,
    },
    /// The catalog was recovered at `version`. No earlier version is applied from here on.
    FenceCatalog {
        version: u64,
    },
    /// Asks the catalog to abandon a move.
    FailMove {
        collection: CollectionId,
        move_id: u32,
        reason: String,
    },
    /// Like `ForceVote`, with the error that the client gets for the no.
    RefuseVote {
        id: TransactionId,
        expiry: Timestamp,
        error: Box<Error>,
    },
    /// Like `BeginTerm`, but after a forced recovery it also suspends the partition.
    BeginCheckedTerm {
        term: u64,
    },
    /// A step of the check that follows a forced recovery.
    UpdateLosses(LossUpdate),
    /// Applies each member as a `Mutate`, or as an `AdmitDowngrade` if it has no mutation. All are deferrable.
    MutateEach(Vec<(Attempt, Option<Mutation>)>),
    AdvanceListedSinces(SinceBatch),
    /// Precedes the `ApplyCatalog` of the version that it is from.
    SetScopedSinces(super::ScopedSinces),
    /// The catalog has the write meter's seal at `billed_at`. From cluster version 7.
    SealWrites {
        billed_at: Timestamp,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TransactionId {
    pub lease: LeaseId,
    pub sequence: u64,
    /// A hash of all parts of a transaction, or 0 for a mutation. If a client uses one sequence number
    /// twice, no vote or outcome of one transaction then counts for the other.
    pub digest: u64,
}

impl TransactionId {
    pub fn from_commit(attempt: &Attempt, parts: &[TransactionPart]) -> Self {
        // A gateway may mask one send of an attempt and not another, and both need the same digest.
        let is_mask = |(id, _): &(CollectionId, u64)| *id == CollectionId::UNASSIGNED;
        if parts.iter().flat_map(|part| &part.metadata_versions).any(is_mask) {
            let mut parts = parts.to_vec();
            parts.iter_mut().for_each(|part| part.metadata_versions.retain(|it| !is_mask(it)));
            return Self::from_commit(attempt, &parts);
        }
        // Nodes of two releases need the same digest too. So mask any field that a conversion may discard.
        let mut hasher = Xxh3Default::new();
        jovial_types::schema::visit_nonzero_bytes(parts, |bytes| hasher.update(bytes));
        Self { digest: hasher.digest(), ..attempt.into() }
    }

    /// Returns an id for a `MutateEach` of exactly these `members`, or `None` if there are none.
    pub fn from_members<'a>(members: impl Iterator<Item = &'a Attempt>) -> Option<Self> {
        let (mut hasher, mut last) = (Xxh3Default::new(), None);
        for id in members.map(Self::from) {
            hasher.update(&id.lease.0.to_le_bytes());
            hasher.update(&id.sequence.to_le_bytes());
            last = Some(id);
        }
        last.map(|id| Self { digest: hasher.digest(), ..id })
    }

    /// Returns the ids that have this one's lease and sequence number.
    pub(super) fn get_sequence_range(self) -> RangeInclusive<Self> {
        Self { digest: 0, ..self }..=Self { digest: u64::MAX, ..self }
    }
}

impl From<&Attempt> for TransactionId {
    fn from(attempt: &Attempt) -> Self {
        Self { lease: attempt.lease_token.lease, sequence: attempt.sequence, digest: 0 }
    }
}

/// One participant's share of a transaction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transaction {
    pub attempt: Attempt,
    pub part: TransactionPart,
    /// Every participant, or none if this partition is the only one.
    pub participants: Vec<GroupId>,
    /// Whether any part has a precondition. With several participants, it then never waits for a guard.
    pub is_conditional: bool,
    /// The leader's finding that a precondition fails. Only the leader keeps the recent writes;
    /// it can check for all replicas because it knows every entry that precedes this one.
    pub conflict: Option<Box<Refusal>>,
    /// That of its [`TransactionId`].
    pub digest: u64,
}

impl Transaction {
    pub fn id(&self) -> TransactionId {
        TransactionId { digest: self.digest, ..(&self.attempt).into() }
    }

    /// Reduces a resend to a query of its attempt's result. Its `conflict` aborts an attempt that has
    /// no result, so it never commits or votes yes without the writes.
    pub fn strip_writes(&mut self) {
        (self.part.writes, self.part.staged_writes) = Default::default();
        (self.is_conditional, self.conflict) = (true, Some(Box::new(Refusal::Aborted)));
    }

    /// Returns whether this share's stamp must be above a floor. The commit is at the highest
    /// proposal, so one participant suffices. The digest covers `floor_partition`, so that is the same in every
    /// copy of the attempt. A precondition needs one too, since the stamp must be above its read timestamp.
    pub fn needs_floor(&self) -> bool {
        let lowest = self.participants.iter().min().copied();
        self.part.floor_partition.or(lowest).is_none_or(|it| it == self.part.partition)
            || !self.part.preconditions.is_empty()
    }
}

/// A participant's durable position on a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Vote {
    /// The transaction commits at the highest proposal if every participant votes yes.
    Yes {
        proposal: Timestamp,
    },
    Committed(Timestamp),
    /// The participant will never vote yes. The rejection is `Refused` or `Forgotten`.
    No(Rejection),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decision {
    Commit(Timestamp),
    Abort,
}

/// The result of one command.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Applied {
    Outcome(Result<Outcome, Rejection>),
    Vote(Vote),
    /// The command must wait for an undecided transaction. Nothing was recorded.
    Blocked,
    Done,
    /// For the members of a `MutateEach`.
    Each(Vec<Applied>),
}

/// A change that the storage engine or the leader must know of.
#[derive(Debug)]
pub enum Effect {
    Storage(StorageCommand),
    /// `rows` is `None` for staged rows, which count as touching every key.
    TableWritten {
        collection: CollectionId,
        timestamp: Timestamp,
        rows: Option<Rows>,
    },
    /// The source's upper changed.
    Appended(CollectionId),
    /// The partition started or stopped serving the collection, or dropped it.
    PlacementChanged(CollectionId),
    /// The collection is gone: it was dropped, or a forced recovery lost its import.
    Removed(CollectionId),
    /// The collection has moved in, with writes that this log does not have.
    Arrived(CollectionId),
    /// The catalog should get a report at once.
    ReportChanged,
    SincesAdvanced,
    Decided,
}
