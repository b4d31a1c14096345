use jovial_client::KeyRange;
use jovial_client::limits::{MAX_KEY_BYTES, MAX_REQUEST_ROW_BYTES, MAX_ROW_BYTES};

use super::*;

#[tokio::test]
async fn commit_across_partitions_at_one_timestamp() {
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.create_separate_tables().await;
    let timestamp = commit_key(&fixture.lease, &[first, second], "key").await.unwrap();
    let targets = [ReadTarget::all(second), ReadTarget::all(first)];
    for (time, expected_count) in [
        (ReadTime::At(timestamp.previous()), 0),
        (ReadTime::At(timestamp), 1),
        (ReadTime::Latest, 1),
    ] {
        let snapshot = fixture.client.read(&targets, time).await.unwrap();
        assert_eq!(
            [0, 1].map(|index| snapshot.rows(index).count()),
            [expected_count; 2],
            "{time:?}"
        );
    }
    assert!(fixture.client.get_timestamp().await.unwrap() >= timestamp);
}

#[tokio::test]
async fn refuse_bad_transaction_whole() {
    let fixture = Fixture::start().await;
    let table = &fixture.create_table("a/table").await;
    let source = &fixture.create(CollectionSpec::source("a/source")).await;
    assert_error_kind(fixture.lease.begin_transaction().commit().await, ErrorKind::Invalid);
    for (collection, key_bytes, value_bytes) in [
        (source, 1, 1),
        (table, MAX_KEY_BYTES + 1, 1),
        (table, 1, MAX_ROW_BYTES),
        (table, 1, 20 * MAX_ROW_BYTES),
    ] {
        let mut transaction = fixture.lease.begin_transaction();
        transaction.write(table, b"valid", b"", 1);
        transaction.write(collection, &vec![0; key_bytes], &vec![0; value_bytes], 1);
        assert_error_kind(transaction.commit().await, ErrorKind::Invalid);
    }
    let mut transaction = fixture.lease.begin_transaction();
    for _ in 0..1000 {
        transaction.require_unchanged(
            table,
            KeyRange::single(vec![0; MAX_KEY_BYTES]),
            Timestamp::MIN,
        );
    }
    assert_error_kind(transaction.commit().await, ErrorKind::Invalid);
    assert!(fixture.read_keys(table, ReadTime::Latest).await.unwrap().is_empty());
}

#[tokio::test]
async fn conflict_only_on_changed_range() {
    let fixture = Fixture::start().await;
    let [guarded, written] = &fixture.create_separate_tables().await;
    let read_timestamp = commit_key(&fixture.lease, &[guarded], "a").await.unwrap();
    commit_key(&fixture.lease, &[guarded], "m").await.unwrap();
    let commit_unless_changed = async |range| {
        let mut transaction = fixture.lease.begin_transaction();
        transaction.write(written, b"key", b"", 1);
        transaction.require_unchanged(guarded, range, read_timestamp);
        transaction.commit().await
    };
    // A move leaves the recent writes behind, so the second pass reads the stored history.
    for _ in 0..2 {
        assert_error_kind(
            commit_unless_changed(KeyRange::new("b", "n")).await,
            ErrorKind::Conflict,
        );
        commit_unless_changed(KeyRange::new("a", "m")).await.unwrap();
        fixture.move_collection(guarded).await;
    }
    let snapshot =
        fixture.client.read(&[ReadTarget::all(written)], ReadTime::Latest).await.unwrap();
    assert_eq!(snapshot.rows(0).next().unwrap().diff, 2);
}

#[tokio::test]
async fn serialize_increments_of_one_hot_key() {
    const TASK_COUNT: u64 = 16;
    const INCREMENT_COUNT: u64 = 10;
    let fixture = Fixture::start().await;
    let table = &fixture.create_table("a/counter").await;
    let targets = [ReadTarget::key(table, b"counter")];
    let increment = || {
        fixture.lease.read_then_write(&targets, |snapshot, transaction| {
            let row = snapshot.rows(0).next();
            let count = row.map_or(0, |row| u64::from_be_bytes(row.value.try_into().unwrap())) + 1;
            row.inspect(|row| transaction.write(table, row.key, row.value, -1));
            transaction.write(table, b"counter", &count.to_be_bytes(), 1);
            Ok(count)
        })
    };
    let run_task = |_| async {
        let mut results = Vec::new();
        for _ in 0..INCREMENT_COUNT {
            results.push(increment().await.unwrap());
        }
        results
    };
    let mut results = futures::future::join_all((0..TASK_COUNT).map(run_task)).await.concat();
    results.sort();
    assert!(results.iter().map(|(_, count)| *count).eq(1..=TASK_COUNT * INCREMENT_COUNT));
}

