use std::time::Duration;

use jovial_proto::LeaseToken;
use jovial_proto::control::Predecessor;
use jovial_proto::data::{
    Append, Attempt, Mutation, Outcome, Precondition, StagedRows, TransactionPart,
};
use jovial_proto::read::ReadPage;
use jovial_types::{GroupId, KeyRange, Row};

use super::*;
use crate::Monotonic;
use crate::transaction::{Coordinator, RecoveryTimer};

mod change_log;
mod history;
mod losses;
mod moves;
mod streams;
mod trailing;
mod write_meter;

const TABLE: CollectionId = CollectionId(1);
const OTHER_TABLE: CollectionId = CollectionId(2);
const SOURCE: CollectionId = CollectionId(3);
const LEASE: LeaseId = LeaseId(7);
const EXPIRY: Timestamp = Timestamp(1_000);

/// A partition that checks after every entry that a replica restored from a checkpoint agrees.
#[derive(Default)]
struct Fixture {
    partition: Partition,
    effects: Vec<Effect>,
    /// Set while the leader is cut off, so that it applies no entry.
    confirmed: Option<Timestamp>,
}

impl Fixture {
    fn new() -> Self {
        let mut fixture = Self::default();
        fixture.place(TABLE, false, PlacementRole::Owner(None));
        fixture.place(OTHER_TABLE, false, PlacementRole::Owner(None));
        fixture.place(SOURCE, false, PlacementRole::Owner(None));
        fixture
    }

    fn apply(&mut self, stamp: u64, command: Command) -> Applied {
        let entry = Entry::new(
            Timestamp(stamp),
            self.confirmed.unwrap_or(self.partition.closed()),
            vec![command],
        );
        let before = self.partition.encode();
        let mut restored = Partition::decode(&before);
        restored.apply_entry(&Entry::decode(&entry.encode()), &mut Vec::new(), drop);
        let mut result = None;
        self.effects.clear();
        self.partition.apply_entry(&entry, &mut self.effects, |applied| result = Some(applied));
        assert_eq!(restored.encode(), self.partition.encode());
        crate::control::record_golden_step(before, entry.encode(), restored.encode());
        result.unwrap()
    }

    fn place(&mut self, collection: CollectionId, is_dropped: bool, role: PlacementRole) {
        self.apply_placement(
            0,
            collection,
            Placement { is_dropped, role, ..create_placement(collection) },
        );
    }

    fn apply_placement(&mut self, stamp: u64, collection: CollectionId, placement: Placement) {
        let placements = vec![(collection, Some(placement))];
        self.apply(stamp, Command::ApplyCatalog { version: 1, placements });
    }

    /// Assigns `TABLE` to this partition, as the result of the move `move_id`.
    fn finish_move(&mut self, move_id: u32) {
        let (arrival, move_count) = (Some(move_id), move_id + 1);
        self.apply_placement(
            0,
            TABLE,
            Placement { arrival, move_count, ..create_placement(TABLE) },
        );
    }

    fn mutate(&mut self, stamp: u64, mutation: Mutation) -> Applied {
        self.apply(stamp, Command::Mutate(create_attempt(stamp), mutation))
    }

    /// Downgrades the set of `create_hold` as a leader does. Returns whether it was admitted.
    fn downgrade_unlogged(&mut self, stamp: u64, collection: CollectionId, since: u64) -> bool {
        let applied = self.apply(stamp, Command::AdmitDowngrade(create_attempt(stamp)));
        if applied == Applied::Done {
            let sinces = [(collection, Timestamp(since))].into_iter().collect();
            self.partition.downgrade_unlogged((LEASE, 1), &sinces);
        }
        applied == Applied::Done
    }

    /// Returns a round of one batch, which has every collection.
    fn build_since_command(&self, preceding: &[&Command]) -> Command {
        let collections = Vec::from_iter(self.partition.collections().keys().copied());
        self.partition.build_since_command(&collections, true, preceding.iter().copied())
    }

