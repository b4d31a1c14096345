//! Notices that a forced recovery may have lost every copy of a table that had moved.
//!
//! An origin deletes its copy once every voter of the destination has the table, so only a survivor
//! from an old disk image, or one that was no voter, can lack it. The table then loses commits that
//! precede the lost interval. Its own record of their other partitions is lost with it, so every
//! table of the cluster is refused.

use jovial_proto::admin::LostInterval;
use jovial_types::{CollectionId, CollectionKind};

use crate::partition::{Partition, Rules};

impl Partition {
    /// Call it before the copy `id` is deleted. Its entry is stamped above the destination's import.
    pub(in crate::partition) fn record_departure(&mut self, id: CollectionId) {
        if self.rules >= Rules::Version6
            && self.is_frozen(id)
            && let Some(state) = self.collections.get(&id)
            && let Some(export) = state.export.filter(|_| state.kind == CollectionKind::Table)
        {
            self.loss_check.departures.insert(export.destination, self.closed);
        }
    }

    /// Records the interval that refuses every table, if `interval` may contain such an import.
    pub(super) fn record_lost_departures(&mut self, interval: &LostInterval) {
        if self.loss_check.departures.get(&interval.partition) >= Some(&interval.start) {
            self.loss_check.recorded.insert(LostInterval::of_moved_table(interval.end));
        }
    }
}
