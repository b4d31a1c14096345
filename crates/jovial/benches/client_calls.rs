//! Times each call of the client library, and each client command, on small and large inputs,
//! against three store nodes on this machine: `cargo bench -p jovial --bench client_calls`.

#[path = "../tests/common/mod.rs"]
mod common;

use std::io::Write;
use std::process::Stdio;
use std::time::Instant;

use futures::{StreamExt, TryStreamExt};
use jovial_client::{
    Client, ClientConfig, Collection, CollectionSpec, FrontierOptions, HoldMode, KeyRange, Lease,
    LeaseOptions, ListenStart, OwnerKind, ReadTarget, ReadTime, Result, Timestamp,
};

use crate::common::{TIMEOUT, TestCluster};

const SMALL_REPEAT_COUNT: usize = 500;
const LARGE_REPEAT_COUNT: usize = 5;
const TENANT_COUNT: usize = 600;
const COLLECTION_COUNT: usize = 15_000;
const LARGE_ROW_COUNT: u32 = 256 << 10;
const VALUE: [u8; 1020] = [7; 1020];

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let cluster = TestCluster::start(3);
    let mut config = ClientConfig::new(cluster.addresses());
    config.timeout = TIMEOUT;
    let client = Client::connect(config.clone()).await?;
    let open_lease =
        async |_| client.open_lease(LeaseOptions::new(OwnerKind::Client, "bench")).await;
    println!("{:<52}{:>8}{:>12}{:>12}", "CALL", "RUNS", "MEDIAN MS", "MAX MS");
    measure("connect", 50, async |_| Client::connect(config.clone()).await).await?;
    let lease = measure("open a lease", 50, open_lease).await?;
    measure("create 1 collection", 50, async |run| {
        client.create_collections(&[CollectionSpec::table(format!("one/c{run}"))]).await
    })
    .await?;
    let build_spec = |index| CollectionSpec::table(format!("t{}/c{index}", index % TENANT_COUNT));
    let specs: Vec<_> = (0..COLLECTION_COUNT).map(build_spec).collect();
    let tables =
        measure("create 15,000 collections", 1, async |_| client.create_collections(&specs).await)
            .await?;
    measure("list 15,000 collections", LARGE_REPEAT_COUNT, async |_| {
        client.list_collections(None).await
    })
    .await?;
    measure("describe 15,000 collections", LARGE_REPEAT_COUNT, async |_| {
        client.describe_collections(&tables).await
    })
    .await?;
    measure_small_calls(&lease, &tables).await?;
    measure_holds_and_frontiers(&lease, &tables).await?;
    measure_large_transaction(&lease, &tables[2]).await?;
    measure_commands(&cluster, &tables).await?;
    let attention = client.report_status().await?.attention;
    assert!(attention.is_empty(), "the figures are of an unhealthy store: {attention:?}");
    Ok(())
}

/// Prints the median and the longest time of `call`, and returns its last value.
async fn measure<T>(
    name: &str,
    run_count: usize,
    mut call: impl AsyncFnMut(usize) -> Result<T>,
) -> Result<T> {
    let (mut times, mut last_value) = (Vec::new(), None);
    for run in 0..run_count {
        let started_at = Instant::now();
        let value = call(run).await?;
        times.push(started_at.elapsed());
        last_value = Some(value);
    }
    times.sort();
    let [median, max] =
        [run_count / 2, run_count - 1].map(|index| times[index].as_secs_f64() * 1e3);
    println!("{name:<52}{run_count:>8}{median:>12.2}{max:>12.2}");
    Ok(last_value.expect("run_count is positive"))
}

async fn commit_row(lease: &Lease, tables: &[Collection], key: usize) -> Result<Timestamp> {
    let mut transaction = lease.begin_transaction();
    tables.iter().for_each(|table| transaction.write(table, &key.to_be_bytes(), &VALUE[..100], 1));
    transaction.commit().await
}

async fn measure_small_calls(lease: &Lease, tables: &[Collection]) -> Result<()> {
    let (client, count) = (lease.client(), SMALL_REPEAT_COUNT);
    let other = tables.iter().find(|table| table.partition() != tables[0].partition());
    let pair = [tables[0].clone(), other.expect("tenants spread over partitions").clone()];
    let targets = pair.each_ref().map(|table| {
        ReadTarget::range(table, KeyRange::new(vec![0; 8], 20usize.to_be_bytes().to_vec()))
    });
    measure("commit, 1 partition", count, async |run| commit_row(lease, &pair[..1], run).await)
        .await?;
    measure("commit, 2 partitions", count, async |run| commit_row(lease, &pair, run).await).await?;
    measure("commit, 4,000 tables", LARGE_REPEAT_COUNT, async |run| {
        commit_row(lease, &tables[100..4100], run).await
    })
    .await?;
    measure("100,000 commits, 256 at a time", 1, async |_| {
        let commits = futures::stream::iter(0..100_000)
            .map(|run| commit_row(lease, &tables[100 + run % 1000..][..1], run));
        commits.buffer_unordered(256).try_for_each(async |_| Ok(())).await
    })
    .await?;
    measure("read 20 keys, 1 partition", count, async |_| {
        client.read(&targets[..1], ReadTime::Latest).await
    })
    .await?;
    measure("read 20 keys, 2 partitions", count, async |_| {
        client.read(&targets, ReadTime::Latest).await
    })
    .await?;
    measure("read-then-write", count, async |run| {
        lease
            .read_then_write(&targets[..1], |_, transaction| {
                transaction.write(&pair[0], &run.to_be_bytes(), b"", 1);
                Ok(())
            })
            .await
    })
    .await?;
    let source = &client.create_collections(&[CollectionSpec::source("one/source")]).await?[0];
    let writer = lease.open_writer(source).await?;
    measure("append", count, async |_| {
        Ok(writer
            .compare_and_append(
                writer.upper(),
                client.estimate_timestamp().max(writer.upper().next()),
                Vec::new(),
            )
            .await?)
    })
    .await?;
    for (name, collections) in [
        ("commit to listener, 1 partition", &pair[..1]),
        ("commit to listener, 2 partitions", &pair),
    ] {
        let targets: Vec<_> = collections.iter().map(ReadTarget::all).collect();
        let mut listen =
            lease.listen(&targets, ListenStart::After(client.get_timestamp().await?)).await?;
        measure(name, count, async |run| {
            let timestamp = commit_row(lease, &pair[..1], run).await?;
            while listen.next_batch().await?.upper <= timestamp {}
            Ok(())
        })
        .await?;
    }
    Ok(())
}

