//! Refuses a key without a record, if a restore may have brought back its rows in another tenant's table.
//!
//! The refusal lasts until the missing keys would have expired. See [`RestoreRecord`].

use std::collections::{HashMap, HashSet};
use std::slice;

use jovial_client::{Collection, CollectionId, Result, Timestamp};
use jovial_reconciler::{RestoreRecord, read_restore_records};
use parking_lot::Mutex;

use super::expiry::read_cutoff;
use super::orphans::build_orphan_error;
use super::{IdempotencyKey, strip_tenant};

/// At this size a cache starts again.
const MAX_CACHED_ENTRIES: usize = 1 << 16;

/// A restore writes its record before it publishes a table, so no result for a visible one can rise.
#[derive(Default)]
pub struct RestoredEnds {
    /// The tables that were not restored, or were so before the oldest key.
    unaffected: Mutex<HashSet<CollectionId>>,
    /// For a table of keys and any other table, a time above each key that it may lack.
    ends: Mutex<HashMap<(CollectionId, CollectionId), Timestamp>>,
}

impl IdempotencyKey<'_> {
    /// Fails with `Compacted` if the key, which was first sent after `created_at`, may have committed to one
    /// of `tables` before its backup.
    pub(super) async fn check_restored_tables(
        &self,
        tables: &[&Collection],
        created_at: Timestamp,
    ) -> Result<()> {
        let (client, cache) = (self.lease.client(), &self.session.restored_ends);
        let key_table_id = self.targets[0].collection.id();
        let is_unknown = |table: &&Collection| {
            strip_tenant(table.name(), &self.tenant).is_none()
                && !cache.unaffected.lock().contains(&table.id())
                && cache
                    .ends
                    .lock()
                    .get(&(key_table_id, table.id()))
                    .is_none_or(|it| *it > created_at)
        };
        let mut tables = Vec::from_iter(tables.iter().copied().filter(is_unknown).cloned());
        if tables.is_empty() {
            return Ok(());
        }
        tables.push(self.targets[0].collection.clone());
        let mut origins = client.read_origins(&tables).await?;
        let key_table = origins.pop().expect("each table has an origin");
        let (mut cutoff, mut records) = (Timestamp::MIN, Vec::new());
        if origins.iter().any(|it| it.is_restored) {
            cutoff = read_cutoff(client, self.session.options.idempotency_retention).await?;
        }
        if origins.iter().any(|it| it.is_restored && it.created_at > cutoff) {
            records = read_restore_records(client).await?;
        }
        for (table, origin) in tables.iter().zip(origins) {
            if !origin.is_restored || origin.created_at <= cutoff {
                let mut unaffected = cache.unaffected.lock();
                if unaffected.len() == MAX_CACHED_ENTRIES {
                    unaffected.clear();
                }
                unaffected.insert(table.id());
                continue;
            }
            // The table may come from a backup of the one that an earlier restore has loaded.
            let has_table = |record: &&RestoreRecord| {
                let is_owner = |tenant: &String| strip_tenant(table.name(), tenant).is_some();
                (cutoff.next()..=origin.created_at).contains(&record.restored_at)
                    && record.tenants.as_ref().is_none_or(|it| it.iter().any(is_owner))
            };
            let lacking = records.iter().filter(has_table).filter(|it| {
                it.may_lack_keys(client.get_cluster_id(), (&self.tenant, &key_table), &records)
            });
            let end = lacking.map(|it| it.restored_at).max().unwrap_or_default();
            if end > created_at {
                return Err(build_orphan_error(table.name(), end));
            }
            let mut ends = cache.ends.lock();
            if ends.len() == MAX_CACHED_ENTRIES {
                ends.clear();
            }
            ends.insert((key_table_id, table.id()), end);
        }
        Ok(())
    }

    /// Fails with `Compacted` if the key may have committed to any other tenant's table before its backup.
    pub(super) async fn check_restored_tenants(&self) -> Result<()> {
        // The caller of one tenant can have written no other.
        if self.caller.tenant().is_some() {
            return Ok(());
        }
        let client = self.lease.client();
        let records = read_restore_records(client).await?;
        let has_other_tenant = |record: &&RestoreRecord| {
            record.tenants.as_ref().is_none_or(|it| it.iter().any(|it| *it != self.tenant))
        };
        let candidates = Vec::from_iter(records.iter().filter(has_other_tenant));
        if candidates.is_empty() {
            return Ok(());
        }
        let key_table = client.read_origins(slice::from_ref(&self.targets[0].collection)).await?[0];
        let may_lack_keys = |record: &&RestoreRecord| {
            // The tenant had its keys in this cluster while the backup's was still running.
            let is_unrelated = record.backup_cluster_id != Some(client.get_cluster_id())
                && key_table.created_at <= record.backup_timestamp;
            !is_unrelated
                && record.may_lack_keys(
                    client.get_cluster_id(),
                    (&self.tenant, &key_table),
                    &records,
                )
        };
        let end = candidates.into_iter().filter(may_lack_keys).map(|it| it.restored_at).max();
        match end {
            Some(end)
                if end
                    > read_cutoff(client, self.session.options.idempotency_retention).await? =>
            {
                Err(build_orphan_error("a restored table of another tenant", end))
            }
            _ => Ok(()),
        }
    }
}