    fn advance_sinces(&mut self, stamp: u64) {
        self.apply(stamp, self.build_since_command(&[]));
    }

    fn decide(&mut self, sequence: u64, decision: Decision) {
        self.apply(0, Command::Decide { id: (&create_attempt(sequence)).into(), decision });
    }

    fn release_lease(&mut self) {
        self.apply(0, Command::ReleaseLeases { leases: vec![LEASE], expiry: EXPIRY });
    }

    fn describe(&self, collection: CollectionId) -> Option<CollectionDescription> {
        self.partition.describe_collections(1, &[collection], Timestamp::MAX, None).remove(0)
    }

    fn get_frontiers(&self, collection: CollectionId) -> (u64, u64) {
        let description = self.describe(collection).unwrap();
        (description.since.0, description.upper.0)
    }

    fn count_writes(&self) -> usize {
        let is_write = |effect: &&Effect| {
            matches!(
                effect,
                Effect::Storage(StorageCommand::Write { .. } | StorageCommand::CommitStage { .. })
            )
        };
        self.effects.iter().filter(is_write).count()
    }
}

fn create_placement(collection: CollectionId) -> Placement {
    Placement {
        name: format!("tenant/{collection}").into(),
        kind: if collection == SOURCE { CollectionKind::Source } else { CollectionKind::Table },
        retention: Duration::from_micros(10),
        is_dropped: false,
        role: PlacementRole::Owner(None),
        move_count: 0,
        arrival: None,
        predecessor: Predecessor::None,
        is_hidden: false,
        savepoint_since: None,
        naming: None,
    }
}

fn create_attempt(sequence: u64) -> Attempt {
    Attempt {
        lease_token: LeaseToken { lease: LEASE, expiry: EXPIRY, signature: [0; 16] },
        sequence,
        watermark: 0,
    }
}

fn create_rows(key: &str) -> Rows {
    [Row { key: key.as_bytes(), value: b"value", diff: 1 }].into_iter().collect()
}

fn create_write(sequence: u64, key: &str) -> Transaction {
    let part =
        TransactionPart { writes: vec![(TABLE, create_rows(key))], ..TransactionPart::default() };
    Transaction {
        attempt: create_attempt(sequence),
        part,
        participants: Vec::new(),
        is_conditional: false,
        conflict: None,
        digest: 0,
    }
}

fn distribute(transaction: Transaction) -> Transaction {
    Transaction { participants: vec![GroupId(2), GroupId(3)], ..transaction }
}

fn require_unchanged(mut transaction: Transaction, key: &'static str) -> Transaction {
    transaction.part.preconditions.push(Precondition {
        collection: TABLE,
        range: KeyRange::single(key),
        read_timestamp: Timestamp(1),
    });
    Transaction { is_conditional: true, ..transaction }
}

fn create_hold(collection: CollectionId, since: u64) -> Mutation {
    Mutation::AcquireHolds {
        hold: 1,
        sinces: [(collection, Timestamp(since))].into_iter().collect(),
        is_exact: true,
        name_versions: Vec::new(),
    }
}

fn committed_at(timestamp: u64) -> Applied {
    Applied::Outcome(Ok(Outcome::Committed(Timestamp(timestamp))))
}

fn refused_with(refusal: Refusal) -> Applied {
    Applied::Outcome(Err(Rejection::Refused(refusal)))
}

#[track_caller]
fn assert_error_kind(applied: Applied, expected: ErrorKind) {
    match applied {
        Applied::Outcome(Err(Rejection::Refused(Refusal::Error(error)))) => {
            assert_eq!(error.kind, expected)
        }
        other => panic!("expected {expected}, got {other:?}"),
    }
}

#[test]
fn stamps_rise_when_an_entry_has_an_older_stamp() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.apply(100, Command::Transaction(create_write(1, "a"))), committed_at(100));
    assert_eq!(fixture.apply(50, Command::Transaction(create_write(2, "a"))), committed_at(101));
}

