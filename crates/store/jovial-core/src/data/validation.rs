//! Checks of a request that need no state. They run before the request reaches the data plane.

use std::collections::BTreeSet;

use jovial_proto::data::{
    Append, DataRequest, LagDeclaration, MAX_BATCH_TIMESTAMPS, MAX_BATCH_WRITES,
    MAX_DOWNGRADE_PARTITIONS, Mutation, TransactionPart,
};
use jovial_proto::read::{Query, ReadRequest, ReadTime};
use jovial_types::limits::{
    MAX_COMMIT_COLLECTIONS, MAX_COMMIT_PRECONDITIONS, MAX_DELETION_DELAY, MAX_KEY_BYTES,
    MAX_METADATA_BYTES, MAX_MUTATION_COLLECTIONS, MAX_PRECONDITIONS, MAX_READ_TARGETS,
    MAX_REQUEST_ROW_BYTES, MAX_SPLIT_COUNT, MAX_TRANSACTION_COLLECTIONS,
};
use jovial_types::{CollectionId, Error, GroupId, KeyRange, Result, Rows};

use crate::partition::Transaction;

/// Returns `invalid` if `request` is malformed or over a limit.
pub fn validate_request(request: &DataRequest) -> Result<()> {
    match request {
        DataRequest::Commit { parts, .. } => {
            validate_transaction(parts)?;
            check_floor_partition(parts)?;
            check_timestamp_count(parts)
        }
        DataRequest::Mutate { mutation, .. } => validate_mutation(mutation),
        DataRequest::MutateEach { mutations, .. } => {
            mutations.iter().try_for_each(|(_, mutation)| match mutation.is_deferrable() {
                true => validate_mutation(mutation),
                false => Err(Error::invalid("only a deferrable mutation can be merged")),
            })
        }
        DataRequest::DowngradeEach { mutations, .. } => validate_downgrades(mutations),
        DataRequest::ResolveNames(names) => {
            check_limit("name_count", names.len(), MAX_TRANSACTION_COLLECTIONS)
        }
        DataRequest::Read(read) => validate_read(read),
        DataRequest::Reserve { ranges, .. } => {
            check_limit("range_count", ranges.len(), MAX_PRECONDITIONS)?;
            ranges.iter().try_for_each(|(_, range)| validate_range(range))
        }
        DataRequest::Describe { collections, .. } | DataRequest::ListHolds { collections, .. } => {
            check_limit("collection_count", collections.len(), MAX_TRANSACTION_COLLECTIONS)
        }
        DataRequest::GetTimestamp | DataRequest::AwaitReader { .. } => Ok(()),
    }
}

fn validate_downgrades(mutations: &[(GroupId, Mutation)]) -> Result<()> {
    check_limit("partition_count", mutations.len(), MAX_DOWNGRADE_PARTITIONS)?;
    if mutations.is_empty() || !mutations.is_sorted_by(|left, right| left.0 < right.0) {
        return Err(Error::invalid("downgrades need at least one partition, in increasing order"));
    }
    mutations.iter().try_for_each(|(partition, mutation)| match mutation.is_downgrade() {
        true => validate_mutation(mutation),
        false => Err(Error::invalid(format!("a mutation is no downgrade: partition={partition}"))),
    })
}

/// Checks a participant's share of a transaction, as another node sent it.
pub fn validate_share(share: &Transaction) -> Result<()> {
    if share.participants.len() < 2
        || !share.participants.contains(&share.part.partition)
        || share.part.floor_partition.is_some_and(|it| !share.participants.contains(&it))
        || !share.participants.iter().all(|participant| participant.is_partition())
    {
        return Err(Error::invalid(format!("invalid participants: {:?}", share.participants)));
    }
    validate_transaction(std::slice::from_ref(&share.part))
}

/// Checks that one of the nonempty `parts` waits for a floor.
fn check_floor_partition(parts: &[TransactionPart]) -> Result<()> {
    let named = parts[0].floor_partition;
    if parts.iter().any(|part| part.floor_partition != named)
        || named.is_some_and(|named| parts.iter().all(|part| part.partition != named))
    {
        let message =
            format!("every part must name the same participant: floor_partition={named:?}");
        return Err(Error::invalid(message));
    }
    Ok(())
}

