//! Views through the failures of workers, controllers and whole clusters.

mod renames;
mod replacement;
mod replicas;
mod succession;
mod tenants;

use std::path::Path;
use std::time::Duration;

use jovial_client::{
    Collection, CollectionSpec, Epoch, ErrorKind, HoldMode, LeaseId, LeaseOptions, ListenStart,
    OwnerKind, ReadTarget, ReadTime, Result, Row, Timestamp,
};
use jovial_cluster::Signal;
use jovial_services::{
    OperatorWorkload, ViewDefinition, ViewSpec, create_views, define_views, drop_view,
    list_assignments, list_views,
};
use jovial_services_bench::Fleet;
use jovial_services_bench::views::{check_view, start_hanging_controller};

const TIMEOUT: Duration = Duration::from_secs(90);
const SHORT_LEASE: [&str; 2] = ["--lease", "3s"];

/// The table `t/input`, which keeps no history by itself, and its count `t/view` on cluster `c1`.
struct Fixture {
    fleet: Fleet,
    input: Collection,
    view: Collection,
}

async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let result = tokio::time::timeout(TIMEOUT, wait).await;
    result.unwrap_or_else(|_| panic!("timed out waiting for {description}"));
}

async fn create_view(fleet: &Fleet, name: &str, cluster: &str, inputs: &[&str]) -> Collection {
    let inputs = inputs.iter().map(ToString::to_string).collect();
    let spec =
        ViewSpec { name: name.into(), cluster: cluster.into(), plan: "count".into(), inputs };
    create_views(&fleet.lease, &OperatorWorkload, &[spec]).await.unwrap();
    let view = fleet.client.resolve_collection(name).await.unwrap();
    fleet.client.set_retention(&view, 10 * TIMEOUT).await.unwrap();
    view
}

impl Fixture {
    async fn start() -> Self {
        let mut fleet = Fleet::start(Path::new(env!("CARGO_BIN_EXE_jovial")), 1).await.unwrap();
        fleet.client = fleet.client.with_timeout(TIMEOUT);
        fleet.lease = fleet.lease.with_timeout(TIMEOUT);
        let spec = CollectionSpec::table("t/input").with_retention(Duration::ZERO);
        let input = fleet.client.create_collections(&[spec]).await.unwrap().remove(0);
        let view = create_view(&fleet, "t/view", "c1", &["t/input"]).await;
        Self { fleet, input, view }
    }

    /// Starts a controller and a worker, and waits until the view runs. Returns their indexes.
    async fn start_cluster(&mut self) -> [usize; 2] {
        let controller = self.fleet.spawn_controller("c1", &SHORT_LEASE).unwrap();
        let worker = self.fleet.spawn_worker("c1").unwrap();
        self.read_count(&self.view, ReadTime::Latest).await.unwrap();
        self.wait_for_hold(controller).await;
        [controller, worker]
    }

    fn send_signal(&mut self, service_index: usize, signal: Signal) {
        self.fleet.cluster.services[service_index].send_signal(signal);
    }

    /// Adds one to the count of the only key.
    async fn commit_row(&self) -> Timestamp {
        let mut transaction = self.fleet.lease.begin_transaction();
        transaction.write(&self.input, b"key", b"value", 1);
        transaction.commit().await.unwrap()
    }

    async fn read_count(&self, view: &Collection, time: ReadTime) -> Result<Vec<String>> {
        let snapshot = self.fleet.client.read(&[ReadTarget::all(view)], time).await?;
        assert!(snapshot.rows(0).all(|row| row.diff == 1), "{snapshot:?}");
        Ok(snapshot.rows(0).map(|row| String::from_utf8_lossy(row.value).into()).collect())
    }

    /// Asserts that the view was computed at each of `commits`, which are all the commits so far.
    async fn assert_history(&self, commits: &[Timestamp]) {
        for (index, timestamp) in commits.iter().enumerate() {
            let actual = self.read_count(&self.view, ReadTime::At(*timestamp)).await;
            assert_eq!(actual, Ok(vec![(index + 1).to_string()]));
        }
    }

