use jovial_client::FrontierOptions;
use jovial_cluster::Signal;

use super::*;

/// Commits distinct keys to both tables while `signal` hits the first table's leader. Each commit
/// must succeed, appear once, and be announced.
async fn commit_through_leader_fault(signal: Signal) {
    const TASK_COUNT: usize = 8;
    const COMMIT_COUNT: usize = 50;
    let mut fixture = Fixture::start().await;
    let tables = fixture.create_separate_tables().await;
    let watch = fixture.client.watch_frontiers(&tables, FrontierOptions::default());
    let leader = fixture.find_leader(tables[0].partition()).await;
    let (halfway, lease, tables) =
        (&tokio::sync::Notify::new(), &fixture.lease, &tables.each_ref());
    let run_task = |task_index| async move {
        for index in 0..COMMIT_COUNT {
            commit_key(lease, tables, &format!("{task_index}-{index}")).await.unwrap();
            if index == COMMIT_COUNT / 2 {
                halfway.notify_one();
            }
        }
    };
    let inject_fault = async {
        halfway.notified().await;
        fixture.cluster.nodes[leader].send_signal(signal);
    };
    tokio::join!(futures::future::join_all((0..TASK_COUNT).map(run_task)), inject_fault);

    let snapshot =
        fixture.client.read(&tables.map(ReadTarget::all), ReadTime::Latest).await.unwrap();
    for (index, table) in tables.iter().enumerate() {
        assert!(snapshot.rows(index).map(|row| row.diff).eq([1; TASK_COUNT * COMMIT_COUNT]));
        watch.wait_for_upper(table, snapshot.timestamp()).await.unwrap();
    }
}

#[tokio::test]
async fn commit_once_when_leader_is_killed() {
    commit_through_leader_fault(Signal::SIGKILL).await;
}

#[tokio::test]
async fn commit_once_when_leader_is_frozen() {
    commit_through_leader_fault(Signal::SIGSTOP).await;
}

#[tokio::test]
async fn tell_unknown_outcome_from_unavailability() {
    let mut fixture = Fixture::start().await;
    let table = &fixture.create_table("a/table").await;
    commit_key(&fixture.lease, &[table], "before").await.unwrap();
    let lease = fixture.lease.with_timeout(Duration::from_secs(1));
    fixture.cluster.nodes.iter_mut().for_each(|node| node.send_signal(Signal::SIGSTOP));
    assert_error_kind(commit_key(&lease, &[table], "sent").await, ErrorKind::Indeterminate);
    fixture.cluster.nodes.iter_mut().for_each(|node| node.kill());
    assert_error_kind(lease.client().get_timestamp().await, ErrorKind::Unavailable);
    assert_error_kind(commit_key(&lease, &[table], "unsent").await, ErrorKind::Unavailable);

    fixture.cluster.nodes.iter_mut().for_each(|node| node.restart().unwrap());
    commit_key(&fixture.lease, &[table], "after").await.unwrap();
    assert_eq!(fixture.read_keys(table, ReadTime::Latest).await.unwrap(), ["after", "before"]);
}

#[tokio::test]
async fn connect_through_any_live_seed() {
    let mut cluster = TestCluster::start(3);
    cluster.nodes[0].kill();
    cluster.nodes[1].send_signal(Signal::SIGSTOP);
    let client = Client::connect(build_config(&cluster)).await.unwrap();
    assert_eq!(client.get_topology().await.unwrap().nodes.len(), 3);

    let mut config = ClientConfig::new(&cluster.addresses()[..2]);
    config.timeout = Duration::from_millis(500);
    assert_error_kind(Client::connect(config).await, ErrorKind::Unavailable);
    assert_error_kind(Client::connect(ClientConfig::new(["no-port"])).await, ErrorKind::Invalid);
    let mut config = ClientConfig::new(cluster.addresses());
    config.relays.push("no-port".into());
    assert_error_kind(Client::connect(config).await, ErrorKind::Invalid);
}

#[tokio::test]
async fn reconnect_to_restarted_node_without_call() {
    let mut cluster = TestCluster::start(1);
    let _client = Client::connect(build_config(&cluster)).await.unwrap();
    cluster.nodes[0].restart().unwrap();
    // The status request has the other connection.
    let is_connected = async || {
        tokio::time::sleep(Duration::from_millis(100)).await;
        cluster.get_node_status(0).is_ok_and(|status| status.client_connection_count == 2)
    };
    wait_until("a new connection", is_connected).await;
}

