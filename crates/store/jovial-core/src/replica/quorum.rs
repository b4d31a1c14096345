//! The quorum rule, extended to voters that may have lost writes.

use std::collections::BTreeSet;

use jovial_types::NodeId;

use super::durable::Trust;
use super::log::PendingMembership;

/// Decides whether a set of distinct nodes, each with its trust, may act for the group.
#[derive(Clone, Copy)]
pub struct Quorum<'a> {
    /// As of the last applied entry.
    pub voters: &'a [NodeId],
    pub pending: &'a [PendingMembership],
}

impl Quorum<'_> {
    /// Returns whether `supporters` may confirm a leader, or commit an entry that they have synced.
    ///
    /// They must be a quorum of the applied membership and of each pending one. Other replicas may have
    /// applied that already, and its quorums need not intersect those of the earlier voters.
    pub fn is_reached(&self, supporters: impl Iterator<Item = (NodeId, Trust)> + Clone) -> bool {
        self.list_voter_sets().all(|voters| {
            has_trusted_majority(voters, supporters.clone())
                || has_recovery_quorum(voters, supporters.clone())
        })
    }

    /// Returns whether `supporters` may elect a candidate whose log ends at `last_index`.
    ///
    /// Unless an operator has vouched, the first election takes every voter, so one that cannot
    /// remember an election has lost its disk.
    pub fn can_elect(
        &self,
        last_index: u64,
        supporters: impl Iterator<Item = (NodeId, Trust)> + Clone,
    ) -> bool {
        self.is_reached(supporters.clone())
            && (last_index > 1
                || supporters.clone().count() == self.voters.len()
                || has_trusted_majority(self.voters, supporters))
    }

    /// Returns the voters of the applied membership and of the pending ones.
    pub fn list_electors(&self) -> BTreeSet<NodeId> {
        self.list_voter_sets().flatten().copied().collect()
    }

    fn list_voter_sets(&self) -> impl Iterator<Item = &[NodeId]> {
        let pending = self.pending.iter().map(|pending| &pending.membership.voters[..]);
        std::iter::once(self.voters).chain(pending)
    }

    /// Returns whether an entry is safe once `leader` and `follower` have synced it, if both are trusted.
    pub fn can_commit_on_follower(&self, leader: NodeId, follower: NodeId) -> bool {
        self.voters.len() == 3
            && self.pending.is_empty()
            && [leader, follower].iter().all(|node| self.voters.contains(node))
    }
}

/// Returns whether the trusted `supporters` are a majority of `voters`.
fn has_trusted_majority(
    voters: &[NodeId],
    supporters: impl Iterator<Item = (NodeId, Trust)>,
) -> bool {
    supporters.filter(|(node, trust)| *trust == Trust::Trusted && voters.contains(node)).count()
        > voters.len() / 2
}

/// Returns whether `supporters` intersect every majority of `voters` in a replica that has
/// forgotten nothing: 3 of 3, or 4 of 5. The stale supporters are discounted, and so is one of the
/// unverified ones, which may have been rolled back. A sole voter cannot be outvoted, so it is
/// believed unless stale.
fn has_recovery_quorum(
    voters: &[NodeId],
    supporters: impl Iterator<Item = (NodeId, Trust)>,
) -> bool {
    let (mut supporter_count, mut stale_count, mut has_unverified) = (0, 0, false);
    for (_, trust) in supporters.filter(|(node, _)| voters.contains(node)) {
        supporter_count += 1;
        stale_count += usize::from(trust == Trust::Stale);
        has_unverified |= trust == Trust::Unverified;
    }
    let discounted_count = match voters.len() {
        1 => stale_count,
        _ => (stale_count + usize::from(has_unverified)).max(1),
    };
    !voters.is_empty() && supporter_count >= voters.len().div_ceil(2) + discounted_count
}

#[cfg(test)]
mod tests {
    use Trust::{Stale, Trusted, Unverified};

    use super::*;

    fn is_quorum(voter_count: u32, trusts: &[Trust]) -> bool {
        let voters: Vec<NodeId> = (1..=voter_count).map(NodeId).collect();
        let supporters = (1..).map(NodeId).zip(trusts.iter().copied());
        Quorum { voters: &voters, pending: &[] }.is_reached(supporters)
    }

    #[test]
    fn three_voters_need_two_trusted_or_all() {
        assert!(is_quorum(3, &[Trusted, Trusted]));
        assert!(!is_quorum(3, &[Trusted, Unverified]));
        assert!(is_quorum(3, &[Unverified, Unverified, Unverified]));
        assert!(!is_quorum(3, &[Trusted, Unverified, Stale]));
        assert!(!is_quorum(3, &[Trusted, Stale, Stale]));
    }

    #[test]
    fn five_voters_need_three_trusted_or_four() {
        assert!(!is_quorum(5, &[Trusted, Trusted, Unverified]));
        assert!(is_quorum(5, &[Unverified, Unverified, Unverified, Unverified]));
        assert!(!is_quorum(5, &[Unverified, Unverified, Unverified, Stale]));
        assert!(is_quorum(5, &[Unverified, Unverified, Unverified, Unverified, Stale]));
        assert!(!is_quorum(5, &[Trusted, Trusted, Stale, Stale]));
        assert!(!is_quorum(5, &[Unverified, Trusted, Trusted, Stale, Stale]));
    }

    #[test]
    fn pending_membership_needs_its_own_quorum_of_either_kind() {
        let voters = [1, 2, 3, 4].map(NodeId);
        let membership = crate::replica::membership::Membership::from_voters(&voters[..3]);
        let quorum =
            Quorum { voters: &voters, pending: &[PendingMembership { index: 2, membership }] };
        let is_reached = |supporters: &[(u32, Trust)]| {
            quorum.is_reached(supporters.iter().map(|(node, trust)| (NodeId(*node), *trust)))
        };
        assert!(is_reached(&[(1, Trusted), (2, Trusted), (4, Stale)]));
        assert!(is_reached(&[(1, Unverified), (2, Unverified), (3, Unverified)]));
        assert!(!is_reached(&[(1, Trusted), (2, Unverified), (4, Trusted)]));
        assert!(!is_reached(&[(1, Trusted), (2, Trusted)]));
    }

    #[test]
    fn sole_voter_is_believed_unless_stale() {
        assert!(is_quorum(1, &[Unverified]));
        assert!(!is_quorum(1, &[Stale]));
    }

    #[test]
    fn non_voters_do_not_count() {
        assert!(!is_quorum(0, &[Trusted]));
        assert!(!has_trusted_majority(
            &[NodeId(1), NodeId(2)],
            [(NodeId(1), Trusted), (NodeId(3), Trusted)].into_iter()
        ));
    }
}
