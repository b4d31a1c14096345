//! Measures the latency of 200 commits a second on three store nodes that have many collections or
//! holds, and then while each node in turn is stopped and started again:
//!
//! ```sh
//! cargo bench -p jovial --bench large_state -- --collections 1500000
//! cargo bench -p jovial --bench large_state -- --collections 150000 --owners 2000
//! ```

#[path = "../tests/common/mod.rs"]
mod common;

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use clap::Parser;
use futures::{StreamExt, TryStreamExt};
use jovial_client::{
    Client, ClientConfig, Collection, CollectionSpec, HoldMode, Lease, LeaseOptions, OwnerKind,
    ReadHold, Result, Timestamp,
};
use jovial_cluster::{Signal, read_memory_field};
use rand::prelude::*;

use crate::common::{TIMEOUT, TestCluster};

const TENANT_SIZE: usize = 25;
const HOLDS_PER_OWNER: usize = 15_000;
const OWNERS_PER_CLIENT: usize = 50;
const COMMIT_INTERVAL: Duration = Duration::from_millis(5);
const DOWNGRADE_INTERVAL: Duration = Duration::from_secs(1);
const SETTLING_TIME: Duration = Duration::from_secs(8);

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 150_000)]
    collections: usize,
    /// Each holds 15,000 collections, and raises all its holds once a second.
    #[arg(long, default_value_t = 0)]
    owners: usize,
    /// The share of the owners that downgrade explicitly. The others' holds trail.
    #[arg(long, default_value_t = 0.1)]
    explicit_fraction: f64,
    #[arg(long, default_value_t = 20)]
    duration_secs: u64,
    #[arg(long, default_value_t = 3)]
    restarts: usize,
    /// Stop the nodes with SIGKILL instead of SIGTERM.
    #[arg(long)]
    kill: bool,
    /// Another build for the nodes.
    #[arg(long)]
    executable: Option<PathBuf>,
    /// Cargo passes it.
    #[arg(long, hide = true)]
    bench: bool,
}

/// The latencies since the previous report, and the calls that failed.
#[derive(Default)]
struct Samples {
    commits: Vec<Duration>,
    failed_commit_count: usize,
    downgrade_count: usize,
    failed_downgrade_count: usize,
}

type SharedSamples = Arc<Mutex<Samples>>;

#[tokio::main(flavor = "multi_thread")]
async fn main() -> Result<()> {
    let options = Options::parse();
    let mut cluster = TestCluster::start_with(3, |cluster| {
        cluster.executable = options.executable.clone().unwrap_or(cluster.executable.clone())
    });
    let mut config = ClientConfig::new(cluster.addresses());
    config.timeout = TIMEOUT;
    let (client, started_at) = (Client::connect(config.clone()).await?, Instant::now());
    let build_spec = |index| CollectionSpec::table(format!("t{}/c{index}", index / TENANT_SIZE));
    let specs = Vec::from_iter((0..options.collections).map(build_spec));
    let tables: Arc<[Collection]> = client.create_collections(&specs).await?.into();
    println!("created the collections in {:.1?}", started_at.elapsed());

    let samples = SharedSamples::default();
    start_owners(&options, &config, &tables, &samples).await?;
    let (commit_config, commit_samples) = (config.clone(), samples.clone());
    // The owners' passes over their holds must not count as latency of the store.
    std::thread::spawn(move || commit_forever(commit_config, &tables, &commit_samples));
    tokio::time::sleep(SETTLING_TIME).await;
    let pids = Vec::from_iter(cluster.nodes.iter().map(|node| node.pid()));
    println!("set up in {:.1?}: pids={pids:?}", started_at.elapsed());

    let cpu_time = measure_cpu_time(&pids);
    *samples.lock().unwrap() = Samples::default();
    tokio::time::sleep(Duration::from_secs(options.duration_secs)).await;
    report_samples("steady", &samples);
    let cores = (measure_cpu_time(&pids) - cpu_time).as_secs_f64() / options.duration_secs as f64;
    let memory_bytes = pids.iter().filter_map(|pid| read_memory_field(*pid, "VmHWM:")).max();
    println!("store_cores={cores:.2} largest_node_mib={}", memory_bytes.unwrap_or(0) >> 20);

    for index in (0..cluster.nodes.len()).cycle().take(options.restarts) {
        let restarted_at = Instant::now();
        tokio::task::block_in_place(|| {
            let node = &mut cluster.nodes[index];
            node.send_signal(if options.kill { Signal::SIGKILL } else { Signal::SIGTERM });
            node.wait_for_exit(restarted_at + TIMEOUT);
            node.restart().unwrap();
            cluster.wait_until_ready().unwrap();
        });
        let name = format!("restart of node {} in {:.1?}", index + 1, restarted_at.elapsed());
        // The node takes its leaderships back meanwhile.
        tokio::time::sleep(SETTLING_TIME).await;
        report_samples(&name, &samples);
    }
    drop(cluster);
    // Releasing every hold on a stopped cluster would only delay the exit.
    std::process::exit(0)
}

