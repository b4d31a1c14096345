use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jovial_proto::control::{
    AheadInterval, Bootstrap, CatalogMutation, CollectionEntry, ControlResponse, DEFAULT_RETENTION,
    Floors, NewCollection, NodeAddress, Predecessor, Quota, RestoreStep, create_catalog_token,
};
use jovial_types::{CollectionId, CollectionKind, ErrorKind, GroupId, NodeId, Result, Timestamp};

use super::health::ClusterHealth;
use super::placement::{PARTITIONS_PER_NODE, ReplicaCounts};
use super::recovery::Reconciliation;
use super::reports::CollectionReports;
use super::state::{Action, Command, MAX_OUTCOMES, Maintenance};
use super::tenants::ErasurePlanner;
use super::{CatalogState, CatalogView, DEFAULT_REBUILD_DELAY};
use crate::Monotonic;
use crate::control::{
    CollectionCopy, CollectionReport, CopyState, Stored, StoredVersion, parse_golden_file,
};

pub(super) struct TestCatalog {
    pub state: CatalogState,
    last_token: u64,
}

fn create_mutation(names: &[impl AsRef<str>], allow_existing: bool) -> CatalogMutation {
    let collections = names.iter().map(|name| NewCollection {
        name: name.as_ref().to_owned(),
        kind: CollectionKind::Table,
        retention: DEFAULT_RETENTION,
    });
    CatalogMutation::CreateCollections { collections: collections.collect(), allow_existing }
}

fn get_entries(response: ControlResponse) -> Vec<CollectionEntry> {
    let ControlResponse::Collections { collections, .. } = response else { panic!("{response:?}") };
    collections.into_iter().flatten().collect()
}

impl TestCatalog {
    pub fn with_zones(zones: &[&str]) -> Self {
        let create_node = |(index, zone): (usize, &&str)| NodeAddress {
            address: format!("node:{index}"),
            zone: zone.to_string(),
        };
        let nodes = zones.iter().enumerate().map(create_node).collect();
        let mut catalog = Self { state: CatalogState::default(), last_token: 0 };
        catalog.apply(Action::Initialize(Bootstrap { nodes, ..Bootstrap::default() })).unwrap();
        catalog
    }

    pub fn apply(&mut self, action: Action) -> Result<ControlResponse> {
        let command = Command { timestamp: Timestamp(1), action };
        crate::control::apply_recorded(&mut self.state, command, |state, command| {
            state.apply_entry(1, &command.encode())
        })
    }

    pub fn mutate(&mut self, mutation: CatalogMutation) -> Result<ControlResponse> {
        self.last_token += 1;
        self.resend(create_catalog_token(self.state.outcome_count, self.last_token), mutation)
    }

    fn resend(&mut self, token: u128, mutation: CatalogMutation) -> Result<ControlResponse> {
        self.apply(Action::Mutate {
            token,
            principal: "operator".into(),
            mutation,
            name_versions: Default::default(),
        })
    }

    pub fn create(&mut self, names: &[impl AsRef<str>]) -> Result<Vec<CollectionEntry>> {
        self.mutate(create_mutation(names, false)).map(get_entries)
    }

    fn create_hidden(&mut self, names: &[&str]) -> Result<Vec<CollectionId>> {
        let CatalogMutation::CreateCollections { collections, .. } = create_mutation(names, false)
        else {
            unreachable!()
        };
        let response = self.mutate(CatalogMutation::CreateHiddenCollections(collections))?;
        Ok(get_entries(response).iter().map(|entry| entry.id).collect())
    }

    fn drop_and_remove(&mut self, collection: CollectionId) {
        self.mutate(CatalogMutation::DropCollections(vec![collection])).unwrap();
        let maintenance =
            Maintenance { removed_collections: vec![collection], ..Default::default() };
        self.apply(Action::Maintain(maintenance)).unwrap();
    }

    fn reconcile(
        &mut self,
        copies: BTreeMap<GroupId, Vec<CollectionCopy>>,
        deleted: &[CollectionId],
    ) {
        let create_report = |(partition, copies)| {
            let (copies, deleted) = (Some(copies), deleted.to_vec());
            (partition, CollectionReport { copies, deleted, ..Default::default() })
        };
        self.reconcile_reports(&copies.into_iter().map(create_report).collect());
    }

    fn reconcile_reports(&mut self, reports: &BTreeMap<GroupId, CollectionReport>) {
        let version = self.state.view.recovery_version().unwrap();
        self.apply(Action::Reconcile(Reconciliation::new(&self.state, version, reports))).unwrap();
    }

    fn apply_at(&mut self, timestamp: Timestamp, action: Action) {
        self.state.apply_entry(1, &Command { timestamp, action }.encode()).unwrap();
    }

    fn list_names(&self, tenant: Option<&str>, after: Option<&str>) -> Vec<&str> {
        self.state.view.iter_names(tenant, after).map(|entry| &*entry.name).collect()
    }
}

