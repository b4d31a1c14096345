//! Clients behind `jovial relay`: failover, isolation and each refusal.

mod common;

use std::time::Duration;

use common::{TIMEOUT, TestCluster, wait_for, wait_until};
use jovial_client::{
    Client, ClientConfig, CollectionSpec, FrontierOptions, LeaseOptions, LeaseState, OwnerKind,
    ReadTarget, ReadTime,
};
use jovial_cluster::Signal;
use jovial_net::relay::{connect_on_route, connect_to_relay, open_route, reach_relay};
use jovial_net::{Hello, Purpose, Role, Security};
use jovial_types::{ErrorKind, NodeId, Result};

/// A TLS cluster whose `services` are relays.
struct Fixture {
    cluster: TestCluster,
    relays: Vec<String>,
}

impl Fixture {
    fn start(node_count: usize, relay_count: usize) -> Self {
        let mut cluster =
            TestCluster::start_with(node_count, |options| options.is_tls_enabled = true);
        let start_relay = |index| {
            let address = cluster.allocate_address().unwrap();
            let arguments = vec!["relay".into(), format!("--listen={address}")];
            cluster
                .spawn_service(&format!("relay-{index}"), &Role::Relay, None, arguments)
                .unwrap();
            wait_until_listening(&address);
            address
        };
        Self { relays: (0..relay_count).map(start_relay).collect(), cluster }
    }

    fn issue_credential(&self, role: &str) -> Security {
        let directory = self.cluster.issue_credential("test", &role.parse().unwrap());
        Security::from_directory(&directory.unwrap().unwrap()).unwrap()
    }

    async fn connect(&self, role: &str) -> Client {
        let mut config = ClientConfig::new(self.cluster.addresses());
        (config.relays, config.timeout) = (self.relays.clone(), TIMEOUT);
        config.security = self.issue_credential(role);
        Client::connect(config).await.unwrap()
    }

    /// Returns the direct and the relayed connections of all nodes, without those that ask.
    fn count_connections(&self) -> (u64, u64) {
        let statuses = (0..self.cluster.nodes.len()).map(|node| self.cluster.get_node_status(node));
        statuses.map(Result::unwrap).fold((0, 0), |(direct, relayed), status| {
            let others = status.client_connection_count - 1;
            let count = status.relayed_connection_count;
            (direct + others.saturating_sub(count), relayed + count)
        })
    }

    fn wait_until_all_relayed(&self) {
        wait_until("every connection is relayed", || matches!(self.count_connections(), (0, 1..)));
    }

    /// Returns why a holder of `role` cannot connect to `address` through the first relay.
    async fn get_refusal(&self, role: &str, address: &str, purpose: Purpose) -> Option<ErrorKind> {
        let security = self.issue_credential(role);
        let socket = reach_relay(&self.relays[0]).await.unwrap();
        let (relay, reader) = connect_to_relay(socket, &security, Purpose::Client).await.unwrap();
        tokio::spawn(reader.serve_opened_channels());
        let hello =
            Hello { purpose, cluster_id: self.cluster.get_node_status(0).unwrap().cluster_id };
        let connect = async {
            connect_on_route(open_route(&relay, address).await?, address, &security, &hello).await
        };
        get_error_kind(connect.await)
    }
}

fn wait_until_listening(address: &str) {
    wait_for("the relay to listen", || std::net::TcpStream::connect(address).ok());
}

fn get_error_kind<T>(result: Result<T>) -> Option<ErrorKind> {
    result.err().map(|error| error.kind)
}