#[test]
fn duplicate_has_the_first_outcome_even_after_expiry() {
    let mut fixture = Fixture::new();
    fixture.apply(100, Command::Transaction(create_write(1, "a")));
    assert_eq!(fixture.apply(5_000, Command::Transaction(create_write(1, "a"))), committed_at(100));
    assert_eq!(fixture.count_writes(), 0);
}

#[test]
fn answer_stripped_resend_with_first_result_or_abort() {
    let aborted_vote = Applied::Vote(Vote::No(Rejection::Refused(Refusal::Aborted)));
    for (transaction, expected_abort) in [
        (create_write(1, "a"), refused_with(Refusal::Aborted)),
        (distribute(create_write(1, "a")), aborted_vote),
    ] {
        let mut stripped = transaction.clone();
        stripped.strip_writes();
        let apply_pair = |pair: [&Transaction; 2]| {
            let commands = pair.map(|it| Command::Transaction(it.clone())).into();
            let (entry, mut results) =
                (Entry::new(Timestamp(100), Timestamp::MIN, commands), Vec::new());
            Fixture::new().partition.apply_entry(&entry, &mut Vec::new(), |it| results.push(it));
            assert_eq!(results[0], results[1]);
            results.remove(0)
        };
        assert_ne!(apply_pair([&transaction, &stripped]), expected_abort);
        assert_eq!(apply_pair([&stripped, &transaction]), expected_abort);
    }
}

#[test]
fn stamp_at_the_expiry_is_refused() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.apply(999, Command::Transaction(create_write(1, "a"))), committed_at(999));
    assert_eq!(
        fixture.apply(999, Command::Transaction(create_write(2, "a"))),
        refused_with(Refusal::StaleLeaseToken)
    );
}

#[test]
fn forgotten_outcome_is_never_a_refusal() {
    let forgotten = Applied::Outcome(Err(Rejection::Forgotten));
    let mut fixture = Fixture::new();
    fixture.apply(100, Command::Transaction(create_write(1, "a")));
    let mut later = create_write(2, "a");
    later.attempt.watermark = 2;
    fixture.apply(101, Command::Transaction(later.clone()));
    assert_eq!(fixture.apply(102, Command::Transaction(create_write(1, "a"))), forgotten);
    fixture.release_lease();
    // The forced vote creates a new record of the lease, which must not vouch for the old one.
    fixture.apply(0, Command::ForceVote { id: (&create_attempt(9)).into(), expiry: EXPIRY });
    assert_eq!(fixture.apply(0, Command::Transaction(later)), forgotten);
}

#[test]
fn delay_recovery_only_while_it_is_postponed() {
    for (postponed_millis, expected_millis) in [(0, 300), (4000, 4200)] {
        let (mut fixture, mut coordinator) = (Fixture::new(), Coordinator::default());
        let mut timer = RecoveryTimer::new(Monotonic::ZERO, &fixture.partition);
        let transaction = distribute(create_write(1, "a"));
        let (id, command) = (transaction.id(), Command::Transaction(transaction));
        let entry = Entry::new(Timestamp(100), fixture.partition.closed(), vec![command]);
        fixture.partition.apply_entry(&entry, &mut Vec::new(), drop);
        let recovery_millis = (0..10_000).step_by(100).find(|millis| {
            let now = Monotonic::from_millis(*millis);
            if *millis < postponed_millis {
                timer.postpone_recovery(now, id);
            }
            timer.start_overdue(now, &fixture.partition, &mut coordinator, &mut Vec::new());
            !coordinator.is_idle()
        });
        assert_eq!(recovery_millis, Some(expected_millis), "postponed_millis={postponed_millis}");
    }
}