#[test]
fn spread_initial_leaders_and_replicas_evenly() {
    for node_count in [1, 3, 4, 5, 12, 48] {
        let catalog = TestCatalog::with_zones(&vec![""; node_count]);
        let topology = catalog.state.view.topology();
        let counts = ReplicaCounts::new(topology);
        let voters = &topology.get_group(GroupId::AUTHORITY).unwrap().replicas;
        for node in &topology.nodes {
            if node_count >= 32 && voters.contains(&node.id) {
                assert_eq!(counts.get(node.id).replicas, 0);
                continue;
            }
            let expected = PARTITIONS_PER_NODE * node_count.min(3);
            assert_eq!(counts.get(node.id).leaders, PARTITIONS_PER_NODE);
            assert!(counts.get(node.id).replicas.abs_diff(expected) <= 1, "{counts:?}");
        }
        let expected = if node_count >= 5 { 5 } else { node_count.min(3) };
        assert_eq!(voters.len(), expected);
    }
}

#[test]
fn apply_a_retried_mutation_once() {
    let mut catalog = TestCatalog::with_zones(&[""]);
    let created = catalog.create(&["t/a", "u/b"]).unwrap();
    let retried = catalog.resend(1, create_mutation(&["t/a", "u/b"], false));
    assert_eq!(get_entries(retried.unwrap()), created);
    assert_eq!(catalog.create(&["t/a"]).unwrap_err().kind, ErrorKind::AlreadyExists);

    // Late copies of the create and of the refused create do not revive the dropped name.
    catalog.mutate(CatalogMutation::DropCollections(vec![created[0].id])).unwrap();
    catalog.resend(1, create_mutation(&["t/a", "u/b"], false)).unwrap();
    catalog.resend(create_catalog_token(1, 2), create_mutation(&["t/a"], false)).unwrap_err();
    assert_eq!(catalog.list_names(None, None), ["u/b"]);
}

#[test]
fn answer_a_retried_creation_with_no_other_collection() {
    for allow_existing in [false, true] {
        let mut catalog = TestCatalog::with_zones(&[""]);
        let mutation = create_mutation(&["t/a", "t/b"], allow_existing);
        let created = get_entries(catalog.mutate(mutation.clone()).unwrap());
        catalog.drop_and_remove(created[0].id);
        assert_eq!(catalog.resend(1, mutation.clone()).unwrap_err().kind, ErrorKind::Indeterminate);
        catalog.create(&["t/a"]).unwrap();
        assert_eq!(catalog.resend(1, mutation).unwrap_err().kind, ErrorKind::Indeterminate);
    }
}

#[test]
fn keep_the_limit_that_an_update_of_a_quota_omits() {
    let mut catalog = TestCatalog::with_zones(&[""]);
    for (storage_bytes, write_bytes_per_sec, expected) in [
        (Some(Some(1)), None, (Some(1), None)),
        (None, Some(Some(2)), (Some(1), Some(2))),
        (Some(None), None, (None, Some(2))),
    ] {
        let tenant = "t".to_owned();
        catalog
            .mutate(CatalogMutation::UpdateQuota { tenant, storage_bytes, write_bytes_per_sec })
            .unwrap();
        let quota = catalog.state.view.find_tenant("t").unwrap().quota;
        assert_eq!((quota.storage_bytes, quota.write_bytes_per_sec), expected);
    }
}

#[test]
fn create_all_collections_or_none() {
    let mut catalog = TestCatalog::with_zones(&[""]);
    let existing = catalog.create(&["t/a"]).unwrap();
    for names in [["u/b", "t/a"], ["u/b", "u/b"], ["u/b", "u"], ["u/b", "u/"], ["u/b", "u/\n"]] {
        catalog.create(&names).unwrap_err();
        assert_eq!(catalog.list_names(None, None), ["t/a"]);
        assert!(catalog.state.view.find_tenant("u").is_none());
    }
    let entries =
        get_entries(catalog.mutate(create_mutation(&["u/b", "t/a", "u/b"], true)).unwrap());
    assert_eq!((&entries[1], &entries[0]), (&existing[0], &entries[2]));
}

#[test]
fn keep_a_tenant_together_and_spread_tenants() {
    let mut catalog = TestCatalog::with_zones(&[""; 5]);
    let names: Vec<String> =
        (0..15_000).map(|index| format!("t{}/c{index}", index % 600)).collect();
    for batch in names.chunks(4000) {
        catalog.create(batch).unwrap();
    }
    let view = &catalog.state.view;
    assert_eq!(view.iter_tenants().map(|it| it.id).collect::<BTreeSet<_>>().len(), 600);
    assert!(
        view.iter_collections()
            .all(|it| it.partition == view.get_tenant(it.tenant).unwrap().partition)
    );
    for placement in view.topology().partitions() {
        assert!((700..=800).contains(&view.count_partition(placement.group)));
    }
}

#[test]
fn spread_a_very_large_tenant() {
    let mut catalog = TestCatalog::with_zones(&[""; 3]);
    let names: Vec<String> = (0..150_000).map(|index| format!("t/{index}")).collect();
    for batch in names.chunks(5000) {
        catalog.create(batch).unwrap();
    }
    let view = &catalog.state.view;
    assert!(view.topology().partitions().iter().all(|it| view.count_partition(it.group) <= 20_000));
}

