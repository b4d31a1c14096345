//! The collections that a data request touches.

use jovial_proto::LeaseToken;
use jovial_proto::data::{DataRequest, Mutation, TransactionPart};
use jovial_types::{CollectionId, Rows};

use super::authorization::Access;

/// One use of a collection.
#[derive(Clone, Copy)]
pub struct Touch<'a> {
    pub collection: CollectionId,
    pub access: Access,
    /// The size of the rows that the request adds to the collection.
    pub row_bytes: usize,
    /// These rows, if a transaction writes them.
    pub table_rows: Option<&'a Rows>,
}

/// Calls `visit` for each use of a collection in `part`, and stops at its first error.
pub fn try_visit_part<'a, E>(
    part: &'a TransactionPart,
    visit: &mut impl FnMut(Touch<'a>) -> Result<(), E>,
) -> Result<(), E> {
    let mut touch = |collection, access, table_rows: Option<&'a Rows>| {
        let row_bytes = table_rows.map_or(0, Rows::byte_count);
        visit(Touch { collection, access, row_bytes, table_rows })
    };
    part.writes.iter().try_for_each(|(id, rows)| touch(*id, Access::Write, Some(rows)))?;
    part.staged_writes.iter().try_for_each(|(id, _)| touch(*id, Access::Write, None))?;
    part.preconditions.iter().try_for_each(|guard| touch(guard.collection, Access::Read, None))?;
    part.metadata_versions.iter().try_for_each(|(id, _)| touch(*id, Access::Read, None))
}

pub struct AccessSet<'a>(pub &'a DataRequest);

impl<'a> AccessSet<'a> {
    pub fn get_lease_token(&self) -> Option<&LeaseToken> {
        match self.0 {
            DataRequest::Commit { attempt, .. } | DataRequest::Mutate { attempt, .. } => {
                Some(&attempt.lease_token)
            }
            DataRequest::Reserve { lease_token, .. } => Some(lease_token),
            DataRequest::GetTimestamp
            | DataRequest::ResolveNames(_)
            | DataRequest::Read(_)
            | DataRequest::AwaitReader { .. }
            | DataRequest::Describe { .. }
            | DataRequest::ListHolds { .. } => None,
        }
    }

    /// Calls `visit` for each use of a collection, and stops at its first error.
    pub fn try_visit<E>(&self, mut visit: impl FnMut(Touch<'a>) -> Result<(), E>) -> Result<(), E> {
        let mut touch = |collection, access, row_bytes| {
            visit(Touch { collection, access, row_bytes, table_rows: None })
        };
        match self.0 {
            DataRequest::GetTimestamp | DataRequest::ResolveNames(_) => Ok(()),
            DataRequest::Commit { parts, .. } => {
                parts.iter().try_for_each(|part| try_visit_part(part, &mut visit))
            }
            DataRequest::Reserve { ranges, .. } => {
                ranges.iter().try_for_each(|(id, _)| touch(*id, Access::Read, 0))
            }
            DataRequest::Read(read) => read
                .query
                .targets
                .iter()
                .try_for_each(|target| touch(target.collection, Access::Read, 0)),
            DataRequest::AwaitReader { source, .. } => touch(*source, Access::Write, 0),
            DataRequest::Describe { collections, .. }
            | DataRequest::ListHolds { collections, .. } => {
                collections.iter().try_for_each(|id| touch(*id, Access::Read, 0))
            }
            DataRequest::Mutate { mutation, .. } => match mutation {
                Mutation::OpenWriters(sources) => {
                    sources.iter().try_for_each(|(id, _)| touch(*id, Access::Write, 0))
                }
                Mutation::Append(append) => {
                    let row_bytes = append.updates.iter().map(|(_, rows)| rows.byte_count()).sum();
                    touch(append.collection, Access::Write, row_bytes)
                }
                Mutation::AcquireHolds { sinces, .. } => {
                    sinces.iter().try_for_each(|(id, _)| touch(*id, Access::Read, 0))
                }
                Mutation::SetMetadata { collection, metadata, .. }
                | Mutation::RestoreMetadata { collection, metadata, .. } => {
                    touch(*collection, Access::Write, metadata.len())
                }
                Mutation::Stage { collection, rows, .. } => {
                    touch(*collection, Access::Write, rows.byte_count())
                }
                // These change only what the lease already has.
                Mutation::DowngradeHolds { .. }
                | Mutation::DowngradeHoldsUnlogged { .. }
                | Mutation::ReleaseHolds { .. }
                | Mutation::DropStage { .. } => Ok(()),
                Mutation::DeferDeletions { .. } => Ok(()),
            },
        }
    }
}
