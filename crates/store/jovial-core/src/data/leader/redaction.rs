//! Keeps the rows, keys and metadata of a collection out of the log of a partition that has dropped
//! it or does not have it.
//!
//! A request can arrive at any time, also after its tenant's erasure, and the log must record its refusal.
//! So the leader proposes a command with the same attempt and the same refusal, and without the data. That
//! command is refused in any state, so it never succeeds in the place of the request.

use bytes::Bytes;
use jovial_proto::data::{Mutation, Precondition};
use jovial_types::{CollectionId, KeyRange, Timestamp};

use crate::partition::{Command, Partition};

/// Removes the data from `command` if `partition` refuses one of its collections after the `proposed` commands.
pub(super) fn redact_command<'a>(
    command: &mut Command,
    partition: &Partition,
    proposed: impl Iterator<Item = &'a Command> + Clone,
) {
    let is_refused = |id: &CollectionId| {
        partition.collections().get(id).is_none_or(|state| state.is_dropped())
            && !proposed.clone().any(|command| may_add_collection(command, *id))
    };
    match command {
        Command::Transaction(transaction) => {
            let part = &transaction.part;
            let read_ids = part.preconditions.iter().map(|read| read.collection);
            let mut ids = part.writes.iter().map(|(id, _)| *id).chain(read_ids);
            let Some(collection) = ids.find(is_refused) else { return };
            transaction.strip_writes();
            let (range, read_timestamp) = (KeyRange::single(""), Timestamp::MIN);
            transaction.part.preconditions =
                vec![Precondition { collection, range, read_timestamp }];
        }
        Command::Mutate(_, mutation) => {
            let Some(collection) = get_written_collection(mutation).filter(is_refused) else {
                return;
            };
            // No collection has this version.
            let (expected_version, metadata) = (u64::MAX, Bytes::new());
            *mutation =
                Mutation::SetMetadata { collection, expected_version, metadata, name_version: 0 };
        }
        _ => {}
    }
}

/// Only a placement of the catalog makes a partition serve a collection.
fn may_add_collection(command: &Command, collection: CollectionId) -> bool {
    let Command::ApplyCatalog { placements, .. } = command else { return false };
    placements
        .iter()
        .any(|(id, it)| *id == collection && it.as_ref().is_some_and(|it| !it.is_dropped))
}

/// Returns the collection whose rows or metadata `mutation` has.
fn get_written_collection(mutation: &Mutation) -> Option<CollectionId> {
    match mutation {
        Mutation::Append(append) => mutation.adds_rows().then_some(append.collection),
        Mutation::SetMetadata { collection, .. }
        | Mutation::RestoreMetadata { collection, .. }
        | Mutation::Stage { collection, .. }
        | Mutation::StageUpdates { collection, .. } => Some(*collection),
        Mutation::OpenWriters(_)
        | Mutation::ShareWriter { .. }
        | Mutation::AdvanceSources(_)
        | Mutation::AcquireHolds { .. }
        | Mutation::AcquireSkippableHolds { .. }
        | Mutation::DowngradeHolds { .. }
        | Mutation::DowngradeHoldsUnlogged { .. }
        | Mutation::DeclareLags { .. }
        | Mutation::AdvanceHolds { .. }
        | Mutation::ReleaseHolds { .. }
        | Mutation::DropStage { .. }
        | Mutation::DeferDeletions { .. }
        | Mutation::RestoreLoss { .. }
        | Mutation::CancelAttempt { .. } => None,
    }
}
