//! The follower's role: what a replica does with its leader's messages.

use jovial_types::NodeId;

use super::message::{Append, AppendResponse, Body, Heartbeat, HeartbeatResponse};
use super::raft_core::RaftCore;

#[derive(Default)]
pub struct Follower {
    /// The leader of the current term, unless it is unknown or suspected.
    pub leader: Option<NodeId>,
}

impl Follower {
    pub fn handle_append(&mut self, core: &mut RaftCore, from: NodeId, append: Append) {
        let Append { previous, commit, entries } = append;
        let result = core.log.accept_entries(previous, entries, commit);
        let (index, conflict) = (result.unwrap_or(previous.index), result.err());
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
            if heartbeat.is_rejoined {
                core.become_trusted();
            }
        }
        let (sender, is_corrupt) = (core.identity, core.is_corrupt());
        let response = HeartbeatResponse { sender, sequence: heartbeat.sequence, is_corrupt };
        core.send(from, Body::HeartbeatResponse(response));
    }
}
