//! Names that are used again, restores, forced recoveries, jumps of the timeline and moves.

use jovial_proto::admin::{LossUpdate, LostInterval};

use super::*;
use crate::replica::{FORCED_TERM_INCREMENT, MIN_FORCED_TERM_INCREMENT};

/// A time in 2027.
const NOW: u64 = 1_800_000_000_000_000;

impl Fixture {
    fn is_readable(&self, collection: CollectionId, timestamp: u64) -> bool {
        let (state, timestamp) = (&self.partition.collections[&collection], Timestamp(timestamp));
        state.check_history(collection, timestamp, timestamp).is_ok()
    }

    /// Like `mutate`, under a lease that does not expire.
    fn mutate_at(&mut self, stamp: u64, mutation: Mutation) -> Applied {
        let mut attempt = create_attempt(stamp);
        attempt.lease_token.expiry = Timestamp::MAX;
        self.apply(stamp, Command::Mutate(attempt, mutation))
    }

    fn append(&mut self, stamp: u64, new_upper: u64, readable_from: Option<u64>) -> Applied {
        let state = &self.partition.collections[&SOURCE];
        let append = Append {
            collection: SOURCE,
            generation: state.generation(),
            expected_upper: state.source_upper,
            new_upper: Timestamp(new_upper),
            readable_from: readable_from.map(Timestamp),
            is_derived: true,
            ..Append::default()
        };
        self.mutate_at(stamp, Mutation::Append(append))
    }

    fn move_table(&mut self, destination: &mut Self, move_id: u32) {
        let export = Export { move_id, destination: GroupId(3) };
        self.place(TABLE, false, PlacementRole::Owner(Some(export)));
        self.apply(0, Command::Freeze { collection: TABLE, move_id });
        destination.place(TABLE, false, PlacementRole::Destination { move_id, origin: GroupId(2) });
        let moved = self.partition.export_collection(TABLE);
        let page = ImportPage { collection: TABLE, move_id, page_index: 0, page: None, moved };
        destination.apply(0, Command::Import(Box::new(page)));
        destination.finish_move(move_id);
    }
}

fn create_metadata(expected_version: u64) -> Mutation {
    Mutation::SetMetadata { collection: TABLE, expected_version, metadata: "schema".into() }
}

fn succeeded_with(outcome: Outcome) -> Applied {
    Applied::Outcome(Ok(outcome))
}

#[test]
fn refuse_times_and_versions_of_a_predecessor() {
    let mut fixture = Fixture::default();
    for id in [TABLE, SOURCE] {
        fixture.apply_placement(
            NOW,
            id,
            Placement { predecessor: Predecessor::Recent, ..create_placement(id) },
        );
        assert!(!fixture.is_readable(id, NOW - 1) && fixture.is_readable(id, NOW + 1));
    }
    assert!(fixture.is_readable(SOURCE, 5), "a logical timestamp is not a time");
    let applied = fixture.mutate_at(NOW + 2, create_metadata(0));
    assert_eq!(applied, succeeded_with(Outcome::MetadataVersion(NOW + 1)));
}

#[test]
fn refuse_only_times_at_which_an_unrecorded_predecessor_may_have_existed() {
    let mut fixture = Fixture::default();
    let create_source = |fixture: &mut Fixture, stamp, id| {
        let placement =
            Placement { predecessor: Predecessor::Unrecorded, ..create_placement(SOURCE) };
        let placements = vec![(id, Some(placement))];
        fixture.apply(stamp, Command::ApplyCatalog { version: stamp, placements });
    };
    fixture.apply(NOW, Command::BeginTerm { term: 1 });
    create_source(&mut fixture, NOW + 100, SOURCE);
    assert!(!fixture.is_readable(SOURCE, NOW - 1) && fixture.is_readable(SOURCE, NOW));

    let (second, third) = (CollectionId(8), CollectionId(9));
    fixture.apply(NOW + 200, Command::FenceCatalog { version: NOW + 200 });
    create_source(&mut fixture, NOW + 300, second);
    create_source(&mut fixture, NOW + 400, third);
    assert!(!fixture.is_readable(third, NOW + 299) && fixture.is_readable(third, NOW + 300));
}

