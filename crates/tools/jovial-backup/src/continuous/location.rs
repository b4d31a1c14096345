//! Where a continuous backup is kept, and the reading and writing of its objects.

use std::fmt;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt};
use jovial_client::{Error, ErrorKind};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, ObjectStore, ObjectStoreExt, PutMode, RetryConfig};
use sha2::{Digest, Sha256};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::format::Manifest;

const S3_SCHEME: &str = "s3://";
/// How long a failing request is repeated. A backup delays compaction meanwhile.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAYS: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(5));
/// The root of a file system has it.
const LOST_AND_FOUND: &str = "lost+found";
/// One request to S3 deletes this many.
const MAX_DELETED_OBJECTS: usize = 1000;
const CONCURRENT_MANIFEST_COUNT: usize = 32;

pub(super) const BASES: &str = "bases";
pub(super) const SEGMENTS: &str = "segments";
pub(super) const PARTS: &str = "parts";

/// A directory, or a prefix in an object store.
#[derive(Clone, Debug)]
pub struct BackupLocation {
    store: Arc<dyn ObjectStore>,
    name: String,
    /// Held by a request that is being repeated. It has the time at which such a one last succeeded.
    retry_turn: Arc<Mutex<Option<Instant>>>,
}

impl fmt::Display for BackupLocation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.name)
    }
}

/// Configures a client from the variables that `get_variable` returns, and from nothing else. The
/// credentials are required, so that it never asks an instance metadata service for them.
fn connect_s3(bucket: &str, get_variable: impl Fn(&str) -> Option<String>) -> Result<AmazonS3> {
    let get_variable = |name: &str| get_variable(name).filter(|value| !value.is_empty());
    let require_variable = |name: &str| {
        get_variable(name).ok_or_else(|| Error::invalid(format!("an S3 location needs {name}")))
    };
    // The library repeats only some requests, so `BackupLocation::send_request` repeats them all.
    let retry = RetryConfig { max_retries: 0, ..RetryConfig::default() };
    let mut builder = AmazonS3Builder::new()
        .with_bucket_name(bucket)
        .with_access_key_id(require_variable("AWS_ACCESS_KEY_ID")?)
        .with_secret_access_key(require_variable("AWS_SECRET_ACCESS_KEY")?)
        .with_retry(retry);
    if let Some(token) = get_variable("AWS_SESSION_TOKEN") {
        builder = builder.with_token(token);
    }
    if let Some(region) = get_variable("AWS_REGION").or_else(|| get_variable("AWS_DEFAULT_REGION"))
    {
        builder = builder.with_region(region);
    }
    let endpoint_names = ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"];
    if let Some(endpoint) = endpoint_names.into_iter().find_map(get_variable) {
        let is_http = endpoint.starts_with("http://");
        ensure!(
            is_http || endpoint.starts_with("https://"),
            "the S3 endpoint must start with https:// or http://: endpoint={endpoint:?}"
        );
        // Loading the system's certificates fails if it has none.
        let options =
            ClientOptions::new().with_allow_http(is_http).with_no_system_certificates(is_http);
        builder = builder.with_client_options(options).with_endpoint(endpoint);
    }
    // It fails only if the process has a provider already.
    #[allow(deprecated, reason = "the store's own TLS uses this provider")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    Ok(builder.build()?)
}

fn get_manifest_path(directory: &str, index: u64) -> Path {
    format!("{directory}/{index:012}").into()
}

/// Returns whether the same request may succeed later, with no operator's help.
fn is_transient(error: &object_store::Error) -> bool {
    use io::ErrorKind::{
        FileTooLarge, IsADirectory, NotADirectory, PermissionDenied, QuotaExceeded,
        ReadOnlyFilesystem, StorageFull,
    };
    let is_permanent = |cause: &io::Error| {
        matches!(
            cause.kind(),
            FileTooLarge
                | IsADirectory
                | NotADirectory
                | PermissionDenied
                | QuotaExceeded
                | ReadOnlyFilesystem
                | StorageFull
        )
    };
    matches!(error, object_store::Error::Generic { .. })
        && !anyhow::Chain::new(error).any(|cause| cause.downcast_ref().is_some_and(is_permanent))
}

fn ignore_missing<T>(result: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match result {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        result => result.map(Some),
    }
}

impl BackupLocation {
    /// Uses all of `store`. Messages call it `name`.
    pub fn new(store: Arc<dyn ObjectStore>, name: impl Into<String>) -> Self {
        Self { store, name: name.into(), retry_turn: Arc::default() }
    }

    /// Returns whether `location` is a URL, and not a directory.
    pub fn is_url(location: &std::path::Path) -> bool {
        location.to_string_lossy().contains("://")
    }

