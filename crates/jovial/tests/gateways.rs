//! Which nodes a client uses, and how it leaves them.

mod common;

use std::net::{Shutdown, TcpStream};
use std::sync::Arc;

use common::{TIMEOUT, TestCluster, wait_until};
use futures::future::BoxFuture;
use jovial_bench::workload::{NetworkModel, Role};
use jovial_bench::{Network, Slot, Target};
use jovial_client::*;
use jovial_cluster::Signal;
use jovial_net::{Hello, Purpose, Security, Transport};

const TABLE_COUNT: usize = 12;

struct Session {
    lease: Lease,
    tables: Vec<Collection>,
    watch: FrontierWatch,
    commit_count: usize,
}

impl Session {
    async fn start(seeds: &[String], address_map: AddressMap) -> Self {
        let mut config = ClientConfig::new(seeds);
        (config.timeout, config.address_map) = (TIMEOUT, address_map);
        let client = Client::connect(config).await.unwrap();
        let names = (0..TABLE_COUNT).map(|index| format!("tenant{index}/table"));
        let specs: Vec<_> = names.map(CollectionSpec::table).collect();
        let tables = client.ensure_collections(&specs).await.unwrap();
        let lease = client.open_lease(LeaseOptions::new(OwnerKind::Session, "test")).await.unwrap();
        let watch = client.watch_frontiers(&tables, FrontierOptions::default());
        Self { lease, tables, watch, commit_count: 0 }
    }

    /// Adds 1 to a row of each table in turn. Checks that the watch and a read show exactly that.
    async fn commit_to_each_table(&mut self) {
        self.commit_count += 1;
        for table in &self.tables {
            let mut transaction = self.lease.begin_transaction();
            transaction.write(table, b"key", b"", 1);
            let timestamp = transaction.commit().await.unwrap();
            self.watch.wait_for_upper(table, timestamp).await.unwrap();
            let targets = [ReadTarget::all(table)];
            let snapshot = self.lease.client().read(&targets, ReadTime::Latest).await.unwrap();
            assert_eq!(
                snapshot.rows(0).map(|row| row.diff as usize).sum::<usize>(),
                self.commit_count
            );
        }
    }
}

