//! A conditional transaction commits only if its ranges had no other write since it read them.

use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::contents::{Batch, Contents};
use crate::history::{Call, Precondition, Reply};
use crate::operations::{Operation, Operations};
use crate::report::{Findings, report_violation};

/// What is known about a commit's timestamp.
#[derive(Clone, Copy)]
pub struct TimestampBounds {
    pub above: u64,
    pub at_most: u64,
}

/// `found_writes` has the indeterminate writes that took effect, by operation index.
pub fn check_preconditions(
    operations: &Operations,
    collections: &FxHashMap<u32, Contents<'_>>,
    found_writes: &FxHashMap<usize, TimestampBounds>,
    findings: &Findings,
) {
    let get_bounds = |index, operation: Operation<'_>| match *operation.reply {
        Reply::Committed { timestamp } => {
            Some(TimestampBounds { above: timestamp.saturating_sub(1), at_most: timestamp })
        }
        _ => found_writes.get(&index).copied(),
    };
    let commits: FxHashMap<_, _> = operations
        .iter()
        .enumerate()
        .filter_map(|(index, operation)| match operation.call {
            Call::Commit { preconditions, .. } if !preconditions.is_empty() => {
                Some((index, (operation, preconditions, get_bounds(index, operation)?)))
            }
            _ => None,
        })
        .collect();
    commits.par_iter().for_each(|(&index, &(operation, preconditions, bounds))| {
        findings.update_coverage(|coverage| coverage.preconditions += preconditions.len() as u64);
        for precondition @ &Precondition { collection, range, read_timestamp } in preconditions {
            let Some(contents) = collections.get(&collection) else { continue };
            let found = contents.indeterminate.iter().filter(|batch| {
                found_writes.get(&batch.operation_index).is_some_and(|other| {
                    other.above >= read_timestamp && other.at_most <= bounds.above
                })
            });
            // A write at the same timestamp can be serialized later, unless it has a precondition
            // that this commit would then have broken.
            let committed = list_batches_after(contents, read_timestamp)
                .take_while(|batch| batch.timestamp <= bounds.above.saturating_add(1))
                .filter(|batch| {
                    batch.timestamp <= bounds.above
                        || commits.get(&batch.operation_index).is_some_and(|(_, others, _)| {
                            bounds.at_most == batch.timestamp
                                && others.iter().any(|other| writes_to(operation.call, other))
                        })
                });
            let conflict = committed.chain(found).find(|batch| {
                batch.operation_index != index
                    && batch.rows.iter().any(|row| range.contains(row.key))
            });
            if let Some(Batch { span: other, .. }) = conflict {
                let span = operation.span;
                report_violation!(
                    findings,
                    SavedAndAtomic,
                    "commit {span} succeeded although write {other} broke its {precondition:?}"
                );
            }
        }
    });
}

fn list_batches_after<'a>(
    contents: &'a Contents<'a>,
    timestamp: u64,
) -> impl Iterator<Item = &'a Batch<'a>> {
    let start = contents.committed.partition_point(|batch| batch.timestamp <= timestamp);
    contents.committed[start..].iter()
}

fn writes_to(call: &Call, precondition: &Precondition) -> bool {
    let Call::Commit { writes, .. } = call else { return false };
    let writes = writes.iter().filter(|write| write.collection == precondition.collection);
    writes.flat_map(|write| &write.rows).any(|row| precondition.range.contains(row.key))
}
