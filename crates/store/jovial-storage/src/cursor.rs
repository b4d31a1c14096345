//! Iteration over one source, without copying its rows.

use std::sync::Arc;

use bytes::Bytes;
use jovial_types::Timestamp;

use crate::batch::SectionReader;
use crate::error::{Result, StorageError};
use crate::segment::Segment;
use crate::update::{Order, TimeBounds, Update, UpdateSpan, View};

enum Input {
    Segment {
        segment: Arc<Segment>,
        view: View,
        position: usize,
    },
    /// An update outside `bounds` is corrupt: a merge could not put it in order.
    Blocks {
        block: Bytes,
        reader: Box<SectionReader>,
        bounds: TimeBounds,
    },
}

/// A position on an update.
pub(crate) struct Cursor {
    input: Input,
    span: UpdateSpan,
    /// Replaces the stored timestamps.
    timestamp: Option<Timestamp>,
}

impl Cursor {
    pub fn open_segment(
        segment: Arc<Segment>,
        view: View,
        start: Option<Update<'_>>,
    ) -> Option<Self> {
        let index = segment.get_index(view);
        let position = start.map_or(0, |start| segment.seek(index, &start));
        let span = segment.decode_entry(*index.entries.get(position)?);
        let input = Input::Segment { segment, view, position };
        Some(Self { input, span, timestamp: None })
    }

    /// Iterates over `block`, which may be empty, and then over the blocks of `reader`.
    pub fn open_blocks(
        block: Bytes,
        reader: SectionReader,
        bounds: TimeBounds,
        order: Order,
        start: Option<Update<'_>>,
    ) -> Result<Option<Self>> {
        let input = Input::Blocks { block, reader: Box::new(reader), bounds };
        let mut cursor = Self { input, span: UpdateSpan::default(), timestamp: None };
        while cursor.advance()? {
            if start.is_none_or(|start| order.compare(&cursor.update(), &start).is_ge()) {
                return Ok(Some(cursor));
            }
        }
        Ok(None)
    }

    pub fn with_timestamp(self, timestamp: Option<Timestamp>) -> Self {
        Self { timestamp, ..self }
    }

    #[inline(always)]
    pub fn update(&self) -> Update<'_> {
        let update = self.span.resolve(match &self.input {
            Input::Segment { segment, .. } => segment.buffer(),
            Input::Blocks { block, .. } => block,
        });
        Update { timestamp: self.timestamp.unwrap_or(update.timestamp), ..update }
    }

    /// Returns the size of the block that the cursor keeps in memory.
    pub fn get_block_bytes(&self) -> usize {
        match &self.input {
            Input::Segment { .. } => 0,
            Input::Blocks { block, reader, .. } => block.len().max(reader.get_buffered_bytes()),
        }
    }

    /// In time order, returns a cursor on a copy of the next whole timestamps that fit in
    /// `max_bytes`, if any does, and the first timestamp that was left out, if any was.
    pub fn copy_prefix(mut self, max_bytes: usize) -> Result<(Option<Self>, Option<Timestamp>)> {
        let (mut prefix, mut whole_bytes, mut timestamp) = (Vec::new(), 0, Timestamp::MIN);
        let omitted_timestamp = loop {
            let update = self.update();
            if std::mem::replace(&mut timestamp, update.timestamp) != timestamp {
                whole_bytes = prefix.len();
            }
            let may_fit = prefix.len() + update.byte_count() <= max_bytes;
            if may_fit {
                update.encode(&mut prefix);
            }
            if !may_fit || prefix.len() > max_bytes {
                prefix.truncate(whole_bytes);
                break Some(timestamp);
            }
            if !self.advance()? {
                break None;
            }
        };
        let Input::Blocks { mut reader, .. } = self.input else {
            unreachable!("a cursor on a segment keeps no block")
        };
        reader.skip_to_end();
        let block = Bytes::from(prefix.into_boxed_slice());
        let cursor = Self::open_blocks(block, *reader, TimeBounds::ALL, Order::Time, None)?;
        Ok((cursor, omitted_timestamp))
    }

    #[cold]
    pub fn describe_corruption(&self, reason: &str) -> StorageError {
        match &self.input {
            Input::Blocks { reader, .. } => reader.describe_corruption(reason),
            // A memtable is never at fault, so a file that it is merged with is.
            Input::Segment { .. } => StorageError::from_unknown_file(reason),
        }
    }

    /// Moves to the next update. After it returns false or an error, the cursor must not be used.
    #[inline(always)]
    pub fn advance(&mut self) -> Result<bool> {
        match &mut self.input {
            Input::Segment { segment, view, position } => {
                *position += 1;
                let index = segment.get_index(*view);
                let Some(next) = index.entries.get(*position) else { return Ok(false) };
                segment.prefetch_rows(index, *position);
                self.span = segment.decode_entry(*next);
            }
            Input::Blocks { block, reader, bounds } => {
                let mut offset = self.span.end;
                if offset == block.len() {
                    *block = Bytes::new();
                    let Some(next) = reader.read_next_block()? else { return Ok(false) };
                    (*block, offset) = (next, 0);
                }
                let Some(span) = UpdateSpan::decode_update(block, offset) else {
                    return Err(reader.describe_corruption("malformed block"));
                };
                if !bounds.contains(span.timestamp) {
                    return Err(reader.describe_corruption("a timestamp is outside its run"));
                }
                self.span = span;
            }
        }
        Ok(true)
    }
}
