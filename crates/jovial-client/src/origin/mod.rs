//! Decides whether a record in one table still proves that another table has a commit.
//!
//! Idempotency keys, positions of streams and the progress of imports are such records. A drop and a
//! create, a rename, a restore or a forced recovery can replace the history of either table alone.
//! Each record makes a [`CommitClaim`], and only [`TableOrigin::find_commit_loss`] judges it.
//! [`TableOrigin::get_orphan_end`] decides the reverse: whether a missing record proves that there was
//! no commit.

mod keyed_commit;

use std::fmt;
use std::ops::RangeInclusive;

use jovial_types::{CollectionId, GroupId, Result, Timestamp};
use serde::{Deserialize, Serialize};

pub use self::keyed_commit::{KeyedCommit, ORPHAN_MARKER_KEY};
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
    /// Changes with `renamed_at`. A backup of release 0.6.0 lacks this field and the later ones.
    #[serde(default)]
    pub name_version: u64,
    /// The last timestamp before the table's latest rename, if it has had one.
    #[serde(default)]
    pub renamed_at: Option<Timestamp>,
    /// Another collection may have had the name earlier.
    #[serde(default)]
    pub is_name_reused: bool,
    /// The table may have kept commits before this whose parts in other partitions are lost.
    #[serde(default = "get_unknown_end")]
    pub shared_loss_end: Timestamp,
    /// The end of the latest forced recovery of the table's own partition, or `MIN`.
    #[serde(default = "get_unknown_end")]
    pub rebuilt_until: Timestamp,
    /// When the table was created, if a forced recovery may have lost an earlier one of its name.
    #[serde(default)]
    pub recreated_at: Timestamp,
    /// The result of [`Self::get_unrecorded_end`] in the backup that the table was restored from.
    #[serde(default)]
    pub restored_loss_end: Timestamp,
    /// An erased tenant may have had the name before this time, or `MIN`.
    #[serde(default)]
    pub erased_until: Timestamp,
}

/// Only `lost_until` bounds an end that a backup lacks.
fn get_unknown_end() -> Timestamp {
    Timestamp::MAX
}

/// Ranges of collection ids.
#[doc(hidden)]
pub type IdRanges = Vec<RangeInclusive<u32>>;

/// Returns the first `max_count` ranges of `ids`, which are in increasing order.
#[doc(hidden)]
pub fn collect_id_ranges(
    ids: impl IntoIterator<Item = CollectionId>,
    max_count: usize,
) -> IdRanges {
    let mut ranges = IdRanges::new();
    for CollectionId(id) in ids {
        let previous = ranges.pop_if(|ids| ids.end() + 1 == id);
        ranges.push(previous.map_or(id, |ids| *ids.start())..=id);
    }
    ranges.truncate(max_count);
    ranges
}

/// What a record says of the commits that it stands for, under one table name.
#[doc(hidden)]
#[derive(Clone, Copy, Debug)]
pub struct CommitClaim<'a> {
    /// At or below the timestamp of each commit.
    pub timestamp: Timestamp,
    pub written: WrittenHistory,
    pub restores: RestoreEvidence<'a>,
    /// The table of the record, if the record may outlast a forced recovery of their common log.
    pub record_table: Option<&'a TableOrigin>,
}

/// The history that the commits of a [`CommitClaim`] wrote.
#[doc(hidden)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WrittenHistory {
    Id(CollectionId),
    /// That of the table which had the name at the claim's timestamp.
    Name,
    /// That of each table, if any, which has had the name since the claim's timestamp.
    AnyOwner,
}

/// How a record knows that a restored table has its commits.
#[doc(hidden)]
#[derive(Clone, Copy, Debug)]
pub enum RestoreEvidence<'a> {
    /// A restore marks the record if it gives the name to a table that may lack them.
    Unmarked,
    /// These tables were restored with the record, and have them. The record has gone back to a
    /// backup at `restored_at`, unless that is `MIN`, so an older table may have further commits.
    Listed { ids: &'a [RangeInclusive<u32>], restored_at: Timestamp },
}

