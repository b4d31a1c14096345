//! The data directory: its lock, the node's identity and the last known topology.
//!
//! ```text
//! lock           locked while a process uses the directory
//! identity       the cluster, its secret, the node id and its address; absent on a blank node
//! identity.copy  the same, from which a damaged or missing identity is restored
//! topology       the addresses of the other nodes, for the next start
//! erasure        the latest erasure of dropped tenants that the disk has completed
//! log/           the write-ahead log
//! data/          the storage engine
//! ```

use std::fs::{DirBuilder, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use anyhow::{Context, Result, bail, ensure};
use jovial_proto::control::{Bootstrap, ClusterSecret, Topology};
use jovial_types::{ClusterVersion, NodeId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The version of the `identity` file stands for the whole directory. It is the cluster version, so a
/// release that cannot read the directory refuses to start.
const FORMAT_VERSION: u32 = ClusterVersion::LATEST.0;
const OLDEST_FORMAT_VERSION: u32 = 1;
/// The identity cannot be recovered from peers, since it says which they are.
const IDENTITY_COPY_NAME: &str = "identity.copy";

/// A later release wrote the file, so it must not be repaired.
#[derive(Debug)]
struct UnsupportedVersion(String);

impl std::fmt::Display for UnsupportedVersion {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let supported = OLDEST_FORMAT_VERSION..=FORMAT_VERSION;
        write!(formatter, "unsupported format version: found={:?}, supported={supported:?}", self.0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub cluster_id: u64,
    pub node: NodeId,
    /// The advertised address.
    pub address: String,
    /// `None` until a node that joined hears from the catalog.
    pub secret: Option<ClusterSecret>,
    /// The parameters of `jovial init`, if it initialized this disk.
    pub bootstrap: Option<Bootstrap>,
}

/// A data directory that no other process uses.
#[derive(Debug)]
pub struct DataDirectory {
    path: PathBuf,
    _lock: File,
    /// The version of the files that it writes.
    version: AtomicU32,
    /// The damaged copies of the identity that were found, and the missing `identity` files.
    pub corruption_count: AtomicU64,
}

impl DataDirectory {
    /// Creates the directory if it is missing, and locks it.
    pub fn open(path: &Path) -> Result<Self> {
        let open_lock = || {
            DirBuilder::new().recursive(true).mode(0o700).create(path)?;
            let path = path.canonicalize()?;
            File::open(path.parent().unwrap_or(&path))?.sync_all()?;
            File::options().create(true).append(true).open(path.join("lock"))
        };
        let context = || format!("cannot use the data directory {}", path.display());
        let lock = open_lock().with_context(context)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("{}: another process is using it", context()),
            result => result.with_context(context)?,
        }
        Ok(Self {
            path: path.into(),
            _lock: lock,
            version: AtomicU32::new(ClusterVersion::OLDEST.0),
            corruption_count: AtomicU64::new(0),
        })
    }

    pub fn get_log_path(&self) -> PathBuf {
        self.path.join("log")
    }

    pub fn get_engine_path(&self) -> PathBuf {
        self.path.join("data")
    }

    /// Returns `None` for a blank node. Restores either copy of the identity from the other.
    pub fn read_identity(&self) -> Result<Option<Identity>> {
        let copy = self.read_record::<Identity>(IDENTITY_COPY_NAME);
        self.corruption_count.fetch_add(copy.is_err().into(), Ordering::Relaxed);
        let copy = copy.ok().flatten();
        let identity = match (self.read_record::<Identity>("identity"), copy) {
            (Ok(Some((version, identity))), copy) => {
                // No checksum covers the version. A finalization that only one copy has is repeated.
                let copy_version = copy.as_ref().map_or(version, |(version, _)| *version);
                self.raise_version(ClusterVersion(version.min(copy_version)));
                if version >= ClusterVersion::OLDEST.0
                    && copy.is_none_or(|(_, copy)| copy != identity)
                {
                    // A full disk must not keep the node from starting.
                    let _ = self.write_record(IDENTITY_COPY_NAME, &identity);
                }
                Some(identity)
            }
            (Err(error), _) if error.is::<UnsupportedVersion>() && !self.has_damaged_version() => {
                return Err(error);
            }
            (_, Some((version, identity))) => {
                self.raise_version(ClusterVersion(version));
                tracing::error!(
                    "the identity file is corrupt or missing, and is restored from its copy"
                );
                self.corruption_count.fetch_add(1, Ordering::Relaxed);
                self.write_record("identity", &identity)?;
                Some(identity)
            }
            (result, None) => result?.map(|(_, identity)| identity),
        };
        ensure!(
            identity.is_some()
                || !(self.get_log_path().exists() || self.get_engine_path().exists()),
            "{} has a log or data but no identity file: empty it to rebuild the node from its peers",
            self.path.display()
        );
        Ok(identity)
    }

    /// Returns whether the unsupported version of the identity is damage, which its checksum does
    /// not cover: it is no version at all, or the two copies differ in one bit.
    fn has_damaged_version(&self) -> bool {
        let read = |name| std::fs::read(self.path.join(name)).unwrap_or_default();
        let (identity, copy) = (read("identity"), read(IDENTITY_COPY_NAME));
        let text = String::from_utf8_lossy(&identity);
        let version = text.split(' ').nth(1).and_then(|version| version.parse::<u32>().ok());
        let differences = identity.iter().zip(&copy).map(|(own, other)| (own ^ other).count_ones());
        version.is_none_or(|version| version < OLDEST_FORMAT_VERSION)
            || (identity.len() == copy.len() && differences.sum::<u32>() == 1)
    }

    /// Returns whether the identity is too old for a rolling upgrade. [`Self::write_identity`] ends that.
    pub fn is_outdated(&self) -> Result<bool> {
        let record = self.read_record::<Identity>("identity")?;
        Ok(record.is_some_and(|(version, _)| version < ClusterVersion::OLDEST.0))
    }

    pub fn get_version(&self) -> ClusterVersion {
        ClusterVersion(self.version.load(Ordering::Relaxed))
    }

    /// Sets the version of later writes. Returns whether it rose.
    pub fn raise_version(&self, version: ClusterVersion) -> bool {
        self.version.fetch_max(version.0, Ordering::Relaxed) < version.0
    }

    pub fn write_identity(&self, identity: &Identity) -> Result<()> {
        self.write_record("identity", identity)?;
        self.write_record(IDENTITY_COPY_NAME, identity)
    }

    pub fn read_topology(&self) -> Result<Option<Topology>> {
        Ok(self.read_record("topology")?.map(|(_, topology)| topology))
    }

    pub fn write_topology(&self, topology: &Topology) -> Result<()> {
        self.write_record("topology", topology)
    }

    /// Returns the catalog version of the latest completed erasure, or 0.
    pub fn read_erased_version(&self) -> Result<u64> {
        Ok(self.read_record("erasure")?.map_or(0, |(_, version)| version))
    }

    pub fn write_erased_version(&self, version: u64) -> Result<()> {
        self.write_record("erasure", &version)
    }

    /// Returns the space that the directory takes, and the space left on its file system.
    pub fn measure_space(&self) -> (u64, u64) {
        let available = nix::sys::statvfs::statvfs(&self.path)
            .map_or(0, |statistics| statistics.blocks_available() * statistics.fragment_size());
        (measure_tree(&self.path), available)
    }

    /// Reads a header line `jovial VERSION CRC32`, followed by JSON. Also returns the version.
    fn read_record<T: DeserializeOwned>(&self, name: &str) -> Result<Option<(u32, T)>> {
        let path = self.path.join(name);
        let read = || {
            let text = match std::fs::read_to_string(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                result => result?,
            };
            let (header, body) = text.split_once('\n').unwrap_or_default();
            let ["jovial", version, ..] = header.split(' ').collect::<Vec<_>>()[..] else {
                bail!("the header is corrupt")
            };
            let supported = OLDEST_FORMAT_VERSION..=FORMAT_VERSION;
            let Some(version) = version.parse().ok().filter(|it| supported.contains(it)) else {
                bail!(UnsupportedVersion(version.into()))
            };
            ensure!(header == format_header(version, body), "the checksum does not match");
            Ok(Some((version, serde_json::from_str(body)?)))
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Replaces the file atomically and durably.
    fn write_record(&self, name: &str, record: &impl Serialize) -> Result<()> {
        let (path, temporary_path) = (self.path.join(name), self.path.join(format!("{name}.tmp")));
        let body = serde_json::to_string(record)? + "\n";
        let write = || {
            let mut file = File::create(&temporary_path)?;
            file.write_all(
                format!("{}\n{body}", format_header(self.get_version().0, &body)).as_bytes(),
            )?;
            file.sync_all()?;
            std::fs::rename(&temporary_path, &path)?;
            File::open(&self.path)?.sync_all()
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }
}

fn format_header(version: u32, body: &str) -> String {
    format!("jovial {version} {:08x}", crc32fast::hash(body.as_bytes()))
}

/// Skips files that are deleted meanwhile.
fn measure_tree(path: &Path) -> u64 {
    let entries = std::fs::read_dir(path).into_iter().flatten().flatten();
    let sizes = entries.filter_map(|entry| {
        let metadata = entry.metadata().ok()?;
        Some(if metadata.is_dir() { measure_tree(&entry.path()) } else { metadata.blocks() * 512 })
    });
    sizes.sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open_with_identity(path: &Path) -> (DataDirectory, Identity) {
        let directory = DataDirectory::open(path).unwrap();
        let identity = Identity {
            cluster_id: 7,
            node: NodeId(2),
            address: "a:1".into(),
            secret: None,
            bootstrap: None,
        };
        directory.write_identity(&identity).unwrap();
        (directory, identity)
    }

    #[test]
    fn refuse_second_open() {
        let root = tempfile::tempdir().unwrap();
        let (directory, identity) = open_with_identity(root.path());
        let error = DataDirectory::open(root.path()).unwrap_err();
        assert!(error.to_string().contains("another process"), "{error}");
        drop(directory);
        let reopened = DataDirectory::open(root.path()).unwrap();
        assert_eq!(reopened.read_identity().unwrap(), Some(identity));
    }

    #[test]
    fn restore_each_copy_of_the_identity_from_the_other() {
        let root = tempfile::tempdir().unwrap();
        let (directory, identity) = open_with_identity(root.path());
        for (name, is_deleted) in
            [("identity", false), (IDENTITY_COPY_NAME, false), ("identity", true)]
        {
            let path = root.path().join(name);
            let text = std::fs::read_to_string(&path).unwrap();
            match is_deleted {
                true => std::fs::remove_file(&path).unwrap(),
                false => std::fs::write(&path, text.replace("a:1", "a:2")).unwrap(),
            }
            assert_eq!(directory.read_identity().unwrap().as_ref(), Some(&identity));
            assert_eq!(std::fs::read_to_string(&path).unwrap(), text);
            assert_eq!(directory.corruption_count.swap(0, Ordering::Relaxed), 1);
        }
    }

    #[test]
    fn restore_the_identity_whichever_bit_of_its_header_is_flipped() {
        let root = tempfile::tempdir().unwrap();
        let (directory, identity) = open_with_identity(root.path());
        let path = root.path().join("identity");
        let intact = std::fs::read(&path).unwrap();
        for bit_index in 0..8 * format_header(FORMAT_VERSION, "").len() {
            let mut damaged = intact.clone();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            std::fs::write(&path, damaged).unwrap();
            assert_eq!(directory.read_identity().unwrap().as_ref(), Some(&identity));
        }
    }

    #[test]
    fn refuse_corrupt_identity_and_unknown_version() {
        let root = tempfile::tempdir().unwrap();
        let (directory, _) = open_with_identity(root.path());
        let path = root.path().join("identity");
        let text = std::fs::read_to_string(&path).unwrap();
        for (from, to, expected) in
            [("jovial 6", "jovial 9", "version"), ("a:1", "a:2", "checksum")]
        {
            std::fs::write(&path, text.replace(from, to)).unwrap();
            let error = format!("{:#}", directory.read_identity().unwrap_err());
            assert!(error.contains(expected), "{error}");
            std::fs::write(root.path().join(IDENTITY_COPY_NAME), "corrupt").unwrap();
        }
    }

    #[test]
    fn refuse_data_without_identity() {
        let root = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(root.path()).unwrap();
        assert_eq!(directory.read_identity().unwrap(), None);
        std::fs::create_dir(directory.get_log_path()).unwrap();
        assert!(directory.read_identity().is_err());
    }
}