#[test]
fn list_by_tenant_and_cursor() {
    let mut catalog = TestCatalog::with_zones(&[""]);
    catalog.create(&["a/1", "a/2", "a-b/1", "ab/1", "b/1"]).unwrap();
    assert_eq!(catalog.list_names(Some("a"), None), ["a/1", "a/2"]);
    assert_eq!(catalog.list_names(Some("a"), Some("a/1")), ["a/2"]);
    assert_eq!(catalog.list_names(Some("b"), Some("a/1")), ["b/1"]);
    assert_eq!(catalog.list_names(None, Some("a/2")), ["ab/1", "b/1"]);
}

#[test]
fn reuse_a_name_while_the_dropped_collection_is_held() {
    let mut catalog = TestCatalog::with_zones(&[""]);
    let old = catalog.create(&["t/a"]).unwrap()[0].id;
    catalog.mutate(CatalogMutation::DropCollections(vec![old])).unwrap();
    let new = catalog.create(&["t/a"]).unwrap()[0].id;
    assert!(catalog.state.view.get_collection(old).unwrap().is_dropped);

    let maintenance = Maintenance { removed_collections: vec![old, new], ..Default::default() };
    catalog.apply(Action::Maintain(maintenance)).unwrap();
    assert!(catalog.state.view.get_collection(old).is_none());
    assert_eq!(catalog.state.view.find_collection("t/a").unwrap().id, new);
}

#[test]
fn ignore_the_report_of_an_earlier_move() {
    let mut catalog = TestCatalog::with_zones(&[""]);
    let id = catalog.create(&["t/a"]).unwrap()[0].id;
    let start_move = |partition| CatalogMutation::MoveCollections {
        collections: vec![id],
        partition: GroupId(partition),
    };
    let finish_move =
        Action::Maintain(Maintenance { finished_moves: vec![(id, 0)], ..Default::default() });
    catalog.mutate(start_move(3)).unwrap();
    assert_eq!(catalog.mutate(start_move(4)).unwrap_err().kind, ErrorKind::Conflict);
    assert_eq!(catalog.mutate(start_move(1)).unwrap_err().kind, ErrorKind::NotFound);
    catalog.apply(finish_move.clone()).unwrap();
    catalog.mutate(start_move(4)).unwrap();
    catalog.apply(finish_move).unwrap();
    let entry = catalog.state.view.get_collection(id).unwrap();
    assert_eq!(
        (entry.partition, entry.moving_to, entry.move_count),
        (GroupId(3), Some(GroupId(4)), 1)
    );
}

#[test]
fn rebuild_the_same_view_from_deltas_or_a_checkpoint() {
    let mut catalog = TestCatalog::with_zones(&[""; 3]);
    let ids: Vec<_> =
        catalog.create(&["t/a", "t/b", "u/c"]).unwrap().iter().map(|it| it.id).collect();
    let retention = Duration::from_secs(60);
    catalog.mutate(CatalogMutation::SetRetention { collections: ids.clone(), retention }).unwrap();
    catalog.mutate(CatalogMutation::DropCollections(vec![ids[1]])).unwrap();
    let quota = Quota { storage_bytes: Some(1), write_bytes_per_sec: None };
    catalog.mutate(CatalogMutation::SetQuota { tenant: "v".to_owned(), quota }).unwrap();

    let mut view = CatalogView::default();
    for delta in catalog.state.iter_deltas(0).unwrap() {
        assert!(view.apply_delta(delta));
        assert!(!view.apply_delta(delta));
    }
    assert_eq!(view, catalog.state.view);
    let (_, restored) = CatalogState::decode(&catalog.state.encode());
    assert_eq!(restored.view, view);
    assert_eq!(catalog.state.get_collection_changes(Some("u"), 1).collections.len(), 2);
    assert!(restored.get_collection_changes(None, 1).is_reset);
}

#[test]
fn keep_the_id_of_an_address_and_three_active_nodes() {
    let mut catalog = TestCatalog::with_zones(&[""; 3]);
    let remove = |node| CatalogMutation::RemoveNode { node: NodeId(node) };
    assert_eq!(catalog.mutate(remove(1)).unwrap_err().kind, ErrorKind::Invalid);
    for (address, expected) in [("node:1", 2), ("other:1", 4), ("other:1", 4)] {
        let node = NodeAddress { address: address.to_owned(), zone: String::new() };
        let response = catalog.mutate(CatalogMutation::RegisterNode(node)).unwrap();
        assert!(matches!(response, ControlResponse::Registered { node, .. } if node.0 == expected));
    }
    assert_eq!(catalog.mutate(remove(9)).unwrap_err().kind, ErrorKind::NotFound);
    catalog.mutate(remove(1)).unwrap();
    assert_eq!(catalog.mutate(remove(2)).unwrap_err().kind, ErrorKind::Invalid);
    assert_eq!(catalog.state.events.list_events(0, 1)[0].principal.as_deref(), Some("operator"));
}