fn check_limit(name: &str, value: usize, limit: usize) -> Result<()> {
    if value > limit {
        return Err(Error::invalid(format!("request is too large: {name}={value}, limit={limit}")));
    }
    Ok(())
}

fn validate_rows<'a>(mut batches: impl Iterator<Item = &'a Rows> + Clone) -> Result<()> {
    let row_bytes = batches.clone().map(Rows::byte_count).sum();
    check_limit("row_bytes", row_bytes, MAX_REQUEST_ROW_BYTES)?;
    batches.try_for_each(Rows::validate)
}

fn validate_range(range: &KeyRange) -> Result<()> {
    if range.end.as_ref().is_some_and(|end| *end < range.start) {
        return Err(Error::invalid("the key range ends before it starts"));
    }
    // The end of a single-key range is one byte longer than the key.
    let bound_bytes = range.start.len().max(range.end.as_ref().map_or(0, |end| end.len()));
    check_limit("range_bound_bytes", bound_bytes, MAX_KEY_BYTES + 1)
}

fn check_distinct<T: Ord + std::fmt::Display + Copy>(
    name: &str,
    values: impl Iterator<Item = T>,
) -> Result<()> {
    let mut seen = BTreeSet::new();
    for value in values {
        if !seen.insert(value) {
            return Err(Error::invalid(format!("{name} {value} appears twice in the request")));
        }
    }
    Ok(())
}

fn validate_transaction(parts: &[TransactionPart]) -> Result<()> {
    if parts.is_empty() {
        return Err(Error::invalid("the transaction has no writes and no preconditions"));
    }
    check_limit("partition_count", parts.len(), MAX_COMMIT_COLLECTIONS)?;
    if parts.len() > 1 {
        check_distinct::<GroupId>("partition", parts.iter().map(|part| part.partition))?;
    }
    let sum_over_parts = |count: fn(&TransactionPart) -> usize| parts.iter().map(count).sum();
    let write_count = sum_over_parts(|part| part.writes.len());
    check_limit("write_count", write_count, MAX_BATCH_WRITES)?;
    let stage_count = sum_over_parts(|part| part.staged_writes.len());
    check_limit("stage_count", stage_count, MAX_COMMIT_COLLECTIONS)?;
    // A table may have several writes and stages. A batch has the tables of several transactions.
    if write_count + stage_count > MAX_COMMIT_COLLECTIONS && parts[0].count_timestamps() == 1 {
        let written = parts.iter().flat_map(|part| &part.writes).map(|(table, _)| table);
        let staged = parts.iter().flat_map(|part| &part.staged_writes).map(|(table, _)| table);
        let table_count = BTreeSet::from_iter(written.chain(staged)).len();
        check_limit("collection_count", table_count, MAX_COMMIT_COLLECTIONS)?;
    }
    // The entry with which a gateway masks a part does not count.
    let version_count = sum_over_parts(|part| match &part.metadata_versions[..] {
        [(CollectionId::UNASSIGNED, _), versions @ ..] | versions => versions.len(),
    });
    check_limit("metadata_version_count", version_count, MAX_TRANSACTION_COLLECTIONS)?;
    let name_count = sum_over_parts(|part| part.name_versions.len());
    check_limit("name_version_count", name_count, MAX_BATCH_WRITES + MAX_COMMIT_COLLECTIONS)?;
    let precondition_count = sum_over_parts(|part| part.preconditions.len());
    check_limit("precondition_count", precondition_count, MAX_COMMIT_PRECONDITIONS)?;
    for part in parts {
        // No vote would ever come from another group, so the other parts would stay undecided.
        if !part.partition.is_partition() {
            return Err(Error::invalid(format!("group {} is not a partition", part.partition)));
        }
        validate_batch(part)?;
        check_distinct("stage", part.staged_writes.iter().map(|(_, staged)| staged.stage))?;
        part.preconditions
            .iter()
            .try_for_each(|precondition| validate_range(&precondition.range))?;
    }
    validate_rows(parts.iter().flat_map(|part| &part.writes).map(|(_, rows)| rows))
}

