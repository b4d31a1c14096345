//! The capacity of a connection's next buffer.
//!
//! A connection frees an empty buffer, since no budget counts it. A thread's connections thus take
//! turns with a few blocks, which stay in the CPU's cache.

use bytes::{Buf, BytesMut};

const MIN_BYTES: usize = 4 << 10;
const MAX_BYTES: usize = 256 << 10;
const SEND_OFFSET_BYTES: usize = 128;

/// Returns an empty buffer in a block of `block_bytes`, whose contents do not start at a page boundary.
///
/// rustls copies them to 5 bytes after the start of another block. On AMD's Zen 3 and 4, glibc's `memcpy`
/// is 20 to 35 times slower if its destination is less than 32 bytes further into a page than its source.
pub(crate) fn allocate_send_buffer(block_bytes: usize) -> BytesMut {
    let mut buffer = BytesMut::with_capacity(block_bytes);
    buffer.resize(SEND_OFFSET_BYTES, 0);
    buffer.advance(SEND_OFFSET_BYTES);
    buffer
}

/// Follows the traffic, so that a buffer seldom grows. One large message among small ones has no effect.
#[derive(Default)]
pub(crate) struct BufferSize {
    byte_count: usize,
    previous_use_bytes: usize,
}

impl BufferSize {
    /// Returns a power of two, so that few sizes are in use.
    pub fn get(&self) -> usize {
        self.byte_count.max(MIN_BYTES).next_power_of_two()
    }

    /// Records a read or a write of `byte_count`.
    pub fn record_use(&mut self, byte_count: usize) {
        let repeated = byte_count.min(std::mem::replace(&mut self.previous_use_bytes, byte_count));
        let decayed = self.byte_count - self.byte_count / 16;
        self.byte_count = decayed.max(repeated + repeated / 2).min(MAX_BYTES);
    }
}

#[test]
fn grow_only_for_consecutive_large_uses() {
    let mut size = BufferSize::default();
    let sizes = [100, 80_000, 100, 80_000, 80_000, 100].map(|byte_count| {
        size.record_use(byte_count);
        size.get() >> 10
    });
    assert_eq!(sizes, [4, 4, 4, 4, 128, 128]);
}

#[test]
fn keep_the_offset_of_a_send_buffer_that_grows() {
    let mut buffer = allocate_send_buffer(MIN_BYTES);
    buffer.extend_from_slice(&[1; 12]);
    buffer.extend_from_slice(&[2; MAX_BYTES]);
    let (capacity, block) = (buffer.capacity(), Vec::from(buffer));
    assert_eq!((block.len(), block.capacity()), (12 + MAX_BYTES, capacity + SEND_OFFSET_BYTES));
}