#[test]
fn undecided_transaction_holds_back_only_its_tables() {
    let mut fixture = Fixture::new();
    let vote = fixture.apply(100, Command::Transaction(distribute(create_write(1, "a"))));
    assert_eq!(vote, Applied::Vote(Vote::Yes { proposal: Timestamp(100) }));
    fixture.apply(200, Command::AdvanceSinces);
    assert_eq!(
        (fixture.get_frontiers(TABLE), fixture.get_frontiers(OTHER_TABLE)),
        ((89, 100), (189, 201))
    );
    fixture.decide(1, Decision::Commit(Timestamp(300)));
    assert_eq!((fixture.count_writes(), fixture.get_frontiers(TABLE).1), (1, 301));
}

#[test]
fn forced_vote_refuses_a_late_prepare() {
    let mut fixture = Fixture::new();
    let no = Applied::Vote(Vote::No(Rejection::Refused(Refusal::Aborted)));
    assert_eq!(
        fixture.apply(100, Command::ForceVote { id: (&create_attempt(1)).into(), expiry: EXPIRY }),
        no
    );
    assert_eq!(fixture.apply(101, Command::Transaction(distribute(create_write(1, "a")))), no);
}

#[test]
fn cancel_only_attempt_that_is_known_to_have_no_yes_vote() {
    let mut fixture = Fixture::new();
    let cancel = |sequence| Mutation::CancelAttempt { sequence };
    let cancelled = Applied::Outcome(Ok(Outcome::Cancelled));
    assert_eq!(fixture.mutate(100, cancel(1)), cancelled);
    let late = Transaction { digest: 1, ..create_write(1, "a") };
    assert_eq!(fixture.apply(101, Command::Transaction(late)), refused_with(Refusal::Aborted));
    assert_eq!(fixture.mutate(102, cancel(1)), cancelled);

    fixture.apply(103, Command::Transaction(distribute(create_write(2, "a"))));
    assert_error_kind(fixture.mutate(104, cancel(2)), ErrorKind::Unavailable);
    fixture.decide(2, Decision::Commit(Timestamp(110)));
    assert_eq!(fixture.mutate(111, cancel(2)), committed_at(110));

    let attempt = Attempt { watermark: 3, ..create_attempt(112) };
    let forgotten = fixture.apply(112, Command::Mutate(attempt, cancel(2)));
    assert_error_kind(forgotten, ErrorKind::Unavailable);
    assert_error_kind(fixture.mutate(113, cancel(113)), ErrorKind::Invalid);
    fixture.release_lease();
    assert_ne!(fixture.mutate(EXPIRY.0, cancel(2)), cancelled);
}

#[test]
fn count_no_vote_or_decision_for_another_transaction_of_the_same_sequence() {
    let mut fixture = Fixture::new();
    let other = Transaction { digest: 1, ..distribute(create_write(1, "b")) };
    let id = other.id();
    let assert_refused = |fixture: &mut Fixture| {
        for command in
            [Command::Transaction(other.clone()), Command::ForceVote { id, expiry: EXPIRY }]
        {
            assert!(matches!(fixture.apply(0, command), Applied::Vote(Vote::No(_))));
        }
    };
    fixture.apply(100, Command::Transaction(distribute(create_write(1, "a"))));
    assert_refused(&mut fixture);
    fixture.apply(0, Command::Decide { id, decision: Decision::Abort });
    fixture.decide(1, Decision::Commit(Timestamp(110)));
    assert_eq!(fixture.count_writes(), 1);
    assert_refused(&mut fixture);
}

#[test]
fn unsettled_commit_outlives_its_lease() {
    let mut fixture = Fixture::new();
    fixture.apply(100, Command::Transaction(distribute(create_write(1, "a"))));
    fixture.decide(1, Decision::Commit(Timestamp(110)));
    fixture.release_lease();
    let vote =
        fixture.apply(0, Command::ForceVote { id: (&create_attempt(1)).into(), expiry: EXPIRY });
    assert_eq!(vote, Applied::Vote(Vote::Committed(Timestamp(110))));
}