fn measure_cpu_time(pids: &[u32]) -> Duration {
    let read_ticks = |pid: &u32| {
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
        let fields = stat.rsplit_once(')').unwrap().1.split_whitespace();
        fields.skip(11).take(2).map(|ticks| ticks.parse::<u64>().unwrap()).sum::<u64>()
    };
    Duration::from_millis(10 * pids.iter().map(read_ticks).sum::<u64>())
}

fn report_samples(name: &str, samples: &SharedSamples) {
    let Samples { mut commits, failed_commit_count, downgrade_count, failed_downgrade_count } =
        std::mem::take(&mut *samples.lock().unwrap());
    commits.sort();
    let [p50, p99, max] = [50, 99, 100].map(|percent| {
        commits.get(commits.len().saturating_sub(1) * percent / 100).copied().unwrap_or_default()
    });
    println!(
        "{name}: commit_p50={p50:.1?} p99={p99:.1?} max={max:.1?} commits={} failed={failed_commit_count} downgrades={downgrade_count} failed={failed_downgrade_count}",
        commits.len()
    );
}

async fn open_lease(client: &Client) -> Result<Lease> {
    client.open_lease(LeaseOptions::new(OwnerKind::Client, "bench")).await
}

/// Commits to random tables, at times that do not depend on the latency.
#[tokio::main(flavor = "current_thread")]
async fn commit_forever(config: ClientConfig, tables: &[Collection], samples: &SharedSamples) {
    let lease = open_lease(&Client::connect(config).await.unwrap()).await.unwrap();
    let (mut rng, mut ticks) = (StdRng::seed_from_u64(1), tokio::time::interval(COMMIT_INTERVAL));
    loop {
        let scheduled_at = ticks.tick().await;
        let (mut transaction, samples) = (lease.begin_transaction(), samples.clone());
        transaction.write(tables.choose(&mut rng).unwrap(), &rng.random::<[u8; 8]>(), &[7; 100], 1);
        tokio::spawn(async move {
            let result = transaction.commit().await;
            let mut samples = samples.lock().unwrap();
            samples.commits.push(scheduled_at.elapsed());
            samples.failed_commit_count += usize::from(result.is_err());
        });
    }
}

fn get_lag(collection: &Collection, owner_index: usize) -> Duration {
    Duration::from_millis(1000 + (u64::from(collection.id().0) + owner_index as u64) * 7919 % 4001)
}

async fn start_owners(
    options: &Options,
    config: &ClientConfig,
    tables: &[Collection],
    samples: &SharedSamples,
) -> Result<()> {
    let connect = |_| Client::connect(config.clone());
    let clients = (0..options.owners.div_ceil(OWNERS_PER_CLIENT)).map(connect);
    let clients = futures::future::try_join_all(clients).await?;
    let start_owner = async |index: usize| {
        let lease = open_lease(&clients[index / OWNERS_PER_CLIENT]).await?;
        let tenants = Vec::from_iter(tables.chunks(TENANT_SIZE));
        let rng = &mut StdRng::seed_from_u64(index as u64);
        let held = tenants.choose_multiple(rng, HOLDS_PER_OWNER / TENANT_SIZE).copied().flatten();
        let sinces = Vec::from_iter(held.map(|table| (table.clone(), Timestamp::MIN)));
        let hold = lease.acquire_holds(&sinces, HoldMode::AtLeast).await?;
        let lags = sinces.into_iter().map(|(table, _)| (get_lag(&table, index), table));
        let count_explicit = |count: usize| (count as f64 * options.explicit_fraction).ceil();
        let is_explicit = count_explicit(index + 1) > count_explicit(index);
        if !is_explicit {
            hold.set_lags(&Vec::from_iter(lags.map(|(lag, table)| (table, lag))))?;
        }
        tokio::spawn(raise_holds_forever(lease, hold, index, is_explicit, samples.clone()));
        Ok(())
    };
    let owners = futures::stream::iter(0..options.owners).map(start_owner);
    owners.buffer_unordered(4).try_collect().await
}

async fn raise_holds_forever(
    lease: Lease,
    hold: ReadHold,
    index: usize,
    is_explicit: bool,
    samples: SharedSamples,
) {
    let watch = lease.client().watch_frontiers(&[], Default::default());
    let mut ticks = tokio::time::interval(DOWNGRADE_INTERVAL);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
    loop {
        ticks.tick().await;
        let frontier = lease.client().estimate_timestamp();
        if is_explicit {
            hold.downgrade_each(|table| frontier - get_lag(table, index));
        } else {
            hold.advance(frontier, &watch, &[]);
        }
        let result = hold.flush().await;
        let mut samples = samples.lock().unwrap();
        samples.downgrade_count += 1;
        samples.failed_downgrade_count += usize::from(result.is_err());
    }
}
