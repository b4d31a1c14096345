//! Each request against each role.

use jovial_proto::control::{Bootstrap, CollectionEntry, NewCollection, NodeAddress};
use jovial_proto::data::{Append, Precondition, TransactionPart};
use jovial_proto::read::ReadTarget;
use jovial_types::{GroupId, Rows, Timestamp};
use serde::de::DeserializeOwned;

use super::*;
use crate::catalog::{CatalogDelta, create_initial_topology};

/// `operator`, `store` and plaintext connections may send every request, and `relay` gets no connection.
const ROLES: [&str; 8] = [
    "session",
    "controller:c1",
    "worker",
    "worker:c1",
    "tenant:a",
    "reader",
    "reader:a",
    "monitor",
];
const EVERYONE: &str = "session controller:c1 worker worker:c1 tenant:a reader reader:a monitor";
const INSPECTORS: &str = "session controller:c1 worker worker:c1 reader monitor";
const READERS: &str = "session controller:c1 worker worker:c1 reader";
const OWN_READERS: &str = "session controller:c1 worker worker:c1 tenant:a reader reader:a";
const OWN_WRITERS: &str = "session tenant:a";
const SOURCE_WRITERS: &str = "session worker tenant:a";

/// The id of each is its index plus 1. A name that ends in a cluster's is assigned to that cluster.
const NAMES: [&str; 11] = [
    "a/table",
    "a/source",
    "b/table",
    "a/view.c1",
    "a/view.c2",
    "system/views",
    "system/replicas.c1",
    "system/replicas.c2",
    "system/assignments.c1",
    "system/assignments.c2",
    "a/_idempotency",
];

fn get_id(name: &str) -> CollectionId {
    CollectionId(NAMES.iter().position(|it| *it == name).unwrap() as u32 + 1)
}

/// Returns the value whose encoding is `prefix` followed by zeros.
fn decode_zeros<T: DeserializeOwned>(prefix: &[u8]) -> Option<T> {
    postcard::from_bytes(&[prefix, &[0; 256]].concat()).ok()
}

/// Returns every variant of `T` by name, with empty fields, so that none can be left out of a test.
fn list_variants<T: DeserializeOwned + std::fmt::Debug>() -> Vec<(String, T)> {
    let add_name = |variant: T| {
        let text = format!("{variant:?}");
        (text.split(|it: char| !it.is_alphabetic()).next().unwrap().to_owned(), variant)
    };
    (0..128).filter_map(|index| decode_zeros(&[index])).map(add_name).collect()
}

fn create_variant<T: DeserializeOwned + std::fmt::Debug>(name: &str) -> T {
    list_variants().into_iter().find(|variant| variant.0 == name).expect(name).1
}

fn create_index() -> TenantIndex {
    let create_entry = |name: &str| {
        let cluster = name.strip_prefix("a/view.").map(Into::into);
        let is_source = cluster.is_some() || name == "a/source";
        let kind = if is_source { CollectionKind::Source } else { CollectionKind::Table };
        CollectionEntry {
            id: get_id(name),
            name: name.into(),
            kind,
            cluster,
            ..decode_zeros(&[]).unwrap()
        }
    };
    let mut index = TenantIndex::default();
    index.apply_delta(&CatalogDelta {
        collections: NAMES.map(create_entry).into(),
        ..Default::default()
    });
    index
}

/// Returns the `ROLES` that `authorize` allows.
fn list_allowed(authorize: impl Fn(&Principal, &TenantIndex) -> Verdict) -> String {
    let index = create_index();
    let is_allowed = |role: &&str| {
        let principal = Principal { name: "test".into(), role: role.parse().unwrap() };
        assert_eq!(principal.role.to_string(), *role);
        match authorize(&principal, &index) {
            Err(Rejection::Failed(error)) if error.kind == ErrorKind::Denied => false,
            verdict => verdict.map(|()| true).unwrap(),
        }
    };
    Vec::from_iter(ROLES.into_iter().filter(is_allowed)).join(" ")
}

fn list_data_roles(request: &DataRequest) -> String {
    list_allowed(|principal, index| authorize_data(principal, &AccessSet(request), index))
}

fn list_control_roles(request: ControlRequest) -> String {
    list_allowed(|principal, index| authorize_control(principal, &request, index))
}