    /// Opens `s3://BUCKET/PREFIX`, or an existing directory. S3 is configured by the environment
    /// variables `AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY`, `AWS_SESSION_TOKEN`, `AWS_REGION` and
    /// `AWS_ENDPOINT_URL`.
    pub fn open(location: &std::path::Path) -> Result<Self> {
        let name = location.to_string_lossy();
        if !Self::is_url(location) {
            let store = LocalFileSystem::new_with_prefix(location);
            let store = store.with_context(|| format!("cannot open the directory {name}"))?;
            let name = std::path::absolute(location)?.display().to_string();
            return Ok(Self::new(Arc::new(store.with_fsync(true)), name));
        }
        let path = name.strip_prefix(S3_SCHEME).unwrap_or_default();
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        let is_valid = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
        ensure!(
            !bucket.is_empty() && bucket.bytes().all(is_valid),
            "a location is a directory or s3://BUCKET/PREFIX: location={name:?}"
        );
        let store = connect_s3(bucket, |name| std::env::var(name).ok())?;
        Ok(Self::new(Arc::new(PrefixStore::new(store, Path::parse(prefix)?)), name))
    }

    /// Like [`Self::open`], but creates a missing directory.
    pub async fn create(location: &std::path::Path) -> Result<Self> {
        if !Self::is_url(location) {
            crate::files::create_directory_durably(location).await?;
        }
        Self::open(location)
    }

    /// Returns a short hash of its name, which is valid in the name of a savepoint.
    pub(super) fn compute_id(&self) -> String {
        format!("{:.12x}", Sha256::digest(self.name.trim_end_matches('/')))
    }

    fn describe_failure(&self, verb: &str, path: &Path, cause: &object_store::Error) -> Error {
        use object_store::Error::{AlreadyExists, NotFound, PermissionDenied, Unauthenticated};
        let kind = match cause {
            NotFound { .. } => ErrorKind::NotFound,
            AlreadyExists { .. } => ErrorKind::AlreadyExists,
            PermissionDenied { .. } | Unauthenticated { .. } => ErrorKind::Denied,
            _ => ErrorKind::Unavailable,
        };
        Error::new(kind, format!("cannot {verb} {}/{path}: {cause}", self.name))
    }

    /// Every use of `store` goes through here. It repeats the idempotent `request` after any transient
    /// error, for `RETRY_TIMEOUT`.
    async fn send_request<T, F: Future<Output = object_store::Result<T>>>(
        &self,
        verb: &str,
        path: &Path,
        request: impl Fn() -> F,
    ) -> Result<T, Error> {
        let mut result = request().await;
        let (mut deadline, mut delay) = (Instant::now() + RETRY_TIMEOUT, RETRY_DELAYS.0);
        while let Err(error) = &result
            && is_transient(error)
            && Instant::now() < deadline
        {
            tracing::warn!(%error, "retrying to {verb} {self}/{path}");
            tokio::time::sleep(delay).await;
            delay = RETRY_DELAYS.1.min(2 * delay);
            // On a slow link, concurrent transfers would all time out again.
            let mut succeeded_at = self.retry_turn.lock().await;
            deadline = succeeded_at.map_or(deadline, |it| deadline.max(it + RETRY_TIMEOUT));
            if Instant::now() < deadline {
                result = request().await;
                *succeeded_at = result.is_ok().then(Instant::now).or(*succeeded_at);
            }
        }
        result.map_err(|error| self.describe_failure(verb, path, &error))
    }

    async fn fetch_object(&self, path: &Path) -> object_store::Result<Bytes> {
        self.store.get(path).await?.bytes().await
    }

    pub(super) async fn read_object(&self, path: &Path) -> Result<Bytes, Error> {
        self.send_request("read", path, || self.fetch_object(path)).await
    }

    pub(super) async fn write_object(&self, path: &Path, contents: Bytes) -> Result<(), Error> {
        let put = || self.store.put(path, contents.clone().into());
        self.send_request("write", path, put).await.map(drop)
    }

    /// Fails with `conflict` if another process has written the manifest of that index.
    pub(super) async fn write_manifest(&self, directory: &str, manifest: &Manifest) -> Result<()> {
        let (path, contents) =
            (get_manifest_path(directory, manifest.state.index), manifest.encode()?);
        let create = || async {
            let put = self.store.put_opts(&path, contents.clone().into(), PutMode::Create.into());
            match put.await {
                // An earlier attempt may have succeeded.
                Err(object_store::Error::AlreadyExists { source, .. }) => {
                    let existing = ignore_missing(self.fetch_object(&path).await)?;
                    // S3 also reports a conflict with a write that is still in progress.
                    let is_own = existing.map(|existing| existing == contents);
                    is_own.ok_or(object_store::Error::Generic { store: "backup", source })
                }
                result => result.map(|_| true),
            }
        };
        if !self.send_request("write", &path, create).await? {
            let message = format!("another backup is writing to {self}: it has added {path}");
            return Err(Error::new(ErrorKind::Conflict, message).into());
        }
        Ok(())
    }

    pub(super) async fn read_manifest(&self, directory: &str, index: u64) -> Result<Manifest> {
        self.try_read_manifest(directory, index).await?
    }

    /// The inner error is that of an object which was read, but is damaged.
    pub(super) async fn try_read_manifest(
        &self,
        directory: &str,
        index: u64,
    ) -> Result<Result<Manifest>> {
        let path = get_manifest_path(directory, index);
        let manifest = Manifest::decode(&self.read_object(&path).await?).and_then(|manifest| {
            ensure!(manifest.state.index == index, "it has index={}", manifest.state.index);
            Ok(manifest)
        });
        Ok(manifest.with_context(|| format!("{self}/{path} is damaged")))
    }

