//! Mutual TLS, roles and lease tokens: each refusal, beside the request that is allowed.

mod common;

use std::path::Path;
use std::time::Duration;

use common::{TIMEOUT, TestCluster, create_command, run_command};
use jovial_cluster::AdminClient;
use jovial_net::{Hello, Purpose, Security};
use jovial_proto::admin::AdminRequest;
use jovial_proto::control::*;
use jovial_proto::data::{
    Append, Attempt, DataRequest, Mutation, Precondition, StagedRows, TransactionPart,
};
use jovial_proto::frontier::{FrontierRequest, PartitionSubscription};
use jovial_proto::read::{Query, ReadRequest, ReadTarget, ReadTime};
use jovial_proto::{LeaseToken, Refusal, Rejection, Request, Response, ResponseFrame};
use jovial_types::{CollectionKind, ErrorKind, KeyRange, LeaseId, NodeId, Row, Rows, Timestamp};

fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start_with(1, |options| options.is_tls_enabled = true);
    cluster.run(&[
        "collection",
        "create",
        "acme/orders",
        "rival/orders",
        "system/views",
        "system/assignments.c1",
        "system/replicas.c1",
    ]);
    cluster.run(&["collection", "create", "acme/totals", "--kind", "source"]);
    cluster
}

/// Sends requests with one credential, bypassing the client library's own checks.
struct Requester {
    client: AdminClient,
    address: String,
}

impl Requester {
    fn new(cluster: &TestCluster, name: &str, role: &str) -> Self {
        let directory = cluster.issue_credential(name, &role.parse().unwrap()).unwrap().unwrap();
        let security = Security::from_directory(&directory).unwrap();
        let client = AdminClient { security, timeout: TIMEOUT, ..cluster.admin().clone() };
        Self { client, address: cluster.addresses()[0].clone() }
    }

    async fn send(&self, request: Request) -> Result<Response, Rejection> {
        let send_until_ready = async {
            loop {
                match self.client.send_request(&self.address, request.clone()).await.unwrap() {
                    Err(
                        Rejection::NotReady { .. }
                        | Rejection::NotLeader { .. }
                        | Rejection::Unknown,
                    ) => tokio::time::sleep(Duration::from_millis(20)).await,
                    result => return result,
                }
            }
        };
        tokio::time::timeout(TIMEOUT, send_until_ready).await.unwrap()
    }

    async fn is_denied(&self, request: Request) -> bool {
        matches!(self.send(request).await, Err(Rejection::Failed(error)) if error.kind == ErrorKind::Denied)
    }

    async fn resolve_name(&self, name: &str) -> CollectionEntry {
        match self.send(wrap_catalog(CatalogRequest::ResolveNames(vec![name.into()]))).await {
            Ok(Response::Control(ControlResponse::Collections { mut collections, .. })) => {
                collections.remove(0).unwrap()
            }
            other => panic!("{other:?}"),
        }
    }

    async fn open_lease(&self) -> LeaseToken {
        match self.send(create_open_lease(OwnerKind::Client, None)).await {
            Ok(Response::Control(ControlResponse::Lease(grant))) => grant.lease_token,
            other => panic!("{other:?}"),
        }
    }
}

fn wrap_catalog(request: CatalogRequest) -> Request {
    Request::Control(ControlRequest::Catalog(request))
}

fn wrap_authority(request: AuthorityRequest) -> Request {
    Request::Control(ControlRequest::Authority(request))
}

fn wrap_mutation(mutation: CatalogMutation) -> Request {
    wrap_catalog(CatalogRequest::Mutate {
        token: rand::random(),
        mutation,
        name_versions: Default::default(),
    })
}

fn create_open_lease(kind: OwnerKind, cluster: Option<&str>) -> Request {
    let owner =
        Owner { kind, name: "test".into(), cluster: cluster.map(Into::into), ..Owner::default() };
    wrap_authority(AuthorityRequest::OpenLease {
        token: rand::random(),
        owner,
        duration: DEFAULT_LEASE_DURATION,
    })
}

fn create_rows() -> Rows {
    [Row { key: b"key", value: b"value", diff: 1 }].into_iter().collect()
}

fn create_attempt(lease_token: LeaseToken) -> Attempt {
    Attempt { lease_token, sequence: rand::random::<u32>().into(), watermark: 0 }
}

fn create_commit(lease_token: LeaseToken, entry: &CollectionEntry) -> Request {
    let part = TransactionPart {
        partition: entry.partition,
        writes: vec![(entry.id, create_rows())],
        ..Default::default()
    };
    Request::Data(DataRequest::Commit { attempt: create_attempt(lease_token), parts: vec![part] })
}

