use std::collections::BTreeSet;
use std::time::Duration;

use jovial_proto::control::{
    Bootstrap, CatalogMutation, CollectionEntry, ControlResponse, DEFAULT_RETENTION, NewCollection,
    NodeAddress, Quota,
};
use jovial_types::{CollectionKind, ErrorKind, GroupId, NodeId, Result, Timestamp};

use super::placement::{PARTITIONS_PER_NODE, ReplicaCounts};
use super::state::{Action, Command, Maintenance};
use super::{CatalogState, CatalogView};
use crate::control::Stored;

pub(super) struct TestCatalog {
    pub state: CatalogState,
    last_token: u128,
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
        self.state.apply_entry(1, &Command { timestamp: Timestamp(1), action }.encode())
    }

    pub fn mutate(&mut self, mutation: CatalogMutation) -> Result<ControlResponse> {
        self.last_token += 1;
        self.resend(self.last_token, mutation)
    }

    fn resend(&mut self, token: u128, mutation: CatalogMutation) -> Result<ControlResponse> {
        self.apply(Action::Mutate { token, principal: "operator".into(), mutation })
    }

    pub fn create(&mut self, names: &[impl AsRef<str>]) -> Result<Vec<CollectionEntry>> {
        self.mutate(create_mutation(names, false)).map(get_entries)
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
    catalog.resend(2, create_mutation(&["t/a"], false)).unwrap_err();
    assert_eq!(catalog.list_names(None, None), ["u/b"]);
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
