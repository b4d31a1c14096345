//! Views that compete for the memory of workers.

mod common;

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use common::Running;
use jovial_client::{
    BufferPool, Collection, CollectionSpec, ErrorKind, GroupId, LeaseId, ListenOptions,
    ListenStart, Quota, ReadTarget, ReadTime, Timestamp,
};
use jovial_proto::control::CatalogMutation;
use jovial_services::{OperatorWorkload, ViewSpec, create_views, list_assignments};
use jovial_services_bench::Fleet;
use tempfile::NamedTempFile;

const TIMEOUT: Duration = Duration::from_secs(180);
/// It gives the views a budget of 96 MiB.
const LIMIT_MIB: usize = 256;
/// The pending input of this many rows takes 40% of that budget.
const LARGE_ROW_COUNT: u32 = 170_000;

struct Fixture {
    fleet: Fleet,
}

async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, wait).await.expect("timed out");
}

impl Fixture {
    async fn start() -> Self {
        let mut fleet = Fleet::start(Path::new(common::EXECUTABLE), 3).await.unwrap();
        fleet.client = fleet.client.with_timeout(TIMEOUT);
        fleet.lease = fleet.lease.with_timeout(TIMEOUT);
        fleet.spawn_controller("c1", &[]).unwrap();
        Self { fleet }
    }

    fn spawn_worker(&self, limit_mib: usize) -> Running {
        Running::spawn(self.build_worker_command("-d", limit_mib))
    }

    fn spawn_worker_with_log(&self, limit_mib: usize) -> (Running, NamedTempFile) {
        let log = NamedTempFile::new().unwrap();
        let mut command = self.build_worker_command("-d", limit_mib);
        command.stderr(log.reopen().unwrap());
        (Running::spawn(command), log)
    }

