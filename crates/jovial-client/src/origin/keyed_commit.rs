//! The claims of an idempotency key, which sessions check in the store and a restore in its backup.

use std::collections::BTreeMap;
use std::ops::Bound;

use jovial_types::{CollectionId, Timestamp};

use super::{CommitClaim, CommitLoss, IdRanges, RestoreEvidence, TableOrigin, WrittenHistory};

/// A restore forgets forced recoveries, so it adds an abort record with this key, which no caller can
/// use, if the backup has orphans. Its `read_timestamp` is their end, and it expires like any key.
#[doc(hidden)]
pub const ORPHAN_MARKER_KEY: &[u8] = b"\0orphans";

/// What the record of an idempotency key says of its commit.
#[doc(hidden)]
#[derive(Clone, Copy, Debug)]
pub struct KeyedCommit<'a> {
    pub tenant: &'a str,
    pub timestamp: Timestamp,
    /// The tables that it wrote, with `/NAME` for one of `tenant`. Release 0.5.0 recorded none.
    pub names: Option<&'a [String]>,
    /// Their ids, which release 0.6.0 did not record. They mean nothing in a restored table of keys.
    pub ids: &'a [CollectionId],
    /// If there are no `names`, the tables of other tenants that were restored with the key.
    pub restored_ids: &'a IdRanges,
}

fn get_tenant(name: &str) -> &str {
    name.split_once('/').unwrap_or_default().0
}

impl KeyedCommit<'_> {
    /// Returns the whole name of each table that the commit is known to have written.
    pub fn list_names(&self) -> Vec<String> {
        let get_tenant = |name: &str| if name.starts_with('/') { self.tenant } else { "" };
        self.names.into_iter().flatten().map(|it| format!("{}{it}", get_tenant(it))).collect()
    }

    /// Returns a table that may lack the commit, and the cause.
    ///
    /// `tables` has those that now have the commit's names or `repeated_names`, and all tables of each
    /// tenant in which one of the former is missing. If the record has no names, a repeat's
    /// `repeated_names` or else the key's tenant stand for them, and `tables` has all of that tenant.
    pub fn find_loss<'t>(
        &self,
        key_table: &TableOrigin,
        tables: &'t BTreeMap<String, TableOrigin>,
        repeated_names: &[String],
    ) -> Option<(&'t str, CommitLoss)> {
        let is_key_restored = key_table.is_restored && key_table.created_at > self.timestamp;
        let check_table = |(name, table): (&'t String, &TableOrigin), written, restores| {
            let (timestamp, record_table) = (self.timestamp, Some(key_table));
            let claim = CommitClaim { timestamp, written, restores, record_table };
            Some((name.as_str(), table.find_commit_loss(&claim)?))
        };
        let check_as_written = |entry: (&'t String, &TableOrigin)| {
            check_table(entry, WrittenHistory::Id(entry.1.id), RestoreEvidence::Unmarked)
        };
        let iter_tenant = |tenant: &str| {
            // `0` is the byte after `/`.
            let (start, end) = (format!("{tenant}/"), format!("{tenant}0"));
            tables.range((Bound::Included(start), Bound::Excluded(end)))
        };
        if self.names.is_none() {
            let check_name = |name: &String| {
                // A restore marks such a key only for the tables of its own tenant.
                let restores = match get_tenant(name) == self.tenant {
                    true => RestoreEvidence::Unmarked,
                    false => RestoreEvidence::Listed {
                        ids: self.restored_ids,
                        restored_at: Timestamp::MIN,
                    },
                };
                check_table(tables.get_key_value(name)?, WrittenHistory::Name, restores)
            };
            let loss = repeated_names.iter().find_map(check_name);
            let check_own = |entry| match repeated_names.is_empty() {
                true => check_table(entry, WrittenHistory::AnyOwner, RestoreEvidence::Unmarked),
                false => check_as_written(entry),
            };
            return loss.or_else(|| iter_tenant(self.tenant).find_map(check_own));
        }
        self.list_names().iter().enumerate().find_map(|(index, name)| {
            let id = self.ids.get(index).copied().filter(|_| !is_key_restored);
            if let Some(owner) = tables.get_key_value(name) {
                let written = id.map_or(WrittenHistory::Name, WrittenHistory::Id);
                return check_table(owner, written, RestoreEvidence::Unmarked);
            }
            let mut others = iter_tenant(get_tenant(name));
            if let Some(renamed) = others.clone().find(|(_, it)| Some(it.id) == id) {
                return check_as_written(renamed);
            }
            // The table may have been renamed, and any other may be it or have replaced it.
            others.find_map(|entry| {
                match id.is_some() || (entry.1.is_restored && !is_key_restored) {
                    true => check_table(entry, WrittenHistory::AnyOwner, RestoreEvidence::NONE),
                    false => check_as_written(entry),
                }
            })
        })
    }
}
