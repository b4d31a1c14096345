//! A recovered catalog does not take a name for unused whose collection it may have lost.

use std::time::Duration;

use jovial_proto::LeaseToken;
use jovial_proto::control::{CatalogMutation, NewCollection, Predecessor};
use jovial_proto::data::{Append, Attempt, Mutation};
use jovial_types::{CollectionId, CollectionKind, GroupId, LeaseId, Timestamp};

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

/// Returns the predecessor of `NAME` after `recovery`. Creates the name if it is free.
fn recover_predecessor(
    mut catalog: TestCatalog,
    recovery: Action,
    partition: &Partition,
) -> Predecessor {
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