fn create_mutate(lease_token: LeaseToken, entry: &CollectionEntry, mutation: Mutation) -> Request {
    Request::Data(DataRequest::Mutate {
        partition: entry.partition,
        attempt: create_attempt(lease_token),
        mutation,
    })
}

/// Returns one request of every kind that names a collection or its tenant.
fn list_collection_requests(lease_token: LeaseToken, entry: &CollectionEntry) -> Vec<Request> {
    let (collection, partition) = (entry.id, entry.partition);
    let tenant = entry.name.split_once('/').map(|(tenant, _)| tenant.to_owned());
    let commit = |part| {
        let parts = vec![TransactionPart { partition, ..part }];
        Request::Data(DataRequest::Commit { attempt: create_attempt(lease_token), parts })
    };
    let mutate = |mutation| create_mutate(lease_token, entry, mutation);
    let query = Query {
        targets: vec![ReadTarget { collection, ..Default::default() }],
        ..Query::default()
    };
    let precondition =
        Precondition { collection, range: KeyRange::all(), read_timestamp: Timestamp::MIN };
    let subscription =
        PartitionSubscription { partition, version: 0, collections: vec![collection] };
    let new = NewCollection {
        name: format!("{}2", entry.name),
        kind: CollectionKind::Table,
        retention: DEFAULT_RETENTION,
    };
    vec![
        create_commit(lease_token, entry),
        commit(TransactionPart { preconditions: vec![precondition], ..Default::default() }),
        commit(TransactionPart { metadata_versions: vec![(collection, 0)], ..Default::default() }),
        commit(TransactionPart {
            staged_writes: vec![(collection, StagedRows { stage: 9, chunk_count: 1 })],
            ..Default::default()
        }),
        mutate(Mutation::OpenWriters(vec![(collection, None)])),
        mutate(Mutation::Append(Append {
            collection,
            new_upper: Timestamp(1),
            ..Append::default()
        })),
        mutate(Mutation::AcquireHolds {
            hold: 1,
            sinces: [(collection, Timestamp::MIN)].into_iter().collect(),
            is_exact: false,
            name_versions: Vec::new(),
        }),
        mutate(Mutation::SetMetadata {
            collection,
            expected_version: 0,
            metadata: "m".into(),
            name_version: 0,
        }),
        mutate(Mutation::ShareWriter { source: collection, generation: 1, name_version: None }),
        mutate(Mutation::Stage { collection, stage: 1, rows: create_rows() }),
        mutate(Mutation::StageUpdates {
            collection,
            stage: 2,
            updates: vec![(Timestamp(1), create_rows())],
            is_derived: true,
        }),
        Request::Data(DataRequest::Read(ReadRequest {
            max_wait: Duration::from_secs(1),
            ..ReadRequest::new(partition, ReadTime::Latest, query)
        })),
        Request::Data(DataRequest::Describe {
            partition,
            collections: vec![collection],
            catalog_version: 0,
            waits_for_drops: false,
            metadata_at: Timestamp::MAX,
            changes_after: None,
        }),
        Request::Data(DataRequest::ListHolds {
            partition,
            collections: vec![collection],
            after: None,
        }),
        Request::Data(DataRequest::Reserve {
            partition,
            lease_token,
            reservation: 1,
            ranges: vec![(collection, KeyRange::all())],
            action: jovial_proto::lock::LockAction::Acquire { updates_after: Some(Timestamp::MIN) },
            timeout: Duration::ZERO,
        }),
        Request::Frontier(FrontierRequest::Subscribe {
            partitions: vec![subscription],
            include_sinces: false,
        }),
        wrap_catalog(CatalogRequest::ResolveNames(vec![entry.name.to_string()])),
        wrap_catalog(CatalogRequest::ResolveDroppedNames(vec![(
            entry.name.to_string(),
            collection,
        )])),
        wrap_catalog(CatalogRequest::ListCollections {
            tenant: tenant.clone(),
            after: None,
            limit: 10,
        }),
        wrap_catalog(CatalogRequest::WatchCollections {
            tenant,
            version: 0,
            max_wait: Duration::ZERO,
        }),
        wrap_mutation(CatalogMutation::CreateCollections {
            collections: vec![new],
            allow_existing: true,
        }),
        wrap_mutation(CatalogMutation::SetRetention {
            collections: vec![collection],
            retention: DEFAULT_RETENTION,
        }),
        wrap_mutation(CatalogMutation::RenameCollection { collection, name: "acme/orders".into() }),
        wrap_mutation(CatalogMutation::SwapCollections(vec![collection; 2])),
        wrap_mutation(CatalogMutation::DropCollections(vec![collection])),
    ]
}

