//! Bounds the pages that many listens keep together.
//!
//! A listen never waits for the pool, since another one may keep it for any time. Without room there,
//! it keeps only one page of its own, with updates that it can deliver at once. It discards the rest
//! of a page, and fetches that again when it is due.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use jovial_proto::read::{PAGE_BYTES, ReadChunk};
use jovial_types::limits::MAX_ROW_BYTES;
use jovial_types::{Rows, Timestamp};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A page ends with the row that fills it.
pub(super) const MAX_PAGE_BYTES: usize = PAGE_BYTES + MAX_ROW_BYTES;
/// What the partitions of one listen may buffer together outside the pool.
const UNCOUNTED_BYTES: usize = 128 << 10;

/// The memory for the pages that listens fetch ahead. See [`crate::Lease::listen_with_pool`].
#[derive(Clone, Debug)]
pub struct BufferPool {
    limit_bytes: usize,
    used_bytes: Arc<AtomicUsize>,
}

/// Dropping it returns its bytes to the pool.
pub(super) struct PoolGuard {
    used_bytes: Arc<AtomicUsize>,
    byte_count: usize,
}

impl Drop for PoolGuard {
    fn drop(&mut self) {
        self.used_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

impl BufferPool {
    /// Creates a pool of `limit_bytes`. Its clones share them.
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, used_bytes: Arc::default() }
    }

    fn try_reserve_below(&self, byte_count: usize, limit_bytes: usize) -> Option<PoolGuard> {
        let add = |used: usize| used.checked_add(byte_count).filter(|it| *it <= limit_bytes);
        self.used_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add).ok()?;
        Some(PoolGuard { used_bytes: Arc::clone(&self.used_bytes), byte_count })
    }

    fn try_reserve(&self, byte_count: usize) -> Option<PoolGuard> {
        self.try_reserve_below(byte_count, self.limit_bytes)
    }
}

/// The memory for one page.
pub(super) enum PageMemory {
    Pooled(PoolGuard),
    Own { _permit: OwnedSemaphorePermit },
}

impl PageMemory {
    /// Keeps the memory until all `chunks` are dropped.
    pub fn attach_to(mut self, chunks: &mut [ReadChunk]) {
        if let Self::Pooled(guard) = &mut self {
            let excess_bytes = guard.byte_count.saturating_sub(count_bytes(&*chunks));
            guard.byte_count -= excess_bytes;
            guard.used_bytes.fetch_sub(excess_bytes, Ordering::Relaxed);
        }
        let memory = Arc::new(self);
        for chunk in chunks {
            chunk.rows = std::mem::take(&mut chunk.rows).attach_guard(Arc::clone(&memory));
        }
    }
}

pub(super) fn count_bytes<'a>(chunks: impl IntoIterator<Item = &'a ReadChunk>) -> usize {
    chunks.into_iter().map(|chunk| chunk.rows.byte_count()).sum()
}

/// The memory that one listen can use: the pool, and one page of its own.
#[derive(Clone)]
pub(super) struct ListenMemory {
    pool: BufferPool,
    own_page: Arc<Semaphore>,
}

/// The state of the partition whose page [`ListenMemory::admit_page`] decides on.
pub(super) struct PageContext {
    /// From [`ListenMemory::try_reserve_page`].
    pub reserved: Option<PageMemory>,
    /// The other partitions are complete below this, so no update up to it waits for a further page.
    pub last_due: Timestamp,
    pub buffered_bytes: usize,
    pub partition_count: usize,
}

impl ListenMemory {
    pub fn new(pool: BufferPool) -> Self {
        Self { pool, own_page: Arc::new(Semaphore::new(1)) }
    }

    /// Reserves what a scan of `partition_count` partitions can buffer. It leaves half of the pool,
    /// since a snapshot may wait long for its consumer.
    pub fn try_reserve_scan(&self, partition_count: usize) -> Option<PoolGuard> {
        let byte_count = (partition_count + 4) * MAX_PAGE_BYTES;
        self.pool.try_reserve_below(byte_count, self.pool.limit_bytes / 2)
    }

    fn try_take_own_page(&self) -> Option<PageMemory> {
        let permit = Arc::clone(&self.own_page).try_acquire_owned().ok()?;
        Some(PageMemory::Own { _permit: permit })
    }

    /// The listen's own page is only for updates that are due, or the others could not pass them.
    pub fn try_reserve_page(&self, is_due: bool) -> Option<PageMemory> {
        let pooled = self.pool.try_reserve(MAX_PAGE_BYTES).map(PageMemory::Pooled);
        pooled.or_else(|| is_due.then(|| self.try_take_own_page()).flatten())
    }

    /// Returns once the consumer has dropped the listen's own page.
    pub async fn wait_for_own_page(&self) {
        drop(self.own_page.acquire().await);
    }

    /// Charges the `chunks` of a page of updates. Returns the first timestamp that has no memory.
    /// The caller must discard the chunks from there on.
    pub fn admit_page(&self, chunks: &mut [ReadChunk], context: PageContext) -> Option<Timestamp> {
        let PageContext { reserved, last_due, buffered_bytes, partition_count } = context;
        let free_bytes = (UNCOUNTED_BYTES / partition_count).saturating_sub(buffered_bytes);
        let page_bytes = count_bytes(&*chunks);
        if page_bytes <= free_bytes {
            return None;
        }
        let memory = match reserved {
            Some(PageMemory::Pooled(_)) => reserved,
            _ => self.pool.try_reserve(page_bytes).map(PageMemory::Pooled).or(reserved),
        };
        let memory = memory.or_else(|| self.try_take_own_page());
        let charged_count = match memory {
            Some(PageMemory::Pooled(_)) => chunks.len(),
            Some(PageMemory::Own { .. }) => chunks.partition_point(|it| it.timestamp <= last_due),
            None => 0,
        };
        let (charged, rest) = chunks.split_at_mut(charged_count);
        if let Some(memory) = memory {
            memory.attach_to(charged);
        }
        // Without these, a listen that is behind would fetch a page for each timestamp.
        let mut kept_bytes = 0;
        for group in rest.chunk_by_mut(|left, right| left.timestamp == right.timestamp) {
            kept_bytes += count_bytes(&*group);
            if kept_bytes > free_bytes {
                return Some(group[0].timestamp);
            }
            // A slice would keep the whole page allocated.
            group.iter_mut().for_each(|chunk| chunk.rows = Rows::from_iter(chunk.rows.iter()));
        }
        None
    }
}
