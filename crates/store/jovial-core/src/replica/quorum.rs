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
    /// Returns whether `supporters` may confirm a leader.
    ///
    /// Other replicas may have applied a pending membership already. Its majorities are only known
    /// to share one voter with ours, and that one may be stale, so a recovery quorum must be a quorum
    /// of that membership too, of either kind.
    pub fn is_reached(&self, supporters: impl Iterator<Item = (NodeId, Trust)> + Clone) -> bool {
        has_trusted_majority(self.voters, supporters.clone())
            || (has_recovery_quorum(self.voters, supporters.clone())
                && self.pending.last().is_none_or(|next| {
                    Quorum { voters: &next.membership.voters, pending: &[] }.is_reached(supporters)
                }))
    }

    /// Returns whether `supporters` may elect a candidate whose log ends at `last_index`.
    ///
    /// It needs a quorum of a pending membership too. A leader may have applied that one, and with
    /// one wiped disk its quorum need not meet a majority of the earlier voters.
    ///
    /// Unless an operator has vouched, the first election takes every voter, so one that cannot
    /// remember an election has lost its disk.
    pub fn can_elect(
        &self,
        last_index: u64,
        supporters: impl Iterator<Item = (NodeId, Trust)> + Clone,
    ) -> bool {
        self.can_commit(last_index + 1, supporters.clone())
            && (last_index > 1
                || supporters.clone().count() == self.voters.len()
                || has_trusted_majority(self.voters, supporters))
    }

    /// Returns the voters of the applied membership and of the pending ones.
    pub fn list_electors(&self) -> BTreeSet<NodeId> {
        let pending = self.pending.iter().flat_map(|pending| &pending.membership.voters);
        self.voters.iter().chain(pending).copied().collect()
    }

    /// Returns whether an entry is safe once `leader` and `follower` have synced it, if both are trusted.
    pub fn can_commit_on_follower(&self, leader: NodeId, follower: NodeId) -> bool {
        self.voters.len() == 3
            && self.pending.is_empty()
            && [leader, follower].iter().all(|node| self.voters.contains(node))
    }

    /// Returns whether entry `index` is safe once `supporters` have synced it.
    ///
    /// An entry that follows a membership entry also needs a quorum of that membership. Otherwise
    /// the loss of one disk could leave it on no replica of some later quorum.
    pub fn can_commit(
        &self,
        index: u64,
        supporters: impl Iterator<Item = (NodeId, Trust)> + Clone,
    ) -> bool {
        let mut preceding = self.pending.iter().filter(|pending| pending.index < index);
        self.is_reached(supporters.clone())
            && preceding.all(|pending| {
                let quorum = Quorum { voters: &pending.membership.voters, pending: &[] };
                quorum.is_reached(supporters.clone())
            })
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