    async fn list_holders(&self) -> Vec<LeaseId> {
        let holds = self.fleet.client.list_holds(std::slice::from_ref(&self.input)).await.unwrap();
        holds.iter().map(|hold| hold.lease).collect()
    }

    /// Waits until the service holds the input, and returns its lease.
    async fn wait_for_hold(&self, service_index: usize) -> LeaseId {
        let pid = self.fleet.cluster.services[service_index].pid();
        let mut membership = self.fleet.client.watch_membership(Some("c1"));
        let lease = loop {
            let members = membership.next_membership().await.unwrap().members;
            if let Some(member) = members.iter().find(|member| member.pid == pid) {
                break member.lease;
            }
        };
        wait_until("a hold", async || self.list_holders().await.contains(&lease)).await;
        lease
    }

    async fn wait_for_compaction(&self, timestamp: Timestamp) {
        let get_since =
            async || self.fleet.client.describe_collection(&self.input).await.unwrap().since;
        wait_until("compaction", async || get_since().await > timestamp).await;
    }

    async fn wait_for_epoch(&self, epoch: Epoch) {
        let get_assignments = async || list_assignments(&self.fleet.client, "c1").await.unwrap();
        wait_until("an epoch", async || get_assignments().await.iter().any(|a| a.epoch >= epoch))
            .await;
    }
}

#[tokio::test]
async fn resume_at_upper_after_worker_is_killed_or_paused() {
    let mut fixture = Fixture::start().await;
    let [_, mut worker] = fixture.start_cluster().await;
    let mut commits = vec![fixture.commit_row().await];
    for signal in [Signal::SIGKILL, Signal::SIGTERM, Signal::SIGSTOP] {
        let old_worker = worker;
        fixture.send_signal(old_worker, signal);
        commits.push(fixture.commit_row().await);
        worker = fixture.fleet.spawn_worker("c1").unwrap();
        fixture.wait_for_hold(worker).await;
        commits.push(fixture.commit_row().await);
        fixture.assert_history(&commits).await;
        fixture.send_signal(old_worker, Signal::SIGCONT);
    }
    // The paused worker's appends are fenced. It registers again, and can then take over.
    commits.push(fixture.commit_row().await);
    fixture.send_signal(worker, Signal::SIGKILL);
    commits.push(fixture.commit_row().await);
    fixture.assert_history(&commits).await;
}

#[tokio::test]
async fn keep_inputs_held_by_standby_after_controller_and_worker_crash() {
    let mut fixture = Fixture::start().await;
    let [controller, worker] = fixture.start_cluster().await;
    let standby = fixture.fleet.spawn_controller("c1", &SHORT_LEASE).unwrap();
    let standby_lease = fixture.wait_for_hold(standby).await;
    fixture.send_signal(controller, Signal::SIGKILL);
    fixture.send_signal(worker, Signal::SIGKILL);
    let commits = [fixture.commit_row().await, fixture.commit_row().await];
    wait_until("the release", async || fixture.list_holders().await == [standby_lease]).await;
    fixture.fleet.spawn_worker("c1").unwrap();
    fixture.assert_history(&commits).await;
    fixture.wait_for_compaction(commits[1]).await;
}

#[tokio::test]
async fn continue_after_store_outage_longer_than_leases() {
    let mut fixture = Fixture::start().await;
    fixture.start_cluster().await;
    let mut commits = vec![fixture.commit_row().await];
    fixture.fleet.cluster.nodes[0].kill();
    tokio::time::sleep(Duration::from_secs(12)).await;
    fixture.fleet.cluster.nodes[0].restart().unwrap();
    commits.push(fixture.commit_row().await);
    fixture.assert_history(&commits).await;
    let second_view = create_view(&fixture.fleet, "t/second", "c1", &["t/input"]).await;
    assert_eq!(fixture.read_count(&second_view, ReadTime::Latest).await.unwrap(), ["2"]);
}