#[test]
fn ignore_the_report_of_a_move_that_has_been_ended() {
    let mut catalog = TestCatalog::with_zones(&[""]);
    let id = catalog.create_hidden(&["t/a"]).unwrap()[0];
    let abandon = |move_id| Action::AbandonMoves([(id, (move_id, "reason".to_owned()))].into());
    let endings = [
        None,
        Some(CatalogMutation::CancelMoves(vec![id])),
        Some(CatalogMutation::PublishCollections(vec![id])),
        Some(CatalogMutation::DropCollections(vec![id])),
    ];
    for (move_id, ending) in (0u32..).zip(endings) {
        let (collections, partition) = (vec![id], GroupId(3));
        catalog.mutate(CatalogMutation::MoveCollections { collections, partition }).unwrap();
        catalog.apply(abandon(move_id.wrapping_sub(1))).unwrap();
        assert_eq!(catalog.state.view.iter_moving().len(), 1);
        match ending {
            Some(mutation) => catalog.mutate(mutation).unwrap(),
            None => catalog.apply(abandon(move_id)).unwrap(),
        };
        let finished_moves = vec![(id, move_id)];
        catalog
            .apply(Action::Maintain(Maintenance { finished_moves, ..Default::default() }))
            .unwrap();
        let entry = catalog.state.view.get_collection(id).unwrap();
        assert_eq!((entry.partition, entry.moving_to), (GroupId(2), None));
    }
}

#[test]
fn rebuild_lost_entries_from_the_most_recent_copies() {
    let mut catalog = TestCatalog::with_zones(&[""]);
    let names = ["t/same", "t/moved", "t/frozen", "t/finished", "t/removed", "t/reused"];
    let entries = catalog.create(&names).unwrap();
    let copy = |index: usize, move_count, state| CollectionCopy {
        move_count,
        state,
        ..(&entries[index]).into()
    };
    let create = |id, name: &str| CollectionCopy {
        id: CollectionId(id),
        name: name.into(),
        ..copy(0, 0, CopyState::Served)
    };
    let origin = [
        (0, CopyState::Served),
        (1, CopyState::Exported),
        (2, CopyState::Exported),
        (5, CopyState::Served),
    ];
    let destination = vec![
        copy(1, 1, CopyState::Served),
        copy(2, 0, CopyState::Imported),
        copy(3, 0, CopyState::Imported),
        create(7, "t/reused"),
        create(8, "u/new"),
        create(9, ""),
    ];
    let origin = origin.map(|(index, state)| copy(index, 0, state)).to_vec();
    let copies = BTreeMap::from([(GroupId(2), origin), (GroupId(3), destination)]);
    catalog.apply(Action::RecoverAbove(NOW.0)).unwrap();
    let version = catalog.state.view.recovery_version().unwrap();
    assert!(version > NOW.0);
    catalog.reconcile(copies, &[]);

    let view = &catalog.state.view;
    let describe =
        |it: &CollectionEntry| (it.name.to_string(), it.id.0, it.partition.0, it.arrival);
    let expected = [
        ("lost+found/9", 9, 3, None),
        ("t/finished", 4, 3, Some(0)),
        ("t/frozen", 3, 2, Some(0)),
        ("t/moved", 2, 3, Some(0)),
        ("t/reused", 7, 3, None),
        ("t/same", 1, 2, None),
        ("u/new", 8, 3, None),
    ];
    let expected =
        expected.map(|(name, id, partition, arrival)| (name.to_owned(), id, partition, arrival));
    assert_eq!(Vec::from_iter(view.iter_names(None, None).map(describe)), expected);
    let kept = view.iter_collections().filter_map(|it| Some((&*it.name, it.former_owner?)));
    assert_eq!(Vec::from_iter(kept), [("t/moved", GroupId(2))]);
    assert!([5, 6].iter().all(|id| view.get_collection(CollectionId(*id)).unwrap().is_dropped));
    assert_eq!(view.find_collection("u/new").unwrap().tenant, view.find_tenant("u").unwrap().id);
    assert_eq!(view.recovery_version(), None);
}

/// Recovers the catalog while a table is frozen at both ends of its move from partition 2 to 3, and
/// returns its `partition`, `arrival` and `former_owner`. The origin froze it at timestamp 100.
fn reconcile_frozen_move(
    is_finished: bool,
    lost_until: Option<Timestamp>,
) -> (u32, Option<u32>, Option<GroupId>) {
    let mut catalog = TestCatalog::with_zones(&[""]);
    let entry = catalog.create(&["t/a"]).unwrap().remove(0);
    let (collections, partition) = (vec![entry.id], GroupId(3));
    catalog.mutate(CatalogMutation::MoveCollections { collections, partition }).unwrap();
    let finished_moves = Vec::from_iter(is_finished.then_some((entry.id, 0)));
    catalog.apply(Action::Maintain(Maintenance { finished_moves, ..Default::default() })).unwrap();
    catalog.apply(Action::Recover).unwrap();
    let create_report = |state| CollectionReport {
        copies: Some(vec![CollectionCopy { state, ..(&entry).into() }]),
        ..Default::default()
    };
    let freeze_times = [(entry.id, Timestamp(100))].into();
    let origin = CollectionReport { freeze_times, ..create_report(CopyState::Exported) };
    let destination = CollectionReport { lost_until, ..create_report(CopyState::Imported) };
    catalog.reconcile_reports(&[(entry.partition, origin), (partition, destination)].into());
    let entry = catalog.state.view.get_collection(entry.id).unwrap();
    assert_eq!(entry.moving_to, None);
    (entry.partition.0, entry.arrival, entry.former_owner)
}

