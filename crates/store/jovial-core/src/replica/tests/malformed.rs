use bytes::Bytes;
use jovial_types::NodeId;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::cluster::{Cluster, GROUP};
use crate::replica::membership::Membership;
use crate::replica::message::{Append, Body, GroupMessage, Notice};
use crate::replica::{Entry, EntryKind, GroupLog, Position, ReplicaMessage};
use crate::storage::StorageEvent;

fn create_message(cluster: &mut Cluster, term: u64, body: Body) -> ReplicaMessage {
    while cluster.network.is_empty() {
        cluster.run_for(1);
    }
    let messages = vec![GroupMessage { group: GROUP, term, body }];
    ReplicaMessage { messages, ..cluster.network[0].2.clone() }
}

#[test]
fn keep_malformed_entries_out_of_log() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    let previous = cluster.get_status(2).last_entry;
    let Position { term, index } = Position { index: previous.index + 1, ..previous };
    let create_membership = |voters: &[u32], learners: &[u32]| {
        let [voters, learners] =
            [voters, learners].map(|ids| ids.iter().copied().map(NodeId).collect());
        Membership { voters, learners }.to_entry(term, index)
    };
    let command =
        Entry { index, term, kind: EntryKind::Command, data: Bytes::from_static(&[0xff]) };
    for entry in [
        Entry { index: index + 1, ..command.clone() },
        Entry { term: term + 1, ..command.clone() },
        Entry { term: term - 1, ..command.clone() },
        Entry { kind: EntryKind::Empty, ..command.clone() },
        Entry { kind: EntryKind::Membership, ..command.clone() },
        Entry { data: "undecodable".into(), ..command.clone() },
        create_membership(&[], &[1]),
        create_membership(&[0, 1], &[]),
        create_membership(&[1, 1, 2], &[]),
        create_membership(&[1, 2], &[2]),
    ] {
        let append = Append {
            previous,
            notice: Notice { commit: index, synced: 0 },
            entries: vec![entry.clone()],
        };
        let message = create_message(&mut cluster, term, Body::Append(append));
        cluster.get_node(2).host.handle_message(NodeId(1), message);
        cluster.run_for(1);
        assert_eq!(cluster.get_status(2).last_entry, previous, "entry={entry:?}");
    }
}

#[test]
fn discard_snapshot_whose_state_does_not_decode() {
    let mut cluster = Cluster::start(&[1, 2, 3]);
    cluster.propose("first");
    cluster.truncate_logs();
    cluster.get_node(1).checkpoint.as_mut().unwrap().state = Bytes::from_static(&[0xff]);
    cluster.start_node(2, GroupLog::default(), None);
    cluster.run_for(3000);
    assert_eq!((cluster.nodes[&2].install_count, cluster.get_status(2).applied_index), (0, 0));
}

/// Changes one byte of the encoding, or replaces it with the largest number.
fn mutate_message(message: &ReplicaMessage, random: &mut ChaCha8Rng) -> Option<ReplicaMessage> {
    let mut bytes = postcard::to_stdvec(&message.messages).unwrap();
    let offset = random.random_range(0..bytes.len());
    let replacement = match random.random_range(0..4) {
        0 => postcard::to_stdvec(&u64::MAX).unwrap(),
        1 => vec![bytes[offset] ^ (1 << random.random_range(0..8))],
        2 => vec![random.random_range(0..12)],
        _ => vec![bytes[offset].wrapping_add_signed(*[-1, 1].choose(random).unwrap())],
    };
    bytes.splice(offset..=offset, replacement);
    Some(ReplicaMessage { messages: postcard::from_bytes(&bytes).ok()?, ..message.clone() })
}

/// A well-formed but false message can break agreement. It must not stop the node or its log.
#[test]
fn survive_mutated_and_misdirected_messages() {
    let seed_count = std::env::var("SEED_COUNT").map_or(60, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut cluster = Cluster::start(&[1, 2, 3]);
        let mut history = Vec::new();
        for _ in 0..3000 {
            let id = random.random_range(1..=4);
            match random.random_range(0..1000) {
                0 => cluster.start_node(id, GroupLog::default(), None),
                1 => cluster.send_storage_event(id, StorageEvent::Corrupt { group: GROUP }),
                2 => cluster.set_target(
                    &[1, 2, 3, 4].into_iter().filter(|it| *it != id).collect::<Vec<_>>(),
                    false,
                ),
                3..6 => {
                    let node = &cluster.nodes[&id];
                    cluster.start_node(id, node.log.clone(), node.checkpoint.clone());
                }
                6..20 => {
                    cluster.send_storage_event(id, StorageEvent::CheckpointDue { group: GROUP })
                }
                20..200 => drop(cluster.get_node(id).host.propose(GROUP, "command".into())),
                _ => {}
            }
            history.extend(cluster.network.iter().filter(|it| !it.2.messages.is_empty()).cloned());
            let recent = &history[history.len().saturating_sub(20)..];
            if let Some((from, to, message)) =
                recent.choose(random).filter(|_| random.random_bool(0.2))
                && let Some(mutated) = mutate_message(message, random)
            {
                let to = if random.random_bool(0.8) { *to } else { id };
                cluster.network.push((*from, to, mutated));
            }
            cluster.run_for(1);
        }
        for GroupLog { state, entries } in cluster.nodes.values().map(|node| node.log.clone()) {
            let append = Append { previous: state.truncated, notice: Notice::default(), entries };
            assert!(append.is_well_formed(state.term), "seed={seed}, log={append:?}");
        }
    }
}
