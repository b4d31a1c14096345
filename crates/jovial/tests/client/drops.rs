//! A drop that the catalog has logged and its partition has not applied.

use jovial_cluster::Signal;

use super::*;

const SHORT_TIMEOUT: Duration = Duration::from_secs(2);

#[tokio::test]
async fn reveal_drop_only_after_its_partition_has_applied_it() {
    let mut cluster = TestCluster::start(5);
    let client = Client::connect(build_config(&cluster)).await.unwrap();
    let specs = ["a/dropped", "a/kept", "ab/other"].map(CollectionSpec::table);
    let tables = client.create_collections(&specs).await.unwrap();
    let (dropped, ids) = (&tables[..1], [tables[0].id()]);
    let mut watch = client.watch_catalog(Some("a"));
    assert_eq!(watch.next_change().await.unwrap().created.len(), 2);
    let (version, _) = client.list_versioned_entries(Some("a")).await.unwrap();

    // The partition loses its majority, and the catalog keeps its own.
    let topology = client.get_topology().await.unwrap();
    let replicas = &topology.get_group(dropped[0].partition()).unwrap().replicas;
    let find_index = |node| {
        let address = &topology.get_node(node).unwrap().address;
        cluster.addresses().iter().position(|it| it == address).unwrap()
    };
    let stopped = [replicas[0], replicas[1]].map(find_index);
    stopped.iter().for_each(|index| cluster.nodes[*index].send_signal(Signal::SIGSTOP));
    client.change_catalog(CatalogMutation::DropCollections(ids.to_vec())).await.unwrap();

    // Answers that do not depend on the drop stay available.
    assert_eq!(client.list_collections(Some("ab")).await.unwrap(), tables[2..]);
    assert_eq!(client.resolve_collection_ids(&[tables[1].id()]).await.unwrap(), tables[1..2]);

    let (short, uncached) = (client.with_timeout(SHORT_TIMEOUT), build_config(&cluster));
    let uncached = Client::connect(uncached).await.unwrap().with_timeout(SHORT_TIMEOUT);
    let results = tokio::join!(
        short.drop_collections(dropped),
        short.set_retention(&dropped[0], Duration::ZERO),
        uncached.resolve_collection("a/dropped"),
        short.get_catalog_entries(&ids),
        short.list_collections(Some("a")),
        short.list_collections(None),
        short.list_catalog_changes(Some("a"), version),
        short.wait_for_catalog_version(version + 1),
        tokio::time::timeout(SHORT_TIMEOUT, watch.next_change()),
    );
    let errors = [
        results.0.err(),
        results.1.err(),
        results.2.err(),
        results.3.err(),
        results.4.err(),
        results.5.err(),
        results.6.err(),
        results.7.err(),
    ];
    assert_eq!(errors.map(|error| Some(error?.kind)), [Some(ErrorKind::Unavailable); 8]);
    assert!(results.8.is_err(), "the watch reported {:?}", results.8);

    stopped.iter().for_each(|index| cluster.nodes[*index].send_signal(Signal::SIGCONT));
    assert_error_kind(client.drop_collections(dropped).await, ErrorKind::NotFound);
    assert_error_kind(client.resolve_collection("a/dropped").await, ErrorKind::NotFound);
    assert_eq!(client.list_collections(Some("a")).await.unwrap(), tables[1..2]);
    assert_eq!(within_timeout(watch.next_change()).await.unwrap().dropped, dropped);
}

