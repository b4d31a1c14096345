//! Locks on contended keys.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use jovial_client::{Reservation, StreamOptions, Transaction};
use tokio::task::JoinSet;

use super::*;

const KEY: &str = "key";
/// One without a lock, and a few locks that an older caller or a stalled machine may spoil.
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
        "the lock is on a partition that does not have the table"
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
    // Each of these locks times out, so together they outlast the timeout below.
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
    assert!(error.message.contains("waiting for a lock"), "{error}");
    assert!(!error.message.contains("no reachable leader"), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keep_turn_while_a_slow_plan_runs() {
    let fixture = Fixture::start().await;
    let (lease, table) = (&fixture.lease, &fixture.create_table("a/table").await);
    let (targets, mut plan_count) = (build_targets(&[table]), 0);
    let result = lease.read_then_write(&targets, |_, transaction| {
        plan_count += 1;
        assert!(plan_count <= MAX_PLAN_COUNT, "the slow plan lost each of its locks");
        // The plan lasts until a competing write commits, or for 4 s.
        let write = tokio::time::timeout(Duration::from_secs(4), async {
            commit_key(lease, &[table], KEY).await.unwrap()
        });
        let _ = tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(write));
        transaction.write(table, KEY.as_bytes(), b"value", 1);
        Ok(())
    });
    result.await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn count_every_increment_of_hot_keys() {
    const CALLER_COUNT: u64 = 24;
    const INCREMENT_COUNT: u64 = 10;
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.create_separate_tables().await;
    let increment = async |tables: &[&Collection]| {
        // The overlapping targets each get the updates that come with a lock.
        let mut targets = build_targets(tables);
        targets.push(ReadTarget::all(tables[0]));
        let result = fixture.lease.read_then_write(&targets, |snapshot, transaction| {
            assert!(snapshot.rows(0).eq(snapshot.rows(tables.len())));
            for (index, table) in tables.iter().enumerate() {
                let old = snapshot.rows(index).next().map(|row| row.value);
                old.inspect(|old| transaction.write(table, KEY.as_bytes(), old, -1));
                let counter = old.map_or(0, |old| u64::from_be_bytes(old.try_into().unwrap()));
                transaction.write(table, KEY.as_bytes(), &(counter + 1).to_be_bytes(), 1);
            }
            Ok(())
        });
        result.await.unwrap();
    };
    let run_caller = async |index: u64| {
        for _ in 0..INCREMENT_COUNT {
            increment(&[first, second][..1 + index as usize % 2]).await;
        }
    };
    futures::future::join_all((0..CALLER_COUNT).map(run_caller)).await;
    let snapshot = fixture.client.read(&build_targets(&[first, second]), ReadTime::Latest).await;
    let (snapshot, total) = (snapshot.unwrap(), CALLER_COUNT * INCREMENT_COUNT);
    for (index, expected) in [total, total / 2].into_iter().enumerate() {
        let rows = Vec::from_iter(snapshot.rows(index).map(|row| (row.value, row.diff)));
        assert_eq!(rows, [(&expected.to_be_bytes()[..], 1)]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn admit_writes_to_keys_that_are_always_locked() {
    let fixture = Fixture::start().await;
    let tables = fixture.create_separate_tables().await;
    let mut owners = JoinSet::new();
    let (sender, mut grants) = tokio::sync::mpsc::unbounded_channel();
    for table in tables.iter().cycle().take(6) {
        let (lease, table, sender) = (fixture.lease.clone(), table.clone(), sender.clone());
        owners.spawn(async move {
            loop {
                let mut reservation = reserve_key(&lease, &table).await;
                reservation.extend_turn(TIMEOUT).await;
                let _ = sender.send(table.clone());
                // Longer than a write waits at the leader.
                tokio::time::sleep(Duration::from_millis(300)).await;
            }
        });
    }
    let first_locked = grants.recv().await;
    while grants.recv().await == first_locked {}
    let mut stream = fixture.lease.open_stream(StreamOptions::default()).await.unwrap();
    for written in [&[&tables[0]][..], &[&tables[0], &tables[1]]] {
        commit_key(&fixture.lease, written, KEY).await.unwrap();
        let mut transaction = fixture.lease.begin_transaction();
        written.iter().for_each(|table| transaction.write(table, KEY.as_bytes(), b"value", 1));
        stream.submit(transaction).await.await.unwrap();
    }
}

/// An open bug: see `journal/bugs/table-lock-fails-unrelated-commits.md`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "another transaction has locked these keys")]
async fn admit_conditional_write_of_an_unchanged_key_to_a_locked_table() {
    let fixture = Fixture::start().await;
    let table = &fixture.create_table("a/table").await;
    // On a stalled machine, a lock can end before the commit arrives.
    for _ in 0..MAX_PLAN_COUNT {
        let transaction = plan_write(&fixture.lease, table, table).await;
        let mut reservation = fixture.lease.reserve(&[ReadTarget::all(table)]).await.unwrap();
        reservation.extend_turn(Duration::from_secs(2)).await;
        transaction.commit().await.unwrap();
    }
}

#[tokio::test]
async fn keep_lock_while_a_plan_blocks_its_runtime_for_longer_than_the_timeout() {
    let fixture = Fixture::start().await;
    let table = &fixture.create_table("a/table").await;
    let (config, has_committed) =
        (build_config(&fixture.cluster), Arc::new(AtomicBool::new(false)));
    let (should_stop, (sender, writes)) = (has_committed.clone(), std::sync::mpsc::channel());
    let write_repeatedly = async move {
        let client = Client::connect(config).await.unwrap();
        let lease =
            client.open_lease(LeaseOptions::new(OwnerKind::Client, "writer")).await.unwrap();
        let table = client.resolve_collection("a/table").await.unwrap();
        while !should_stop.load(Ordering::Relaxed) {
            let _ = sender.send(commit_key(&lease, &[&table], KEY).await.unwrap());
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let writer =
        std::thread::spawn(|| tokio::runtime::Runtime::new().unwrap().block_on(write_repeatedly));
    let (targets, mut is_first_plan) = (build_targets(&[table]), true);
    let result = fixture.lease.read_then_write(&targets, move |snapshot, transaction| {
        if std::mem::take(&mut is_first_plan) {
            writes.iter().find(|timestamp| *timestamp > snapshot.timestamp());
        }
        std::thread::sleep(Duration::from_millis(5500));
        transaction.write(table, KEY.as_bytes(), b"value", 1);
        Ok(())
    });
    result.await.unwrap();
    has_committed.store(true, Ordering::Relaxed);
    writer.join().unwrap();
}