    /// `limit_option` is an option of `ulimit`. The lease is long, so that load does not end it.
    fn build_worker_command(&self, limit_option: &str, limit_mib: usize) -> Command {
        let limit_kib = limit_mib << 10;
        let script = format!(r#"ulimit -c 0 && ulimit {limit_option} {limit_kib} && exec "$@""#);
        let mut command = Command::new("sh");
        command.args(["-c", &script, "sh", common::EXECUTABLE]);
        command.args(["worker", "--cluster", "c1", "--name", "worker", "--lease", "10s"]);
        command.env("JOVIAL_STORE", self.fleet.cluster.addresses().join(","));
        // The limit includes the stacks of threads.
        command.env("TOKIO_WORKER_THREADS", "2");
        command
    }

    async fn create_collection(&self, spec: CollectionSpec) -> Collection {
        self.fleet.client.create_collections(&[spec]).await.unwrap().remove(0)
    }

    /// Creates the views `NAME_PREFIX0` and so on, which keep all their history.
    async fn create_views(
        &self,
        name_prefix: &str,
        view_count: usize,
        plan: &str,
        inputs: &[&Collection],
    ) -> Vec<Collection> {
        let specs = Vec::from_iter((0..view_count).map(|index| ViewSpec {
            name: format!("{name_prefix}{index}"),
            cluster: "c1".into(),
            plan: plan.into(),
            inputs: inputs.iter().map(|input| input.name().into()).collect(),
        }));
        create_views(&self.fleet.lease, &OperatorWorkload, &specs).await.unwrap();
        let names = Vec::from_iter(specs.iter().map(|spec| spec.name.as_str()));
        let views = self.fleet.client.resolve_collections(&names).await.unwrap();
        for view in &views {
            self.fleet.client.set_retention(view, Duration::from_secs(3600)).await.unwrap();
        }
        views
    }

    async fn commit_keys(&self, table: &Collection, keys: Range<u32>) -> Timestamp {
        self.commit_values(table, keys, b"1").await
    }

    async fn commit_values(&self, table: &Collection, keys: Range<u32>, value: &[u8]) -> Timestamp {
        let mut transaction = self.fleet.lease.begin_transaction();
        for key in keys {
            transaction.write(table, &key.to_be_bytes(), value, 1);
            transaction.stage().await.unwrap();
        }
        transaction.commit().await.unwrap()
    }

    /// Gives `tenant` unions whose outputs of 16 MB each take hours at its write rate.
    async fn start_throttled_appends(&self, tenant: &str, view_count: usize) {
        let table = self.create_collection(CollectionSpec::table(format!("{tenant}/table"))).await;
        let name_prefix = format!("{tenant}/view");
        let views = self.create_views(&name_prefix, view_count, "union", &[&table]).await;
        self.assert_counts(&views, ReadTime::Latest, 0).await;
        self.commit_values(&table, 0..16_000, &[b'v'; 1000]).await;
        let quota = Quota { write_bytes_per_sec: Some(1000), storage_bytes: None };
        self.fleet.client.set_quota(tenant, quota).await.unwrap();
    }

    /// Returns the count of key 0 in `view`.
    async fn read_count(&self, view: &Collection, time: ReadTime) -> Result<i64, ErrorKind> {
        let targets = [ReadTarget::key(view, &0u32.to_be_bytes()[..])];
        let snapshot = self.fleet.client.read(&targets, time).await.map_err(|error| error.kind)?;
        Ok(snapshot.rows(0).map(|row| row.diff).sum())
    }

    async fn assert_counts(&self, views: &[Collection], time: ReadTime, expected: i64) {
        for view in views {
            assert_eq!(self.read_count(view, time).await, Ok(expected), "{view}");
        }
    }

    async fn get_writer(&self, view: &Collection) -> LeaseId {
        self.fleet.client.describe_collection(view).await.unwrap().writer.unwrap().1
    }
}

#[tokio::test]
async fn lose_no_timestamp_when_views_need_the_same_memory_at_once() {
    let fixture = Fixture::start().await;
    let worker = fixture.spawn_worker(LIMIT_MIB);
    let table = fixture.create_collection(CollectionSpec::table("t/table")).await;
    let views = fixture.create_views("t/view", 4, "union", &[&table]).await;
    fixture.assert_counts(&views, ReadTime::Latest, 0).await;
    let timestamp = fixture.commit_keys(&table, 0..LARGE_ROW_COUNT).await;
    fixture.assert_counts(&views, ReadTime::At(timestamp), 1).await;

    drop(worker);
    let timestamp = fixture.commit_keys(&table, 0..1).await;
    let _replacement = fixture.spawn_worker(LIMIT_MIB);
    fixture.assert_counts(&views, ReadTime::At(timestamp), 2).await;
}

#[tokio::test]
async fn complete_large_commit_while_other_view_waits_for_its_source() {
    let fixture = Fixture::start().await;
    let (client, _worker) = (&fixture.fleet.client, fixture.spawn_worker(LIMIT_MIB));
    let table = fixture.create_collection(CollectionSpec::table("t/table")).await;
    let other_table = fixture.create_collection(CollectionSpec::table("t/other_table")).await;
    let source = fixture.create_collection(CollectionSpec::source("t/source")).await;
    // A listen delivers a part of a timestamp only if its targets are in different partitions.
    let is_first = table.partition() == GroupId::FIRST_PARTITION;
    let (partition, ids) =
        (GroupId(GroupId::FIRST_PARTITION.0 + u32::from(is_first)), [source.id()]);
    let mutation = CatalogMutation::MoveCollections { collections: ids.to_vec(), partition };
    client.change_catalog(mutation).await.unwrap();
    let resolve = async || client.resolve_collection_ids(&ids).await.unwrap();
    wait_until(async || resolve().await[0].partition() == partition).await;
    let writer = fixture.fleet.lease.open_writer(&source).await.unwrap();
    let advance_source = async |upper| {
        writer.compare_and_append(writer.upper(), upper, Vec::new()).await.unwrap();
    };
    advance_source(client.get_timestamp().await.unwrap()).await;
    let stalled = fixture.create_views("t/stalled", 1, "union", &[&table, &source]).await;
    let other = fixture.create_views("t/other", 1, "union", &[&other_table]).await;
    let timestamp = client.get_timestamp().await.unwrap();
    advance_source(timestamp.next()).await;
    fixture.assert_counts(&stalled, ReadTime::At(timestamp), 0).await;

    let timestamp = fixture.commit_keys(&table, 0..LARGE_ROW_COUNT).await;
    advance_source(timestamp).await;
    fixture.assert_counts(&stalled, ReadTime::At(timestamp.previous()), 0).await;
    fixture.commit_keys(&other_table, 0..LARGE_ROW_COUNT).await;
    fixture.assert_counts(&other, ReadTime::Latest, 1).await;
    advance_source(timestamp.next()).await;
    fixture.assert_counts(&stalled, ReadTime::At(timestamp), 1).await;
}

#[tokio::test]
async fn keep_view_on_its_worker_while_joining_worker_cannot_load_it() {
    let fixture = Fixture::start().await;
    let (client, _worker) = (&fixture.fleet.client, fixture.spawn_worker(4 * LIMIT_MIB));
    let table = fixture.create_collection(CollectionSpec::table("t/table")).await;
    fixture.commit_keys(&table, 0..LARGE_ROW_COUNT).await;
    let views = fixture.create_views("t/view", 2, "union", &[&table]).await;
    fixture.assert_counts(&views, ReadTime::Latest, 1).await;
    let first_lease = fixture.get_writer(&views[0]).await;

    // Its budget is 30 MiB. A second failure shows that it has handled the first.
    let (_joining, log) = fixture.spawn_worker_with_log(160);
    let read_log = || std::fs::read_to_string(log.path()).unwrap();
    wait_until(async || read_log().matches("does not fit").count() >= 2).await;
    let timestamp = fixture.commit_keys(&table, 0..1).await;
    fixture.assert_counts(&views, ReadTime::At(timestamp), 2).await;
    let assignments = list_assignments(client, "c1").await.unwrap();
    assert_eq!(assignments.iter().filter(|it| it.worker != first_lease).count(), 1);

    // A view that its old worker stops too must refuse reads, and not make them wait.
    let mut transaction = fixture.fleet.lease.begin_transaction();
    transaction.write(&table, &0u32.to_be_bytes(), b"1", i64::MAX - 2);
    let timestamp = transaction.commit().await.unwrap();
    for view in &views {
        let result = fixture.read_count(view, ReadTime::At(timestamp)).await;
        assert_eq!(result, Err(ErrorKind::Compacted), "{view}");
    }
}

#[tokio::test]
async fn reserve_no_arena_for_each_view_thread() {
    let fixture = Fixture::start().await;
    let worker = Running::spawn(fixture.build_worker_command("-v", 4096));
    let table = fixture.create_collection(CollectionSpec::table("t/table")).await;
    let read_size_after_views = async |name_prefix, view_count| {
        let views = fixture.create_views(name_prefix, view_count, "count", &[&table]).await;
        fixture.assert_counts(&views, ReadTime::Latest, 0).await;
        jovial_cluster::read_memory_field(worker.child.id(), "VmSize:").unwrap()
    };
    let initial_bytes = read_size_after_views("t/first", 1).await;
    let added_bytes = read_size_after_views("t/second", 12).await.saturating_sub(initial_bytes);
    // The heap grows in steps of 128 MiB, and an arena of glibc has 64 MiB.
    assert!(added_bytes < 384 << 20, "added_bytes={added_bytes}");
}

#[tokio::test]
async fn refuse_only_the_views_whose_threads_do_not_fit() {
    let fixture = Fixture::start().await;
    let mut worker = fixture.spawn_worker(LIMIT_MIB);
    let table = fixture.create_collection(CollectionSpec::table("t/table")).await;
    let views = fixture.create_views("t/view", 150, "count", &[&table]).await;
    let read_views = async {
        let mut running_count = 0;
        for view in &views {
            match fixture.read_count(view, ReadTime::Latest).await {
                Ok(_) => running_count += 1,
                Err(kind) => assert_eq!(kind, ErrorKind::Compacted, "{view}"),
            }
        }
        running_count
    };
    tokio::select! {
        running_count = read_views => assert!(running_count >= 80, "running_count={running_count}"),
        () = wait_until(async || worker.child.try_wait().unwrap().is_some()) => panic!("the worker has exited"),
    }
}

#[tokio::test]
async fn resume_healthy_view_before_failed_views_take_its_memory() {
    let fixture = Fixture::start().await;
    let worker = fixture.spawn_worker(LIMIT_MIB);
    let table = fixture.create_collection(CollectionSpec::table("t/table")).await;
    let other_table = fixture.create_collection(CollectionSpec::table("t/other_table")).await;
    let failed = fixture.create_views("t/failed", 4, "count", &[&other_table]).await;
    let healthy = fixture.create_views("t/healthy", 1, "count", &[&table]).await;
    // These rows begin the snapshot and take no memory, so the other views ask for it first.
    for index in 0..40 {
        let mut transaction = fixture.fleet.lease.begin_transaction();
        transaction.write(&table, &0u32.to_be_bytes(), &vec![index; 1_000_000], 1);
        transaction.commit().await.unwrap();
    }
    fixture.commit_keys(&table, 0..LARGE_ROW_COUNT * 3 / 2).await;
    fixture.assert_counts(&healthy, ReadTime::Latest, 1).await;
    fixture.commit_keys(&other_table, 0..LARGE_ROW_COUNT).await;
    for view in &failed {
        assert_eq!(fixture.read_count(view, ReadTime::Latest).await, Err(ErrorKind::Compacted));
    }

    drop(worker);
    let timestamp = fixture.commit_keys(&table, 0..1).await;
    let _replacement = fixture.spawn_worker(LIMIT_MIB);
    fixture.assert_counts(&healthy, ReadTime::At(timestamp), 1).await;
}

#[tokio::test]
async fn keep_worker_alive_when_many_views_append_at_once() {
    let fixture = Fixture::start().await;
    let mut worker = fixture.spawn_worker(LIMIT_MIB);
    let table = fixture.create_collection(CollectionSpec::table("t/table")).await;
    let views = fixture.create_views("t/view", 24, "union", &[&table]).await;
    fixture.assert_counts(&views, ReadTime::Latest, 0).await;
    let timestamp = fixture.commit_values(&table, 0..6000, &[b'v'; 1000]).await;
    tokio::select! {
        () = fixture.assert_counts(&views, ReadTime::At(timestamp), 1) => {}
        () = wait_until(async || worker.child.try_wait().unwrap().is_some()) => panic!("the worker has exited"),
    }
}

#[tokio::test]
async fn advance_view_while_appends_of_other_tenant_wait_for_its_write_rate() {
    let fixture = Fixture::start().await;
    let _worker = fixture.spawn_worker(LIMIT_MIB);
    let table = fixture.create_collection(CollectionSpec::table("t/table")).await;
    let views = fixture.create_views("t/view", 1, "count", &[&table]).await;
    fixture.assert_counts(&views, ReadTime::Latest, 0).await;
    fixture.start_throttled_appends("noisy", 8).await;
    for _ in 0..10 {
        let timestamp = fixture.commit_keys(&table, 0..20_000).await;
        fixture.assert_counts(&views, ReadTime::At(timestamp), 1).await;
    }
}

#[tokio::test]
async fn resume_appends_when_write_rate_is_removed() {
    let fixture = Fixture::start().await;
    let client = &fixture.fleet.client;
    let (_worker, log) = fixture.spawn_worker_with_log(LIMIT_MIB);
    // A leader that knows the table then knows the quota too.
    let quota = Quota { write_bytes_per_sec: Some(1), storage_bytes: None };
    client.set_quota("t", quota).await.unwrap();
    let table = fixture.create_collection(CollectionSpec::table("t/table")).await;
    let views = fixture.create_views("t/view", 1, "union", &[&table]).await;
    fixture.assert_counts(&views, ReadTime::Latest, 0).await;
    fixture.commit_values(&table, 0..1, &[0; 100_000]).await;
    let read_log = || std::fs::read_to_string(log.path()).unwrap();
    wait_until(async || read_log().contains("over its write quota")).await;
    client.set_quota("t", Quota::default()).await.unwrap();
    fixture.assert_counts(&views, ReadTime::Latest, 1).await;
}

/// Runs `check`, and panics if `worker` exits first.
async fn run_while_alive(worker: &mut Running, check: impl Future<Output = ()>) {
    tokio::select! {
        () = check => {}
        () = wait_until(async || worker.child.try_wait().unwrap().is_some()) => panic!("the worker has exited"),
    }
}

#[tokio::test]
async fn keep_worker_alive_when_rows_have_many_sizes() {
    let fixture = Fixture::start().await;
    let mut worker = fixture.spawn_worker(LIMIT_MIB);
    let table = fixture.create_collection(CollectionSpec::table("t/table")).await;
    let other_table = fixture.create_collection(CollectionSpec::table("t/other_table")).await;
    let views = fixture.create_views("t/view", 5, "join", &[&table, &other_table]).await;
    fixture.commit_keys(&table, 0..1).await;
    fixture.commit_keys(&other_table, 0..1).await;
    // The state grows to 73 MiB, in many size classes of an allocator.
    let add_rows = async {
        for key in 1..=120 {
            let value = vec![0; (4000.0 * 1.13f64.powi(key as i32 % 40)) as usize];
            let time = ReadTime::At(fixture.commit_values(&table, key..key + 1, &value).await);
            fixture.assert_counts(&views, time, 1).await;
        }
    };
    run_while_alive(&mut worker, add_rows).await;
}

/// Panics with `abort_message` if `worker` fails to allocate memory before `check` completes.
async fn assert_no_allocation_failure(
    worker: &mut Running,
    log: &NamedTempFile,
    abort_message: &str,
    check: impl Future<Output = ()>,
) {
    tokio::select! {
        () = check => return,
        () = wait_until(async || worker.child.try_wait().unwrap().is_some()) => {}
    }
    let log = std::fs::read_to_string(log.path()).unwrap();
    assert!(!log.contains("memory allocation of"), "{abort_message}");
    panic!("the worker has exited: {log}");
}

/// See journal/bugs/input-buffers-end-worker.md.
#[tokio::test]
async fn keep_worker_alive_when_many_views_buffer_large_rows() {
    let fixture = Fixture::start().await;
    let (mut worker, log) = fixture.spawn_worker_with_log(LIMIT_MIB);
    let source = fixture.create_collection(CollectionSpec::source("t/source")).await;
    let mut tables = Vec::new();
    for index in 0..8 {
        let spec = CollectionSpec::table(format!("tenant{index}/table"));
        tables.push(fixture.create_collection(spec).await);
    }
    let inputs = Vec::from_iter(tables.iter().chain([&source]));
    let partitions = BTreeSet::from_iter(inputs.iter().map(|input| input.partition()));
    assert_eq!(partitions.len(), inputs.len());
    let writer = fixture.fleet.lease.open_writer(&source).await.unwrap();
    let advance_source = async || {
        let timestamp = fixture.fleet.client.get_timestamp().await.unwrap();
        writer.compare_and_append(writer.upper(), timestamp.next(), Vec::new()).await.unwrap();
        ReadTime::At(timestamp)
    };
    advance_source().await;
    let views = fixture.create_views("t/view", 50, "count", &inputs).await;
    fixture.commit_keys(&tables[0], 1..2).await;
    fixture.assert_counts(&views, advance_source().await, 0).await;

    // While the source lags, each view buffers one row per table: 400 MB, whatever the schedule.
    let add_rows = async {
        for table in &tables {
            fixture.commit_values(table, 0..1, &vec![0; 1_000_000]).await;
        }
        tokio::time::sleep(TIMEOUT / 2).await;
        fixture.assert_counts(&views, advance_source().await, 1).await;
    };
    let abort_message = "the input buffers aborted the worker";
    assert_no_allocation_failure(&mut worker, &log, abort_message, add_rows).await;
}

/// See journal/bugs/retraction-buffers-end-worker.md.
#[tokio::test]
async fn keep_worker_alive_when_many_failed_views_retract_their_contents() {
    let fixture = Fixture::start().await;
    let (mut worker, log) = fixture.spawn_worker_with_log(LIMIT_MIB);
    let table = fixture.create_collection(CollectionSpec::table("t/table")).await;
    let other_table = fixture.create_collection(CollectionSpec::table("t/other_table")).await;
    let views = fixture.create_views("t/view", 64, "join", &[&table, &other_table]).await;
    fixture.assert_counts(&views, ReadTime::Latest, 0).await;
    // Each join has 80 kB of input and 3.2 MB of contents.
    let mut transaction = fixture.fleet.lease.begin_transaction();
    for input in [&table, &other_table] {
        (0..40).for_each(|byte| transaction.write(input, &[0; 4], &[byte; 1000], 1));
    }
    fixture.assert_counts(&views, ReadTime::At(transaction.commit().await.unwrap()), 1600).await;

    // The write rate keeps all retractions in flight at once, whatever the schedule.
    let quota = Quota { write_bytes_per_sec: Some(2_000_000), storage_bytes: None };
    fixture.fleet.client.set_quota("t", quota).await.unwrap();
    let overflow_counts = async {
        let mut transaction = fixture.fleet.lease.begin_transaction();
        for input in [&table, &other_table] {
            transaction.write(input, b"overflow", b"", 1 << 40);
        }
        transaction.commit().await.unwrap();
        tokio::time::sleep(TIMEOUT / 2).await;
    };
    let abort_message = "the retraction buffers aborted the worker";
    assert_no_allocation_failure(&mut worker, &log, abort_message, overflow_counts).await;
}

/// See journal/bugs/heap-fragmentation-ends-worker.md.
#[cfg(target_env = "gnu")]
#[tokio::test]
async fn keep_worker_alive_when_larger_rows_replace_most_rows() {
    const COMMIT_COUNT: u32 = 42;
    const COMMIT_BYTES: u32 = 1_000_000;
    let fixture = Fixture::start().await;
    let (mut worker, log) = fixture.spawn_worker_with_log(1024);
    let table = fixture.create_collection(CollectionSpec::table("t/table")).await;
    let empty_table = fixture.create_collection(CollectionSpec::table("t/empty_table")).await;
    // One thread stores ten copies of each row, so their order in the heap is the same in each run.
    let inputs = Vec::from_iter([&table; 10].into_iter().chain([&empty_table]));
    let views = fixture.create_views("t/view", 1, "join", &inputs).await;
    fixture.assert_counts(&views, ReadTime::Latest, 0).await;
    let update_rows = async |value_bytes: u32, diff, is_selected: fn(&u32) -> bool| {
        let (value, row_count) = (vec![0; value_bytes as usize], COMMIT_BYTES / value_bytes);
        for index in 0..COMMIT_COUNT {
            let mut transaction = fixture.fleet.lease.begin_transaction();
            for key in (index * row_count..(index + 1) * row_count).filter(is_selected) {
                transaction.write(&table, &key.to_be_bytes(), &value, diff);
            }
            let time = ReadTime::At(transaction.commit().await.unwrap());
            fixture.assert_counts(&views, time, 0).await;
        }
    };
    // Each size takes 420 MB, and exceeds the free blocks between the remaining rows of the last.
    run_while_alive(&mut worker, update_rows(2000, 1, |_| true)).await;
    run_while_alive(&mut worker, update_rows(2000, -1, |key| key % 20 != 0)).await;
    run_while_alive(&mut worker, update_rows(50_000, 1, |_| true)).await;
    run_while_alive(&mut worker, update_rows(50_000, -1, |key| key % 10 != 0)).await;
    let add_rows = update_rows(1_000_000, 1, |_| true);
    let abort_message = "heap fragmentation aborted the worker";
    assert_no_allocation_failure(&mut worker, &log, abort_message, add_rows).await;
}

/// Every page beyond a few kilobytes is discarded unless it is due, and the consumer starts far behind.
#[tokio::test]
async fn deliver_every_update_of_listen_without_pool_memory() {
    let fixture = Fixture::start().await;
    let (client, lease) = (&fixture.fleet.client, &fixture.fleet.lease);
    let mut tables = Vec::new();
    for index in 0..3 {
        let spec = CollectionSpec::table(format!("tenant{index}/table"));
        tables.push(fixture.create_collection(spec.with_retention(10 * TIMEOUT)).await);
    }
    let mut commit_times = Vec::new();
    for step in 0..120usize {
        // Some commits have several pages in several partitions.
        let (row_count, value_bytes) =
            [(1, 10), (3, 9000), (1, 500), (4, 200_000), (2, 30)][step % 5];
        let mut transaction = lease.begin_transaction();
        for (_, table) in
            tables.iter().enumerate().filter(|(index, _)| (step % 7 + 1) >> index & 1 == 1)
        {
            for row in 0..row_count {
                transaction.write(
                    table,
                    format!("{step}/{row}").as_bytes(),
                    &vec![1; value_bytes],
                    1,
                );
            }
        }
        commit_times.push(transaction.commit().await.unwrap());
    }
    let targets = Vec::from_iter(tables.iter().map(ReadTarget::all));
    let (start, end) = (ListenStart::Snapshot(ReadTime::At(commit_times[20])), commit_times[119]);
    let collect_updates = async |pool_bytes: Option<usize>| {
        let (options, pool) = (ListenOptions::default(), pool_bytes.map(BufferPool::new));
        let mut listen = lease.listen_with_pool(&targets, start, options, pool).await.unwrap();
        let (mut updates, mut upper) = (Vec::new(), Timestamp::MIN);
        while upper <= end {
            let batch = tokio::time::timeout(client.timeout(), listen.next_batch()).await;
            let batch = batch.unwrap().unwrap();
            for chunk in &batch.updates {
                assert!(chunk.timestamp >= upper);
                let position = (chunk.timestamp, chunk.target_index);
                let rows = chunk.rows.iter();
                updates.extend(rows.map(|it| (position, it.key.to_vec(), it.value.len(), it.diff)));
            }
            upper = batch.upper;
        }
        updates.sort();
        updates
    };
    let expected = collect_updates(None).await;
    assert!(expected.len() > 400);
    for pool_bytes in [0, 300_000, 2_000_000, 100_000_000] {
        assert!(collect_updates(Some(pool_bytes)).await == expected, "pool_bytes={pool_bytes}");
    }
}
