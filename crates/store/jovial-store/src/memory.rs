//! Measures the process's memory, and tells the data plane how near it is to its limit.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use jovial_core::data::DataPlane;
use jovial_core::gateway::estimate_state_bytes;
use jovial_storage::Engine;
use nix::unistd::{SysconfVar, sysconf};
use parking_lot::Mutex;

use crate::config::get_core_count;
use crate::node::Node;

/// The heap grows by a few percent of the default limit in this time.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// The collections and holds are counted for one sample in this many.
const STATE_SAMPLE_PERIOD: u64 = 20;
/// The logs and memtables have their ordinary size for each of these written bytes per second. With less, the
/// files are so small that merges and reads take the CPU and the disk. See journal/data-threads.md.
const WRITE_RATE_PER_SCALE: f64 = (32 << 20) as f64;
/// The rate of writes is measured for one sample in this many.
const RATE_SAMPLE_PERIOD: u64 = 5;
/// The remembered peak of that rate halves in this time.
const PEAK_HALF_LIFE: Duration = Duration::from_secs(300);
/// Collections and holds may take one of this many parts of the limit.
pub(crate) const STATE_SHARE_DIVISOR: u64 = 2;
/// Links, merges and the allocator's slack get at most one of this many parts of the highest limit,
/// which leaves room for other nodes on a small machine.
const UNBUDGETED_SHARE_DIVISOR: u64 = 6;

/// The memory of a process that runs a node.
#[derive(Clone, Copy, Debug)]
pub struct MemoryUsage {
    pub resident_bytes: u64,
    pub limit_bytes: u64,
}

static LATEST_USAGE: Mutex<Option<MemoryUsage>> = Mutex::new(None);

/// Returns the latest measurement, once the node is a member of a cluster.
pub fn get_memory_usage() -> Option<MemoryUsage> {
    *LATEST_USAGE.lock()
}

/// Returns the limit within `limit_range` that has room for `state_bytes` of collections, holds and key indexes,
/// for `buffer_scale` times the buffers, and for what has no budget. The logs give way only near the
/// limit, so a node with memory to spare must not get there under an ordinary load.
fn select_limit(limit_range: &RangeInclusive<u64>, state_bytes: u64, buffer_scale: u64) -> u64 {
    let (buffer_bytes, max_bytes) = (*limit_range.start(), *limit_range.end());
    let unbudgeted_bytes = buffer_bytes.min(max_bytes / UNBUDGETED_SHARE_DIVISOR);
    (STATE_SHARE_DIVISOR * state_bytes + buffer_scale * buffer_bytes + unbudgeted_bytes)
        .min(max_bytes)
}

fn measure_state(plane: &DataPlane) -> u64 {
    let hold_count = plane.list_partition_stats().iter().map(|stats| stats.hold_count).sum();
    estimate_state_bytes(plane.link().catalog().iter_collections().len(), hold_count)
}

/// Sizes the logs and the memtables by the recent peak of the rate of writes.
struct BufferScale {
    max_scale: u64,
    sample: (Instant, u64),
    peak_bytes_per_sec: f64,
}

impl BufferScale {
    /// `ingested_bytes` is the total of the storage engine.
    fn record_sample(&mut self, now: Instant, ingested_bytes: u64) {
        let (earlier, earlier_bytes) = std::mem::replace(&mut self.sample, (now, ingested_bytes));
        let rate =
            ingested_bytes.saturating_sub(earlier_bytes) as f64 / (now - earlier).as_secs_f64();
        let decay = 0.5_f64.powf((now - earlier).div_duration_f64(PEAK_HALF_LIFE));
        let max_rate = self.max_scale as f64 * WRITE_RATE_PER_SCALE;
        self.peak_bytes_per_sec = (decay * self.peak_bytes_per_sec).max(rate).min(max_rate);
    }

    fn get_scale(&self) -> u64 {
        ((self.peak_bytes_per_sec / WRITE_RATE_PER_SCALE).ceil() as u64).max(1)
    }
}

/// It stays open, so that a sample needs no file descriptor.
struct ResidentMemory {
    file: File,
    page_bytes: u64,
}

impl ResidentMemory {
    fn open() -> io::Result<Self> {
        let page_bytes = sysconf(SysconfVar::PAGE_SIZE)?.ok_or(io::ErrorKind::Unsupported)?;
        Ok(Self { file: File::open("/proc/self/statm")?, page_bytes: page_bytes as u64 })
    }

    fn read_bytes(&mut self) -> Option<u64> {
        let mut buffer = [0; 128];
        let length = self.file.rewind().and_then(|()| self.file.read(&mut buffer)).ok()?;
        let page_count = str::from_utf8(&buffer[..length]).ok()?.split(' ').nth(1)?;
        Some(page_count.parse::<u64>().ok()? * self.page_bytes)
    }
}