/// Returns the request of that `variant` for the collection `name`.
fn create_data_request(variant: &str, name: &str) -> DataRequest {
    let (mut request, id) = (create_variant(variant), get_id(name));
    match &mut request {
        DataRequest::Commit { parts, .. } => parts
            .push(TransactionPart { writes: vec![(id, Rows::default())], ..Default::default() }),
        DataRequest::Read(read) => {
            read.query.targets.push(ReadTarget { collection: id, ..Default::default() })
        }
        DataRequest::Describe { collections, .. } | DataRequest::ListHolds { collections, .. } => {
            collections.push(id)
        }
        DataRequest::Reserve { ranges, .. } => ranges.push((id, Default::default())),
        DataRequest::ResolveNames(names) => names.push(name.into()),
        DataRequest::AwaitReader { source, .. } => *source = id,
        _ => {}
    }
    request
}

fn create_mutation_request(variant: &str, name: &str) -> DataRequest {
    let (mut mutation, id) = (create_variant(variant), get_id(name));
    match &mut mutation {
        Mutation::OpenWriters(sources) => sources.push((id, None)),
        Mutation::AdvanceSources(advances) => {
            advances.push(decode_zeros(&[id.0 as u8]).unwrap());
        }
        Mutation::AcquireHolds { sinces, .. } | Mutation::AcquireSkippableHolds { sinces, .. } => {
            *sinces = [(id, Timestamp::MIN)].into_iter().collect()
        }
        Mutation::Append(Append { collection, .. })
        | Mutation::ShareWriter { source: collection, .. }
        | Mutation::Stage { collection, .. }
        | Mutation::StageUpdates { collection, .. }
        | Mutation::SetMetadata { collection, .. }
        | Mutation::RestoreLoss { collection, .. }
        | Mutation::RestoreMetadata { collection, .. } => *collection = id,
        _ => {}
    }
    DataRequest::Mutate { partition: GroupId(2), attempt: decode_zeros(&[]).unwrap(), mutation }
}

#[test]
fn authorize_each_data_request() {
    for (variant, _) in list_variants::<DataRequest>().into_iter().filter(|it| it.0 != "Mutate") {
        let expected = match &*variant {
            "GetTimestamp" | "DowngradeEach" => [EVERYONE, EVERYONE],
            "Commit" | "AwaitReader" | "Reserve" => [OWN_WRITERS, "session"],
            "Read" => [OWN_READERS, READERS],
            "Describe" | "ListHolds" | "ResolveNames" => [EVERYONE, INSPECTORS],
            _ => ["", ""],
        };
        let roles = ["a/table", "b/table"]
            .map(|name| list_data_roles(&create_data_request(&variant, name)));
        assert_eq!(roles, expected, "{variant}");
    }
    assert_eq!(list_data_roles(&create_variant("ListHolds")), INSPECTORS);
    assert_eq!(list_data_roles(&create_data_request("Read", "system/views")), INSPECTORS);
    for (name, expected) in [
        ("system/views", "session"),
        ("system/replicas.c1", "controller:c1 worker worker:c1"),
        ("system/replicas.c2", "worker"),
        ("system/assignments.c1", "controller:c1"),
        ("a/_idempotency", "session"),
    ] {
        assert_eq!(list_data_roles(&create_data_request("Commit", name)), expected, "{name}");
    }
}

#[test]
fn allow_locks_and_preconditions_only_to_writers() {
    for (name, expected) in [
        ("a/table", OWN_WRITERS),
        ("a/view.c1", OWN_WRITERS),
        ("a/_idempotency", "session"),
        ("b/table", "session"),
        ("system/views", "session"),
        ("system/replicas.c1", "controller:c1 worker worker:c1"),
        ("system/assignments.c1", "controller:c1 worker worker:c1"),
        ("system/assignments.c2", "worker"),
    ] {
        let guard = Precondition { collection: get_id(name), ..decode_zeros(&[]).unwrap() };
        let parts = [
            TransactionPart { preconditions: vec![guard], ..Default::default() },
            TransactionPart { metadata_versions: vec![(get_id(name), 0)], ..Default::default() },
        ];
        let attempt = || decode_zeros(&[]).unwrap();
        let commits = parts.map(|it| DataRequest::Commit { attempt: attempt(), parts: vec![it] });
        for request in commits.iter().chain([&create_data_request("Reserve", name)]) {
            assert_eq!(list_data_roles(request), expected, "{name}: {request:?}");
        }
    }
}

#[test]
fn reserve_table_of_idempotency_keys_for_sessions() {
    let name = "a/_idempotency";
    for variant in ["Stage", "SetMetadata"] {
        assert_eq!(list_data_roles(&create_mutation_request(variant, name)), "session");
    }
    let new = NewCollection { name: name.into(), ..decode_zeros(&[]).unwrap() };
    for mutation in [
        CatalogMutation::CreateHiddenCollections(vec![new]),
        CatalogMutation::DropCollections(vec![get_id(name)]),
    ] {
        let request = CatalogRequest::Mutate { token: 0, mutation, name_versions: <_>::default() };
        assert_eq!(list_control_roles(ControlRequest::Catalog(request)), "session");
    }
    assert_eq!(list_data_roles(&create_data_request("Read", name)), OWN_READERS);
}

