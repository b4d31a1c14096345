//! Finds the links between live nodes that carry no Raft message, so that no replica is sent over one.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_types::NodeId;

use crate::Monotonic;
use crate::control::GroupReport;

/// A dead node counts as live for up to 1.7 s, so a link is cut only once it is reported for longer.
const CONFIRMATION_DELAY: Duration = Duration::from_secs(2);
/// Nodes that share no group do not test their link, so a cut counts for this long after its last report.
const CUT_DURATION: Duration = Duration::from_secs(60);

/// The times of the first and the latest of consecutive reports of one link.
#[derive(Clone, Copy, Debug)]
struct Reports {
    first_at: Monotonic,
    latest_at: Monotonic,
}

impl Reports {
    fn is_confirmed(&self) -> bool {
        self.latest_at >= self.first_at + CONFIRMATION_DELAY
    }

    fn is_current(&self, now: Monotonic) -> bool {
        now < self.latest_at + if self.is_confirmed() { CUT_DURATION } else { CONFIRMATION_DELAY }
    }
}

/// By the two ends of a link, in order of id.
#[derive(Debug, Default)]
pub(super) struct CutLinks(BTreeMap<(NodeId, NodeId), Reports>);

fn order_ends(first: NodeId, second: NodeId) -> (NodeId, NodeId) {
    (first.min(second), first.max(second))
}

impl CutLinks {
    /// `disconnected` has those of `report.disconnected_members` that are live.
    pub fn record_report(
        &mut self,
        now: Monotonic,
        (leader, report): (NodeId, &GroupReport),
        disconnected: &[NodeId],
    ) {
        self.0.retain(|_, reports| reports.is_current(now));
        for &member in report.healthy_voters.iter().chain(&report.healthy_learners) {
            self.0.remove(&order_ends(leader, member));
        }
        for &member in disconnected {
            let reports = Reports { first_at: now, latest_at: now };
            self.0.entry(order_ends(leader, member)).or_insert(reports).latest_at = now;
        }
    }

    /// Returns whether `node` has a cut link to one of `peers`.
    pub fn has_cut(&self, node: NodeId, peers: &[NodeId]) -> bool {
        let is_cut = |peer| self.0.get(&order_ends(node, peer)).is_some_and(Reports::is_confirmed);
        peers.iter().copied().any(is_cut)
    }
}