impl RestoreEvidence<'_> {
    pub const NONE: Self = Self::Listed { ids: &[], restored_at: Timestamp::MIN };
}

/// Why a table may not match a [`CommitClaim`]. It formats as a predicate of the table.
#[doc(hidden)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommitLoss {
    Recovery,
    Replacement,
    Restore,
}

impl fmt::Display for CommitLoss {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Recovery => "has had a forced recovery",
            Self::Replacement => "has taken the name of another table",
            Self::Restore => "is not from the same restore",
        })
    }
}

impl TableOrigin {
    /// Returns the end of the latest forced recovery that may have kept a record in `record_table`
    /// and lost the rows that its commit wrote to this table, or `MIN`.
    pub fn get_separate_loss_end(&self, record_table: &Self) -> Timestamp {
        if self.has_same_log(record_table) { Timestamp::MIN } else { self.lost_until }
    }

    /// One log loses a commit in all of its tables or in none, and with it every later one.
    fn has_same_log(&self, other: &Self) -> bool {
        self.recovered_partition.is_some() && self.recovered_partition == other.recovered_partition
    }

    /// Returns whether a forced recovery may have lost what this table's restore wrote to `record_table`
    /// before the publication. The two share no commit, so the recovery does not name this table.
    fn may_lack_restored_records(&self, record_table: &Self) -> bool {
        self.is_restored
            && self.created_at < record_table.rebuilt_until.min(record_table.lost_until)
            && !self.has_same_log(record_table)
    }

    /// Returns a time above each record of this table that a forced recovery may have lost, or `MIN`.
    pub fn get_record_loss_end(&self) -> Timestamp {
        self.rebuilt_until.min(self.lost_until).max(self.recreated_at)
    }

    /// Returns a time above each *orphan* of this table, or `MIN` if it has none. An orphan is a commit
    /// that a forced recovery has kept here, and whose record in `record_table` it has lost. The recovery
    /// may precede this table's backup. A restored `record_table` has a marker for those orphans.
    pub fn get_orphan_end(&self, record_table: &Self) -> Timestamp {
        let restored_end = self.restored_loss_end.min(record_table.get_record_loss_end());
        self.get_own_orphan_end(record_table).max(restored_end)
    }

    /// Like [`Self::get_orphan_end`], if the recovery may have lost the records' whole table.
    pub fn get_unrecorded_end(&self) -> Timestamp {
        self.shared_loss_end.min(self.lost_until).max(self.restored_loss_end)
    }

    /// Returns a time above each commit of this table's backup whose key is missing from another tenant's
    /// `key_table`, or `MIN`. A restore adds such keys only if its backup has them, and their tenant exists.
    pub fn get_foreign_orphan_end(&self, key_table: &Self) -> Timestamp {
        let end = self.created_at.min(key_table.get_record_loss_end());
        if self.is_restored { end } else { Timestamp::MIN }
    }

    /// Like [`Self::get_orphan_end`], for only the recoveries since this table's creation or restore.
    pub fn get_own_orphan_end(&self, record_table: &Self) -> Timestamp {
        let end = self.shared_loss_end.min(self.get_separate_loss_end(record_table));
        let end = match record_table.recreated_at >= end {
            true => end,
            false => end.min(record_table.rebuilt_until).min(record_table.lost_until),
        };
        if self.may_lack_restored_records(record_table) { end.max(self.created_at) } else { end }
    }