/// The origin marks a gap if `arrival` is the move that froze its copy.
#[test]
fn undo_a_frozen_move_with_a_gap_only_after_a_later_loss() {
    assert_eq!(reconcile_frozen_move(false, None), (2, None, None));
    assert_eq!(reconcile_frozen_move(false, Some(Timestamp(99))), (2, None, None));
    assert_eq!(reconcile_frozen_move(false, Some(Timestamp(101))), (2, Some(0), None));
}

#[test]
fn keep_a_finished_move_that_its_partitions_have_not_applied() {
    assert_eq!(reconcile_frozen_move(true, None), (3, Some(0), Some(GroupId(2))));
}

#[test]
fn replace_entries_that_only_a_stale_leader_logged() {
    let mut catalog = TestCatalog::with_zones(&[""]);
    let stale = catalog.create(&["t/a", "t/b", "t/c"]).unwrap();
    let rename = |(index, name): (usize, &str)| CollectionCopy {
        name: name.into(),
        ..(&stale[index]).into()
    };
    let copies = [(stale[0].partition, [(0, "t/c"), (1, "u/d")].map(rename).to_vec())].into();
    catalog.apply(Action::Recover).unwrap();
    catalog.reconcile(copies, &[]);
    let view = &catalog.state.view;
    let describe = |it: &CollectionEntry| (it.id.0, it.tenant.0);
    assert_eq!(catalog.list_names(None, None), ["t/c", "u/d"]);
    assert_eq!(
        Vec::from_iter(view.iter_names(None, None).map(describe)),
        [(1, 1), (2, 10_000_002)]
    );
}

#[test]
fn revive_no_deleted_collection_and_reissue_no_deleted_id() {
    let mut catalog = TestCatalog::with_zones(&[""]);
    let entries =
        catalog.create(&["t/kept", "t/drop-lost-by-partition", "t/drop-lost-by-catalog"]).unwrap();
    catalog.drop_and_remove(entries[1].id);
    catalog.apply(Action::Recover).unwrap();
    // A recovery that this replica lacks had skipped further.
    let lost_id = CollectionId(catalog.state.last_collection.0 + 5);
    let copies = [(entries[0].partition, entries.iter().map(CollectionCopy::from).collect())];
    catalog.reconcile(copies.into(), &[entries[2].id, lost_id]);
    assert_eq!(catalog.list_names(None, None), ["t/kept"]);
    assert!(catalog.create(&["t/new"]).unwrap()[0].id > lost_id);
}

/// 2027-01-15.
const NOW: Timestamp = Timestamp(1_800_000_000_000_000);

#[test]
fn mark_only_reused_names_as_having_predecessors() {
    let mut catalog = TestCatalog::with_zones(&[""]);
    let entries = catalog.create(&["t/held", "t/removed"]).unwrap();
    assert!(entries.iter().all(|entry| entry.predecessor == Predecessor::None));
    catalog.mutate(CatalogMutation::DropCollections(vec![entries[0].id])).unwrap();
    catalog.drop_and_remove(entries[1].id);
    catalog.state = CatalogState::decode(&catalog.state.encode()).1;

    let entries = catalog.create(&["t/held", "t/removed", "t/new"]).unwrap();
    let expected = [Predecessor::Recent, Predecessor::Recent, Predecessor::None];
    assert_eq!(Vec::from_iter(entries.iter().map(|it| it.predecessor)), expected);
    catalog.apply(Action::Recover).unwrap();
    assert_eq!(catalog.create(&["t/lost"]).unwrap()[0].predecessor, Predecessor::Unrecorded);
}

#[test]
fn date_an_erasure_by_the_timeline_whatever_the_leaders_clock() {
    let (hour, published) = (Duration::from_secs(3600), NOW + Duration::from_secs(20));
    for leader_clock in [NOW - hour, NOW + hour] {
        let mut catalog = TestCatalog::with_zones(&[""]);
        let entry = catalog.create(&["t/a"]).unwrap().remove(0);
        catalog.drop_and_remove(entry.id);
        catalog.mutate(CatalogMutation::DropTenant(entry.tenant)).unwrap();
        catalog.apply(Action::BeginErasure(NOW)).unwrap();
        let (mut planner, start) = (ErasurePlanner::default(), Monotonic::ZERO);
        let mut health = ClusterHealth::new(DEFAULT_REBUILD_DELAY);
        health.update_nodes(start, catalog.state.view.topology());
        health.published = published;
        // The only node is silent by then.
        assert!(planner.plan_action(start + hour, &catalog.state, &health).is_none());
        let action = planner.plan_action(start + 2 * hour, &catalog.state, &health).unwrap();
        catalog.apply_at(leader_clock, action);
        let details = catalog.state.describe_tenant(start, &health, "t");
        assert_eq!(details.erasures, Some(vec![(entry.tenant, published)]));
    }
}

