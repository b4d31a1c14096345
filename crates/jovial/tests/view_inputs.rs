//! Views and listens whose inputs are closed, ahead of the timeline, stalled or dropped.

mod common;

use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::slice;
use std::sync::Arc;
use std::time::Duration;

use jovial_api as api;
use jovial_client::{
    Collection, CollectionSpec, ErrorKind, GroupId, HoldMode, Listen, ListenStart, ReadHold,
    ReadTarget, ReadTime, Result, Row, Rows, Timestamp, WriteHandle,
};
use jovial_cluster::Signal;
use jovial_proto::control::CatalogMutation;
use jovial_services::{
    CancellationToken, OperatorWorkload, ProcessOptions, ViewDefinition, ViewSpec, create_views,
    define_views, drop_view, list_assignments, list_views, run_worker,
};
use jovial_services_bench::Fleet;

const TIMEOUT: Duration = Duration::from_secs(90);
const HOUR: Duration = Duration::from_secs(3600);

struct Fixture {
    fleet: Fleet,
    /// The table `t/table`.
    table: Collection,
}

async fn within_timeout<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TIMEOUT, future).await.expect("timed out")
}

async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    within_timeout(async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    })
    .await;
}

fn build_rows(value: &str, diff: i64) -> Rows {
    Rows::from_iter([Row { key: b"key", value: value.as_bytes(), diff }])
}

fn build_spec(name: &str, plan: &str, inputs: &[&str]) -> ViewSpec {
    let inputs = inputs.iter().map(ToString::to_string).collect();
    ViewSpec { name: name.into(), cluster: "c1".into(), plan: plan.into(), inputs }
}

/// Returns the last upper of `listen`, and the kind of the error that ends it.
async fn receive_until_error(mut listen: Listen) -> (Timestamp, ErrorKind) {
    let mut upper = Timestamp::MIN;
    within_timeout(async {
        loop {
            match listen.next_batch().await {
                Ok(batch) => upper = batch.upper,
                Err(error) => return (upper, error.kind),
            }
        }
    })
    .await
}

impl Fixture {
    async fn start() -> Self {
        let mut fleet = Fleet::start(Path::new(env!("CARGO_BIN_EXE_jovial")), 3).await.unwrap();
        fleet.client = fleet.client.with_timeout(TIMEOUT);
        fleet.lease = fleet.lease.with_timeout(TIMEOUT);
        let specs = [CollectionSpec::table("t/table")];
        let table = fleet.client.create_collections(&specs).await.unwrap().remove(0);
        Self { fleet, table }
    }

    /// Starts a controller and a worker, and returns the worker's index.
    fn start_cluster(&mut self) -> usize {
        self.fleet.spawn_controller("c1", &[]).unwrap();
        self.fleet.spawn_worker("c1").unwrap()
    }

    async fn get_timestamp(&self) -> Timestamp {
        self.fleet.client.get_timestamp().await.unwrap()
    }

    /// Creates a source that has one row with `value` from the present to `upper`.
    async fn load_source(&self, name: &str, value: &str, upper: Timestamp) -> WriteHandle {
        let specs = [CollectionSpec::source(name)];
        let source = self.fleet.client.create_collections(&specs).await.unwrap().remove(0);
        let writer = self.fleet.lease.open_writer(&source).await.unwrap();
        let timestamp = self.get_timestamp().await.min(upper.previous());
        let updates = vec![(timestamp, build_rows(value, 1))];
        writer.compare_and_append(Timestamp::MIN, upper, updates).await.unwrap();
        writer
    }

    /// Moves `source` off the partition of the table.
    async fn separate_source(&self, source: &Collection) {
        let is_first = self.table.partition() == GroupId::FIRST_PARTITION;
        let partition = GroupId(GroupId::FIRST_PARTITION.0 + u32::from(is_first));
        let (client, ids) = (&self.fleet.client, [source.id()]);
        let mutation = CatalogMutation::MoveCollections { collections: ids.to_vec(), partition };
        client.change_catalog(mutation).await.unwrap();
        let resolve = async || client.resolve_collection_ids(&ids).await.unwrap();
        wait_until(async || resolve().await[0].partition() == partition).await;
    }

    async fn hold_collection(&self, collection: &Collection) -> ReadHold {
        let sinces = [(collection.clone(), Timestamp::MIN)];
        self.fleet.lease.acquire_holds(&sinces, HoldMode::AtLeast).await.unwrap()
    }

    async fn drop_collection(&self, collection: &Collection) {
        self.fleet.client.drop_collections(slice::from_ref(collection)).await.unwrap();
    }

    async fn commit_rows(&self, rows: &Rows) -> Timestamp {
        let mut transaction = self.fleet.lease.begin_transaction();
        transaction.write_rows(&self.table, rows);
        transaction.commit().await.unwrap()
    }