#[tokio::test]
async fn confine_tenant_to_own_collections() {
    let cluster = start_cluster();
    let operator = Requester::new(&cluster, "root", "operator");
    for (role, name, is_denied) in [
        ("tenant:acme", "rival/orders", true),
        ("tenant:acm", "acme/orders", true),
        ("tenant:system", "system/views", true),
        ("tenant:acme", "acme/orders", false),
    ] {
        let (tenant, entry) =
            (Requester::new(&cluster, "app", role), operator.resolve_name(name).await);
        let response = tenant.send(wrap_catalog(CatalogRequest::ResolveIds(vec![entry.id]))).await;
        let Ok(Response::Control(ControlResponse::Collections { collections, .. })) = response
        else {
            panic!("{response:?}")
        };
        assert_eq!(collections[0].is_none(), is_denied);
        for request in list_collection_requests(tenant.open_lease().await, &entry) {
            assert_eq!(tenant.is_denied(request.clone()).await, is_denied, "{role}: {request:?}");
        }
    }
    assert!(cluster.read_keys("rival/orders").is_empty());
}

#[tokio::test]
async fn answer_tenant_like_operator_for_removed_collection() {
    let cluster = start_cluster();
    let [owner, rival, operator] =
        [("shop", "tenant:acme"), ("app", "tenant:rival"), ("root", "operator")]
            .map(|(name, role)| Requester::new(&cluster, name, role));
    let entry = owner.resolve_name("acme/orders").await;
    let commit = create_commit(owner.open_lease().await, &entry);
    let expected = format!("{:?}", owner.send(commit.clone()).await.unwrap());
    let drop = wrap_mutation(CatalogMutation::DropCollections(vec![entry.id; MAX_CATALOG_BATCH]));
    owner.send(drop.clone()).await.unwrap();
    let wait_for_removal = async {
        while rival.is_denied(drop.clone()).await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, wait_for_removal).await.unwrap();
    match owner.send(commit).await {
        // The lease is not renewed, and its outcomes end with it.
        Err(Rejection::Forgotten) => {}
        result => assert_eq!(format!("{:?}", result.unwrap()), expected),
    }
    owner.send(drop).await.unwrap();

    let fetch_answer = async |requester: &Requester, index| loop {
        let request = list_collection_requests(requester.open_lease().await, &entry).remove(index);
        break match requester.send(request).await {
            Err(Rejection::Refused(Refusal::StaleLeaseToken) | Rejection::Forgotten) => continue,
            Err(Rejection::Refused(Refusal::Moved { .. })) => "moved".to_owned(),
            // A keepalive may precede the partition's snapshot.
            Ok(Response::Frontier(frame)) if frame.partitions.is_empty() => continue,
            Ok(Response::Frontier(frame)) => format!("{:?}", frame.partitions[0].departed),
            Ok(Response::Control(_)) => "answered".to_owned(),
            result => format!("{result:?}"),
        };
    };
    for index in 0..list_collection_requests(owner.open_lease().await, &entry).len() {
        assert_eq!(fetch_answer(&owner, index).await, fetch_answer(&operator, index).await);
    }
}

#[tokio::test]
async fn hide_other_tenants_from_tenant() {
    let cluster = start_cluster();
    let (tenant, session) = (
        Requester::new(&cluster, "app", "tenant:acme"),
        Requester::new(&cluster, "front", "session"),
    );
    let partition = tenant.resolve_name("acme/orders").await.partition;
    let watch = |filter| {
        wrap_authority(AuthorityRequest::WatchMembership {
            filter,
            version: 0,
            max_wait: Duration::ZERO,
        })
    };
    for request in [
        wrap_catalog(CatalogRequest::ListTenants { after: String::new() }),
        wrap_catalog(CatalogRequest::ListCollections { tenant: None, after: None, limit: 10 }),
        wrap_catalog(CatalogRequest::ListCollections {
            tenant: Some("acme/".into()),
            after: None,
            limit: 10,
        }),
        wrap_catalog(CatalogRequest::WatchCollections {
            tenant: None,
            version: 0,
            max_wait: Duration::ZERO,
        }),
        Request::Data(DataRequest::ListHolds { partition, collections: Vec::new(), after: None }),
        wrap_authority(AuthorityRequest::ListLeases {
            leases: Vec::new(),
            after: Default::default(),
        }),
        watch(MembershipFilter { members: Some(MemberFilter::default()), role_prefix: None }),
        watch(MembershipFilter { members: None, role_prefix: Some("tenant/acme".into()) }),
    ] {
        assert!(tenant.is_denied(request.clone()).await, "{request:?}");
        assert!(!session.is_denied(request.clone()).await, "{request:?}");
    }
}

