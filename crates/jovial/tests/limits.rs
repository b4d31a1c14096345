//! Requests at and far above their limits, and a bulk drop at the operator's scale.

mod common;

use std::time::{Duration, Instant};

use common::{TIMEOUT, TestCluster};
use futures::future::join_all;
use jovial_client::{Client, ClientConfig, CollectionSpec, HoldMode, LeaseOptions, OwnerKind};
use jovial_cluster::read_memory_field;
use jovial_net::{Hello, Purpose, Security};
use jovial_proto::control::{
    AuthorityRequest, CatalogMutation, CatalogRequest, ControlRequest, ControlResponse,
    DEFAULT_LEASE_DURATION, MAX_CATALOG_BATCH, MAX_LISTED_ENTRIES, NewCollection, Owner,
};
use jovial_proto::data::{Attempt, DataRequest, Mutation, Precondition, TransactionPart};
use jovial_proto::read::{Query, ReadRequest, ReadTarget, ReadTime};
use jovial_proto::{Rejection, Request, Response};
use jovial_types::limits::{
    MAX_COMMIT_COLLECTIONS, MAX_COMMIT_PRECONDITIONS, MAX_METADATA_BYTES, MAX_MUTATION_COLLECTIONS,
    MAX_NAME_BYTES, MAX_PRECONDITIONS, MAX_TENANT_HOLDS, MAX_TRANSACTION_COLLECTIONS,
};
use jovial_types::{CollectionId, CollectionKind, ErrorKind, KeyRange, LeaseId, Row, Timestamp};
use tokio::io::{AsyncReadExt, copy};
use tokio::net::{TcpListener, TcpStream};

const MAX_NODE_MEMORY_BYTES: u64 = 1 << 30;
const CONCURRENT_REQUEST_COUNT: usize = 8;

