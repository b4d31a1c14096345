//! The rows of one page, and when it ends.

use bytes::Bytes;
use jovial_proto::read::{Cursor, ReadChunk, ReadPage, ReadTarget};
use jovial_types::{RowsBuilder, Timestamp};

use super::selection::is_selected;
use crate::error::{Result, StorageError};
use crate::options::Tuning;
use crate::update::{Update, split_sum};

/// The most bytes of the equal rows that one count beyond 64 bits is returned as. They share a page.
const MAX_SPLIT_ROW_BYTES: usize = 3 << 20;

pub(super) struct PageBuilder<'a> {
    pub tuning: &'a Tuning,
    page: ReadPage,
    /// The target index, the timestamp and the rows of the last chunk.
    chunk: Option<(u32, Timestamp, RowsBuilder)>,
    byte_count: usize,
    /// The size of the current target's sources, until its chunk has reserved room for them.
    pub stored_bytes: usize,
    pub scanned_bytes: usize,
    /// The `scanned_bytes` at which the page ends.
    pub max_scanned_bytes: usize,
    /// If the page must come from memory, the bytes that it may still filter, sort or seek in.
    pub seek_budget_bytes: Option<usize>,
    can_split_counts: bool,
}

impl<'a> PageBuilder<'a> {
    pub fn new(tuning: &'a Tuning, page: ReadPage, can_split_counts: bool) -> Self {
        Self {
            tuning,
            page,
            chunk: None,
            byte_count: 0,
            stored_bytes: 0,
            scanned_bytes: 0,
            max_scanned_bytes: tuning.page_scan_bytes,
            seek_budget_bytes: None,
            can_split_counts,
        }
    }

    /// Fails with `Aborted` if `byte_count` exceeds the rest of `seek_budget_bytes`.
    pub fn charge_seek(&mut self, byte_count: usize) -> Result<()> {
        if let Some(budget_bytes) = &mut self.seek_budget_bytes {
            let remaining_bytes = budget_bytes.checked_sub(byte_count);
            *budget_bytes = remaining_bytes.ok_or(StorageError::Aborted(String::new()))?;
        }
        Ok(())
    }

    pub fn add_update(
        &mut self,
        target_index: u32,
        target: &ReadTarget,
        update: &Update<'_>,
        sum: i128,
    ) -> Result<()> {
        if !is_selected(target, update.key) {
            return Ok(());
        }
        self.add_selected_update(target_index, target, update, sum)
    }

    /// Like `add_update`, for a key that `target` selects.
    #[inline]
    pub fn add_selected_update(
        &mut self,
        target_index: u32,
        target: &ReadTarget,
        update: &Update<'_>,
        sum: i128,
    ) -> Result<()> {
        if i64::try_from(sum).is_err() {
            self.check_split(target, update, sum)?;
        }
        self.add_row(target_index, update, sum);
        Ok(())
    }

    #[inline]
    pub fn add_row(&mut self, target_index: u32, update: &Update<'_>, sum: i128) {
        const CHUNK_OVERHEAD_BYTES: usize = 12;
        let position = (target_index, update.timestamp);
        if self.chunk.as_ref().is_none_or(|chunk| (chunk.0, chunk.1) != position) {
            self.finish_chunk();
            self.byte_count += CHUNK_OVERHEAD_BYTES;
        }
        let (_, _, rows) =
            self.chunk.get_or_insert_with(|| (position.0, position.1, RowsBuilder::default()));
        // Doubling would copy a large chunk again, and leave a full page with twice its size.
        let page_bytes = self.tuning.page_bytes;
        if self.stored_bytes > 0 && rows.byte_count() >= page_bytes / 16 {
            let free_bytes = (page_bytes + page_bytes / 16).saturating_sub(self.byte_count);
            rows.reserve(0, std::mem::take(&mut self.stored_bytes).min(free_bytes));
        }
        for diff in split_sum(sum) {
            rows.push(update.key, update.value, diff);
            self.byte_count += update.byte_count();
        }
    }

    #[cold]
    fn check_split(&self, target: &ReadTarget, update: &Update<'_>, count: i128) -> Result<()> {
        const MAX_DIFF_BYTES: usize = 10;
        const MAX_QUOTED_KEY_BYTES: usize = 100;
        let max_row_count = MAX_SPLIT_ROW_BYTES / (update.byte_count() + MAX_DIFF_BYTES);
        if self.can_split_counts && split_sum(count).nth(max_row_count).is_none() {
            return Ok(());
        }
        let key =
            String::from_utf8_lossy(&update.key[..update.key.len().min(MAX_QUOTED_KEY_BYTES)]);
        Err(StorageError::CountOverflow { collection: target.collection, key: key.into(), count })
    }

    fn finish_chunk(&mut self) {
        if let Some((target_index, timestamp, rows)) = self.chunk.take() {
            self.page.chunks.push(ReadChunk { target_index, timestamp, rows: rows.finish() });
        }
    }

    pub fn has_enough_rows(&self) -> bool {
        self.byte_count >= self.tuning.page_bytes
    }

    pub fn is_full(&self) -> bool {
        self.has_enough_rows() || self.scanned_bytes >= self.max_scanned_bytes
    }

    pub fn set_cursor(&mut self, target_index: u32, update: &Update<'_>) {
        self.page.next = Some(Cursor {
            timestamp: update.timestamp,
            target_index,
            key: Bytes::copy_from_slice(update.key),
            value: Bytes::copy_from_slice(update.value),
        });
    }

    pub fn finish(mut self) -> ReadPage {
        self.finish_chunk();
        self.page
    }
}