#[test]
fn forget_the_used_names_of_an_erased_tenant() {
    let mut catalog = TestCatalog::with_zones(&[""]);
    let entries = catalog.create(&["t/used", "other/used"]).unwrap();
    entries.iter().for_each(|entry| catalog.drop_and_remove(entry.id));
    catalog.mutate(CatalogMutation::DropTenant(entries[0].tenant)).unwrap();
    catalog.apply(Action::BeginErasure(NOW)).unwrap();
    catalog.apply(Action::FinishErasure { unerased_nodes: Vec::new() }).unwrap();
    catalog.state = CatalogState::decode(&catalog.state.encode()).1;

    let entries = catalog.create(&["t/used", "t/new", "other/used", "other/new"]).unwrap();
    let predecessors = Vec::from_iter(entries.iter().map(|it| it.predecessor));
    assert!(
        matches!(predecessors[0], Predecessor::ErasedTenant { end, is_unrecorded: false } if end > NOW)
    );
    assert_eq!(predecessors[1..], [predecessors[0], Predecessor::Recent, Predecessor::None]);
    catalog.drop_and_remove(entries[0].id);
    assert_eq!(catalog.create(&["t/used"]).unwrap()[0].predecessor, Predecessor::Recent);
}

#[test]
fn wait_for_the_partition_of_a_predecessor() {
    let mut catalog = TestCatalog::with_zones(&[""]);
    let old = catalog.create(&["t/a"]).unwrap().remove(0);
    let (collections, partition) = (vec![old.id], GroupId(old.partition.0 + 1));
    catalog.mutate(CatalogMutation::MoveCollections { collections, partition }).unwrap();
    catalog.mutate(CatalogMutation::DropCollections(vec![old.id])).unwrap();
    // The second creation finds the collection, and must wait like the first.
    for _ in 0..2 {
        let response = catalog.mutate(create_mutation(&["t/a"], true)).unwrap();
        let ControlResponse::Collections { affected_partitions, .. } = response else { panic!() };
        assert_eq!(affected_partitions, [old.partition]);
    }
}

#[test]
fn hide_collections_until_all_are_published() {
    let mut catalog = TestCatalog::with_zones(&[""]);
    catalog.create(&["t/visible"]).unwrap();
    let version = catalog.state.view.version();
    assert_eq!(catalog.create_hidden(&["t/visible"]).unwrap_err().kind, ErrorKind::AlreadyExists);
    let abandoned = catalog.create_hidden(&["t/a", "t/b"]).unwrap();
    let error = catalog.mutate(create_mutation(&["t/a"], true)).unwrap_err();
    assert_eq!(error.kind, ErrorKind::AlreadyExists);

    let ids = catalog.create_hidden(&["t/a", "t/c"]).unwrap();
    let error = catalog.mutate(CatalogMutation::PublishCollections(abandoned)).unwrap_err();
    assert_eq!(error.kind, ErrorKind::NotFound);
    assert_eq!(catalog.list_names(None, None), ["t/visible"]);
    assert_eq!(catalog.state.get_collection_changes(None, version).collections, []);

    catalog.mutate(CatalogMutation::PublishCollections(ids)).unwrap();
    assert_eq!(catalog.list_names(None, None), ["t/a", "t/c", "t/visible"]);
    assert_eq!(catalog.state.get_collection_changes(None, version).collections.len(), 2);
    assert!(catalog.state.view.iter_hidden("").map(|entry| &*entry.name).eq(["t/b"]));
}

#[test]
fn ignore_a_delayed_mutation_after_its_token_is_evicted() {
    let mut catalog = TestCatalog::with_zones(&[""]);
    let id = catalog.create(&["t/a"]).unwrap()[0].id;
    let set_retention = |secs| CatalogMutation::SetRetention {
        collections: vec![id],
        retention: Duration::from_secs(secs),
    };
    let token = create_catalog_token(catalog.state.outcome_count, u64::MAX);
    catalog.resend(token, set_retention(0)).unwrap();
    for _ in 1..MAX_OUTCOMES {
        catalog.mutate(set_retention(3600)).unwrap();
    }
    catalog.resend(token, set_retention(0)).unwrap();
    catalog.mutate(set_retention(3600)).unwrap();
    assert_eq!(catalog.resend(token, set_retention(0)).unwrap_err().kind, ErrorKind::Indeterminate);
    assert_eq!(catalog.state.view.get_collection(id).unwrap().retention.as_secs(), 3600);
}

/// The second recovery starts from a replica that lacks the first.
#[test]
fn issue_no_value_twice_across_recoveries() {
    let mut catalog = TestCatalog::with_zones(&[""]);
    let id = catalog.create(&["t/a"]).unwrap()[0].id;
    let checkpoint = catalog.state.encode();
    let issued = [None, Some(NOW), Some(NOW + Duration::from_secs(60))].map(|recovered_at| {
        catalog.state = CatalogState::decode(&checkpoint).1;
        if let Some(timestamp) = recovered_at {
            catalog.apply_at(timestamp, Action::Recover);
            let lost_token = create_catalog_token(1, u64::MAX);
            catalog.resend(lost_token, create_mutation(&["t/lost"], false)).unwrap_err();
        }
        let created = catalog.create(&["t/b"]).unwrap()[0].id;
        let mutation =
            CatalogMutation::MoveCollections { collections: vec![id], partition: GroupId(3) };
        let move_id = get_entries(catalog.mutate(mutation).unwrap())[0].move_count;
        [catalog.state.view.version(), created.0.into(), move_id.into()]
    });
    for pair in issued.windows(2) {
        assert!((0..3).all(|index| pair[0][index] + 100 < pair[1][index]), "{pair:?}");
    }
}