#[test]
fn guard_blocks_writes_and_aborts_those_that_could_deadlock() {
    let mut fixture = Fixture::new();
    fixture
        .apply(100, Command::Transaction(distribute(require_unchanged(create_write(1, "b"), "a"))));
    assert_eq!(fixture.apply(101, Command::Transaction(create_write(2, "a"))), Applied::Blocked);
    assert_eq!(fixture.apply(102, Command::Transaction(create_write(3, "c"))), committed_at(102));
    let conditional = require_unchanged(create_write(4, "a"), "z");
    assert_eq!(fixture.apply(103, Command::Transaction(conditional.clone())), Applied::Blocked);
    assert_eq!(
        fixture.apply(103, Command::Transaction(distribute(conditional))),
        Applied::Vote(Vote::No(Rejection::Refused(Refusal::Aborted)))
    );
    assert_eq!(
        fixture.apply(104, Command::Transaction(require_unchanged(create_write(5, "z"), "b"))),
        refused_with(Refusal::Aborted)
    );
    fixture.decide(1, Decision::Commit(Timestamp(200)));
    assert_eq!(fixture.apply(105, Command::Transaction(create_write(2, "a"))), committed_at(201));
}

#[test]
fn since_stops_at_a_hold_until_its_lease_is_released() {
    let mut fixture = Fixture::new();
    fixture.apply(100, Command::AdvanceSinces);
    assert_eq!(fixture.get_frontiers(TABLE), (89, 101));
    assert_error_kind(fixture.mutate(101, create_hold(TABLE, 88)), ErrorKind::Compacted);
    fixture.mutate(102, create_hold(TABLE, 89));
    fixture.mutate(
        103,
        Mutation::DowngradeHolds {
            hold: 1,
            sinces: [(TABLE, Timestamp(95))].into_iter().collect(),
        },
    );
    fixture.mutate(
        104,
        Mutation::DowngradeHolds {
            hold: 1,
            sinces: [(TABLE, Timestamp(91))].into_iter().collect(),
        },
    );
    fixture.apply(500, Command::AdvanceSinces);
    assert_eq!((fixture.get_frontiers(TABLE).0, fixture.get_frontiers(OTHER_TABLE).0), (95, 489));
    fixture.release_lease();
    fixture.apply(0, Command::AdvanceSinces);
    assert_eq!(fixture.get_frontiers(TABLE).0, 990);
}

#[test]
fn unlogged_downgrade_survives_other_changes_to_its_set() {
    let mut fixture = Fixture::new();
    fixture.mutate(100, create_hold(OTHER_TABLE, 50));
    assert!(fixture.downgrade_unlogged(101, OTHER_TABLE, 70));
    fixture.mutate(102, create_hold(TABLE, 60));
    fixture.advance_sinces(200);
    assert_eq!((fixture.get_frontiers(TABLE).0, fixture.get_frontiers(OTHER_TABLE).0), (60, 70));
    assert!(fixture.downgrade_unlogged(201, OTHER_TABLE, 80));
    fixture.mutate(202, Mutation::ReleaseHolds { hold: 1, collections: vec![TABLE] });
    fixture.advance_sinces(300);
    assert_eq!((fixture.get_frontiers(TABLE).0, fixture.get_frontiers(OTHER_TABLE).0), (289, 80));
}

#[test]
fn unlogged_downgrade_is_admitted_once_and_only_before_the_expiry() {
    let mut fixture = Fixture::new();
    fixture.mutate(100, create_hold(TABLE, 50));
    assert!(fixture.downgrade_unlogged(101, TABLE, 90));
    fixture.mutate(102, Mutation::ReleaseHolds { hold: 1, collections: vec![TABLE] });
    fixture.mutate(103, create_hold(TABLE, 60));
    assert!(!fixture.downgrade_unlogged(101, TABLE, 90));
    assert!(!fixture.downgrade_unlogged(EXPIRY.0, TABLE, 90));
    fixture.advance_sinces(0);
    assert_eq!(fixture.get_frontiers(TABLE).0, 60);
}

