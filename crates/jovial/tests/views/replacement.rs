//! Replacements of a view's definition.

use std::collections::{BTreeMap, BTreeSet};

use jovial_client::{GroupId, Quota};
use jovial_proto::control::CatalogMutation;
use jovial_services::{
    DropMode, ExternalWorkload, ViewState, begin_replacement, drop_collections, replace_view,
    wait_for_replacement,
};

use super::*;

impl Fixture {
    pub(super) async fn replace_view(&self, plan: &str, inputs: &[&str]) -> Result<()> {
        let view = self.begin_replacement(plan, inputs).await?;
        wait_for_replacement(&self.fleet.lease, &view).await
    }

    pub(super) async fn begin_replacement(
        &self,
        plan: &str,
        inputs: &[&str],
    ) -> Result<ViewDefinition> {
        let inputs = Vec::from_iter(inputs.iter().map(ToString::to_string));
        begin_replacement(&self.fleet.lease, &ExternalWorkload, "t/view", plan, &inputs).await
    }

    /// Creates a table with `row_count` rows of 1,000 bytes, which one request cannot carry.
    async fn create_large_table(&self, name: &str, row_count: usize) -> Collection {
        let specs = [CollectionSpec::table(name)];
        let table = self.fleet.client.create_collections(&specs).await.unwrap().remove(0);
        let mut transaction = self.fleet.lease.begin_transaction();
        for index in 0..row_count {
            transaction.write(&table, format!("{name}{index:01000}").as_bytes(), b"", 1);
        }
        transaction.commit().await.unwrap();
        table
    }
}

#[tokio::test]
async fn name_the_view_whose_replacement_a_recovery_has_undone() {
    let mut fixture = Fixture::start().await;
    fixture.start_cluster().await;
    let (client, lease) = (&fixture.fleet.client, &fixture.fleet.lease);
    let list_named_views = || {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_jovial"));
        command.args(["--json", "recover", "accept", "system/views", "--accept-risk"]);
        let output =
            command.env("JOVIAL_STORE", fixture.fleet.cluster.addresses().join(",")).output();
        let lines =
            serde_json::Deserializer::from_slice(&output.as_ref().unwrap().stdout).into_iter();
        let lines: Vec<serde_json::Value> = lines.collect::<Result<_, _>>().unwrap();
        assert_eq!(lines[0]["table"], "system/views");
        Vec::from_iter(lines[1..].iter().map(|line| line["reverted_view"].clone()))
    };
    let table = client.resolve_collection("system/views").await.unwrap();
    let targets = [ReadTarget::all(&table)];
    let earlier = client.read(&targets, ReadTime::Latest).await.unwrap();
    fixture.replace_view("count", &["t/input", "t/input"]).await.unwrap();
    assert!(list_named_views().is_empty());

    let undo = lease.read_then_write(&targets, |later, transaction| {
        later.rows(0).for_each(|row| transaction.write(&table, row.key, row.value, -row.diff));
        earlier.rows(0).for_each(|row| transaction.write(&table, row.key, row.value, row.diff));
        Ok(())
    });
    undo.await.unwrap();
    assert_eq!(list_named_views(), ["t/view"]);
}

