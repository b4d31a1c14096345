//! The memory that a plane's logs may take.
//!
//! A checkpoint frees a memtable along with its log, so this budget bounds both. It shrinks while the
//! process is near its memory limit, which makes room for whatever has no budget of its own.

use std::ops::Range;

/// Over this share of the memory limit, the target shrinks to its least.
const TARGET_PERCENTS: Range<u8> = 76..88;
/// The same for the limit, which follows later, so that small writes are refused last.
const LIMIT_PERCENTS: Range<u8> = 86..96;
/// Writes never stop for want of memory: a budget keeps this share, and two of the largest requests.
const MIN_SHARE_DIVISOR: usize = 8;
const MIN_BYTES: usize = 8 << 20;

#[derive(Debug)]
pub struct LogBudget {
    max_bytes: usize,
    /// The resident memory of the process, as a share of its limit.
    pub memory_percent: u8,
    /// Multiplies `max_bytes`.
    pub scale: usize,
}

impl LogBudget {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, memory_percent: 0, scale: 1 }
    }

    /// Returns the size that checkpoints and truncation keep the logs below. Above it, bulk writes wait.
    pub fn get_target_bytes(&self) -> usize {
        self.scale_bytes(TARGET_PERCENTS)
    }

    /// Returns the size from which the limits for all rows are derived.
    pub fn get_limit_bytes(&self) -> usize {
        self.scale_bytes(LIMIT_PERCENTS)
    }

    fn scale_bytes(&self, percents: Range<u8>) -> usize {
        let min_bytes = (self.max_bytes / MIN_SHARE_DIVISOR).max(MIN_BYTES).min(self.max_bytes);
        let step_count = self.memory_percent.clamp(percents.start, percents.end) - percents.start;
        let max_bytes = self.scale * self.max_bytes;
        max_bytes - (max_bytes - min_bytes) / percents.len() * usize::from(step_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shrink_target_before_limit_and_neither_to_zero() {
        let list_mib = |max_bytes, memory_percent| {
            let budget = LogBudget { max_bytes, memory_percent, scale: 1 };
            [budget.get_target_bytes() >> 20, budget.get_limit_bytes() >> 20]
        };
        assert_eq!(list_mib(128 << 20, 70), [128, 128]);
        assert_eq!(list_mib(128 << 20, 82), [72, 128]);
        assert_eq!(list_mib(128 << 20, u8::MAX), [16, 16]);
        assert_eq!(list_mib(4 << 20, u8::MAX), [4, 4]);
        let scaled = |memory_percent| LogBudget { max_bytes: 128 << 20, memory_percent, scale: 4 };
        assert_eq!([70, u8::MAX].map(|it| scaled(it).get_target_bytes() >> 20), [512, 16]);
    }
}
