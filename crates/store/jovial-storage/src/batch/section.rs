//! A section is a sorted sequence of updates, split into blocks, with a sparse index.
//!
//! The index has one fixed-size entry for each block, in consecutive fixed-size pages, so a seek is
//! a binary search through the block cache and an open file needs no index in memory. An entry has
//! only a prefix of its block's first key. Where prefixes tie, the search reads the block itself.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use jovial_types::{KeyRange, Timestamp};
use serde::{Deserialize, Serialize};

use super::key_index::SummaryBuilder;
use crate::error::{Result, StorageError};
use crate::file_store::{FileWriter, StoredFile};
use crate::frame::{self, FrameHandle, PREFIX_BYTES};
use crate::update::{Order, Update, UpdateSpan, get_prefix};

/// A short range may end in the block after its first.
const CACHED_BLOCKS_PER_SEEK: u8 = 2;
/// The most that one system call reads of consecutive blocks.
const MAX_READ_AHEAD_BYTES: u64 = 32 << 10;
const KEY_PREFIX_BYTES: usize = 28;
const INDEX_ENTRY_BYTES: usize = KEY_PREFIX_BYTES + 20;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Section {
    /// The only block if `block_count` is 1, and otherwise the first index page.
    pub root: FrameHandle,
    block_count: u32,
    pub byte_count: u64,
}

impl Section {
    /// Returns whether the section could be within the first `file_bytes` of a file.
    pub fn is_valid(&self, file_bytes: u64) -> bool {
        self.root.end() <= file_bytes
            && self.byte_count <= file_bytes
            && u64::from(self.block_count) * PREFIX_BYTES as u64 <= self.byte_count
            && (self.block_count <= 1 || self.root.length as usize >= INDEX_ENTRY_BYTES)
    }

    /// Returns the end of a valid section's last frame. Its index follows all its blocks.
    pub fn compute_end_offset(&self) -> u64 {
        let entry_count = (self.root.length / INDEX_ENTRY_BYTES as u32).max(1);
        let page_count = u64::from(self.block_count.div_ceil(entry_count));
        self.root.offset.saturating_add(page_count * u64::from(self.root.length))
    }
}

/// A block, with the timestamp and key prefix of its first update.
struct IndexEntry {
    timestamp: Timestamp,
    key_prefix: [u8; KEY_PREFIX_BYTES],
    block: FrameHandle,
}

impl IndexEntry {
    fn encode(&self, page: &mut Vec<u8>) {
        page.put_u64_le(self.timestamp.0);
        page.put_slice(&self.key_prefix);
        page.put_u64_le(self.block.offset);
        page.put_u32_le(self.block.length);
    }

    fn decode(mut entry: &[u8]) -> Self {
        let timestamp = Timestamp(entry.get_u64_le());
        let key_prefix = get_prefix(entry);
        entry.advance(KEY_PREFIX_BYTES);
        let block = FrameHandle { offset: entry.get_u64_le(), length: entry.get_u32_le() };
        Self { timestamp, key_prefix, block }
    }
}

/// Several writers may share a file, since the blocks of a section need not be adjacent.
#[derive(Default)]
pub(crate) struct SectionWriter {
    block: Vec<u8>,
    index: Vec<IndexEntry>,
    byte_count: u64,
    /// Only a section with `View::Key` has one. `finish` leaves it to the caller.
    pub summary: Option<SummaryBuilder>,
}

impl SectionWriter {
    #[inline]
    pub fn push(&mut self, output: &mut FileWriter, update: &Update<'_>) -> Result<()> {
        update.encode(&mut self.block);
        if self.block.len() >= output.file.store.tuning.block_bytes {
            self.write_block(output)?;
        }
        Ok(())
    }

    fn write_block(&mut self, output: &mut FileWriter) -> Result<()> {
        let block = output.append_frame(&self.block)?;
        let first = UpdateSpan::decode_update(&self.block, 0).expect("the block was just encoded");
        let key_prefix = get_prefix(first.resolve(&self.block).key);
        self.index.push(IndexEntry { timestamp: first.timestamp, key_prefix, block });
        self.byte_count += u64::from(block.length);
        if let Some(summary) = &mut self.summary {
            summary.add_block(block, &self.block, output.file.store.tuning.get_file_index_bytes());
        }
        self.block.clear();
        Ok(())
    }