    async fn create_view(&self, name: &str, plan: &str, inputs: &[&str]) -> Collection {
        let spec = build_spec(name, plan, inputs);
        create_views(&self.fleet.lease, &OperatorWorkload, &[spec]).await.unwrap();
        let view = self.fleet.client.resolve_collection(name).await.unwrap();
        self.fleet.client.set_retention(&view, HOUR).await.unwrap();
        view
    }

    async fn read_values(&self, collection: &Collection, time: ReadTime) -> Result<Vec<String>> {
        let snapshot = self.fleet.client.read(&[ReadTarget::all(collection)], time).await?;
        Ok(snapshot.rows(0).map(|row| String::from_utf8_lossy(row.value).into()).collect())
    }

    async fn assert_refused(&self, view: &Collection) {
        let error = self.read_values(view, ReadTime::Latest).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Compacted, "{error}");
    }

    /// Listens to the table and `source`, and receives the snapshot.
    async fn start_listen(&self, source: &Collection) -> Listen {
        let targets = [ReadTarget::all(&self.table), ReadTarget::all(source)];
        let start = ListenStart::Snapshot(ReadTime::Freshest);
        let mut listen = self.fleet.lease.listen(&targets, start).await.unwrap();
        while within_timeout(listen.next_batch()).await.unwrap().get_progress().is_none() {}
        listen
    }
}

#[tokio::test]
async fn refuse_views_and_end_listen_after_drop_of_closed_source() {
    let mut fixture = Fixture::start().await;
    fixture.start_cluster();
    let source = fixture.load_source("t/source", "old", Timestamp::MAX).await.source().clone();
    let _hold = fixture.hold_collection(&source).await;
    let views = [
        fixture.create_view("t/alone", "union", &["t/source"]).await,
        fixture.create_view("t/with_table", "union", &["t/source", "t/table"]).await,
        fixture.create_view("t/downstream", "union", &["t/alone"]).await,
    ];
    for view in &views {
        assert_eq!(fixture.read_values(view, ReadTime::Latest).await.unwrap(), ["old"]);
    }
    let listen = fixture.start_listen(&source).await;

    fixture.drop_collection(&source).await;
    let dropped_at = fixture.get_timestamp().await;
    for view in &views {
        fixture.assert_refused(view).await;
    }
    let (upper, kind) = receive_until_error(listen).await;
    assert!(upper <= dropped_at.next(), "upper={upper}, dropped_at={dropped_at}");
    assert_eq!(kind, ErrorKind::NotFound);
    let client = &fixture.fleet.client;
    let error = within_timeout(client.wait_for_reader(&source, Timestamp::MIN)).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::NotFound, "{error}");
}

#[tokio::test]
async fn report_drop_of_held_table_to_frontier_watch_and_read_of_updates() {
    let fixture = Fixture::start().await;
    let (client, tables) = (&fixture.fleet.client, slice::from_ref(&fixture.table));
    let (start, _hold) =
        fixture.fleet.lease.hold_timestamp(tables, ReadTime::Latest).await.unwrap();
    let watch = client.watch_frontiers(tables, <_>::default());
    fixture.commit_rows(&build_rows("v", 1)).await;
    fixture.drop_collection(&fixture.table).await;

    let targets = [ReadTarget::all(&fixture.table)];
    let scan = client.scan_updates(&targets, start, ReadTime::Freshest).await;
    assert_eq!(scan.unwrap_err().kind, ErrorKind::NotFound);
    let upper = watch.wait_for_upper(&fixture.table, fixture.get_timestamp().await).await;
    assert_eq!(upper.unwrap_err().kind, ErrorKind::NotFound);
}

#[tokio::test]
async fn read_successor_of_closed_source_through_session_that_cached_its_name() {
    let mut fixture = Fixture::start().await;
    let (_, mut session) = fixture.fleet.spawn_session(&[]).await.unwrap();
    let mut read_value = async |timestamp: Timestamp, history_version| {
        let targets = vec![api::Target { collection: "t/source".into(), ..<_>::default() }];
        let timestamp = Some(timestamp.0);
        let request = api::ReadRequest { targets, timestamp, history_version, ..<_>::default() };
        let mut pages = session.read(request).await.map_err(|it| it.to_string())?.into_inner();
        Ok::<_, String>(pages.message().await.unwrap().unwrap().rows.remove(0).value)
    };
    let mut holds = Vec::new();
    for value in ["old", "new"] {
        let source = fixture.load_source("t/source", value, Timestamp::MAX).await.source().clone();
        holds.push(fixture.hold_collection(&source).await);
        let timestamp = fixture.get_timestamp().await;
        assert_eq!(read_value(timestamp, None).await.unwrap(), value);
        let description = fixture.fleet.client.describe_collection(&source).await.unwrap();
        assert_eq!(read_value(timestamp, Some(description.history_version)).await.unwrap(), value);
        fixture.drop_collection(&source).await;
    }
}

