//! Refuses a key without a record, if a forced recovery may have lost that and kept the commit's rows.
//!
//! Such a key looks like a new one. It is refused only for a table that shared a commit with the
//! key's partition in its lost interval, and only until the lost keys would have expired.
//! `journal/lost-keys.md` has the alternatives.

use std::collections::HashMap;
use std::slice;

use jovial_client::{
    Collection, CollectionId, Error, ErrorKind, LeaseId, ORPHAN_MARKER_KEY, ReadTarget, ReadTime,
    Result, Timestamp,
};
use parking_lot::Mutex;

use super::expiry::read_cutoff;
use super::{IdempotencyKey, Record, strip_tenant};

/// At this size the cache starts again.
const MAX_CACHED_ENDS: usize = 1 << 16;

/// A table of keys, and a table that their commits write. `None` stands for every table, and the table
/// of keys itself for those that a listing has found, which a restore may add to.
type TablePair = (CollectionId, Option<CollectionId>);

/// Bounds on the results of [`jovial_client::TableOrigin::get_orphan_end`], each with a lease that
/// was open before it was read. A forced recovery fences every lease, so an entry holds for the
/// commits of that lease and of older ones.
#[derive(Default)]
pub struct OrphanEnds(Mutex<HashMap<TablePair, (LeaseId, Timestamp)>>);

impl OrphanEnds {
    fn get(&self, pair: TablePair, lease: LeaseId) -> Option<Timestamp> {
        self.0.lock().get(&pair).filter(|(newest, _)| lease <= *newest).map(|(_, end)| *end)
    }

    fn insert(&self, pair: TablePair, lease: LeaseId, end: Timestamp) {
        let mut ends = self.0.lock();
        if ends.len() == MAX_CACHED_ENDS {
            ends.clear();
        }
        ends.insert(pair, (lease, end));
    }
}

impl IdempotencyKey<'_> {
    /// Fails with `Compacted` if the key, which has no record, may have committed to one of `tables`,
    /// or without them to any of the caller's. The caller acts on the result only under `lease`. The key
    /// was first sent after `created_at`.
    pub async fn check_unused(
        &self,
        lease: LeaseId,
        tables: Option<&[&Collection]>,
        created_at: Timestamp,
    ) -> Result<()> {
        match tables {
            Some(tables) => self.check_restored_tables(tables, created_at).await?,
            None => self.check_restored_tenants().await?,
        }
        let (client, cache) = (self.lease.client(), &self.session.orphan_ends);
        let key_table = &self.targets[0].collection;
        let is_unaffected = |table: Option<&Collection>| {
            let end = cache.get((key_table.id(), table.map(Collection::id)), lease);
            end.is_some_and(|end| end <= created_at)
        };
        if is_unaffected(None)
            || tables.unwrap_or(&[key_table]).iter().all(|it| is_unaffected(Some(it)))
        {
            return Ok(());
        }
        let key_origin = client.read_origins(slice::from_ref(key_table)).await?[0];
        let restored_end =
            if key_origin.is_restored { self.read_orphan_marker().await? } else { Timestamp::MIN };
        if restored_end > created_at {
            return Err(build_orphan_error("the backup of a restored table", restored_end));
        }
        let (retention, loss_end) =
            (self.session.options.idempotency_retention, key_origin.get_record_loss_end());
        // A listing needs every partition, so it is avoided once the lost keys would have expired.
        if loss_end == Timestamp::MIN
            || (tables.is_none() && loss_end <= read_cutoff(client, retention).await?)
        {
            cache.insert((key_table.id(), None), lease, restored_end);
            return Ok(());
        }
        let is_commit = tables.is_some();
        let tables = match tables {
            Some(tables) => Vec::from_iter(tables.iter().copied().cloned()),
            None => self.list_tables(self.caller.tenant()).await?,
        };
        let (_, origins) = self.read_origins(tables).await?;
        let (mut cutoff, mut highest_end) = (Timestamp::MIN, restored_end);
        for (name, origin) in origins.iter().filter(|(_, it)| it.id != key_table.id()) {
            let mut end = origin.get_orphan_end(&key_origin);
            let is_foreign = strip_tenant(name, &self.tenant).is_none();
            if is_foreign && is_commit {
                end = end.max(origin.get_foreign_orphan_end(&key_origin));
            }
            if end > created_at {
                if end > cutoff {
                    cutoff = read_cutoff(client, retention).await?;
                }
                if end > cutoff {
                    return Err(build_orphan_error(name, end));
                }
                end = Timestamp::MIN;
            }
            highest_end = highest_end.max(end);
            if is_commit || !is_foreign {
                cache.insert((key_table.id(), Some(origin.id)), lease, end.max(restored_end));
            }
        }
        if !is_commit && self.caller.tenant().is_none() {
            cache.insert((key_table.id(), Some(key_table.id())), lease, highest_end);
        }
        Ok(())
    }

    /// Returns the end of the orphans that the backup of the key's table had, or `MIN`.
    async fn read_orphan_marker(&self) -> Result<Timestamp> {
        let targets = [ReadTarget::key(&self.targets[0].collection, ORPHAN_MARKER_KEY)];
        let snapshot = self.lease.client().read(&targets, ReadTime::Latest).await?;
        snapshot.rows(0).try_fold(Timestamp::MIN, |end, row| {
            let Record::V1 { read_timestamp, .. } = Record::decode(row.value)?;
            Ok(end.max(read_timestamp))
        })
    }
}

pub(super) fn build_orphan_error(table_name: &str, orphan_end: Timestamp) -> Error {
    let message = format!(
        "a forced recovery or a restore may have lost the idempotency_key and kept its rows in {table_name}. Read the \
         rows, and commit the missing ones with a new key and a key_created_at of at least lost_until: \
         lost_until={orphan_end}"
    );
    Error::new(ErrorKind::Compacted, message)
}
