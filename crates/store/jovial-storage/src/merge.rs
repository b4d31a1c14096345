//! The k-way merge behind reads, flushes and compaction.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use bytes::Bytes;
use jovial_types::Timestamp;

use crate::cursor::Cursor;
use crate::error::Result;
use crate::source::Source;
use crate::update::{Abbreviation, Order, Update, View, compare_bytes};

const OUT_OF_ORDER: &str = "updates are out of order";

struct Input {
    /// Of the cursor's update.
    abbreviation: Abbreviation,
    cursor: Cursor,
    order: Order,
    /// In time order, it sorts between the timestamp and the key.
    target_index: u32,
    /// The input ends at the first key that is not below this one.
    end_key: Option<Bytes>,
    source_index: usize,
}

impl Input {
    #[inline(always)]
    fn is_before_end(&self) -> bool {
        let is_before = |end_key| compare_bytes(self.cursor.update().key, end_key).is_lt();
        self.end_key.as_deref().is_none_or(is_before)
    }

    #[inline(never)]
    fn compare_updates(&self, other: &Self) -> Ordering {
        self.order.compare(&self.cursor.update(), &other.cursor.update())
    }
}

impl Ord for Input {
    #[inline(always)]
    fn cmp(&self, other: &Self) -> Ordering {
        let [left, right] =
            [self, other].map(|it| (it.abbreviation.time, it.target_index, it.abbreviation.row));
        if left == right {
            return self.compare_updates(other);
        }
        if left < right { Ordering::Less } else { Ordering::Greater }
    }
}

impl PartialOrd for Input {
    #[inline(always)]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Input {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Input {}

/// Yields each distinct (row, timestamp) of its inputs once, with the sum of the diffs, which may
/// be zero. In key order, all inputs must have the same `target_index`.
pub(crate) struct Merge {
    order: Order,
    inputs: BinaryHeap<Reverse<Box<Input>>>,
    /// The current key and value.
    row: Vec<u8>,
    key_length: usize,
    timestamp: Timestamp,
    /// The sum of the diffs of the current row at `timestamp`.
    pub sum: i128,
    has_update: bool,
    /// An input was added since the current update, and was not compared with it.
    has_new_input: bool,
    pub target_index: u32,
    /// True if the next update has the current key and value.
    pub has_more_of_row: bool,
    /// The size of the input updates consumed so far.
    pub scanned_bytes: usize,
    /// An input that passes the current timestamp with a larger block moves to `evicted`.
    pub max_idle_block_bytes: usize,
    /// Each with its source index. The caller must add their updates again before they are due.
    pub evicted: Vec<(usize, Cursor)>,
}

impl Merge {
    pub fn new(order: Order) -> Self {
        Self {
            order,
            inputs: BinaryHeap::new(),
            row: Vec::new(),
            key_length: 0,
            timestamp: Timestamp::MIN,
            sum: 0,
            has_update: false,
            has_new_input: false,
            target_index: 0,
            has_more_of_row: false,
            scanned_bytes: 0,
            max_idle_block_bytes: usize::MAX,
            evicted: Vec::new(),
        }
    }

    /// Returns a merge of the updates of `sources` that are not below `start`.
    pub fn open(sources: &[Source], view: View, start: Option<Update<'_>>) -> Result<Self> {
        let mut merge = Self::new(view.order());
        for source in sources {
            merge.add_input(source.open_cursor(view, start)?, 0, None);
        }
        Ok(merge)
    }

    /// Adds an input, whose updates must all be above the current one.
    pub fn add_input(&mut self, cursor: Option<Cursor>, target_index: u32, end_key: Option<Bytes>) {
        self.add_indexed_input(cursor, target_index, end_key, 0);
    }

    /// Like `add_input`, with the `source_index` that the input has in `evicted`.
    pub fn add_indexed_input(
        &mut self,
        cursor: Option<Cursor>,
        target_index: u32,
        end_key: Option<Bytes>,
        source_index: usize,
    ) {
        let input = cursor.map(|cursor| {
            let abbreviation = self.order.abbreviate(&cursor.update());
            Input { abbreviation, cursor, order: self.order, target_index, end_key, source_index }
        });
        self.inputs.extend(input.filter(Input::is_before_end).map(Box::new).map(Reverse));
        (self.has_new_input, self.has_more_of_row) = (self.has_update, false);
    }

