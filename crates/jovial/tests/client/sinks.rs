//! Runs sinks on SQLite, with faults between the library and the database.

mod random;
#[allow(dead_code, reason = "its `main` is not called")]
#[path = "../../examples/sqlite_sink.rs"]
mod sqlite_sink;

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use clap::Parser;
use jovial_client::{Error, ResumePoint, Sink, SinkBatch, SinkOptions};
use tokio::task::JoinHandle;

use self::sqlite_sink::{Arguments, SqliteSink};
use super::*;

const TABLE: &str = "shop/orders";

fn build_arguments(database: &Path, collection: &str) -> Arguments {
    Arguments::parse_from(["sqlite_sink", "--database", database.to_str().unwrap(), collection])
}

/// Returns the stored fencing token and upper, and each key with its count.
fn load_database(path: &Path) -> (u64, Timestamp, Vec<(String, i64)>) {
    let mut connection = rusqlite::Connection::open(path).unwrap();
    let database = connection.transaction().unwrap();
    let select = "SELECT fencing_token, upper FROM sink_state";
    let (fencing_token, upper): (u64, i64) =
        database.query_row(select, [], |row| row.try_into()).unwrap();
    let mut select =
        database.prepare("SELECT CAST(key AS TEXT), count FROM rows ORDER BY key").unwrap();
    let rows = select.query_map([], |row| row.try_into()).unwrap();
    (fencing_token, Timestamp(upper.cast_unsigned()), rows.map(Result::unwrap).collect())
}

/// Waits until the database is complete through `timestamp`, and checks that it has each of `keys` once.
async fn assert_database(path: &Path, timestamp: Timestamp, keys: &[impl AsRef<str>]) {
    wait_until("the sink", async || load_database(path).1 > timestamp).await;
    let expected = Vec::from_iter(keys.iter().map(|key| (key.as_ref().to_owned(), 1)));
    assert!(load_database(path).2 == expected, "the database differs at {timestamp}");
}

#[derive(Default)]
struct Faults {
    /// The next batch with updates waits until this is cleared.
    is_paused: AtomicBool,
    /// The next batch with updates commits, and is reported as indeterminate.
    loses_reply: AtomicBool,
    snapshot_count: AtomicUsize,
    fenced_count: AtomicUsize,
    load_count: AtomicUsize,
    epoch_count: AtomicUsize,
}

struct FaultySink(SqliteSink, Arc<Faults>);

impl Sink for FaultySink {
    async fn load_resume_point(&mut self) -> Result<ResumePoint> {
        self.1.load_count.fetch_add(1, Ordering::SeqCst);
        self.0.load_resume_point().await
    }

    async fn begin_epoch(&mut self, fencing_token: u64) -> Result<ResumePoint> {
        self.1.epoch_count.fetch_add(1, Ordering::SeqCst);
        self.0.begin_epoch(fencing_token).await
    }

    async fn apply_batch(&mut self, batch: SinkBatch) -> Result<()> {
        let (faults, has_updates) = (&self.1, !batch.updates.is_empty());
        while has_updates && faults.is_paused.load(Ordering::SeqCst) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        faults.snapshot_count.fetch_add(batch.replaces_contents.into(), Ordering::SeqCst);
        self.0.apply_batch(batch).await.inspect_err(|error| {
            faults
                .fenced_count
                .fetch_add((error.kind == ErrorKind::Fenced).into(), Ordering::SeqCst);
        })?;
        match has_updates && faults.loses_reply.swap(false, Ordering::SeqCst) {
            true => Err(Error::new(ErrorKind::Indeterminate, "the reply was lost")),
            false => Ok(()),
        }
    }
}

