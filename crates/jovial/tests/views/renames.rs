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