async fn measure_holds_and_frontiers(lease: &Lease, tables: &[Collection]) -> Result<()> {
    let (client, count) = (lease.client(), LARGE_REPEAT_COUNT);
    let sinces: Vec<_> = tables.iter().map(|table| (table.clone(), Timestamp::MIN)).collect();
    measure("hold 1 collection and release it", SMALL_REPEAT_COUNT, async |_| {
        lease.acquire_holds(&sinces[..1], HoldMode::AtLeast).await?.release().await
    })
    .await?;
    let mut holds = Vec::new();
    measure("acquire 15,000 holds", count, async |_| {
        lease.acquire_holds(&sinces, HoldMode::AtLeast).await.map(|hold| holds.push(hold))
    })
    .await?;
    measure("downgrade 15,000 holds and flush", count, async |run| {
        holds[run].downgrade_all(client.estimate_timestamp());
        holds[run].flush().await
    })
    .await?;
    measure("status report with 75,000 holds", count, async |_| client.report_status().await)
        .await?;
    measure("release 15,000 holds", count, async |_| holds.remove(0).release().await).await?;
    let watch = measure("watch 15,000 frontiers until all are known", count, async |_| {
        let watch = client.watch_frontiers(tables, FrontierOptions::default());
        for table in tables {
            watch.wait_for_upper(table, Timestamp::MIN).await?;
        }
        Ok(watch)
    })
    .await?;
    measure("commit to frontier watch", SMALL_REPEAT_COUNT, async |run| {
        watch.wait_for_upper(&tables[0], commit_row(lease, &tables[..1], run).await?).await
    })
    .await?;
    Ok(())
}

async fn measure_large_transaction(lease: &Lease, table: &Collection) -> Result<()> {
    measure("commit 256 MiB", 1, async |_| {
        let mut transaction = lease.begin_transaction();
        for key in 0..LARGE_ROW_COUNT {
            transaction.write(table, &key.to_be_bytes(), &VALUE, 1);
            transaction.stage().await?;
        }
        transaction.commit().await
    })
    .await?;
    measure("scan 256 MiB", LARGE_REPEAT_COUNT, async |_| {
        let (mut scan, mut row_count) =
            (lease.client().scan(&[ReadTarget::all(table)], ReadTime::Latest).await?, 0);
        while let Some(chunk) = scan.next_chunk().await? {
            row_count += chunk.rows.iter().count();
        }
        assert_eq!(row_count, LARGE_ROW_COUNT as usize);
        Ok(())
    })
    .await
}

async fn measure_commands(cluster: &TestCluster, tables: &[Collection]) -> Result<()> {
    let (small, large) = (tables[3].name(), tables[4].name());
    let format_write = |table: &str, key: u32| {
        format!(r#"{{"table":"{table}","key":"{key}","value":"{}"}}"#, "x".repeat(250))
    };
    let write_file = |name: &str, lines: Vec<String>| {
        let path = cluster.directory().join(name);
        let mut file = std::fs::File::create(&path).expect("the directory is writable");
        lines
            .iter()
            .try_for_each(|writes| writeln!(file, r#"{{"writes":[{writes}]}}"#))
            .expect("the disk has space");
        path.display().to_string()
    };
    let one_line = write_file("one", vec![format_write(small, 0)]);
    let many_lines = write_file("many", (0..2000).map(|key| format_write(small, key)).collect());
    let long_line = write_file(
        "long",
        vec![
            (0..LARGE_ROW_COUNT).map(|key| format_write(large, key)).collect::<Vec<_>>().join(","),
        ],
    );
    for (name, run_count, arguments) in [
        ("jovial commit, 1 line", 20, &["commit", &one_line][..]),
        ("jovial read, 1 row", 20, &["read", small]),
        ("jovial commit, 2,000 lines", 3, &["commit", &many_lines]),
        ("jovial commit, 1 line of 262,144 rows", 1, &["commit", &long_line]),
        ("jovial read, 262,144 rows", 3, &["read", large]),
        ("jovial collection list, 15,000", 5, &["collection", "list"]),
        ("jovial status", 20, &["status"]),
        ("jovial explain", 20, &["explain", small]),
    ] {
        for (format, is_json) in [("", true), (", as a table", false)] {
            if !is_json && !matches!(arguments[0], "read" | "collection") {
                continue;
            }
            let mut command = std::process::Command::new(common::EXECUTABLE);
            command
                .args(arguments)
                .args(is_json.then_some("--json"))
                .args(["--store", &cluster.addresses()[0]])
                .stdout(Stdio::null());
            measure(&format!("{name}{format}"), run_count, async |_| {
                assert!(command.status().is_ok_and(|status| status.success()));
                Ok(())
            })
            .await?;
        }
    }
    Ok(())
}
