//! Runs contended read-then-write workloads against three store nodes on this machine:
//! `cargo bench -p jovial --bench hot_keys -- [WORKLOAD...]`. Each caller increments counters, and
//! their final values are checked. `JOVIAL_STORE` selects a running cluster instead.

#[path = "../tests/common/mod.rs"]
mod common;

use std::time::{Duration, Instant};

use futures::future::{BoxFuture, FutureExt, join_all};
use jovial_client::{
    Client, ClientConfig, Collection, CollectionSpec, ErrorKind, Lease, LeaseOptions, OwnerKind,
    ReadTarget, ReadTime, Result, Snapshot,
};

use crate::common::TestCluster;

const KEY: &[u8] = b"counter";
const TABLE_COUNT: usize = 6;
const CLIENT_COUNT: usize = 4;
const FAST_DURATION: Duration = Duration::from_secs(8);
const SLOW_DURATION: Duration = Duration::from_secs(30);

/// Callers that each repeat one kind of transaction on the hot keys of `tables`.
#[derive(Clone)]
struct Group {
    name: &'static str,
    caller_count: usize,
    tables: Vec<usize>,
    /// `None` for blind writes.
    plan_duration: Option<Duration>,
    interval: Duration,
}

fn build_plans(name: &'static str, caller_count: usize, tables: &[usize], plan_ms: u64) -> Group {
    let plan_duration = Some(Duration::from_millis(plan_ms));
    Group { name, caller_count, tables: tables.into(), plan_duration, interval: Duration::ZERO }
}

fn build_writes(name: &'static str, tables: &[usize], interval_ms: u64) -> Group {
    let interval = Duration::from_millis(interval_ms);
    Group { plan_duration: None, interval, ..build_plans(name, 1, tables, 0) }
}

fn list_workloads() -> Vec<(&'static str, Duration, Vec<Group>)> {
    let all = Vec::from_iter(0..TABLE_COUNT);
    let build_spanned = |caller_count, plan_ms: [u64; TABLE_COUNT]| {
        let plans = all.iter().map(|it| build_plans("plans", caller_count, &[*it], plan_ms[*it]));
        Vec::from_iter(plans.chain([build_writes("blind writes to all", &all, 100)]))
    };
    let slow_ms = [1000, 1500, 2000, 2500, 3000, 3500];
    let transfers = (0..5).map(|index| build_plans("transfers", 6, &[index, (index + 1) % 5], 0));
    let bystander = || build_writes("another tenant", &[TABLE_COUNT], 5);
    vec![
        ("one-commit", FAST_DURATION, vec![build_writes("blind writes", &[0], 0)]),
        ("one-caller", FAST_DURATION, vec![build_plans("plans", 1, &[0], 0)]),
        ("one-key", FAST_DURATION, vec![build_plans("plans", 64, &[0], 0)]),
        ("bystander", FAST_DURATION, vec![build_plans("plans", 64, &[0], 0), bystander()]),
        (
            "mixed",
            FAST_DURATION,
            vec![build_plans("plans", 16, &[0], 0), build_writes("blind writes", &[0], 1)],
        ),
        ("transfers", FAST_DURATION, transfers.collect()),
        ("spanned-20ms", FAST_DURATION, build_spanned(6, [20; TABLE_COUNT])),
        ("spanned-slow", SLOW_DURATION, build_spanned(1, slow_ms)),
        ("spanned-queues", SLOW_DURATION, build_spanned(3, slow_ms)),
        (
            "two-partitions",
            SLOW_DURATION,
            vec![
                build_plans("plans on both", 1, &[0, 1], 3000),
                build_plans("plans on the second", 1, &[1], 3000),
                build_writes("blind writes to the first", &[0], 50),
            ],
        ),
        (
            "long-plan",
            SLOW_DURATION,
            vec![build_plans("plans", 1, &[0], 6000), build_writes("blind writes", &[0], 50)],
        ),
    ]
}

fn parse_counter(snapshot: &Snapshot, index: usize) -> Option<u64> {
    snapshot.rows(index).find_map(|row| Some(u64::from_be_bytes(row.value.try_into().ok()?)))
}

async fn run_transaction(lease: &Lease, group: &Group, tables: &[Collection]) -> Result<()> {
    let tables = Vec::from_iter(group.tables.iter().map(|index| &tables[*index]));
    let Some(plan_duration) = group.plan_duration else {
        let mut transaction = lease.begin_transaction();
        tables.iter().for_each(|table| transaction.write(table, KEY, b"blind", 1));
        return transaction.commit().await.map(drop);
    };
    let targets = Vec::from_iter(tables.iter().map(|table| ReadTarget::key(table, KEY)));
    let increment = lease.read_then_write(&targets, |snapshot, transaction| {
        if !plan_duration.is_zero() {
            tokio::task::block_in_place(|| std::thread::sleep(plan_duration));
        }
        for (index, table) in tables.iter().enumerate() {
            let counter = parse_counter(snapshot, index);
            counter.inspect(|old| transaction.write(table, KEY, &old.to_be_bytes(), -1));
            transaction.write(table, KEY, &(counter.unwrap_or(0) + 1).to_be_bytes(), 1);
        }
        Ok(())
    });
    increment.await.map(drop)
}

