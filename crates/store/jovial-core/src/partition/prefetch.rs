//! Loads what an entry will use into the CPU's cache, before it is applied.
//!
//! Each command finds its lease and its collections through several dependent loads, most of which
//! miss the cache. These loops do little else, so the CPU overlaps the misses of different commands.

use std::hint::black_box;

use jovial_proto::data::{Attempt, Mutation};
use jovial_types::CollectionId;

use super::undecided::iter_written;
use super::{Command, Entry, Partition};

impl Partition {
    pub(super) fn prefetch_entry(&self, entry: &Entry) {
        for command in &entry.commands {
            match command {
                Command::Transaction(transaction) => {
                    self.attempts.prefetch_lease(transaction.attempt.lease_token.lease);
                    iter_written(&transaction.part).for_each(|id| self.prefetch_collection(id));
                }
                Command::Mutate(attempt, mutation) => {
                    self.prefetch_mutation(attempt, Some(mutation))
                }
                Command::MutateEach(members) => members
                    .iter()
                    .for_each(|(attempt, it)| self.prefetch_mutation(attempt, it.as_ref())),
                _ => {}
            }
        }
    }

    fn prefetch_mutation(&self, attempt: &Attempt, mutation: Option<&Mutation>) {
        self.attempts.prefetch_lease(attempt.lease_token.lease);
        match mutation {
            Some(Mutation::Append(append)) => self.prefetch_collection(append.collection),
            Some(Mutation::AdvanceSources(advances)) => {
                advances.iter().for_each(|advance| self.prefetch_collection(advance.source))
            }
            _ => {}
        }
    }

    fn prefetch_collection(&self, id: CollectionId) {
        if let Some(it) = self.collections.get(&id) {
            let times = (it.last_write, it.last_legacy_write, it.source_upper, it.dropped_at);
            black_box((times, it.writer, it.kind, it.name.as_bytes().last().copied()));
        }
    }
}
