//! Limits the frontier subscriptions of one connection.

use std::collections::BTreeMap;

use jovial_core::frontier::reject_unknown_stream;
use jovial_net::PoolShare;
use jovial_proto::Rejection;
use jovial_proto::frontier::{PartitionSubscription, ReplacedStream};
use jovial_types::{Error, GroupId};
use rustc_hash::FxHashMap;

const MAX_SUBSCRIPTIONS: usize = 4096;
/// Of all subscriptions of a connection.
const MAX_SUBSCRIBED_COLLECTIONS: usize = 1 << 20;

struct Subscription {
    entry_counts: BTreeMap<GroupId, usize>,
    /// Has one entry for each partition, and one for each collection.
    share: PoolShare,
}

impl Subscription {
    fn count_collections(&self) -> usize {
        self.share.amount() - self.entry_counts.len()
    }
}

/// By request id.
#[derive(Default)]
pub struct Subscriptions(FxHashMap<u64, Subscription>);

impl Subscriptions {
    /// Returns whether the subscription existed.
    pub fn remove_subscription(&mut self, id: u64) -> bool {
        self.0.remove(&id).is_some()
    }

    /// Removes `replaced` even if it fails. `acquire_share` takes the number of entries.
    pub fn add_subscription(
        &mut self,
        id: u64,
        partitions: &[PartitionSubscription],
        replaced: Option<&ReplacedStream>,
        acquire_share: impl FnOnce(usize) -> Result<PoolShare, Error>,
    ) -> Result<(), Rejection> {
        let mut entry_counts = BTreeMap::<GroupId, usize>::new();
        if let Some(replaced) = replaced {
            let earlier = self.0.remove(&replaced.subscription);
            let earlier = earlier.ok_or_else(|| reject_unknown_stream(replaced))?;
            let retained = replaced.retained_partitions.iter();
            entry_counts.extend(retained.filter_map(|it| earlier.entry_counts.get_key_value(it)));
        }
        entry_counts.extend(partitions.iter().map(|it| (it.partition, 1 + it.collections.len())));
        let entry_count: usize = entry_counts.values().sum();
        let existing_count: usize = self.0.values().map(Subscription::count_collections).sum();
        let total = existing_count + entry_count - entry_counts.len();
        if self.0.len() >= MAX_SUBSCRIPTIONS || total > MAX_SUBSCRIBED_COLLECTIONS {
            return Err(Rejection::Failed(Error::invalid(format!(
                "a connection may have {MAX_SUBSCRIPTIONS} subscriptions with {MAX_SUBSCRIBED_COLLECTIONS} \
                 collections in all: subscription_count={}, collection_count={total}",
                self.0.len() + 1
            ))));
        }
        let share = acquire_share(entry_count).map_err(Rejection::Failed)?;
        self.0.insert(id, Subscription { entry_counts, share });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use jovial_net::{FairPool, Principal};
    use jovial_types::CollectionId;

    use super::*;

    #[test]
    fn admit_exactly_the_limit_of_collections() {
        let (pool, mut subscriptions) = (FairPool::new(usize::MAX / 8), Subscriptions::default());
        let mut add = |id, collection_count: usize| {
            let collections = (0..collection_count as u32).map(CollectionId).collect();
            let partitions =
                [PartitionSubscription { partition: GroupId(2), version: 0, collections }];
            let acquire = |count| pool.acquire(&Principal::local(), count, "entries");
            subscriptions.add_subscription(id, &partitions, None, acquire)
        };
        (0..4).for_each(|id| add(id, MAX_SUBSCRIBED_COLLECTIONS / 4).unwrap());
        assert!(add(4, 1).is_err());
    }
}
