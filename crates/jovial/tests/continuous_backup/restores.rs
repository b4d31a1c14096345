//! The timestamp of a backup beside changes of the catalog, and restores that are interrupted.

use std::os::unix::fs::PermissionsExt;

use jovial_backup::{BackupLocation, Scope, create_backup};
use jovial_client::{CollectionSpec, Timestamp};
use jovial_cluster::Signal;
use jovial_proto::control::CatalogMutation;

use crate::common::{Running, TestCluster, wait_for};
use crate::{extract_backup, get_path, list_files, open_lease, start_backup, wait_for_coverage};

#[tokio::test(flavor = "multi_thread")]
async fn wait_for_a_pending_rename_in_an_ordinary_backup() {
    let cluster = TestCluster::start(1);
    let lease = open_lease(&cluster).await;
    let client = lease.client();
    let tables = client.create_collections(&["t/a", "t/b"].map(CollectionSpec::table)).await;
    let ids = Vec::from_iter(tables.unwrap().iter().map(|table| table.id()));
    cluster.commit_row("t/a", "first", "");
    for round in 0..8 {
        // The mutation returns while the swap is pending.
        client.change_catalog(CatalogMutation::SwapCollections(ids.clone())).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(1 << round)).await;
        let directory = tempfile::tempdir().unwrap();
        let backup = create_backup(&lease, directory.path(), None).await.unwrap();
        let entry = client.get_catalog_entries(&ids).await.unwrap().remove(0).unwrap();
        assert_eq!(entry.get_pending_name(), None);
        let is_swapped = entry.naming.unwrap().renamed_at < backup.summarize().timestamp;
        let name = ["t/a", "t/b"][(round + usize::from(is_swapped)) % 2];
        assert_eq!(backup.read_updates(name).await.unwrap().len(), 1, "round={round}");
    }
}

#[test]
fn restore_the_settings_beside_the_progress_table_of_an_interrupted_restore() {
    let (cluster, new) = (TestCluster::start(1), TestCluster::start(1));
    let location = get_path(&cluster, "backup");
    cluster.run(&["config", "set", "rebuild-delay", "30m"]);
    cluster.run(&["backup", &location]);
    new.run(&["collection", "create", "t/_imports"]);
    new.run(&["restore", &location]);
    assert_eq!(new.run(&["config", "list"]), cluster.run(&["config", "list"]));
}

#[test]
fn delete_the_extracted_rows_of_a_restore_that_is_stopped() {
    let mut cluster = TestCluster::start(1);
    let (location, directory) = (get_path(&cluster, "backup"), tempfile::tempdir().unwrap());
    drop(start_backup(&cluster, &location));
    let mut command = cluster.create_command(&["restore", &location]);
    command.env("TMPDIR", directory.path());
    cluster.nodes[0].send_signal(Signal::SIGSTOP);
    let mut restore = Running::spawn(command);
    let extracted = wait_for("the extracted backup", || list_files(directory.path()).pop());
    assert_eq!(extracted.metadata().unwrap().permissions().mode() & 0o777, 0o700);
    restore.send_signal(Signal::SIGTERM);
    assert!(!restore.wait_for_exit().success());
    assert!(!extracted.exists());
    cluster.nodes[0].send_signal(Signal::SIGCONT);
}

/// An open bug: see `journal/scoped-savepoints.md`.
#[test]
#[should_panic(expected = "the restore has a later quota")]
fn restore_the_quota_of_the_timestamp() {
    let (cluster, new) = (TestCluster::start(1), TestCluster::start(1));
    let location = get_path(&cluster, "backup");
    cluster.run(&["collection", "create", "t/a"]);
    cluster.run(&["tenant", "set-quota", "t", "--storage", "1MB"]);
    drop(start_backup(&cluster, &location));
    let timestamp = cluster.commit_row("t/a", "key", "");
    cluster.run(&["tenant", "set-quota", "t", "--storage", "2MB"]);
    wait_for_coverage(&start_backup(&cluster, &location), timestamp);
    new.run(&["restore", &location, "--at", &timestamp.to_string()]);
    let quota = &new.run(&["tenant", "show", "t"])[0]["quota"];
    assert_eq!(quota["storage_bytes"], 1_000_000, "the restore has a later quota");
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_all_or_none_of_the_collections_of_a_publication() {
    let cluster = TestCluster::start(1);
    let (path, lease) = (get_path(&cluster, "backup"), open_lease(&cluster).await);
    let (client, backup) = (lease.client(), start_backup(&cluster, &path));
    let specs = ["t/a", "t/b"].map(CollectionSpec::table);
    let tables = client.create_hidden_collections(&specs).await.unwrap();
    client.publish_collections(&tables).await.unwrap();
    let descriptions = client.describe_collections(&tables).await.unwrap();
    let mut stamps = Vec::<Timestamp>::from_iter(descriptions.iter().map(|it| it.created_at));
    stamps.sort_unstable();
    wait_for_coverage(&backup, client.get_timestamp().await.unwrap().0);
    let location = BackupLocation::open(path.as_ref()).unwrap();
    let extract = async |timestamp| extract_backup(&location, Some(timestamp), Scope::Store).await;
    assert_eq!(extract(stamps[0].previous()).await.unwrap().collection_count, 0);
    assert_eq!(extract(stamps[1]).await.unwrap().collection_count, 2);
    for timestamp in [stamps[0], stamps[1].previous()] {
        let message = format!("{:#}", extract(timestamp).await.unwrap_err());
        assert!(message.contains("other collections of its restore"), "{message}");
    }
}

#[test]
fn complete_the_origins_that_an_older_release_has_saved() {
    let (old, new) = (TestCluster::start(1), TestCluster::start(1));
    let location = get_path(&old, "backup");
    let commit_lines = |cluster: &TestCluster, count: usize| {
        let line = "{\"writes\": [{\"table\": \"t/a\", \"key\": \"k\", \"value\": \"\"}]}\n";
        cluster.run_with_input(&["commit", "--stream", "t/stream"], line.repeat(count))
    };
    old.run(&["collection", "create", "t/a"]);
    commit_lines(&old, 1).expect_success();
    old.run(&["collection", "drop", "t/a"]);
    old.run(&["collection", "create", "t/a", "t/b"]);
    drop(start_backup(&old, &location));
    // Release 0.6.0 does not write this field.
    let base = list_files(format!("{location}/bases")).remove(0);
    let text = zstd::decode_all(&std::fs::read(&base).unwrap()[..]).unwrap();
    let (text, field) = (String::from_utf8(text).unwrap(), ",\"is_name_reused\":true");
    assert!(text.contains(field));
    std::fs::write(&base, zstd::encode_all(text.replace(field, "").as_bytes(), 0).unwrap())
        .unwrap();

    wait_for_coverage(&start_backup(&old, &location), old.commit_row("t/b", "k", ""));
    new.run(&["restore", &location]);
    commit_lines(&new, 2).expect_error("fenced");
}