#[test]
fn let_tenant_read_its_held_table_after_a_drop() {
    let cluster = start_cluster();
    let role = "tenant:acme".parse().unwrap();
    let directory = cluster.issue_credential("shop", &role).unwrap().unwrap();
    let credential = ["--tls-dir", directory.to_str().unwrap()];
    cluster.commit_row("acme/orders", "old", "v");
    let holder = cluster.spawn(&["hold", "acquire", "acme/orders"]);
    let time = ["--at", &holder.read_line()["since"].to_string()];
    let run_commands = |file_name: &str| {
        let file = directory.with_file_name(file_name);
        let export = ["export", "acme/orders", file.to_str().unwrap()];
        [&["read", "acme/orders"][..], &["checksum", "acme/orders"], &export]
            .map(|arguments| cluster.run(&[arguments, &time, &credential].concat()))
    };
    let expected = run_commands("live");
    cluster.run(&["collection", "drop", "acme/orders"]);
    assert_eq!(run_commands("dropped"), expected);
    cluster.run(&["collection", "create", "acme/orders"]);
    cluster.commit_row("acme/orders", "new", "v");
    assert_eq!(run_commands("replaced"), expected);
}

#[tokio::test]
async fn limit_writes_of_services() {
    let cluster = start_cluster();
    for (role, name, is_denied) in [
        ("session", "acme/orders", false),
        ("session", "system/views", false),
        ("session", "system/assignments.c1", true),
        ("controller:c1", "system/assignments.c1", false),
        ("controller:c2", "system/assignments.c1", true),
        ("controller:c1", "system/views", true),
        ("controller:c1", "acme/orders", true),
        ("worker", "acme/totals", false),
        ("worker", "acme/orders", true),
        ("worker", "system/assignments.c1", true),
        ("worker", "system/replicas.c1", false),
        ("controller:c1", "system/replicas.c1", false),
        ("controller:c2", "system/replicas.c1", true),
        ("session", "system/replicas.c1", true),
    ] {
        let service = Requester::new(&cluster, "service", role);
        let (entry, lease_token) = (service.resolve_name(name).await, service.open_lease().await);
        let request = match entry.kind {
            CollectionKind::Table => create_commit(lease_token, &entry),
            CollectionKind::Source => {
                create_mutate(lease_token, &entry, Mutation::OpenWriters(vec![(entry.id, None)]))
            }
        };
        assert_eq!(service.is_denied(request).await, is_denied, "{role} writes {name}");
    }
}

#[tokio::test]
async fn refuse_campaign_and_registration_outside_role() {
    let cluster = start_cluster();
    for (role, election, is_denied) in [
        ("controller:c1", "controller/c1", false),
        ("controller:c1", "controller/c10", true),
        ("worker", "controller/c1", true),
        ("session", "controller/c1", true),
        ("tenant:acme", "controller/c1", true),
        ("tenant:acme", "tenant/rival/job", true),
        ("tenant:acme", "tenant/acme/job", false),
    ] {
        let requester = Requester::new(&cluster, "candidate", role);
        let lease = requester.open_lease().await.lease;
        let campaign = AuthorityRequest::Campaign {
            lease,
            campaign: 1,
            role: election.into(),
            max_wait: Duration::ZERO,
        };
        assert_eq!(
            requester.is_denied(wrap_authority(campaign)).await,
            is_denied,
            "{role} for {election}"
        );
    }
    for (role, kind, is_denied) in [
        ("worker", OwnerKind::Worker, false),
        ("tenant:acme", OwnerKind::Worker, true),
        ("controller:c1", OwnerKind::Controller, false),
        ("controller:c2", OwnerKind::Controller, true),
    ] {
        let requester = Requester::new(&cluster, "member", role);
        assert_eq!(
            requester.is_denied(create_open_lease(kind, Some("c1"))).await,
            is_denied,
            "{role} as {kind:?}"
        );
    }
}

