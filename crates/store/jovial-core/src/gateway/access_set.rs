//! The collections that a data request touches.

use jovial_proto::LeaseToken;
use jovial_proto::data::{DataRequest, Mutation, STREAM_METADATA_PREFIX, TransactionPart};
use jovial_types::{CollectionId, Rows, Timestamp};

use super::authorization::Access;

/// One use of a collection.
#[derive(Clone, Copy)]
pub struct Touch<'a> {
    pub collection: CollectionId,
    pub access: Access,
    /// The size of the rows that the request adds to the collection.
    pub row_bytes: usize,
    pub rows: WrittenRows<'a>,
}

#[derive(Clone, Copy)]
pub enum WrittenRows<'a> {
    None,
    Table(&'a Rows),
    /// The position or the epoch of a named stream, which its deletes have to write.
    StreamState,
    Source {
        updates: &'a [(Timestamp, Rows)],
        is_derived: bool,
    },
}

impl WrittenRows<'_> {
    pub fn is_retraction(self) -> bool {
        let is_negative = |rows: &Rows| rows.iter().all(|row| row.diff < 0);
        match self {
            Self::None | Self::StreamState => false,
            Self::Table(rows) => is_negative(rows),
            Self::Source { updates, .. } => updates.iter().all(|(_, rows)| is_negative(rows)),
        }
    }

    pub fn is_derived(self) -> bool {
        matches!(self, Self::Source { is_derived: true, .. })
    }
}

impl<'a> Touch<'a> {
    pub fn new(collection: CollectionId, access: Access, row_bytes: usize) -> Self {
        Self { collection, access, row_bytes, rows: WrittenRows::None }
    }

    pub fn from_rows(collection: CollectionId, rows: &'a Rows) -> Self {
        let touch = Self::new(collection, Access::Write, rows.byte_count());
        Self { rows: WrittenRows::Table(rows), ..touch }
    }

    fn from_stream_state(table: CollectionId, byte_count: usize) -> Self {
        Self { rows: WrittenRows::StreamState, ..Self::new(table, Access::Write, byte_count) }
    }

    fn from_updates(
        source: CollectionId,
        updates: &'a [(Timestamp, Rows)],
        is_derived: bool,
    ) -> Self {
        let row_bytes = updates.iter().map(|(_, rows)| rows.byte_count()).sum();
        Self {
            rows: WrittenRows::Source { updates, is_derived },
            ..Self::new(source, Access::Write, row_bytes)
        }
    }
}

/// Calls `visit` for each use of a collection in `part`, and stops at its first error.
pub fn try_visit_part<'a, E>(
    part: &'a TransactionPart,
    visit: &mut impl FnMut(Touch<'a>) -> Result<(), E>,
) -> Result<(), E> {
    let stream_table = part.batch.as_ref().and_then(|batch| Some(batch.epoch?.0));
    part.writes.iter().try_for_each(|(id, rows)| {
        visit(match stream_table == Some(*id) {
            true => Touch::from_stream_state(*id, rows.byte_count()),
            false => Touch::from_rows(*id, rows),
        })
    })?;
    let mut touch = |collection, access| visit(Touch::new(collection, access, 0));
    part.staged_writes.iter().try_for_each(|(id, _)| touch(*id, Access::Write))?;
    part.preconditions.iter().try_for_each(|guard| touch(guard.collection, Access::Lock))?;
    part.metadata_versions.iter().try_for_each(|(id, _)| touch(*id, Access::Lock))
}

/// Returns the collection that `request` is accounted to.
pub fn find_first_collection(request: &DataRequest) -> Option<CollectionId> {
    AccessSet(request).try_visit(|touch| Err(touch.collection)).err()
}

pub struct AccessSet<'a>(pub &'a DataRequest);