#[test]
fn refuse_precondition_in_the_future() {
    let mut transaction = require_unchanged(create_write(1, "a"), "a");
    transaction.part.preconditions[0].read_timestamp = Timestamp(100);
    assert_error_kind(
        Fixture::new().apply(100, Command::Transaction(transaction)),
        ErrorKind::Invalid,
    );
}

#[test]
fn refuse_precondition_below_the_since() {
    let mut fixture = Fixture::new();
    fixture.apply(100, Command::AdvanceSinces);
    let transaction = require_unchanged(create_write(1, "a"), "a");
    assert_error_kind(fixture.apply(101, Command::Transaction(transaction)), ErrorKind::Conflict);
}

#[test]
fn refuse_times_at_which_a_restored_table_was_partial() {
    let mut fixture = Fixture::default();
    fixture.apply_placement(50, TABLE, Placement { is_hidden: true, ..create_placement(TABLE) });
    fixture.apply(100, Command::Transaction(create_write(1, "a")));
    fixture.apply(200, Command::Transaction(create_write(2, "b")));
    assert!(!fixture.is_readable(TABLE, 199) && fixture.is_readable(TABLE, 200));
    fixture.apply_placement(300, TABLE, create_placement(TABLE));
    fixture.apply(400, Command::Transaction(create_write(3, "c")));
    assert!(!fixture.is_readable(TABLE, 199) && fixture.is_readable(TABLE, 200));
}

#[test]
fn refuse_what_a_forced_recovery_may_have_lost() {
    let mut fixture = Fixture::new();
    fixture.mutate_at(NOW - 2, Mutation::OpenWriters(vec![(SOURCE, None)]));
    fixture.append(NOW - 1, NOW - 50, None);
    fixture.apply(NOW, Command::BeginTerm { term: 2 });
    fixture.apply(NOW, Command::Barrier);
    assert_eq!(fixture.describe(TABLE).unwrap().gaps, []);
    fixture.apply(NOW + 500, Command::BeginTerm { term: 3 + FORCED_TERM_INCREMENT });
    let get_gaps = |id| fixture.describe(id).unwrap().gaps;
    assert_eq!(get_gaps(TABLE), [(Timestamp(NOW + 1), Timestamp(NOW + 500))]);
    assert_eq!(get_gaps(SOURCE), [(Timestamp(NOW - 50), Timestamp(NOW + 500))]);
    assert_error_kind(fixture.append(NOW + 501, NOW, None), ErrorKind::Fenced);
    let applied = fixture.mutate_at(NOW + 502, create_metadata(0));
    assert_eq!(applied, succeeded_with(Outcome::MetadataVersion(NOW + 501)));
    let late = CollectionId(9);
    fixture.apply_placement(NOW + 503, late, create_placement(late));
    assert!(!fixture.is_readable(late, NOW + 499));
}

#[test]
fn keep_history_when_the_first_term_includes_a_recovery_of_stored_version_1() {
    let old_term = 7 + 3 * MIN_FORCED_TERM_INCREMENT;
    for (term, is_forced) in [(old_term, false), (old_term + FORCED_TERM_INCREMENT, true)] {
        let mut fixture = Fixture::new();
        fixture.apply(NOW, Command::Barrier);
        assert_eq!(fixture.partition.term, 0);
        assert_eq!(fixture.partition.has_unmarked_loss(term), is_forced);
        fixture.apply(NOW + 500, Command::BeginTerm { term });
        assert_eq!(fixture.is_readable(TABLE, NOW + 250), !is_forced);
    }
}

#[test]
fn refuse_what_a_stale_leader_logged_before_its_forced_recovery() {
    let mut fixture = Fixture::new();
    fixture.mutate_at(NOW - 1, Mutation::OpenWriters(vec![(SOURCE, None)]));
    fixture.append(NOW, NOW - 50, None);
    fixture.confirmed = Some(Timestamp(NOW));
    fixture.apply(NOW + 100, Command::Barrier);
    fixture.append(NOW + 200, NOW + 200, None);
    fixture.append(NOW + 300, NOW + 900, None);

    fixture.confirmed = None;
    let term = 1 + FORCED_TERM_INCREMENT;
    assert!(fixture.partition.has_unmarked_loss(term));
    fixture.apply(NOW + 500, Command::BeginTerm { term });
    assert!(!fixture.partition.has_unmarked_loss(term));
    let get_gaps = |id| fixture.describe(id).unwrap().gaps;
    assert_eq!(get_gaps(TABLE), [(Timestamp(NOW + 1), Timestamp(NOW + 500))]);
    // The last append was 600 ahead of its stamp.
    assert_eq!(get_gaps(SOURCE), [(Timestamp(NOW - 50), Timestamp(NOW + 500 + 600))]);
}

