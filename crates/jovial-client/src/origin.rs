//! Decides whether a record in one table still proves that another table has a commit.
//!
//! Idempotency keys, positions of streams and the progress of imports are such records. A drop and a
//! create, a restore or a forced recovery can replace the history of either table alone.

use jovial_types::{CollectionId, GroupId, Result, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{Client, Collection, CollectionDescription};

/// How the present history of a table began. A backup saves it, because a restore starts another.
#[doc(hidden)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableOrigin {
    pub id: CollectionId,
    pub created_at: Timestamp,
    pub is_restored: bool,
    /// The end of the latest forced recovery that may have lost its updates, or `MIN`.
    pub lost_until: Timestamp,
    /// The partition, if the table has had a forced recovery and has never moved.
    pub recovered_partition: Option<GroupId>,
}

impl TableOrigin {
    /// Returns the end of the latest forced recovery that may have kept a record in `record_table`
    /// and lost the rows that its commit wrote to this table, or `MIN`.
    pub fn get_separate_loss_end(&self, record_table: &Self) -> Timestamp {
        let partition = self.recovered_partition;
        // One log loses a commit in all of its tables or in none.
        let has_same_log = partition.is_some() && partition == record_table.recovered_partition;
        if has_same_log { Timestamp::MIN } else { self.lost_until }
    }

    /// Returns whether the table may lack a commit at `timestamp` that `record_table` has. It does not
    /// consider restores, which invalidate the affected records themselves.
    pub fn may_lack_commit(&self, record_table: &Self, timestamp: Timestamp) -> bool {
        (!self.is_restored && self.created_at > timestamp)
            || self.get_separate_loss_end(record_table) > timestamp
    }
}

impl Client {
    /// Returns the origin of each of `tables`. Fails with `NotFound` if one is deleted.
    #[doc(hidden)]
    pub async fn read_origins(&self, tables: &[Collection]) -> Result<Vec<TableOrigin>> {
        self.find_origins(tables.iter().zip(&self.describe_collections(tables).await?)).await
    }

    /// Like [`Self::read_origins`], for tables that are described already.
    #[doc(hidden)]
    pub async fn find_origins(
        &self,
        tables: impl IntoIterator<Item = (&Collection, &CollectionDescription)>,
    ) -> Result<Vec<TableOrigin>> {
        let build_origin =
            |(table, description): (&Collection, &CollectionDescription)| TableOrigin {
                id: table.id(),
                created_at: description.created_at,
                // Only a restore creates a hidden table, which is what `is_derived` records.
                is_restored: description.is_derived,
                lost_until: description.lost_until,
                recovered_partition: None,
            };
        let mut origins = Vec::from_iter(tables.into_iter().map(build_origin));
        let recovered =
            Vec::from_iter(origins.iter_mut().filter(|it| it.lost_until > Timestamp::MIN));
        let ids = Vec::from_iter(recovered.iter().map(|it| it.id));
        for (origin, entry) in recovered.into_iter().zip(self.get_catalog_entries(&ids).await?) {
            origin.recovered_partition =
                entry.filter(|it| it.arrival.is_none()).map(|it| it.partition);
        }
        Ok(origins)
    }
}