#[test]
fn skip_the_values_of_an_earlier_cluster() {
    let mut catalog = TestCatalog { state: CatalogState::default(), last_token: 0 };
    let floors = Floors { timestamp: NOW, ..Floors::default() };
    let nodes = vec![NodeAddress::default()];
    catalog.apply(Action::Initialize(Bootstrap { nodes, floors, ..Default::default() })).unwrap();
    let entry = catalog.create(&["t/a"]).unwrap().remove(0);
    assert!(entry.predecessor == Predecessor::Unrecorded && entry.id.0 > 100_000_000, "{entry:?}");
    assert!(catalog.state.view.version() > NOW.0);
}

#[test]
fn mark_restored_names_as_recent_only_if_this_cluster_may_have_used_them() {
    let mut catalog = TestCatalog { state: CatalogState::default(), last_token: 0 };
    let floors = Floors { timestamp: NOW, ..Floors::default() };
    let nodes = vec![NodeAddress::default()];
    catalog.apply(Action::Initialize(Bootstrap { nodes, floors, ..Default::default() })).unwrap();
    let used_id = catalog.create(&["t/used"]).unwrap()[0].id;
    catalog.drop_and_remove(used_id);
    catalog.state = CatalogState::decode(&catalog.state.encode()).1;
    let restore_name = |catalog: &mut TestCatalog, name: &str| {
        let (name, kind) = (name.to_owned(), CollectionKind::Source);
        let step =
            RestoreStep::Create(vec![NewCollection { name, kind, retention: Duration::ZERO }]);
        let response = catalog.mutate(CatalogMutation::Restore { epoch: <_>::default(), step });
        get_entries(response.unwrap())[0].predecessor
    };
    assert_eq!(restore_name(&mut catalog, "t/unused"), Predecessor::Unrecorded);
    assert_eq!(restore_name(&mut catalog, "t/used"), Predecessor::Recent);
    // The lost entries may have created and dropped any name.
    catalog.apply(Action::Recover).unwrap();
    assert_eq!(restore_name(&mut catalog, "t/lost"), Predecessor::Recent);
}

#[test]
fn refuse_creations_when_the_ids_run_out() {
    let mut catalog = TestCatalog::with_zones(&[""]);
    (0..430).for_each(|_| drop(catalog.apply(Action::Recover)));
    let node = NodeAddress { address: "new:1".to_owned(), zone: String::new() };
    for mutation in [
        create_mutation(&["t/a"], false),
        CatalogMutation::RegisterNode(node),
        CatalogMutation::SetQuota { tenant: "t".to_owned(), quota: Quota::default() },
    ] {
        assert_eq!(catalog.mutate(mutation).unwrap_err().kind, ErrorKind::Invalid);
    }
}

/// Checks that a replay of the entries of `file` equals its checkpoint, and returns that state.
fn replay_golden_file(file: &[u8]) -> CatalogState {
    let (entries, checkpoint) = parse_golden_file(file);
    let mut state = CatalogState::default();
    entries.iter().for_each(|entry| drop(state.apply_entry(1, entry)));
    assert_eq!(state.encode(), CatalogState::decode(checkpoint).1.encode());
    state
}

#[test]
fn open_stored_version_1() {
    let state = replay_golden_file(include_bytes!("../control/golden/catalog.v1"));
    let describe = |it: &CollectionEntry| {
        let moving_to = it.moving_to.map(|group| group.0);
        (it.id.0, it.name.to_string(), it.retention.as_millis(), moving_to, it.is_dropped)
    };
    let expected = [
        (1, "t/a".to_owned(), 60_000, None, false),
        (3, "t/c".to_owned(), 5000, None, true),
        (4, "t/d".to_owned(), 5000, Some(7), false),
        (5, "u/s".to_owned(), 1500, Some(9), false),
        (10_000_006, "t/b".to_owned(), 5000, None, false),
    ];
    assert_eq!(Vec::from_iter(state.view.iter_collections().map(describe)), expected);
    assert_eq!(state.view.find_tenant("u").unwrap().quota.write_bytes_per_sec, Some(20));
    assert_eq!((state.view.topology().cluster_id, state.view.topology().nodes.len()), (77, 6));
}

#[test]
fn cancel_no_move_of_stored_version_1() {
    let state = replay_golden_file(include_bytes!("../control/golden/catalog.v1"));
    let error = TestCatalog { state, last_token: 1000 }
        .mutate(CatalogMutation::CancelMoves(vec![CollectionId(4)]))
        .unwrap_err();
    assert_eq!(error.kind, ErrorKind::Conflict);
}

