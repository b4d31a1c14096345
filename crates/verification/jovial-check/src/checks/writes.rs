//! Groups writes and reads by collection, and decides the indeterminate writes: each must have
//! taken effect in all its collections at one timestamp, within its lease, or not at all.

use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::contents::{Batch, Contents, Observation, Read};
use super::leases::Leases;
use super::names::Names;
use super::preconditions::{TimestampBounds, check_preconditions};
use super::streams::check_streams;
use super::timeline::Timeline;
use super::uppers::Uppers;
use crate::history::{Call, Reply};
use crate::operations::{Operation, Operations};
use crate::report::{Coverage, Findings, report_violation};

pub fn check_writes(
    operations: &Operations,
    names: &Names<'_>,
    leases: &Leases<'_>,
    timeline: &Timeline<'_>,
    uppers: &Uppers<'_>,
    findings: &Findings,
) {
    let mut collections = group_by_collection(operations, names, timeline, uppers, findings);
    let observations_by_batch: Vec<_> = collections
        .par_iter_mut()
        .flat_map_iter(|(_, contents)| {
            contents.sort();
            contents.check_reads(findings)
        })
        .collect();
    let mut observations = FxHashMap::<usize, Observation<'_>>::default();
    for (index, Observation { absent, present }) in observations_by_batch {
        let merged = observations.entry(index).or_default();
        merged.absent = merged.absent.into_iter().chain(absent).max_by_key(|read| read.timestamp);
        merged.present =
            merged.present.into_iter().chain(present).min_by_key(|read| read.timestamp);
    }
    let mut found_writes = FxHashMap::default();
    let mut counts = Coverage::default();
    for (index, operation) in operations.iter().enumerate() {
        count_write(operation, &mut counts);
        if let Some(&Observation { absent, present: Some(present) }) = observations.get(&index) {
            let bounds = check_found_write(operation, absent, present, leases, timeline, findings);
            found_writes.insert(index, bounds);
        }
    }
    findings.update_coverage(|coverage| {
        coverage.acknowledged_commits = counts.acknowledged_commits;
        coverage.acknowledged_appends = counts.acknowledged_appends;
        coverage.indeterminate_writes = counts.indeterminate_writes;
        coverage.indeterminate_writes_found = found_writes.len() as u64;
    });
    uppers.check_found_appends(|index| found_writes.contains_key(&index), findings);
    check_streams(operations, &observations, &found_writes, findings);
    check_preconditions(operations, &collections, &found_writes, findings);
}

fn count_write(operation: Operation<'_>, counts: &mut Coverage) {
    let acknowledged_count = match operation.call {
        Call::Commit { .. } => &mut counts.acknowledged_commits,
        Call::Append { .. } => &mut counts.acknowledged_appends,
        _ => return,
    };
    *acknowledged_count += u64::from(operation.is_successful());
    counts.indeterminate_writes += u64::from(operation.is_indeterminate());
}

fn group_by_collection<'a>(
    operations: &'a Operations,
    names: &Names<'_>,
    timeline: &Timeline<'_>,
    uppers: &Uppers<'_>,
    findings: &Findings,
) -> FxHashMap<u32, Contents<'a>> {
    let mut collections = FxHashMap::<u32, Contents<'a>>::default();
    for (operation_index, operation) in operations.iter().enumerate() {
        let span = operation.span;
        let mut add_batch = |collection: u32, timestamp, rows| {
            let contents = collections.entry(collection).or_default();
            let batches =
                if operation.is_successful() || uppers.implied_appends.contains(&operation_index) {
                    &mut contents.committed
                } else if operation.is_indeterminate() {
                    &mut contents.indeterminate
                } else {
                    &mut contents.refused
                };
            batches.push(Batch { timestamp, rows, span, operation_index });
        };
        match (operation.call, operation.reply) {
            (Call::Commit { writes, .. }, reply) => {
                let timestamp = match reply {
                    Reply::Committed { timestamp } => *timestamp,
                    _ => timeline.get_lower_bound(span.start).saturating_add(1),
                };
                writes.iter().for_each(|write| add_batch(write.collection, timestamp, &write.rows));
            }
            (Call::Append { collection, updates, .. }, _) => {
                updates.iter().for_each(|(time, rows)| add_batch(*collection, *time, rows));
            }
            (_, &Reply::BackedUp { timestamp, ref tables }) => {
                for (name, id) in names.list_live_tables(timestamp, span) {
                    let Some((_, slices)) = tables.iter().find(|(saved, _)| saved == name) else {
                        report_violation!(
                            findings,
                            SavedAndAtomic,
                            "backup {span} at {timestamp} lacks {name:?} (collection={id})"
                        );
                        continue;
                    };
                    let reads = slices.iter().map(|slice| Read { timestamp, slice, span });
                    collections.entry(id).or_default().reads.extend(reads);
                }
            }
            (call, &Reply::Read { timestamp, ref slices }) => {
                if let &Call::Read { timestamp: Some(requested), .. } = call
                    && requested != timestamp
                {
                    report_violation!(
                        findings,
                        ExactOrRefused,
                        "read {span} at {requested} was answered at {timestamp}"
                    );
                }
                for slice in slices {
                    let contents = collections.entry(slice.collection).or_default();
                    contents.reads.push(Read { timestamp, slice, span });
                }
            }
            _ => {}
        }
    }
    collections
}

/// Checks an indeterminate write that the read `present` has and the read `absent` lacks.
fn check_found_write(
    operation: Operation<'_>,
    absent: Option<Read<'_>>,
    present: Read<'_>,
    leases: &Leases<'_>,
    timeline: &Timeline<'_>,
    findings: &Findings,
) -> TimestampBounds {
    let (span, is_commit) = (operation.span, matches!(operation.call, Call::Commit { .. }));
    // A read lacks an append only if it is at or above the timestamp of the missing rows.
    if let Some(absent) = absent.filter(|read| !is_commit || read.timestamp >= present.timestamp) {
        report_violation!(
            findings,
            SavedAndAtomic,
            "write {span} is partial: read {} has it in collection={} at {}, and read {} lacks it \
             in collection={} at {}",
            present.span,
            present.slice.collection,
            present.timestamp,
            absent.span,
            absent.slice.collection,
            absent.timestamp
        );
    }
    let above = timeline.get_lower_bound(span.start).max(absent.map_or(0, |read| read.timestamp));
    if let Some(end) = operation.get_acting_lease().and_then(|lease| leases.get_end(lease))
        && (end.end < span.start || is_commit && above >= timeline.get_upper_bound(end.end))
    {
        report_violation!(
            findings,
            Fenced,
            "read {} has write {span}, which took effect after its lease was over by {end}",
            present.span
        );
    }
    TimestampBounds { above, at_most: present.timestamp }
}
