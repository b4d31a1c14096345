//! Starts a new partition that lacks some of its initial voters, all of which its first election needs.
//!
//! The catalog confirms that the partition had never been given a collection when this process started.
//! So the process has forgotten nothing of it, and no other replica has anything to lose.

use jovial_types::GroupId;

use super::DataPlane;
use crate::replica::Trust;

impl DataPlane {
    /// Returns whether the local replica of a new partition waits for a voter that it cannot reach.
    fn is_initial_voter_missing(&self, group: GroupId) -> bool {
        self.link.catalog().topology().get_group(group).is_some_and(|placement| placement.is_new)
            && self.replicas.get_status(group).is_some_and(|status| {
                status.trust == Trust::Unverified && !status.waiting_for.is_empty()
            })
    }

    /// Returns whether every other initial voter of a new partition has been removed from the cluster.
    fn is_last_initial_voter(&self, group: GroupId) -> bool {
        let topology = self.link.catalog().topology();
        topology.get_group(group).is_some_and(|placement| {
            let listed = placement.replicas.iter().filter(|it| topology.get_node(**it).is_some());
            placement.is_new && placement.replicas.len() > 1 && listed.eq([&self.node])
        })
    }

    /// Returns whether the node should ask the catalog for the unused partitions.
    pub(super) fn has_stalled_partition(&self) -> bool {
        let mut groups = self.link.catalog().topology().partitions().iter().map(|it| it.group);
        groups.any(|it| self.is_initial_voter_missing(it) || self.is_last_initial_voter(it))
    }

    pub(super) fn start_unused_partitions(&mut self) {
        for group in self.link.take_unused_partitions() {
            let is_started = match self.is_last_initial_voter(group) {
                true => self.replicas.restart_alone(group),
                false => {
                    self.is_initial_voter_missing(group) && self.replicas.vouch_for_replica(group)
                }
            };
            if is_started {
                tracing::info!(%group, "starting a new partition without all of its voters");
            }
        }
    }
}
