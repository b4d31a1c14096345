//! A recovered catalog does not take a name for unused whose collection it may have lost.

use std::time::Duration;

use jovial_proto::LeaseToken;
use jovial_proto::control::{CatalogMutation, NewCollection, Predecessor, TenantState};
use jovial_proto::data::{Append, Attempt, Mutation};
use jovial_types::{CollectionId, CollectionKind, GroupId, LeaseId, TenantId, Timestamp};

use super::recovery::Reconciliation;
use super::state::{Action, Maintenance};
use super::tests::TestCatalog;
use crate::control::CollectionReport;
use crate::partition::{Command, Entry, Partition, Placement, PlacementRole};

const NAME: &str = "t/source";
const SOURCE: CollectionId = CollectionId(1);
const SUCCESSOR: CollectionId = CollectionId(2);

fn apply_command(partition: &mut Partition, command: Command) {
    let entry = Entry::new(Timestamp(10), partition.closed(), vec![command]);
    partition.apply_entry(&entry, &mut Vec::new(), drop);
}

fn build_placement() -> Placement {
    Placement {
        name: NAME.into(),
        kind: CollectionKind::Source,
        retention: Duration::ZERO,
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

fn apply_placement(partition: &mut Partition, id: CollectionId, placement: Option<Placement>) {
    apply_command(
        partition,
        Command::ApplyCatalog { version: 1, placements: vec![(id, placement)] },
    );
}

fn create_partition_with_closed_source() -> Partition {
    let mut partition = Partition::default();
    apply_placement(&mut partition, SOURCE, Some(build_placement()));
    let close = Append {
        collection: SOURCE,
        generation: 1,
        new_upper: Timestamp::MAX,
        ..Append::default()
    };
    let lease_token = LeaseToken { lease: LeaseId(1), expiry: Timestamp::MAX, signature: [0; 16] };
    let mutations = [Mutation::OpenWriters(vec![(SOURCE, None)]), Mutation::Append(close)];
    for (sequence, mutation) in (1..).zip(mutations) {
        let attempt = Attempt { lease_token, sequence, watermark: 0 };
        apply_command(&mut partition, Command::Mutate(attempt, mutation));
    }
    partition
}

fn create_partition_with_dropped_source(is_deleted: bool) -> Partition {
    let mut partition = create_partition_with_closed_source();
    apply_placement(
        &mut partition,
        SOURCE,
        Some(Placement { is_dropped: true, ..build_placement() }),
    );
    if is_deleted {
        apply_placement(&mut partition, SOURCE, None);
    }
    partition
}

fn create_catalog(has_source: bool) -> TestCatalog {
    let mut catalog = TestCatalog::with_zones(&[""]);
    if has_source {
        let (kind, retention) = (CollectionKind::Source, Duration::ZERO);
        let collections = vec![NewCollection { name: NAME.into(), kind, retention }];
        catalog
            .mutate(CatalogMutation::CreateCollections { collections, allow_existing: false })
            .unwrap();
    }
    catalog
}

fn recover_catalog(catalog: &mut TestCatalog, recovery: Action, partition: &Partition) {
    catalog.apply(recovery).unwrap();
    let report = CollectionReport {
        copies: Some(partition.list_copies()),
        deleted: partition.list_deleted(),
        ..Default::default()
    };
    let version = catalog.state.view.recovery_version().unwrap();
    let reconciliation =
        Reconciliation::new(&catalog.state, version, &[(GroupId(2), report)].into());
    catalog.apply(Action::Reconcile(reconciliation)).unwrap();
    catalog.apply(Action::ConfirmRecovery).unwrap();
}

/// Returns the predecessor of `NAME` after `recovery`. Creates the name if it is free.
fn recover_predecessor(
    mut catalog: TestCatalog,
    recovery: Action,
    partition: &Partition,
) -> Predecessor {
    recover_catalog(&mut catalog, recovery, partition);
    assert_eq!(catalog.create(&["other/source"]).unwrap()[0].predecessor, Predecessor::Unrecorded);
    let adopted = catalog.state.view.find_collection(NAME).map(|entry| entry.predecessor);
    adopted.unwrap_or_else(|| catalog.create(&[NAME]).unwrap()[0].predecessor)
}

#[test]
fn treat_name_of_dropped_source_as_used_after_recovery() {
    for flags in 0..16 {
        let [has_source, is_deleted, has_successor, is_vouched] =
            [1, 2, 4, 8].map(|bit| flags & bit != 0);
        let mut partition = create_partition_with_dropped_source(is_deleted);
        apply_placement(&mut partition, SUCCESSOR, has_successor.then(build_placement));
        let recovery = if is_vouched { Action::RecoverAfterVouch } else { Action::Recover };
        let predecessor = recover_predecessor(create_catalog(has_source), recovery, &partition);
        assert_ne!(predecessor, Predecessor::None, "flags={flags}");
    }
}

#[test]
fn keep_name_of_removed_source_recent_across_recovery() {
    let mut catalog = create_catalog(true);
    catalog.mutate(CatalogMutation::DropCollections(vec![SOURCE])).unwrap();
    let removal = Maintenance { removed_collections: vec![SOURCE], ..Default::default() };
    catalog.apply(Action::Maintain(removal)).unwrap();
    let partition = create_partition_with_dropped_source(true);
    assert_eq!(recover_predecessor(catalog, Action::Recover, &partition), Predecessor::Recent);
}

#[test]
fn list_highest_id_in_snapshot_once_it_is_removed() {
    let list_removed =
        |it: &TestCatalog| super::leader::create_follower_snapshot(&it.state).removed_collections;
    let mut catalog = create_catalog(true);
    catalog.mutate(CatalogMutation::DropCollections(vec![SOURCE])).unwrap();
    assert_eq!(list_removed(&catalog), []);
    let removal = Maintenance { removed_collections: vec![SOURCE], ..Default::default() };
    catalog.apply(Action::Maintain(removal)).unwrap();
    assert_eq!(list_removed(&catalog), [SOURCE]);
}

/// Returns a catalog whose only tenant has had `SOURCE`, and is being erased.
fn create_erasing_catalog() -> TestCatalog {
    let mut catalog = create_catalog(true);
    catalog.mutate(CatalogMutation::DropTenant(TenantId(1))).unwrap();
    let removal = Maintenance { removed_collections: vec![SOURCE], ..Default::default() };
    catalog.apply(Action::Maintain(removal)).unwrap();
    catalog.apply(Action::BeginErasure(Timestamp(10))).unwrap();
    assert_eq!(catalog.state.view.find_tenant("t").unwrap().state, TenantState::Erasing);
    catalog
}

#[test]
fn revive_erasing_tenant_only_for_a_collection_that_lost_entries_created() {
    for (id, expected_state) in [(SOURCE, None), (SUCCESSOR, Some(TenantState::Active))] {
        let (mut catalog, mut partition) = (create_erasing_catalog(), Partition::default());
        let erasure = catalog.state.view.erasure();
        apply_placement(&mut partition, id, Some(build_placement()));
        recover_catalog(&mut catalog, Action::Recover, &partition);
        catalog.apply(Action::FinishErasure { unerased_nodes: Vec::new() }).unwrap();
        let view = &catalog.state.view;
        assert_eq!(view.find_tenant("t").map(|tenant| tenant.state), expected_state);
        assert_eq!(view.find_collection(NAME).is_some(), expected_state.is_some());
        assert_eq!(view.erasure(), erasure);
    }
}

#[test]
fn report_drops_of_an_erased_tenant_to_a_late_watch() {
    let (version, mut catalog) =
        (create_catalog(true).state.view.version(), create_erasing_catalog());
    catalog.apply(Action::FinishErasure { unerased_nodes: Vec::new() }).unwrap();
    let changes = catalog.state.get_collection_changes(Some("t"), version).collections;
    assert_eq!(Vec::from_iter(changes.iter().map(|it| (it.id, it.is_dropped))), [(SOURCE, true)]);
}

/// An open bug: see `journal/bugs/recover-repeats-unseen-id.md`.
#[test]
#[should_panic(expected = "a collection id is used twice")]
fn issue_other_ids_in_a_recovery_from_an_image_that_precedes_an_earlier_one() {
    let [first, second] = ["t/first", "t/second"].map(|name| {
        let mut catalog = create_catalog(false);
        recover_catalog(&mut catalog, Action::Recover, &Partition::default());
        catalog.create(&[name]).unwrap()[0].id
    });
    assert!(first != second, "a collection id is used twice: id={first}");
}