    /// Writes the rest of the section, and resets the writer for the next one.
    pub fn finish(&mut self, output: &mut FileWriter) -> Result<Section> {
        if !self.block.is_empty() {
            self.write_block(output)?;
        }
        let mut root = self.index.first().map_or(FrameHandle::HEADER, |entry| entry.block);
        if self.index.len() > 1 {
            let entry_count = output.file.store.tuning.index_page_entry_count;
            let page_bytes = entry_count.min(self.index.len()) * INDEX_ENTRY_BYTES;
            for (page_index, entries) in self.index.chunks(entry_count).enumerate() {
                entries.iter().for_each(|entry| entry.encode(&mut self.block));
                self.block.resize(page_bytes, 0);
                let page = output.append_frame(&self.block)?;
                self.block.clear();
                self.byte_count += u64::from(page.length);
                if page_index == 0 {
                    root = page;
                }
            }
        }
        let block_count = u32::try_from(self.index.len()).expect("a section is below 32 TiB");
        self.index.clear();
        Ok(Section { root, block_count, byte_count: std::mem::take(&mut self.byte_count) })
    }
}

/// Payloads that are read instead of the stored blocks, by offset. An empty one omits its block.
pub(crate) type BlockReplacements = Option<Arc<BTreeMap<u64, Bytes>>>;

/// A block that fails its checksum, or cannot be read.
pub(crate) struct DamagedBlock {
    file: Arc<StoredFile>,
    pub handle: FrameHandle,
    /// The nearest keys in the intact blocks of its section.
    min_key: Bytes,
    max_key: Option<Bytes>,
}

impl DamagedBlock {
    /// Returns whether the blocks from this one through `last` may have `key`.
    pub fn may_have_key(&self, last: &Self, key: &[u8]) -> bool {
        *self.min_key <= *key && last.max_key.as_deref().is_none_or(|max_key| key <= max_key)
    }

    /// Returns whether this block and the later block `next` may have the same key.
    pub fn overlaps(&self, next: &Self) -> bool {
        self.may_have_key(self, &next.min_key)
    }

    pub fn get_payload_bytes(&self) -> usize {
        (self.handle.length as usize).saturating_sub(PREFIX_BYTES)
    }

    /// Returns whether `payload` has the length in the index, and the checksum in the stored frame.
    pub fn matches_payload(&self, payload: &[u8]) -> bool {
        let FrameHandle { offset, length } = self.handle;
        let mut bytes = [&[0; PREFIX_BYTES], payload].concat();
        bytes.len() == length as usize
            && self.file.read_at(&mut bytes[..PREFIX_BYTES], offset).is_ok()
            && frame::decode_frame(&bytes, self.file.salt, offset).is_some()
    }
}

/// Reads the blocks of a section in order.
pub(crate) struct SectionReader {
    pub file: Arc<StoredFile>,
    pub replacements: BlockReplacements,
    section: Section,
    next_block_index: usize,
    /// The handle of that block, if it is known without the stored index.
    next_handle: Option<FrameHandle>,
    /// The index page that was used last, and its position among the pages.
    page: Option<(usize, Bytes)>,
    /// The offset and the unverified bytes of the blocks that were read together.
    read_ahead: (u64, Bytes),
    /// How many more blocks are cached. Only those just after a seek are, so that a scan evicts nothing.
    pub cached_block_count: u8,
    /// A frame that is in neither the block cache nor the page cache fails with `Aborted`.
    pub is_cache_only: bool,
    /// The size of the blocks returned so far, which an invalid index could make exceed the section.
    read_bytes: u64,
}

impl SectionReader {
    pub fn new(file: Arc<StoredFile>, section: Section) -> Self {
        Self {
            file,
            replacements: None,
            section,
            next_block_index: 0,
            next_handle: None,
            page: None,
            read_ahead: Default::default(),
            cached_block_count: 0,
            is_cache_only: false,
            read_bytes: 0,
        }
    }