/// A plan that writes nothing or fails sends no precondition, so it must end on a latest read.
#[tokio::test]
async fn end_plan_without_writes_on_latest_snapshot() {
    let fixture = Fixture::start().await;
    let table = &fixture.create_table("a/table").await;
    let targets = [ReadTarget::all(table)];
    for (row_count, must_fail) in [(1, false), (2, true)] {
        let mut is_first_call = true;
        let result = fixture.lease.read_then_write(&targets, |snapshot, _| {
            // The row arrives after the first snapshot, as if that snapshot had been stale.
            if std::mem::take(&mut is_first_call) {
                fixture.cluster.commit_row("a/table", &row_count.to_string(), "");
            }
            let count = snapshot.rows(0).count();
            if must_fail {
                Err(jovial_client::Error::invalid(count.to_string()))
            } else {
                Ok(count.to_string())
            }
        });
        let count = result.await.map_or_else(|error| error.message, |(_, count)| count);
        assert_eq!(count, row_count.to_string());
    }
}

/// The key is large enough that each repeat reads only the updates.
#[tokio::test]
async fn plan_on_exact_contents_of_large_contended_key() {
    const TASK_COUNT: usize = 16;
    let fixture = Fixture::start().await;
    let table = &fixture.create_table("a/queue").await;
    let encode_value = |index: usize| index.to_be_bytes().repeat(128);
    let mut transaction = fixture.lease.begin_transaction();
    (0..400).for_each(|index| transaction.write(table, b"queue", &encode_value(index), 1));
    transaction.commit().await.unwrap();
    let targets = [ReadTarget::key(table, b"queue")];
    let rotate_queue = |_| {
        fixture.lease.read_then_write(&targets, |snapshot, transaction| {
            let values: Vec<_> =
                snapshot.rows(0).map(|row| (row.value.to_vec(), row.diff)).collect();
            let first = usize::from_be_bytes(*values[0].0.first_chunk().unwrap());
            assert!(
                values.into_iter().eq((first..first + 400).map(|index| (encode_value(index), 1)))
            );
            transaction.write(table, b"queue", &encode_value(first), -1);
            transaction.write(table, b"queue", &encode_value(first + 400), 1);
            Ok(first)
        })
    };
    let mut results =
        futures::future::try_join_all((0..TASK_COUNT).map(rotate_queue)).await.unwrap();
    results.sort();
    assert!(results.iter().map(|(_, first)| *first).eq(0..TASK_COUNT));
}

#[tokio::test]
async fn commit_staged_rows_atomically() {
    const VALUE_BYTES: usize = 10_000;
    const ROW_COUNT: usize = 2 * MAX_REQUEST_ROW_BYTES / VALUE_BYTES;
    let fixture = Fixture::start().await;
    let tables = fixture.create_separate_tables().await;
    let stage_rows = async || {
        let mut transaction = fixture.lease.begin_transaction();
        for index in 0..ROW_COUNT {
            tables.iter().for_each(|table| {
                transaction.write(table, &index.to_be_bytes(), &[7; VALUE_BYTES], 1)
            });
            transaction.stage().await.unwrap();
        }
        transaction
    };
    drop(stage_rows().await);
    let transaction = stage_rows().await;
    assert!(fixture.read_keys(&tables[0], ReadTime::Latest).await.unwrap().is_empty());
    let timestamp = transaction.commit().await.unwrap();

    let targets = tables.each_ref().map(ReadTarget::all);
    let snapshot = fixture.client.read(&targets, ReadTime::At(timestamp)).await.unwrap();
    for target_index in 0..2 {
        let rows = snapshot.rows(target_index).map(|row| (row.key.to_vec(), row.diff));
        assert!(rows.eq((0..ROW_COUNT).map(|index| (index.to_be_bytes().to_vec(), 1))));
    }
    assert!(
        fixture.read_keys(&tables[1], ReadTime::At(timestamp.previous())).await.unwrap().is_empty()
    );
}