#[tokio::test]
async fn compute_views_that_read_or_are_successors_of_sources_that_answered_in_advance() {
    let mut fixture = Fixture::start().await;
    let worker = fixture.start_cluster();
    for name in ["t/source", "t/view"] {
        let source = fixture.load_source(name, "old", Timestamp::MAX).await.source().clone();
        let future = ReadTime::At(fixture.get_timestamp().await + HOUR);
        let version =
            fixture.fleet.client.describe_collection(&source).await.unwrap().history_version;
        let versioned = source.with_history_version(Some(version));
        assert_eq!(fixture.read_values(&versioned, future).await.unwrap(), ["old"]);
        fixture.drop_collection(&source).await;
    }
    let source = fixture.load_source("t/source", "new", Timestamp::MAX).await.source().clone();
    let view = fixture.create_view("t/view", "union", &["t/source"]).await;
    let downstream = fixture.create_view("t/downstream", "union", &["t/view"]).await;
    assert_eq!(fixture.read_values(&downstream, ReadTime::Latest).await.unwrap(), ["new"]);
    let present = ReadTime::At(fixture.get_timestamp().await);
    assert_eq!(fixture.read_values(&view, present).await.unwrap(), ["new"]);
    fixture.fleet.cluster.services[worker].kill();
    fixture.fleet.spawn_worker("c1").unwrap();
    assert_eq!(fixture.read_values(&downstream, ReadTime::Latest).await.unwrap(), ["new"]);
    // The worker reads the view's contents to retract them.
    fixture.drop_collection(&source).await;
    fixture.assert_refused(&downstream).await;
}

#[tokio::test]
async fn follow_table_beside_source_with_future_update() {
    let mut fixture = Fixture::start().await;
    fixture.start_cluster();
    let future = fixture.get_timestamp().await + HOUR;
    let writer = fixture.load_source("t/source", "present", future).await;
    fixture.separate_source(writer.source()).await;
    let updates = vec![(future, build_rows("future", 1))];
    writer.compare_and_append(future, future.next(), updates).await.unwrap();
    let view = fixture.create_view("t/view", "union", &["t/source", "t/table"]).await;
    let mut listen = fixture.start_listen(writer.source()).await;
    // The second progress follows a poll of the source.
    for _ in 0..2 {
        within_timeout(listen.next_batch()).await.unwrap();
    }

    let timestamp = fixture.commit_rows(&build_rows("commit", 1)).await;
    while within_timeout(listen.next_batch()).await.unwrap().upper <= timestamp {}
    assert_eq!(fixture.read_values(&view, ReadTime::Latest).await.unwrap(), ["commit", "present"]);
}

#[tokio::test]
async fn report_drop_of_table_that_waits_for_stalled_source() {
    for is_separate in [false, true] {
        let mut fixture = Fixture::start().await;
        fixture.start_cluster();
        let _table_hold = fixture.hold_collection(&fixture.table).await;
        let writer = fixture
            .load_source("t/source", "v", fixture.get_timestamp().await + Duration::from_secs(1))
            .await;
        let _source_hold = fixture.hold_collection(writer.source()).await;
        if is_separate {
            fixture.separate_source(writer.source()).await;
        }
        let view = fixture.create_view("t/view", "union", &["t/source", "t/table"]).await;
        let listen = fixture.start_listen(writer.source()).await;
        wait_until(async || fixture.get_timestamp().await > writer.upper()).await;
        // More than a listen buffers for one partition.
        let timestamp = fixture.commit_rows(&build_rows(&"v".repeat(300_000), 1)).await;
        listen.request_progress(timestamp);
        fixture.read_values(&fixture.table, ReadTime::At(timestamp)).await.unwrap();

        fixture.drop_collection(&fixture.table).await;
        assert_eq!(receive_until_error(listen).await.1, ErrorKind::NotFound);
        fixture.assert_refused(&view).await;
    }
}

#[tokio::test]
async fn compact_closed_source_under_its_view_and_unassign_dropped_view() {
    let mut fixture = Fixture::start().await;
    fixture.start_cluster();
    let source = fixture.load_source("t/source", "v", Timestamp::MAX).await.source().clone();
    let view = fixture.create_view("t/view", "count", &["t/source"]).await;
    assert_eq!(fixture.read_values(&view, ReadTime::Latest).await.unwrap(), ["1"]);
    let (client, computed_at) = (&fixture.fleet.client, fixture.get_timestamp().await);
    wait_until(async || client.describe_collection(&source).await.unwrap().since > computed_at)
        .await;

    fixture.drop_collection(&view).await;
    wait_until(async || list_assignments(client, "c1").await.unwrap().is_empty()).await;
}