#[test]
fn retain_history_across_a_jump_of_the_timeline() {
    let mut fixture = Fixture::new();
    fixture.apply(100, Command::AdvanceSinces);
    fixture.apply(NOW, Command::AdvanceSinces);
    assert_eq!(fixture.get_frontiers(TABLE).0, 90);
    fixture.apply(NOW + 30, Command::AdvanceSinces);
    assert_eq!(fixture.get_frontiers(TABLE).0, NOW + 19);
}

#[test]
fn grant_no_exact_hold_that_a_gap_can_cover() {
    let not_computed = |at| Refusal::NotComputed { collection: SOURCE, timestamp: Timestamp(at) };
    let mut fixture = Fixture::default();
    fixture.apply_placement(1, SOURCE, Placement { is_hidden: true, ..create_placement(SOURCE) });
    fixture.mutate(100, Mutation::OpenWriters(vec![(SOURCE, None)]));
    assert_eq!(fixture.mutate(101, create_hold(SOURCE, 5)), refused_with(not_computed(5)));
    fixture.append(102, 20, Some(10));
    assert_error_kind(fixture.mutate(103, create_hold(SOURCE, 5)), ErrorKind::Compacted);
    assert_eq!(fixture.mutate(104, create_hold(SOURCE, 20)), refused_with(not_computed(20)));
    let at = |timestamp| [(SOURCE, Timestamp(timestamp))].into_iter().collect();
    let at_least = Mutation::AcquireHolds { hold: 1, sinces: at(5), is_exact: false };
    assert_eq!(fixture.mutate(105, at_least), succeeded_with(Outcome::Sinces(at(10))));
}

#[test]
fn refuse_every_gap_under_a_granted_hold() {
    let mut fixture = Fixture::new();
    fixture.mutate(100, Mutation::OpenWriters(vec![(SOURCE, None)]));
    fixture.mutate(101, create_hold(SOURCE, 25));
    fixture.append(102, 20, None);
    assert_error_kind(fixture.append(103, 40, Some(26)), ErrorKind::Conflict);
    assert_eq!(fixture.append(104, 40, Some(25)), succeeded_with(Outcome::Done));

    fixture.mutate(105, Mutation::ReleaseHolds { hold: 1, collections: vec![SOURCE] });
    fixture.mutate(106, create_hold(SOURCE, 55));
    assert_eq!(fixture.append(107, 50, Some(45)), succeeded_with(Outcome::Done));
    assert_error_kind(fixture.append(108, 70, Some(60)), ErrorKind::Conflict);
}

#[test]
fn forget_late_release_after_the_table_has_left_and_returned() {
    let (mut first, mut second) = (Fixture::new(), Fixture::default());
    first.move_table(&mut second, 0);
    let attempt = Attempt { watermark: 101, ..create_attempt(101) };
    second.apply(101, Command::Mutate(attempt, create_hold(TABLE, 50)));
    second.move_table(&mut first, 1);
    let release = Mutation::ReleaseHolds { hold: 1, collections: vec![TABLE] };
    assert_eq!(first.mutate(100, release), Applied::Outcome(Err(Rejection::Forgotten)));
    assert_eq!(first.partition.hold_count(), 1);
}

#[test]
fn remove_dropped_table_that_is_assigned_during_a_second_import() {
    let mut fixture = Fixture::default();
    fixture.place(TABLE, true, PlacementRole::Destination { move_id: 0, origin: GroupId(2) });
    fixture.place(TABLE, true, PlacementRole::Owner(None));
    assert!(fixture.partition.imports().is_empty());
    assert!(matches!(fixture.effects.last(), Some(Effect::Removed(TABLE))));
}

