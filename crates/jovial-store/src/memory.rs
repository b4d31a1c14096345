//! Measures the process's memory, and tells the data plane how near it is to its limit.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use jovial_core::data::DataPlane;
use jovial_core::gateway::estimate_state_bytes;
use nix::unistd::{SysconfVar, sysconf};
use parking_lot::Mutex;

use crate::plane::PlaneMailboxes;

/// The heap grows by a few percent of the default limit in this time.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// The collections and holds are counted for one sample in this many.
const STATE_SAMPLE_PERIOD: u64 = 20;
/// Collections and holds may take one of this many parts of the limit.
pub(crate) const STATE_SHARE_DIVISOR: u64 = 2;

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

/// Returns the limit within `limit_range` that has room for `state_bytes` of collections and holds.
fn select_limit(limit_range: &RangeInclusive<u64>, state_bytes: u64) -> u64 {
    (STATE_SHARE_DIVISOR * state_bytes).clamp(*limit_range.start(), *limit_range.end())
}

fn measure_state(plane: &DataPlane) -> u64 {
    let hold_count = plane.list_partition_stats().iter().map(|stats| stats.hold_count).sum();
    estimate_state_bytes(plane.link().catalog().iter_collections().len(), hold_count)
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

/// Runs until the process exits. The limit follows the node's state, within `limit_range`.
pub async fn monitor_memory(planes: PlaneMailboxes, limit_range: RangeInclusive<u64>) {
    let mut memory = match ResidentMemory::open() {
        Ok(memory) => memory,
        Err(error) => return tracing::warn!(%error, "cannot measure the node's resident memory"),
    };
    let (mut reported_percent, state_bytes) = (0, Arc::new(AtomicU64::new(0)));
    for sample_index in 0_u64.. {
        if sample_index.is_multiple_of(STATE_SAMPLE_PERIOD) {
            let state_bytes = state_bytes.clone();
            planes.update(move |plane: &mut DataPlane| {
                state_bytes.store(measure_state(plane), Ordering::Relaxed)
            });
        }
        if let Some(resident_bytes) = memory.read_bytes() {
            let limit_bytes = select_limit(&limit_range, state_bytes.load(Ordering::Relaxed));
            *LATEST_USAGE.lock() = Some(MemoryUsage { resident_bytes, limit_bytes });
            let percent = u8::try_from(100 * resident_bytes / limit_bytes).unwrap_or(u8::MAX);
            if std::mem::replace(&mut reported_percent, percent) != percent {
                planes.update(move |plane: &mut DataPlane| {
                    plane.replicas_mut().set_memory_percent(percent)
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
        for (memory_limit, available_gib, collection_count, expected_mib) in [
            (None, 8, 150_000, 1024),
            (None, 8, 1_500_000, 4119),
            (None, 8, 5_000_000, 6144),
            (None, 1, 1_500_000, 1024),
            (Some(ByteSize::gib(2)), 8, 0, 2048),
            (Some(ByteSize::gib(2)), 8, 1_500_000, 2048),
        ] {
            let available_memory_bytes = available_gib * GIB;
            let config = StoreConfig { memory_limit, available_memory_bytes, ..Default::default() };
            let state_bytes = estimate_state_bytes(collection_count, 0);
            let limit_bytes = select_limit(&config.get_memory_limit_range(), state_bytes);
            assert_eq!(limit_bytes >> 20, expected_mib, "collection_count={collection_count}");
        }
    }

    #[test]
    fn count_touched_memory_as_resident() {
        let block = std::hint::black_box(vec![1_u8; 64 << 20]);
        assert!(ResidentMemory::open().unwrap().read_bytes().unwrap() > block.len() as u64);
    }
}