fn validate_batch(part: &TransactionPart) -> Result<()> {
    let Some(batch) = &part.batch else { return Ok(()) };
    let timestamp_count = batch.timestamp_count;
    check_limit("timestamp_count", timestamp_count as usize, MAX_BATCH_TIMESTAMPS)?;
    if timestamp_count == 0
        || batch.write_offsets.len() != part.writes.len()
        || batch.write_offsets.iter().any(|offset| *offset >= timestamp_count)
    {
        return Err(Error::invalid(format!(
            "each write of a batch needs an offset below its timestamp count: timestamp_count={timestamp_count}"
        )));
    }
    // The metadata version is what is authorized, and what an undecided batch guards.
    if batch.epoch.is_some_and(|epoch| !part.metadata_versions.contains(&epoch)) {
        return Err(Error::invalid("the epoch of a batch is not among its metadata versions"));
    }
    Ok(())
}

/// Each timestamp advances the timeline, so a batch gets no more than it has writes and conditions.
fn check_timestamp_count(parts: &[TransactionPart]) -> Result<()> {
    let timestamp_count = parts[0].count_timestamps();
    if parts.iter().any(|part| part.count_timestamps() != timestamp_count) {
        return Err(Error::invalid("the parts of a batch differ in their timestamp counts"));
    }
    if timestamp_count == 1 {
        return Ok(());
    }
    let count_uses = |part: &TransactionPart| {
        part.writes.iter().filter(|(_, rows)| !rows.is_empty()).count() + part.preconditions.len()
    };
    let limit = 1 + parts.iter().map(count_uses).sum::<usize>();
    check_limit("timestamp_count", timestamp_count as usize, limit)
}

fn validate_mutation(mutation: &Mutation) -> Result<()> {
    match mutation {
        Mutation::Append(append) => validate_append(append),
        Mutation::AdvanceSources(advances) => {
            check_limit("collection_count", advances.len(), MAX_MUTATION_COLLECTIONS)?;
            advances.iter().try_for_each(|advance| validate_append(&Append::from(*advance)))
        }
        Mutation::OpenWriters(sources) => {
            check_limit("collection_count", sources.len(), MAX_MUTATION_COLLECTIONS)?;
            check_distinct("collection", sources.iter().map(|(source, _)| *source))
        }
        Mutation::SetMetadata { metadata, .. } | Mutation::RestoreMetadata { metadata, .. } => {
            check_limit("metadata_bytes", metadata.len(), MAX_METADATA_BYTES)
        }
        Mutation::Stage { rows, .. } => validate_rows([rows].into_iter()),
        Mutation::StageUpdates { updates, .. } => {
            validate_rows(updates.iter().map(|(_, rows)| rows))
        }
        Mutation::AcquireHolds { sinces, name_versions, .. }
        | Mutation::AcquireSkippableHolds { sinces, name_versions, .. } => {
            check_limit("collection_count", sinces.len(), MAX_MUTATION_COLLECTIONS)?;
            check_limit("name_version_count", name_versions.len(), sinces.len())
        }
        Mutation::DowngradeHolds { sinces, .. }
        | Mutation::DowngradeHoldsUnlogged { sinces, .. }
        | Mutation::AdvanceHolds { exceptions: sinces, .. } => {
            check_limit("collection_count", sinces.len(), MAX_MUTATION_COLLECTIONS)
        }
        Mutation::DeclareLags { declaration, .. } => validate_declaration(declaration),
        Mutation::ReleaseHolds { collections, .. } => {
            check_limit("collection_count", collections.len(), MAX_MUTATION_COLLECTIONS)
        }
        Mutation::DeferDeletions { duration } if *duration > MAX_DELETION_DELAY => {
            Err(Error::invalid(format!(
                "deletions cannot be deferred for so long: duration={duration:?}, limit={MAX_DELETION_DELAY:?}"
            )))
        }
        Mutation::DeferDeletions { .. }
        | Mutation::ShareWriter { .. }
        | Mutation::RestoreLoss { .. }
        | Mutation::DropStage { .. }
        | Mutation::CancelAttempt { .. } => Ok(()),
    }
}

fn validate_declaration(declaration: &LagDeclaration) -> Result<()> {
    let (hold_count, lag_count) = (declaration.sinces.len(), declaration.lags_ms.len());
    let total_count = declaration.total_count;
    if hold_count != lag_count || hold_count > total_count as usize {
        return Err(Error::invalid(format!(
            "a declaration of lags is inconsistent: hold_count={hold_count}, lag_count={lag_count}, total_count={total_count}"
        )));
    }
    check_limit("collection_count", hold_count, MAX_MUTATION_COLLECTIONS)
}