/// The latency and the kind of error of each call.
type Calls = Vec<(Duration, Option<ErrorKind>)>;

async fn run_caller(lease: Lease, group: Group, tables: Vec<Collection>, end: Instant) -> Calls {
    let mut calls = Calls::new();
    while let started_at = Instant::now()
        && started_at < end
    {
        let result = run_transaction(&lease, &group, &tables).await;
        calls.push((started_at.elapsed(), result.err().map(|error| error.kind)));
        if !group.interval.is_zero() {
            tokio::time::sleep(group.interval).await;
        }
    }
    calls
}

/// Returns tables on different partitions, and then one of another tenant beside the first.
async fn create_tables(client: &Client, workload: &str) -> Result<Vec<Collection>> {
    let prefix = format!("{workload}-{}", client.get_timestamp().await?.0);
    let specs = (0..200).map(|index| CollectionSpec::table(format!("{prefix}-{index}/hot")));
    let mut tables = client.create_collections(&Vec::from_iter(specs)).await?;
    tables.sort_by_key(Collection::partition);
    let neighbour = tables[1].clone();
    tables.dedup_by_key(|table| table.partition());
    tables.truncate(TABLE_COUNT);
    assert_eq!(tables.len(), TABLE_COUNT, "the cluster has too few partitions");
    assert_eq!(tables[0].partition(), neighbour.partition());
    tables.push(neighbour);
    client.describe_collections(&tables).await?;
    Ok(tables)
}

async fn check_counters(client: &Client, tables: &[Collection], results: &[(&Group, Calls)]) {
    for (index, table) in tables.iter().enumerate() {
        let plans = results.iter().filter(|(group, _)| group.plan_duration.is_some());
        let plans = plans.filter(|(group, _)| group.tables.contains(&index));
        let calls = plans.flat_map(|(_, calls)| calls);
        let count_calls = |kind| calls.clone().filter(|call| call.1 == kind).count() as u64;
        let minimum = count_calls(None);
        let expected = minimum..=minimum + count_calls(Some(ErrorKind::Indeterminate));
        let snapshot = client.read(&[ReadTarget::key(table, KEY)], ReadTime::Latest).await;
        let counter = parse_counter(&snapshot.expect("the store is idle"), 0).unwrap_or(0);
        assert!(expected.contains(&counter), "counter={counter}, expected={expected:?}");
    }
}

fn print_group(workload: &str, name: &str, mut calls: Calls, elapsed: Duration) {
    calls.sort_by_key(|(latency, _)| *latency);
    let (count, failed_count) = (calls.len(), calls.iter().filter(|it| it.1.is_some()).count());
    let rate = (count - failed_count) as f64 / elapsed.as_secs_f64();
    let [p50, p99, max] =
        [count / 2, count * 99 / 100, count - 1].map(|index| calls[index].0.as_secs_f64() * 1e3);
    println!(
        "{workload:<16}{name:<27}{count:>7}{failed_count:>7}{rate:>10.1}{p50:>9.1}{p99:>9.1}{max:>9.1}"
    );
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let store = std::env::var("JOVIAL_STORE").ok();
    let cluster = store.is_none().then(|| TestCluster::start(3));
    let addresses = cluster.as_ref().map_or(Vec::from_iter(store), |it| it.addresses().to_vec());
    let mut leases = Vec::new();
    for _ in 0..=CLIENT_COUNT {
        let client = Client::connect(ClientConfig::new(&addresses)).await?;
        leases.push(client.open_lease(LeaseOptions::new(OwnerKind::Client, "bench")).await?);
    }
    let writer_lease = leases.pop().expect("there is a lease for blind writes");
    let (client, mut leases) = (writer_lease.client(), leases.iter().cycle());
    let selected = Vec::from_iter(std::env::args().skip(1).filter(|it| !it.starts_with('-')));
    println!(
        "{:<16}{:<27}  CALLS FAILED COMMITS/S   P50 MS   P99 MS   MAX MS",
        "WORKLOAD", "CALLERS"
    );
    for (workload, duration, groups) in list_workloads() {
        if !selected.is_empty() && !selected.iter().any(|name| name == workload) {
            continue;
        }
        let (tables, started_at) = (create_tables(client, workload).await?, Instant::now());
        let callers = groups.iter().flat_map(|it| std::iter::repeat_n(it, it.caller_count));
        let tasks = callers.map(|group| -> BoxFuture<'_, _> {
            let lease = group.plan_duration.and_then(|_| leases.next()).unwrap_or(&writer_lease);
            let task =
                run_caller(lease.clone(), group.clone(), tables.clone(), started_at + duration);
            tokio::spawn(task).map(move |calls| (group, calls.expect("no caller panics"))).boxed()
        });
        let results = join_all(Vec::from_iter(tasks)).await;
        let elapsed = started_at.elapsed();
        check_counters(client, &tables, &results).await;
        for callers in results.chunk_by(|left, right| left.0.name == right.0.name) {
            let calls = callers.iter().flat_map(|(_, calls)| calls).copied().collect();
            print_group(workload, callers[0].0.name, calls, elapsed);
        }
    }
    Ok(())
}
