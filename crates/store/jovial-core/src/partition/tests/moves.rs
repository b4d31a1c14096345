//! Moves that are cancelled, that fail, or that meet a drop or a forced recovery.

use jovial_proto::read::Cursor;

use super::*;
use crate::control::CopyState;

const SECOND: u64 = 1_000_000;
const EXPORT: PlacementRole =
    PlacementRole::Owner(Some(Export { move_id: 0, destination: GroupId(3) }));
const IMPORT: PlacementRole = PlacementRole::Destination { move_id: 0, origin: GroupId(2) };
const FREEZE: Command = Command::Freeze { collection: TABLE, move_id: 0 };

impl Fixture {
    fn import_round(&mut self, page_count: u64, moved: Option<MovedCollection>) {
        for remaining_count in (0..page_count).rev() {
            let next = (remaining_count > 0).then(|| Cursor {
                timestamp: Timestamp::MIN,
                target_index: 0,
                key: "k".into(),
                value: "v".into(),
            });
            let page = ImportPage {
                collection: TABLE,
                move_id: 0,
                page_index: self.partition.imports[&TABLE].progress.page_count,
                page: Some(ReadPage { next, ..ReadPage::default() }),
                moved: moved.clone(),
            };
            self.apply(0, Command::Import(Box::new(page)));
        }
    }

    fn stage_chunk(&mut self, stamp: u64, stage: u64) -> Applied {
        let mut attempt = create_attempt(stamp);
        attempt.lease_token.expiry = Timestamp::MAX;
        let mutation = Mutation::Stage { collection: TABLE, stage, rows: create_rows("a") };
        self.apply(stamp, Command::Mutate(attempt, mutation))
    }

    fn get_failure(&self) -> Option<&str> {
        self.partition.failed_moves().get(&TABLE).map(|(_, reason)| reason.as_str())
    }
}

/// Returns an origin and a destination that wait for the catalog to finish the move of a held table.
fn create_frozen_pair() -> (Fixture, Fixture) {
    let (mut origin, mut destination) = (Fixture::new(), Fixture::default());
    origin.mutate(100, create_hold(TABLE, 50));
    origin.place(TABLE, false, EXPORT);
    origin.apply(110, FREEZE);
    destination.place(TABLE, false, IMPORT);
    destination.import_round(1, origin.partition.export_collection(TABLE));
    (origin, destination)
}

#[test]
fn serve_at_the_destination_only_when_the_catalog_has_finished_the_move() {
    let (_, mut destination) = create_frozen_pair();
    assert!(destination.partition.has_imported(TABLE, 0));
    destination.apply(500, Command::AdvanceSinces);
    assert_eq!(destination.describe(TABLE), None);
    destination.finish_move(0);
    destination.apply(600, Command::AdvanceSinces);
    assert_eq!(destination.get_frontiers(TABLE), (50, 601));
}

#[test]
fn serve_at_the_origin_again_after_a_cancellation() {
    let (mut origin, mut destination) = create_frozen_pair();
    origin.place(TABLE, false, PlacementRole::Owner(None));
    origin.apply(0, FREEZE);
    assert_eq!(origin.apply(200, Command::Transaction(create_write(1, "a"))), committed_at(200));
    destination.apply(0, Command::ApplyCatalog { version: 2, placements: vec![(TABLE, None)] });
    assert_eq!(
        (destination.partition.list_copies(), destination.partition.hold_count()),
        (vec![], 0)
    );
}

#[test]
fn serve_a_returned_table_and_refuse_the_times_of_its_other_owner() {
    let (mut origin, _) = create_frozen_pair();
    origin.place(
        TABLE,
        false,
        PlacementRole::FormerOwner(Export { move_id: 0, destination: GroupId(3) }),
    );
    assert_eq!(
        (origin.describe(TABLE), origin.partition.list_exported_copies()),
        (None, vec![TABLE])
    );
    origin.apply_placement(
        500,
        TABLE,
        Placement { arrival: Some(0), move_count: 2, ..create_placement(TABLE) },
    );
    assert_eq!(origin.describe(TABLE).unwrap().gaps, [(Timestamp(110), Timestamp(500))]);
}