#[test]
fn decide_transaction_whose_table_the_catalog_has_lost() {
    let mut fixture = Fixture::new();
    fixture.apply(100, Command::Transaction(distribute(create_write(1, "a"))));
    fixture.apply(0, Command::ApplyCatalog { version: 2, placements: vec![(TABLE, None)] });
    fixture.decide(1, Decision::Commit(Timestamp(100)));
    assert_eq!((fixture.count_writes(), fixture.partition.undecided().len()), (0, 0));
}

#[test]
fn end_descriptions_and_listings_at_their_limits() {
    let mut fixture = Fixture::new();
    let metadata = vec![0; 64 << 10].into();
    fixture.mutate(100, Mutation::SetMetadata { collection: TABLE, expected_version: 0, metadata });
    assert_eq!(fixture.partition.describe_collections(1, &[TABLE; 4096], Timestamp::MAX).len(), 16);
    for hold in 0..20 {
        let sinces = [(TABLE, Timestamp(50))].into_iter().collect();
        fixture.mutate(101 + hold, Mutation::AcquireHolds { hold, sinces, is_exact: true });
    }
    let list = |after| fixture.partition.list_holds(&[TABLE; 2048], after).unwrap();
    let (first, second) = (list(None), list(Some((LEASE, 15))));
    assert_eq!((first.sets.len(), first.next), (16, Some((LEASE, 15))));
    assert_eq!((second.sets.len(), second.next), (4, None));
}

#[test]
fn keep_a_dropped_table_while_deletions_are_deferred() {
    let mut fixture = Fixture::default();
    fixture.place(TABLE, false, PlacementRole::Owner(None));
    fixture.mutate_at(NOW, Mutation::DeferDeletions { duration: Duration::from_micros(100) });
    fixture.place(TABLE, true, PlacementRole::Owner(None));
    fixture.advance_sinces(NOW + 50);
    assert!(fixture.describe(TABLE).is_some());
    fixture.advance_sinces(NOW + 200);
    assert_eq!(fixture.describe(TABLE), None);
}

#[test]
fn close_timestamp_above_drop_that_follows_commit_in_one_entry() {
    let mut fixture = Fixture::new();
    let placement = Placement { is_dropped: true, ..create_placement(TABLE) };
    let commands = vec![
        Command::Transaction(create_write(1, "a")),
        Command::ApplyCatalog { version: 2, placements: vec![(TABLE, Some(placement))] },
    ];
    let partition = &mut fixture.partition;
    let entry = Entry::new(Timestamp(100), partition.closed(), commands);
    partition.apply_entry(&entry, &mut Vec::new(), drop);
    assert_eq!(partition.collections[&TABLE].dropped_at, Some(Timestamp(100)));
    assert_eq!(partition.closed(), Timestamp(101));
}

#[test]
fn renumber_metadata_that_a_forced_recovery_has_committed() {
    let mut fixture = Fixture::new();
    let set_metadata = |collection| Mutation::SetMetadata {
        collection,
        expected_version: 0,
        metadata: "a".into(),
    };
    fixture.mutate_at(NOW, set_metadata(SOURCE));
    fixture.confirmed = Some(Timestamp(NOW));
    fixture.mutate_at(NOW + 100, set_metadata(TABLE));
    fixture.apply(NOW + 500, Command::BeginTerm { term: 1 + FORCED_TERM_INCREMENT });
    let versions = [SOURCE, TABLE].map(|id| fixture.describe(id).unwrap().metadata_version);
    assert_eq!(versions, [1, NOW + 501]);
}

#[test]
fn remember_the_deletion_of_a_moved_collection_and_of_the_highest_id() {
    let mut fixture = Fixture::new();
    for (id, move_count) in [(7, 1), (8, 0), (9, 0)] {
        let id = CollectionId(id);
        let placement = Placement { move_count, ..create_placement(id) };
        fixture.apply_placement(NOW, id, placement.clone());
        fixture.apply_placement(NOW, id, Placement { is_dropped: true, ..placement });
    }
    fixture.apply(2 * NOW, Command::AdvanceSinces);
    assert_eq!(fixture.partition.list_deleted(), [7, 9].map(CollectionId));
}

