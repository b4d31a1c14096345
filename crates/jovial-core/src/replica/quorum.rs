//! The quorum rule, extended to voters that may have lost writes.

use jovial_types::NodeId;

use super::Trust;

/// Returns whether the trusted `supporters` are a majority of `voters`.
pub fn has_trusted_majority(
    voters: &[NodeId],
    supporters: impl Iterator<Item = (NodeId, Trust)>,
) -> bool {
    supporters.filter(|(node, trust)| *trust == Trust::Trusted && voters.contains(node)).count()
        > voters.len() / 2
}

/// Returns whether `supporters` intersect every majority of `voters` in a replica that has
/// forgotten nothing: 3 of 3, or 4 of 5. The stale supporters are discounted; if none is known to
/// be stale, one is assumed to be. A sole voter cannot be outvoted, so it is believed unless stale.
pub fn has_recovery_quorum(
    voters: &[NodeId],
    supporters: impl Iterator<Item = (NodeId, Trust)>,
) -> bool {
    let (mut supporter_count, mut stale_count) = (0, 0);
    for (_, trust) in supporters.filter(|(node, _)| voters.contains(node)) {
        supporter_count += 1;
        stale_count += usize::from(trust == Trust::Stale);
    }
    let discounted_count = stale_count.max(usize::from(voters.len() > 1));
    !voters.is_empty() && supporter_count >= voters.len().div_ceil(2) + discounted_count
}

#[cfg(test)]
mod tests {
    use Trust::{Stale, Trusted, Unverified};

    use super::*;

    fn is_quorum(voter_count: u32, trusts: &[Trust]) -> bool {
        let voters: Vec<NodeId> = (1..=voter_count).map(NodeId).collect();
        let supporters = (1..).map(NodeId).zip(trusts.iter().copied());
        has_trusted_majority(&voters, supporters.clone())
            || has_recovery_quorum(&voters, supporters)
    }

    #[test]
    fn three_voters_need_two_trusted_or_all() {
        assert!(is_quorum(3, &[Trusted, Trusted]));
        assert!(!is_quorum(3, &[Trusted, Unverified]));
        assert!(is_quorum(3, &[Unverified, Unverified, Stale]));
        assert!(!is_quorum(3, &[Trusted, Stale, Stale]));
    }

    #[test]
    fn five_voters_need_three_trusted_or_four() {
        assert!(!is_quorum(5, &[Trusted, Trusted, Unverified]));
        assert!(is_quorum(5, &[Unverified, Unverified, Unverified, Stale]));
        assert!(!is_quorum(5, &[Trusted, Trusted, Stale, Stale]));
        assert!(is_quorum(5, &[Unverified, Trusted, Trusted, Stale, Stale]));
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