#[tokio::test]
async fn read_latest_at_end_of_long_chain() {
    let mut fixture = Fixture::start().await;
    fixture.start_cluster().await;
    fixture.commit_row().await;
    let mut view = fixture.view.clone();
    for index in 1..32 {
        view = create_view(&fixture.fleet, &format!("t/view{index}"), "c1", &[view.name()]).await;
    }
    for _ in 0..3 {
        assert_eq!(fixture.read_count(&view, ReadTime::Latest).await.unwrap(), ["1"]);
    }
    let inputs = vec![view.name().to_owned()];
    let spec =
        ViewSpec { name: "t/view32".into(), cluster: "c1".into(), plan: "count".into(), inputs };
    let error = create_views(&fixture.fleet.lease, &OperatorWorkload, &[spec]).await.unwrap_err();
    assert!(error.message.contains("max_depth=32"), "{error}");
}

#[tokio::test]
async fn hand_over_without_restarting_views() {
    let mut fixture = Fixture::start().await;
    let [controller, _] = fixture.start_cluster().await;
    let standby = fixture.fleet.spawn_controller("c1", &SHORT_LEASE).unwrap();
    fixture.wait_for_hold(standby).await;
    let client = fixture.fleet.client.clone();
    let writer = client.describe_collection(&fixture.view).await.unwrap().writer;
    fixture.send_signal(controller, Signal::SIGTERM);

    let second_view = create_view(&fixture.fleet, "t/second", "c1", &["t/view"]).await;
    let commits = [fixture.commit_row().await];
    assert_eq!(fixture.read_count(&second_view, ReadTime::Latest).await.unwrap(), ["1"]);
    fixture.wait_for_epoch(Epoch(2)).await;
    let process = &mut fixture.fleet.cluster.services[controller];
    assert!(process.wait_for_exit(std::time::Instant::now() + TIMEOUT).unwrap().success());
    fixture.assert_history(&commits).await;
    assert_eq!(client.describe_collection(&fixture.view).await.unwrap().writer, writer);
}

#[tokio::test]
async fn release_holds_of_hung_controller() {
    let mut fixture = Fixture::start().await;
    let hang = start_hanging_controller(&fixture.fleet, "c1".into());
    let worker = fixture.fleet.spawn_worker("c1").unwrap();
    let worker_lease = fixture.wait_for_hold(worker).await;
    wait_until("both holds", async || fixture.list_holders().await.len() == 2).await;
    hang.cancel();
    // A new member makes the controller call its workload, which now blocks.
    fixture.fleet.spawn_worker("c1").unwrap();
    wait_until("the release", async || fixture.list_holders().await == [worker_lease]).await;
    fixture.assert_history(&[fixture.commit_row().await]).await;
    fixture.fleet.spawn_controller("c1", &[]).unwrap();
    fixture.wait_for_epoch(Epoch(2)).await;
}

/// `should_close_lease` selects a creator that exits after the call, as the CLI does.
async fn assert_new_view_outlasts_controller_pause(should_close_lease: bool) {
    let mut fixture = Fixture::start().await;
    let controller = fixture.fleet.spawn_controller("c1", &[]).unwrap();
    fixture.fleet.spawn_worker("c1").unwrap();
    fixture.read_count(&fixture.view, ReadTime::Latest).await.unwrap();
    let client = fixture.fleet.client.clone();
    let specs = ["t/new_input", "t/unheld"]
        .map(|name| CollectionSpec::table(name).with_retention(Duration::ZERO));
    let tables = client.create_collections(&specs).await.unwrap();
    let lease = client.open_lease(LeaseOptions::new(OwnerKind::Client, "creator")).await.unwrap();

    fixture.send_signal(controller, Signal::SIGSTOP);
    let (name, inputs) = ("t/new_view".into(), vec!["t/new_input".into()]);
    let spec = ViewSpec { name, cluster: "c1".into(), plan: "count".into(), inputs };
    create_views(&lease, &OperatorWorkload, &[spec]).await.unwrap();
    if should_close_lease {
        lease.close().await.unwrap();
    }
    let view = client.resolve_collection("t/new_view").await.unwrap();
    client.set_retention(&view, 10 * TIMEOUT).await.unwrap();
    fixture.input = tables[0].clone();
    let committed_at = fixture.commit_row().await;
    // The margin covers the tables' partitions, which advance their sinces independently.
    let expected_since = committed_at + Duration::from_secs(3);
    let get_since = async || client.describe_collection(&tables[1]).await.unwrap().since;
    wait_until("compaction", async || get_since().await > expected_since).await;
    fixture.send_signal(controller, Signal::SIGCONT);

    assert_eq!(fixture.read_count(&view, ReadTime::At(committed_at)).await.unwrap(), ["1"]);
}