/// Runs a plan that blocks until a table with no hold has been compacted past its read, and returns
/// how often it was called.
async fn count_calls_of_slow_plan() -> usize {
    let fixture = Fixture::start().await;
    let build_spec = |name| CollectionSpec::table(name).with_retention(Duration::from_secs(3));
    let table = &fixture.create(build_spec("a/table")).await;
    fixture.create(build_spec("a/unheld")).await;
    let (lease, mut call_count) = (fixture.lease.with_timeout(Duration::from_secs(3)), 0);
    let targets = [ReadTarget::all(table)];
    let commit = lease.read_then_write(&targets, |snapshot, transaction| {
        common::wait_until("compaction", || {
            let shown = fixture.cluster.run(&["collection", "show", "a/unheld"]);
            shown[0]["since"].as_u64() > Some(snapshot.timestamp().0)
        });
        call_count += 1;
        transaction.write(table, b"key", b"", 1);
        Ok(())
    });
    commit.await.unwrap();
    assert_eq!(fixture.read_keys(table, ReadTime::Latest).await.unwrap(), ["key"]);
    call_count
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn commit_plan_that_outlasts_retention_and_timeout() {
    assert_eq!(count_calls_of_slow_plan().await, 1);
}

#[tokio::test]
async fn repeat_slow_plan_that_blocks_runtime_under_hold() {
    assert_eq!(count_calls_of_slow_plan().await, 2);
}

async fn commit_staged_rows(lease: &Lease, table: &Collection) -> Result<Timestamp> {
    let mut transaction = lease.begin_transaction();
    (0..60u8).for_each(|key| transaction.write(table, &[key], &vec![7; 100_000], 1));
    transaction.commit().await
}

#[tokio::test]
async fn stage_rows_after_unnoticed_move() {
    let fixture = Fixture::start().await;
    let table = &fixture.create_table("a/table").await;
    fixture.move_collection(table).await;
    commit_staged_rows(&fixture.lease, table).await.unwrap();
    assert_eq!(fixture.read_keys(table, ReadTime::Latest).await.unwrap().len(), 60);
}

#[tokio::test]
async fn evict_stale_name_after_staged_commit_and_change_of_kind() {
    let fixture = Fixture::start().await;
    let operator = fixture.connect().await;
    for spec in [CollectionSpec::table("a/table"), CollectionSpec::source("a/source")] {
        let old = fixture.create(spec).await;
        let sinces = [(old.clone(), Timestamp::MIN)];
        let _hold =
            fixture.lease.acquire_holds(&sinces, jovial_client::HoldMode::AtLeast).await.unwrap();
        operator.drop_collections(std::slice::from_ref(&old)).await.unwrap();
        operator.create_collections(&[CollectionSpec::table(old.name())]).await.unwrap();
        assert_error_kind(commit_staged_rows(&fixture.lease, &old).await, ErrorKind::NotFound);
        let new = fixture.client.resolve_collection(old.name()).await.unwrap();
        commit_staged_rows(&fixture.lease, &new).await.unwrap();
    }
}

#[tokio::test]
async fn check_precondition_of_plan_that_writes_nothing() {
    let fixture = Fixture::start().await;
    let [read, guarded] = fixture.create_separate_tables().await;
    let written_at = commit_key(&fixture.lease, &[&guarded], "key").await.unwrap();
    let targets = [ReadTarget::all(&read)];
    let mut read_timestamps = vec![written_at, written_at.previous(), written_at.previous()];
    let plan = fixture.lease.read_then_write(&targets, |_, transaction| {
        let read_timestamp = read_timestamps.pop().unwrap_or(written_at);
        transaction.require_unchanged(&guarded, KeyRange::all(), read_timestamp);
        Ok(read_timestamp)
    });
    assert_eq!(plan.await.unwrap().1, written_at);
}

#[tokio::test]
async fn conflict_with_rewrite_that_the_leader_has_no_record_of() {
    let fixture = Fixture::start().await;
    let table = fixture.create_table("a/table").await;
    let read_timestamp = commit_key(&fixture.lease, &[&table], "lock").await.unwrap();
    let rewrite_row = async |key: &'static str| {
        let mut transaction = fixture.lease.begin_transaction();
        [-1, 1]
            .into_iter()
            .for_each(|diff| transaction.write(&table, key.as_bytes(), b"value", diff));
        transaction.require_unchanged(&table, KeyRange::single(key), read_timestamp);
        transaction.commit().await
    };
    rewrite_row("lock").await.unwrap();
    fixture.move_collection(&table).await;
    assert_error_kind(rewrite_row("lock").await, ErrorKind::Conflict);
    rewrite_row("other").await.unwrap();
}

