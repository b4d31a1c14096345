//! What cut links mean for a group. Raft's messages take no detour, so voters that answer a client
//! may still be unable to elect a leader.

use std::collections::BTreeSet;

use jovial_proto::admin::ReplicaStatus;
use jovial_types::NodeId;

/// The cut links between the replicas of one group.
#[derive(Clone, Debug, Default)]
pub struct CutLinks(BTreeSet<[NodeId; 2]>);

impl CutLinks {
    /// Takes the links that either end reports, if both ends are among `replicas`.
    pub fn from_replicas<'a>(
        replicas: impl Iterator<Item = (NodeId, &'a ReplicaStatus)> + Clone,
    ) -> Self {
        let nodes = BTreeSet::from_iter(replicas.clone().map(|(node, _)| node));
        let links = replicas.flat_map(|(node, replica)| {
            let peers = replica.disconnected_members.iter().filter(|peer| nodes.contains(peer));
            peers.map(move |&peer| [node.min(peer), node.max(peer)])
        });
        Self(links.collect())
    }

    /// Lists the links with both ends in `nodes`, each in order of id.
    pub fn list_links(&self, nodes: &[NodeId]) -> Vec<[NodeId; 2]> {
        self.0.iter().filter(|ends| ends.iter().all(|it| nodes.contains(it))).copied().collect()
    }

    /// Returns whether `majority` of `voters` all reach each other. The one with the longest log among
    /// them then wins an election. A voter that alone reaches a majority may not.
    pub fn has_connected_majority(&self, voters: &[NodeId], majority: usize) -> bool {
        voters.len() >= majority
            && self.list_links(voters).first().is_none_or(|ends| {
                ends.iter().any(|end| self.has_connected_majority(&omit(voters, *end), majority))
            })
    }

    /// Returns how many of `voters`, whichever they are, can fail and leave a connected majority.
    pub(super) fn count_survivable_failures(&self, voters: &[NodeId], majority: usize) -> usize {
        if self.list_links(voters).is_empty() {
            return voters.len().saturating_sub(majority);
        }
        let count_after_failure = |failed: &NodeId| {
            let remaining = omit(voters, *failed);
            match self.has_connected_majority(&remaining, majority) {
                true => 1 + self.count_survivable_failures(&remaining, majority),
                false => 0,
            }
        };
        voters.iter().map(count_after_failure).min().unwrap_or(0)
    }
}

fn omit(nodes: &[NodeId], omitted: NodeId) -> Vec<NodeId> {
    nodes.iter().copied().filter(|node| *node != omitted).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_failures_that_leave_a_connected_majority() {
        for (voter_count, links, expected_count) in [
            (3, &[][..], 1),
            (3, &[[2, 3]], 0),
            (5, &[], 2),
            (5, &[[4, 5]], 1),
            (5, &[[3, 5], [4, 5]], 1),
            (5, &[[2, 3], [4, 5]], 0),
        ] {
            let cut_links = CutLinks(links.iter().map(|ends| ends.map(NodeId)).collect());
            let voters = Vec::from_iter((1..=voter_count).map(NodeId));
            let count = cut_links.count_survivable_failures(&voters, voters.len() / 2 + 1);
            assert_eq!(count, expected_count, "voter_count={voter_count}, links={links:?}");
        }
    }
}