#[test]
fn begin_a_lost_interval_at_the_lowest_undecided_vote() {
    let (mut fixture, term) = (Fixture::new(), 2 + FORCED_TERM_INCREMENT);
    fixture.apply(100, Command::Transaction(distribute(create_write(1, "a"))));
    fixture.apply(200, Command::BeginTerm { term: 1 });
    assert_eq!(fixture.partition.list_lost_intervals(GroupId(2), term), None);
    fixture.apply(500, Command::BeginTerm { term });
    let interval = fixture.partition.list_lost_intervals(GroupId(2), term).unwrap()[0];
    assert_eq!((interval.start, interval.end), (Timestamp(100), Timestamp(500)));
}

#[test]
fn list_the_commits_that_a_table_shares_with_a_participant_or_its_origin() {
    let count_commits = |fixture: &Fixture, partition, start| {
        let (partition, start, end) = (GroupId(partition), Timestamp(start), Timestamp(500));
        let interval = LostInterval { partition, start, end };
        fixture.partition.list_shared_commits(GroupId(2), &[interval]).map(|commits| commits.len())
    };
    let (mut origin, mut destination) = (Fixture::new(), Fixture::default());
    origin.apply(100, Command::Transaction(distribute(create_write(1, "a"))));
    assert_eq!(count_commits(&origin, 3, 110), None);
    origin.decide(1, Decision::Commit(Timestamp(110)));
    origin.apply(120, Command::Transaction(create_write(2, "b")));
    origin.move_table(&mut destination, 0);
    for (partition, start, expected) in
        [(3, 110, 1), (3, 111, 0), (2, 120, 1), (2, 121, 0), (4, 0, 0)]
    {
        assert_eq!(count_commits(&destination, partition, start), Some(expected));
    }
}

const LOST_INTERVAL: LostInterval =
    LostInterval { partition: GroupId(3), start: Timestamp(100), end: Timestamp(500) };

#[test]
fn refuse_a_table_whose_lost_commit_is_decided_after_a_later_one() {
    let mut fixture = Fixture::new();
    fixture.apply(100, Command::Transaction(distribute(create_write(1, "a"))));
    fixture.apply(600, Command::UpdateLosses(LossUpdate::Record(vec![LOST_INTERVAL])));
    fixture.apply(610, Command::Transaction(distribute(create_write(2, "b"))));
    fixture.decide(2, Decision::Commit(Timestamp(610)));
    let list_readable = |fixture: &Fixture| {
        [499, 500].map(|it| fixture.partition.check_atomicity(TABLE, Timestamp(it)).is_ok())
    };
    assert_eq!(list_readable(&fixture), [true, true]);
    fixture.decide(1, Decision::Commit(Timestamp(110)));
    assert_eq!(list_readable(&fixture), [true, false]);
    assert!(fixture.partition.check_atomicity(OTHER_TABLE, Timestamp::MAX).is_ok());
    fixture.apply(700, Command::UpdateLosses(LossUpdate::Accept(vec!["tenant/1".into()])));
    assert_eq!(list_readable(&fixture), [true, true]);
}

#[test]
fn refuse_a_table_whose_lost_commit_precedes_the_upgrade() {
    for (commit, later_write) in [(99, false), (99, true), (110, false), (110, true)] {
        let mut fixture = Fixture::new();
        let id = (&create_attempt(1)).into();
        let commands = vec![
            Command::Transaction(distribute(create_write(1, "a"))),
            Command::Decide { id, decision: Decision::Commit(Timestamp(commit)) },
        ];
        let mut entry = Entry::new(Timestamp(90), Timestamp::MIN, commands);
        entry.rules = Rules::Version2;
        fixture.partition.apply_entry(&entry, &mut Vec::new(), drop);
        if later_write {
            fixture.apply(200, Command::Transaction(create_write(2, "b")));
        }
        fixture.apply(600, Command::UpdateLosses(LossUpdate::Record(vec![LOST_INTERVAL])));
        let is_readable =
            |it: &Fixture, table| it.partition.check_atomicity(table, Timestamp::MAX).is_ok();
        assert_eq!(is_readable(&fixture, TABLE), commit < 100);
        fixture.apply(610, Command::Transaction(distribute(create_write(3, "c"))));
        fixture.decide(3, Decision::Commit(Timestamp(610)));
        assert_eq!(is_readable(&fixture, TABLE), commit < 100);
        assert!(is_readable(&fixture, OTHER_TABLE));
        fixture.apply(700, Command::UpdateLosses(LossUpdate::Accept(vec!["tenant/1".into()])));
        assert!(is_readable(&fixture, TABLE));
    }
}

