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
