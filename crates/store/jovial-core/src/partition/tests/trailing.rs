//! Trailing holds. Lags are whole milliseconds, so these tests use larger timestamps than the others.

use jovial_proto::CollectionTimes;
use jovial_proto::data::LagDeclaration;

use super::*;

const ACCEPTED: Applied = Applied::Outcome(Ok(Outcome::Missing(Vec::new())));
const UNDECLARED: Applied = Applied::Outcome(Ok(Outcome::Undeclared));

fn create_sinces(sinces: &[(CollectionId, u64)]) -> CollectionTimes {
    sinces.iter().map(|(collection, since)| (*collection, Timestamp(*since))).collect()
}

fn declare_lags(generation: u64, total_count: u32, lags: &[(CollectionId, u32)]) -> Mutation {
    let sinces = lags.iter().map(|(collection, _)| (*collection, Timestamp::MIN)).collect();
    let lags_ms = lags.iter().map(|(_, lag_ms)| *lag_ms).collect();
    let declaration = LagDeclaration { generation, total_count, sinces, lags_ms };
    Mutation::DeclareLags { hold: 1, declaration }
}

fn advance_holds(generation: u64, frontier: u64, exceptions: &[(CollectionId, u64)]) -> Mutation {
    let (frontier, exceptions) = (Timestamp(frontier), create_sinces(exceptions));
    Mutation::AdvanceHolds { hold: 1, generation, frontier, exceptions }
}

/// Holds `TABLE` and `SOURCE` at 50, with lags of 1 ms and 2 ms in generation 1.
fn create_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.mutate(100, create_hold(TABLE, 50));
    fixture.mutate(101, create_hold(SOURCE, 50));
    assert_eq!(fixture.mutate(102, declare_lags(1, 2, &[(TABLE, 1), (SOURCE, 2)])), ACCEPTED);
    fixture
}

fn get_holds(fixture: &Fixture) -> [u64; 2] {
    let lowest = fixture.partition.holds.find_lowest(&[TABLE, SOURCE]);
    [0, 1].map(|index| lowest[index].unwrap().1.0)
}

#[test]
fn raise_each_hold_by_its_lag_unless_it_is_an_exception() {
    let mut fixture = create_fixture();
    assert_eq!(fixture.mutate(103, advance_holds(1, 2100, &[])), ACCEPTED);
    assert_eq!(get_holds(&fixture), [1100, 100]);
    fixture.mutate(104, advance_holds(1, 2500, &[(SOURCE, 120)]));
    assert_eq!(get_holds(&fixture), [1500, 120]);
    // A late advance neither lowers a hold nor ends the exception.
    fixture.mutate(105, advance_holds(1, 2110, &[(TABLE, 60)]));
    assert_eq!(get_holds(&fixture), [1500, 120]);
    fixture.mutate(106, advance_holds(1, 2500, &[]));
    assert_eq!(get_holds(&fixture), [1500, 500]);
}

#[test]
fn keep_since_at_trailing_hold_of_paused_or_fenced_owner() {
    let mut fixture = create_fixture();
    fixture.mutate(103, advance_holds(1, 1080, &[]));
    let refused = Applied::Outcome(Err(Rejection::Refused(Refusal::StaleLeaseToken)));
    assert_eq!(fixture.mutate(EXPIRY.0, advance_holds(1, 1900, &[])), refused);
    fixture.advance_sinces(50_000);
    assert_eq!(fixture.get_frontiers(TABLE).0, 80);
}

#[test]
fn ignore_late_advance_for_hold_that_was_acquired_again() {
    let mut fixture = create_fixture();
    fixture.mutate(104, Mutation::ReleaseHolds { hold: 1, collections: vec![TABLE] });
    fixture.mutate(105, create_hold(TABLE, 60));
    assert_eq!(fixture.mutate(103, advance_holds(1, 3000, &[(TABLE, 90)])), UNDECLARED);
    fixture.mutate(107, declare_lags(2, 2, &[(TABLE, 1), (SOURCE, 2)]));
    assert_eq!(fixture.mutate(106, advance_holds(1, 3000, &[])), UNDECLARED);
    assert_eq!(get_holds(&fixture), [60, 50]);
}

#[test]
fn advance_only_after_last_part_of_declaration() {
    let mut fixture = create_fixture();
    fixture.mutate(103, declare_lags(2, 2, &[(SOURCE, 1)]));
    assert_eq!(fixture.mutate(104, advance_holds(2, 3000, &[])), UNDECLARED);
    fixture.mutate(105, declare_lags(2, 2, &[(TABLE, 2)]));
    assert_eq!(fixture.mutate(106, advance_holds(2, 3000, &[])), ACCEPTED);
    assert_eq!(get_holds(&fixture), [1000, 2000]);
}

#[test]
fn export_trailing_hold_at_its_timestamp_and_end_declaration() {
    let mut fixture = create_fixture();
    fixture.mutate(103, advance_holds(1, 1080, &[]));
    let export = Export { move_id: 0, destination: GroupId(9) };
    fixture.place(TABLE, false, PlacementRole::Owner(Some(export)));
    fixture.apply(110, Command::Freeze { collection: TABLE, move_id: 0 });
    assert_eq!(fixture.mutate(120, advance_holds(1, 3000, &[])), UNDECLARED);
    let missing = Applied::Outcome(Ok(Outcome::Missing(vec![TABLE])));
    assert_eq!(fixture.mutate(121, declare_lags(2, 2, &[(TABLE, 1), (SOURCE, 2)])), missing);
    fixture.mutate(122, advance_holds(2, 3000, &[]));
    assert_eq!(get_holds(&fixture), [80, 1000]);
    let moved = fixture.partition.export_collection(TABLE).unwrap();
    assert_eq!(moved.holds[0].sinces, create_sinces(&[(TABLE, 80)]));
}

#[test]
fn stop_trailing_on_dropped_source() {
    let mut fixture = create_fixture();
    fixture.place(SOURCE, true, PlacementRole::Owner(None));
    assert_eq!(fixture.mutate(120, advance_holds(1, 3000, &[])), UNDECLARED);
    fixture.mutate(121, declare_lags(2, 2, &[(TABLE, 1), (SOURCE, 2)]));
    fixture.mutate(122, advance_holds(2, 3000, &[]));
    assert_eq!(get_holds(&fixture), [2000, 50]);
}

#[test]
fn complete_a_partial_checkpoint_with_the_holds_at_its_index() {
    let mut fixture = create_fixture();
    let sinces = Vec::from_iter((1000..102_000).map(|id| (CollectionId(id), Timestamp(7))));
    fixture.partition.holds.acquire_holds((LeaseId(9), 1), &sinces, Timestamp(7), <_>::default());
    let expected = fixture.partition.encode();
    let (state, completion) =
        fixture.partition.encode_partially(jovial_types::ClusterVersion::LATEST);
    assert!(state.len() < 1000 && fixture.partition.encode() == expected);
    assert_eq!(fixture.mutate(103, advance_holds(1, 2100, &[])), ACCEPTED);
    let checkpoint = crate::storage::Checkpoint { state, ..<_>::default() };
    let partial = crate::storage::PartialCheckpoint { checkpoint, completion };
    assert!(partial.complete_state().state == expected);
}
