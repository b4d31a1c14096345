//! Replacements that are cancelled, fail or never hydrate.

use jovial_client::WriteHandle;
use jovial_services::{ViewState, wait_for_replacement};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

impl Fixture {
    /// Creates an unwritten source, for which a replacement that reads it waits.
    async fn create_source(&self, name: &str) -> WriteHandle {
        let specs = [CollectionSpec::source(name)];
        let source = self.fleet.client.create_collections(&specs).await.unwrap().remove(0);
        self.fleet.lease.open_writer(&source).await.unwrap()
    }

    /// Begins a replacement that counts `t/input` twice, and waits until it hydrates from `source`.
    async fn begin_waiting_replacement(&self, source: &WriteHandle) -> ViewDefinition {
        let inputs = ["t/input", "t/input", source.source().name()];
        let view = self.begin_replacement("count", &inputs).await.unwrap();
        self.fleet.client.wait_for_reader(source.source(), Timestamp::MIN).await.unwrap();
        view
    }

    /// Waits until no worker runs a definition that reads `source`.
    async fn wait_for_release(&self, source: &WriteHandle, worker: LeaseId) {
        let sources = std::slice::from_ref(source.source());
        let is_released = async || {
            let holds = self.fleet.client.list_holds(sources).await.unwrap();
            holds.iter().all(|hold| hold.lease != worker)
        };
        wait_until("the end of the replica", is_released).await;
    }

    async fn get_revision(&self) -> u64 {
        self.fleet.client.describe_collection(&self.view).await.unwrap().revision
    }

    async fn commit_diff(&self, diff: i64) -> Timestamp {
        let mut transaction = self.fleet.lease.begin_transaction();
        transaction.write(&self.input, b"key", b"value", diff);
        transaction.commit().await.unwrap()
    }
}

async fn close_source(source: &WriteHandle) {
    source.compare_and_append(Timestamp::MIN, Timestamp::MAX, Vec::new()).await.unwrap();
}

#[tokio::test]
async fn never_apply_replacement_that_was_cancelled_without_a_controller() {
    let mut fixture = Fixture::start().await;
    let [controller, worker] = fixture.start_cluster().await;
    let worker = fixture.wait_for_hold(worker).await;
    let source = fixture.create_source("t/source").await;
    let cancelled = fixture.begin_waiting_replacement(&source).await;
    fixture.send_signal(controller, Signal::SIGKILL);
    fixture.replace_view("count", &["t/input"]).await.unwrap();
    let error = wait_for_replacement(&fixture.fleet.lease, &cancelled).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Conflict, "{error}");

    close_source(&source).await;
    tokio::select! {
        () = fixture.wait_for_release(&source, worker) => {}
        () = wait_until("a revision", async || fixture.get_revision().await != 0) => {}
    }
    fixture.assert_history(&[fixture.commit_row().await]).await;
}

#[tokio::test]
async fn fence_exclusive_handle_before_a_cancellation_returns() {
    let mut fixture = Fixture::start().await;
    fixture.start_cluster().await;
    let source = fixture.create_source("t/source").await;
    let cancelled = fixture.begin_waiting_replacement(&source).await;
    let worker = fixture.fleet.cluster.services.len() - 1;
    fixture.send_signal(worker, Signal::SIGKILL);

    // This is the handle of a replica that has checked its definition, and has yet to append.
    let writer = fixture.fleet.lease.open_writer(&fixture.view).await.unwrap();
    let writer = writer.with_revision(cancelled.revision);
    fixture.replace_view("count", &["t/input"]).await.unwrap();
    let append = writer.compare_and_append(writer.upper(), writer.upper().next(), Vec::new());
    assert_eq!(
        append.await.map_err(|it| jovial_client::Error::from(it).kind),
        Err(ErrorKind::Fenced)
    );
}

#[tokio::test]
async fn never_retry_failed_replacement_on_another_worker() {
    let mut fixture = Fixture::start().await;
    let [_, worker] = fixture.start_cluster().await;
    // The square of this count exceeds 2^63.
    fixture.commit_diff(1 << 32).await;
    let failed = fixture.begin_replacement("join", &["t/input", "t/input"]).await.unwrap();
    let has_failed = async || {
        matches!(fixture.get_status().await.replacement, Some((_, ViewState::Failed { .. })))
    };
    wait_until("the failure", has_failed).await;
    let cause = fixture.get_status().await.cause.unwrap();
    assert!(cause.contains("overflow") && !cause.contains("key"), "{cause}");
    let retracted_at = fixture.commit_diff(1 - (1 << 32)).await;
    fixture.assert_history(&[retracted_at]).await;

    fixture.send_signal(worker, Signal::SIGKILL);
    let worker = fixture.fleet.spawn_worker("c1").unwrap();
    fixture.wait_for_hold(worker).await;
    fixture.assert_history(&[retracted_at, fixture.commit_row().await]).await;
    let error = wait_for_replacement(&fixture.fleet.lease, &failed).await.unwrap_err();
    assert!(error.kind == ErrorKind::Invalid && error.message.contains("overflow"), "{error}");
    assert_eq!(fixture.get_revision().await, 0);

    // The record of the failure goes with its definition.
    let client = &fixture.fleet.client;
    let targets =
        [ReadTarget::all(&client.resolve_collection("system/replicas.c1").await.unwrap())];
    let is_removed = async || {
        let snapshot = client.read(&targets, ReadTime::Latest).await.unwrap();
        snapshot.rows(0).all(|row| !row.key.starts_with(b"failure/"))
    };
    wait_until("the removal", is_removed).await;
}