/// Returns how many commits each node has acknowledged as a gateway.
fn count_commits(cluster: &TestCluster) -> Vec<u64> {
    let get_count = |index| cluster.get_node_status(index).unwrap().counters.commits;
    (0..cluster.nodes.len()).map(get_count).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_through_only_near_node_of_five() {
    let cluster = TestCluster::start(5);
    let mut network = Network::new(NetworkModel { round_trip_ms: 100.0, zone_count: 5 });
    let (source, direct) =
        (Target::Client(Slot { role: Role::Session, index: 3 }), AddressMap::default());
    let entries = network.open_links(source, cluster.addresses(), &direct).await.unwrap();
    let mut session = Session::start(&cluster.addresses()[..1], AddressMap { entries }).await;
    // A busy machine may delay the first pings, or make the client leave the node for a moment.
    for _ in 0..20 {
        let previous_count = count_commits(&cluster)[3];
        session.commit_to_each_table().await;
        if count_commits(&cluster)[3] == previous_count + TABLE_COUNT as u64 {
            return;
        }
    }
    panic!("the client uses distant nodes: commit_counts={:?}", count_commits(&cluster));
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_five_connections_in_larger_cluster_and_replace_killed_gateway() {
    let mut cluster = TestCluster::start(7);
    let mut session = Session::start(cluster.addresses(), AddressMap::default()).await;
    session.commit_to_each_table().await;
    let gateway = count_commits(&cluster).iter().position(|count| *count > 0).unwrap();
    cluster.nodes[gateway].kill();
    session.commit_to_each_table().await;
    // Each query for a status has a connection of its own.
    let count_connections =
        |index| cluster.get_node_status(index).unwrap().client_connection_count - 1;
    wait_until("three gateways and two heartbeat connections", || {
        (0..7).filter(|index| *index != gateway).map(count_connections).sum::<u64>() == 5
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn move_calls_and_watch_from_each_frozen_node() {
    let mut cluster = TestCluster::start(3);
    let mut session = Session::start(cluster.addresses(), AddressMap::default()).await;
    for index in 0..3 {
        session.commit_to_each_table().await;
        cluster.nodes[index].send_signal(Signal::SIGSTOP);
        session.commit_to_each_table().await;
        cluster.nodes[index].send_signal(Signal::SIGCONT);
        cluster.wait_until_ready().unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn learn_of_new_node_without_call() {
    let mut cluster = TestCluster::start(1);
    let connector = Arc::new(RecordingConnector(Some(Vec::new()).into()));
    let mut config = ClientConfig::new(cluster.addresses());
    config.connector = connector.clone();
    let client = Client::connect(config).await.unwrap();
    cluster.add_node(Vec::new()).unwrap();
    cluster.wait_until_ready().unwrap();
    let new_address = cluster.addresses()[1].parse().unwrap();
    wait_until("a connection to the new node", || {
        connector.0.try_lock().is_ok_and(|sockets| {
            sockets.iter().flatten().any(|socket| socket.peer_addr().ok() == Some(new_address))
        })
    });
    cluster.nodes[0].kill();
    assert_eq!(client.get_topology().await.unwrap().nodes.len(), 2);
}

/// Keeps a copy of each socket until the copies are taken. While they are locked, none opens.
#[derive(Debug)]
struct RecordingConnector(tokio::sync::Mutex<Option<Vec<TcpStream>>>);

impl Connector for RecordingConnector {
    fn open_transport<'a>(&'a self, address: &'a str) -> BoxFuture<'a, Result<Transport>> {
        Box::pin(async move {
            let mut sockets = self.0.lock().await;
            let socket = jovial_net::open_socket(address).await?.into_std().unwrap();
            sockets.iter_mut().for_each(|sockets| sockets.push(socket.try_clone().unwrap()));
            Ok(tokio::net::TcpStream::from_std(socket).unwrap().into())
        })
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn renew_lease_after_other_clients_take_all_connections() {
    const CONNECTION_LIMIT: usize = 128;
    let mut cluster = TestCluster::start(1);
    let script = format!("ulimit -n {} && exec \"$@\"", 2 * CONNECTION_LIMIT);
    cluster.nodes[0].kill();
    cluster.nodes[0].spec.argv.splice(..0, ["sh", "-c", &script, "sh"].map(String::from));
    cluster.nodes[0].restart().unwrap();
    cluster.wait_until_ready().unwrap();
    let (address, connector) =
        (&cluster.addresses()[0], Arc::new(RecordingConnector(Some(Vec::new()).into())));
    let mut config = ClientConfig::new([address]);
    (config.timeout, config.connector) = (TIMEOUT, connector.clone());
    let client = Client::connect(config).await.unwrap();
    let lease = client.open_lease(LeaseOptions::new(OwnerKind::Client, "test")).await.unwrap();

    let (security, mut connections) = (Security::plaintext(), Vec::new());
    let hello = Hello { purpose: Purpose::Heartbeat, cluster_id: None };
    while let Ok(connection) = jovial_net::connect(address, &security, &hello).await {
        connections.push(connection);
    }
    let mut sockets = connector.0.lock().await;
    sockets.take().into_iter().flatten().for_each(|socket| drop(socket.shutdown(Shutdown::Both)));
    while connections.len() < CONNECTION_LIMIT {
        connections.extend(jovial_net::connect(address, &security, &hello).await);
    }
    drop(sockets);

    let mut config = ClientConfig::new([address]);
    config.timeout = LeaseOptions::new(OwnerKind::Client, "").duration;
    let bounded_client = client.with_timeout(config.timeout);
    let (new_client, timestamp) =
        tokio::join!(Client::connect(config), bounded_client.get_timestamp());
    for error in [new_client.unwrap_err(), timestamp.unwrap_err()] {
        assert_eq!(error.kind, ErrorKind::Overloaded, "{error}");
    }
    let state = tokio::time::timeout(TIMEOUT, lease.wait_for_state_change(LeaseState::Stale));
    assert_eq!(state.await.unwrap(), LeaseState::Active);
    tokio::time::timeout(TIMEOUT, lease.close()).await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn serve_client_that_reaches_only_drained_node() {
    let mut cluster = TestCluster::start(4);
    let (addresses, unused) = (cluster.addresses().to_vec(), cluster.allocate_address().unwrap());
    cluster.run(&["node", "drain", &addresses[3]]);
    let entries = addresses[..3].iter().map(|address| (address.clone(), unused.clone())).collect();
    let mut session = Session::start(&addresses[3..], AddressMap { entries }).await;
    session.commit_to_each_table().await;
}
