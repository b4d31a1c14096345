//! The candidate's role: one round of votes or pre-votes.
//!
//! A pre-vote asks for the next term without entering it, so a replica that cannot win disturbs nobody.

use std::collections::{BTreeMap, BTreeSet};

use jovial_types::NodeId;

use super::message::{Body, Origin, VoteKind, VoteRequest, VoteResponse};
use super::raft_core::RaftCore;

pub struct Candidate {
    kind: VoteKind,
    /// The term that the votes are for.
    term: u64,
    grants: BTreeMap<NodeId, VoteResponse>,
    rejections: BTreeSet<NodeId>,
    /// The pre-vote was given up in favor of a rival's.
    pub is_deferring: bool,
    /// During a pre-vote, the undecided campaign for the current term. Its votes may wait for slow
    /// syncs, and are valid until the term ends.
    pub pending_campaign: Option<Box<Candidate>>,
}

impl Candidate {
    /// Asks the other voters for their votes.
    pub fn new(core: &mut RaftCore, kind: VoteKind) -> Self {
        let term = core.term + 1;
        if kind != VoteKind::PreVote {
            (core.term, core.vote) = (term, Some(core.node));
        }
        let (candidate, last, commit) =
            (core.identity.incarnation, core.log.last(), core.log.commit());
        for voter in core.get_quorum().list_electors() {
            if voter != core.node {
                core.send_in_term(
                    voter,
                    term,
                    Body::VoteRequest(VoteRequest { kind, candidate, last, commit }),
                );
            }
        }
        Self {
            kind,
            term,
            grants: BTreeMap::new(),
            rejections: BTreeSet::new(),
            is_deferring: false,
            pending_campaign: None,
        }
    }

    /// Returns the campaign for the current term, if there is one.
    pub fn into_pending_campaign(self) -> Option<Box<Self>> {
        if self.is_pre_vote() { self.pending_campaign } else { Some(Box::new(self)) }
    }

    pub fn is_pre_vote(&self) -> bool {
        self.kind == VoteKind::PreVote
    }

    /// A grant carries the term that it is for, and a rejection the voter's own.
    pub fn record_response(&mut self, core: &RaftCore, origin: Origin, response: VoteResponse) {
        if let Some(campaign) = &mut self.pending_campaign {
            campaign.record_response(core, origin, response);
        }
        if let Some(campaign) = self.pending_campaign.take_if(|it| it.has_won(core)) {
            *self = *campaign;
            return;
        }
        let is_elector = core.get_quorum().list_electors().contains(&origin.node);
        if response.is_pre_vote != self.is_pre_vote() || !is_elector {
            return;
        }
        if response.is_granted && origin.term == self.term {
            self.grants.insert(origin.node, response);
        } else if !response.is_granted && origin.term == core.term {
            self.rejections.insert(origin.node);
        }
    }

    pub fn has_won(&self, core: &RaftCore) -> bool {
        let supporters = self.grants.iter().map(|(node, grant)| (*node, grant.trust));
        let supporters = supporters.chain([(core.node, core.identity.trust)]);
        !self.is_deferring && core.get_quorum().can_elect(core.log.last().index, supporters)
    }

    /// Returns where the log of each supporter ends.
    pub fn list_last_indexes(&self) -> impl Iterator<Item = (NodeId, u64)> {
        self.grants.iter().map(|(node, grant)| (*node, grant.last_index))
    }

    pub fn has_lost(&self, core: &RaftCore) -> bool {
        let voters = &core.membership.voters;
        voters.iter().filter(|voter| self.rejections.contains(voter)).count()
            >= voters.len().div_ceil(2)
    }
}