#[test]
fn let_no_controller_publish_a_source() {
    let mutation = CatalogMutation::PublishCollections(vec![get_id("a/source")]);
    let request = CatalogRequest::Mutate { token: 0, mutation, name_versions: <_>::default() };
    assert_eq!(list_control_roles(ControlRequest::Catalog(request)), OWN_WRITERS);
}

#[test]
fn let_cluster_worker_write_source_without_cluster_only_until_finalization() {
    let principal = Principal { name: "test".into(), role: "worker:c1".parse().unwrap() };
    let mut index = create_index();
    for (cluster_version, is_expected) in
        [(ClusterVersion::OLDEST, true), (ClusterVersion::V7, false)]
    {
        let nodes = vec![NodeAddress { address: "node".into(), zone: String::new() }];
        let bootstrap = Bootstrap { nodes, cluster_version, ..Bootstrap::default() };
        let topology = Some(create_initial_topology(&bootstrap));
        index.apply_delta(&CatalogDelta { base_version: 1, topology, ..Default::default() });
        let verdict = authorize_collection(&principal, Access::Write, get_id("a/source"), &index);
        assert_eq!(verdict.is_ok(), is_expected, "{cluster_version}");
    }
}

#[test]
fn authorize_each_mutation() {
    for (variant, _) in list_variants::<Mutation>() {
        let expected = match &*variant {
            "OpenWriters" => {
                [SOURCE_WRITERS, "session worker worker:c1", "session worker", "session"]
            }
            "Append" | "AdvanceSources" | "ShareWriter" | "StageUpdates" => {
                [SOURCE_WRITERS, "worker worker:c1", "worker", "session"]
            }
            "Stage" | "SetMetadata" => {
                [SOURCE_WRITERS, "session worker worker:c1 tenant:a", SOURCE_WRITERS, "session"]
            }
            "AcquireHolds" | "AcquireSkippableHolds" => {
                [OWN_READERS, OWN_READERS, OWN_READERS, READERS]
            }
            // These change only what the caller's lease has.
            "DowngradeHolds"
            | "DowngradeHoldsUnlogged"
            | "DeclareLags"
            | "AdvanceHolds"
            | "ReleaseHolds"
            | "CancelAttempt"
            | "DropStage" => [EVERYONE; 4],
            _ => [""; 4],
        };
        let names = ["a/source", "a/view.c1", "a/view.c2", "b/table"];
        let roles = names.map(|name| list_data_roles(&create_mutation_request(&variant, name)));
        assert_eq!(roles, expected, "{variant}");
    }
}

#[test]
fn authorize_each_admin_request() {
    for (variant, request) in list_variants::<AdminRequest>() {
        let expected = match &*variant {
            "Ping" => EVERYONE,
            "GetNodeStatus" | "GetInstanceId" | "ListProcesses" | "ListActivity" => "monitor",
            _ => "",
        };
        assert_eq!(
            list_allowed(|principal, _| authorize_admin(principal, &request)),
            expected,
            "{variant}"
        );
    }
    let query =
        jovial_proto::activity::ActivityQuery { tenant: Some("a".into()), ..Default::default() };
    let request = AdminRequest::ListActivity(query);
    assert_eq!(
        list_allowed(|principal, _| authorize_admin(principal, &request)),
        "tenant:a reader:a monitor"
    );
}

#[test]
fn authorize_each_authority_request() {
    let list_roles = |request| list_control_roles(ControlRequest::Authority(request));
    for (variant, mut request) in list_variants::<AuthorityRequest>() {
        if let AuthorityRequest::OpenLease { owner, .. } = &mut request {
            owner.kind = OwnerKind::Client;
        }
        let expected = match &*variant {
            "OpenLease" | "RenewLease" | "CloseLease" | "Resign" => EVERYONE,
            // Their empty filter selects nothing.
            "WatchMembership" | "ListMembership" => EVERYONE,
            "ListLeases" => INSPECTORS,
            "ListEvents" => "monitor",
            _ => "",
        };
        assert_eq!(list_roles(request), expected, "{variant}");
    }
    for (kind, cluster, expected) in [
        (OwnerKind::Worker, "c1", "worker worker:c1"),
        (OwnerKind::Worker, "c2", "worker"),
        (OwnerKind::Controller, "c1", "controller:c1"),
        (OwnerKind::Client, "c1", "session"),
    ] {
        let owner = Owner { kind, cluster: Some(cluster.into()), ..decode_zeros(&[]).unwrap() };
        let request = AuthorityRequest::OpenLease { token: 0, owner, duration: Default::default() };
        assert_eq!(list_roles(request), expected, "{kind:?} {cluster}");
    }
    for (role, expected) in [
        ("controller/c1", "controller:c1"),
        ("worker/c1/leader", "worker worker:c1"),
        ("worker/c2/leader", "worker"),
        ("tenant/a/leader", "session tenant:a"),
    ] {
        let (lease, campaign, max_wait) = Default::default();
        let request = AuthorityRequest::Campaign { lease, campaign, role: role.into(), max_wait };
        assert_eq!(list_roles(request), expected, "{role}");
    }
}