#[tokio::test]
async fn emit_only_the_difference_to_listeners_and_dependent_views() {
    let mut fixture = Fixture::start().await;
    fixture.start_replicas(2).await;
    let (client, lease) = (&fixture.fleet.client, &fixture.fleet.lease);
    fixture.create_large_table("t/kept", 10).await;
    let added = fixture.create_large_table("t/added", 6000).await;
    fixture.replace_view("count", &["t/input", "t/kept"]).await.unwrap();
    let downstream = create_view(&fixture.fleet, "t/downstream", "c1", &["t/view"]).await;
    let start = fixture.commit_row().await;
    fixture.read_count(&downstream, ReadTime::At(start)).await.unwrap();
    let targets = [ReadTarget::all(&fixture.view)];
    let mut listen = lease.listen(&targets, ListenStart::After(start)).await.unwrap();

    // The new definition counts each row of `t/input` twice.
    let mut commits = vec![start];
    let is_replaced = std::cell::Cell::new(false);
    let replace = async {
        fixture.replace_view("count", &["t/input", "t/kept", "t/added", "t/input"]).await.unwrap();
        is_replaced.set(true);
    };
    let write = async {
        while !is_replaced.get() {
            commits.push(fixture.commit_row().await);
        }
        commits.push(fixture.commit_row().await);
    };
    tokio::join!(replace, write);

    let (mut counts, mut replaced_at) = (BTreeMap::<_, Vec<i64>>::new(), BTreeSet::new());
    loop {
        let batch = listen.next_batch().await.unwrap();
        for chunk in &batch.updates {
            for row in chunk.rows.iter() {
                let (key, value) = (row.key.to_vec(), row.value.to_vec());
                assert!(!key.starts_with(b"t/kept"), "an unchanged row was emitted");
                replaced_at.extend(key.starts_with(b"t/added").then_some(chunk.timestamp));
                counts.entry((chunk.timestamp, key, value)).or_default().push(row.diff);
            }
        }
        if Some(&batch.upper) > commits.last() {
            break;
        }
    }
    assert_eq!(counts.keys().filter(|it| it.1.starts_with(b"t/added")).count(), 6000);
    assert!(counts.values().all(|diffs| diffs.len() == 1), "a timestamp is not consolidated");
    let [replaced_at] = Vec::from_iter(replaced_at)[..] else { panic!("not at one timestamp") };
    for (timestamp, commit_count) in commits.iter().zip(1..) {
        let expected = commit_count * if *timestamp < replaced_at { 1 } else { 2 };
        let targets = [ReadTarget::key(&fixture.view, b"key")];
        let snapshot = client.read(&targets, ReadTime::At(*timestamp)).await.unwrap();
        let rows = Vec::from_iter(snapshot.rows(0).map(|row| (row.value.to_vec(), row.diff)));
        assert_eq!(rows, [(expected.to_string().into_bytes(), 1)], "timestamp={timestamp}");
    }
    let inputs = [fixture.view.clone()];
    for time in [replaced_at.previous(), replaced_at].map(ReadTime::At) {
        assert_eq!(check_view(lease, &downstream, "count", &inputs, time).await, Ok(None));
    }

    // The old inputs are released, and may go.
    fixture.replace_view("count", &["t/input"]).await.unwrap();
    let added = std::slice::from_ref(&added);
    wait_until("the release", async || client.list_holds(added).await.unwrap().is_empty()).await;
    client.drop_collections(added).await.unwrap();
    let expected = [commits.len().to_string()];
    assert_eq!(fixture.read_count(&fixture.view, ReadTime::Latest).await.unwrap(), expected);
}

#[tokio::test]
async fn keep_old_definition_until_new_one_has_hydrated_and_after_cancellation() {
    let mut fixture = Fixture::start().await;
    fixture.fleet.spawn_controller("c1", &[]).unwrap();
    let workload = fixture.start_gated_worker(true);
    fixture.wait_for_replicas(1).await;
    workload.is_open.send_replace(false);
    let cancelled = fixture.begin_replacement("union", &["t/input"]).await.unwrap();
    assert_eq!(fixture.begin_replacement("union", &["t/input"]).await.as_ref(), Ok(&cancelled));
    let mut commits = vec![fixture.commit_row().await];
    fixture.assert_history(&commits).await;
    let status = fixture.get_status().await;
    assert_eq!((&*status.definition.plan, status.state), ("count", ViewState::Current));
    assert_eq!(status.replacement, Some((cancelled.clone(), ViewState::Hydrating)));

    fixture.replace_view("count", &["t/input"]).await.unwrap();
    let error = wait_for_replacement(&fixture.fleet.lease, &cancelled).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Conflict, "{error}");
    let client = &fixture.fleet.client;
    let is_removed = async || list_assignments(client, "c1").await.unwrap().len() == 1;
    wait_until("the cancellation", is_removed).await;
    workload.is_open.send_replace(true);
    commits.push(fixture.commit_row().await);
    fixture.assert_history(&commits).await;
}