    /// Returns the timestamp of the next update, or `None` at the end.
    pub fn peek_timestamp(&self) -> Option<Timestamp> {
        self.inputs.peek().map(|input| input.0.cursor.update().timestamp)
    }

    /// Returns the timestamp and the target index of the next update, or `None` at the end.
    pub fn peek_position(&self) -> Option<(Timestamp, u32)> {
        self.inputs.peek().map(|input| (input.0.cursor.update().timestamp, input.0.target_index))
    }

    /// Returns the current row and timestamp. Its `diff` is 0, since `sum` may not fit.
    #[inline]
    pub fn update(&self) -> Update<'_> {
        let (key, value) = self.row.split_at(self.key_length);
        Update { key, value, timestamp: self.timestamp, diff: 0 }
    }

    /// Moves to the next update. Returns false at the end.
    pub fn advance(&mut self) -> Result<bool> {
        let Some(Reverse(first)) = self.inputs.peek() else { return Ok(false) };
        let (update, row_abbreviation) = (first.cursor.update(), first.abbreviation.row);
        if self.has_new_input {
            let row_order = update.compare_row(&self.update());
            if self.compare_with_current(first, row_order).is_le() {
                return Err(first.cursor.describe_corruption(OUT_OF_ORDER));
            }
        }
        if !self.has_more_of_row {
            self.row.clear();
            self.row.extend_from_slice(update.key);
            self.row.extend_from_slice(update.value);
        }
        (self.key_length, self.target_index) = (update.key.len(), first.target_index);
        (self.timestamp, self.sum) = (update.timestamp, 0);
        (self.has_update, self.has_new_input) = (true, false);
        loop {
            self.consume_first_input()?;
            let Some(Reverse(next)) = self.inputs.peek() else {
                self.has_more_of_row = false;
                return Ok(true);
            };
            let row_order = (next.abbreviation.row.cmp(&row_abbreviation))
                .then_with(|| next.cursor.update().compare_row(&self.update()));
            self.has_more_of_row = row_order.is_eq() && next.target_index == self.target_index;
            match self.compare_with_current(next, row_order) {
                Ordering::Less => return Err(next.cursor.describe_corruption(OUT_OF_ORDER)),
                Ordering::Equal => {}
                Ordering::Greater => return Ok(true),
            }
        }
    }

    /// `row_order` compares only the keys and values.
    #[inline(always)]
    fn compare_with_current(&self, input: &Input, row_order: Ordering) -> Ordering {
        match self.order {
            Order::Key => {
                row_order.then_with(|| input.cursor.update().timestamp.cmp(&self.timestamp))
            }
            Order::Time => (input.abbreviation.time, input.target_index)
                .cmp(&(self.timestamp.0, self.target_index))
                .then(row_order),
        }
    }

    #[inline(always)]
    fn consume_first_input(&mut self) -> Result<()> {
        let mut first = self.inputs.peek_mut().expect("the caller has peeked");
        let input = &mut *first.0;
        let update = input.cursor.update();
        self.sum += i128::from(update.diff);
        self.scanned_bytes += update.byte_count();
        match input.cursor.advance() {
            Ok(true) if input.is_before_end() => {}
            result => {
                PeekMut::pop(first);
                return result.map(drop);
            }
        }
        if self.max_idle_block_bytes != usize::MAX
            && input.cursor.get_block_bytes() > self.max_idle_block_bytes
            && input.cursor.update().timestamp > self.timestamp
        {
            let Input { source_index, cursor, .. } = *PeekMut::pop(first).0;
            self.evicted.push((source_index, cursor));
        } else {
            input.abbreviation = self.order.abbreviate(&input.cursor.update());
        }
        Ok(())
    }

    /// In key order, moves past all updates of the next row. Returns the sum of the diffs whose
    /// timestamps satisfy `is_counted`, or `None` at the end.
    pub fn sum_next_row(&mut self, is_counted: impl Fn(Timestamp) -> bool) -> Result<Option<i128>> {
        let mut sum = 0;
        while self.advance()? {
            if is_counted(self.timestamp) {
                sum += self.sum;
            }
            if !self.has_more_of_row {
                return Ok(Some(sum));
            }
        }
        Ok(None)
    }
}
