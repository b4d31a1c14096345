//! Resource limits, and the sizes and thresholds that follow from them.

use std::time::Duration;

use jovial_types::NodeId;

/// The engine's resource limits, and the node that it belongs to.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Options {
    /// The memory for memtables and the block cache, together. Values below 4 MiB count as 4 MiB.
    pub memory_limit_bytes: u64,
    /// The memory for the key indexes of batch files, beyond `memory_limit_bytes`.
    pub key_index_bytes: u64,
    /// Checksums cover these two, so the files of another node are never read.
    pub cluster_id: u64,
    pub node: NodeId,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            memory_limit_bytes: 256 << 20,
            key_index_bytes: 64 << 20,
            cluster_id: 0,
            node: NodeId(1),
        }
    }
}

/// Tests shrink these values, so that a few rows reach every code path.
#[derive(Clone, Debug)]
pub(crate) struct Tuning {
    pub cluster_id: u64,
    pub node: NodeId,
    /// The total size of all memtables at which writes are refused.
    pub memtable_limit_bytes: u64,
    /// The total size of the mutable memtables at which the largest is flushed.
    pub flush_total_bytes: u64,
    /// The size at which one memtable is flushed.
    pub flush_group_bytes: u64,
    pub cache_bytes: u64,
    pub key_index_bytes: u64,
    /// The size at which a memtable's tail segment becomes immutable.
    pub segment_bytes: usize,
    pub block_bytes: usize,
    pub index_page_entry_count: usize,
    /// The largest run that has no time-ordered section, because readers can sort it in memory.
    pub sortable_run_bytes: u64,
    /// The excess of cancelled over live bytes in a key range at which a run gets a net section.
    pub cancelled_limit_bytes: u64,
    pub page_bytes: usize,
    /// The bytes that one page may scan before it ends, however few rows it has.
    pub page_scan_bytes: usize,
    pub snapshot_chunk_bytes: u64,
    /// The time without writes after which a group is flushed and compacted more eagerly.
    pub idle_delay: Duration,
}

impl Tuning {
    /// Returns the size of the largest key index. Several are built at once, outside the budget.
    pub fn get_file_index_bytes(&self) -> usize {
        (self.key_index_bytes / 4) as usize
    }
}

impl From<&Options> for Tuning {
    fn from(options: &Options) -> Self {
        let memory_bytes = options.memory_limit_bytes.max(4 << 20);
        Self {
            cluster_id: options.cluster_id,
            node: options.node,
            memtable_limit_bytes: memory_bytes / 8 * 7,
            flush_total_bytes: memory_bytes / 2,
            flush_group_bytes: (memory_bytes / 8).min(24 << 20),
            cache_bytes: memory_bytes / 8,
            key_index_bytes: options.key_index_bytes,
            segment_bytes: 32 << 10,
            block_bytes: 8 << 10,
            index_page_entry_count: 64,
            sortable_run_bytes: 2 << 20,
            cancelled_limit_bytes: 32 << 10,
            page_bytes: jovial_proto::read::PAGE_BYTES,
            page_scan_bytes: 4 << 20,
            snapshot_chunk_bytes: 1 << 20,
            idle_delay: Duration::from_secs(10),
        }
    }
}
