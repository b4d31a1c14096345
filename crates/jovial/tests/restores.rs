//! What the catalog guarantees about restores.

mod common;

use common::{TIMEOUT, TestCluster};
use jovial_client::{Client, ClientConfig, CollectionSpec, Epoch, ErrorKind};

#[test]
fn refuse_the_old_clusters_times_in_a_table_that_the_backup_lacks() {
    let old = TestCluster::start(1);
    let backup = old.directory().join("backup").display().to_string();
    old.run(&["backup", &backup]);
    let create = ["collection", "create", "acme/orders", "--retention", "1h"];
    old.run(&create);
    let old_timestamp = old.commit_row("acme/orders", "lost", "").to_string();
    let new = TestCluster::start(1);
    new.run(&["restore", &backup]);
    new.run(&create);
    new.run_with_input(&["read", "acme/orders", "--at", &old_timestamp], "")
        .expect_error("compacted");
}

#[tokio::test(flavor = "multi_thread")]
async fn reserve_the_names_of_a_restore_and_fence_it_at_the_next() {
    let cluster = TestCluster::start(1);
    let client = Client::connect(ClientConfig::new(cluster.addresses())).await.unwrap();
    let client = client.with_timeout(TIMEOUT);
    let backup = cluster.directory().join("backup").display().to_string();
    cluster.run(&["collection", "create", "acme/orders"]);
    cluster.run(&["backup", &backup]);
    let epoch =
        Epoch(cluster.run(&["elect", "restore", "--lease", "1s"])[0]["epoch"].as_u64().unwrap());
    let specs = [CollectionSpec::source("acme/events")];
    let hidden = client.create_restored_collections(epoch, &specs).await.unwrap();
    let create = ["view", "create", "acme/events", "--cluster", "c1", "--op", "union", "--input"];
    cluster
        .run_with_input(&[&create[..], &["acme/orders"]].concat(), "")
        .expect_error("already_exists");
    cluster.run_with_input(&["view", "drop", "acme/events"], "").expect_error("not_found");

    cluster.run(&["restore", &backup]);
    let publication = client.publish_restored_collections(epoch, &hidden, Vec::new()).await;
    let replacement = client.create_restored_collections(epoch, &specs).await;
    assert_eq!(
        [publication.unwrap_err().kind, replacement.unwrap_err().kind],
        [ErrorKind::Fenced; 2]
    );
    assert_eq!(client.list_hidden_collections(None).await.unwrap(), hidden);
}
