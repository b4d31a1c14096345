//! Backups to an object store that fails, repeats and delays requests, or is full.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use jovial_backup::object_store::memory::InMemory;
use jovial_backup::object_store::path::Path;
use jovial_backup::object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use jovial_backup::{
    BackupLocation, ContinuousBackup, ContinuousOptions, Progress, Scope, run_continuous_backup,
};
use jovial_client::{Collection, CollectionSpec, ErrorKind, Lease, Timestamp};
use jovial_services::CancellationToken;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::Notify;

use crate::common::{TIMEOUT, TestCluster};
use crate::{extract_backup, get_since, open_lease};

const ROW_BYTES: usize = 1 << 19;

#[derive(Clone, Copy)]
pub enum Fault {
    None,
    FailBefore,
    FailAfter,
    Delay(Duration),
}

/// It gets the verb and the path of a request.
type ChooseFault = dyn FnMut(&str, &Path) -> Fault + Send;

#[derive(Clone, Default)]
struct Faults(Option<Arc<Mutex<ChooseFault>>>);

impl fmt::Debug for Faults {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Faults")
    }
}

impl Faults {
    async fn apply<T>(
        &self,
        verb: &str,
        path: &Path,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let fault =
            self.0.as_ref().map_or(Fault::None, |choose| choose.lock().unwrap()(verb, path));
        match fault {
            Fault::None => return request.await,
            Fault::Delay(duration) => {
                tokio::time::sleep(duration).await;
                return request.await;
            }
            Fault::FailBefore => {}
            Fault::FailAfter => _ = request.await,
        }
        let source = Box::new(std::io::Error::from(std::io::ErrorKind::ConnectionReset));
        Err(Error::Generic { store: "memory", source })
    }
}

/// An object store in memory that applies every `PUT` twice, as a retry does.
#[derive(Debug, Default)]
pub struct FaultyObjectStore {
    objects: Arc<InMemory>,
    faults: Faults,
    delayed_path: Path,
    delayed_payload: Mutex<Option<PutPayload>>,
    put_delayed: Notify,
    is_full: AtomicBool,
}

impl FaultyObjectStore {
    pub fn with_faults(choose_fault: impl FnMut(&str, &Path) -> Fault + Send + 'static) -> Self {
        Self { faults: Faults(Some(Arc::new(Mutex::new(choose_fault)))), ..Self::default() }
    }

    /// Each `PUT` of a part takes `duration`.
    fn delay_parts(duration: Duration) -> Self {
        Self::with_faults(move |verb, path| {
            match verb == "put" && path.as_ref().starts_with("parts") {
                true => Fault::Delay(duration),
                false => Fault::None,
            }
        })
    }

    /// The first `PUT` of `path` gets no answer, and takes effect just before the second.
    fn delay_first_put(path: &str) -> Self {
        Self { delayed_path: path.into(), ..Self::default() }
    }

    async fn wait_for_delayed_put(&self) {
        self.put_delayed.notified().await;
    }

    /// Returns its objects, without the faults.
    pub fn get_objects(&self) -> Arc<InMemory> {
        Arc::clone(&self.objects)
    }

    async fn list_objects(&self, directory: &str) -> Vec<ObjectMeta> {
        self.objects.list(Some(&directory.into())).try_collect().await.unwrap()
    }
}

impl fmt::Display for FaultyObjectStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.objects.fmt(formatter)
    }
}