#[test]
fn refuse_the_times_of_another_owner_after_losing_a_move_back() {
    let (mut origin, _) = create_frozen_pair();
    let placement = Placement { arrival: Some(1), move_count: 2, ..create_placement(TABLE) };
    origin.apply_placement(500, TABLE, placement);
    assert_eq!(origin.describe(TABLE).unwrap().gaps, [(Timestamp(110), Timestamp(500))]);
}

#[test]
fn report_a_lost_move_back_while_the_former_owner_has_a_later_copy() {
    let role = PlacementRole::NewOwner;
    for mut origin in [Fixture::new(), create_frozen_pair().0] {
        let placement =
            Placement { role, arrival: Some(1), move_count: 2, ..create_placement(TABLE) };
        origin.apply_placement(500, TABLE, placement);
        assert_eq!(origin.describe(TABLE), None);
        assert!(matches!(origin.effects.last(), Some(Effect::Removed(TABLE))));
    }
}

#[test]
fn stop_the_upper_of_a_table_that_is_dropped_while_frozen() {
    let (mut origin, _) = create_frozen_pair();
    origin.place(TABLE, true, PlacementRole::Owner(None));
    origin.apply(500, Command::AdvanceSinces);
    assert_eq!(origin.get_frontiers(TABLE), (50, 111));
}

#[test]
fn report_a_lost_import_instead_of_serving_an_empty_or_older_table() {
    let mut partial = Fixture::default();
    partial.place(TABLE, false, IMPORT);
    for mut destination in [Fixture::default(), partial, create_frozen_pair().1] {
        destination.finish_move(2);
        assert_eq!(destination.describe(TABLE), None);
        assert!(matches!(destination.effects.last(), Some(Effect::Removed(TABLE))));
    }
}

#[test]
fn import_again_over_a_copy_whose_departure_was_lost() {
    let mut destination = Fixture::new();
    destination.place(TABLE, false, IMPORT);
    assert!(!destination.partition.has_imported(TABLE, 0));
    assert_eq!(destination.describe(TABLE), None);
}

#[test]
fn keep_copies_from_catalog_versions_below_a_fence() {
    let (origin, destination) = create_frozen_pair();
    for (mut fixture, expected) in
        [(origin, CopyState::Exported), (destination, CopyState::Imported)]
    {
        fixture.apply(0, Command::FenceCatalog { version: 9 });
        fixture.apply(0, Command::ApplyCatalog { version: 8, placements: vec![(TABLE, None)] });
        let copy = fixture.partition.list_copies().remove(0);
        assert_eq!((&*copy.name, copy.state), ("tenant/1", expected));
    }
}

#[test]
fn fail_a_move_that_stays_frozen() {
    let (mut origin, _) = create_frozen_pair();
    origin.apply(5 * SECOND, Command::AdvanceSinces);
    assert_eq!(origin.get_failure(), None);
    origin.apply(6 * SECOND, Command::AdvanceSinces);
    assert_eq!(origin.get_failure(), Some("the collection was frozen for more than 5s"));
    origin.place(TABLE, false, PlacementRole::Owner(None));
    assert_eq!(origin.get_failure(), None);
}

#[test]
fn freeze_when_the_active_stages_have_ended() {
    let mut origin = Fixture::new();
    origin.stage_chunk(100, 1);
    origin.place(TABLE, false, EXPORT);
    origin.apply(110, FREEZE);
    assert_eq!(origin.stage_chunk(120, 2), refused_with(Refusal::Moved { collection: TABLE }));
    assert_eq!(origin.stage_chunk(130, 1), Applied::Outcome(Ok(Outcome::Done)));
    assert!(!origin.partition.is_freeze_due(TABLE, Timestamp(130)));
    let mut transaction = create_write(1, "a");
    transaction.part.staged_writes.push((TABLE, StagedRows { stage: 1, chunk_count: 2 }));
    assert_eq!(origin.apply(140, Command::Transaction(transaction)), committed_at(140));
    assert!(!origin.partition.is_freeze_due(TABLE, Timestamp(139)));
    assert!(origin.partition.is_freeze_due(TABLE, Timestamp(140)));
}