#[tokio::test]
async fn complete_replacement_without_its_caller_and_never_return_to_the_predecessor() {
    let mut fixture = Fixture::start().await;
    let [_, worker] = fixture.start_cluster().await;
    fixture.commit_row().await;
    fixture.begin_replacement("count", &["t/input", "t/input"]).await.unwrap();
    for expected in ["4", "6"] {
        fixture.fleet.cluster.services[worker].restart().unwrap();
        wait_until("the replacement", async || fixture.get_status().await.replacement.is_none())
            .await;
        let time = ReadTime::At(fixture.commit_row().await);
        assert_eq!(fixture.read_count(&fixture.view, time).await.unwrap(), [expected]);
    }
}

#[tokio::test]
async fn report_indeterminate_for_replacement_that_an_older_release_has_cancelled_too_late() {
    let mut fixture = Fixture::start().await;
    let [_, worker] = fixture.start_cluster().await;
    let (client, lease) = (fixture.fleet.client.clone(), fixture.fleet.lease.clone());
    let predecessors = list_views(&client).await.unwrap();
    let cancelled = fixture.begin_replacement("union", &["t/input"]).await.unwrap();
    let get_revision = async || client.describe_collection(&fixture.view).await.unwrap().revision;
    wait_until("the replacement", async || get_revision().await == cancelled.revision).await;
    fixture.send_signal(worker, Signal::SIGSTOP);

    // This is the write of a cancellation by release 0.6.0 that read the revision just before the replacement.
    let table = client.resolve_collection("system/views").await.unwrap();
    let snapshot = client.read(&[ReadTarget::all(&table)], ReadTime::Latest).await.unwrap();
    let mut transaction = lease.begin_transaction();
    for row in snapshot.rows(0) {
        transaction.write(&table, row.key, row.value, -row.diff);
    }
    transaction.commit().await.unwrap();
    define_views(&lease, &predecessors).await.unwrap();

    let error = wait_for_replacement(&lease, &cancelled).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Indeterminate, "{error}");
}

#[tokio::test]
async fn keep_old_definition_if_new_one_is_refused_or_fails() {
    let mut fixture = Fixture::start().await;
    let (client, lease) = (fixture.fleet.client.clone(), fixture.fleet.lease.clone());
    let (short_timeout_lease, inputs) =
        (lease.with_timeout(Duration::from_secs(1)), ["t/input".to_owned()]);
    let error = replace_view(&short_timeout_lease, &OperatorWorkload, "t/view", "sum", &inputs)
        .await
        .unwrap_err();
    assert_eq!(error.kind, ErrorKind::Unavailable, "{error}");
    fixture.start_cluster().await;
    create_view(&fixture.fleet, "t/downstream", "c1", &["t/view"]).await;
    let commits = [fixture.commit_row().await];
    for (plan, input, expected) in [
        ("count", "t/view", "depend on itself"),
        ("count", "t/downstream", "depend on itself"),
        ("count", "t/missing", "t/missing"),
        ("median", "t/input", "median"),
    ] {
        let error = fixture.replace_view(plan, &[input]).await.unwrap_err();
        assert!(error.message.contains(expected), "{error}");
        assert_eq!(list_views(&client).await.unwrap()[1].plan, "count");
    }
    fixture.assert_history(&commits).await;
    assert_eq!(fixture.read_count(&fixture.view, ReadTime::Latest).await.unwrap(), ["1"]);
}

