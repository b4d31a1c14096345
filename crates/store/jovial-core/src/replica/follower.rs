//! The follower's role: what a replica does with its leader's messages.

use jovial_proto::hops;
use jovial_types::NodeId;

use super::durable::{Position, Trust};
use super::message::{
    Append, AppendResponse, Body, Heartbeat, HeartbeatResponse, Notice, Origin, VoteRequest,
};
use super::raft_core::RaftCore;

/// Lasts for one term at most.
#[derive(Default)]
pub struct Follower {
    /// The leader of the current term, unless it is unknown or suspected.
    pub leader: Option<NodeId>,
    /// The highest indexes in that leader's notices.
    notice: Notice,
    /// A pre-vote that came after the leader's last message. It is answered if the leader is suspected.
    pub deferred_pre_vote: Option<(Origin, VoteRequest)>,
}

impl Follower {
    pub fn record_notice(&mut self, notice: Notice) {
        self.notice.commit = self.notice.commit.max(notice.commit);
        self.notice.synced = self.notice.synced.max(notice.synced);
    }

    /// Commits what the leader has committed, and what it and this replica have both synced.
    ///
    /// Only entries of the current term count. They came from that leader, so the logs match up to
    /// them, and a majority that has one cannot be overruled by a later term.
    pub fn advance_commit(&self, core: &mut RaftCore) {
        let (term, last_index) = (core.term, core.log.last().index);
        core.log.commit_if_present(Position { term, index: self.notice.commit.min(last_index) });
        let quorum = core.get_quorum();
        if core.is_trusted()
            && self.leader.is_some_and(|leader| quorum.can_commit_on_follower(leader, core.node))
        {
            let index = self.notice.synced.min(core.log.synced_index());
            core.log.commit_if_present(Position { term, index });
        }
    }

    pub fn handle_append(&mut self, core: &mut RaftCore, from: NodeId, append: Append) {
        let Append { previous, notice, entries } = append;
        self.record_notice(notice);
        let result = core.log.accept_entries(previous, entries, notice.commit);
        let (index, conflict) = (result.unwrap_or(previous.index), result.err());
        hops::trace_index(hops::APPENDED, core.group, index);
        core.send(
            from,
            Body::AppendResponse(AppendResponse { sender: core.identity, index, conflict }),
        );
    }

    pub fn handle_heartbeat(&mut self, core: &mut RaftCore, from: NodeId, heartbeat: Heartbeat) {
        // Another incarnation's log matched the leader's up to `commit`. This one's may not.
        if heartbeat.recipient == Some(core.identity.incarnation)
            && heartbeat.commit <= core.log.last().index
        {
            core.replicated_index = heartbeat.replicated_index;
            core.log.commit_through(heartbeat.commit);
            if heartbeat.is_caught_up {
                core.lagging_ticks = 0;
            }
            match heartbeat.rejoin_index {
                Some(index) if index <= heartbeat.commit => core.become_trusted(),
                Some(index) if core.identity.trust == Trust::Stale => {
                    core.vote_floor = core.vote_floor.max(Position { term: core.term, index });
                    core.identity.trust = Trust::Unverified;
                }
                _ => {}
            }
        }
        let response = HeartbeatResponse {
            sender: core.identity,
            sequence: heartbeat.sequence,
            is_corrupt: core.is_corrupt(),
        };
        core.send(from, Body::HeartbeatResponse(response));
    }
}
