//! What a forced recovery refuses.

use jovial_proto::admin::{LossUpdate, LostInterval};
use jovial_proto::control::Naming;

use super::*;
use crate::replica::FORCED_TERM_INCREMENT;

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
        fixture
            .partition
            .list_refused_collections(GroupId(2), &[interval])
            .map(|commits| commits.len())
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
    fixture.decide(1, Decision::Commit(Timestamp(110)));
    assert!(fixture.is_refused(TABLE));
    assert!(fixture.partition.check_acceptance(OTHER_TABLE).is_ok());
    fixture.accept_table(700);
    assert!(!fixture.is_refused(TABLE));
}

#[test]
fn refuse_a_table_whose_undecided_transaction_a_rebuilt_partition_aborts() {
    for (proposal, expected) in [(50, true), (110, true), (500, false)] {
        let mut fixture = Fixture::new();
        fixture.apply(proposal, Command::Transaction(distribute(create_write(1, "a"))));
        fixture.record_loss();
        fixture.decide(1, Decision::Abort);
        assert_eq!(fixture.is_refused(TABLE), expected, "proposal={proposal}");
        assert!(!fixture.is_refused(OTHER_TABLE));
        fixture.accept_table(700);
        assert!(!fixture.is_refused(TABLE));
    }
}

#[test]
fn refuse_a_table_and_its_lost_times_if_its_rename_was_pending() {
    let mut fixture = Fixture::new();
    let naming = Naming { version: 2, pending_name: Some("tenant/2".into()), ..Naming::default() };
    let placement = Placement { naming: Some(naming.into()), ..create_placement(TABLE) };
    fixture.apply_placement(50, TABLE, placement);
    fixture.record_loss();
    assert_eq!(fixture.list_refused_names(), ["tenant/1"]);
    fixture.accept_table(700);
    let state = &fixture.partition.collections[&TABLE];
    assert_eq!(state.skip_gaps(LOST_INTERVAL.start), LOST_INTERVAL.end);
}

#[test]
fn refuse_a_table_that_loses_its_name_in_a_recovery() {
    let mut fixture = Fixture::new();
    fixture.record_loss();
    let placement = Placement { name: "tenant/recovered-1".into(), ..create_placement(TABLE) };
    fixture.apply_placement(700, TABLE, placement.clone());
    assert_eq!(fixture.list_refused_names(), ["tenant/recovered-1"]);
    fixture.apply(800, Command::UpdateLosses(LossUpdate::Accept(vec![placement.name.to_string()])));
    fixture.apply_placement(900, TABLE, placement);
    assert!(!fixture.is_refused(TABLE));
}

#[test]
fn refuse_every_table_if_the_only_copy_of_a_moved_one_may_be_lost() {
    for (deleted_at, destination, expected) in [(99, 3, false), (110, 4, false), (110, 3, true)] {
        let (mut origin, mut other) = (Fixture::new(), Fixture::new());
        origin.freeze_table(50, GroupId(destination));
        let placements = vec![(TABLE, None)];
        origin.apply(deleted_at, Command::ApplyCatalog { version: 1, placements });
        origin.record_loss();
        let intervals = origin.partition.list_lost_intervals(GroupId(2), 1).unwrap();
        other.apply(700, Command::UpdateLosses(LossUpdate::Record(intervals)));
        let actual = [origin.is_refused(OTHER_TABLE), other.is_refused(TABLE)];
        assert_eq!(actual, [expected; 2], "deleted_at={deleted_at}, destination={destination}");
        other.accept_table(800);
        assert!(!other.is_refused(TABLE) && !other.is_refused(SOURCE));
    }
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
        let is_readable = |it: &Fixture, table| it.partition.check_acceptance(table).is_ok();
        assert_eq!(is_readable(&fixture, TABLE), commit < 100);
        fixture.apply(610, Command::Transaction(distribute(create_write(3, "c"))));
        fixture.decide(3, Decision::Commit(Timestamp(610)));
        assert_eq!(is_readable(&fixture, TABLE), commit < 100);
        assert!(is_readable(&fixture, OTHER_TABLE));
        fixture.accept_table(700);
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
    assert!(destination.partition.check_acceptance(TABLE).is_err());
}

#[test]
fn list_a_frozen_copy_only_if_its_destination_has_lost_an_interval() {
    for (destination, expected) in [(3, &["tenant/1"][..]), (4, &[])] {
        let mut origin = Fixture::new();
        origin.freeze_table(50, GroupId(destination));
        origin.apply(600, Command::UpdateLosses(LossUpdate::Record(vec![LOST_INTERVAL])));
        assert_eq!(origin.list_refused_names(), expected);
        origin.accept_table(700);
        assert!(origin.list_refused_names().is_empty());
    }
}

