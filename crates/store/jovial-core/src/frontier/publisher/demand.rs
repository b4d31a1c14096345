//! Tracks which partitions the subscribers need, and whether they need their sinces.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_types::GroupId;

use crate::Monotonic;
use crate::frontier::{FrontierDemand, PartitionDemand};

/// How long a demand outlasts its last subscriber, so that a reconnect is answered from memory.
pub const DEMAND_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug)]
struct Usage {
    id: u64,
    used_at: Monotonic,
    sinces_used_at: Option<Monotonic>,
}

#[derive(Debug, Default)]
pub struct DemandTracker {
    last_id: u64,
    partitions: BTreeMap<GroupId, Usage>,
    is_changed: bool,
}

impl DemandTracker {
    /// Starts or renews the demand for `partition`.
    pub fn record_use(&mut self, now: Monotonic, partition: GroupId, include_sinces: bool) {
        let usage = self.partitions.entry(partition).or_insert_with(|| {
            (self.last_id, self.is_changed) = (self.last_id + 1, true);
            Usage { id: self.last_id, used_at: now, sinces_used_at: None }
        });
        usage.used_at = now;
        if include_sinces && usage.sinces_used_at.replace(now).is_none() {
            self.last_id += 1;
            (usage.id, self.is_changed) = (self.last_id, true);
        }
    }

    pub fn remove_partition(&mut self, partition: GroupId) {
        self.is_changed |= self.partitions.remove(&partition).is_some();
    }

    /// Ends what has timed out of the demand for `partition`. Returns `None` if nothing remains, and
    /// otherwise whether it includes sinces.
    pub fn expire_demand(&mut self, now: Monotonic, partition: GroupId) -> Option<bool> {
        let usage = self.partitions.get_mut(&partition)?;
        if now >= usage.used_at + DEMAND_TIMEOUT {
            self.remove_partition(partition);
            return None;
        }
        self.is_changed |= usage.sinces_used_at.take_if(|it| now >= *it + DEMAND_TIMEOUT).is_some();
        Some(usage.sinces_used_at.is_some())
    }

    /// Returns `None` if the demand has not changed since the previous call.
    pub fn take_demand(&mut self) -> Option<FrontierDemand> {
        let describe = |(partition, usage): (&GroupId, &Usage)| {
            let include_sinces = usage.sinces_used_at.is_some();
            (*partition, PartitionDemand { id: usage.id, include_sinces })
        };
        std::mem::take(&mut self.is_changed).then(|| self.partitions.iter().map(describe).collect())
    }
}
