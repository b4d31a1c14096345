//! The capacity of a connection's next buffer.
//!
//! A connection frees an empty buffer, since no budget counts it. A thread's connections thus take
//! turns with a few blocks, which stay in the CPU's cache.

const MIN_BYTES: usize = 4 << 10;
const MAX_BYTES: usize = 256 << 10;

/// Follows the traffic, so that a buffer seldom grows.
#[derive(Default)]
pub(crate) struct BufferSize(usize);

impl BufferSize {
    /// Returns a power of two, so that few sizes are in use.
    pub fn get(&self) -> usize {
        self.0.max(MIN_BYTES).next_power_of_two()
    }

    /// Records a read or a write of `byte_count`.
    pub fn record_use(&mut self, byte_count: usize) {
        self.0 = (self.0 - self.0 / 16).max(byte_count + byte_count / 2).min(MAX_BYTES);
    }
}