fn validate_append(append: &Append) -> Result<()> {
    let Append { expected_upper, new_upper, .. } = *append;
    if new_upper < expected_upper {
        return Err(Error::invalid(format!(
            "an upper cannot move back: expected_upper={expected_upper}, new_upper={new_upper}"
        )));
    }
    let update_times = append.updates.iter().map(|(timestamp, _)| *timestamp);
    let staged_times = append.staged_updates.iter().map(|(timestamp, _)| *timestamp);
    let gap_end = append.readable_from.filter(|from| *from != new_upper);
    let mut timestamps = update_times.chain(staged_times).chain(gap_end);
    if let Some(timestamp) =
        timestamps.find(|timestamp| !(expected_upper..new_upper).contains(timestamp))
    {
        return Err(Error::invalid(format!(
            "timestamp is outside the append: timestamp={timestamp}, \
             expected_upper={expected_upper}, new_upper={new_upper}"
        )));
    }
    check_distinct("stage", append.staged_updates.iter().map(|(_, staged)| staged.stage))?;
    validate_rows(append.updates.iter().map(|(_, rows)| rows))
}

fn validate_read(read: &ReadRequest) -> Result<()> {
    if read.query.targets.is_empty() {
        return Err(Error::invalid("the read has no collections"));
    }
    check_limit("target_count", read.query.targets.len(), MAX_READ_TARGETS)?;
    let Query { targets, updates_after, cursor, options } = &read.query;
    check_limit("split_count", options.split_count as usize, MAX_SPLIT_COUNT as usize)?;
    if options.split_count > 0 && (targets.len() > 1 || updates_after.is_some() || cursor.is_some())
    {
        return Err(Error::invalid("only the first page of one target's contents can be split"));
    }
    if let (ReadTime::At(timestamp), Some(after)) = (read.time, read.query.updates_after)
        && timestamp < after
    {
        return Err(Error::invalid(format!(
            "the read ends before it starts: timestamp={timestamp}, updates_after={after}"
        )));
    }
    for target in &read.query.targets {
        validate_range(&target.range)?;
        if let Some((index, count)) = target.shard
            && index >= count
        {
            return Err(Error::invalid(format!(
                "no such shard: shard_index={index}, shard_count={count}"
            )));
        }
    }
    Ok(())
}

#[test]
fn require_every_part_to_name_the_same_participant_for_the_floor() {
    let is_valid = |named: [Option<u32>; 2]| {
        let build_part = |(partition, named): (u32, Option<u32>)| TransactionPart {
            partition: GroupId(partition),
            floor_partition: named.map(GroupId),
            ..TransactionPart::default()
        };
        check_floor_partition(&Vec::from_iter((2..).zip(named).map(build_part))).is_ok()
    };
    assert!(is_valid([None; 2]) && is_valid([Some(3); 2]));
    assert!(![[Some(4); 2], [Some(3), None], [Some(3), Some(2)]].into_iter().any(is_valid));
}

#[cfg(test)]
mod tests {
    use jovial_proto::LeaseToken;
    use jovial_proto::data::Attempt;
    use jovial_types::{LeaseId, Timestamp};

    use super::*;

    /// Any other mutation in it would bypass the authorization.
    #[test]
    fn accept_only_downgrades_of_distinct_partitions_in_one_request() {
        let lease_token =
            LeaseToken { lease: LeaseId(1), expiry: Timestamp::MAX, signature: [0; 16] };
        let attempt = Attempt { lease_token, sequence: 1, watermark: 0 };
        let is_valid = |partitions: &[u32], mutation: &Mutation| {
            let mutations = partitions.iter().map(|it| (GroupId(*it), mutation.clone())).collect();
            validate_request(&DataRequest::DowngradeEach { attempt, mutations }).is_ok()
        };
        let downgrade = Mutation::DowngradeHolds { hold: 1, sinces: Default::default() };
        assert!(is_valid(&[2, 3], &downgrade));
        for partitions in [&[][..], &[2, 2], &[3, 2], &Vec::from_iter(2..2000)] {
            assert!(!is_valid(partitions, &downgrade), "partitions={partitions:?}");
        }
        assert!(!is_valid(&[2, 3], &Mutation::Append(Append::default())));
        assert!(!is_valid(&[2, 3], &Mutation::AdvanceSources(Vec::new())));
    }
}