#[test]
fn refuse_a_partial_table_that_arrives_after_its_interval_was_recorded() {
    let (mut origin, mut destination) = (Fixture::new(), Fixture::default());
    origin.apply(100, Command::Transaction(distribute(create_write(1, "a"))));
    origin.decide(1, Decision::Commit(Timestamp(110)));
    destination.apply(600, Command::UpdateLosses(LossUpdate::Record(vec![LOST_INTERVAL])));
    origin.move_table(&mut destination, 0);
    assert!(destination.partition.check_atomicity(TABLE, Timestamp(500)).is_err());
}

#[test]
fn list_a_frozen_partial_table_only_if_its_destination_has_lost_an_interval() {
    for (destination, expected_count) in [(3, 1), (4, 0)] {
        let mut origin = Fixture::new();
        origin.apply(100, Command::Transaction(distribute(create_write(1, "a"))));
        origin.decide(1, Decision::Commit(Timestamp(110)));
        let export = Export { move_id: 0, destination: GroupId(destination) };
        origin.place(TABLE, false, PlacementRole::FormerOwner(export));
        origin.apply(600, Command::UpdateLosses(LossUpdate::Record(vec![LOST_INTERVAL])));
        assert_eq!(origin.partition.iter_partial_table_names().count(), expected_count);
        origin.apply(700, Command::UpdateLosses(LossUpdate::Accept(vec!["tenant/1".into()])));
        assert_eq!(origin.partition.iter_partial_table_names().count(), 0);
    }
}

/// An open bug: see `journal/bugs/status-omits-frozen-partial-table.md`.
#[test]
#[should_panic(expected = "neither partition of the move lists the partial table")]
fn list_a_partial_table_that_moves_between_intact_partitions() {
    let (mut origin, mut destination) = (Fixture::new(), Fixture::default());
    origin.apply(100, Command::Transaction(distribute(create_write(1, "a"))));
    origin.decide(1, Decision::Commit(Timestamp(110)));
    destination.place(TABLE, false, PlacementRole::Destination { move_id: 0, origin: GroupId(2) });
    let export = Export { move_id: 0, destination: GroupId(4) };
    origin.place(TABLE, false, PlacementRole::FormerOwner(export));
    for fixture in [&mut origin, &mut destination] {
        fixture.apply(600, Command::UpdateLosses(LossUpdate::Record(vec![LOST_INTERVAL])));
    }
    assert!(origin.partition.check_atomicity(TABLE, Timestamp(500)).is_err());
    let counts = [origin, destination].map(|it| it.partition.iter_partial_table_names().count());
    assert_ne!(counts, [0, 0], "neither partition of the move lists the partial table");
}

#[test]
fn fail_an_unfinished_import_whose_origin_has_lost_an_interval() {
    for (origin, expected_count) in [(2, 0), (3, 1)] {
        let mut fixture = Fixture::default();
        let role = PlacementRole::Destination { move_id: 0, origin: GroupId(origin) };
        fixture.place(TABLE, false, role);
        fixture.apply(600, Command::UpdateLosses(LossUpdate::Record(vec![LOST_INTERVAL])));
        assert_eq!(fixture.partition.failed_moves().len(), expected_count);
        let page =
            ImportPage { collection: TABLE, move_id: 0, page_index: 0, page: None, moved: None };
        fixture.apply(700, Command::Import(Box::new(page)));
        assert_eq!(
            fixture.partition.imports()[&TABLE].progress.page_count == 0,
            expected_count == 1
        );
    }
}

fn create_resume_update(intervals: Vec<LostInterval>) -> LossUpdate {
    LossUpdate::Resume { intervals, catalog_version: 0, last_moved_write: Timestamp::MIN }
}