/// Runs until the process exits. The default limit follows the node's state and its rate of writes.
pub async fn monitor_memory(node: Arc<Node>, engine: Arc<Engine>) {
    let (planes, limit_range) = (&node.planes, node.config.get_memory_limit_range());
    let mut buffers = BufferScale {
        max_scale: node.config.get_max_buffer_scale(get_core_count()),
        sample: (Instant::now(), 0),
        peak_bytes_per_sec: 0.0,
    };
    let mut memory = match ResidentMemory::open() {
        Ok(memory) => memory,
        Err(error) => return tracing::warn!(%error, "cannot measure the node's resident memory"),
    };
    let (mut reported, state_bytes) = ((0, 1), Arc::new(AtomicU64::new(0)));
    for sample_index in 0_u64.. {
        if sample_index.is_multiple_of(STATE_SAMPLE_PERIOD) {
            let state_bytes = state_bytes.clone();
            planes.update(move |plane: &mut DataPlane| {
                state_bytes.store(measure_state(plane), Ordering::Relaxed)
            });
        }
        if buffers.max_scale > 1 && (sample_index + 1).is_multiple_of(RATE_SAMPLE_PERIOD) {
            buffers.record_sample(Instant::now(), engine.statistics().ingested_bytes);
            engine.set_memtable_scale(buffers.get_scale());
        }
        if let Some(resident_bytes) = memory.read_bytes() {
            let scale = buffers.get_scale();
            let state_bytes = state_bytes.load(Ordering::Relaxed) + engine.get_key_index_bytes();
            let limit_bytes = select_limit(&limit_range, state_bytes, scale);
            *LATEST_USAGE.lock() = Some(MemoryUsage { resident_bytes, limit_bytes });
            let percent = u8::try_from(100 * resident_bytes / limit_bytes).unwrap_or(u8::MAX);
            if std::mem::replace(&mut reported, (percent, scale)) != (percent, scale) {
                planes.update(move |plane: &mut DataPlane| {
                    plane.replicas_mut().set_memory_usage(percent, scale as usize)
                });
            }
        }
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use bytesize::{ByteSize, GIB};

    use super::*;
    use crate::StoreConfig;

    #[test]
    fn raise_only_the_default_limit_with_the_state_and_within_the_machine() {
        for (memory_limit, available_mib, collection_count, expected_mib) in [
            (None, 8192, 0, 2048),
            (None, 8192, 150_000, 2459),
            (None, 8192, 5_000_000, 6144),
            (None, 65_536, 1_500_000, 6167),
            (None, 4096, 0, 1536),
            (None, 1024, 1_500_000, 768),
            (None, 512, 0, 384),
            (None, 32, 0, 64),
            (Some(ByteSize::gib(2)), 8192, 0, 2048),
            (Some(ByteSize::gib(2)), 8192, 1_500_000, 2048),
        ] {
            let available_memory_bytes = available_mib << 20;
            let config = StoreConfig { memory_limit, available_memory_bytes, ..Default::default() };
            let state_bytes = estimate_state_bytes(collection_count, 0);
            let limit_bytes = select_limit(&config.get_memory_limit_range(), state_bytes, 1);
            assert_eq!(limit_bytes >> 20, expected_mib, "collection_count={collection_count}");
        }
    }

    #[test]
    fn scale_buffers_only_under_the_default_limit_on_a_large_machine() {
        for (memory_limit, core_count, available_gib, expected_scale) in [
            (None, 2, 8, 1),
            (None, 16, 64, 2),
            (None, 32, 12, 3),
            (None, 128, 512, 4),
            (Some(ByteSize::gib(1)), 32, 128, 1),
        ] {
            let available_memory_bytes = available_gib * GIB;
            let config = StoreConfig { memory_limit, available_memory_bytes, ..Default::default() };
            let scale = config.get_max_buffer_scale(core_count);
            assert_eq!(scale, expected_scale, "core_count={core_count}");
            let [least, scaled] =
                [1, scale].map(|scale| select_limit(&config.get_memory_limit_range(), 0, scale));
            assert_eq!(scaled - least, (scale - 1) * GIB);
        }
    }

    #[test]
    fn raise_the_scale_at_once_and_lower_it_slowly() {
        let (mut now, mut ingested_bytes) = (Instant::now(), 0);
        let mut buffers = BufferScale { max_scale: 4, sample: (now, 0), peak_bytes_per_sec: 0.0 };
        for (duration_secs, mib_per_sec, expected_scale) in
            [(60, 4, 1), (1, 70, 3), (1, 900, 4), (60, 0, 4), (300, 4, 2), (300, 4, 1)]
        {
            now += Duration::from_secs(duration_secs);
            ingested_bytes += (duration_secs * mib_per_sec) << 20;
            buffers.record_sample(now, ingested_bytes);
            assert_eq!(buffers.get_scale(), expected_scale, "mib_per_sec={mib_per_sec}");
        }
    }

    #[test]
    fn count_touched_memory_as_resident() {
        let block = std::hint::black_box(vec![1_u8; 64 << 20]);
        assert!(ResidentMemory::open().unwrap().read_bytes().unwrap() > block.len() as u64);
    }
}