#[tokio::test]
async fn refuse_altered_or_borrowed_lease_token() {
    let cluster = start_cluster();
    let (owner, other) = (
        Requester::new(&cluster, "one", "tenant:acme"),
        Requester::new(&cluster, "two", "tenant:acme"),
    );
    let (entry, lease_token) = (owner.resolve_name("acme/orders").await, owner.open_lease().await);
    for altered in [
        LeaseToken { expiry: Timestamp::MAX, ..lease_token },
        LeaseToken { lease: LeaseId(lease_token.lease.0 - 1), ..lease_token },
        LeaseToken { signature: [0; 16], ..lease_token },
    ] {
        assert!(owner.is_denied(create_commit(altered, &entry)).await, "{altered:?}");
    }
    assert!(other.is_denied(create_commit(lease_token, &entry)).await);
    let lease = lease_token.lease;
    assert!(
        other.is_denied(wrap_authority(AuthorityRequest::RenewLease { lease, number: 1 })).await
    );
    assert!(other.is_denied(wrap_authority(AuthorityRequest::CloseLease { lease })).await);
    assert!(!owner.is_denied(create_commit(lease_token, &entry)).await);
}

#[tokio::test]
async fn reserve_administration_for_operators() {
    let cluster = start_cluster();
    for role in ["tenant:acme", "session", "controller:c1", "worker"] {
        let requester = Requester::new(&cluster, "client", role);
        for request in [
            Request::Admin(AdminRequest::GetNodeStatus),
            Request::Admin(AdminRequest::VouchForDisk),
            Request::Admin(AdminRequest::PrepareInitialize { cluster_id: 1 }),
            wrap_authority(AuthorityRequest::RevokeLease { lease: LeaseId(1) }),
            wrap_catalog(CatalogRequest::ListEvents { after: 0, limit: 1 }),
            wrap_mutation(CatalogMutation::SetQuota {
                tenant: "acme".into(),
                quota: Quota::default(),
            }),
            wrap_mutation(CatalogMutation::RegisterNode(NodeAddress::default())),
            wrap_mutation(CatalogMutation::ChangeSetting { key: "log".into(), value: None }),
            wrap_mutation(CatalogMutation::RemoveNode { node: NodeId(1) }),
        ] {
            assert!(requester.is_denied(request.clone()).await, "{role}: {request:?}");
        }
    }
}

#[tokio::test]
async fn refuse_client_as_store_node() {
    let cluster = start_cluster();
    let (from, to, cluster_id) =
        (NodeId(2), NodeId(1), cluster.get_node_status(0).unwrap().cluster_id);
    for purpose in [
        Purpose::ControlPeer { from, to },
        Purpose::DataPeer { from, to },
        Purpose::Snapshot { from, to },
    ] {
        for (role, expected) in [
            ("operator", Some(ErrorKind::Denied)),
            ("session", Some(ErrorKind::Denied)),
            ("store", None),
        ] {
            let Requester { client, address } = Requester::new(&cluster, "peer", role);
            let result =
                jovial_net::connect(&address, &client.security, &Hello { purpose, cluster_id })
                    .await;
            assert_eq!(result.err().map(|error| error.kind), expected, "{role}: {purpose:?}");
        }
    }
    let unused = cluster.directory().join("unused");
    let message = cluster
        .run_with_input(&["store", "--data-dir", unused.to_str().unwrap()], "")
        .expect_error("invalid");
    assert!(message.contains("role store"), "{message}");
}

/// Creates the authority `root/NAME-ca` and returns the directory of a credential that it issued.
fn issue_with_new_authority(root: &Path, name: &str) -> String {
    let [authority, output] =
        ["ca", "operator"].map(|suffix| format!("{}/{name}-{suffix}", root.display()));
    let run = |arguments: &[&str]| run_command(create_command(arguments), "");
    run(&["cert", "create-ca", "--ca-dir", &authority]).expect_success();
    run(&["cert", "create-ca", "--ca-dir", &authority]).expect_error("already_exists");
    run(&[
        "cert",
        "issue",
        name,
        "--role",
        "operator",
        "--ca-dir",
        &authority,
        "--output-dir",
        &output,
    ])
    .expect_success();
    output
}

fn append_file(source: &Path, destination: &Path) {
    let contents = [destination, source].map(|path| std::fs::read(path).unwrap());
    std::fs::write(destination, contents.concat()).unwrap();
}