impl Fixture {
    /// Applies all steps of a forced recovery as partition 2, and returns the lost intervals.
    fn complete_forced_recovery(&mut self) -> Vec<LostInterval> {
        let term = 1 + FORCED_TERM_INCREMENT;
        self.apply(200, Command::BeginCheckedTerm { term });
        let intervals = self.partition.list_lost_intervals(GroupId(2), term).unwrap();
        self.apply(300, Command::UpdateLosses(LossUpdate::Record(intervals.clone())));
        self.apply(400, Command::UpdateLosses(create_resume_update(intervals.clone())));
        intervals
    }
}

#[test]
fn refuse_a_copy_from_before_the_table_left_and_returned() {
    for (arrival, expected) in [(None, true), (Some(1), false)] {
        let mut fixture = Fixture::new();
        fixture.complete_forced_recovery();
        let placement = Placement { arrival, move_count: 2, ..create_placement(TABLE) };
        fixture.apply_placement(500, TABLE, placement.clone());
        assert_eq!(fixture.partition.check_atomicity(TABLE, Timestamp(500)).is_ok(), expected);
        fixture.apply(600, Command::UpdateLosses(LossUpdate::Accept(vec!["tenant/1".into()])));
        fixture.apply_placement(700, TABLE, placement);
        assert!(fixture.partition.check_atomicity(TABLE, Timestamp(700)).is_ok());
    }
}

/// Returns the `last_moved_write` of a partition that wrote `TABLE` at `stamp`, and then removed it.
fn write_and_remove_table(stamp: u64) -> Timestamp {
    let mut fixture = Fixture::new();
    fixture.apply(stamp, Command::Transaction(create_write(1, "a")));
    fixture
        .apply(stamp + 10, Command::ApplyCatalog { version: 1, placements: vec![(TABLE, None)] });
    fixture.partition.get_last_moved_write()
}

impl Fixture {
    /// Loses the history above 100, and resumes with a catalog that knows of no move.
    fn recover_with_outdated_catalog(&mut self, last_moved_write: Timestamp) {
        let term = 1 + FORCED_TERM_INCREMENT;
        self.apply(100, Command::Barrier);
        self.apply(110, Command::Barrier);
        self.confirmed = Some(Timestamp(100));
        self.apply(200, Command::BeginCheckedTerm { term });
        let intervals = self.partition.list_lost_intervals(GroupId(2), term).unwrap();
        self.apply(300, Command::UpdateLosses(LossUpdate::Record(intervals.clone())));
        let update = LossUpdate::Resume { intervals, catalog_version: 0, last_moved_write };
        self.apply(400, Command::UpdateLosses(update));
        self.apply_placement(500, TABLE, create_placement(TABLE));
    }

    fn is_partial(&self, collection: CollectionId) -> bool {
        self.partition.check_atomicity(collection, Timestamp::MAX).is_err()
    }
}

#[test]
fn refuse_every_table_if_a_moved_table_was_written_in_the_lost_interval() {
    for (stamp, expected) in [(50, false), (150, true)] {
        let mut fixture = Fixture::new();
        fixture.recover_with_outdated_catalog(write_and_remove_table(stamp));
        let actual = [TABLE, OTHER_TABLE, SOURCE].map(|it| fixture.is_partial(it));
        assert_eq!(actual, [expected, expected, false]);
        fixture.apply(600, Command::UpdateLosses(LossUpdate::Accept(vec!["tenant/1".into()])));
        assert_eq!([TABLE, OTHER_TABLE].map(|it| fixture.is_partial(it)), [false, expected]);
    }
}

#[test]
fn refuse_a_frozen_copy_if_a_moved_table_was_written_after_its_freeze() {
    for (stamp, expected) in [(20, false), (70, true)] {
        let mut fixture = Fixture::new();
        let role = PlacementRole::FormerOwner(Export { move_id: 0, destination: GroupId(3) });
        fixture.apply_placement(50, TABLE, Placement { role, ..create_placement(TABLE) });
        fixture.recover_with_outdated_catalog(write_and_remove_table(stamp));
        assert_eq!([TABLE, OTHER_TABLE].map(|it| fixture.is_partial(it)), [expected, false]);
    }
}