async fn start_sink(
    fixture: &Fixture,
    table: &Collection,
    database: &Path,
) -> (Arc<Faults>, JoinHandle<Result<Infallible>>) {
    let (client, faults) = (fixture.connect().await, Arc::new(Faults::default()));
    let sink = SqliteSink::open(&build_arguments(database, TABLE)).unwrap();
    let mut sink = FaultySink(sink, faults.clone());
    let mut options = SinkOptions::new("sink/sqlite", vec![ReadTarget::all(table)]);
    (options.lease.duration, options.lease.watchdog) =
        (Duration::from_secs(3), Some(Duration::from_secs(2)));
    (faults, tokio::spawn(async move { client.run_sink(&options, &mut sink).await }))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn fence_paused_sink_and_resume_on_standby_without_snapshot() {
    let (fixture, directory) = (Fixture::start().await, tempfile::tempdir().unwrap());
    let database = &directory.path().join("sink.db");
    let table = &fixture.create(CollectionSpec::table(TABLE).with_retention(Duration::ZERO)).await;
    let timestamp = commit_key(&fixture.lease, &[table], "a").await.unwrap();
    let (first, _first_task) = start_sink(&fixture, table, database).await;
    assert_database(database, timestamp, &["a"]).await;

    // The standby waits for longer than its watchdog and its lease together.
    let (second, _second_task) = start_sink(&fixture, table, database).await;
    wait_until("the standby", async || second.load_count.load(Ordering::SeqCst) > 1).await;
    let list_holders = async || {
        let holds = fixture.client.list_holds(&[]).await.unwrap();
        std::collections::BTreeSet::from_iter(holds.iter().map(|hold| hold.lease))
    };
    // Each process has a hold, and so does the leader's listen.
    let holders = list_holders().await;
    wait_until("the standby", async || second.load_count.load(Ordering::SeqCst) > 8).await;
    assert_eq!((holders.len(), &list_holders().await), (3, &holders));

    first.loses_reply.store(true, Ordering::SeqCst);
    let timestamp = commit_key(&fixture.lease, &[table], "b").await.unwrap();
    assert_database(database, timestamp, &["a", "b"]).await;
    let first_token = load_database(database).0;

    first.is_paused.store(true, Ordering::SeqCst);
    let timestamp = commit_key(&fixture.lease, &[table], "c").await.unwrap();
    assert_database(database, timestamp, &["a", "b", "c"]).await;
    assert!(load_database(database).0 > first_token);
    first.is_paused.store(false, Ordering::SeqCst);
    wait_until("the fence", async || first.fenced_count.load(Ordering::SeqCst) == 1).await;

    let mut transaction = fixture.lease.begin_transaction();
    transaction.write(table, b"a", b"value", -1);
    assert_database(database, transaction.commit().await.unwrap(), &["b", "c"]).await;
    assert_eq!([first, second].map(|it| it.snapshot_count.load(Ordering::SeqCst)), [1, 0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn replace_database_after_table_is_created_again() {
    let (fixture, directory) = (Fixture::start().await, tempfile::tempdir().unwrap());
    let database = &directory.path().join("sink.db");
    let run_example = |collection| {
        let mut arguments = vec!["sqlite_sink", "--lease-duration", "3s", collection];
        arguments.extend(["--database", database.to_str().unwrap()]);
        let arguments = Arguments::parse_from(arguments);
        tokio::spawn(sqlite_sink::run_example(build_config(&fixture.cluster), arguments))
    };
    let table = fixture.create_table(TABLE).await;
    let timestamp = commit_key(&fixture.lease, &[&table], "old").await.unwrap();
    drop(SqliteSink::open(&build_arguments(database, TABLE)).unwrap());
    let task = run_example(TABLE);
    assert_database(database, timestamp, &["old"]).await;
    fixture.client.drop_collections(&[table]).await.unwrap();
    assert_error_kind(within_timeout(task).await.unwrap(), ErrorKind::NotFound);
    assert_error_kind(within_timeout(run_example("shop/other")).await.unwrap(), ErrorKind::Invalid);

    // The new snapshot has several pages.
    let table = fixture.create_table(TABLE).await;
    let keys = Vec::from_iter((0..3000).map(|index| format!("{index:04}")));
    let mut transaction = fixture.lease.begin_transaction();
    keys.iter().for_each(|key| transaction.write(&table, key.as_bytes(), &[7; 300], 1));
    let timestamp = transaction.commit().await.unwrap();
    let _task = run_example(TABLE);
    assert_database(database, timestamp, &keys).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn replace_database_when_another_cluster_has_the_offsets_of_its_source() {
    let directory = tempfile::tempdir().unwrap();
    let database = &directory.path().join("sink.db");
    // The second cluster's upper is above the stored one, so only the history version differs.
    for (key, upper) in [("old", Timestamp(5)), ("new", Timestamp(9))] {
        let fixture = Fixture::start().await;
        let source = fixture.create(CollectionSpec::source(TABLE).with_retention(TIMEOUT)).await;
        let writer = fixture.lease.open_writer(&source).await.unwrap();
        let mut batch = writer.begin_append();
        batch.write(Timestamp(1), key.as_bytes(), b"", 1);
        batch.compare_and_append(Timestamp::MIN, upper).await.unwrap();
        let (faults, task) = start_sink(&fixture, &source, database).await;
        assert_database(database, upper.previous(), &[key]).await;
        task.abort();
        assert!(task.await.unwrap_err().is_cancelled());
        assert_eq!(faults.fenced_count.load(Ordering::SeqCst), 0);

        // A successor in the same cluster needs no snapshot.
        let (faults, task) = start_sink(&fixture, &source, database).await;
        writer.begin_append().compare_and_append(upper, upper.next()).await.unwrap();
        assert_database(database, upper, &[key]).await;
        assert_eq!(faults.snapshot_count.load(Ordering::SeqCst), 0);
        task.abort();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn replace_database_when_another_cluster_has_the_timestamps_of_its_table() {
    let directory = tempfile::tempdir().unwrap();
    let database = &directory.path().join("sink.db");
    let (old, new) = tokio::join!(Fixture::start(), Fixture::start());
    let (old_table, new_table) = (old.create_table(TABLE).await, new.create_table(TABLE).await);
    let timestamp = commit_key(&new.lease, &[&new_table], "new").await.unwrap();
    let timestamp = commit_key(&old.lease, &[&old_table], "old").await.unwrap().max(timestamp);
    let (_, task) = start_sink(&old, &old_table, database).await;
    assert_database(database, timestamp, &["old"]).await;
    task.abort();
    assert!(task.await.unwrap_err().is_cancelled());

    let (fencing_token, upper, _) = load_database(database);
    let has_passed = async || new.client.get_timestamp().await.unwrap().0 > fencing_token;
    wait_until("the new cluster's timeline", has_passed).await;
    let _sink = start_sink(&new, &new_table, database).await;
    assert_database(database, upper, &["new"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn store_the_append_that_closes_a_source() {
    let (fixture, directory) = (Fixture::start().await, tempfile::tempdir().unwrap());
    let database = &directory.path().join("sink.db");
    let source = fixture.create(CollectionSpec::source(TABLE).with_retention(TIMEOUT)).await;
    let writer = fixture.lease.open_writer(&source).await.unwrap();
    writer.begin_append().compare_and_append(Timestamp::MIN, Timestamp(5)).await.unwrap();
    let _sink = start_sink(&fixture, &source, database).await;
    assert_database(database, Timestamp(4), &[""; 0]).await;
    let mut batch = writer.begin_append();
    batch.write(Timestamp(5), b"last", b"", 1);
    batch.compare_and_append(Timestamp(5), Timestamp::MAX).await.unwrap();
    assert_database(database, Timestamp::MAX.previous(), &["last"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn keep_database_until_a_time_after_the_gap_is_readable() {
    let (fixture, directory) = (Fixture::start().await, tempfile::tempdir().unwrap());
    let database = &directory.path().join("sink.db");
    let source = fixture.create(CollectionSpec::source(TABLE).with_retention(TIMEOUT)).await;
    let writer = fixture.lease.open_writer(&source).await.unwrap().mark_derived();
    let append = async |key: &[u8], lower, readable_from, upper| {
        let mut batch = writer.begin_append();
        batch.set_readable_from(Timestamp(readable_from));
        if readable_from < upper {
            batch.write(Timestamp(readable_from), key, b"", 1);
        }
        batch.compare_and_append(Timestamp(lower), Timestamp(upper)).await.unwrap();
    };
    append(b"before", 0, 0, 5).await;
    let (faults, _task) = start_sink(&fixture, &source, database).await;
    assert_database(database, Timestamp(4), &["before"]).await;

    append(b"", 5, 9, 9).await;
    wait_until("the sink's attempts", async || faults.epoch_count.load(Ordering::SeqCst) > 3).await;
    assert_eq!(faults.snapshot_count.load(Ordering::SeqCst), 1);
    append(b"later", 9, 9, 12).await;
    assert_database(database, Timestamp(11), &["before", "later"]).await;
}