#[test]
fn list_a_partial_table_that_moves_between_intact_partitions() {
    let mut origin = Fixture::new();
    origin.apply(100, Command::Transaction(distribute(create_write(1, "a"))));
    origin.decide(1, Decision::Commit(Timestamp(110)));
    origin.freeze_table(120, GroupId(4));
    origin.apply(600, Command::UpdateLosses(LossUpdate::Record(vec![LOST_INTERVAL])));
    assert_eq!(origin.list_refused_names(), ["tenant/1"]);
}

#[test]
fn refuse_a_frozen_copy_of_an_intact_partition_that_the_catalog_adopts() {
    let mut origin = Fixture::new();
    origin.freeze_table(50, GroupId(4));
    origin.apply(600, Command::UpdateLosses(LossUpdate::Record(vec![LOST_INTERVAL])));
    let placement = Placement { arrival: Some(0), move_count: 1, ..create_placement(TABLE) };
    origin.apply_placement(700, TABLE, placement);
    assert!(origin.partition.get_served(TABLE).is_ok() && origin.is_refused(TABLE));
    assert_eq!(origin.list_refused_names(), ["tenant/1"]);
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
    /// `while_suspended` runs before the last one.
    fn recover_with(&mut self, while_suspended: impl FnOnce(&mut Self)) -> Vec<LostInterval> {
        let term = self.partition.term + 1 + FORCED_TERM_INCREMENT;
        let stamp = self.partition.closed().0.max(100) + 100;
        self.apply(stamp, Command::BeginCheckedTerm { term });
        let intervals = self.partition.list_lost_intervals(GroupId(2), term).unwrap();
        self.apply(stamp + 100, Command::UpdateLosses(LossUpdate::Record(intervals.clone())));
        self.apply(stamp + 110, Command::ApplyCatalog { version: 1, placements: Vec::new() });
        while_suspended(self);
        self.apply(stamp + 200, Command::UpdateLosses(create_resume_update(intervals.clone())));
        intervals
    }

    fn complete_forced_recovery(&mut self) -> Vec<LostInterval> {
        self.recover_with(|_| {})
    }

    fn record_loss(&mut self) {
        self.apply(600, Command::UpdateLosses(LossUpdate::Record(vec![LOST_INTERVAL])));
    }

    fn freeze_table(&mut self, stamp: u64, destination: GroupId) {
        let role = PlacementRole::FormerOwner(Export { move_id: 0, destination });
        self.apply_placement(stamp, TABLE, Placement { role, ..create_placement(TABLE) });
    }

    fn accept_table(&mut self, stamp: u64) {
        self.apply(stamp, Command::UpdateLosses(LossUpdate::Accept(vec!["tenant/1".into()])));
    }

    fn is_refused(&self, collection: CollectionId) -> bool {
        self.partition.check_acceptance(collection).is_err()
    }

    fn list_refused_names(&self) -> Vec<&str> {
        self.partition.iter_refused_names(GroupId(2)).collect()
    }
}

#[test]
fn refuse_every_collection_of_a_rebuilt_partition_until_it_is_accepted() {
    let mut fixture = Fixture::new();
    for _ in 0..2 {
        fixture.complete_forced_recovery();
        assert_eq!(fixture.list_refused_names(), ["tenant/1", "tenant/2", "tenant/3"]);
        fixture.accept_table(0);
        fixture.place(TABLE, false, PlacementRole::Owner(None));
        let actual = [TABLE, OTHER_TABLE, SOURCE].map(|it| fixture.is_refused(it));
        assert_eq!(actual, [false, true, true]);
    }
}

#[test]
fn keep_a_shared_loss_that_was_accepted_before_the_upgrade() {
    let mut fixture = Fixture::new();
    fixture.apply(100, Command::Transaction(distribute(create_write(1, "a"))));
    fixture.decide(1, Decision::Commit(Timestamp(110)));
    fixture.record_loss();
    let accept = Command::UpdateLosses(LossUpdate::Accept(vec!["tenant/1".into()]));
    let mut entry = Entry::new(Timestamp(700), Timestamp::MIN, vec![accept]);
    entry.rules = Rules::Version5;
    fixture.partition.apply_entry(&entry, &mut Vec::new(), drop);
    fixture.apply(800, Command::UpdateLosses(LossUpdate::Record(Vec::new())));
    fixture.complete_forced_recovery();
    fixture.accept_table(2000);
    assert!(fixture.partition.collections[&TABLE].shared_loss_end >= Some(LOST_INTERVAL.end));
}

#[test]
fn record_no_shared_loss_for_a_rebuilt_table_without_a_shared_commit() {
    let mut fixture = Fixture::new();
    fixture.complete_forced_recovery();
    fixture.accept_table(2000);
    assert_eq!(fixture.partition.collections[&TABLE].shared_loss_end, Some(Timestamp::MIN));
}