#[tokio::test]
async fn keep_first_timestamps_of_view_while_controller_is_paused() {
    assert_new_view_outlasts_controller_pause(false).await;
}

#[tokio::test]
async fn keep_first_timestamps_of_view_after_its_creator_closes_lease() {
    assert_new_view_outlasts_controller_pause(true).await;
}

#[tokio::test]
async fn release_creation_hold_if_cluster_has_no_controller() {
    let mut fixture = Fixture::start().await;
    fixture.wait_for_compaction(fixture.commit_row().await).await;
    fixture.start_cluster().await;
    assert_eq!(fixture.read_count(&fixture.view, ReadTime::Latest).await.unwrap(), ["1"]);
}

#[tokio::test]
async fn report_no_replacement_when_a_new_view_is_read_at_zero() {
    let mut fixture = Fixture::start().await;
    for is_computed in [false, true] {
        if is_computed {
            fixture.start_cluster().await;
            fixture.read_count(&fixture.view, ReadTime::Latest).await.unwrap();
        }
        let view = fixture.fleet.client.resolve_collection(fixture.view.name()).await.unwrap();
        let error = fixture.read_count(&view, ReadTime::At(Timestamp::MIN)).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Compacted);
        assert!(error.message.contains("is a view"), "is_computed={is_computed}, error={error}");
    }
}

#[tokio::test]
async fn recompute_after_silence_and_refuse_skipped_timestamps() {
    let mut fixture = Fixture::start().await;
    let services = fixture.start_cluster().await;
    let downstream = create_view(&fixture.fleet, "t/downstream", "c2", &["t/view", "t/view"]).await;
    fixture.fleet.spawn_controller("c2", &[]).unwrap();
    fixture.fleet.spawn_worker("c2").unwrap();
    let before = fixture.commit_row().await;
    assert_eq!(fixture.read_count(&downstream, ReadTime::At(before)).await.unwrap(), ["2"]);

    for service in services {
        fixture.send_signal(service, Signal::SIGSTOP);
    }
    let (skipped, last) = (fixture.commit_row().await, fixture.commit_row().await);
    fixture.wait_for_compaction(last).await;
    for service in services {
        fixture.send_signal(service, Signal::SIGCONT);
    }

    for (view, expected_before, expected_after) in
        [(&fixture.view, "1", "3"), (&downstream, "2", "2")]
    {
        let error = fixture.read_count(view, ReadTime::At(skipped)).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Compacted, "{error}");
        assert_eq!(
            fixture.read_count(view, ReadTime::At(before)).await.unwrap(),
            [expected_before]
        );
        assert_eq!(fixture.read_count(view, ReadTime::Latest).await.unwrap(), [expected_after]);
        let targets = [ReadTarget::all(view)];
        let mut listen =
            fixture.fleet.lease.listen(&targets, ListenStart::After(before)).await.unwrap();
        let error = loop {
            match listen.next_batch().await {
                Ok(batch) => assert!(batch.upper <= skipped, "{batch:?}"),
                Err(error) => break error,
            }
        };
        assert_eq!(error.kind, ErrorKind::Compacted, "{error}");
    }
    let after = ReadTime::At(fixture.commit_row().await);
    assert_eq!(fixture.read_count(&fixture.view, after).await.unwrap(), ["4"]);
}

#[tokio::test]
async fn maintain_view_of_snapshot_larger_than_one_request() {
    let mut fixture = Fixture::start().await;
    let lease = fixture.fleet.lease.clone();
    let sinces = [(fixture.input.clone(), Timestamp::MIN)];
    let _hold = lease.acquire_holds(&sinces, HoldMode::AtLeast).await.unwrap();
    let [_, worker] = fixture.start_cluster().await;
    for _ in 0..2 {
        let mut transaction = lease.begin_transaction();
        for index in 0..6000 {
            transaction.write(&fixture.input, format!("{index:01000}").as_bytes(), b"", 1);
        }
        let time = ReadTime::At(transaction.commit().await.unwrap());
        let inputs = [fixture.input.clone()];
        assert_eq!(check_view(&lease, &fixture.view, "count", &inputs, time).await, Ok(None));
        fixture.fleet.cluster.services[worker].restart().unwrap();
    }
}