#[test]
fn since_stops_at_a_hold_that_was_in_flight() {
    let mut fixture = Fixture::new();
    fixture.mutate(100, create_hold(OTHER_TABLE, 50));
    assert!(fixture.downgrade_unlogged(101, OTHER_TABLE, 90));
    let acquire = Command::Mutate(create_attempt(102), create_hold(TABLE, 60));
    let advance = fixture.build_since_command(&[&acquire]);
    fixture.apply(102, acquire);
    fixture.apply(200, advance);
    assert_eq!((fixture.get_frontiers(TABLE).0, fixture.get_frontiers(OTHER_TABLE).0), (60, 90));
}

#[test]
fn duplicate_acquire_does_not_revive_a_released_hold() {
    let mut fixture = Fixture::new();
    fixture.mutate(100, create_hold(TABLE, 50));
    fixture.mutate(101, Mutation::ReleaseHolds { hold: 1, collections: vec![TABLE] });
    fixture.mutate(100, create_hold(TABLE, 50));
    assert_eq!(fixture.partition.hold_count(), 0);
}

#[test]
fn append_needs_the_current_generation_and_upper() {
    let append = |generation, expected_upper, new_upper| {
        let (expected_upper, new_upper) = (Timestamp(expected_upper), Timestamp(new_upper));
        Mutation::Append(Append {
            collection: SOURCE,
            generation,
            expected_upper,
            new_upper,
            ..Append::default()
        })
    };
    let mut fixture = Fixture::new();
    fixture.mutate(100, Mutation::OpenWriters(vec![(SOURCE, Some(0))]));
    assert_eq!(fixture.mutate(101, append(1, 0, 10)), Applied::Outcome(Ok(Outcome::Done)));
    assert_eq!(
        fixture.mutate(102, append(1, 5, 20)),
        refused_with(Refusal::UpperMismatch { current_upper: Timestamp(10) })
    );
    assert_error_kind(
        fixture.mutate(103, Mutation::OpenWriters(vec![(SOURCE, Some(0))])),
        ErrorKind::Conflict,
    );
    fixture.mutate(104, Mutation::OpenWriters(vec![(SOURCE, None)]));
    assert_error_kind(fixture.mutate(105, append(1, 10, 20)), ErrorKind::Fenced);
    assert_eq!(fixture.get_frontiers(SOURCE).1, 10);
}

#[test]
fn drop_follows_every_transaction_that_has_a_vote_on_the_table() {
    let write = distribute(create_write(1, "a"));
    let (mut guard, mut version_guard) = (require_unchanged(write.clone(), "a"), write.clone());
    guard.part.writes.clear();
    version_guard.part =
        TransactionPart { metadata_versions: vec![(TABLE, 0)], ..Default::default() };
    for transaction in [write, guard, version_guard] {
        let mut fixture = Fixture::new();
        let write_count = transaction.part.writes.len();
        fixture.apply(100, Command::Transaction(transaction));
        fixture.place(TABLE, true, PlacementRole::Owner(None));
        fixture.apply(200, Command::AdvanceSinces);
        assert_eq!(fixture.partition.iter_undecided_on_dropped().count(), 1);
        assert_eq!(
            fixture.apply(201, Command::Transaction(distribute(create_write(2, "b")))),
            Applied::Vote(Vote::No(Rejection::Refused(Refusal::Aborted)))
        );
        fixture.decide(1, Decision::Commit(Timestamp(250)));
        assert_eq!(fixture.count_writes(), write_count);
        let description = fixture.describe(TABLE).unwrap();
        assert_eq!((description.dropped_at, description.upper.0), (Some(Timestamp(250)), 251));
        assert!(description.closed >= description.upper);
        assert_error_kind(
            fixture.apply(0, Command::Transaction(create_write(3, "a"))),
            ErrorKind::NotFound,
        );
        fixture.apply(300, Command::AdvanceSinces);
        assert_eq!(fixture.describe(TABLE), None);
    }
}