#[tokio::test]
async fn stage_large_difference_only_below_storage_quota_and_follow_a_move() {
    let mut fixture = Fixture::start().await;
    fixture.start_cluster().await;
    let (client, lease) = (&fixture.fleet.client, &fixture.fleet.lease);
    let inputs = [fixture.create_large_table("t/large", 6000).await];
    fixture.commit_row().await;
    client.set_quota("t", Quota { storage_bytes: Some(1), ..Quota::default() }).await.unwrap();
    let is_over_quota = async || {
        let tenants = client.list_tenants().await.unwrap();
        tenants.iter().any(|tenant| tenant.entry.is_over_storage_quota)
    };
    wait_until("the quota", is_over_quota).await;
    let view = fixture.begin_replacement("union", &["t/large"]).await.unwrap();

    let is_first = fixture.view.partition() == GroupId::FIRST_PARTITION;
    let (partition, ids) =
        (GroupId(GroupId::FIRST_PARTITION.0 + u32::from(is_first)), [fixture.view.id()]);
    let mutation = CatalogMutation::MoveCollections { collections: ids.to_vec(), partition };
    client.change_catalog(mutation).await.unwrap();
    let resolve = async || client.resolve_collection_ids(&ids).await.unwrap();
    wait_until("the move", async || resolve().await[0].partition() == partition).await;
    assert_eq!(fixture.read_count(&fixture.view, ReadTime::Latest).await.unwrap(), ["1"]);

    client.set_quota("t", Quota::default()).await.unwrap();
    wait_for_replacement(lease, &view).await.unwrap();
    assert_eq!(
        check_view(lease, &fixture.view, "union", &inputs, ReadTime::Latest).await,
        Ok(None)
    );
}

#[tokio::test]
async fn repair_view_whose_input_was_created_again() {
    let mut fixture = Fixture::start().await;
    fixture.start_cluster().await;
    fixture.assert_history(&[fixture.commit_row().await]).await;
    let client = fixture.fleet.client.clone();
    client.drop_collections(std::slice::from_ref(&fixture.input)).await.unwrap();
    let specs = [CollectionSpec::table("t/input")];
    fixture.input = client.create_collections(&specs).await.unwrap().remove(0);
    fixture.commit_row().await;
    fixture.commit_row().await;
    fixture.replace_view("count", &["t/input"]).await.unwrap();
    assert_eq!(fixture.read_count(&fixture.view, ReadTime::Latest).await.unwrap(), ["2"]);
}

#[tokio::test]
async fn cancel_replacement_whose_input_is_dropped_by_a_cascade() {
    let mut fixture = Fixture::start().await;
    fixture.start_cluster().await;
    let client = &fixture.fleet.client;
    create_view(&fixture.fleet, "t/downstream", "c1", &["t/view"]).await;
    let mut commits = Vec::new();
    // The first replacement fails, and the others wait for their input.
    for (plan, input) in [("median", "t/source"), ("union", "t/source"), ("union", "t/upstream")] {
        let source =
            client.create_collections(&[CollectionSpec::source("t/source")]).await.unwrap();
        create_view(&fixture.fleet, "t/upstream", "c1", &["t/source"]).await;
        let view = fixture.begin_replacement(plan, &["t/input", input]).await.unwrap();
        let error = drop_collections(client, &source, DropMode::Restrict, |_| true).await;
        assert_eq!(error.unwrap_err().kind, ErrorKind::Conflict);
        let dropped = drop_collections(client, &source, DropMode::Cascade, |_| true).await;
        assert_eq!(dropped.unwrap(), ["t/upstream"]);
        let error = wait_for_replacement(&fixture.fleet.lease, &view).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Conflict, "{error}");
        commits.push(fixture.commit_row().await);
        fixture.assert_history(&commits).await;
    }
    let input = std::slice::from_ref(&fixture.input);
    let dropped = drop_collections(client, input, DropMode::Cascade, |_| true).await;
    assert_eq!(dropped.unwrap(), ["t/view", "t/downstream"]);
}
