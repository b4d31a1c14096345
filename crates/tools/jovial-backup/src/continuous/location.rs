//! Where a continuous backup is kept, and the reading and writing of its objects.

use std::fmt;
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
use object_store::{ObjectStore, ObjectStoreExt, PutMode, RetryConfig};
use sha2::{Digest, Sha256};

use super::format::Manifest;

const S3_SCHEME: &str = "s3://";
/// How long a failing request is repeated. A backup delays compaction meanwhile.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const CONCURRENT_MANIFEST_COUNT: usize = 32;

pub(super) const BASES: &str = "bases";
pub(super) const SEGMENTS: &str = "segments";
pub(super) const PARTS: &str = "parts";

/// A directory, or a prefix in an object store.
#[derive(Clone, Debug)]
pub struct BackupLocation {
    store: Arc<dyn ObjectStore>,
    name: String,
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
    let retry =
        RetryConfig { retry_timeout: RETRY_TIMEOUT, max_retries: 100, ..RetryConfig::default() };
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
        builder = builder.with_allow_http(is_http).with_endpoint(endpoint);
    }
    // It fails only if the process has a provider already.
    #[allow(deprecated, reason = "the store's own TLS uses this provider")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    Ok(builder.build()?)
}

fn get_manifest_path(directory: &str, index: u64) -> Path {
    format!("{directory}/{index:012}").into()
}

impl BackupLocation {
    /// Uses all of `store`. Messages call it `name`.
    pub fn new(store: Arc<dyn ObjectStore>, name: impl Into<String>) -> Self {
        Self { store, name: name.into() }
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

    pub(super) async fn read_object(&self, path: &Path) -> Result<Bytes, Error> {
        let read = async { self.store.get(path).await?.bytes().await };
        read.await.map_err(|error| self.describe_failure("read", path, &error))
    }

    pub(super) async fn write_object(&self, path: &Path, contents: Bytes) -> Result<(), Error> {
        let result = self.store.put(path, contents.into()).await;
        result.map(drop).map_err(|error| self.describe_failure("write", path, &error))
    }

    /// Fails with `conflict` if another process has written the manifest of that index.
    pub(super) async fn write_manifest(&self, directory: &str, manifest: &Manifest) -> Result<()> {
        let (path, contents) =
            (get_manifest_path(directory, manifest.state.index), manifest.encode()?);
        match self.store.put_opts(&path, contents.clone().into(), PutMode::Create.into()).await {
            Ok(_) => {}
            // A request that was repeated may have succeeded the first time.
            Err(object_store::Error::AlreadyExists { .. }) => {
                if self.read_object(&path).await? != contents {
                    let message =
                        format!("another backup is writing to {self}: it has added {path}");
                    return Err(Error::new(ErrorKind::Conflict, message).into());
                }
            }
            Err(error) => return Err(self.describe_failure("write", &path, &error).into()),
        }
        Ok(())
    }

    pub(super) async fn read_manifest(&self, directory: &str, index: u64) -> Result<Manifest> {
        let path = get_manifest_path(directory, index);
        let manifest = Manifest::decode(&self.read_object(&path).await?).and_then(|manifest| {
            ensure!(manifest.state.index == index, "it has index={}", manifest.state.index);
            Ok(manifest)
        });
        manifest.with_context(|| format!("{self}/{path} is damaged"))
    }

    pub(super) async fn has_base(&self, index: u64) -> Result<bool> {
        let path = get_manifest_path(BASES, index);
        match self.store.head(&path).await {
            Ok(_) => Ok(true),
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            Err(error) => Err(self.describe_failure("read", &path, &error).into()),
        }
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
        let listing = match first.checked_sub(1) {
            Some(after) => {
                self.store.list_with_offset(Some(&prefix), &get_manifest_path(directory, after))
            }
            None => self.store.list(Some(&prefix)),
        };
        let parse_index = |path: &Path| path.filename()?.split('-').next()?.parse::<u64>().ok();
        let objects =
            listing.map_ok(|object| Some((parse_index(&object.location)?, object.location)));
        let objects: Vec<_> = objects
            .try_collect()
            .await
            .map_err(|it| self.describe_failure("list", &prefix, &it))?;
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
        let listing = self.store.list_with_delimiter(None).await;
        let listing = listing.map_err(|it| self.describe_failure("list", &Path::default(), &it))?;
        let is_own = |prefix: &Path| [PARTS, BASES].contains(&prefix.as_ref());
        ensure!(
            listing.objects.is_empty() && listing.common_prefixes.iter().all(is_own),
            "{self} is neither empty nor a continuous backup"
        );
        Ok(())
    }

    /// Deletes the objects that the base `index` and its successors do not need. The bases go
    /// first, so that an interruption leaves none that is incomplete.
    pub(super) async fn delete_before(&self, index: u64) -> Result<()> {
        for directory in [BASES, SEGMENTS, PARTS] {
            let mut objects = self.list_objects(directory, 0).await?;
            objects.retain(|(object_index, _)| *object_index < index);
            let paths = futures::stream::iter(objects).map(|(_, path)| Ok(path));
            let deletions = self.store.delete_stream(paths.boxed()).try_for_each(async |_| Ok(()));
            deletions
                .await
                .map_err(|it| self.describe_failure("delete", &directory.into(), &it))?;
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