    /// Skips the blocks that precede the last one whose first update is below `target`.
    pub fn seek(&mut self, order: Order, target: &Update<'_>) -> Result<()> {
        let (mut low, mut high) = (0, self.section.block_count as usize);
        // Keys that are loaded or written in order leave most sections wholly on one side of the
        // target, which two pages show.
        if high > 2 * self.section.root.length as usize / INDEX_ENTRY_BYTES && high > 2 {
            if self.compare_block_start(1, order, target)?.is_ge() {
                high = 1;
            } else if self.compare_block_start(high - 1, order, target)?.is_lt() {
                low = high - 1;
            }
        }
        while high - low > 1 {
            let middle = low + (high - low) / 2;
            if self.compare_block_start(middle, order, target)?.is_lt() {
                low = middle;
            } else {
                high = middle;
            }
        }
        (self.next_block_index, self.cached_block_count) = (low, CACHED_BLOCKS_PER_SEEK);
        Ok(())
    }

    /// Skips the blocks that precede the one with `block_index` and `handle`.
    pub fn seek_to_block(&mut self, block_index: usize, handle: FrameHandle) {
        (self.next_block_index, self.next_handle) = (block_index, Some(handle));
        self.cached_block_count = CACHED_BLOCKS_PER_SEEK;
    }

    /// In time order, returns about the size of the blocks that start at `timestamp`.
    pub fn estimate_timestamp_bytes(&mut self, timestamp: Timestamp) -> Result<u64> {
        self.seek(Order::Time, &Update { timestamp, ..Update::default() })?;
        let first_index = self.next_block_index;
        self.seek(Order::Time, &Update { timestamp: timestamp.next(), ..Update::default() })?;
        Ok(self.estimate_bytes(self.next_block_index.saturating_sub(first_index)))
    }

    pub fn estimate_bytes(&self, block_count: usize) -> u64 {
        block_count as u64 * (self.section.byte_count / u64::from(self.section.block_count.max(1)))
    }

    /// In key order, returns the indexes of the blocks that may have keys of `range`.
    pub fn locate_blocks(&mut self, range: &KeyRange) -> Result<Range<usize>> {
        let mut end = self.section.block_count as usize;
        if let Some(key) = &range.end {
            self.seek(Order::Key, &Update { key, ..Update::default() })?;
            end = end.min(self.next_block_index + 1);
        }
        self.seek(Order::Key, &Update { key: &range.start, ..Update::default() })?;
        Ok(self.next_block_index..end)
    }

    /// Returns the key at `fraction` of the bytes of a block.
    pub fn read_key(&mut self, block_index: usize, fraction: f64) -> Result<Vec<u8>> {
        (self.next_block_index, self.cached_block_count, self.read_bytes) = (block_index, 0, 0);
        let block = self.read_next_block()?.unwrap_or_default();
        let mut span = self.decode_update(&block, 0)?;
        while span.end < block.len() && span.end as f64 <= fraction * block.len() as f64 {
            span = self.decode_update(&block, span.end)?;
        }
        Ok(span.resolve(&block).key.to_vec())
    }

    fn compare_block_start(
        &mut self,
        block_index: usize,
        order: Order,
        target: &Update<'_>,
    ) -> Result<Ordering> {
        let entry = self.read_index_entry(block_index)?;
        let by_time = match order {
            Order::Key => Ordering::Equal,
            Order::Time => entry.timestamp.cmp(&target.timestamp),
        };
        let by_prefix = by_time.then_with(|| entry.key_prefix.cmp(&get_prefix(target.key)));
        if by_prefix.is_ne() {
            return Ok(by_prefix);
        }
        let block = self.read_block(entry.block, true)?;
        Ok(order.compare(&self.decode_update(&block, 0)?.resolve(&block), target))
    }

    fn read_index_entry(&mut self, block_index: usize) -> Result<IndexEntry> {
        let root = self.section.root;
        let entry_count = root.length as usize / INDEX_ENTRY_BYTES;
        let page_index = block_index / entry_count;
        let page = match &self.page {
            Some((loaded_index, page)) if *loaded_index == page_index => page,
            _ => {
                let offset = root.offset + page_index as u64 * u64::from(root.length);
                let page = self.read_frame(FrameHandle { offset, ..root }, true)?;
                &self.page.insert((page_index, page)).1
            }
        };
        let entry = page.chunks_exact(INDEX_ENTRY_BYTES).nth(block_index % entry_count);
        entry.map(IndexEntry::decode).ok_or_else(|| self.describe_corruption("short index page"))
    }