async fn connect(cluster: &TestCluster) -> Client {
    let mut config = ClientConfig::new(cluster.addresses());
    config.timeout = TIMEOUT;
    Client::connect(config).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn answer_requests_at_their_limits_and_refuse_ten_times_as_much() {
    let cluster = TestCluster::start(1);
    let client = connect(&cluster).await;
    // Admission control may put off a request before it is validated.
    let send = async |request: Request| {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let result =
                cluster.admin().send_request(&cluster.addresses()[0], request.clone()).await;
            let should_retry = match &result {
                Ok(Err(Rejection::Failed(error))) => error.kind == ErrorKind::Overloaded,
                other => matches!(other, Ok(Err(Rejection::NotReady { .. }))),
            };
            if !should_retry {
                return result;
            }
            assert!(Instant::now() < deadline, "a request was never admitted: {result:?}");
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let long_name = format!("{0}/{0}", "x".repeat(MAX_NAME_BYTES));
    let table = client.create_collections(&[CollectionSpec::table(long_name)]).await.unwrap();
    let (collection, partition) = (table[0].id(), table[0].partition());
    let lease = client.open_lease(LeaseOptions::new(OwnerKind::Client, "test")).await.unwrap();
    lease.set_metadata(&table[0], 0, vec![0; MAX_METADATA_BYTES]).await.unwrap();

    let ask_catalog = |request| Request::Control(ControlRequest::Catalog(request));
    let change = |mutation| {
        ask_catalog(CatalogRequest::Mutate {
            token: rand::random(),
            mutation,
            name_versions: Default::default(),
        })
    };
    let ask_authority = |request| Request::Control(ControlRequest::Authority(request));
    let open_lease = |name_bytes| {
        let owner = Owner { name: "x".repeat(name_bytes), ..Owner::default() };
        let duration = DEFAULT_LEASE_DURATION;
        ask_authority(AuthorityRequest::OpenLease { token: rand::random(), owner, duration })
    };
    let mutate =
        |attempt, mutation| Request::Data(DataRequest::Mutate { partition, attempt, mutation });
    let commit = |attempt, part| {
        let parts = vec![TransactionPart { partition, ..part }];
        Request::Data(DataRequest::Commit { attempt, parts })
    };
    let repeat_id = |count| vec![collection; count];
    let iter_ids = |count| (1000..).take(count).map(CollectionId);
    let list_sinces = |count| iter_ids(count).map(|id| (id, Timestamp(1))).collect();
    let list_names = |count| Vec::from_iter((0..count).map(|index| format!("t/{index}")));
    let create_rows =
        |count| std::iter::repeat_n(Row { key: b"k", value: b"v", diff: 1 }, count).collect();
    type Build<'a> = &'a dyn Fn(usize, Attempt) -> Request;
    let cases: [(&str, usize, Build); 21] = [
        ("resolve names", MAX_CATALOG_BATCH, &|count, _| {
            ask_catalog(CatalogRequest::ResolveNames(list_names(count)))
        }),
        ("resolve ids", MAX_CATALOG_BATCH, &|count, _| {
            ask_catalog(CatalogRequest::ResolveIds(repeat_id(count)))
        }),
        ("create", MAX_CATALOG_BATCH, &|count, _| {
            let (kind, retention) = (CollectionKind::Table, Duration::ZERO);
            let collections =
                list_names(count).into_iter().map(|name| NewCollection { name, kind, retention });
            change(CatalogMutation::CreateCollections {
                collections: collections.collect(),
                allow_existing: true,
            })
        }),
        ("set retention", MAX_CATALOG_BATCH, &|count, _| {
            change(CatalogMutation::SetRetention {
                collections: repeat_id(count),
                retention: TIMEOUT,
            })
        }),
        ("move", MAX_CATALOG_BATCH, &|count, _| {
            change(CatalogMutation::MoveCollections { collections: repeat_id(count), partition })
        }),
        ("cancel moves", MAX_CATALOG_BATCH, &|count, _| {
            change(CatalogMutation::CancelMoves(repeat_id(count)))
        }),
        ("drop", MAX_CATALOG_BATCH, &|count, _| {
            change(CatalogMutation::DropCollections(iter_ids(count).collect()))
        }),
        ("open lease", MAX_NAME_BYTES, &|count, _| open_lease(count)),
        ("list leases", MAX_LISTED_ENTRIES, &|count, _| {
            ask_authority(AuthorityRequest::ListLeases {
                leases: vec![lease.id(); count],
                after: LeaseId(0),
            })
        }),
        ("resolve names at a node", MAX_TRANSACTION_COLLECTIONS, &|count, _| {
            Request::Data(DataRequest::ResolveNames(list_names(count)))
        }),
        ("describe", MAX_TRANSACTION_COLLECTIONS, &|count, _| {
            Request::Data(DataRequest::Describe {
                partition,
                collections: repeat_id(count),
                catalog_version: 0,
                waits_for_drops: false,
                metadata_at: Timestamp::MAX,
                changes_after: None,
            })
        }),
        ("list holds", MAX_TRANSACTION_COLLECTIONS, &|count, _| {
            Request::Data(DataRequest::ListHolds {
                partition,
                collections: repeat_id(count),
                after: None,
            })
        }),
        ("write", MAX_COMMIT_COLLECTIONS, &|count, attempt| {
            commit(
                attempt,
                TransactionPart {
                    writes: vec![(collection, create_rows(10)); count],
                    ..Default::default()
                },
            )
        }),
        ("read", MAX_TRANSACTION_COLLECTIONS, &|count, _| {
            let targets = vec![ReadTarget { collection, ..ReadTarget::default() }; count];
            let query = Query { targets, ..Query::default() };
            Request::Data(DataRequest::Read(ReadRequest {
                max_wait: TIMEOUT,
                ..ReadRequest::new(partition, ReadTime::Latest, query)
            }))
        }),
        ("preconditions", MAX_COMMIT_PRECONDITIONS, &|count, attempt| {
            let read_timestamp = attempt.lease_token.expiry - DEFAULT_LEASE_DURATION;
            let build =
                |key| Precondition { collection, range: KeyRange::single(key), read_timestamp };
            commit(
                attempt,
                TransactionPart {
                    preconditions: list_names(count).into_iter().map(build).collect(),
                    ..Default::default()
                },
            )
        }),
        ("reserve", MAX_PRECONDITIONS, &|count, Attempt { lease_token, sequence, .. }| {
            let ranges =
                list_names(count).into_iter().map(|key| (collection, KeyRange::single(key)));
            Request::Data(DataRequest::Reserve {
                partition,
                lease_token,
                reservation: sequence,
                ranges: ranges.collect(),
                action: jovial_proto::lock::LockAction::Acquire {
                    updates_after: Some(Timestamp::MIN),
                },
                timeout: Duration::ZERO,
            })
        }),
        ("set metadata", MAX_METADATA_BYTES, &|count, attempt| {
            mutate(
                attempt,
                Mutation::SetMetadata {
                    collection,
                    expected_version: 1,
                    metadata: vec![0; count].into(),
                    name_version: 0,
                },
            )
        }),
        ("open writers", MAX_MUTATION_COLLECTIONS, &|count, attempt| {
            mutate(attempt, Mutation::OpenWriters(iter_ids(count).map(|id| (id, None)).collect()))
        }),
        ("acquire holds", MAX_MUTATION_COLLECTIONS, &|count, attempt| {
            mutate(
                attempt,
                Mutation::AcquireHolds {
                    hold: 1,
                    sinces: list_sinces(count),
                    is_exact: false,
                    name_versions: Vec::new(),
                },
            )
        }),
        ("downgrade holds", MAX_MUTATION_COLLECTIONS, &|count, attempt| {
            mutate(attempt, Mutation::DowngradeHolds { hold: 1, sinces: list_sinces(count) })
        }),
        ("release holds", MAX_MUTATION_COLLECTIONS, &|count, attempt| {
            mutate(
                attempt,
                Mutation::ReleaseHolds { hold: 1, collections: iter_ids(count).collect() },
            )
        }),
    ];
    for (name, limit, build_request) in cases {
        let Ok(Ok(Response::Control(ControlResponse::Lease(grant)))) = send(open_lease(1)).await
        else {
            panic!("no lease was granted before the case {name:?}");
        };
        for count in [limit, 10 * limit] {
            let create_attempt =
                |sequence| Attempt { lease_token: grant.lease_token, sequence, watermark: 0 };
            let attempts = (0..).take(CONCURRENT_REQUEST_COUNT).map(create_attempt);
            let requests = Vec::from_iter(attempts.map(|attempt| build_request(count, attempt)));
            let started_at = Instant::now();
            for result in join_all(requests.into_iter().map(&send)).await {
                let rejection = result.unwrap_or_else(|error| panic!("{name}: {error}")).err();
                let is_invalid = matches!(&rejection, Some(Rejection::Failed(error)) if error.kind == ErrorKind::Invalid);
                assert_eq!(is_invalid, count > limit, "{name}: count={count}, {rejection:?}");
            }
            let peak_bytes = read_memory_field(cluster.nodes[0].pid(), "VmHWM:").unwrap();
            println!(
                "{name}: count={count}, elapsed={:?}, peak_mib={}",
                started_at.elapsed(),
                peak_bytes >> 20
            );
            assert!(peak_bytes < MAX_NODE_MEMORY_BYTES, "{name}: peak_bytes={peak_bytes}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_during_a_bulk_drop_under_600_000_holds() {
    let cluster = TestCluster::start(3);
    let client = connect(&cluster).await;
    let lease = client.open_lease(LeaseOptions::new(OwnerKind::Client, "test")).await.unwrap();
    let names = (0..15_000).map(|index| format!("t{}/c{index}", index % 600));
    let specs = Vec::from_iter(names.map(CollectionSpec::table));
    let tables = client.create_collections(&specs).await.unwrap();
    let bystander =
        client.create_collections(&[CollectionSpec::table("t0/bystander")]).await.unwrap();
    let sinces = Vec::from_iter(tables.iter().map(|table| (table.clone(), Timestamp::MIN)));
    let mut holds = Vec::new();
    for _ in 0..40 {
        holds.push(lease.acquire_holds(&sinces, HoldMode::AtLeast).await.unwrap());
    }

    let drop_tables = async {
        client.drop_collections(&tables).await.unwrap();
        let sets = client.list_holds(&[]).await.unwrap();
        assert_eq!(sets.iter().map(|set| set.sinces.len()).sum::<usize>(), 600_000);
        for hold in holds {
            hold.release().await.unwrap();
        }
        while client.get_cluster_status().await.unwrap().collection_count > 1 {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let mut longest_latency = Duration::ZERO;
    let commit_rows = async {
        loop {
            let (started_at, mut transaction) = (Instant::now(), lease.begin_transaction());
            transaction.write(&bystander[0], b"key", b"value", 1);
            transaction.commit().await.unwrap();
            longest_latency = longest_latency.max(started_at.elapsed());
        }
    };
    tokio::select! {
        result = tokio::time::timeout(2 * TIMEOUT, drop_tables) => result.unwrap(),
        () = commit_rows => {}
    }
    println!("longest_latency={longest_latency:?}");
}

/// See journal/bugs/tenant-holds-block-backup.md.
#[tokio::test(flavor = "multi_thread")]
async fn back_up_tenant_whose_concurrent_holds_have_reached_their_limit() {
    const TABLE_COUNT: usize = 4096;
    let cluster = TestCluster::start(1);
    let client = connect(&cluster).await;
    let lease = client.open_lease(LeaseOptions::new(OwnerKind::Client, "test")).await.unwrap();
    let specs = (0..TABLE_COUNT).map(|index| CollectionSpec::table(format!("t/c{index}")));
    let tables = client.create_collections(&Vec::from_iter(specs)).await.unwrap();
    let sinces = Vec::from_iter(tables.iter().map(|table| (table.clone(), Timestamp::MIN)));
    let acquire_until_refusal = async |_| {
        let mut holds = Vec::new();
        loop {
            match lease.acquire_holds(&sinces, HoldMode::AtLeast).await {
                Ok(hold) => holds.push(hold),
                Err(error) if error.kind == ErrorKind::Invalid => return holds,
                Err(error) => assert_eq!(error.kind, ErrorKind::Overloaded, "{error}"),
            }
        }
    };
    let holds = join_all((0..16).map(acquire_until_refusal)).await;
    assert_eq!(holds.iter().map(Vec::len).sum::<usize>() * TABLE_COUNT, MAX_TENANT_HOLDS);
    let directory = tempfile::tempdir().unwrap();
    cluster.run(&["backup", directory.path().join("backup").to_str().unwrap()]);
}

/// See journal/bugs/memory-limit-is-exceeded.md.
#[tokio::test(flavor = "multi_thread")]
async fn refuse_collections_that_exceed_memory_limit() {
    const LIMIT_BYTES: u64 = 512 << 20;
    let cluster = TestCluster::start_with(1, |options| {
        options.store_arguments.push(format!("--memory-limit={LIMIT_BYTES}B"));
    });
    let client = connect(&cluster).await;
    for batch in 0..100 {
        let create_spec = |index| CollectionSpec::table(format!("t{batch}/{index:0>240}"));
        match client.create_collections(&Vec::from_iter((0..10_000).map(create_spec))).await {
            Err(error) if error.message.contains("memory-limit") => return,
            result => result.unwrap(),
        };
        let peak_bytes = read_memory_field(cluster.nodes[0].pid(), "VmHWM:").unwrap();
        assert!(peak_bytes <= LIMIT_BYTES, "the node exceeds its memory limit: batch={batch}");
    }
}

/// Returns the address of a proxy that forwards only the first `byte_count` bytes from each client.
async fn start_stalling_proxy(destination: String, byte_count: usize) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let node = TcpStream::connect(&destination).await.unwrap();
            let (requests, mut client_writer) = client.into_split();
            let (mut responses, mut node_writer) = node.into_split();
            let mut requests = requests.take(byte_count as u64);
            tokio::spawn(async move {
                let upstream = copy(&mut requests, &mut node_writer);
                tokio::join!(upstream, copy(&mut responses, &mut client_writer))
            });
        }
    });
    address
}

/// See journal/bugs/memory-limit-is-exceeded.md.
#[tokio::test(flavor = "multi_thread")]
async fn keep_memory_limit_under_overload_of_large_requests() {
    const LIMIT_BYTES: u64 = 64 << 20;
    const FRAME_BYTES: usize = 1 << 20;
    let cluster = TestCluster::start_with(1, |options| {
        options.store_arguments.push(format!("--memory-limit={LIMIT_BYTES}B"));
    });
    let address = start_stalling_proxy(cluster.addresses()[0].clone(), FRAME_BYTES).await;
    let hello = Hello { purpose: Purpose::Client, cluster_id: None };
    let (security, frame) = (Security::plaintext(), "x".repeat(FRAME_BYTES));
    let get_peak_bytes = || read_memory_field(cluster.nodes[0].pid(), "VmHWM:").unwrap();
    let idle_bytes = get_peak_bytes();
    let mut connections = Vec::new();
    for _ in 0..120 {
        let (connection, _) = jovial_net::connect(&address, &security, &hello).await.unwrap();
        connections.push(connection.split(usize::MAX));
    }
    // The node closes a connection after it has buffered its partial frame for 10 s.
    join_all(connections.into_iter().map(async |(reader, sender)| {
        sender.send(&frame).unwrap();
        reader.discard_until_closed().await;
    }))
    .await;
    let peak_bytes = get_peak_bytes();
    println!("idle_bytes={idle_bytes}, peak_bytes={peak_bytes}");
    assert!(
        peak_bytes <= LIMIT_BYTES,
        "the node exceeds its memory limit: idle_bytes={idle_bytes}, peak_bytes={peak_bytes}"
    );
}

/// See journal/bugs/reads-lack-flow-control.md.
#[tokio::test(flavor = "multi_thread")]
async fn keep_memory_limit_when_one_write_wakes_many_forwarded_listens() {
    const LIMIT_BYTES: u64 = 256 << 20;
    let cluster = TestCluster::start_with(6, |options| {
        options.store_arguments.push(format!("--memory-limit={LIMIT_BYTES}B"));
    });
    cluster.run(&["collection", "create", "acme/documents"]);
    let open_table = async || {
        let client = connect(&cluster).await;
        let lease = client.open_lease(LeaseOptions::new(OwnerKind::Session, "test")).await.unwrap();
        (lease, client.resolve_collection("acme/documents").await.unwrap())
    };
    let mut listens = Vec::new();
    for _ in 0..24 {
        let (lease, table) = open_table().await;
        let start =
            jovial_client::ListenStart::After(lease.client().get_timestamp().await.unwrap());
        let targets = [jovial_client::ReadTarget::all(&table)];
        for listen in join_all((0..40).map(|_| lease.listen(&targets, start))).await {
            let mut listen = listen.unwrap();
            listens.push(tokio::spawn(async move {
                while listen.next_batch().await.unwrap().updates.is_empty() {}
            }));
        }
    }
    let (lease, table) = open_table().await;
    let mut transaction = lease.begin_transaction();
    transaction.write(&table, b"key", &vec![0; 1_000_000], 1);
    transaction.commit().await.unwrap();
    futures::future::try_join_all(listens).await.unwrap();
    let peaks = cluster.nodes.iter().map(|node| read_memory_field(node.pid(), "VmHWM:").unwrap());
    let peak_bytes = peaks.max().unwrap();
    println!("peak_bytes={peak_bytes}");
    assert!(peak_bytes <= LIMIT_BYTES, "a node exceeds its memory limit: peak_bytes={peak_bytes}");
}