#[test]
fn refuse_the_copy_of_a_former_owner_that_missed_earlier_moves() {
    for (move_id, expected) in [(0, false), (2, true)] {
        let mut fixture = Fixture::new();
        fixture.complete_forced_recovery();
        let role = PlacementRole::FormerOwner(Export { move_id, destination: GroupId(3) });
        let (arrival, move_count) = (Some(move_id), move_id + 1);
        let placement = Placement { arrival, move_count, ..create_placement(TABLE) };
        fixture.apply_placement(500, TABLE, Placement { role, ..placement.clone() });
        fixture.apply_placement(600, TABLE, placement);
        assert_eq!(fixture.is_partial(TABLE), expected);
    }
}

#[test]
fn refuse_a_rebuilt_partition_until_it_has_applied_the_catalog() {
    for has_applied_outdated_view in [false, true] {
        let (mut fixture, term) = (Fixture::new(), 1 + FORCED_TERM_INCREMENT);
        fixture.apply(200, Command::BeginCheckedTerm { term });
        if has_applied_outdated_view {
            fixture.apply_placement(250, TABLE, create_placement(TABLE));
            fixture.apply(260, Command::FenceCatalog { version: 10 });
        }
        let intervals = fixture.partition.list_lost_intervals(GroupId(2), term).unwrap();
        fixture.apply(400, Command::UpdateLosses(create_resume_update(intervals)));
        assert!(fixture.partition.get_served(TABLE).is_err());
        assert!(!fixture.partition.is_suspended(term), "a rebuilt catalog needs its report");
        let placements = vec![(TABLE, Some(create_placement(TABLE)))];
        fixture.apply(500, Command::ApplyCatalog { version: 11, placements });
        assert!(fixture.partition.get_served(TABLE).is_ok());
    }
}

#[test]
fn list_an_outdated_copy_with_the_interval_of_its_own_partition() {
    let mut fixture = Fixture::new();
    let own = fixture.complete_forced_recovery()[0];
    let placement = Placement { arrival: Some(1), move_count: 2, ..create_placement(TABLE) };
    fixture.apply_placement(500, TABLE, placement);
    let intervals = [own, LostInterval { partition: GroupId(3), ..own }];
    let commits = fixture.partition.list_shared_commits(own.partition, &intervals).unwrap();
    assert_eq!(Vec::from_iter(commits.iter().map(|it| it.interval)), [own]);
}

#[test]
fn resume_an_empty_partition_without_placements() {
    let mut fixture = Fixture::default();
    fixture.complete_forced_recovery();
    assert_eq!(fixture.partition.get_suspension_reason(), None);
}

#[test]
fn keep_a_table_readable_that_moves_to_a_partition_without_the_lost_interval() {
    let (mut origin, mut destination) = (Fixture::new(), Fixture::default());
    origin.confirmed = Some(Timestamp(90));
    origin.apply(100, Command::Transaction(create_write(1, "a")));
    let intervals = origin.complete_forced_recovery();
    // Unlike `LossUpdate::Accept`, this keeps `shared_commits` empty, so that only the move sets it.
    origin.partition.collections.get_mut(&TABLE).unwrap().outdated_at = None;
    origin.move_table(&mut destination, 0);
    destination.apply(600, Command::UpdateLosses(LossUpdate::Record(intervals)));
    assert!(destination.partition.check_atomicity(TABLE, Timestamp(600)).is_ok());
}

#[test]
fn resume_only_after_the_latest_loss_and_with_a_gap_until_then() {
    let (mut fixture, term) = (Fixture::new(), 1 + 2 * FORCED_TERM_INCREMENT);
    fixture.apply(100, Command::BeginTerm { term: 1 });
    fixture.apply(200, Command::BeginCheckedTerm { term: 1 + FORCED_TERM_INCREMENT });
    fixture.apply(250, Command::Barrier);
    fixture.apply(300, Command::BeginCheckedTerm { term });
    let intervals = fixture.partition.list_lost_intervals(GroupId(2), term).unwrap();
    fixture.apply(400, Command::UpdateLosses(create_resume_update(intervals[..1].to_vec())));
    assert!(fixture.partition.is_suspended(term));
    fixture.apply(500, Command::UpdateLosses(create_resume_update(intervals)));
    assert!(!fixture.partition.is_suspended(term));
    assert_eq!(fixture.partition.collections()[&TABLE].skip_gaps(Timestamp(101)), Timestamp(500));
}