    fn locate_next_block(&mut self) -> Result<Option<FrameHandle>> {
        let handle = match (self.section.block_count as usize, self.next_handle.take()) {
            (block_count, _) if self.next_block_index >= block_count => return Ok(None),
            (_, Some(handle)) => handle,
            (1, _) => self.section.root,
            _ => self.read_index_entry(self.next_block_index)?.block,
        };
        self.next_block_index += 1;
        self.read_bytes += u64::from(handle.length);
        if self.read_bytes > self.section.byte_count {
            return Err(self.describe_corruption("blocks exceed their section"));
        }
        Ok(Some(handle))
    }

    fn read_block(&self, handle: FrameHandle, uses_cache: bool) -> Result<Bytes> {
        match self.replacements.as_ref().and_then(|it| it.get(&handle.offset)) {
            Some(payload) => Ok(payload.clone()),
            None => self.read_frame(handle, uses_cache),
        }
    }

    fn read_frame(&self, handle: FrameHandle, uses_cache: bool) -> Result<Bytes> {
        if self.is_cache_only {
            let payload = self.file.find_cached_frame(handle, uses_cache);
            return payload.ok_or(StorageError::Aborted(String::new()));
        }
        if uses_cache { self.file.read_cached_frame(handle) } else { self.file.read_frame(handle) }
    }

    /// Returns the block at `handle`, which `locate_next_block` has just returned, from one read with
    /// those after it. That read is at most as large as all before it, since a page may end anywhere.
    /// Returns `None` if the block is to be read by itself, which then finds any damage.
    fn read_ahead_from(&mut self, handle: FrameHandle) -> Option<Bytes> {
        let (offset, bytes) = &self.read_ahead;
        if handle.offset < *offset || handle.end() > offset + bytes.len() as u64 {
            let (_, previous) = std::mem::take(&mut self.read_ahead);
            let max_end = handle.offset.checked_add(self.read_bytes.min(MAX_READ_AHEAD_BYTES))?;
            let mut end = handle.end();
            for block_index in self.next_block_index..self.section.block_count as usize {
                match self.read_index_entry(block_index).ok()?.block {
                    next if next.offset == end && next.end() <= max_end => end = next.end(),
                    _ => break,
                }
            }
            if end == handle.end() || end > i64::MAX as u64 {
                return None;
            }
            // The previous buffer is still in the CPU's cache, and needs no zeros.
            let mut bytes = previous.try_into_mut().unwrap_or_default();
            if bytes.capacity() < MAX_READ_AHEAD_BYTES as usize {
                bytes = BytesMut::with_capacity(MAX_READ_AHEAD_BYTES as usize);
            }
            bytes.resize((end - handle.offset) as usize, 0);
            self.file.read_at(&mut bytes, handle.offset).ok()?;
            self.read_ahead = (handle.offset, bytes.freeze());
        }
        let (offset, bytes) = &self.read_ahead;
        let frame = &bytes[(handle.offset - offset) as usize..][..handle.length as usize];
        Some(bytes.slice_ref(frame::decode_frame(frame, self.file.salt, handle.offset)?))
    }

    pub fn get_buffered_bytes(&self) -> usize {
        if self.read_ahead.1.is_empty() { 0 } else { MAX_READ_AHEAD_BYTES as usize }
    }

    pub fn read_next_block(&mut self) -> Result<Option<Bytes>> {
        while let Some(handle) = self.locate_next_block()? {
            let uses_cache = self.cached_block_count > 0;
            self.cached_block_count -= u8::from(uses_cache);
            let is_sequential = !uses_cache && !self.is_cache_only && self.replacements.is_none();
            let block = match is_sequential.then(|| self.read_ahead_from(handle)).flatten() {
                Some(block) => block,
                None => self.read_block(handle, uses_cache)?,
            };
            if !block.is_empty() || self.replacements.is_none() {
                return Ok(Some(block));
            }
        }
        Ok(None)
    }

    /// Returns the next stored block with its handle, bypassing the cache.
    pub fn read_next_frame(&mut self) -> Result<Option<(FrameHandle, Bytes)>> {
        let Some(handle) = self.locate_next_block()? else { return Ok(None) };
        Ok(Some((handle, self.file.read_frame(handle)?)))
    }