/// Makes `request` name the table `TENANT/table`, its tenant or a savepoint of that tenant.
fn address_catalog_request(request: &mut CatalogRequest, tenant: &str) {
    let table = format!("{tenant}/table");
    match request {
        CatalogRequest::ResolveNames(names) => names.push(table),
        CatalogRequest::ResolveDroppedNames(names) => names.push((table, CollectionId(1))),
        CatalogRequest::ListCollections { tenant: field, .. }
        | CatalogRequest::WatchCollections { tenant: field, .. } => *field = Some(tenant.into()),
        CatalogRequest::DescribeTenant(name) => *name = tenant.into(),
        CatalogRequest::ListSavepoints { prefix, .. } => *prefix = table,
        CatalogRequest::Mutate { mutation, .. } => match mutation {
            CatalogMutation::CreateCollections { collections, .. }
            | CatalogMutation::CreateHiddenCollections(collections) => {
                collections.push(decode_zeros(&[]).unwrap());
                collections[0].name = table;
            }
            CatalogMutation::DropCollections(collections)
            | CatalogMutation::PublishCollections(collections)
            | CatalogMutation::SwapCollections(collections)
            | CatalogMutation::AssignSources { collections, .. }
            | CatalogMutation::SetRetention { collections, .. } => collections.push(get_id(&table)),
            CatalogMutation::RenameCollection { collection, name } => {
                (*collection, *name) = (get_id(&table), format!("{tenant}/renamed"))
            }
            CatalogMutation::CreateSavepoint { name, .. }
            | CatalogMutation::AdvanceSavepoint { name, .. }
            | CatalogMutation::DropSavepoint { name } => *name = table,
            _ => {}
        },
        _ => {}
    }
}

#[test]
fn authorize_each_catalog_request() {
    let wrap_mutation = |(variant, new): (String, CatalogMutation)| {
        let mut request = create_variant("Mutate");
        if let CatalogRequest::Mutate { mutation, .. } = &mut request {
            *mutation = new;
        }
        (variant, request)
    };
    let queries = list_variants::<CatalogRequest>().into_iter().filter(|it| it.0 != "Mutate");
    for (variant, request) in queries.chain(list_variants().into_iter().map(wrap_mutation)) {
        let expected = match &*variant {
            "ResolveIds" => [EVERYONE, EVERYONE],
            "ResolveNames"
            | "ResolveDroppedNames"
            | "ListCollections"
            | "WatchCollections"
            | "DescribeTenant"
            | "ListSavepoints" => [EVERYONE, INSPECTORS],
            "ListTenants" | "ListHiddenCollections" | "GetSettings" => [INSPECTORS, INSPECTORS],
            "GetClusterStatus" | "ListEvents" => ["monitor", "monitor"],
            "CreateCollections"
            | "CreateHiddenCollections"
            | "DropCollections"
            | "SetRetention"
            | "PublishCollections"
            | "RenameCollection"
            | "SwapCollections"
            | "AssignSources"
            | "CreateSavepoint"
            | "AdvanceSavepoint"
            | "DropSavepoint" => [OWN_WRITERS, "session"],
            "DropTenant" => ["session", "session"],
            _ => ["", ""],
        };
        let roles = ["a", "b"].map(|tenant| {
            let mut request = request.clone();
            address_catalog_request(&mut request, tenant);
            list_control_roles(ControlRequest::Catalog(request))
        });
        assert_eq!(roles, expected, "{variant}");
    }
    assert_eq!(list_control_roles(ControlRequest::GetTopology), EVERYONE);
}

#[test]
fn allow_holds_of_backup_only_to_operators() {
    let mut request = create_mutation_request("AcquireHolds", "a/source");
    if let DataRequest::Mutate { mutation: Mutation::AcquireHolds { hold, .. }, .. } = &mut request
    {
        *hold = jovial_proto::data::FIRST_BACKUP_HOLD;
    }
    assert_eq!(list_data_roles(&request), "");
}
