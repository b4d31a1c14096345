//! The data plane's part in the erasure of dropped tenants. The driver performs it, and
//! `catalog/tenants.rs` demands it.

use jovial_types::Timestamp;

use super::DataPlane;
use crate::Now;
use crate::catalog::ErasureMark;

impl DataPlane {
    /// Records that the disk has completed the erasure with this catalog version.
    pub fn set_erased_version(&mut self, version: u64) {
        self.erased_version = version;
    }

    /// Returns 0 if a peer's snapshot or log has since brought a replica's state from before the erasure.
    pub fn get_erased_version(&self) -> u64 {
        let erased_at = self.link.catalog().erasure().timestamp;
        let mut starts = self.partitions.values().filter_map(|replica| replica.unerased_since);
        if starts.any(|start| start < erased_at) { 0 } else { self.erased_version }
    }

    /// Returns the erasure that the disk lacks, with a timestamp above every deletion that it covers.
    pub fn get_due_erasure(&self, now: Now) -> Option<ErasureMark> {
        let (mark, timeline) = (self.link.catalog().erasure(), self.link.timeline());
        (mark.version > self.get_erased_version() && timeline.is_synchronized()).then(|| {
            ErasureMark { timestamp: timeline.current_timestamp(now).max(mark.timestamp), ..mark }
        })
    }

    /// Starts [`crate::replica::ReplicaHost::begin_erasure`] and returns `true`, if every replica that the
    /// node has or should have is intact, has closed `timestamp`, and has only collections that the
    /// catalog lists. A follower may otherwise not even have written the rows yet.
    pub fn try_begin_erasure(&mut self, timestamp: Timestamp) -> bool {
        let (catalog, statuses) = (self.link.catalog(), self.replicas.list_statuses());
        let assigned = catalog.topology().partitions().iter();
        let assigned = assigned.filter(|it| it.replicas.contains(&self.node)).map(|it| it.group);
        let groups = assigned.chain(statuses.iter().map(|status| status.group));
        let mut states = groups.map(|group| self.partitions.get(&group).map(|it| &it.state));
        let is_ready = statuses.iter().all(|it| !it.is_corrupt && !it.is_repairing)
            && states.all(|state| state.is_some_and(|it| it.closed() >= timestamp))
            && self.partitions.values().map(|replica| &replica.state).all(|state| {
                let mut ids = state.collections().keys().chain(state.imports().keys());
                ids.all(|id| catalog.get_collection(*id).is_some())
            });
        if is_ready {
            self.partitions.values_mut().for_each(|it| it.unerased_since = Some(Timestamp::MAX));
            self.replicas.begin_erasure();
            self.erased_version = 0;
        }
        is_ready
    }
}