#[test]
fn trust_new_authority_without_restart() {
    let cluster = start_cluster();
    let list_with = |tls_arguments: &[&str]| {
        let arguments =
            [&["collection", "list", "--store", &cluster.addresses()[0]], tls_arguments].concat();
        run_command(create_command(&arguments), "")
    };
    assert!(list_with(&[]).expect_error("denied").contains("requires TLS"));

    let stranger = issue_with_new_authority(cluster.directory(), "stranger");
    let (stranger_bundle, node_directory) =
        (Path::new(&stranger).join("ca.crt"), cluster.directory().join("tls/store-1"));
    // First the client does not trust the node, and then the node does not trust the client.
    list_with(&["--tls-dir", &stranger]).expect_error("denied");
    append_file(&node_directory.join("ca.crt"), &stranger_bundle);
    list_with(&["--tls-dir", &stranger]).expect_error("denied");
    append_file(&stranger_bundle, &node_directory.join("ca.crt"));
    list_with(&["--tls-dir", &stranger]).expect_success();

    std::fs::write(node_directory.join("tls.key"), "half written").unwrap();
    list_with(&["--tls-dir", &stranger]).expect_success();
}

#[tokio::test]
async fn refuse_writes_over_quota_with_retry_after() {
    let cluster = start_cluster();
    let operator = Requester::new(&cluster, "root", "operator");
    let (limited, unlimited) =
        (operator.resolve_name("acme/orders").await, operator.resolve_name("rival/orders").await);
    let commit =
        async |entry| operator.send(create_commit(operator.open_lease().await, entry)).await;
    for (quota, expected) in [
        (Quota { write_bytes_per_sec: Some(1), storage_bytes: None }, Some("write quota")),
        (Quota { write_bytes_per_sec: None, storage_bytes: Some(1) }, Some("storage quota")),
        (Quota::default(), None),
    ] {
        operator
            .send(wrap_mutation(CatalogMutation::SetQuota { tenant: "acme".into(), quota }))
            .await
            .unwrap();
        let wait_for_effect = async {
            while !match (commit(&limited).await, expected) {
                (Err(Rejection::Failed(error)), Some(expected)) => {
                    assert!(
                        error.kind == ErrorKind::Overloaded && error.retry_after.is_some(),
                        "{error}"
                    );
                    error.message.contains(expected)
                }
                (result, expected) => result.is_ok() && expected.is_none(),
            } {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::time::timeout(TIMEOUT, wait_for_effect).await.unwrap();
        commit(&unlimited).await.unwrap();
        assert_eq!(cluster.read_keys("rival/orders"), ["key"]);
    }
}

#[tokio::test]
async fn end_open_connection_of_revoked_credential() {
    let cluster = start_cluster();
    let hello = Hello { purpose: Purpose::Client, cluster_id: None };
    let connect = async |requester: &Requester| {
        let result = jovial_net::connect(&requester.address, &requester.client.security, &hello);
        result.await.map(|(connection, _)| connection.split(usize::MAX))
    };
    let [revoked, valid] =
        ["revoked", "valid"].map(|it| Requester::new(&cluster, it, "tenant:acme"));
    let (mut revoked_reader, _revoked_sender) = connect(&revoked).await.unwrap();
    let (mut valid_reader, valid_sender) = connect(&valid).await.unwrap();

    let [credential, authority, node] = ["revoked", "ca", "store-1"]
        .map(|it| format!("{}/tls/{it}", cluster.directory().display()));
    let foreign = issue_with_new_authority(cluster.directory(), "stranger");
    let revoke_credential = |credential: &str| {
        let arguments =
            ["cert", "revoke", credential, "--ca-dir", &authority, "--output-dir", &node];
        cluster.run_with_input(&arguments, "")
    };
    assert!(revoke_credential(&foreign).expect_error("invalid").contains("another authority"));
    revoke_credential(&credential).expect_success();

    let end = tokio::time::timeout(TIMEOUT, revoked_reader.receive::<ResponseFrame>());
    assert!(end.await.unwrap().is_err());
    assert!(connect(&revoked).await.is_err());
    valid_sender
        .send(&jovial_proto::RequestFrame::new(1, Request::Admin(AdminRequest::Ping)))
        .unwrap();
    assert!(valid_reader.receive::<ResponseFrame>().await.unwrap().result.is_ok());
}

#[tokio::test]
async fn limit_hidden_collections_to_their_creators() {
    let cluster = start_cluster();
    let [session, own, rival, controller, worker] =
        ["session", "tenant:acme", "tenant:rival", "controller:c1", "worker"]
            .map(|role| Requester::new(&cluster, role, role));
    let mut config = jovial_client::ClientConfig::new(cluster.addresses());
    config.security = session.client.security.clone();
    let client = jovial_client::Client::connect(config).await.unwrap();
    let specs = [
        jovial_client::CollectionSpec::source("acme/hidden_source"),
        jovial_client::CollectionSpec::table("acme/hidden_table"),
    ];
    let hidden = client.create_hidden_collections(&specs).await.unwrap();
    let publish =
        |index: usize| wrap_mutation(CatalogMutation::PublishCollections(vec![hidden[index].id()]));
    let list = wrap_catalog(CatalogRequest::ListHiddenCollections { after: None });
    assert!(own.is_denied(list.clone()).await && !session.is_denied(list).await);
    assert!(rival.is_denied(publish(0)).await && worker.is_denied(publish(0)).await);
    assert!(controller.is_denied(publish(0)).await && controller.is_denied(publish(1)).await);
    // It would exceed the limit on metadata.
    let mutation =
        Mutation::RestoreMetadata { collection: hidden[1].id(), version: 1, metadata: "m".into() };
    let attempt = Attempt { lease_token: own.open_lease().await, sequence: 1, watermark: 1 };
    let restore = DataRequest::Mutate { partition: hidden[1].partition(), attempt, mutation };
    assert!(own.is_denied(Request::Data(restore)).await);
    assert!(session.send(publish(0)).await.is_ok() && own.send(publish(1)).await.is_ok());
}

/// Returns a requester with one credential at each node of `cluster`.
fn connect_to_each_node(cluster: &TestCluster, name: &str, role: &str) -> Vec<Requester> {
    let Requester { client, .. } = Requester::new(cluster, name, role);
    let connect = |address: &String| Requester { client: client.clone(), address: address.clone() };
    cluster.addresses().iter().map(connect).collect()
}

#[tokio::test]
async fn keep_principal_of_forwarded_control_requests() {
    let cluster = TestCluster::start_with(3, |options| options.is_tls_enabled = true);
    cluster.run(&["collection", "create", "acme/orders"]);
    let owners = connect_to_each_node(&cluster, "shop", "tenant:acme");
    let strangers = connect_to_each_node(&cluster, "other", "tenant:acme");
    for (index, owner) in owners.iter().enumerate() {
        let (entry, lease_token) =
            (owner.resolve_name("acme/orders").await, owner.open_lease().await);
        let next_index = (index + 1) % owners.len();
        let renewal =
            wrap_authority(AuthorityRequest::RenewLease { lease: lease_token.lease, number: 1 });
        assert!(strangers[next_index].is_denied(renewal.clone()).await);
        owners[next_index].send(renewal).await.unwrap();
        assert!(!owners[next_index].is_denied(create_commit(lease_token, &entry)).await);
    }
}

#[tokio::test]
async fn apply_one_write_quota_to_all_gateways() {
    let cluster = TestCluster::start_with(3, |options| options.is_tls_enabled = true);
    cluster.run(&["collection", "create", "acme/orders"]);
    let operators = connect_to_each_node(&cluster, "root", "operator");
    let entry = operators[0].resolve_name("acme/orders").await;
    let quota = Quota { write_bytes_per_sec: Some(1), storage_bytes: None };
    let mutation = CatalogMutation::SetQuota { tenant: "acme".into(), quota };
    operators[0].send(wrap_mutation(mutation)).await.unwrap();
    let is_refused = async |operator: &Requester| {
        let mut request = create_commit(operator.open_lease().await, &entry);
        if let Request::Data(DataRequest::Commit { parts, .. }) = &mut request {
            let row = Row { key: b"key", value: &[0; 1000], diff: 1 };
            parts[0].writes[0].1 = [row].into_iter().collect();
        }
        let result = operator.send(request).await;
        matches!(result, Err(Rejection::Failed(error)) if error.message.contains("write quota"))
    };
    let use_quota = async { while !is_refused(&operators[0]).await {} };
    tokio::time::timeout(TIMEOUT, use_quota).await.unwrap();
    assert!(is_refused(&operators[1]).await && is_refused(&operators[2]).await);
}

#[tokio::test]
async fn deny_worker_the_created_and_restored_views_of_another_cluster() {
    let cluster = start_cluster();
    let create_view = |name, cluster_name| {
        cluster.run(&[
            "view",
            "create",
            name,
            "--cluster",
            cluster_name,
            "--op=count",
            "--input=acme/orders",
        ]);
    };
    create_view("acme/first", "c1");
    create_view("acme/second", "c2");
    let backup = cluster.directory().join("backup");
    cluster.run(&["backup", backup.to_str().unwrap()]);
    cluster.run(&["restore", backup.to_str().unwrap(), "--tenant=acme", "--as=copy"]);
    let worker = Requester::new(&cluster, "worker", "worker:c1");
    for (name, is_expected) in
        [("acme/first", false), ("acme/second", true), ("copy/first", false), ("copy/second", true)]
    {
        let CollectionEntry { id: source, partition, .. } = worker.resolve_name(name).await;
        let (above, max_wait) = Default::default();
        let request = DataRequest::AwaitReader { partition, source, above, max_wait };
        assert_eq!(worker.is_denied(Request::Data(request)).await, is_expected, "{name}");
    }

    // These commands correct the record of each view's cluster.
    let session = Requester::new(&cluster, "session", "session");
    let CollectionEntry { id, .. } = session.resolve_name("acme/first").await;
    let mut config = jovial_client::ClientConfig::new(cluster.addresses());
    config.security = session.client.security.clone();
    let client = jovial_client::Client::connect(config).await.unwrap();
    for arguments in [["upgrade", "finalize"], ["recover", "quorum"]] {
        let mutation =
            CatalogMutation::AssignSources { collections: vec![id], cluster: "c9".into() };
        client.change_catalog(mutation).await.unwrap();
        cluster.run(&arguments);
        let entry = client.get_catalog_entries(&[id]).await.unwrap().remove(0).unwrap();
        assert_eq!(entry.cluster.as_deref(), Some("c1"), "{arguments:?}");
    }
}

#[tokio::test]
async fn fence_campaign_after_change_of_name_that_heartbeat_has_not_noticed() {
    let cluster = start_cluster();
    let issue =
        |name| cluster.issue_credential(name, &"session".parse().unwrap()).unwrap().unwrap();
    let (directory, renamed_directory) = (issue("first"), issue("second"));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let mut config = jovial_client::ClientConfig::new(cluster.addresses());
    config.security = Security::from_directory(&directory).unwrap();
    (config.timeout, config.heartbeat_runtime) = (TIMEOUT, Some(runtime.handle().clone()));
    let security = config.security.clone();
    let (stop, stopped) = tokio::sync::oneshot::channel::<()>();
    let heartbeat_thread = std::thread::spawn(move || runtime.block_on(stopped).map(|()| runtime));
    let client = jovial_client::Client::connect(config).await.unwrap();
    let options = jovial_client::LeaseOptions::new(OwnerKind::Session, "test");
    let lease = client.open_lease(options).await.unwrap();
    stop.send(()).unwrap();
    let stalled_runtime = heartbeat_thread.join().unwrap().unwrap();

    for entry in std::fs::read_dir(renamed_directory).unwrap().map(Result::unwrap) {
        std::fs::copy(entry.path(), directory.join(entry.file_name())).unwrap();
    }
    common::wait_until("the new name", || &*security.get_principal().name == "second");
    let result = lease.open_election("session/idempotency").campaign().await;
    stalled_runtime.shutdown_background();
    assert_eq!(result.unwrap_err().kind, ErrorKind::Fenced);
}

#[tokio::test]
async fn end_lease_of_former_name_only_once_its_writes_are_settled() {
    let cluster = start_cluster();
    let issue =
        |name| cluster.issue_credential(name, &"session".parse().unwrap()).unwrap().unwrap();
    let (directory, renamed_directory) = (issue("first"), issue("second"));
    let mut config = jovial_client::ClientConfig::new(cluster.addresses());
    (config.security, config.timeout) = (Security::from_directory(&directory).unwrap(), TIMEOUT);
    let security = config.security.clone();
    let client = jovial_client::Client::connect(config).await.unwrap();
    let mut options = jovial_client::LeaseOptions::new(OwnerKind::Session, "test");
    options.duration = Duration::from_secs(4);
    let lease = client.open_lease(options).await.unwrap();
    let table = client.resolve_collection("acme/orders").await.unwrap();
    let commit_row = async || {
        let mut transaction = lease.begin_transaction();
        transaction.write(&table, b"key", b"", 1);
        transaction.commit().await
    };
    commit_row().await.unwrap();
    // On this runtime's one thread, no response is read before the commit is cancelled.
    assert!(futures::poll!(Box::pin(commit_row())).is_pending());

    for entry in std::fs::read_dir(renamed_directory).unwrap().map(Result::unwrap) {
        std::fs::copy(entry.path(), directory.join(entry.file_name())).unwrap();
    }
    common::wait_until("the new name", || &*security.get_principal().name == "second");
    assert_eq!(lease.state(), jovial_client::LeaseState::Fenced);
    assert!(!lease.has_ended());
    tokio::time::timeout(TIMEOUT, lease.wait_until_ended()).await.unwrap();
}
