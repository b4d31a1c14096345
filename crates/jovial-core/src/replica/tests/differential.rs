//! Temporary: gives the same appends, heartbeats and vote requests to `Raft` and to the `raft` crate.

use ::raft::eraftpb::{self, Message, MessageType};
use ::raft::storage::MemStorage;
use bytes::Bytes;
use jovial_types::NodeId;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::cluster::GROUP;
use crate::replica::membership::Membership;
use crate::replica::message::*;
use crate::replica::node_state::NodeState;
use crate::replica::raft::Raft;
use crate::replica::raft_core::RaftCore;
use crate::replica::{Entry, EntryKind, GroupLog, Position};

#[test]
fn agree_with_library() {
    let mut counts = std::collections::BTreeMap::<String, u64>::new();
    for seed in 0..20_000 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut node_state = NodeState::new(NodeId(1), 0);
        let mut ours =
            Raft::new(RaftCore::new(GROUP, NodeId(1), Incarnation(1), GroupLog::default()));
        ours.core.membership = Membership::from_voters(&[1, 2, 3].map(NodeId));
        let config = ::raft::Config {
            id: 1,
            election_tick: 7,
            heartbeat_tick: 1,
            check_quorum: true,
            pre_vote: true,
            ..Default::default()
        };
        let storage = MemStorage::new_with_conf_state((vec![1, 2, 3], vec![]));
        let mut theirs =
            ::raft::Raft::new(&config, storage, &slog::Logger::root(slog::Discard, slog::o!()))
                .unwrap();
        // The log of each term's leader, as the terms of its entries.
        let mut logs: Vec<Vec<u64>> = vec![vec![]];
        for step in 0..200 {
            if logs.len() == 1 || random.random_bool(0.1) {
                let mut log =
                    logs[random.random_range(logs.len().saturating_sub(3)..logs.len())].clone();
                log.truncate(random.random_range(log.len().saturating_sub(6)..=log.len()));
                log.extend(vec![logs.len() as u64; random.random_range(1..8)]);
                logs.push(log);
            }
            let term = random.random_range(logs.len().saturating_sub(2).max(1)..logs.len()) as u64;
            let log = &logs[term as usize];
            let at = |index: u64| Position {
                index,
                term: index.checked_sub(1).map_or(0, |it| log[it as usize]),
            };
            let mut origin = Origin { node: NodeId(2 + term as u32 % 2), term };
            let length = log.len() as u64;
            let commit = random.random_range(0..=length).saturating_sub(6);
            let mut message = Message { from: origin.node.0.into(), term, ..Default::default() };
            match random.random_range(0..10) {
                0..6 => {
                    let previous = at(random.random_range(0..=length));
                    let entries = (previous.index + 1
                        ..=random.random_range(previous.index..=length))
                        .map(|index| Entry {
                            index,
                            term: at(index).term,
                            kind: EntryKind::Empty,
                            data: Bytes::new(),
                        });
                    let append = Append { previous, commit, entries: entries.collect() };
                    if ours.is_diverged(origin, &append) {
                        continue;
                    }
                    message.msg_type = MessageType::MsgAppend;
                    (message.index, message.log_term, message.commit) =
                        (previous.index, previous.term, commit);
                    message.entries = append
                        .entries
                        .iter()
                        .map(|it| eraftpb::Entry {
                            index: it.index,
                            term: it.term,
                            ..Default::default()
                        })
                        .collect();
                    ours.handle_append(origin, append);
                }
                6 => {
                    // The lease ends.
                    if let Some(leader) = ours.get_leader() {
                        node_state.is_unfit = true;
                        ours.suspect_leader(leader, &mut node_state);
                        theirs.leader_id = 0;
                    }
                    continue;
                }
                _ => {
                    origin.node = NodeId(random.random_range(2..=3));
                    message.from = origin.node.0.into();
                    let kind = [VoteKind::PreVote, VoteKind::Vote, VoteKind::Transfer]
                        [random.random_range(0..3)];
                    let (last, commit) = (at(random.random_range(commit..=length)), at(commit));
                    ours.handle_vote_request(
                        origin,
                        VoteRequest { kind, candidate: Incarnation(0), last, commit },
                        &node_state,
                    );
                    // What the previous version did before it called the library.
                    if term == theirs.term && theirs.vote != 0 && kind != VoteKind::PreVote {
                        assert!(ours.core.outbox.is_empty());
                        continue;
                    }
                    if term > theirs.term && theirs.leader_id == message.from {
                        theirs.leader_id = 0;
                    }
                    message.msg_type = if kind == VoteKind::PreVote {
                        MessageType::MsgRequestPreVote
                    } else {
                        MessageType::MsgRequestVote
                    };
                    if kind == VoteKind::Transfer {
                        message.context = ::raft::CAMPAIGN_TRANSFER.into();
                    }
                    (message.index, message.log_term, message.commit, message.commit_term) =
                        (last.index, last.term, commit.index, commit.term);
                    // Two intended differences: a pre-vote for a term that was voted in is refused,
                    // and the commit index of an outdated pre-vote is used.
                    if kind == VoteKind::PreVote
                        && (term < theirs.term
                            || (term == theirs.term && theirs.vote == message.from))
                    {
                        assert!(
                            matches!(ours.core.outbox.pop().unwrap().1.body, Body::VoteResponse(it) if !it.is_granted)
                        );
                        theirs.raft_log.maybe_commit(commit.index, commit.term);
                        continue;
                    }
                }
            }
            theirs.step(message).unwrap();
            let expected: Vec<_> = theirs
                .msgs
                .drain(..)
                .map(|it| (it.to, it.term, it.reject, it.index, it.log_term, it.reject_hint))
                .collect();
            let actual: Vec<_> = ours
                .core
                .outbox
                .drain(..)
                .map(|(to, message)| {
                    let (name, is_rejected, index, hint) = match message.body {
                        Body::AppendResponse(it) => (
                            "append",
                            it.conflict.is_some(),
                            it.index,
                            it.conflict.unwrap_or_default(),
                        ),
                        Body::VoteResponse(it) => ("vote", !it.is_granted, 0, Position::default()),
                        other => panic!("{other:?}"),
                    };
                    *counts.entry(format!("{name}, is_rejected={is_rejected}")).or_default() += 1;
                    (u64::from(to.0), message.term, is_rejected, index, hint.term, hint.index)
                })
                .collect();
            assert_eq!(actual, expected, "seed={seed}, step={step}");
            let get_id = |node: Option<NodeId>| node.map_or(0, |it| u64::from(it.0));
            let terms: Vec<_> = ours.core.log.entries_after(0).map(|it| it.term).collect();
            let expected_terms: Vec<_> = (1..=theirs.raft_log.last_index())
                .map(|it| theirs.raft_log.term(it).unwrap())
                .collect();
            assert_eq!(
                (
                    ours.core.term,
                    get_id(ours.core.vote),
                    get_id(ours.get_leader()),
                    ours.core.log.commit().index,
                    terms
                ),
                (
                    theirs.term,
                    theirs.vote,
                    theirs.leader_id,
                    theirs.raft_log.committed,
                    expected_terms
                ),
                "seed={seed}, step={step}"
            );
        }
    }
    println!("{counts:?}");
}