#[tokio::test]
async fn keep_every_timestamp_of_catch_up_before_overflow() {
    let mut fixture = Fixture::start().await;
    let worker = fixture.start_cluster();
    let _hold = fixture.hold_collection(&fixture.table).await;
    let view = fixture.create_view("t/view", "union", &["t/table", "t/table"]).await;
    fixture.read_values(&view, ReadTime::Latest).await.unwrap();
    fixture.fleet.cluster.services[worker].send_signal(Signal::SIGKILL);
    let mut commits = Vec::new();
    for index in 0..40 {
        commits.push(fixture.commit_rows(&build_rows(&index.to_string(), 1)).await);
    }
    let overflow = fixture.commit_rows(&build_rows("overflow", i64::MAX)).await;
    fixture.fleet.spawn_worker("c1").unwrap();

    fixture.assert_refused(&view).await;
    commits.push(overflow.previous());
    for (index, timestamp) in commits.into_iter().enumerate() {
        let values = fixture.read_values(&view, ReadTime::At(timestamp)).await.unwrap();
        assert_eq!(values.len(), 40.min(index + 1));
    }
}

#[tokio::test]
async fn refuse_either_drop_of_view_or_concurrent_creation_of_its_reader() {
    let fixture = Fixture::start().await;
    let lease = &fixture.fleet.lease;
    for index in 0..10 {
        let upstream = fixture.create_view(&format!("t/view{index}"), "count", &["t/table"]).await;
        let specs = [build_spec(&format!("t/reader{index}"), "union", &[upstream.name()])];
        let (creation, drop) = tokio::join!(
            create_views(lease, &OperatorWorkload, &specs),
            drop_view(lease, upstream.name())
        );
        let kinds = [creation.err(), drop.err()].map(|error| error.map(|error| error.kind));
        assert!(
            matches!(kinds, [None, Some(ErrorKind::Conflict)] | [Some(ErrorKind::NotFound), None]),
            "kinds={kinds:?}"
        );
    }
    assert_eq!(fixture.fleet.client.list_hidden_collections(None).await, Ok(vec![]));
}

#[tokio::test]
async fn refuse_view_of_source_with_offsets() {
    let fixture = Fixture::start().await;
    fixture.load_source("t/offsets", "v", Timestamp(10)).await;
    let specs = [build_spec("t/view", "count", &["t/offsets"])];
    let error = create_views(&fixture.fleet.lease, &OperatorWorkload, &specs).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Invalid, "{error}");
}

#[tokio::test]
async fn lower_hold_of_controller_for_view_that_resumes_earlier() {
    let mut fixture = Fixture::start().await;
    let worker = fixture.start_cluster();
    let (client, lease) = (fixture.fleet.client.clone(), fixture.fleet.lease.clone());
    client.set_retention(&fixture.table, HOUR).await.unwrap();
    let view = fixture.create_view("t/view", "count", &["t/table"]).await;
    fixture.read_values(&view, ReadTime::Latest).await.unwrap();
    let first = list_views(&client).await.unwrap().remove(0);
    let list_sinces = async || {
        let sets = client.list_holds(slice::from_ref(&fixture.table)).await.unwrap();
        Vec::from_iter(sets.iter().map(|set| set.sinces[0].1))
    };
    wait_until(async || {
        let sinces = list_sinces().await;
        sinces.len() == 2 && sinces.iter().all(|since| *since > first.created_at)
    })
    .await;
    fixture.fleet.cluster.services[worker].send_signal(Signal::SIGKILL);

    let specs = [CollectionSpec::source("t/second")];
    let output = client.create_hidden_collections(&specs).await.unwrap().remove(0);
    let second = ViewDefinition { output: (&output).into(), ..first.clone() };
    define_views(&lease, &[second]).await.unwrap();
    wait_until(async || list_sinces().await.contains(&first.created_at)).await;
}