#[tokio::test]
async fn read_listen_and_commit_with_more_keys_than_one_request_has() {
    const KEY_COUNT: u32 = 10_000;
    let fixture = Fixture::start().await;
    let table = &fixture.create_table("a/table").await;
    let keys = Vec::from_iter((0..KEY_COUNT).rev().map(|key| format!("{key:05}")));
    let targets = Vec::from_iter(keys.iter().map(|key| ReadTarget::key(table, key.as_bytes())));
    let start = jovial_client::ListenStart::Snapshot(ReadTime::Latest);
    let mut listen = fixture.lease.listen(&targets, start).await.unwrap();

    // The first two attempts conflict, so the third has a turn.
    let mut attempt_count = 0;
    let commit = fixture.lease.read_then_write(&targets, |snapshot, transaction| {
        attempt_count += 1;
        if attempt_count <= 2 {
            fixture.cluster.commit_row("a/table", &keys[5001 * attempt_count % keys.len()], "v");
        }
        for (index, key) in keys.iter().enumerate() {
            transaction.require_metadata_version(table, 0);
            if snapshot.rows(index).next().is_none() {
                transaction.write(table, key.as_bytes(), b"v", 1);
            }
        }
        Ok(())
    });
    let (timestamp, ()) = commit.await.unwrap();
    assert!(attempt_count >= 3, "attempt_count={attempt_count}");

    let snapshot = fixture.client.read(&targets, ReadTime::Latest).await.unwrap();
    for (index, key) in keys.iter().enumerate() {
        assert!(snapshot.rows(index).map(|row| (row.key, row.diff)).eq([(key.as_bytes(), 1)]));
    }
    let (mut counts, mut upper) = (vec![0; keys.len()], Timestamp::MIN);
    while upper <= timestamp {
        let batch = within_timeout(listen.next_batch()).await.unwrap();
        for chunk in &batch.updates {
            let index = chunk.target_index as usize;
            assert!(chunk.rows.iter().all(|row| row.key == keys[index].as_bytes()));
            counts[index] += chunk.rows.iter().map(|row| row.diff).sum::<i64>();
        }
        upper = batch.upper;
    }
    assert!(counts.iter().all(|count| *count == 1));
}

#[tokio::test]
async fn read_keys_whose_size_exceeds_a_frame() {
    let fixture = Fixture::start().await;
    let table = &fixture.create_table("a/table").await;
    let keys = Vec::from_iter((0..1000).map(|index| format!("{index:8000}")));
    commit_key(&fixture.lease, &[table], &keys[1]).await.unwrap();
    let targets = Vec::from_iter(keys.iter().map(|key| ReadTarget::key(table, key.as_bytes())));
    let snapshot = fixture.client.read(&targets, ReadTime::Latest).await.unwrap();
    assert!((0..keys.len()).filter(|index| snapshot.rows(*index).count() > 0).eq([1]));
}

#[tokio::test]
async fn check_each_precondition_from_its_own_read_timestamp() {
    let fixture = Fixture::start().await;
    let table = &fixture.create_table("a/table").await;
    let mut timestamps = Vec::new();
    for key in ["a", "b", "c"] {
        timestamps.push(commit_key(&fixture.lease, &[table], key).await.unwrap());
    }
    // The partition that receives a table has no record of its recent writes.
    for (index_of_c, expected) in [(2, Ok(())), (1, Err(ErrorKind::Conflict))] {
        fixture.move_collection(table).await;
        let mut transaction = fixture.lease.begin_transaction();
        for (key, index) in [("a", 0), ("b", 1), ("c", index_of_c)] {
            transaction.require_unchanged(table, KeyRange::single(key), timestamps[index]);
        }
        assert_eq!(transaction.commit().await.map(drop).map_err(|error| error.kind), expected);
    }
}
