//! Answers the grant of a lock, with the updates that its owner would otherwise have to read. The next
//! commit on a hot key then follows the previous one without a further round trip.

use jovial_proto::lock::LockUpdates;
use jovial_types::{CollectionId, CollectionKind, Timestamp};

use crate::partition::{Partition, RangeSet};
use crate::transaction::RecentWrites;

/// Returns the updates in `ranges` above `after` and through the closed timestamp, or `None` if a read
/// could not be served there at once, or if `recent_writes` lacks some. The caller must not reveal
/// them before that timestamp is published.
pub fn collect_updates(
    partition: &Partition,
    recent_writes: &RecentWrites,
    ranges: &RangeSet,
    after: Timestamp,
) -> Option<LockUpdates> {
    let timestamp = partition.closed();
    let is_readable = |table: CollectionId| {
        partition.get_served(table).is_ok_and(|state| {
            state.kind == CollectionKind::Table
                && !state.is_dropped()
                && partition.get_table_upper(table, state, timestamp) > timestamp
                && state.check_history(table, after, timestamp).is_ok()
                && partition.check_acceptance(table).is_ok()
        })
    };
    if after > timestamp || !ranges.iter_tables().all(is_readable) {
        return None;
    }
    Some(LockUpdates { timestamp, updates: recent_writes.list_updates(ranges, after)? })
}
