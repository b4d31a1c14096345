//! Links and nodes that fail while every group keeps a connected majority.

use std::time::{Duration, Instant};

use jovial_bench::workload::{Direction, NetworkModel, Role};
use jovial_bench::{Network, Slot, Target};
use jovial_client::{AddressMap, CollectionSpec, FrontierOptions, ReadTarget, ReadTime};

use crate::common::TestCluster;
use crate::store::*;

/// The zones that are cut off from each other. Node `index` is in zone `index % 3`.
const CUT_ZONES: [u32; 2] = [0, 1];

/// Each process has its own network, in which a cut affects only the links that it dials.
async fn open_network(
    cluster: &TestCluster,
    source: Target,
    networks: &mut Vec<Network>,
) -> Vec<(String, String)> {
    let mut network = Network::default();
    let links = network.open_links(source, cluster.addresses(), &AddressMap::default()).await;
    networks.push(network);
    links.unwrap()
}

fn list_nodes(node_count: u32, is_selected: impl Fn(u32) -> bool) -> Vec<Target> {
    (0..node_count).filter(|index| is_selected(index % 3)).map(Target::Store).collect()
}

/// A client in each of the cut zones reaches only that zone's nodes, as its nearest ones do.
async fn serve_both_sides_of_cut(node_count: u32) {
    let (mut cluster, mut networks) =
        (TestCluster::prepare(node_count as usize, |_| {}), Vec::new());
    let mut arguments = Vec::new();
    for index in 0..node_count {
        let links = open_network(&cluster, Target::Store(index), &mut networks).await;
        let options = links.iter().map(|(node, proxy)| format!("--address-map={node}={proxy}"));
        arguments.push(Vec::from_iter(options.chain([format!("--zone=zone-{}", index % 3)])));
    }
    cluster.start_nodes(|index| arguments[index].clone()).unwrap();
    let mut clients = Vec::new();
    for zone in CUT_ZONES {
        let source = Target::Client(Slot { role: Role::Session, index: zone });
        let links = open_network(&cluster, source, &mut networks).await;
        let client = connect_client(cluster.addresses(), links).await;
        let other_zones = list_nodes(node_count, |other| other != zone);
        networks.last().unwrap().cut(0, other_zones, Direction::Both);
        clients.push(client);
    }
    for (index, network) in
        (0..node_count).zip(&networks).filter(|it| CUT_ZONES.contains(&(it.0 % 3)))
    {
        let is_other_side = |zone| zone != index % 3 && CUT_ZONES.contains(&zone);
        network.cut(0, list_nodes(node_count, is_other_side), Direction::Both);
    }

    for (side, client) in clients.iter().enumerate() {
        let create_spec = |index| CollectionSpec::table(format!("s{side}t{index}/a"));
        let specs: Vec<_> = (0..4 * node_count).map(create_spec).collect();
        let tables = client.create_collections(&specs).await.unwrap();
        let lease = open_lease(client, "writer").await;
        let watch = client.watch_frontiers(&tables, FrontierOptions::default());
        for table in &tables {
            commit_key(&lease, std::slice::from_ref(table), 0).await.unwrap();
        }
        let timestamp = commit_key(&lease, &tables, 1).await.unwrap();
        for table in &tables {
            let wait = watch.wait_for_upper(table, timestamp);
            tokio::time::timeout(Duration::from_secs(30), wait).await.unwrap().unwrap();
            let keys = read_keys(client, table, ReadTime::Latest).await.unwrap();
            assert_eq!(keys, [0, 1], "table={}", table.name());
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn serve_both_sides_of_cut_on_three_nodes() {
    serve_both_sides_of_cut(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn serve_both_sides_of_cut_on_six_nodes() {
    serve_both_sides_of_cut(6).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_through_every_gateway_after_leader_is_killed() {
    const NODE_COUNT: usize = 9;
    let mut cluster = TestCluster::start(NODE_COUNT);
    let (mut gateways, mut networks) = (Vec::new(), Vec::new());
    for index in 1..NODE_COUNT as u32 {
        let source = Target::Client(Slot { role: Role::Session, index });
        let links = open_network(&cluster, source, &mut networks).await;
        let others = (0..NODE_COUNT as u32).filter(|other| *other != index).map(Target::Store);
        networks.last().unwrap().cut(0, others.collect(), Direction::Both);
        gateways.push(connect_client(&cluster.addresses()[index as usize..][..1], links).await);
    }
    let specs = Vec::from_iter((0..36).map(|index| CollectionSpec::table(format!("t{index}/a"))));
    let tables = gateways[0].create_collections(&specs).await.unwrap();
    // A read that waits makes a gateway probe for the leader, and remember it.
    for gateway in &gateways {
        let timestamp = gateway.get_timestamp().await.unwrap() + Duration::from_millis(500);
        let targets = Vec::from_iter(tables.iter().map(ReadTarget::all));
        gateway.read(&targets, ReadTime::At(timestamp)).await.unwrap();
    }
    cluster.nodes[0].kill();
    // The failure detectors forget a node that shares no group.
    tokio::time::sleep(Duration::from_secs(2)).await;
    for gateway in &gateways {
        let lease = open_lease(gateway, "writer").await;
        for table in &tables {
            commit_key(&lease, std::slice::from_ref(table), 0).await.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn leave_gateway_whose_links_to_its_peers_are_slow() {
    // It is below the timeout of a client's check of its gateway.
    const ROUND_TRIP: Duration = Duration::from_millis(700);
    let model = NetworkModel { round_trip_ms: ROUND_TRIP.as_millis() as f64, zone_count: 3 };
    let (mut cluster, mut network) = (TestCluster::prepare(3, |_| {}), Network::new(model));
    let (addresses, mut arguments) = (cluster.addresses().to_vec(), Vec::new());
    for index in 0..3 {
        let links = network
            .open_links(Target::Store(index), &addresses, &AddressMap::default())
            .await
            .unwrap();
        let slow_links = links.iter().filter(|(node, _)| index == 0 || *node == addresses[0]);
        arguments.push(Vec::from_iter(
            slow_links.map(|(node, proxy)| format!("--address-map={node}={proxy}")),
        ));
    }
    cluster.start_nodes(|index| arguments[index].clone()).unwrap();
    let client = connect_client(&addresses, Vec::new()).await;
    let specs = Vec::from_iter((0..12).map(|index| CollectionSpec::table(format!("t{index}/a"))));
    let tables = client.create_collections(&specs).await.unwrap();
    let lease = open_lease(&client, "writer").await;
    wait_until("commits that avoid the slow links", async || {
        let mut longest = Duration::ZERO;
        for table in &tables {
            let started_at = Instant::now();
            commit_key(&lease, std::slice::from_ref(table), 0).await.unwrap();
            longest = longest.max(started_at.elapsed());
        }
        longest < ROUND_TRIP
    })
    .await;
}