#[test]
fn refuse_a_collection_whose_creation_was_lost_and_serve_a_later_one() {
    let mut fixture = Fixture::default();
    fixture.recover_with(|it| it.place(TABLE, false, PlacementRole::Owner(None)));
    fixture.place(OTHER_TABLE, false, PlacementRole::Owner(None));
    assert_eq!(fixture.list_refused_names(), ["tenant/1"]);
}

#[test]
fn report_a_loss_only_for_the_tables_that_were_refused() {
    let has_loss = |fixture: &Fixture, table| {
        fixture.partition.get_loss_end(&fixture.partition.collections[&table]) > Timestamp(100)
    };
    let mut rebuilt = Fixture::default();
    rebuilt.recover_with(|it| it.place(TABLE, false, PlacementRole::Owner(None)));
    rebuilt.place(OTHER_TABLE, false, PlacementRole::Owner(None));
    let mut intact = Fixture::new();
    intact.apply(100, Command::Transaction(distribute(create_write(1, "a"))));
    intact.decide(1, Decision::Commit(Timestamp(110)));
    intact.apply(600, Command::UpdateLosses(LossUpdate::Record(vec![LOST_INTERVAL])));
    for mut fixture in [rebuilt, intact] {
        assert!(has_loss(&fixture, TABLE) && !has_loss(&fixture, OTHER_TABLE));
        fixture.accept_table(700);
        assert!(!fixture.is_refused(TABLE));
        assert!(has_loss(&fixture, TABLE) && !has_loss(&fixture, OTHER_TABLE));
    }
}

#[test]
fn refuse_conditions_and_descriptions_of_a_refused_collection_and_take_blind_writes() {
    let mut fixture = Fixture::new();
    fixture.complete_forced_recovery();
    let expected_version = fixture.partition.collections[&TABLE].metadata_version;
    let set_metadata = Mutation::SetMetadata {
        collection: TABLE,
        expected_version,
        metadata: "new".into(),
        name_version: 0,
    };
    assert_error_kind(fixture.mutate(500, set_metadata), ErrorKind::Unavailable);
    let open_writer = Mutation::OpenWriters(vec![(SOURCE, None)]);
    assert_error_kind(fixture.mutate(510, open_writer), ErrorKind::Unavailable);
    let conditional = require_unchanged(create_write(520, "a"), "a");
    assert_error_kind(
        fixture.apply(520, Command::Transaction(conditional)),
        ErrorKind::Unavailable,
    );
    let blind = Command::Transaction(create_write(530, "a"));
    assert_eq!(fixture.apply(530, blind), committed_at(530));
    assert!(fixture.partition.check_descriptions(&[TABLE]).is_err());
    fixture.place(TABLE, true, PlacementRole::Owner(None));
    assert!(fixture.partition.check_descriptions(&[TABLE]).is_ok());
}

#[test]
fn list_a_copy_that_a_rebuilt_origin_freezes_after_the_loss_of_its_destination() {
    let mut fixture = Fixture::new();
    fixture.recover_with(|it| {
        it.apply(550, Command::UpdateLosses(LossUpdate::Record(vec![LOST_INTERVAL])));
        it.freeze_table(600, LOST_INTERVAL.partition);
    });
    assert!(fixture.list_refused_names().contains(&"tenant/1"));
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
fn list_a_rebuilt_collection_with_the_interval_of_its_own_partition() {
    let mut fixture = Fixture::new();
    let own = fixture.complete_forced_recovery()[0];
    let intervals = [own, LostInterval { partition: GroupId(3), ..own }];
    let refused = fixture.partition.list_refused_collections(own.partition, &intervals).unwrap();
    assert_eq!(Vec::from_iter(refused.iter().map(|it| it.interval)), [own; 3]);
}

#[test]
fn resume_an_empty_partition_without_placements() {
    let (mut fixture, term) = (Fixture::default(), 1 + FORCED_TERM_INCREMENT);
    fixture.apply(200, Command::BeginCheckedTerm { term });
    let intervals = fixture.partition.list_lost_intervals(GroupId(2), term).unwrap();
    fixture.apply(400, Command::UpdateLosses(create_resume_update(intervals)));
    assert_eq!(fixture.partition.get_suspension_reason(), None);
}

#[test]
fn keep_a_table_readable_that_moves_to_a_partition_without_the_lost_interval() {
    let (mut origin, mut destination) = (Fixture::new(), Fixture::default());
    origin.confirmed = Some(Timestamp(90));
    origin.apply(100, Command::Transaction(create_write(1, "a")));
    let intervals = origin.complete_forced_recovery();
    origin.accept_table(500);
    origin.move_table(&mut destination, 0);
    destination.apply(600, Command::UpdateLosses(LossUpdate::Record(intervals)));
    assert!(destination.partition.check_acceptance(TABLE).is_ok());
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