#[tokio::test]
async fn give_up_dropped_leadership_and_lease_while_their_holds_cannot_be_released() {
    let mut cluster = TestCluster::start(5);
    let client = Client::connect(build_config(&cluster)).await.unwrap();
    let specs = Vec::from_iter((0..32).map(|index| CollectionSpec::table(format!("t{index}/t"))));
    let tables = client.create_collections(&specs).await.unwrap();
    let mut options = LeaseOptions::new(OwnerKind::Controller, "first");
    options.duration = Duration::from_secs(3);
    let lease = client.open_lease(options).await.unwrap();
    let leadership = within_timeout(lease.open_election("role").campaign()).await.unwrap();
    let epoch_hold = leadership.hold_timestamp(&tables, ReadTime::Latest).await.unwrap();
    let process_hold = lease.hold_timestamp(&tables, ReadTime::Latest).await.unwrap();

    // Two nodes that are a majority of a partition, and not of the authority.
    let topology = client.get_topology().await.unwrap();
    let authority = &topology.get_group(GroupId::AUTHORITY).unwrap().replicas;
    let victims = tables.iter().find_map(|table| {
        let mut replicas = topology.get_group(table.partition()).unwrap().replicas.clone();
        replicas.sort_by_key(|node| authority.contains(node));
        let lost_count = replicas[..2].iter().filter(|node| authority.contains(node)).count();
        (2 * lost_count < authority.len()).then(|| replicas[..2].to_vec())
    });
    for node in victims.unwrap() {
        let address = &topology.get_node(node).unwrap().address;
        let index = cluster.addresses().iter().position(|it| it == address).unwrap();
        cluster.nodes[index].kill();
    }

    let mut watch = client.watch_membership(None);
    drop((epoch_hold, leadership));
    within_timeout(async { while !watch.next_membership().await.unwrap().leaders.is_empty() {} })
        .await;
    let id = lease.id();
    drop((process_hold, lease));
    let has_lease = |members: &[jovial_client::Member]| members.iter().any(|it| it.lease == id);
    let mut watch = client.watch_membership(None);
    within_timeout(async { while has_lease(&watch.next_membership().await.unwrap().members) {} })
        .await;
}

#[tokio::test]
async fn give_all_steps_of_a_call_one_timeout() {
    const CALL_TIMEOUT: Duration = Duration::from_secs(4);
    let mut fixture = Fixture::start().await;
    let table = &fixture.create_table("a/t").await;
    let lease = &fixture.lease.with_timeout(CALL_TIMEOUT);
    fixture.cluster.nodes.iter_mut().for_each(|node| node.send_signal(Signal::SIGKILL));
    let names = Vec::from_iter((0..1000).map(|index| format!("a/t{index}")));
    let (mut truncation, mut upserts) = (lease.begin_transaction(), lease.begin_transaction());
    truncation.truncate(table);
    (0..5000u32).for_each(|key| upserts.upsert(table, &key.to_be_bytes(), b""));

    let started_at = Instant::now();
    let results = tokio::join!(
        truncation.commit(),
        upserts.commit(),
        lease.client().resolve_collections(&names)
    );
    assert!(started_at.elapsed() < 2 * CALL_TIMEOUT, "elapsed={:?}", started_at.elapsed());
    assert_error_kind(results.0, ErrorKind::Unavailable);
    assert_error_kind(results.1, ErrorKind::Unavailable);
    assert_error_kind(results.2, ErrorKind::Unavailable);
}

#[tokio::test]
async fn end_handover_that_the_store_cannot_confirm() {
    let mut fixture = Fixture::start().await;
    let mut options = LeaseOptions::new(OwnerKind::Controller, "leader");
    options.duration = Duration::from_secs(3);
    let lease = fixture.client.open_lease(options).await.unwrap();
    let leadership = lease.open_election("role").campaign().await.unwrap();
    fixture.cluster.nodes.iter_mut().for_each(|node| node.send_signal(Signal::SIGKILL));
    let hand_over = Client::run_with_deadline(Instant::now().into(), leadership.hand_over());
    assert_error_kind(within_timeout(hand_over).await, ErrorKind::Indeterminate);
}
