//! Callers that increment hot counters under locks, beside blind writes to the same keys. Each
//! committed plan's snapshot is compared with a read, since a lock's grant may have supplied it.

use futures::future::join_all;
use jovial_client::{
    Collection, CollectionSpec, ErrorKind, Lease, ReadTarget, ReadTime, Result, Snapshot,
    Transaction,
};
use jovial_proto::control::DEFAULT_LEASE_DURATION;

use crate::workload::RETRY_INTERVAL;
use crate::workload::process::Process;
use crate::workload::reads::Contents;

pub const TABLES: [&str; 2] = ["t1/counter", "t2/counter"];
const CALLER_COUNT: usize = 4;
const KEY: [u8; 8] = [0; 8];
/// The value of blind writes. A counter starts at 1.
const BLIND_VALUE: u64 = 0;

fn list_contents(snapshot: &Snapshot, target_count: usize) -> Vec<Contents> {
    (0..target_count).map(|index| Contents::from_rows(snapshot.rows(index))).collect()
}

fn write_increment(transaction: &mut Transaction, table: &Collection, contents: &Contents) {
    let counters = contents.iter_updates().filter(|it| it.value != BLIND_VALUE);
    let counter = match Vec::from_iter(counters.map(|it| (it.value, it.diff)))[..] {
        [] => 0,
        [(counter, 1)] => counter,
        ref rows => panic!("an increment was lost or repeated: table={table}, rows={rows:?}"),
    };
    if counter > 0 {
        transaction.write(table, &KEY, &counter.to_be_bytes(), -1);
    }
    transaction.write(table, &KEY, &(counter + 1).to_be_bytes(), 1);
}

async fn increment_counters(process: &Process, lease: &Lease, tables: &[Collection]) -> Result<()> {
    let targets = Vec::from_iter(tables.iter().map(|table| ReadTarget::key(table, &KEY)));
    let mut plan_count = 0;
    let increment = lease.read_then_write(&targets, |snapshot, transaction| {
        plan_count += 1;
        let contents = list_contents(snapshot, tables.len());
        tables
            .iter()
            .zip(&contents)
            .for_each(|(table, it)| write_increment(transaction, table, it));
        Ok((snapshot.timestamp(), contents))
    });
    let (commit_timestamp, (read_timestamp, planned)) = increment.await?;
    for timestamp in [read_timestamp, commit_timestamp.previous()] {
        let snapshot = process.client.read(&targets, ReadTime::At(timestamp)).await?;
        let actual = list_contents(&snapshot, tables.len());
        assert!(
            planned == actual,
            "a plan had other rows than its tables: timestamp={timestamp}, planned={planned:?}, actual={actual:?}"
        );
    }
    if plan_count > 1 {
        process.simulation.record_coverage("increments under a lock");
    }
    Ok(())
}

async fn run_transaction(process: &Process, lease: &Lease) -> Result<()> {
    let tables = process.client.ensure_collections(&TABLES.map(CollectionSpec::table)).await?;
    let tables = &tables[..if process.simulation.draw_bool(0.3) { 2 } else { 1 }];
    if process.simulation.draw_bool(0.75) {
        return increment_counters(process, lease, tables).await;
    }
    let mut transaction = lease.begin_transaction();
    tables.iter().for_each(|table| transaction.write(table, &KEY, &BLIND_VALUE.to_be_bytes(), 1));
    transaction.commit().await.map(drop)
}

pub async fn run_hot_counters(process: &Process) {
    let lease = process.open_lease(DEFAULT_LEASE_DURATION).await;
    let run_caller = async |_| loop {
        if let Err(error) = Box::pin(run_transaction(process, &lease)).await {
            assert!(error.kind != ErrorKind::Invalid, "an increment failed: {error}");
        }
        process.simulation.sleep_about(RETRY_INTERVAL).await;
    };
    join_all((0..CALLER_COUNT).map(run_caller)).await;
}