#[test]
fn voted_stage_outlives_its_lease_and_an_unvoted_one_does_not() {
    let mut fixture = Fixture::new();
    for stage in [1, 2] {
        fixture.mutate(
            100 + stage,
            Mutation::Stage { collection: TABLE, stage, rows: create_rows("a") },
        );
    }
    let mut transaction = distribute(create_write(1, "a"));
    transaction.part.staged_writes.push((TABLE, StagedRows { stage: 1, chunk_count: 1 }));
    fixture.apply(110, Command::Transaction(transaction));
    fixture.release_lease();
    assert!(
        matches!(fixture.effects[..], [Effect::Storage(StorageCommand::DropStage { stage })] if stage.stage == 2)
    );
    fixture.decide(1, Decision::Commit(Timestamp(110)));
    assert_eq!(fixture.count_writes(), 2);
}

#[test]
fn move_carries_holds_and_the_closed_timestamp() {
    let mut origin = Fixture::new();
    origin.mutate(100, create_hold(TABLE, 50));
    origin.apply(110, Command::Transaction(distribute(create_write(1, "a"))));
    origin.place(
        TABLE,
        false,
        PlacementRole::Owner(Some(Export { move_id: 0, destination: GroupId(3) })),
    );
    origin.apply(500, Command::Freeze { collection: TABLE, move_id: 0 });
    assert_eq!(
        origin.apply(0, Command::Transaction(create_write(2, "a"))),
        refused_with(Refusal::Moved { collection: TABLE })
    );
    assert!(origin.partition.export_collection(TABLE).is_none());
    origin.decide(1, Decision::Commit(Timestamp(600)));

    let mut destination = Fixture::default();
    destination.place(TABLE, false, PlacementRole::Destination { move_id: 0, origin: GroupId(2) });
    assert_eq!(destination.describe(TABLE), None);
    let moved = origin.partition.export_collection(TABLE);
    let page = ImportPage {
        collection: TABLE,
        move_id: 0,
        page_index: 0,
        page: Some(ReadPage::default()),
        moved,
    };
    destination.apply(0, Command::Import(Box::new(page)));
    destination.finish_move(0);
    assert_eq!(destination.describe(TABLE).unwrap().lowest_hold, Some((LEASE, Timestamp(50))));
    assert_eq!(destination.apply(0, Command::Transaction(create_write(3, "a"))), committed_at(601));
}

#[test]
fn stage_that_is_dropped_while_claimed_ends_with_the_abort() {
    let mut fixture = Fixture::new();
    fixture.mutate(100, Mutation::Stage { collection: TABLE, stage: 1, rows: create_rows("a") });
    let mut transaction = distribute(create_write(1, "a"));
    transaction.part.staged_writes.push((TABLE, StagedRows { stage: 1, chunk_count: 1 }));
    fixture.apply(110, Command::Transaction(transaction));
    fixture.mutate(120, Mutation::DropStage { stage: 1 });
    assert!(fixture.effects.is_empty());
    fixture.decide(1, Decision::Abort);
    assert!(matches!(fixture.effects[0], Effect::Storage(StorageCommand::DropStage { .. })));
    assert_eq!(fixture.partition.count_stages(LEASE), 0);
}

#[test]
fn late_open_does_not_fence_a_newer_handle_of_its_lease() {
    let mut fixture = Fixture::new();
    fixture.mutate(101, Mutation::OpenWriters(vec![(SOURCE, None)]));
    let late = fixture.mutate(100, Mutation::OpenWriters(vec![(SOURCE, None)]));
    assert_eq!(late, refused_with(Refusal::Aborted));
    assert_eq!(fixture.describe(SOURCE).unwrap().writer, Some((1, LEASE)));
}