#[tokio::test]
async fn read_dropped_source_only_with_its_own_history_version() {
    let Fixture { client, lease, cluster } = &Fixture::start().await;
    let (mut versions, mut holders) = (Vec::new(), Vec::new());
    for key in ["first", "second", "unheld"] {
        let sources = client.create_collections(&[CollectionSpec::source("a/s")]).await.unwrap();
        let writer = lease.open_writer(&sources[0]).await.unwrap();
        let mut append = writer.begin_append();
        append.write(Timestamp(5), key.as_bytes(), b"", 1);
        append.compare_and_append(Timestamp::MIN, Timestamp(6)).await.unwrap();
        versions.push(client.describe_collection(&sources[0]).await.unwrap().history_version);
        if key != "unheld" {
            let option = format!("--history-version={}", versions[versions.len() - 1]);
            let holder = cluster.spawn(&["hold", "acquire", "a/s", "--at", "5", &option]);
            holder.read_line();
            holders.push(holder);
        }
        client.drop_collections(&sources).await.unwrap();
    }
    let read_version = |index: usize| {
        let option = format!("--history-version={}", versions[index]);
        cluster.run_with_input(&["read", "a/s", "--at", "5", &option], "")
    };
    assert_eq!(read_version(0).expect_success()[0]["rows"][0]["key"], "first");
    assert_eq!(read_version(1).expect_success()[0]["rows"][0]["key"], "second");
    read_version(2).expect_error("not_found");
}

#[tokio::test]
async fn list_holds_while_partitions_delete_other_collections() {
    let Fixture { client, lease, .. } = &Fixture::start().await;
    let specs = Vec::from_iter((0..16).map(|index| CollectionSpec::table(format!("a/t{index}"))));
    let tables = client.create_collections(&specs).await.unwrap();
    let (_, _hold) = lease.hold_timestamp(&tables[..1], ReadTime::Latest).await.unwrap();
    client.drop_collections(&tables).await.unwrap();
    let unheld_ids = Vec::from_iter(tables[1..].iter().map(Collection::id));
    let list_until_deleted = async {
        while client.find_collections(&unheld_ids).await.unwrap().iter().any(Option::is_some) {
            assert_eq!(client.list_holds(&tables).await.unwrap().len(), 1);
        }
    };
    tokio::time::timeout(TIMEOUT, list_until_deleted).await.unwrap();
}

/// Reads one of a held, dropped table (index 0) and its successor while the other has no quorum.
async fn read_without_partition_of_other_table(read_index: usize) {
    let mut cluster = TestCluster::start(5);
    let client = Client::connect(build_config(&cluster)).await.unwrap();
    let topology = client.get_topology().await.unwrap();
    let lost = &topology.partitions()[0];
    let (kept, stopped) = (topology.partitions().iter())
        .find_map(|kept| {
            let mut replicas = lost.replicas.clone();
            replicas.sort_by_key(|node| kept.replicas.contains(node));
            (!kept.replicas.contains(&replicas[0])).then(|| (kept, [replicas[0], replicas[1]]))
        })
        .unwrap();
    let (keys, mut holds) = (["dropped", "live"], Vec::new());
    for (index, key) in keys.into_iter().enumerate() {
        let partition = if index == read_index { kept.group } else { lost.group };
        cluster.run(&["collection", "create", "a/t"]);
        cluster.run(&["collection", "move", "a/t", "--to", &partition.0.to_string()]);
        cluster.commit_row("a/t", key, "");
        let holder = cluster.spawn(&["hold", "acquire", "a/t"]);
        holds.push((holder.read_line()["since"].to_string(), holder));
        if index == 0 {
            cluster.run(&["collection", "drop", "a/t"]);
        }
    }
    let addresses = stopped.map(|node| &topology.get_node(node).unwrap().address);
    for index in 0..cluster.nodes.len() {
        if addresses.contains(&&cluster.addresses()[index]) {
            cluster.nodes[index].kill();
        }
    }
    let lines = cluster.run(&["read", "a/t", "--at", &holds[read_index].0]);
    assert_eq!(lines[0]["rows"][0]["key"], keys[read_index]);
}

#[tokio::test]
async fn read_dropped_table_without_partition_of_its_successor() {
    read_without_partition_of_other_table(0).await;
}

#[tokio::test]
async fn read_live_table_without_partition_of_its_predecessor() {
    read_without_partition_of_other_table(1).await;
}