#[test]
fn abandon_a_move_of_stored_version_1_when_its_destination_reports_a_failure() {
    let state = replay_golden_file(include_bytes!("../control/golden/catalog.v1"));
    let (mut catalog, id) = (TestCatalog { state, last_token: 1000 }, CollectionId(4));
    let entry = catalog.state.view.get_collection(id).unwrap().clone();
    let health = ClusterHealth::new(DEFAULT_REBUILD_DELAY);
    for (reporter, moving_to) in [(entry.partition, entry.moving_to), (GroupId(7), None)] {
        let failed_moves = [(id, (entry.move_count, "too slow".to_owned()))].into();
        let mut reports = CollectionReports::default();
        let report = CollectionReport { failed_moves, ..Default::default() };
        reports.record_report(&catalog.state, reporter, report);
        let maintenance = &mut Maintenance::default();
        for action in reports.take_actions(Monotonic::ZERO, &catalog.state, &health, maintenance) {
            catalog.apply(action).unwrap();
        }
        assert_eq!(catalog.state.view.get_collection(id).unwrap().moving_to, moving_to);
    }
}

#[test]
fn open_stored_version_2() {
    let state = replay_golden_file(include_bytes!("../control/golden/catalog.v2"));
    assert!(state.view.find_collection("t/published").is_some());
    assert!(state.view.find_hidden_collection("t/hidden").is_some());
    assert!(state.tombstones.may_contain("t/b"));
}

#[test]
fn match_the_stored_schema() {
    crate::control::check_stored_schema::<Command, CatalogState>("schemas/catalog");
}

#[test]
fn replay_stored_version_3() {
    let file = include_bytes!("../control/golden/catalog.v3");
    crate::control::replay_golden_steps(file, CatalogState::apply_command);
}

#[test]
fn replay_stored_version_4() {
    let file = include_bytes!("../control/golden/catalog.v4");
    crate::control::replay_golden_steps(file, CatalogState::apply_command);
}

#[test]
fn replay_stored_version_5() {
    let file = include_bytes!("../control/golden/catalog.v5");
    // `TestCatalog::apply` recorded these steps, in term 1.
    crate::control::replay_golden_steps(
        file,
        |state: &mut CatalogState, version, command: Command| {
            let cluster_version = jovial_types::ClusterVersion::from_stored_version(version as u8);
            state.apply_entry(1, &command.encode_for(cluster_version))
        },
    );
}

/// Returns whether a restore of release 0.5.0 marks a collection of 0.4.0, and one of its own.
fn mark_successors_across_upgrade() -> [bool; 2] {
    let mut state = CatalogState::default();
    let nodes = vec![NodeAddress { address: "node:0".into(), zone: String::new() }];
    let mutation = create_mutation(&["t/legacy"], false);
    for action in [
        Action::Initialize(Bootstrap { nodes, ..Bootstrap::default() }),
        Action::Mutate {
            token: 1,
            principal: "operator".into(),
            mutation,
            name_versions: Default::default(),
        },
    ] {
        let command = Command { timestamp: Timestamp(1), action };
        state.apply_command(StoredVersion::V2, command).unwrap();
    }
    let legacy = state.last_collection;
    let mut token = 1;
    let mut replay = |mutation| {
        token += 1;
        let action = Action::Mutate {
            token,
            principal: "operator".into(),
            mutation,
            name_versions: Default::default(),
        };
        state
            .apply_command(StoredVersion::V3, Command { timestamp: Timestamp(1), action })
            .unwrap();
        state = CatalogState::decode(&state.encode()).1;
    };
    replay(create_mutation(&["t/new"], false));
    let ids = [legacy, CollectionId(legacy.0 + 1)];
    let interval = AheadInterval { start: Timestamp(1), end: Timestamp::MAX };
    let intervals = ["t/legacy", "t/new"].map(|name| (name.to_owned(), interval)).into();
    for step in
        [RestoreStep::RecordAheadIntervals(intervals), RestoreStep::MarkSuccessors(ids.into())]
    {
        replay(CatalogMutation::Restore { epoch: <_>::default(), step });
    }
    let predecessors = ids.map(|id| state.view.get_collection(id).unwrap().predecessor);
    predecessors.map(|it| matches!(it, Predecessor::Ahead { .. }))
}

#[test]
fn mark_no_collection_of_an_earlier_release_as_a_successor() {
    assert_eq!(mark_successors_across_upgrade(), [false, true]);
}

#[test]
fn raise_the_cluster_version_and_never_lower_it() {
    let mut catalog = TestCatalog::with_zones(&[""]);
    let (mut follower, outdated) =
        (catalog.state.view.clone(), catalog.state.view.topology().clone());
    let version = jovial_types::ClusterVersion(jovial_types::ClusterVersion::LATEST.0 + 1);
    for requested in [version, jovial_types::ClusterVersion::OLDEST] {
        catalog.mutate(CatalogMutation::FinalizeUpgrade(requested)).unwrap();
    }
    for delta in catalog.state.iter_deltas(follower.version()).unwrap() {
        assert!(follower.apply_delta(delta));
    }
    assert_eq!(follower.topology().get_cluster_version(), version);
    catalog.apply(Action::RecoverWithTopology(outdated)).unwrap();
    let restored = CatalogState::decode(&catalog.state.encode()).1;
    assert_eq!(restored.view.topology().get_cluster_version(), version);
}
