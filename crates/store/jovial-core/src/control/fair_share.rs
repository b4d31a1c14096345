//! Divides a bounded resource among principals.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// Dynamic thresholds (Choudhury and Hahne): a principal gets more only while it uses less than
/// what is free. One principal can take half of the capacity, and `n` leave `1 / (n + 1)` free.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct FairShare {
    /// Has no zero.
    usage: BTreeMap<Arc<str>, usize>,
    total: usize,
}

impl FairShare {
    pub fn total(&self) -> usize {
        self.total
    }

    pub fn get_usage(&self, principal: &str) -> usize {
        self.usage.get(principal).copied().unwrap_or(0)
    }

    pub fn can_acquire(&self, principal: &str, capacity: usize) -> bool {
        self.get_usage(principal) + self.total < capacity
    }

    pub fn acquire(&mut self, principal: &Arc<str>, count: usize) {
        *self.usage.entry(principal.clone()).or_default() += count;
        self.total += count;
    }

    /// `principal` must have acquired `count`.
    pub fn release(&mut self, principal: &str, count: usize) {
        let usage = self.usage.get_mut(principal).expect("the principal has acquired");
        *usage -= count;
        self.total -= count;
        if *usage == 0 {
            self.usage.remove(principal);
        }
    }
}