    pub(super) async fn has_base(&self, index: u64) -> Result<bool> {
        let path = get_manifest_path(BASES, index);
        let head = || async { ignore_missing(self.store.head(&path).await) };
        Ok(self.send_request("read", &path, head).await?.is_some())
    }

    /// Reads the segments above `after` and through `last`, in order.
    pub(super) fn read_segments(
        &self,
        after: u64,
        last: u64,
    ) -> impl Stream<Item = Result<Manifest>> {
        let reads = (after + 1..=last).map(|index| self.read_manifest(SEGMENTS, index));
        futures::stream::iter(reads).buffered(CONCURRENT_MANIFEST_COUNT)
    }

    /// Returns the objects in `directory` whose indexes are at or above `first`, in order.
    async fn list_objects(&self, directory: &str, first: u64) -> Result<Vec<(u64, Path)>> {
        let prefix = Path::from(directory);
        let parse_index = |path: &Path| path.filename()?.split('-').next()?.parse::<u64>().ok();
        let list = || {
            let listing = match first.checked_sub(1) {
                Some(after) => {
                    self.store.list_with_offset(Some(&prefix), &get_manifest_path(directory, after))
                }
                None => self.store.list(Some(&prefix)),
            };
            listing.map_ok(|it| Some((parse_index(&it.location)?, it.location))).try_collect()
        };
        let objects: Vec<_> = self.send_request("list", &prefix, list).await?;
        let mut objects = Vec::from_iter(objects.into_iter().flatten().filter(|it| it.0 >= first));
        objects.sort();
        Ok(objects)
    }

    pub(super) async fn list_bases(&self) -> Result<Vec<u64>> {
        Ok(self.list_objects(BASES, 0).await?.into_iter().map(|(index, _)| index).collect())
    }

    /// Returns the index of the last segment, or `base` if none follows it.
    pub(super) async fn find_last_segment(&self, base: u64) -> Result<u64> {
        Ok(self.list_objects(SEGMENTS, base + 1).await?.last().map_or(base, |(index, _)| *index))
    }

    /// Fails unless the location has nothing but the parts of an interrupted first base.
    pub(super) async fn ensure_unused(&self) -> Result<()> {
        let root = Path::default();
        let listing =
            self.send_request("list", &root, || self.store.list_with_delimiter(None)).await?;
        let is_own = |prefix: &Path| [PARTS, BASES, LOST_AND_FOUND].contains(&prefix.as_ref());
        // A web console creates a folder as the empty object `PREFIX/`.
        let is_marker =
            |object: &object_store::ObjectMeta| object.size == 0 && object.location == root;
        ensure!(
            listing.objects.iter().all(is_marker) && listing.common_prefixes.iter().all(is_own),
            "{self} is neither empty nor a continuous backup"
        );
        Ok(())
    }

    async fn delete_objects(&self, directory: &str, objects: Vec<(u64, Path)>) -> Result<()> {
        for batch in objects.chunks(MAX_DELETED_OBJECTS) {
            let delete = || {
                let paths = Vec::from_iter(batch.iter().map(|(_, path)| Ok(path.clone())));
                let deletions = self.store.delete_stream(futures::stream::iter(paths).boxed());
                deletions.map(ignore_missing).try_for_each(async |_| Ok(()))
            };
            self.send_request("delete", &directory.into(), delete).await?;
        }
        Ok(())
    }

    /// Deletes the parts of `index` whose names `is_garbage` accepts.
    pub(super) async fn delete_parts(
        &self,
        index: u64,
        is_garbage: impl Fn(&str) -> bool,
    ) -> Result<()> {
        let mut objects = self.list_objects(PARTS, index).await?;
        objects.retain(|(object_index, path)| *object_index == index && is_garbage(path.as_ref()));
        self.delete_objects(PARTS, objects).await
    }

    /// Deletes the objects that the base `index` and its successors do not need. The bases go
    /// first, so that an interruption leaves none that is incomplete.
    pub(super) async fn delete_before(&self, index: u64) -> Result<()> {
        for directory in [BASES, SEGMENTS, PARTS] {
            let mut objects = self.list_objects(directory, 0).await?;
            objects.retain(|(object_index, _)| *object_index < index);
            self.delete_objects(directory, objects).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn require_both_credentials() {
        for present in ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION"] {
            let result = connect_s3("bucket", |name| (name == present).then(|| "value".into()));
            assert!(result.unwrap_err().to_string().contains("an S3 location needs AWS_"));
        }
    }

    #[test]
    fn refuse_malformed_urls() {
        for location in ["s3://", "s3:///prefix", "s3://a b/c", "gs://bucket/prefix"] {
            let error = BackupLocation::open(location.as_ref()).unwrap_err();
            assert!(error.to_string().contains("s3://BUCKET/PREFIX"), "{error}");
        }
    }
}