#[test]
fn late_open_does_not_fence_a_shared_handle_of_its_lease() {
    let (mut fixture, other_lease) = (Fixture::new(), LeaseId(LEASE.0 + 1));
    let mutate_as_other = |fixture: &mut Fixture, sequence, mutation| {
        let mut attempt = create_attempt(sequence);
        attempt.lease_token.lease = other_lease;
        fixture.apply(103, Command::Mutate(attempt, mutation))
    };
    let open = || Mutation::OpenWriters(vec![(SOURCE, None)]);
    fixture.mutate(101, open());
    fixture
        .mutate(102, Mutation::ShareWriter { source: SOURCE, generation: 1, name_version: None });
    assert_eq!(fixture.mutate(99, open()), refused_with(Refusal::Aborted));
    let append = jovial_proto::data::Append {
        collection: SOURCE,
        generation: 1,
        new_upper: Timestamp(5),
        ..Default::default()
    };
    mutate_as_other(&mut fixture, 1, Mutation::Append(append));
    assert_eq!(fixture.mutate(100, open()), refused_with(Refusal::Aborted));
    assert_eq!(fixture.describe(SOURCE).unwrap().writer, Some((1, other_lease)));
    mutate_as_other(&mut fixture, 2, open());
    assert_eq!(fixture.describe(SOURCE).unwrap().writer, Some((2, other_lease)));
}

#[test]
fn limit_the_size_of_a_stage_unless_its_source_is_derived() {
    let rows = create_rows(&"k".repeat(4 << 20));
    let updates =
        vec![(Timestamp(1), rows); (jovial_types::limits::MAX_STAGED_BYTES >> 22) as usize];
    let mut fixture = Fixture::new();
    let mut stage_updates = |stage, is_derived| {
        let (collection, updates) = (SOURCE, updates.clone());
        fixture
            .mutate(100 + stage, Mutation::StageUpdates { collection, stage, updates, is_derived })
    };
    assert_error_kind(stage_updates(1, false), ErrorKind::Invalid);
    assert_eq!(stage_updates(2, true), Applied::Outcome(Ok(Outcome::Done)));
}

#[test]
fn return_no_earlier_version_or_generation_to_a_resend_after_a_forced_recovery() {
    for mutation in [
        Mutation::SetMetadata {
            collection: TABLE,
            expected_version: 0,
            metadata: "a".into(),
            name_version: 0,
        },
        Mutation::OpenWriters(vec![(SOURCE, None)]),
    ] {
        let mut fixture = Fixture::new();
        assert!(matches!(fixture.mutate(100, mutation.clone()), Applied::Outcome(Ok(_))));
        fixture.apply(101, Command::BeginTerm { term: 3 + crate::replica::FORCED_TERM_INCREMENT });
        let applied = fixture.apply(102, Command::Mutate(create_attempt(100), mutation));
        assert_eq!(applied, Applied::Outcome(Err(Rejection::Forgotten)));
    }
}

#[test]
fn end_a_former_name_beside_undecided_transactions_by_id() {
    let mut fixture = Fixture::new();
    fixture.apply(100, Command::Transaction(distribute(create_write(1, "a"))));
    let pending_name = Some("tenant/new".into());
    let naming = jovial_proto::control::Naming { version: 5, pending_name, ..Default::default() };
    let placement = Placement { naming: Some(naming.into()), ..create_placement(TABLE) };
    fixture.apply_placement(110, TABLE, placement);
    let mut by_id = distribute(create_write(2, "b"));
    by_id.part.name_versions.insert(TABLE, 5);
    let vote = fixture.apply(120, Command::Transaction(by_id));
    assert_eq!(vote, Applied::Vote(Vote::Yes { proposal: Timestamp(120) }));
    assert_eq!(fixture.partition.find_former_name_end(TABLE, 5), None);
    fixture.decide(1, Decision::Commit(Timestamp(300)));
    assert!(fixture.partition.find_former_name_end(TABLE, 5) >= Some(Timestamp(300)));
}