#[tokio::test]
async fn recompute_view_whose_input_lags_beyond_the_timeout() {
    const CALL_TIMEOUT: Duration = Duration::from_secs(3);
    let mut fixture = Fixture::start().await;
    let writer = fixture.load_source("t/source", "v", fixture.get_timestamp().await).await;
    let (client, source) = (fixture.fleet.client.clone(), writer.source());
    client.set_retention(source, Duration::ZERO).await.unwrap();
    let upstream = fixture.create_view("t/upstream", "union", &["t/source"]).await;
    client.set_retention(&upstream, Duration::ZERO).await.unwrap();
    let specs =
        [ViewSpec { cluster: "c2".into(), ..build_spec("t/view", "count", &["t/upstream"]) }];
    let views = create_views(&fixture.fleet.lease, &OperatorWorkload, &specs).await.unwrap();
    let view = client.resolve_collection("t/view").await.unwrap();
    fixture.start_cluster();
    let append_late = async {
        loop {
            let upper =
                writer.upper().max(client.get_timestamp().await.unwrap() - CALL_TIMEOUT * 3 / 2);
            writer.compare_and_append(writer.upper(), upper, Vec::new()).await.unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let recompute = async {
        let describe = async |collection| client.describe_collection(collection).await.unwrap();
        wait_until(async || describe(&upstream).await.since > views[0].created_at).await;
        fixture.fleet.spawn_controller("c2", &[]).unwrap();
        let options = ProcessOptions {
            cluster: "c2".into(),
            name: "worker".into(),
            lease_duration: 3 * CALL_TIMEOUT,
        };
        let (client, shutdown) = (client.with_timeout(CALL_TIMEOUT), CancellationToken::new());
        tokio::select! {
            result = run_worker(&client, &options, Arc::new(OperatorWorkload), &shutdown) => panic!("{result:?}"),
            () = wait_until(async || describe(&view).await.upper > Timestamp::MIN) => {}
        }
    };
    tokio::select! {
        () = append_late => {}
        () = recompute => {}
    }
    assert_eq!(fixture.read_values(&view, ReadTime::Freshest).await.unwrap(), ["1"]);
}

#[test]
fn report_partial_drop_of_several_views_as_indeterminate() {
    let cluster = common::TestCluster::start(1);
    cluster.run(&["collection", "create", "t/table"]);
    cluster.run(&["view", "create", "t/view", "--cluster=c1", "--op=count", "--input=t/table"]);
    let drop_views =
        |names: [&str; 2]| cluster.run_with_input(&["view", "drop", names[0], names[1]], "");
    drop_views(["t/missing", "t/view"]).expect_error("not_found");
    drop_views(["t/view", "t/missing"]).expect_error("indeterminate");
}

#[tokio::test]
async fn keep_worker_whose_view_exceeds_its_memory() {
    let mut fixture = Fixture::start().await;
    fixture.fleet.spawn_controller("c1", &[]).unwrap();
    let mut command = std::process::Command::new("sh");
    command.args([
        "-c",
        r#"ulimit -c 0 && ulimit -d 262144 && exec "$@""#,
        "sh",
        common::EXECUTABLE,
    ]);
    command.args(["worker", "--cluster", "c1", "--name", "worker"]);
    command.env("JOVIAL_STORE", fixture.fleet.cluster.addresses().join(","));
    // The limit includes the stacks of threads.
    command.env("TOKIO_WORKER_THREADS", "2");
    let mut worker = common::Running::spawn(command);
    fixture.fleet.client.create_collections(&[CollectionSpec::table("t/empty")]).await.unwrap();
    for index in 0..8 {
        fixture.commit_rows(&build_rows(&index.to_string().repeat(1_000_000), 1)).await;
    }
    let small = fixture.create_view("t/small", "count", &["t/table"]).await;
    assert_eq!(fixture.read_values(&small, ReadTime::Latest).await.unwrap(), ["8"]);

    // The output is empty, and the state has 63 copies of the table's 8 MB.
    let inputs = [&["t/empty"][..], &["t/table"; 63]].concat();
    let spec = build_spec("t/large", "join", &inputs);
    create_views(&fixture.fleet.lease, &OperatorWorkload, &[spec]).await.unwrap();
    let large = fixture.fleet.client.resolve_collection("t/large").await.unwrap();
    tokio::select! {
        read = fixture.read_values(&large, ReadTime::Latest) => assert!(read.is_err()),
        () = wait_until(async || worker.child.try_wait().unwrap().is_some()) => {}
    }
    let signal = worker.child.try_wait().unwrap().and_then(|status| status.signal());
    assert_ne!(signal, Some(Signal::SIGABRT as i32), "the view ended its worker");
    assert_eq!(fixture.read_values(&small, ReadTime::Latest).await.unwrap(), ["8"]);
}

#[tokio::test]
async fn skip_only_the_gap_that_source_left_during_outage_of_worker() {
    for is_separate in [false, true] {
        let mut fixture = Fixture::start().await;
        let worker = fixture.start_cluster();
        let client = fixture.fleet.client.clone();
        let writer = fixture.load_source("t/source", "first", fixture.get_timestamp().await).await;
        for input in [writer.source(), &fixture.table] {
            client.set_retention(input, HOUR).await.unwrap();
        }
        if is_separate {
            fixture.separate_source(writer.source()).await;
        }
        let append_row = async |value, gap_length| {
            let (mut append, timestamp) = (writer.begin_append(), writer.upper() + gap_length);
            append.set_readable_from(timestamp);
            append.write(timestamp, b"key", str::as_bytes(value), 1);
            let upper = client.get_timestamp().await.unwrap().max(timestamp).next();
            append.compare_and_append(writer.upper(), upper).await.unwrap();
        };
        let view = fixture.create_view("t/view", "union", &["t/source", "t/table"]).await;
        append_row("second", Duration::ZERO).await;
        fixture.read_values(&view, ReadTime::At(writer.upper().previous())).await.unwrap();
        fixture.fleet.cluster.services[worker].kill();
        fixture.commit_rows(&build_rows("before", 1)).await;
        append_row("third", Duration::ZERO).await;
        let (gap_start, gap_length) = (writer.upper(), Duration::from_millis(1));
        append_row("fourth", gap_length).await;
        wait_until(async || fixture.get_timestamp().await > writer.upper()).await;
        let last_commit = fixture.commit_rows(&build_rows("after", 1)).await;
        writer.compare_and_append(writer.upper(), Timestamp::MAX, Vec::new()).await.unwrap();
        fixture.fleet.spawn_worker("c1").unwrap();

        let read_values = async |time| fixture.read_values(&view, ReadTime::At(time)).await;
        let mut expected = vec!["before", "first", "second", "third"];
        assert_eq!(read_values(gap_start.previous()).await.unwrap(), expected);
        assert_eq!(read_values(gap_start).await.unwrap_err().kind, ErrorKind::Compacted);
        expected.insert(2, "fourth");
        assert_eq!(read_values(gap_start + gap_length).await.unwrap(), expected);
        expected.insert(0, "after");
        assert_eq!(read_values(last_commit).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn compute_time_between_two_gaps_of_one_backlog() {
    let mut fixture = Fixture::start().await;
    let worker = fixture.start_cluster();
    let writer = fixture.load_source("t/source", "first", fixture.get_timestamp().await).await;
    fixture.fleet.client.set_retention(writer.source(), HOUR).await.unwrap();
    let view = fixture.create_view("t/view", "union", &["t/source"]).await;
    let upper = fixture.get_timestamp().await.max(writer.upper()).next();
    writer.compare_and_append(writer.upper(), upper, Vec::new()).await.unwrap();
    fixture.read_values(&view, ReadTime::At(upper.previous())).await.unwrap();
    fixture.fleet.cluster.services[worker].kill();
    let gap_ends = [1, 3].map(|offset_ms| upper + Duration::from_millis(offset_ms));
    for gap_end in gap_ends {
        let mut append = writer.begin_append();
        append.set_readable_from(gap_end);
        append
            .compare_and_append(writer.upper(), gap_end + Duration::from_millis(1))
            .await
            .unwrap();
    }
    wait_until(async || fixture.get_timestamp().await > writer.upper()).await;
    fixture.fleet.spawn_worker("c1").unwrap();

    let [between_gaps, after_gaps] = gap_ends.map(ReadTime::At);
    assert_eq!(fixture.read_values(&view, after_gaps).await.unwrap(), ["first"]);
    assert_eq!(fixture.read_values(writer.source(), between_gaps).await.unwrap(), ["first"]);
    let result = fixture.read_values(&view, between_gaps).await.map_err(|error| error.kind);
    assert_ne!(result, Err(ErrorKind::Compacted), "the view skipped the time between the gaps");
    assert_eq!(result.unwrap(), ["first"]);
}

#[tokio::test]
async fn match_inputs_around_every_gap_of_a_backlog() {
    let mut fixture = Fixture::start().await;
    let worker = fixture.start_cluster();
    let client = fixture.fleet.client.clone();
    let writer = fixture.load_source("t/source", "first", fixture.get_timestamp().await).await;
    fixture.separate_source(writer.source()).await;
    let view = fixture.create_view("t/view", "union", &["t/source", "t/table"]).await;
    let downstream = fixture.create_view("t/downstream", "union", &["t/view"]).await;
    for collection in [writer.source(), &fixture.table, &view, &downstream] {
        client.set_retention(collection, HOUR).await.unwrap();
    }
    let start = fixture.get_timestamp().await.max(writer.upper());
    writer.compare_and_append(writer.upper(), start.next(), Vec::new()).await.unwrap();
    fixture.read_values(&downstream, ReadTime::At(start)).await.unwrap();
    fixture.fleet.cluster.services[worker].kill();
    let mut gaps = Vec::new();
    for index in 0..20 {
        // The table's updates in one of the gaps take several pages.
        let value = format!("table-{index}").repeat(if index == 10 { 40_000 } else { 1 });
        for diff in [2, -1, -1] {
            fixture.commit_rows(&build_rows(&value, diff)).await;
        }
        fixture.commit_rows(&build_rows(&format!("inside-{index}"), 1)).await;
        let gap_end = fixture.commit_rows(&build_rows(&format!("end-{index}"), 1)).await;
        fixture.commit_rows(&build_rows(&format!("between-{index}"), 1)).await;
        let last_commit = fixture.commit_rows(&build_rows(&format!("last-{index}"), 1)).await;
        let mut append = writer.begin_append();
        append.set_readable_from(gap_end);
        append.write(gap_end, b"key", format!("source-{index}").as_bytes(), 1);
        gaps.push((writer.upper(), gap_end));
        // A gap that starts exactly at a commit may take a rebuild.
        let upper = if index % 7 == 0 { last_commit } else { last_commit.next() };
        append.compare_and_append(writer.upper(), upper).await.unwrap();
    }
    fixture.fleet.spawn_worker("c1").unwrap();

    for output in [&view, &downstream] {
        for time in gaps.iter().flat_map(|(start, end)| [start.previous(), *end]).map(ReadTime::At)
        {
            let mut expected = fixture.read_values(writer.source(), time).await.unwrap();
            expected.extend(fixture.read_values(&fixture.table, time).await.unwrap());
            expected.sort();
            assert_eq!(fixture.read_values(output, time).await.unwrap(), expected);
        }
        let mut output_gaps = client.describe_collection(output).await.unwrap().gaps;
        output_gaps.retain(|(_, end)| *end > start);
        assert_eq!(output_gaps, gaps);
    }
}

/// The view waits for a lagging input at the end of another's gap, and that input then skips further.
async fn check_end_of_extended_gap(is_worker_replaced: bool) {
    let mut fixture = Fixture::start().await;
    let worker = fixture.start_cluster();
    let leading = fixture.load_source("t/leading", "first", fixture.get_timestamp().await).await;
    let lagging = fixture.load_source("t/lagging", "second", fixture.get_timestamp().await).await;
    let view = fixture.create_view("t/view", "union", &["t/leading", "t/lagging"]).await;
    for collection in [leading.source(), lagging.source(), &view] {
        fixture.fleet.client.set_retention(collection, HOUR).await.unwrap();
    }
    let upper = fixture.get_timestamp().await.next();
    for writer in [&leading, &lagging] {
        writer.compare_and_append(writer.upper(), upper, Vec::new()).await.unwrap();
    }
    // A read would make the view ask its inputs for progress through the present.
    let client = fixture.fleet.client.clone();
    wait_until(async || client.describe_collection(&view).await.unwrap().upper == upper).await;
    let gap_ends = [1, 2].map(|offset_ms| upper + Duration::from_millis(offset_ms));
    wait_until(async || fixture.get_timestamp().await > gap_ends[1]).await;
    let close_after_gap = async |writer: &WriteHandle, gap_end| {
        let mut append = writer.begin_append();
        append.set_readable_from(gap_end);
        append.write(gap_end, b"key", writer.source().name().as_bytes(), 1);
        append.compare_and_append(upper, Timestamp::MAX).await.unwrap();
    };
    if is_worker_replaced {
        fixture.fleet.cluster.services[worker].kill();
    }
    close_after_gap(&leading, gap_ends[0]).await;
    if is_worker_replaced {
        fixture.fleet.spawn_worker("c1").unwrap();
    }
    within_timeout(client.wait_for_reader(lagging.source(), upper)).await.unwrap();
    close_after_gap(&lagging, gap_ends[1]).await;

    let result = fixture.read_values(&view, ReadTime::At(gap_ends[1])).await.map_err(|it| it.kind);
    assert_ne!(result, Err(ErrorKind::Compacted), "the view skipped the end of the gap");
    assert_eq!(result.unwrap(), ["first", "second", "t/lagging", "t/leading"]);
    let result = fixture.read_values(&view, ReadTime::At(gap_ends[0])).await;
    assert_eq!(result.unwrap_err().kind, ErrorKind::Compacted);
}

#[tokio::test]
async fn compute_end_of_gap_that_a_lagging_input_extends() {
    check_end_of_extended_gap(false).await;
}

#[tokio::test]
async fn compute_end_of_gap_that_grows_during_a_rebuild() {
    check_end_of_extended_gap(true).await;
}

#[tokio::test]
async fn refuse_view_while_its_unwritten_source_has_got_offsets() {
    let mut fixture = Fixture::start().await;
    fixture.start_cluster();
    let specs = [CollectionSpec::source("t/source")];
    let source = fixture.fleet.client.create_collections(&specs).await.unwrap().remove(0);
    let view = fixture.create_view("t/view", "union", &["t/source", "t/table"]).await;
    // The worker has begun to wait for the source.
    within_timeout(fixture.fleet.client.wait_for_reader(&source, Timestamp::MIN)).await.unwrap();
    let writer = fixture.fleet.lease.open_writer(&source).await.unwrap();
    let updates = vec![(Timestamp(5), build_rows("v", 1))];
    writer.compare_and_append(Timestamp::MIN, Timestamp(10), updates).await.unwrap();
    fixture.assert_refused(&view).await;

    writer.compare_and_append(Timestamp(10), Timestamp::MAX, Vec::new()).await.unwrap();
    let read_view = async || fixture.read_values(&view, ReadTime::Latest).await;
    wait_until(async || read_view().await.is_ok_and(|values| values == ["v"])).await;
}

/// Retracts all but one of a join's 40 input rows, and waits for the view once `pause_row_count` remain.
async fn free_space_beside_join(pause_row_count: Option<usize>) {
    let mut fixture = Fixture::start().await;
    fixture.start_cluster();
    let values = Vec::from_iter((0..40).map(|index| format!("{index:02}").repeat(10_000)));
    for value in &values {
        fixture.commit_rows(&build_rows(value, 1)).await;
    }
    let mut command = common::create_command(&["tenant", "set-quota", "t", "--storage", "400kB"]);
    command.env("JOVIAL_STORE", fixture.fleet.cluster.addresses().join(","));
    common::run_command(command, "").expect_success();
    let is_over_quota = async || {
        let tenants = fixture.fleet.client.list_tenants().await.unwrap();
        tenants.iter().any(|it| it.entry.is_over_storage_quota)
    };
    wait_until(is_over_quota).await;

    // The output has 64 MB.
    let view = fixture.create_view("t/view", "join", &["t/table", "t/table"]).await;
    // The view can be computed as soon as it fits its allowance, and retained history counts against the quota.
    fixture.fleet.client.set_retention(&view, Duration::from_secs(1)).await.unwrap();
    fixture.assert_refused(&view).await;
    let has_row_count = async |row_count| {
        fixture.read_values(&view, ReadTime::Latest).await.is_ok_and(|it| it.len() == row_count)
    };
    for row_count in (1..values.len()).rev() {
        fixture.commit_rows(&build_rows(&values[row_count], -1)).await;
        if pause_row_count == Some(row_count) {
            wait_until(async || has_row_count(row_count * row_count).await).await;
        }
    }
    wait_until(async || !is_over_quota().await).await;
    wait_until(async || has_row_count(1).await).await;
}

#[tokio::test]
async fn free_space_beside_join_that_was_created_over_storage_quota() {
    free_space_beside_join(None).await;
}

#[tokio::test]
async fn free_space_beside_join_that_is_computed_within_its_allowance() {
    free_space_beside_join(Some(3)).await;
}

#[tokio::test]
async fn refuse_reads_and_release_inputs_of_view_without_allowance_for_its_retraction() {
    let mut fixture = Fixture::start().await;
    fixture.start_cluster();
    let source = fixture.load_source("t/source", "v", Timestamp::MAX).await.source().clone();
    fixture.commit_rows(&build_rows(&"v".repeat(900_000), 1)).await;
    let view = fixture.create_view("t/view", "union", &["t/source", "t/table"]).await;
    let client = &fixture.fleet.client;
    client.set_retention(&fixture.table, Duration::from_secs(1)).await.unwrap();
    assert_eq!(fixture.read_values(&view, ReadTime::Latest).await.unwrap().len(), 2);
    let mut command = common::create_command(&["tenant", "set-quota", "t", "--storage", "1"]);
    command.env("JOVIAL_STORE", fixture.fleet.cluster.addresses().join(","));
    common::run_command(command, "").expect_success();

    // Retractions of absent rows use up the allowance.
    let specs = [CollectionSpec::table("t/other")];
    let other = client.create_collections(&specs).await.unwrap().remove(0);
    assert_eq!(other.partition(), view.partition());
    let mut row_count = 0u32;
    let mut is_refused = async |value: &[u8], diff| {
        row_count += 1;
        let mut transaction = fixture.fleet.lease.begin_transaction();
        transaction.write(&other, &row_count.to_be_bytes(), value, diff);
        transaction.commit().await.is_err_and(|error| error.to_string().contains("storage quota"))
    };
    wait_until(async || is_refused(b"", 1).await).await;
    wait_until(async || is_refused(&[0; 200_000], -1).await).await;

    fixture.drop_collection(&source).await;
    let dropped_at = fixture.get_timestamp().await;
    fixture.assert_refused(&view).await;
    let get_since = async || client.describe_collection(&fixture.table).await.unwrap().since;
    wait_until(async || get_since().await > dropped_at).await;
}
