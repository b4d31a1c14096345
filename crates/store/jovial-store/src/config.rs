//! The settings of a node.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use jovial_proto::control::{NodeAddress, validate_name};
use serde::Deserialize;

const MIN_MEMORY_LIMIT: ByteSize = ByteSize::mib(64);
/// Heavy writes raise the default memory limit by its minimum for this many cores.
const CORES_PER_BUFFER_SCALE: usize = 8;
const MAX_BUFFER_SCALE: u64 = 4;
/// Under the default limit, the buffers have the shares of this, unless the machine has less.
const DEFAULT_BUFFER_MEMORY: ByteSize = ByteSize::gib(1);

/// The keys of a configuration file, which are also the options of `jovial store`.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
pub struct StoreConfig {
    /// The `HOST:PORT` to listen on.
    pub listen: String,
    /// The `HOST:PORT` at which others reach this node, and which identifies it. Defaults to `listen`.
    pub advertise: Option<String>,
    /// The `HOST:PORT` of metrics, probes and the web console, which the caller serves.
    pub http: Option<String>,
    /// Nodes to ask for the cluster while this one is blank.
    pub join: Vec<String>,
    /// The only cluster that the node joins or runs in.
    pub cluster_id: Option<u64>,
    pub data_dir: Option<PathBuf>,
    /// The failure domain, which the node records in the catalog. An empty one keeps the recorded zone.
    pub zone: String,
    /// A directory on a memory file system that outlives the process and not the machine's boot.
    pub marker_dir: PathBuf,
    /// The resident memory of the process. Caches, memtables, Raft logs, requests, responses and
    /// collections have at most a share each, and logs and memtables give way near the limit.
    /// The default is up to 2 GiB, and grows with the collections and holds, and under heavy writes.
    pub memory_limit: Option<ByteSize>,
    /// The memory of the machine or the container, of which the default limit takes at most three quarters.
    #[serde(skip)]
    pub available_memory_bytes: u64,
    /// The bytes per second of all outgoing snapshots together.
    pub snapshot_rate: ByteSize,
    /// How long a node may be silent before its replicas are rebuilt on others.
    #[serde(with = "humantime_serde")]
    pub rebuild_delay: Duration,
    /// The most small packets per second to all relays together, and from them. More lowers latency.
    pub relay_packet_rate: u32,
    /// The threads that decode client requests while the data thread is busy. With 0 the data thread
    /// always does that, and sends replies and frames too, which is faster without a spare core.
    pub client_threads: usize,
    /// Is called with the cluster's `log` setting whenever it changes. The caller owns the subscriber.
    #[serde(skip)]
    pub set_log_filter: fn(Option<&str>),
}

pub(crate) fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

impl Default for StoreConfig {
    fn default() -> Self {
        let core_count = get_core_count();
        Self {
            listen: "127.0.0.1:7400".into(),
            advertise: None,
            http: None,
            join: Vec::new(),
            cluster_id: None,
            data_dir: None,
            zone: String::new(),
            marker_dir: jovial_log::DEFAULT_MARKER_DIRECTORY.into(),
            set_log_filter: |_| {},
            memory_limit: None,
            available_memory_bytes: jovial_cluster::read_available_memory_bytes() as u64,
            snapshot_rate: ByteSize::mib(64),
            rebuild_delay: jovial_core::catalog::DEFAULT_REBUILD_DELAY,
            relay_packet_rate: 750 * core_count.min(16) as u32,
            client_threads: usize::from(core_count > 2),
        }
    }
}

impl StoreConfig {
    /// Returns the advertised address and the zone.
    pub fn get_node_address(&self) -> NodeAddress {
        let address = self.advertise.as_ref().unwrap_or(&self.listen).clone();
        NodeAddress { address, zone: self.zone.clone() }
    }

    /// Returns whether the data thread serves clients even while it is busy.
    pub(crate) fn is_data_thread_shared(&self) -> bool {
        self.client_threads == 0
    }

    /// Returns the bytes of which the buffers have their shares, and the highest memory limit.
    pub fn get_memory_limit_range(&self) -> RangeInclusive<u64> {
        if let Some(ByteSize(limit_bytes)) = self.memory_limit {
            return limit_bytes..=limit_bytes;
        }
        let max_bytes = (self.available_memory_bytes / 4 * 3).max(MIN_MEMORY_LIMIT.0);
        DEFAULT_BUFFER_MEMORY.0.min(max_bytes)..=max_bytes
    }

    /// Returns the highest multiple of the least memory limit that heavy writes raise it to, together with the
    /// logs and the memtables. That is at most a quarter of the machine's memory.
    pub(crate) fn get_max_buffer_scale(&self, core_count: usize) -> u64 {
        let range = self.get_memory_limit_range();
        let max_bytes = *range.end().min(&(self.available_memory_bytes / 4));
        let scale = (max_bytes / range.start()).min((core_count / CORES_PER_BUFFER_SCALE) as u64);
        scale.clamp(1, MAX_BUFFER_SCALE)
    }

    /// Returns `1 / divisor` of the least memory limit, in bytes.
    pub(crate) fn get_memory_share(&self, divisor: u64) -> usize {
        usize::try_from(self.get_memory_limit_range().start() / divisor).unwrap_or(usize::MAX)
    }

    /// Checks each setting. Reads no file.
    pub fn validate(&self) -> Result<()> {
        let advertised = self.get_node_address().address;
        for address in self.join.iter().chain([&advertised]) {
            let is_valid = jovial_net::parse_address(address).as_ref() == Ok(address);
            ensure!(is_valid, "expected HOST:PORT: address={address:?}");
        }
        ensure!(
            !advertised
                .parse()
                .is_ok_and(|address: std::net::SocketAddr| address.ip().is_unspecified()),
            "other machines cannot connect to {advertised}: pass --advertise HOST:PORT"
        );
        if !self.zone.is_empty() {
            validate_name("zone", &self.zone)?;
        }
        let memory_limit = self.memory_limit.unwrap_or(MIN_MEMORY_LIMIT);
        ensure!(
            memory_limit >= MIN_MEMORY_LIMIT,
            "memory-limit is too low: memory-limit={memory_limit}, minimum={MIN_MEMORY_LIMIT}"
        );
        ensure!(self.snapshot_rate.0 > 0, "snapshot-rate must be above 0");
        ensure!(self.relay_packet_rate > 0, "relay-packet-rate must be above 0");
        ensure!(self.client_threads <= 64, "client-threads must be at most 64");
        Ok(())
    }
}