#[tokio::test]
async fn release_inputs_when_view_or_its_source_is_dropped() {
    let mut fixture = Fixture::start().await;
    fixture.start_cluster().await;
    let (client, lease) = (&fixture.fleet.client, &fixture.fleet.lease);
    let reader = create_view(&fixture.fleet, "t/reader", "c1", &["t/view", "t/input"]).await;
    fixture.read_count(&reader, ReadTime::Latest).await.unwrap();
    assert_eq!(drop_view(lease, "t/view").await.unwrap_err().kind, ErrorKind::Conflict);
    assert_eq!(drop_view(lease, "t/input").await.unwrap_err().kind, ErrorKind::NotFound);
    drop_view(lease, "t/reader").await.unwrap();

    client.drop_collections(std::slice::from_ref(&fixture.view)).await.unwrap();
    wait_until("the release", async || fixture.list_holders().await.is_empty()).await;
    assert_eq!(list_views(client).await, Ok(vec![]));
    drop_view(lease, "t/view").await.unwrap();
    wait_until("no assignments", async || list_assignments(client, "c1").await == Ok(vec![])).await;
}

#[tokio::test]
async fn refuse_reads_during_overflow_and_recover_after_it() {
    let mut fixture = Fixture::start().await;
    fixture.start_cluster().await;
    let (lease, inputs) = (&fixture.fleet.lease, vec!["t/input".to_owned(); 2]);
    let spec =
        ViewSpec { name: "t/union".into(), cluster: "c1".into(), plan: "union".into(), inputs };
    create_views(lease, &OperatorWorkload, &[spec]).await.unwrap();
    let union = lease.client().resolve_collection("t/union").await.unwrap();
    let downstream = create_view(&fixture.fleet, "t/downstream", "c1", &["t/union"]).await;
    let commit_diff = async |diff| {
        let mut transaction = lease.begin_transaction();
        transaction.write(&fixture.input, b"key", b"value", diff);
        ReadTime::At(transaction.commit().await.unwrap())
    };
    fixture.read_count(&downstream, ReadTime::Latest).await.unwrap();
    assert_eq!(fixture.read_count(&downstream, commit_diff(1).await).await.unwrap(), ["2"]);

    let overflow_time = commit_diff(i64::MAX - 1).await;
    for view in [&union, &downstream] {
        let error = fixture.read_count(view, overflow_time).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Compacted, "{error}");
    }
    let count = fixture.read_count(&fixture.view, overflow_time).await.unwrap();
    assert_eq!(count, [i64::MAX.to_string()]);

    commit_diff(3 - i64::MAX).await;
    let read_latest = async || fixture.read_count(&downstream, ReadTime::Latest).await;
    wait_until("the recomputation", async || read_latest().await.is_ok()).await;
    assert_eq!(read_latest().await.unwrap(), ["6"]);
}

#[tokio::test]
async fn refuse_reads_after_input_is_created_again_and_recompute_new_view() {
    let mut fixture = Fixture::start().await;
    fixture.start_cluster().await;
    let old_commit = ReadTime::At(fixture.commit_row().await);
    assert_eq!(fixture.read_count(&fixture.view, old_commit).await.unwrap(), ["1"]);
    let client = fixture.fleet.client.clone();
    client.drop_collections(std::slice::from_ref(&fixture.input)).await.unwrap();
    let specs = [CollectionSpec::table("t/input")];
    fixture.input = client.create_collections(&specs).await.unwrap().remove(0);
    fixture.commit_row().await;
    let new_commit = ReadTime::At(fixture.commit_row().await);
    let error = fixture.read_count(&fixture.view, new_commit).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Compacted, "{error}");

    client.drop_collections(std::slice::from_ref(&fixture.view)).await.unwrap();
    let view = create_view(&fixture.fleet, "t/view", "c1", &["t/input"]).await;
    assert_eq!(list_views(&client).await.unwrap().len(), 1);
    assert_eq!(fixture.read_count(&view, ReadTime::Latest).await.unwrap(), ["2"]);
    assert_eq!(fixture.read_count(&view, old_commit).await.unwrap_err().kind, ErrorKind::Compacted);
}

