//! Renames of views and of their inputs.

use jovial_services::{DropMode, drop_collections, replace_view};

use super::*;

#[tokio::test]
async fn follow_renamed_inputs_and_outputs_without_a_restart() {
    let mut fixture = Fixture::start().await;
    let [_, worker] = fixture.start_cluster().await;
    let (client, lease) = (fixture.fleet.client.clone(), fixture.fleet.lease.clone());
    let downstream = create_view(&fixture.fleet, "t/downstream", "c1", &["t/view"]).await;
    let other = client.create_collections(&[CollectionSpec::table("t/other")]).await.unwrap();
    let mut commits = vec![fixture.commit_row().await];
    fixture.read_count(&downstream, ReadTime::Latest).await.unwrap();
    let outputs = [fixture.view.follow_renames(), downstream.follow_renames()];
    let get_writers = async || {
        Vec::from_iter(
            client.describe_collections(&outputs).await.unwrap().iter().map(|it| it.writer),
        )
    };
    let writers = get_writers().await;

    client.swap_collections(&fixture.input, &other[0]).await.unwrap();
    client.rename_collection(&fixture.view, "t/renamed").await.unwrap();
    fixture.input = client.resolve_collection("t/other").await.unwrap();
    fixture.view = client.resolve_collection("t/renamed").await.unwrap();
    commits.push(fixture.commit_row().await);
    fixture.assert_history(&commits).await;
    assert_eq!(fixture.read_count(&downstream, ReadTime::Latest).await.unwrap(), ["1"]);
    assert_eq!(get_writers().await, writers);
    fixture.fleet.cluster.services[worker].restart().unwrap();
    commits.push(fixture.commit_row().await);
    fixture.assert_history(&commits).await;

    // The definitions of both views now have the key `t/view`.
    assert_eq!(drop_view(&lease, "t/view").await.unwrap_err().kind, ErrorKind::NotFound);
    create_view(&fixture.fleet, "t/view", "c1", &["t/input"]).await;
    let inputs = ["t/other", "t/other"].map(String::from);
    replace_view(&lease, &OperatorWorkload, "t/renamed", "count", &inputs).await.unwrap();
    assert_eq!(fixture.read_count(&fixture.view, ReadTime::Latest).await.unwrap(), ["6"]);
    let format_view =
        |view: ViewDefinition| format!("{} of {}", view.output.name, view.inputs[0].name);
    assert_eq!(
        Vec::from_iter(list_views(&client).await.unwrap().into_iter().map(format_view)),
        ["t/downstream of t/renamed", "t/renamed of t/other", "t/view of t/input"]
    );

    let stale = drop_collections(&client, &other, DropMode::Cascade, |_| true).await;
    assert_eq!(stale.unwrap_err().kind, ErrorKind::NotFound);
    let dropped = drop_collections(&client, &[fixture.input], DropMode::Cascade, |_| true).await;
    assert_eq!(dropped.unwrap(), ["t/renamed", "t/downstream"]);
    drop_view(&lease, "t/view").await.unwrap();
    assert_eq!(list_views(&client).await.unwrap(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn drop_nothing_if_a_swap_precedes_the_drop_in_the_catalog() {
    let fixture = Fixture::start().await;
    let (client, runtime) = (&fixture.fleet.client, tokio::runtime::Handle::current());
    client.create_collections(&[CollectionSpec::table("t/other")]).await.unwrap();
    create_view(&fixture.fleet, "t/downstream", "c1", &["t/view"]).await;
    create_view(&fixture.fleet, "t/other_view", "c1", &["t/other"]).await;
    for (name, other_name) in [("t/input", "t/other"), ("t/view", "t/other_view")] {
        let pair = client.resolve_current_collections(&[name, other_name]).await.unwrap();
        // The drop asks this while it marks the readers, after it has checked the name.
        let swap = std::sync::Once::new();
        let is_authorized = |_: &str| {
            let swap_pair = || runtime.block_on(client.swap_collections(&pair[0], &pair[1]));
            swap.call_once(|| tokio::task::block_in_place(swap_pair).unwrap());
            true
        };
        let result = drop_collections(client, &pair[..1], DropMode::Cascade, is_authorized).await;
        assert_eq!(result.unwrap_err().kind, ErrorKind::NotFound, "name={name}");
        // A creation completes any drop that has begun, and is refused as the reader of a marked view.
        create_view(&fixture.fleet, "t/reader", "c1", &["t/downstream"]).await;
        drop_view(&fixture.fleet.lease, "t/reader").await.unwrap();
        assert_eq!(client.list_collections(Some("t")).await.unwrap().len(), 5, "name={name}");
    }
}

#[tokio::test]
async fn replace_an_input_that_a_swap_has_left_without_a_writer() {
    let mut fixture = Fixture::start().await;
    fixture.start_cluster().await;
    let (client, lease) = (fixture.fleet.client.clone(), fixture.fleet.lease.clone());
    let specs = ["t/blue", "t/green"].map(CollectionSpec::source);
    let sources = client.create_collections(&specs).await.unwrap();
    let view = create_view(&fixture.fleet, "t/count", "c1", &["t/blue"]).await;
    let present = client.get_timestamp().await.unwrap();
    for (source, upper, row_count) in [(0, present.next(), 1), (1, present + 10 * TIMEOUT, 2)] {
        let writer = lease.open_writer(&sources[source]).await.unwrap();
        let mut batch = writer.begin_append();
        batch.write(Timestamp::TIMELINE_START, b"key", b"value", row_count);
        batch.compare_and_append(Timestamp::MIN, upper).await.unwrap();
    }
    assert_eq!(fixture.read_count(&view, ReadTime::At(present)).await.unwrap(), ["1"]);
    client.swap_collections(&sources[0], &sources[1]).await.unwrap();

    let (lease, inputs) = (lease.with_timeout(Duration::from_secs(8)), ["t/blue".to_owned()]);
    replace_view(&lease, &OperatorWorkload, "t/count", "count", &inputs).await.unwrap();
    assert_eq!(fixture.read_count(&view, ReadTime::Latest).await.unwrap(), ["2"]);
}
