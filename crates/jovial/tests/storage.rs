//! The storage engine inside real store nodes: corruption, a full disk and freeing space.

mod common;

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use common::{TIMEOUT, TestCluster, wait_for, wait_until};
use jovial_client::{
    Client, ClientConfig, Collection, CollectionSpec, ErrorKind, HoldMode, Lease, LeaseOptions,
    OwnerKind, ReadTarget, ReadTime, Timestamp,
};
use tempfile::TempDir;

const ROW_BYTES: usize = 1000;
const BATCH_ROW_COUNT: u32 = 1000;
const BATCH_BYTES: u64 = ROW_BYTES as u64 * BATCH_ROW_COUNT as u64;

/// Makes checkpoints frequent, so that a few megabytes reach batch files.
fn start_cluster(directory: Option<&Path>) -> TestCluster {
    TestCluster::start_with(3, |options| {
        options.store_arguments.extend(["--memory-limit".into(), "64MiB".into()]);
        options.directory = directory.map_or(options.directory.clone(), Path::to_owned);
    })
}

async fn create_table(cluster: &TestCluster, name: &str) -> (Lease, Collection) {
    let client = Client::connect(ClientConfig::new(cluster.addresses())).await.unwrap();
    let client = client.with_timeout(TIMEOUT);
    let table = client.create_collections(&[CollectionSpec::table(name)]).await.unwrap().remove(0);
    (client.open_lease(LeaseOptions::new(OwnerKind::Client, "test")).await.unwrap(), table)
}