#[tonic::async_trait]
impl ObjectStore for FaultyObjectStore {
    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        if self.is_full.load(Ordering::Relaxed) {
            let source = Box::new(std::io::Error::from(std::io::ErrorKind::StorageFull));
            return Err(Error::Generic { store: "memory", source });
        }
        if *path == self.delayed_path {
            let delayed_payload = self.delayed_payload.lock().unwrap().replace(payload.clone());
            let Some(delayed_payload) = delayed_payload else {
                self.put_delayed.notify_one();
                return std::future::pending().await;
            };
            self.objects.put(path, delayed_payload).await?;
        }
        let put = async {
            self.objects.put_opts(path, payload.clone(), options.clone()).await?;
            self.objects.put_opts(path, payload, options).await
        };
        self.faults.apply("put", path, put).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(path, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.faults.apply("get", path, self.objects.get_opts(path, options)).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let (faults, objects) = (self.faults.clone(), self.get_objects());
        let delete = move |path: Path| {
            let (faults, objects) = (faults.clone(), Arc::clone(&objects));
            async move { faults.apply("delete", &path, objects.delete(&path)).await.map(|()| path) }
        };
        paths.and_then(delete).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (faults, path) = (self.faults.clone(), prefix.cloned().unwrap_or_default());
        let objects = self.objects.list(prefix);
        let list = async move { faults.apply("list", &path, async { Ok(objects) }).await };
        futures::stream::once(list).try_flatten().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.faults.apply("list", &Path::default(), self.objects.list_with_delimiter(prefix)).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.objects.copy_opts(from, to, options).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn continue_after_late_manifest_of_killed_run() {
    let cluster = TestCluster::start(1);
    let lease = open_lease(&cluster).await;
    let (options, shutdown) = (ContinuousOptions::default(), CancellationToken::new());
    cluster.run(&["collection", "create", "t/a"]);
    for (index, path) in ["bases/000000000000", "segments/000000000001"].into_iter().enumerate() {
        let store = Arc::new(FaultyObjectStore::delay_first_put(path));
        let location = BackupLocation::new(Arc::clone(&store) as _, "memory");
        let run_backup = |flow: ControlFlow<()>| {
            run_continuous_backup(lease.client(), &location, &options, &shutdown, move |_| Ok(flow))
        };
        tokio::select! {
            result = run_backup(ControlFlow::Continue(())) => panic!("it stopped: {result:?}"),
            () = store.wait_for_delayed_put() => {}
        }
        cluster.commit_row("t/a", &index.to_string(), "");
        run_backup(ControlFlow::Break(())).await.unwrap();

        let backup = ContinuousBackup::open(&location).await.unwrap().unwrap();
        let directory = tempfile::tempdir().unwrap();
        let extracted = backup.extract_backup(None, Scope::Store, directory.path()).await.unwrap();
        assert_eq!(extracted.summarize().row_count, index as u64 + 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn bound_the_hold_of_a_backup_that_keeps_restarting_on_a_full_location() {
    let cluster = TestCluster::start(1);
    let lease = open_lease(&cluster).await;
    cluster.run(&["collection", "create", "t/a", "--retention", "0s"]);
    let store = Arc::new(FaultyObjectStore::default());
    let location = BackupLocation::new(Arc::clone(&store) as _, "memory");
    let options = ContinuousOptions { max_hold: Duration::from_secs(2), ..Default::default() };
    let shutdown = CancellationToken::new();
    let run_backup = |flow: ControlFlow<()>| {
        let report_upper = move |_| Ok(flow);
        run_continuous_backup(lease.client(), &location, &options, &shutdown, report_upper)
    };
    run_backup(ControlFlow::Break(())).await.unwrap();
    store.is_full.store(true, Ordering::Relaxed);
    let first = cluster.commit_row("t/a", "first", "");
    while get_since(&cluster, "t/a") <= first {
        let error = run_backup(ControlFlow::Continue(())).await.unwrap_err();
        assert!(error.to_string().contains("cannot write"), "{error:#}");
        assert!(lease.client().get_timestamp().await.unwrap() < Timestamp(first) + TIMEOUT);
    }
    store.is_full.store(false, Ordering::Relaxed);
    run_backup(ControlFlow::Break(())).await.unwrap();

    let backup = ContinuousBackup::open(&location).await.unwrap().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let lost = backup.extract_backup(Some(Timestamp(first)), Scope::Store, directory.path()).await;
    assert!(lost.unwrap_err().to_string().contains("lacks an interval"));
    let latest = backup.extract_backup(None, Scope::Store, directory.path()).await.unwrap();
    assert_eq!(latest.summarize().row_count, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn repeat_each_request_that_fails_before_or_after_its_effect() {
    let cluster = TestCluster::start(1);
    let lease = open_lease(&cluster).await;
    cluster.run(&["collection", "create", "t/a"]);
    let counts = Arc::new(Mutex::new(BTreeMap::<_, usize>::new()));
    let shared_counts = Arc::clone(&counts);
    let store = Arc::new(FaultyObjectStore::with_faults(move |verb, path| {
        let mut counts = shared_counts.lock().unwrap();
        let count = counts.entry((verb.to_owned(), path.clone())).or_default();
        *count += 1;
        [Fault::FailBefore, Fault::FailAfter].get(*count - 1).copied().unwrap_or(Fault::None)
    }));
    let location = BackupLocation::new(store, "memory");
    let options = ContinuousOptions { retention: Some(Duration::ZERO), ..Default::default() };
    let (shutdown, mut row_count) = (CancellationToken::new(), 0);
    let commit_row = |_| {
        let is_deleted = |((verb, path), count): (&(String, Path), &usize)| {
            verb == "delete" && path.as_ref().starts_with("parts") && *count > 2
        };
        if counts.lock().unwrap().iter().any(is_deleted) {
            shutdown.cancel();
        } else {
            row_count += 1;
            cluster.commit_row("t/a", &row_count.to_string(), "");
        }
        Ok(ControlFlow::Continue(()))
    };
    run_continuous_backup(lease.client(), &location, &options, &shutdown, commit_row)
        .await
        .unwrap();
    assert_eq!(extract_backup(&location, None, Scope::Store).await.unwrap().row_count, row_count);
}

/// Commits `row_count` rows that do not compress, with the count `diff`.
async fn commit_large_rows(
    lease: &Lease,
    table: &Collection,
    row_count: u64,
    diff: i64,
) -> Timestamp {
    let (mut transaction, mut value) = (lease.begin_transaction(), vec![0; ROW_BYTES]);
    for index in 0..row_count {
        ChaCha8Rng::seed_from_u64(index << 32 | u64::from(table.id().0)).fill_bytes(&mut value);
        transaction.write(table, &index.to_be_bytes(), &value, diff);
    }
    transaction.commit().await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn stop_only_after_the_acknowledged_commits_or_with_an_error() {
    let cluster = TestCluster::start(1);
    let lease = open_lease(&cluster).await;
    let table =
        lease.client().create_collections(&[CollectionSpec::table("t/a")]).await.unwrap().remove(0);
    let run_backup = async |part_duration| {
        let location =
            BackupLocation::new(Arc::new(FaultyObjectStore::delay_parts(part_duration)), "memory");
        let (options, shutdown) = (ContinuousOptions::default(), CancellationToken::new());
        shutdown.cancel();
        let report_progress = |_| Ok(ControlFlow::Continue(()));
        run_continuous_backup(lease.client(), &location, &options, &shutdown, report_progress)
            .await?;
        extract_backup(&location, None, Scope::Store).await
    };
    // Nine parts take three rounds of uploads, which together outlast the timeout of a stop.
    commit_large_rows(&lease, &table, 70, 1).await;
    let (slow, stalled) = tokio::join!(run_backup(Duration::from_secs(4)), run_backup(2 * TIMEOUT));
    assert_eq!(slow.unwrap().row_count, 70);
    let error = stalled.unwrap_err().downcast::<jovial_client::Error>().unwrap();
    assert_eq!(error.kind, ErrorKind::Unavailable);
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_the_progress_of_a_first_copy_that_is_interrupted() {
    let cluster = TestCluster::start(1);
    let lease = open_lease(&cluster).await;
    let options = ContinuousOptions { max_hold: Duration::from_secs(1), ..Default::default() };
    let shutdown = CancellationToken::new();
    let run_backup = async |location: &BackupLocation| {
        let report_progress = |progress: Progress| {
            assert_eq!(progress.uncovered, []);
            Ok(ControlFlow::Break(()))
        };
        run_continuous_backup(lease.client(), location, &options, &shutdown, report_progress).await
    };
    // A segment starts copies for 250 ms, and stops reading while its uploads wait. How many it starts
    // depends on the order of the first pages, so tables are added until one segment leaves some.
    let mut table_count = 0;
    let (store, location) = loop {
        assert!(table_count < 80, "one segment has copied everything: table_count={table_count}");
        let names = (table_count..table_count + 20).map(|index| format!("t/{index}"));
        let specs = Vec::from_iter(names.map(CollectionSpec::table));
        for table in lease.client().create_collections(&specs).await.unwrap() {
            commit_large_rows(&lease, &table, 8, 1).await;
        }
        table_count += specs.len() as u64;
        let store = Arc::new(FaultyObjectStore::delay_parts(Duration::from_millis(300)));
        let location = BackupLocation::new(Arc::clone(&store) as _, "memory");
        let wait_for_base = async {
            while store.list_objects("bases").await.is_empty() {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::select! {
            result = run_backup(&location) => {
                result.unwrap();
                continue;
            }
            () = wait_for_base => {}
        }
        if let Err(error) = extract_backup(&location, None, Scope::Store).await {
            assert!(error.to_string().contains("was waiting for its copy"), "{error:#}");
            break (store, location);
        }
    };

    run_backup(&location).await.unwrap();
    let row_count = extract_backup(&location, None, Scope::Store).await.unwrap().row_count;
    assert_eq!(row_count, 8 * table_count);
    let part_bytes: u64 = store.list_objects("parts").await.iter().map(|it| it.size).sum();
    assert!(part_bytes < (row_count + 1) * ROW_BYTES as u64, "part_bytes={part_bytes}");
}

#[tokio::test(flavor = "multi_thread")]
async fn skip_and_report_the_history_that_a_slow_location_cannot_take() {
    let cluster = TestCluster::start(1);
    let lease = open_lease(&cluster).await;
    let specs =
        ["t/busy", "t/idle"].map(|it| CollectionSpec::table(it).with_retention(Duration::ZERO));
    let table = lease.client().create_collections(&specs).await.unwrap().remove(0);
    cluster.commit_row("t/idle", "key", "");
    let store = Arc::new(FaultyObjectStore::delay_parts(Duration::from_secs(1)));
    let location = BackupLocation::new(store, "memory");
    let options = ContinuousOptions { max_hold: Duration::from_secs(2), ..Default::default() };
    let (client, shutdown) =
        (lease.client().with_timeout(options.max_hold), CancellationToken::new());
    let (started, mut gaps) = (Notify::new(), Vec::new());
    let record_gaps = |Progress { uncovered, .. }| {
        started.notify_one();
        gaps.extend(uncovered.into_iter().filter(|gap| gap.collections.contains(&table.id())));
        Ok(if gaps.is_empty() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
    };
    // The location takes at most 16 MiB a second, so a segment with one of these pairs takes over 4 s.
    let overwrite_rows = async {
        started.notified().await;
        commit_large_rows(&lease, &table, 100, 1).await;
        commit_large_rows(&lease, &table, 100, -1).await;
        tokio::time::sleep(TIMEOUT).await;
    };
    tokio::select! {
        result = run_continuous_backup(&client, &location, &options, &shutdown, record_gaps) => result.unwrap(),
        () = overwrite_rows => panic!("the backup has released no history"),
    }
    let timestamp = Some(gaps[0].start);
    let error = extract_backup(&location, timestamp, Scope::Store).await.unwrap_err();
    assert!(error.to_string().contains("interval of t/busy"), "{error:#}");
    assert_eq!(
        extract_backup(&location, timestamp, Scope::Collection("t/idle")).await.unwrap().row_count,
        1
    );
    extract_backup(&location, None, Scope::Store).await.unwrap();
}
