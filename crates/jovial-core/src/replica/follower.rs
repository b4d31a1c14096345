//! What a replica does with its leader's messages.

use std::iter;

use raft::eraftpb::{Message, MessageType};

use super::group::Replica;
use super::message::{Append, Heartbeat, Origin, RequestEcho};
use super::{Entry, Position, Trust};

impl Replica {
    pub(super) fn handle_append(&mut self, origin: Origin, append: Append) {
        if origin.term >= self.raft.term && self.contradicts_committed_entries(&append) {
            tracing::error!(
                group = %self.group, leader = %origin.node, commit = self.commit,
                "the leader lacks entries that this replica committed, as after a forced recovery: rebuilding it"
            );
            self.destruction = Some(Position::default());
            return;
        }
        self.step(append.into_raft(origin), RequestEcho::None);
    }

    fn contradicts_committed_entries(&self, append: &Append) -> bool {
        let positions =
            iter::once(append.previous).chain(append.entries.iter().map(Entry::position));
        positions.take_while(|position| position.index <= self.commit).last().is_some_and(
            |position| match self.log().get_position(position.index) {
                Some(stored) => stored != position,
                None => position.term > self.log().truncated().term,
            },
        )
    }

    pub(super) fn handle_heartbeat(&mut self, origin: Origin, heartbeat: Heartbeat) {
        // Another incarnation's log matched the leader's up to `commit`. This one's may not.
        let is_addressed = heartbeat.recipient == Some(self.identity.incarnation)
            && origin.term >= self.raft.term
            && heartbeat.commit <= self.log().last().index;
        if is_addressed {
            self.replicated_index = heartbeat.replicated_index;
            if heartbeat.is_rejoined {
                self.become_trusted();
            }
        }
        let commit = if is_addressed { heartbeat.commit } else { 0 };
        let message = Message { commit, ..origin.to_raft(MessageType::MsgHeartbeat) };
        self.step(message, RequestEcho::Heartbeat { sequence: heartbeat.sequence });
    }

    pub(super) fn become_trusted(&mut self) {
        if self.identity.trust != Trust::Trusted {
            tracing::debug!(group = %self.group, "the replica has recovered");
            self.identity.trust = Trust::Trusted;
        }
    }
}