    /// Returns `None` only if this table has the commits of `claim`, which is for its present name.
    pub fn find_commit_loss(&self, claim: &CommitClaim<'_>) -> Option<CommitLoss> {
        let CommitClaim { timestamp, written, restores, record_table } = *claim;
        if record_table.map_or(self.lost_until, |it| self.get_separate_loss_end(it)) > timestamp {
            return Some(CommitLoss::Recovery);
        } else if written == WrittenHistory::Id(self.id) {
            return None;
        }
        let is_later_restore = self.is_restored && self.created_at > timestamp;
        if is_later_restore && record_table.is_some_and(|it| self.may_lack_restored_records(it)) {
            return Some(CommitLoss::Restore);
        } else if let RestoreEvidence::Listed { ids, restored_at } = restores
            && (is_later_restore
                || (restored_at > Timestamp::MIN && self.created_at <= restored_at))
            && !ids.iter().any(|ids| ids.contains(&self.id.0))
        {
            return Some(CommitLoss::Restore);
        }
        // A restore vouches only for the name that it gives.
        let has_later_name = self.renamed_at.is_some_and(|it| it >= timestamp)
            || (!self.is_restored && self.created_at > timestamp);
        let is_replacement = match written {
            WrittenHistory::Id(_) => has_later_name || !is_later_restore,
            WrittenHistory::Name => has_later_name,
            WrittenHistory::AnyOwner => {
                has_later_name && (self.is_name_reused || self.erased_until > timestamp)
            }
        };
        is_replacement.then_some(CommitLoss::Replacement)
    }
}

/// Returns an origin that lacks what only the catalog knows.
pub(crate) fn build_origin(table: &Collection, description: &CollectionDescription) -> TableOrigin {
    let CollectionDescription { since, created_at, lost_until, is_replacement, .. } = *description;
    // Only a restore creates a hidden table, which is what `is_derived` records.
    let is_restored = description.is_derived;
    // A table that only shared a commit with a rebuilt partition has no gap. A gap below `since` is forgotten.
    let gap_ends = description.gaps.iter().map(|(_, end)| *end).filter(|end| *end > created_at);
    let rebuilt_until = gap_ends.chain((since >= lost_until).then_some(lost_until)).max();
    // A later recovery raises the end that the restore has set.
    let restored_loss_end = description.shared_loss_end.filter(|_| is_restored);
    let erased_until = Some(description.unversioned_since)
        .filter(|since| !is_restored && *since > Timestamp::TIMELINE_START);
    TableOrigin {
        id: table.id(),
        created_at,
        is_restored,
        lost_until,
        recovered_partition: None,
        name_version: description.name_version,
        renamed_at: None,
        is_name_reused: is_replacement,
        shared_loss_end: description.shared_loss_end.unwrap_or(lost_until),
        rebuilt_until: rebuilt_until.unwrap_or_default(),
        recreated_at: if is_replacement && !is_restored { created_at } else { Timestamp::MIN },
        restored_loss_end: restored_loss_end.unwrap_or_default().min(created_at),
        erased_until: erased_until.unwrap_or_default(),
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
        let mut origins =
            Vec::from_iter(tables.into_iter().map(|(table, state)| build_origin(table, state)));
        // The entry of any other table has nothing to add.
        let incomplete = Vec::from_iter(origins.iter_mut().filter(|it| {
            it.lost_until > Timestamp::MIN || it.name_version > 0 || it.is_name_reused
        }));
        let ids = Vec::from_iter(incomplete.iter().map(|it| it.id));
        for (origin, entry) in incomplete.into_iter().zip(self.get_catalog_entries(&ids).await?) {
            let Some(entry) = entry else { continue };
            let is_recovered_here = origin.lost_until > Timestamp::MIN && entry.arrival.is_none();
            origin.recovered_partition = is_recovered_here.then_some(entry.partition);
            let naming = entry.naming.filter(|it| it.renamed_at > Timestamp::MIN);
            origin.renamed_at = naming.as_ref().map(|it| it.renamed_at);
            origin.is_name_reused = naming.map_or(entry.predecessor.is_recent(), |it| it.is_reused);
        }
        Ok(origins)
    }
}

#[cfg(test)]
mod tests;
