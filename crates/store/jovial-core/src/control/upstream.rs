//! Finds the leader of the authority or the catalog, and paces the requests to it.

use std::time::Duration;

use jovial_proto::control::Topology;
use jovial_types::{GroupId, NodeId};

use super::REPORT_INTERVAL;
use crate::Monotonic;

/// How long a request waits for an answer before every voter is asked.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(200);
/// The least time between two requests.
const MIN_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Debug)]
pub(super) struct Upstream {
    group: GroupId,
    leader: Option<NodeId>,
    /// `leader` answered the latest request.
    is_answered: bool,
    is_urgent: bool,
    /// When the latest request was sent.
    sent_at: Monotonic,
    search_count: usize,
}

impl Upstream {
    pub fn new(group: GroupId, now: Monotonic) -> Self {
        Self {
            group,
            leader: None,
            is_answered: false,
            is_urgent: true,
            sent_at: now,
            search_count: 0,
        }
    }

    pub fn get_deadline(&self) -> Monotonic {
        self.sent_at
            + match (self.is_urgent, self.is_answered) {
                (true, _) => MIN_INTERVAL,
                (false, false) => ANSWER_TIMEOUT,
                (false, true) => REPORT_INTERVAL,
            }
    }

    pub fn is_answered(&self) -> bool {
        self.is_answered
    }

    pub fn request_soon(&mut self) {
        self.is_urgent = true;
    }

    pub fn record_answer(&mut self, from: NodeId) {
        self.leader = Some(from);
        self.is_answered = true;
    }

    /// Follows a hint. While a leader answers, only another node's claim to lead counts.
    pub fn record_redirect(&mut self, from: NodeId, leader: Option<NodeId>) {
        if leader == Some(from)
            || !self.is_answered && self.leader == Some(from) && leader.is_some()
        {
            self.leader = leader;
            self.is_urgent = true;
        }
    }

    /// Returns the nodes to send a request to now: none, the leader, or every voter.
    pub fn take_targets(&mut self, now: Monotonic, topology: &Topology) -> Vec<NodeId> {
        if now < self.get_deadline() {
            return Vec::new();
        }
        let leader = self.leader.filter(|_| self.is_answered || self.is_urgent);
        (self.sent_at, self.is_answered, self.is_urgent) = (now, false, false);
        if let Some(leader) = leader {
            return vec![leader];
        }
        // Any node sends a newer topology, so one other node is asked in case all voters changed.
        self.search_count += 1;
        let other = topology.nodes.get(self.search_count % topology.nodes.len().max(1));
        let voters = topology.get_group(self.group).map(|group| group.replicas.clone());
        let mut targets = voters.unwrap_or_default();
        targets.extend(other.map(|node| node.id).into_iter().chain(self.leader));
        targets.sort_unstable();
        targets.dedup();
        targets
    }
}