#[tokio::test(flavor = "multi_thread")]
async fn fail_over_to_next_relay_then_to_direct_connections_and_return() {
    let mut fixture = Fixture::start(3, 2);
    let client = fixture.connect("session").await;
    let tables = client.create_collections(&[CollectionSpec::table("acme/orders")]).await.unwrap();
    let lease = client.open_lease(LeaseOptions::new(OwnerKind::Session, "test")).await.unwrap();
    let watch = client.watch_frontiers(&tables, FrontierOptions::default());
    let commit_and_observe = async |key: &str| {
        let mut transaction = lease.begin_transaction();
        transaction.write(&tables[0], key.as_bytes(), b"value", 1);
        watch.wait_for_upper(&tables[0], transaction.commit().await.unwrap()).await.unwrap();
    };
    commit_and_observe("first relay").await;
    fixture.wait_until_all_relayed();

    fixture.cluster.services[0].kill();
    commit_and_observe("second relay").await;
    fixture.wait_until_all_relayed();

    fixture.cluster.services[1].send_signal(Signal::SIGSTOP);
    commit_and_observe("direct").await;
    assert!(fixture.count_connections().0 > 0);

    fixture.cluster.services[0].restart().unwrap();
    fixture.wait_until_all_relayed();
    commit_and_observe("returned").await;
    assert_ne!(lease.state(), LeaseState::Fenced);
    assert_eq!(fixture.cluster.read_keys("acme/orders").len(), 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn leave_relay_that_reaches_no_node() {
    let mut fixture = Fixture::start(1, 2);
    let unused = fixture.cluster.allocate_address().unwrap();
    leave_relay_that_dials(fixture, &unused, &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn leave_relay_whose_connections_open_and_stay_silent() {
    let (fixture, tunnel) = (Fixture::start(1, 2), std::net::TcpListener::bind("127.0.0.1:0"));
    let tunnel = tunnel.unwrap();
    // The relay finds its cluster through this seed, and so goes on to dial the node.
    let seed = format!("--address-map=localhost:1={}", fixture.cluster.addresses()[0]);
    let arguments = [seed, "--store=localhost:1".into()];
    leave_relay_that_dials(fixture, &tunnel.local_addr().unwrap().to_string(), &arguments).await;
}

/// Restarts the first relay with `arguments`, and with `address` in place of the only node's.
async fn leave_relay_that_dials(mut fixture: Fixture, address: &str, arguments: &[String]) {
    let node = fixture.cluster.addresses()[0].clone();
    let relay = &mut fixture.cluster.services[0];
    relay.spec.argv.push(format!("--address-map={node}={address}"));
    relay.spec.argv.extend_from_slice(arguments);
    relay.restart().unwrap();
    wait_until_listening(&fixture.relays[0]);
    let client = fixture.connect("session").await;
    client.open_lease(LeaseOptions::new(OwnerKind::Session, "test")).await.unwrap();
    fixture.wait_until_all_relayed();
}

#[tokio::test(flavor = "multi_thread")]
async fn carry_large_data_past_frozen_client() {
    const ROW_COUNT: u32 = 2000;
    let fixture = Fixture::start(1, 1);
    fixture.cluster.run(&["collection", "create", "acme/large"]);
    let frozen = fixture.cluster.spawn(&["listen", "acme/large", "--relay", &fixture.relays[0]]);
    frozen.read_line();
    fixture.wait_until_all_relayed();
    frozen.send_signal(Signal::SIGSTOP);

    let client = fixture.connect("session").await;
    let table = client.resolve_collection("acme/large").await.unwrap();
    let lease = client.open_lease(LeaseOptions::new(OwnerKind::Session, "test")).await.unwrap();
    let mut transaction = lease.begin_transaction();
    let build_value = |index: u32| vec![index as u8; 10_000];
    for index in 0..ROW_COUNT {
        transaction.write(&table, &index.to_be_bytes(), &build_value(index), 1);
    }
    transaction.commit().await.unwrap();
    let snapshot = lease.client().read(&[ReadTarget::all(&table)], ReadTime::Latest).await.unwrap();
    assert!(snapshot.rows(0).map(|row| row.value.to_vec()).eq((0..ROW_COUNT).map(build_value)));
}

#[tokio::test(flavor = "multi_thread")]
async fn authorize_relayed_client_as_itself() {
    let fixture = Fixture::start(1, 1);
    fixture.cluster.run(&["collection", "create", "acme/orders", "rival/orders"]);
    let rival = fixture.connect("session").await.resolve_collection("rival/orders").await.unwrap();
    let tenant = fixture.connect("tenant:acme").await;
    fixture.wait_until_all_relayed();

    let own = tenant.resolve_collection("acme/orders").await.unwrap();
    for (collection, expected) in [(own, None), (rival, Some(ErrorKind::Denied))] {
        let read = tenant.read(&[ReadTarget::all(&collection)], ReadTime::Latest).await;
        assert_eq!(get_error_kind(read), expected, "{collection}");
        let watch = tenant.watch_frontiers(&[collection], FrontierOptions::default());
        assert_eq!(get_error_kind(watch.next_change().await), expected);
    }
}

#[tokio::test]
async fn confine_relay_credential_to_relaying() {
    let fixture = Fixture::start(1, 1);
    let node = &fixture.cluster.addresses()[0];
    let cluster_id = fixture.cluster.get_node_status(0).unwrap().cluster_id;
    let peer = Purpose::DataPeer { from: NodeId(2), to: NodeId(1) };
    let (link, denied) = (Purpose::Relay { is_heartbeat: false }, Some(ErrorKind::Denied));
    for (role, purpose, expected) in [
        ("relay", link, None),
        ("relay", Purpose::NodeAddresses, None),
        ("relay", Purpose::Client, denied),
        ("relay", Purpose::Heartbeat, denied),
        ("relay", peer, denied),
        ("operator", link, denied),
        ("tenant:acme", link, denied),
    ] {
        let (security, hello) = (fixture.issue_credential(role), Hello { purpose, cluster_id });
        let result = jovial_net::connect(node, &security, &hello).await;
        assert_eq!(get_error_kind(result), expected, "{role}: {purpose:?}");
    }
    for (role, purpose, expected) in [
        ("worker", Purpose::Client, None),
        ("relay", Purpose::Client, denied),
        ("relay", link, denied),
        ("store", peer, denied),
    ] {
        assert_eq!(fixture.get_refusal(role, node, purpose).await, expected, "{role}: {purpose:?}");
    }

    // A relay's credential cannot pass for a node's, nor a node's for a relay's.
    let (security, purpose) = (fixture.issue_credential("worker"), Purpose::Client);
    let impostor = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, hello) =
        (impostor.local_addr().unwrap().to_string(), Hello { purpose, cluster_id });
    let (result, _) = tokio::join!(jovial_net::connect(&address, &security, &hello), async {
        let socket = impostor.accept().await.unwrap().0;
        jovial_net::accept(socket, &fixture.issue_credential("relay")).await
    });
    assert_eq!(get_error_kind(result), denied);
    let socket = tokio::net::TcpStream::connect(node).await.unwrap();
    assert_eq!(get_error_kind(connect_to_relay(socket, &security, purpose).await), denied);
    let message = fixture.cluster.run_with_input(&["relay"], "").expect_error("invalid");
    assert!(message.contains("role relay"), "{message}");
}

#[tokio::test]
async fn refuse_address_that_is_no_store_node() {
    let fixture = Fixture::start(1, 1);
    let bystander = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = bystander.local_addr().unwrap().to_string();
    let refusal = fixture.get_refusal("operator", &address, Purpose::Client).await;
    assert_eq!(refusal, Some(ErrorKind::NotFound));
    assert!(tokio::time::timeout(Duration::from_millis(100), bystander.accept()).await.is_err());
}
