//! What happens in the store while a backup is down, or between two single runs.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use jovial_backup::object_store::ObjectStoreExt;
use jovial_backup::object_store::memory::InMemory;
use jovial_backup::{BackupLocation, ContinuousOptions, Progress, Scope, run_continuous_backup};
use jovial_client::{Client, CollectionSpec, Timestamp};
use jovial_services::CancellationToken;

use crate::common::{TIMEOUT, TestCluster, wait_until};
use crate::{
    extract_backup, get_path, get_since, kill_backup, list_names, open_lease, restore_tenant,
    start_backup, wait_for_coverage,
};

async fn run_until_upper(
    client: &Client,
    location: &BackupLocation,
    options: &ContinuousOptions,
) -> Progress {
    let (shutdown, mut reported) = (CancellationToken::new(), None);
    let record_progress = |progress| {
        reported = Some(progress);
        Ok(ControlFlow::Break(()))
    };
    run_continuous_backup(client, location, options, &shutdown, record_progress).await.unwrap();
    reported.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_the_latest_single_run_although_a_table_was_deleted_before_it() {
    let cluster = TestCluster::start(1);
    let lease = open_lease(&cluster).await;
    let (client, store) = (lease.client(), Arc::new(InMemory::new()));
    // A web console creates such a marker for a folder.
    store.put(&"".into(), Vec::new().into()).await.unwrap();
    let location = BackupLocation::new(store, "memory");
    let options = ContinuousOptions { is_single: true, ..Default::default() };
    let specs =
        ["t/a", "t/staging"].map(|it| CollectionSpec::table(it).with_retention(10 * TIMEOUT));
    let staging = client.create_collections(&specs).await.unwrap().remove(1);
    run_until_upper(client, &location, &options).await;
    client.drop_collections(std::slice::from_ref(&staging)).await.unwrap();
    let between = Timestamp(cluster.commit_row("t/a", "key", ""));
    while client.find_collections(&[staging.id()]).await.unwrap()[0].is_some() {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }

    let Progress { upper, uncovered } = run_until_upper(client, &location, &options).await;
    let summary = extract_backup(&location, None, Scope::Store).await.unwrap();
    assert_eq!((summary.timestamp.next(), summary.row_count), (upper, 1));
    assert!(uncovered[0].cause.starts_with("t/staging was dropped"), "{uncovered:?}");
    assert!(cluster.run(&["savepoint", "list"]).is_empty());
    for scope in [Scope::Store, Scope::Tenant("t"), Scope::Collection("t/staging")] {
        let error = extract_backup(&location, Some(between), scope).await.unwrap_err();
        assert!(error.to_string().contains("because t/staging was dropped"), "{error:#}");
    }
    let other = extract_backup(&location, Some(between), Scope::Collection("t/a")).await;
    assert_eq!(other.unwrap().row_count, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn give_each_backup_its_own_savepoint_before_its_first_upper() {
    let cluster = TestCluster::start(1);
    let (lease, options) = (open_lease(&cluster).await, ContinuousOptions::default());
    let locations = [(); 2].map(|()| BackupLocation::new(Arc::new(InMemory::new()), "same name"));
    let mut uppers = Vec::new();
    for index in [0, 1, 1] {
        uppers.push(run_until_upper(lease.client(), &locations[index], &options).await.upper);
    }
    let savepoints = lease.client().list_savepoints("").await.unwrap();
    let mut sinces = Vec::from_iter(savepoints.iter().map(|it| it.since.next()));
    sinces.sort();
    assert!(sinces.len() == 2 && sinces[0] < uppers[1] && uppers[1] < sinces[1], "{savepoints:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn save_a_tenant_that_is_dropped_in_an_outage_and_not_its_successor() {
    let cluster = TestCluster::start(1);
    let (location, lease) = (get_path(&cluster, "backup"), open_lease(&cluster).await);
    cluster.run(&["collection", "create", "t/a", "--retention", "0s"]);
    let arguments = ["backup", &location, "--continuous", "--tenant", "t"];
    let backup = cluster.spawn(&arguments);
    wait_for_coverage(&backup, 0);
    kill_backup(backup, lease.client()).await;
    let timestamp = cluster.commit_row("t/a", "first", "");
    wait_until("a drop that waits only for the savepoint", || {
        let name = &cluster.run(&["tenant", "drop", "t"])[0]["savepoints"][0]["name"];
        name.as_str().is_some_and(|name| name.starts_with("continuous-backup-"))
    });

    let message = cluster.run_with_input(&arguments, "").expect_error("not_found");
    assert!(message.contains("was dropped"), "{message}");
    assert!(cluster.run(&["savepoint", "list"]).is_empty());
    wait_until("the erasure", || {
        cluster.run(&["tenant", "list"]).iter().all(|it| it["name"] != "t")
    });
    cluster.run(&["collection", "create", "t/a"]);
    cluster.run_with_input(&arguments, "").expect_error("not_found");
    restore_tenant(&cluster, &location, timestamp, "copy").expect_success();
    assert_eq!(cluster.read_keys("copy/a"), ["first"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn omit_a_later_tenant_of_the_name_after_the_savepoint_is_gone() {
    let cluster = TestCluster::start(1);
    let lease = open_lease(&cluster).await;
    cluster.run(&["collection", "create", "t/a"]);
    let location = BackupLocation::new(Arc::new(InMemory::new()), "memory");
    let options =
        ContinuousOptions { tenant: Some("t".into()), is_single: true, ..Default::default() };
    run_until_upper(lease.client(), &location, &options).await;
    cluster.run(&["tenant", "drop", "t", "--wait"]);
    cluster.run(&["collection", "create", "t/a"]);
    cluster.commit_row("t/a", "secret", "");
    let (shutdown, report_progress) = (CancellationToken::new(), |_| Ok(ControlFlow::Continue(())));
    let result =
        run_continuous_backup(lease.client(), &location, &options, &shutdown, report_progress)
            .await;
    assert!(result.unwrap_err().to_string().contains("was dropped"));
    assert_eq!(extract_backup(&location, None, Scope::Store).await.unwrap().collection_count, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_a_view_that_was_created_in_an_outage_or_refuse_to() {
    let cluster = TestCluster::start(1);
    let [held, expired] = ["held", "expired"].map(|name| get_path(&cluster, name));
    let lease = open_lease(&cluster).await;
    let _services = ["controller", "worker"].map(|role| cluster.spawn(&[role, "--cluster", "c1"]));
    cluster.run(&["collection", "create", "t/a", "--retention", "1h"]);
    for location in [&held, &expired] {
        drop(start_backup(&cluster, location));
    }
    cluster.run(&["view", "create", "t/v", "--cluster", "c1", "--op", "union", "--input", "t/a"]);
    let view = lease.client().resolve_collection("t/v").await.unwrap();
    lease.client().set_retention(&view, Duration::ZERO).await.unwrap();
    cluster.commit_row("t/a", "good", "");
    assert_eq!(cluster.read_keys("t/v"), ["good"]);
    let timestamp = cluster.commit_row("t/a", "bad", "") - 1;
    assert_eq!(cluster.read_keys("t/v"), ["bad", "good"]);
    let copy_view = |location: &str| {
        wait_for_coverage(&start_backup(&cluster, location), timestamp);
        let options = ["--collection", "t/v", "--as", "t/copy", "--at", &timestamp.to_string()];
        cluster.run_with_input(&[&["restore", location], &options[..]].concat(), "")
    };
    assert_eq!(copy_view(&held).expect_success()[0]["row_count"], 1);

    for savepoint in lease.client().list_savepoints("").await.unwrap() {
        lease.client().drop_savepoint(&savepoint.name).await.unwrap();
    }
    for hold in lease.client().list_holds(&[view]).await.unwrap() {
        lease.client().revoke_lease(hold.lease).await.unwrap();
    }
    wait_until("compaction", || get_since(&cluster, "t/v") > timestamp);
    let message = copy_view(&expired).expect_error("compacted");
    assert!(message.contains("t/v"), "{message}");
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_more_revisions_than_a_description_has() {
    let cluster = TestCluster::start(1);
    let (location, lease) = (get_path(&cluster, "backup"), open_lease(&cluster).await);
    let client = lease.client();
    let source =
        client.create_collections(&[CollectionSpec::source("t/a")]).await.unwrap().remove(0);
    drop(start_backup(&cluster, &location));
    let (mut writer, mut timestamps) = (lease.open_writer(&source).await.unwrap(), Vec::new());
    for revision in 1..=70 {
        writer = writer.with_revision(revision);
        let timestamp = client.get_timestamp().await.unwrap().max(writer.upper());
        writer.begin_append().compare_and_append(writer.upper(), timestamp.next()).await.unwrap();
        timestamps.push(timestamp.0);
    }
    wait_for_coverage(&start_backup(&cluster, &location), timestamps[69]);
    restore_tenant(&cluster, &location, timestamps[1], "copy").expect_success();
    assert_eq!(list_names(&cluster, "copy"), ["a"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn bind_a_view_to_its_foreign_input_of_the_timestamp() {
    let cluster = TestCluster::start(1);
    let location = get_path(&cluster, "backup");
    cluster.run(&["collection", "create", "other/a", "other/b"]);
    cluster.run(&[
        "view",
        "create",
        "t/v",
        "--cluster",
        "c1",
        "--op",
        "union",
        "--input",
        "other/a",
    ]);
    let start_backup = |timestamp| {
        let backup = cluster.spawn(&["backup", &location, "--continuous", "--tenant", "t"]);
        wait_for_coverage(&backup, timestamp);
        backup
    };
    drop(start_backup(0));
    let before = cluster.commit_row("other/a", "key", "");
    cluster.run(&["collection", "swap", "other/a", "other/b"]);
    let after = cluster.commit_row("other/a", "key", "");
    let backup = start_backup(after);
    let before_drop = cluster.commit_row("other/a", "key", "");
    cluster.run(&["collection", "drop", "--force", "other/b"]);
    wait_for_coverage(&backup, cluster.commit_row("other/a", "key", ""));

    for (timestamp, expected) in [(before, "other/a"), (after, "other/b"), (before_drop, "other/b")]
    {
        let new = TestCluster::start(1);
        // The restore defers a view whose input is missing, and names that.
        let restore = restore_tenant(&new, &location, timestamp, "t");
        let message = restore.expect_error("indeterminate");
        assert!(message.contains(&format!(r#""t/v": "{expected}""#)), "{message}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn report_an_upper_beside_a_source_that_is_in_a_gap_until_its_future_upper() {
    let cluster = TestCluster::start(1);
    let lease = open_lease(&cluster).await;
    let client = lease.client();
    let spec = CollectionSpec::source("t/a").with_retention(Duration::ZERO);
    let source = client.create_collections(&[spec]).await.unwrap().remove(0);
    let (writer, present) =
        (lease.open_writer(&source).await.unwrap(), client.get_timestamp().await.unwrap());
    writer.begin_append().compare_and_append(Timestamp::MIN, present).await.unwrap();
    let (mut append, future) = (writer.begin_append(), present + 60 * TIMEOUT);
    append.set_readable_from(future);
    append.compare_and_append(present, future).await.unwrap();
    wait_until("compaction", || get_since(&cluster, "t/a") > present.0);

    let (location, options) =
        (BackupLocation::new(Arc::new(InMemory::new()), "memory"), Default::default());
    tokio::time::timeout(TIMEOUT, run_until_upper(client, &location, &options)).await.unwrap();
    assert_eq!(extract_backup(&location, None, Scope::Store).await.unwrap().collection_count, 1);
}