impl<'a> AccessSet<'a> {
    pub fn get_lease_token(&self) -> Option<&LeaseToken> {
        match self.0 {
            DataRequest::Commit { attempt, .. }
            | DataRequest::Mutate { attempt, .. }
            | DataRequest::DowngradeEach { attempt, .. } => Some(&attempt.lease_token),
            DataRequest::Reserve { lease_token, .. } => Some(lease_token),
            DataRequest::GetTimestamp
            | DataRequest::ResolveNames(_)
            | DataRequest::Read(_)
            | DataRequest::AwaitReader { .. }
            | DataRequest::Describe { .. }
            | DataRequest::MutateEach { .. }
            | DataRequest::ListHolds { .. } => None,
        }
    }

    /// Calls `visit` for each use of a collection, and stops at its first error.
    pub fn try_visit<E>(&self, mut visit: impl FnMut(Touch<'a>) -> Result<(), E>) -> Result<(), E> {
        let mut touch =
            |collection, access, row_bytes| visit(Touch::new(collection, access, row_bytes));
        match self.0 {
            DataRequest::GetTimestamp | DataRequest::ResolveNames(_) => Ok(()),
            // It has no rows, and its gateway has authorized each mutation.
            DataRequest::MutateEach { .. } => Ok(()),
            // `validate_request` refuses it if it has anything but downgrades.
            DataRequest::DowngradeEach { .. } => Ok(()),
            DataRequest::Commit { parts, .. } => {
                parts.iter().try_for_each(|part| try_visit_part(part, &mut visit))
            }
            DataRequest::Reserve { ranges, .. } => {
                ranges.iter().try_for_each(|(id, _)| touch(*id, Access::Lock, 0))
            }
            DataRequest::Read(read) => read
                .query
                .targets
                .iter()
                .try_for_each(|target| touch(target.collection, Access::Read, 0)),
            DataRequest::AwaitReader { source, .. } => touch(*source, Access::Write, 0),
            DataRequest::Describe { collections, .. }
            | DataRequest::ListHolds { collections, .. } => {
                collections.iter().try_for_each(|id| touch(*id, Access::Inspect, 0))
            }
            DataRequest::Mutate { mutation, .. } => match mutation {
                Mutation::OpenWriters(sources) => {
                    sources.iter().try_for_each(|(id, _)| touch(*id, Access::Write, 0))
                }
                Mutation::ShareWriter { source, .. } => touch(*source, Access::Write, 0),
                Mutation::AdvanceSources(advances) => {
                    advances.iter().try_for_each(|it| touch(it.source, Access::Write, 0))
                }
                Mutation::Append(append) => visit(Touch::from_updates(
                    append.collection,
                    &append.updates,
                    append.is_derived,
                )),
                Mutation::StageUpdates { collection, updates, is_derived, .. } => {
                    visit(Touch::from_updates(*collection, updates, *is_derived))
                }
                Mutation::AcquireHolds { sinces, .. }
                | Mutation::AcquireSkippableHolds { sinces, .. } => {
                    sinces.iter().try_for_each(|(id, _)| touch(*id, Access::Read, 0))
                }
                Mutation::SetMetadata { collection, metadata, .. }
                    if metadata.starts_with(STREAM_METADATA_PREFIX.as_bytes()) =>
                {
                    visit(Touch::from_stream_state(*collection, metadata.len()))
                }
                Mutation::SetMetadata { collection, metadata, .. }
                | Mutation::RestoreMetadata { collection, metadata, .. } => {
                    touch(*collection, Access::Write, metadata.len())
                }
                Mutation::RestoreLoss { collection, .. } => touch(*collection, Access::Write, 0),
                Mutation::Stage { collection, rows, .. } => {
                    visit(Touch::from_rows(*collection, rows))
                }
                // These change only what the lease already has.
                Mutation::DowngradeHolds { .. }
                | Mutation::DowngradeHoldsUnlogged { .. }
                | Mutation::DeclareLags { .. }
                | Mutation::AdvanceHolds { .. }
                | Mutation::ReleaseHolds { .. }
                | Mutation::CancelAttempt { .. }
                | Mutation::DropStage { .. } => Ok(()),
                Mutation::DeferDeletions { .. } => Ok(()),
            },
        }
    }
}
