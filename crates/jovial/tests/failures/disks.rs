//! Disks that fail, fill up, or come back old, empty or corrupt.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use jovial_client::*;
use nix::errno::Errno;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::load::Load;
use crate::store::*;

/// Long enough for many elections.
const OBSERVATION_TIME: Duration = Duration::from_secs(4);

fn copy_directory(source: &Path, destination: &Path) {
    assert!(Command::new("cp").arg("-a").args([source, destination]).status().unwrap().success());
}

/// Makes the next start of node `index` look like one after a reboot.
fn delete_sync_marker(store: &Store, index: usize) {
    let argv = &store.cluster.nodes[index].spec.argv;
    let directory = &argv[argv.iter().position(|argument| argument == "--marker-dir").unwrap() + 1];
    let mut markers = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let suffix = format!("-{}", index + 1);
    let marker =
        markers.find(|path| path.file_stem().unwrap().to_str().unwrap().ends_with(&suffix));
    std::fs::remove_file(marker.unwrap()).unwrap();
}

/// Commits on nodes 0 and 1, lets node 1 forget that, and leaves it alone with node 2.
async fn refuse_election_after_loss(is_wiped: bool, is_rebooted: bool) {
    let mut store = Store::start().await;
    let tables = store.create_table_pair("t").await;
    let lease = open_lease(&store.client, "writer").await;
    let data_directory = store.cluster.get_data_directory(1).to_owned();
    let image = data_directory.with_extension("image");
    store.cluster.nodes[1].kill();
    copy_directory(&data_directory, &image);
    store.restart_node(1);
    store.cluster.nodes[2].kill();
    commit_key(&lease, &tables, 1).await.unwrap();

    store.cluster.nodes[..2].iter_mut().for_each(|node| node.kill());
    std::fs::remove_dir_all(&data_directory).unwrap();
    if !is_wiped {
        copy_directory(&image, &data_directory);
    }
    if is_rebooted {
        delete_sync_marker(&store, 1);
    }
    store.cluster.nodes[1..].iter_mut().for_each(|node| node.restart().unwrap());
    let brief = store.client.with_timeout(OBSERVATION_TIME);
    let read = read_keys(&brief, &tables[0], ReadTime::Latest).await;
    assert_eq!(read.unwrap_err().kind, ErrorKind::Unavailable);
    for index in 1..3 {
        assert_eq!(store.cluster.get_node_status(index).unwrap().led_groups, []);
    }

    store.restart_node(0);
    store.assert_keys(&tables, &[1]).await;
    store.cluster.nodes[0].kill();
    store.assert_keys(&tables, &[1]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn elect_no_leader_with_wiped_voter() {
    refuse_election_after_loss(true, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn elect_no_leader_with_rolled_back_voter() {
    refuse_election_after_loss(false, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn elect_no_leader_with_rolled_back_and_rebooted_voter() {
    refuse_election_after_loss(false, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn acknowledge_nothing_before_a_majority_has_synced() {
    let store = Store::start().await;
    let tables = store.create_table_pair("t").await;
    let lease = open_lease(&store.client, "writer").await.with_timeout(Duration::from_secs(2));
    (1..3).for_each(|index| store.set_fault(index, Fault::SyncDelayMs, i64::MAX));
    let (single, distributed) =
        tokio::join!(commit_key(&lease, &tables[..1], 1), commit_key(&lease, &tables, 2));
    assert!(single.is_err() && distributed.is_err(), "{single:?}, {distributed:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn lose_nothing_after_failed_sync_or_power_loss_and_two_restarts() {
    let mut store = Store::start().await;
    let load = Load::start(&store).await;
    for (sync_count, errno) in (1..=6).zip([Errno::EIO as i64, Errno::ENOSPC as i64, 0].repeat(2)) {
        store.set_fault_on_all(Fault::SyncErrno, errno);
        store.set_fault_on_all(Fault::SyncCountdown, sync_count);
        // The last node may have no reason to sync once it has no quorum.
        wait_until("failed syncs to stop a majority", async || {
            // A node outlives a failed sync of any file but its log, so another one must fail.
            for index in (0..3).filter(|it| store.get_fault(*it, Fault::SyncCountdown) <= 0) {
                store.set_fault(index, Fault::SyncCountdown, sync_count);
            }
            store.cluster.nodes.iter_mut().filter_map(|node| node.get_exit_status()).count() >= 2
        })
        .await;
        store.cluster.nodes.iter_mut().for_each(|node| node.kill());
        store.set_fault_on_all(Fault::SyncCountdown, 0);
        if errno == 0 {
            (0..3).for_each(|index| delete_sync_marker(&store, index));
        }
        store.restart_all();
        store.restart_all();
        load.wait_for_progress().await;
    }
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_only_new_rows_on_full_disks_and_resume_unaided() {
    let store = Store::start().await;
    let tables = store.create_table_pair("t").await;
    let lease = open_lease(&store.client, "writer").await;
    store.set_fault_on_all(Fault::IsDiskFull, 1);
    let is_refusing = |index| store.cluster.get_node_status(index).unwrap().write_refusal.is_some();
    wait_until("the refusal of writes", async || (0..3).all(is_refusing)).await;

    let refusal = commit_key(&lease.with_timeout(OBSERVATION_TIME), &tables, 1).await.unwrap_err();
    assert_eq!(refusal.kind, ErrorKind::Overloaded, "{refusal}");
    store.assert_keys(&tables, &[]).await;
    hold_history(&open_lease(&store.client, "reader").await, &tables)
        .await
        .release()
        .await
        .unwrap();
    store.wait_for_since(&tables[0], store.client.get_timestamp().await.unwrap()).await;
    store.client.drop_collections(&tables[1..]).await.unwrap();

    store.set_fault_on_all(Fault::IsDiskFull, 0);
    wait_until("a commit", async || commit_key(&lease, &tables[..1], 2).await.is_ok()).await;
    store.assert_keys(&tables[..1], &[2]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn start_a_continuous_backup_on_full_disks() {
    let store = Store::start().await;
    let tables = store.create_table_pair("t").await;
    commit_key(&open_lease(&store.client, "writer").await, &tables, 1).await.unwrap();
    store.set_fault_on_all(Fault::IsDiskFull, 1);
    let is_refusing = |index| store.cluster.get_node_status(index).unwrap().write_refusal.is_some();
    wait_until("the refusal of writes", async || (0..3).all(is_refusing)).await;

    let directory = tempfile::tempdir().unwrap();
    let location = directory.path().to_str().unwrap();
    let backup = store.cluster.spawn(&["backup", location, "--continuous"]);
    for _ in 0..3 {
        assert!(backup.read_line()["upper"].is_u64());
    }
    assert_eq!(store.cluster.run(&["restore", location, "--verify-only"])[0]["row_count"], 2);
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let mut files: Vec<_> =
        paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect();
    files.sort();
    files
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_corrupt_log_and_storage_files_from_peers() {
    let mut store = Store::start().await;
    let load = Load::start(&store).await;
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for index in [0, 1, 2, 0, 1, 2] {
        store.cluster.nodes[index].kill();
        let data_directory = store.cluster.get_data_directory(index);
        // The files at the top identify the node, which refuses to start without them.
        for path in
            list_files(data_directory).iter().filter(|path| path.parent() != Some(data_directory))
        {
            let mut bytes = std::fs::read(path).unwrap();
            let Some(last_used) = bytes.iter().rposition(|byte| *byte != 0) else { continue };
            let offset = random.random_range(0..=last_used);
            match random.random_range(0..4) {
                0 => bytes.truncate(offset),
                1 => bytes[offset] ^= 1 << random.random_range(0..8),
                2 => random.fill(&mut bytes[offset..=last_used.min(offset + 512)]),
                _ => {}
            }
            std::fs::write(path, bytes).unwrap();
        }
        store.restart_node(index);
        load.wait_for_progress().await;
    }
    load.finish().await;
}