    /// Reads a whole section in key order, and gives `on_progress` the size of each block. Fails if
    /// the index is damaged.
    pub fn list_damaged_blocks(
        mut self,
        on_progress: &mut impl FnMut(usize) -> Result<()>,
    ) -> Result<Vec<DamagedBlock>> {
        let (mut damaged_blocks, mut last_key) = (Vec::new(), Bytes::new());
        while let Some(handle) = self.locate_next_block()? {
            on_progress(handle.length as usize)?;
            let block = match self.read_block(handle, false) {
                Err(StorageError::Corrupt { .. }) => {
                    let (file, min_key) = (self.file.clone(), last_key.clone());
                    damaged_blocks.push(DamagedBlock { file, handle, min_key, max_key: None });
                    continue;
                }
                result => result?,
            };
            let mut offset = 0;
            while offset < block.len() {
                let span = self.decode_update(&block, offset)?;
                (last_key, offset) = (block.slice_ref(span.resolve(&block).key), span.end);
                for damaged in damaged_blocks.iter_mut().rev().take_while(|it| it.max_key.is_none())
                {
                    damaged.max_key = Some(last_key.clone());
                }
            }
        }
        Ok(damaged_blocks)
    }

    pub fn decode_update(&self, block: &[u8], offset: usize) -> Result<UpdateSpan> {
        UpdateSpan::decode_update(block, offset)
            .ok_or_else(|| self.describe_corruption("malformed block"))
    }

    #[cold]
    pub fn describe_corruption(&self, reason: &str) -> StorageError {
        self.file.describe_corruption(format!("{reason}: section={}", self.section.root.offset))
    }

    /// Returns the whole section in time order, for `seek_sorted`. The updates are followed by the
    /// offset of one update in each `block_bytes`, and then by their size, all as `u32`.
    pub fn sort_by_time(mut self) -> Result<Bytes> {
        let mut unsorted = Vec::with_capacity(self.section.byte_count as usize);
        while let Some(block) = self.read_next_block()? {
            unsorted.extend_from_slice(&block);
        }
        let (mut updates, mut start) = (Vec::new(), 0);
        while start < unsorted.len() {
            let UpdateSpan { timestamp, end, .. } = self.decode_update(&unsorted, start)?;
            updates.push((timestamp, start, end));
            start = end;
        }
        // The offsets are in key order, which is also the order within a timestamp.
        updates.sort_unstable();
        let block_bytes = self.file.store.tuning.block_bytes;
        let index_bytes = (unsorted.len() / block_bytes + 2) * size_of::<u32>();
        let (mut sorted, mut offsets) = (Vec::with_capacity(unsorted.len() + index_bytes), vec![]);
        for (_, start, end) in updates {
            if offsets.last().is_none_or(|offset| sorted.len() >= offset + block_bytes) {
                offsets.push(sorted.len());
            }
            sorted.extend_from_slice(&unsorted[start..end]);
        }
        offsets.push(sorted.len());
        offsets.into_iter().for_each(|offset| sorted.put_u32_le(offset as u32));
        Ok(sorted.into())
    }

    /// Returns the updates of a result of `sort_by_time`, without most of those below `target`.
    pub fn seek_sorted(&self, sorted: Bytes, target: Option<&Update<'_>>) -> Result<Bytes> {
        let decode_offset = |bytes: &[u8; 4]| u32::from_le_bytes(*bytes) as usize;
        let (body, size) = sorted.split_last_chunk().expect("sort_by_time appends the size");
        let (updates, index) = body.split_at(decode_offset(size));
        let (mut offsets, mut start) = (index.as_chunks().0, 0);
        while let (Some(target), Some(middle)) = (target, offsets.get(offsets.len() / 2)) {
            let update = self.decode_update(updates, decode_offset(middle))?.resolve(updates);
            if Order::Time.compare(&update, target).is_lt() {
                (start, offsets) = (decode_offset(middle), &offsets[offsets.len() / 2 + 1..]);
            } else {
                offsets = &offsets[..offsets.len() / 2];
            }
        }
        Ok(sorted.slice(start..updates.len()))
    }

    /// Makes `read_next_block` return `None`.
    pub fn skip_to_end(&mut self) {
        self.next_block_index = self.section.block_count as usize;
        self.read_ahead = Default::default();
    }
}
