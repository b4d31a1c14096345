//! Turns on contended keys.

use jovial_client::{Reservation, Transaction};
use tokio::task::JoinSet;

use super::*;

const KEY: &str = "key";
/// Two without a turn, and a few turns that an older caller or a stalled machine may spoil.
const MAX_PLAN_COUNT: usize = 8;

fn build_targets(tables: &[&Collection]) -> Vec<ReadTarget> {
    tables.iter().map(|table| ReadTarget::key(table, KEY.as_bytes())).collect()
}

/// Returns how often the plan ran.
async fn count_plans(lease: &Lease, reads: &[&Collection], writes: &[&Collection]) -> usize {
    let (targets, mut plan_count) = (build_targets(reads), 0);
    let result = lease.read_then_write(&targets, |_, transaction| {
        plan_count += 1;
        writes.iter().for_each(|table| transaction.write(table, KEY.as_bytes(), b"value", 1));
        Ok(())
    });
    result.await.unwrap();
    plan_count
}

/// Returns a transaction that requires the key of `read` to be unchanged, and writes that of `written`.
async fn plan_write(lease: &Lease, read: &Collection, written: &Collection) -> Transaction {
    let targets = build_targets(&[read]);
    let snapshot = lease.client().read(&targets, ReadTime::Latest).await.unwrap();
    let mut transaction = lease.begin_transaction();
    transaction.require_unchanged(read, targets[0].range.clone(), snapshot.timestamp());
    transaction.write(written, KEY.as_bytes(), b"value", 1);
    transaction
}

async fn reserve_key(lease: &Lease, table: &Collection) -> Reservation {
    lease.reserve(&build_targets(&[table])).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keep_turn_while_guards_abort_its_commit() {
    let fixture = Fixture::start().await;
    let [hot, other] = fixture.create_separate_tables().await;
    let mut load = JoinSet::new();
    for index in 0..36 {
        let (lease, hot, other) = (fixture.lease.clone(), hot.clone(), other.clone());
        load.spawn(async move {
            loop {
                let _ = match index {
                    0..4 => commit_key(&lease, &[&hot], KEY).await,
                    _ => plan_write(&lease, &hot, &other).await.commit().await,
                };
            }
        });
    }
    let (quiet, mut plan_counts) = (fixture.create_table("second/quiet").await, Vec::new());
    if quiet.partition() == hot.partition() {
        fixture.move_collection(&quiet).await;
    }
    for _ in 0..20 {
        plan_counts.push(count_plans(&fixture.lease, &[&hot, &quiet], &[&hot, &quiet]).await);
    }
    assert!(plan_counts.iter().all(|count| *count <= MAX_PLAN_COUNT), "{plan_counts:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn serve_all_callers_that_write_what_the_others_read() {
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.create_separate_tables().await;
    let lease = &fixture.lease;
    let run_caller = |(read, written)| async move {
        let mut max_plan_count = 0;
        for _ in 0..15 {
            max_plan_count = max_plan_count.max(count_plans(lease, &[read], &[written]).await);
        }
        max_plan_count
    };
    let callers = [(first, second), (second, first)].repeat(12);
    let plan_counts = futures::future::join_all(callers.into_iter().map(run_caller)).await;
    assert!(plan_counts.iter().all(|count| *count <= MAX_PLAN_COUNT), "{plan_counts:?}");
}

#[tokio::test]
async fn reserve_on_the_new_partition_of_a_moved_table() {
    let fixture = Fixture::start().await;
    let table = &fixture.create_table("a/table").await;
    let origin = table.partition();
    fixture.move_collection(table).await;
    assert_eq!(table.partition(), origin);
    reserve_key(&fixture.lease, table).await;
    assert_ne!(
        table.partition(),
        origin,
        "the turn is on a partition that does not have the table"
    );
}

#[tokio::test]
async fn end_turn_of_dropped_reservation() {
    let fixture = Fixture::start().await;
    let table = &fixture.create_table("a/table").await;
    // Their timeouts of 250 ms add up to more than `TIMEOUT`.
    let reserve_repeatedly = async {
        for _ in 0..=TIMEOUT.as_millis() / 250 + 1 {
            drop(reserve_key(&fixture.lease, table).await);
        }
    };
    within_timeout(reserve_repeatedly).await;
}

#[tokio::test]
async fn name_the_wait_for_a_turn_in_its_timeout() {
    let fixture = Fixture::start().await;
    let table = &fixture.create_table("a/table").await;
    let stale_timestamp = commit_key(&fixture.lease, &[table], KEY).await.unwrap();
    commit_key(&fixture.lease, &[table], KEY).await.unwrap();
    // Each of these turns runs out, so together they outlast the timeout below.
    let mut owners = JoinSet::new();
    for _ in 0..60 {
        let options = LeaseOptions::new(OwnerKind::Client, "owner");
        let (lease, table) = (fixture.client.open_lease(options).await.unwrap(), table.clone());
        owners.spawn(async move { (reserve_key(&lease, &table).await, lease) });
    }
    let (lease, targets) =
        (fixture.lease.with_timeout(Duration::from_secs(4)), build_targets(&[table]));
    let result = lease.read_then_write(&targets, |_, transaction| {
        transaction.require_unchanged(table, targets[0].range.clone(), stale_timestamp);
        Ok(())
    });
    let error = result.await.unwrap_err();
    assert!(error.message.contains("waiting for a turn"), "{error}");
    assert!(!error.message.contains("no reachable leader"), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keep_turn_while_a_slow_plan_runs() {
    let fixture = Fixture::start().await;
    let (lease, table) = (&fixture.lease, &fixture.create_table("a/table").await);
    let (targets, mut plan_count) = (build_targets(&[table]), 0);
    let result = lease.read_then_write(&targets, |_, transaction| {
        plan_count += 1;
        assert!(plan_count <= MAX_PLAN_COUNT, "the slow plan lost each of its turns");
        // The plan lasts until a competing write commits, and less than the 5 s of a renewed turn.
        let write = tokio::time::timeout(Duration::from_secs(4), async {
            commit_key(lease, &[table], KEY).await.unwrap()
        });
        let _ = tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(write));
        transaction.write(table, KEY.as_bytes(), b"value", 1);
        Ok(())
    });
    result.await.unwrap();
}