#[tokio::test]
async fn fail_and_resume_views_beside_replacement_that_never_hydrates() {
    let mut fixture = Fixture::start().await;
    fixture.start_cluster().await;
    fixture.replace_view("join", &["t/input", "t/input"]).await.unwrap();
    let downstream = create_view(&fixture.fleet, "t/downstream", "c1", &["t/view"]).await;
    let source = fixture.create_source("t/source").await;
    let successor = fixture.begin_waiting_replacement(&source).await;

    let overflow_time = ReadTime::At(fixture.commit_diff(1 << 32).await);
    for view in [&fixture.view, &downstream] {
        let error = fixture.read_count(view, overflow_time).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Compacted, "{error}");
    }
    fixture.commit_diff(1 - (1 << 32)).await;
    let read_latest = async || fixture.read_count(&downstream, ReadTime::Latest).await;
    wait_until("the recomputation", async || read_latest().await.is_ok()).await;

    // The replacement outlasts its predecessor's gap.
    close_source(&source).await;
    wait_for_replacement(&fixture.fleet.lease, &successor).await.unwrap();
    assert_eq!(fixture.read_count(&fixture.view, ReadTime::Latest).await.unwrap(), ["2"]);
}

#[tokio::test]
async fn report_replacement_after_end_of_lease_and_after_a_later_one() {
    let mut fixture = Fixture::start().await;
    fixture.start_cluster().await;
    let options = LeaseOptions::new(OwnerKind::Client, "replacer");
    let lease = fixture.fleet.client.open_lease(options).await.unwrap();
    lease.clone().close().await.unwrap();
    let view = fixture.begin_replacement("union", &["t/input"]).await.unwrap();
    assert_eq!(wait_for_replacement(&lease, &view).await, Ok(()));
    fixture.replace_view("sum", &["t/input"]).await.unwrap();
    assert_eq!(wait_for_replacement(&lease, &view).await, Ok(()));
}

/// The model is the set of reported outcomes: the output has had exactly the successful revisions.
#[tokio::test]
async fn apply_exactly_the_replacements_that_succeed_among_random_cancellations() {
    let mut fixture = Fixture::start().await;
    fixture.start_replicas(2).await;
    let (fixture, mut rng) = (&fixture, ChaCha8Rng::seed_from_u64(1));
    let (mut views, mut commits) = (Vec::new(), vec![fixture.commit_row().await]);
    for index in 0..60 {
        // The workers refuse "median". The delay races the next call against the takeover.
        let plan = if rng.random_range(0..5) == 0 { "median" } else { "count" };
        let inputs = vec!["t/input"; if rng.random_bool(0.5) { 1 } else { 2 + index }];
        views.push(fixture.begin_replacement(plan, &inputs).await.unwrap());
        tokio::time::sleep(Duration::from_micros(1 << rng.random_range(8..18))).await;
        commits.push(fixture.commit_row().await);
    }
    let mut expected = std::collections::BTreeMap::from([(0, 1)]);
    for view in &views {
        match wait_for_replacement(&fixture.fleet.lease, view).await {
            Ok(()) => _ = expected.insert(view.revision, view.inputs.len()),
            Err(error) => {
                assert!(matches!(error.kind, ErrorKind::Conflict | ErrorKind::Invalid), "{error}");
            }
        }
    }
    commits.push(fixture.commit_row().await);
    fixture.read_count(&fixture.view, ReadTime::Latest).await.unwrap();
    let description = fixture.fleet.client.describe_collection(&fixture.view).await.unwrap();
    let history = description.revision_history;
    let actual = Vec::from_iter(history.iter().map(|(_, revision)| *revision));
    assert_eq!(actual, Vec::from_iter(expected.keys().copied()));
    for (timestamp, commit_count) in commits.iter().zip(1..) {
        let (_, revision) = history.iter().rfind(|(start, _)| start <= timestamp).unwrap();
        let count = fixture.read_count(&fixture.view, ReadTime::At(*timestamp)).await;
        assert_eq!(count, Ok(vec![(commit_count * expected[revision]).to_string()]));
    }
}