#[test]
fn accept_new_stages_after_draining_for_four_seconds() {
    let mut origin = Fixture::new();
    origin.stage_chunk(100, 1);
    origin.place(TABLE, false, EXPORT);
    origin.apply(110, FREEZE);
    let refusal = refused_with(Refusal::Moved { collection: TABLE });
    assert_eq!(origin.stage_chunk(4 * SECOND - SECOND / 10, 2), refusal);
    let accepted = Applied::Outcome(Ok(Outcome::Done));
    assert_eq!(origin.stage_chunk(4 * SECOND + SECOND / 10, 3), accepted);
}

/// See journal/bugs/move-delays-staged-commit.md.
#[test]
#[should_panic(expected = "the move refused every new stage")]
fn accept_a_new_stage_within_five_seconds_during_a_move() {
    let mut origin = Fixture::new();
    origin.stage_chunk(100, 1);
    origin.place(TABLE, false, EXPORT);
    origin.apply(110, FREEZE);
    let is_accepted = (0..=51).any(|step| {
        let stamp = 120 + step * SECOND / 10;
        // The active stage commits after 3.9 s, so the freeze directly follows the wait for it.
        if step == 39 {
            let mut transaction = create_write(1, "a");
            transaction.attempt.lease_token.expiry = Timestamp::MAX;
            transaction.part.staged_writes.push((TABLE, StagedRows { stage: 1, chunk_count: 1 }));
            assert_eq!(origin.apply(stamp, Command::Transaction(transaction)), committed_at(stamp));
            origin.apply(stamp + 1, FREEZE);
        }
        origin.stage_chunk(stamp + 2, 2 + step)
            != refused_with(Refusal::Moved { collection: TABLE })
    });
    assert!(is_accepted, "the move refused every new stage for 5.1 s");
}

#[test]
fn fail_a_move_under_endless_staging() {
    let mut origin = Fixture::new();
    origin.stage_chunk(100, 1);
    origin.place(TABLE, false, EXPORT);
    origin.apply(110, FREEZE);
    for stage in 6..=31 {
        assert_eq!(origin.get_failure(), None);
        assert_eq!(origin.stage_chunk(stage * SECOND, stage), Applied::Outcome(Ok(Outcome::Done)));
        origin.apply(0, Command::AdvanceSinces);
    }
    assert_eq!(origin.get_failure(), Some("staged writes were in progress for more than 30s"));
}

#[test]
fn freeze_or_fail_whatever_the_lengths_of_the_rounds() {
    for (page_counts, is_caught_up, has_failed) in [
        (&[1][..], false, false),
        (&[100, 30, 9, 3], false, false),
        (&[100, 30, 9, 3, 1], true, false),
        (&[100, 12, 12], true, false),
        (&[1, 1, 40], false, false),
        (&[40, 38, 36, 34], false, true),
    ] {
        let mut destination = Fixture::default();
        destination.place(TABLE, false, IMPORT);
        page_counts.iter().for_each(|page_count| destination.import_round(*page_count, None));
        let progress = &destination.partition.imports[&TABLE].progress;
        let actual = (progress.is_caught_up, destination.get_failure().is_some());
        assert_eq!(actual, (is_caught_up, has_failed), "page_counts={page_counts:?}");
    }
}

#[test]
fn count_no_compaction_lag_for_a_frozen_copy() {
    let (mut origin, mut destination) = create_frozen_pair();
    let export = Export { move_id: 0, destination: GroupId(3) };
    origin.place(TABLE, false, PlacementRole::FormerOwner(export));
    for fixture in [&mut origin, &mut destination] {
        // A longer step would be a jump of the timeline, which adds no lag.
        for step in 1..=60 {
            fixture.apply(step * SECOND, Command::AdvanceSinces);
        }
        assert!(fixture.partition.get_compaction_lag() < Duration::from_secs(1));
    }
    destination.finish_move(0);
    assert!(destination.partition.get_compaction_lag() > Duration::from_secs(50));
}

#[test]
fn count_a_hold_only_at_the_partition_that_serves_its_table() {
    let (mut origin, mut destination) = create_frozen_pair();
    let export = Export { move_id: 0, destination: GroupId(3) };
    origin.place(TABLE, false, PlacementRole::FormerOwner(export));
    destination.finish_move(0);
    assert_eq!([origin, destination].map(|it| it.partition.hold_count()), [0, 1]);
}
