//! Names that are used again, restores, forced recoveries, jumps of the timeline and moves.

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

    pub(super) fn move_table(&mut self, destination: &mut Self, move_id: u32) {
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
    Mutation::SetMetadata {
        collection: TABLE,
        expected_version,
        metadata: "schema".into(),
        name_version: 0,
    }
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
fn compact_an_old_source_after_a_first_entry_below_the_timeline() {
    let mut fixture = Fixture::new();
    fixture.mutate_at(20_001, Mutation::OpenWriters(vec![(SOURCE, None)]));
    fixture.append(NOW, NOW - 1000, None);
    fixture.apply(NOW + 1, Command::AdvanceSinces);
    fixture.apply(NOW + 2, Command::AdvanceSinces);
    assert_eq!(fixture.get_frontiers(SOURCE).0, NOW - 1011);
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
    let at_least = Mutation::AcquireHolds {
        hold: 1,
        sinces: at(5),
        is_exact: false,
        name_versions: Vec::new(),
    };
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
    fixture.mutate(
        100,
        Mutation::SetMetadata { collection: TABLE, expected_version: 0, metadata, name_version: 0 },
    );
    assert_eq!(
        fixture.partition.describe_collections(1, &[TABLE; 4096], Timestamp::MAX, None).len(),
        16
    );
    for hold in 0..20 {
        let sinces = [(TABLE, Timestamp(50))].into_iter().collect();
        fixture.mutate(
            101 + hold,
            Mutation::AcquireHolds { hold, sinces, is_exact: true, name_versions: Vec::new() },
        );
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
        name_version: 0,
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
