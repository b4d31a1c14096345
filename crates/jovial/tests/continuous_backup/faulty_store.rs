//! Backups to an object store that repeats and delays requests, or is full.

use std::fmt;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::stream::BoxStream;
use jovial_backup::object_store::memory::InMemory;
use jovial_backup::object_store::path::Path;
use jovial_backup::object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use jovial_backup::{
    BackupLocation, ContinuousBackup, ContinuousOptions, Scope, run_continuous_backup,
};
use jovial_client::Timestamp;
use jovial_services::CancellationToken;
use tokio::sync::Notify;

use crate::common::{TIMEOUT, TestCluster};
use crate::{get_since, open_lease};

/// An object store in memory that applies every `PUT` twice, as a retry does.
#[derive(Debug, Default)]
struct FaultyObjectStore {
    objects: InMemory,
    delayed_path: Path,
    delayed_payload: Mutex<Option<PutPayload>>,
    put_delayed: Notify,
    is_full: AtomicBool,
}

impl FaultyObjectStore {
    /// The first `PUT` of `path` gets no answer, and takes effect just before the second.
    fn delay_first_put(path: &str) -> Self {
        Self { delayed_path: path.into(), ..Self::default() }
    }

    async fn wait_for_delayed_put(&self) {
        self.put_delayed.notified().await;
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
            return Err(jovial_backup::object_store::Error::Generic { store: "memory", source });
        }
        if *path == self.delayed_path {
            let delayed_payload = self.delayed_payload.lock().unwrap().replace(payload.clone());
            let Some(delayed_payload) = delayed_payload else {
                self.put_delayed.notify_one();
                return std::future::pending().await;
            };
            self.objects.put(path, delayed_payload).await?;
        }
        self.objects.put_opts(path, payload.clone(), options.clone()).await?;
        self.objects.put_opts(path, payload, options).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(path, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.objects.get_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.objects.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.objects.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.objects.list_with_delimiter(prefix).await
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