async fn commit_batch(
    lease: &Lease,
    table: &Collection,
    batch: u32,
    diff: i64,
) -> jovial_client::Result<Timestamp> {
    loop {
        let mut transaction = lease.begin_transaction();
        for key in batch * BATCH_ROW_COUNT..(batch + 1) * BATCH_ROW_COUNT {
            transaction.write(table, &key.to_be_bytes(), &[key as u8; ROW_BYTES], diff);
        }
        match transaction.commit().await {
            Err(error)
                if error.kind == ErrorKind::Overloaded && !error.message.contains("full") =>
            {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            result => return result,
        }
    }
}

async fn assert_batches(lease: &Lease, table: &Collection, time: ReadTime, batch_count: u32) {
    let snapshot = lease.client().read(&[ReadTarget::all(table)], time).await.unwrap();
    assert_eq!(snapshot.rows(0).count() as u32, batch_count * BATCH_ROW_COUNT);
    for (key, row) in (0_u32..).zip(snapshot.rows(0)) {
        assert!(
            row.key == key.to_be_bytes() && row.value == [key as u8; ROW_BYTES] && row.diff == 1
        );
    }
}

/// Returns the path and the size of each batch file of a node.
fn list_batch_files(cluster: &TestCluster, index: usize) -> Vec<(PathBuf, u64)> {
    let entries = cluster.get_data_directory(index).join("data").read_dir().unwrap();
    let paths = entries.map(|entry| entry.unwrap().path());
    let paths = paths.filter(|path| path.extension().is_some_and(|extension| extension == "batch"));
    paths.filter_map(|path| Some((path.clone(), path.metadata().ok()?.len()))).collect()
}

fn wait_for_batch_bytes(cluster: &TestCluster, description: &str, is_expected: fn(u64) -> bool) {
    let measure = |index| list_batch_files(cluster, index).iter().map(|(_, size)| size).sum();
    wait_until(description, || (0..3).map(measure).all(is_expected));
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_a_corrupt_leader_from_its_peers_without_serving_its_data() {
    let mut cluster = start_cluster(None);
    let (lease, table) = create_table(&cluster, "acme/orders").await;
    for batch in 0..10 {
        commit_batch(&lease, &table, batch, 1).await.unwrap();
    }
    wait_for_batch_bytes(&cluster, "the flush", |bytes| bytes >= 10 * BATCH_BYTES);

    // After three rounds, each of which may hit another node, no original copy need be left.
    for _ in 0..3 {
        let leader = wait_for("a leader", || {
            let get_groups = |index| cluster.get_node_status(index).unwrap().led_groups;
            (0..3).find(|index| get_groups(*index).contains(&table.partition()))
        });
        let files = list_batch_files(&cluster, leader);
        for (path, size) in &files {
            // A compaction may have deleted the file since it was listed.
            if let Ok(file) = std::fs::File::options().write(true).open(path) {
                file.write_all_at(b"corruption", size / 2).unwrap();
            }
        }
        assert_batches(&lease, &table, ReadTime::Latest, 10).await;
        wait_until("the removal of the corrupt files", || files.iter().all(|it| !it.0.exists()));
        wait_for_batch_bytes(&cluster, "the repair", |bytes| bytes >= 10 * BATCH_BYTES);
        cluster.wait_until_ready().unwrap();
    }
    commit_batch(&lease, &table, 10, 1).await.unwrap();
    assert_batches(&lease, &table, ReadTime::Latest, 11).await;
}

/// Waits until each node's manifest has the first batch of `table`. Until then, a restart would
/// discard its file, and replay the log.
fn wait_for_checkpoint(
    cluster: &TestCluster,
    table: &Collection,
    indexes: &[usize],
    batch_count: u64,
) {
    let get_modified_time = |path: &Path| path.metadata().and_then(|it| it.modified()).ok();
    let has_checkpoint = |index| {
        let manifest = format!("data/group-{}.manifest", table.partition());
        let manifest_time = get_modified_time(&cluster.get_data_directory(index).join(manifest));
        let mut files = list_batch_files(cluster, index);
        files.retain(|(path, _)| {
            get_modified_time(path).is_some_and(|it| Some(it) <= manifest_time)
        });
        files.iter().map(|(_, size)| size).sum::<u64>() >= batch_count * BATCH_BYTES
    };
    wait_until("the checkpoint", || indexes.iter().copied().all(has_checkpoint));
}

/// Restarts the nodes, each with one flipped bit in the row of its element of `keys`.
fn restart_with_damaged_rows(cluster: &mut TestCluster, keys: impl IntoIterator<Item = u32>) {
    cluster.nodes.iter_mut().for_each(|node| node.kill());
    damage_rows(cluster, keys);
    cluster.nodes.iter_mut().for_each(|node| node.restart().unwrap());
}

/// Flips one bit on each node, in the row of its element of `keys`. Returns the damaged files.
fn damage_rows(cluster: &TestCluster, keys: impl IntoIterator<Item = u32>) -> Vec<PathBuf> {
    let mut damaged_paths = Vec::new();
    for (index, key) in keys.into_iter().enumerate() {
        // The key, and the length of its value as a varint.
        let pattern = [&key.to_be_bytes()[..], &[0xe8, 0x07]].concat();
        let damage_row = |(path, _): &(PathBuf, u64)| {
            // A compaction may have replaced the file since it was listed.
            let bytes = std::fs::read(path).ok()?;
            let offset = bytes.windows(pattern.len()).position(|it| it == pattern)? + pattern.len();
            let file = std::fs::File::options().write(true).open(path).ok()?;
            file.write_all_at(&[bytes[offset] ^ 1], offset as u64).unwrap();
            Some(path.clone())
        };
        let previous_count = damaged_paths.len();
        wait_until("a batch file with the row", || {
            damaged_paths.extend(list_batch_files(cluster, index).iter().filter_map(damage_row));
            damaged_paths.len() > previous_count
        });
    }
    damaged_paths
}

#[tokio::test(flavor = "multi_thread")]
async fn report_and_avoid_a_partition_whose_replicas_all_lack_a_row_until_its_table_is_dropped() {
    let mut cluster = start_cluster(None);
    let (lease, table) = create_table(&cluster, "acme/orders").await;
    cluster.run(&["collection", "create", "acme/other"]);
    cluster.commit_row("acme/other", "a", "1");
    commit_batch(&lease, &table, 0, 1).await.unwrap();
    wait_for_checkpoint(&cluster, &table, &[0, 1, 2], 1);
    restart_with_damaged_rows(&mut cluster, [500; 3]);
    let expected = format!(
        "partition {}: unavailable, because its data is corrupt on node 1, 2, 3",
        table.partition()
    );
    wait_until("the status to name the corruption", || {
        let finished = cluster.run_with_input(&["read", "acme/orders", "--timeout", "1s"], "");
        assert!(!finished.0.status.success());
        cluster.run_with_input(&["status"], "").get_lines()[0].to_string().contains(&expected)
    });

    let mut names = (0..).map(|index| format!("acme/table-{index}"));
    let is_placed_elsewhere = |name: &str| {
        cluster.run(&["collection", "create", name]);
        cluster.run(&["collection", "show", name])[0]["partition"] != table.partition().0
    };
    wait_until("the catalog to learn of it", || is_placed_elsewhere(&names.next().unwrap()));
    assert!((0..36).all(|index| is_placed_elsewhere(&format!("tenant-{index}/table"))));

    cluster.run(&["collection", "drop", "acme/orders"]);
    assert_eq!(cluster.read_keys("acme/other"), ["a"]);
    wait_for_batch_bytes(&cluster, "the repair of every replica", |bytes| bytes < BATCH_BYTES);
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_replicas_that_each_have_another_damaged_row() {
    let mut cluster = start_cluster(None);
    let (lease, table) = create_table(&cluster, "acme/orders").await;
    for batch in 0..10 {
        commit_batch(&lease, &table, batch, 1).await.unwrap();
    }
    wait_for_checkpoint(&cluster, &table, &[0, 1, 2], 10);
    // The first node keeps an earlier checkpoint than the others.
    cluster.nodes[0].kill();
    commit_batch(&lease, &table, 10, 1).await.unwrap();
    wait_for_checkpoint(&cluster, &table, &[1, 2], 11);
    let files = Vec::from_iter((0..3).flat_map(|index| list_batch_files(&cluster, index)));
    restart_with_damaged_rows(&mut cluster, [2500, 5500, 8500]);
    assert_batches(&lease, &table, ReadTime::Latest, 11).await;
    wait_until("every replica to be repaired", || {
        let list_replicas = |index| cluster.get_node_status(index).unwrap().replicas;
        files.iter().all(|(path, _)| !path.exists())
            && (0..3).flat_map(list_replicas).all(|replica| !replica.is_corrupt)
    });
    assert_batches(&lease, &table, ReadTime::Latest, 11).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn serve_every_table_after_the_repair_of_running_replicas_that_are_all_damaged() {
    let cluster = start_cluster(None);
    let (lease, table) = create_table(&cluster, "acme/orders").await;
    let (_, other) = create_table(&cluster, "acme/other").await;
    assert_eq!(table.partition(), other.partition());
    cluster.commit_row("acme/other", "a", "1");
    commit_batch(&lease, &table, 0, 1).await.unwrap();
    wait_for_checkpoint(&cluster, &table, &[0, 1, 2], 1);
    let damaged_paths = damage_rows(&cluster, [250, 500, 750]);
    let deadline = Instant::now() + TIMEOUT;
    // A read that a node serves from memory succeeds before any repair.
    while damaged_paths.iter().any(|path| path.exists()) {
        assert!(Instant::now() < deadline, "a damaged file remains: {damaged_paths:?}");
        assert_batches(&lease, &table, ReadTime::Latest, 1).await;
        assert_eq!(cluster.read_keys("acme/other"), ["a"]);
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(cluster.read_keys("acme/other"), ["a"]);
    commit_batch(&lease, &table, 1, 1).await.unwrap();
    assert_batches(&lease, &table, ReadTime::Latest, 2).await;
}

/// Damages one row on each of the first nodes and the manifest on the others, and reads every row.
async fn read_after_damage_to_rows_and_manifests(keys: &[u32]) {
    let mut cluster = start_cluster(None);
    let (lease, table) = create_table(&cluster, "acme/orders").await;
    commit_batch(&lease, &table, 0, 1).await.unwrap();
    wait_for_checkpoint(&cluster, &table, &[0, 1, 2], 1);
    cluster.nodes.iter_mut().for_each(|node| node.kill());
    for index in keys.len()..3 {
        let manifest = format!("data/group-{}.manifest", table.partition());
        let path = cluster.get_data_directory(index).join(manifest);
        let mut bytes = std::fs::read(&path).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        std::fs::write(path, bytes).unwrap();
    }
    restart_with_damaged_rows(&mut cluster, keys.iter().copied());
    assert_batches(&lease, &table, ReadTime::Latest, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_two_replicas_with_damaged_rows_and_one_with_damaged_manifest() {
    read_after_damage_to_rows_and_manifests(&[250, 750]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_one_replica_with_damaged_row_and_two_with_damaged_manifests() {
    read_after_damage_to_rows_and_manifests(&[250]).await;
}

/// Damages a row that every node has on the first node, and reads every row. Before that, the third
/// node misses more entries than a log retains if `has_lag`, and the second is wiped if `has_wipe`.
async fn read_after_damage_to_row(has_lag: bool, has_wipe: bool) {
    let mut cluster = start_cluster(None);
    let (lease, table) = create_table(&cluster, "acme/orders").await;
    commit_batch(&lease, &table, 0, 1).await.unwrap();
    wait_for_checkpoint(&cluster, &table, &[0, 1, 2], 1);
    if has_lag {
        cluster.nodes[2].kill();
    }
    for batch in 1..16 {
        commit_batch(&lease, &table, batch, 1).await.unwrap();
    }
    wait_for_checkpoint(&cluster, &table, if has_lag { &[0, 1] } else { &[0, 1, 2] }, 16);
    cluster.nodes.iter_mut().for_each(|node| node.kill());
    if has_wipe {
        std::fs::remove_dir_all(cluster.get_data_directory(1)).unwrap();
    }
    restart_with_damaged_rows(&mut cluster, [500]);
    assert_batches(&lease, &table, ReadTime::Latest, 16).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_damaged_row_beside_lagging_replica() {
    read_after_damage_to_row(true, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_damaged_row_beside_wiped_replica() {
    read_after_damage_to_row(false, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_damaged_row_beside_lagging_and_wiped_replicas() {
    read_after_damage_to_row(true, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn free_the_space_of_retracted_rows_after_their_hold_is_released() {
    let cluster = start_cluster(None);
    let (lease, table) = create_table(&cluster, "acme/orders").await;
    let mut timestamp = Timestamp::MIN;
    for batch in 0..10 {
        timestamp = commit_batch(&lease, &table, batch, 1).await.unwrap();
    }
    let hold = lease.acquire_holds(&[(table.clone(), timestamp)], HoldMode::AtLeast).await.unwrap();
    let timestamp = hold.get_since(&table).unwrap();
    for batch in 1..10 {
        commit_batch(&lease, &table, batch, -1).await.unwrap();
    }
    wait_for_batch_bytes(&cluster, "the flush", |bytes| bytes >= 19 * BATCH_BYTES);
    assert_batches(&lease, &table, ReadTime::At(timestamp), 10).await;

    hold.release().await.unwrap();
    wait_for_batch_bytes(&cluster, "the consolidation", |bytes| bytes < 2 * BATCH_BYTES);
    assert_batches(&lease, &table, ReadTime::Latest, 1).await;

    lease.client().drop_collections(&[table]).await.unwrap();
    wait_for_batch_bytes(&cluster, "the removal of the table", |bytes| bytes == 0);
}

/// A file system of 512 MiB in memory. Dropping it unmounts it.
struct SmallDisk(TempDir);

impl SmallDisk {
    fn mount() -> Result<Self, String> {
        let directory = tempfile::tempdir().unwrap();
        let mut command = Command::new("mount");
        command.args(["-t", "tmpfs", "-o", "size=512m", "tmpfs"]).arg(directory.path());
        match command.output() {
            Ok(output) if output.status.success() => Ok(Self(directory)),
            Ok(output) => Err(String::from_utf8_lossy(&output.stderr).into_owned()),
            Err(error) => Err(error.to_string()),
        }
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(self.0.path()).status();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_new_rows_on_a_full_disk_and_resume_after_a_drop() {
    let disk = match SmallDisk::mount() {
        Ok(disk) => disk,
        Err(cause) => return eprintln!("skipped, because mounting a tmpfs needs root: {cause}"),
    };
    let mut cluster = start_cluster(Some(disk.0.path()));
    let (_, kept) = create_table(&cluster, "acme/kept").await;
    let (lease, large) = create_table(&cluster, "acme/large").await;
    commit_batch(&lease, &kept, 0, 1).await.unwrap();
    let mut batch_count = 0;
    let refusal = loop {
        match commit_batch(&lease, &large, batch_count, 1).await {
            Ok(_) => batch_count += 1,
            Err(error) => break error,
        }
    };
    assert_eq!(refusal.kind, ErrorKind::Overloaded, "{refusal}");
    assert!(batch_count > 30, "batch_count={batch_count}");

    cluster.nodes.iter_mut().for_each(|node| node.kill());
    cluster.nodes.iter_mut().for_each(|node| node.restart().unwrap());
    cluster.wait_until_ready().unwrap();
    let (lease, _) = create_table(&cluster, "acme/new").await;
    assert_batches(&lease, &large, ReadTime::Latest, batch_count).await;

    lease.client().drop_collections(&[large]).await.unwrap();
    wait_for_batch_bytes(&cluster, "the removal of the table", |bytes| bytes < 2 * BATCH_BYTES);
    let get_refusal = |index| cluster.get_node_status(index).unwrap().write_refusal;
    wait_until("the end of the refusals", || (0..3).all(|index| get_refusal(index).is_none()));
    commit_batch(&lease, &kept, 1, 1).await.unwrap();
    assert_batches(&lease, &kept, ReadTime::Latest, 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn report_refusal_of_writes_while_checkpoints_fail() {
    let cluster = TestCluster::start_with(1, |options| {
        options.store_arguments.extend(["--memory-limit".into(), "64MiB".into()]);
    });
    let (lease, table) = create_table(&cluster, "acme/orders").await;
    let directory = cluster.get_data_directory(0).join("data");
    wait_until("the removal of the directory", || std::fs::remove_dir_all(&directory).is_ok());
    let deadline = std::time::Instant::now() + TIMEOUT;
    while cluster.get_node_status(0).unwrap().unfit_reason.is_none() {
        assert!(std::time::Instant::now() < deadline, "the node takes rows without checkpoints");
        let _ =
            tokio::time::timeout(Duration::from_secs(1), commit_batch(&lease, &table, 0, 1)).await;
    }
    assert!(cluster.get_node_status(0).unwrap().write_refusal.is_some());
}