#[tokio::test]
async fn repeat_or_complete_interrupted_creation() {
    let mut fixture = Fixture::start().await;
    let (client, lease) = (fixture.fleet.client.clone(), fixture.fleet.lease.clone());
    let specs = ["t/undefined", "t/unpublished", "t/abandoned"].map(CollectionSpec::source);
    let outputs = client.create_hidden_collections(&specs).await.unwrap();
    let first_view = list_views(&client).await.unwrap().remove(0);
    let definition = ViewDefinition { output: (&outputs[1]).into(), ..first_view.clone() };
    define_views(&lease, &[definition]).await.unwrap();
    assert_eq!(list_views(&client).await.unwrap(), [first_view]);
    assert_eq!(client.list_collections(Some("t")).await.unwrap().len(), 2);

    let repeated = create_view(&fixture.fleet, "t/undefined", "c1", &["t/input"]).await;
    fixture.start_cluster().await;
    assert_eq!(list_views(&client).await.unwrap().len(), 3);
    fixture.commit_row().await;
    for view in [&repeated, &outputs[1]] {
        assert_eq!(fixture.read_count(view, ReadTime::Latest).await.unwrap(), ["1"]);
    }
    drop_view(&lease, "t/abandoned").await.unwrap();
    assert_eq!(client.list_hidden_collections(None).await, Ok(vec![]));
}

#[tokio::test]
async fn recompute_output_whose_upper_is_inside_the_gap_of_its_publication() {
    let mut fixture = Fixture::start().await;
    let (client, lease) = (fixture.fleet.client.clone(), fixture.fleet.lease.clone());
    let outputs = client.create_hidden_collections(&[CollectionSpec::source("t/early")]).await;
    let output = outputs.unwrap().remove(0);
    // A worker computes the hidden output, and appends again just after the publication.
    let (writer, upper) = (lease.open_writer(&output).await.unwrap(), fixture.commit_row().await);
    let rows = [Row { key: b"key", value: b"stale", diff: 1 }].into_iter().collect();
    writer.compare_and_append(Timestamp::MIN, upper, vec![(upper.previous(), rows)]).await.unwrap();
    client.publish_collections(std::slice::from_ref(&output)).await.unwrap();
    writer.compare_and_append(upper, upper.next(), Vec::new()).await.unwrap();
    let first_view = list_views(&client).await.unwrap().remove(0);
    define_views(&lease, &[ViewDefinition { output: (&output).into(), ..first_view }])
        .await
        .unwrap();

    fixture.start_cluster().await;
    wait_until("the view", async || fixture.read_count(&output, ReadTime::Latest).await.is_ok())
        .await;
    assert_eq!(fixture.read_count(&output, ReadTime::Latest).await.unwrap(), ["1"]);
}

#[tokio::test]
async fn recompute_view_whose_stored_output_differs_from_its_function() {
    let mut fixture = Fixture::start().await;
    let [_, worker] = fixture.start_cluster().await;
    fixture.assert_history(&[fixture.commit_row().await]).await;
    fixture.send_signal(worker, Signal::SIGKILL);
    let writer = fixture.fleet.lease.open_writer(&fixture.view).await.unwrap().mark_derived();
    let (mut batch, upper) = (writer.begin_append(), writer.upper());
    batch.write(upper, b"key", b"1", -1);
    batch.write(upper, b"key", b"5", 1);
    batch.compare_and_append(upper, upper.next()).await.unwrap();
    fixture.commit_row().await;
    fixture.fleet.spawn_worker("c1").unwrap();
    assert_eq!(fixture.read_count(&fixture.view, ReadTime::Latest).await.unwrap(), ["2"]);
}
