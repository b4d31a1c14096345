//! Turns the changes and conditions of requests into a transaction, within the session's limits.

use std::collections::{BTreeSet, HashMap};
use std::slice;

use bytes::Bytes;
use jovial_api::{self as api, Operation};
use jovial_client::limits::{MAX_FRAME_BYTES, MAX_PRECONDITIONS, MAX_TRANSACTION_COLLECTIONS};
use jovial_client::{
    Collection, CollectionId, CollectionKind, Error, Lease, Result, Timestamp, Transaction,
};

use super::changes::{Change, Columns, check_limit, count_column_bytes};
use super::{count_key_bytes, to_key_range};
use crate::access::Caller;
use crate::budget::Permit;
use crate::limits::TARGET_OVERHEAD_BYTES;
use crate::session::Session;

pub struct TransactionBuilder<'a> {
    session: &'a Session,
    caller: &'a Caller,
    /// Whether the call can start again after it has used a stale name.
    is_repeatable: bool,
    pub transaction: Transaction,
    /// What each name means in all parts, and in all transactions of a stream.
    collections: HashMap<String, Collection>,
    totals: Totals,
    /// The memory of the collections, the conditions and the rows that stay until the commit.
    permit: Permit,
}

#[derive(Default)]
struct Totals {
    has_changes: bool,
    /// The names that no earlier transaction had. The library counts all collections of a transaction.
    new_name_count: usize,
    written: BTreeSet<CollectionId>,
    /// After a change by key, the library may keep rows in memory instead of staging them.
    has_keyed_change: bool,
    precondition_count: usize,
    precondition_key_bytes: usize,
    metadata_version_count: usize,
}

/// Returns the memory of the decoded entries of `part`, without their keys and values.
pub fn count_decoded_bytes(part: &api::CommitRequest) -> usize {
    let batch_bytes =
        part.batches.iter().map(|it| count_column_bytes(&it.keys, &it.values, &it.diffs));
    size_of_val(&part.writes[..])
        + size_of_val(&part.batches[..])
        + size_of_val(&part.preconditions[..])
        + size_of_val(&part.metadata_versions[..])
        + batch_bytes.sum::<usize>()
}

/// Iterates over the changes of `part`, in the order in which they apply, with their tables.
pub fn iter_changes(part: &api::CommitRequest) -> impl Iterator<Item = (&String, Columns<'_>)> {
    let writes = part.writes.iter().map(|api::Write { table, key, value, diff, op }| {
        // Protobuf cannot tell an empty field from a missing one.
        let [takes_key, takes_value, takes_diff] =
            Operation::try_from(*op).unwrap_or_default().list_taken_fields();
        let keys = if takes_key || !key.is_empty() { slice::from_ref(key) } else { &[] };
        let values = if takes_value || !value.is_empty() { slice::from_ref(value) } else { &[] };
        let diffs = if takes_diff && diff.is_none() { &[1] } else { diff.as_slice() };
        (table, Columns { op: *op, keys, values, diffs })
    });
    writes.chain(part.batches.iter().map(|api::WriteBatch { table, keys, values, diffs, op }| {
        (table, Columns { op: *op, keys, values, diffs })
    }))
}

impl<'a> TransactionBuilder<'a> {
    pub fn new(
        session: &'a Session,
        caller: &'a Caller,
        lease: &Lease,
        is_repeatable: bool,
    ) -> Result<Self> {
        Ok(Self {
            session,
            caller,
            is_repeatable,
            transaction: lease.begin_transaction(),
            collections: HashMap::new(),
            totals: Totals::default(),
            permit: session.write_state.take_units(caller, 0)?,
        })
    }

    pub fn has_conditions(&self) -> bool {
        self.totals.precondition_count + self.totals.metadata_version_count > 0
    }

    /// Iterates over the tables that the transaction writes, with their names.
    pub fn iter_written_tables(&self) -> impl Iterator<Item = (&str, &Collection)> {
        let written =
            self.collections.iter().filter(|(_, it)| self.totals.written.contains(&it.id()));
        written.map(|(name, table)| (name.as_str(), table))
    }

    pub fn is_empty(&self) -> bool {
        !(self.totals.has_changes || self.has_conditions())
    }

    /// Returns the transaction, and begins another in which the names mean the same.
    pub fn take_transaction(&mut self, lease: &Lease) -> Transaction {
        self.permit.reduce_to(self.collections.len() * TARGET_OVERHEAD_BYTES);
        self.totals = Totals::default();
        std::mem::replace(&mut self.transaction, lease.begin_transaction())
    }

    /// `new_names` are those of [`Self::list_new_names`].
    pub async fn add_part(
        &mut self,
        part: &api::CommitRequest,
        new_names: Vec<&String>,
    ) -> Result<()> {
        let is_incomplete =
            |it: &&api::Precondition| it.read_timestamp == 0 && it.value.is_none() && !it.absent;
        if let Some(api::Precondition { table, .. }) = part.preconditions.iter().find(is_incomplete)
        {
            return Err(Error::invalid(format!(
                "missing field `read_timestamp`: a precondition has no read_timestamp above 0, value or absent: table={table:?}"
            )));
        }
        if !new_names.is_empty() {
            self.resolve_names(new_names).await?;
        }
        let (totals, transaction) = (&mut self.totals, &mut self.transaction);
        let (mut kept_bytes, mut previous) = (0, None);
        for (name, columns) in iter_changes(part) {
            totals.has_keyed_change |= columns.is_keyed();
            if totals.has_keyed_change {
                kept_bytes += columns.count_row_bytes();
            }
            previous.take_if(|(previous_name, _)| *previous_name != name);
            let (_, table) = *previous.get_or_insert_with(|| {
                let table = &self.collections[name];
                totals.written.insert(table.id());
                (name, table)
            });
            columns.visit_changes(|change| {
                totals.has_changes = true;
                match change {
                    Change::Write { key, value, diff } => {
                        transaction.write(table, key, value, diff)
                    }
                    Change::Upsert { key, value } => transaction.upsert(table, key, value),
                    Change::Delete { key } => transaction.delete(table, key),
                    Change::Truncate => transaction.truncate(table),
                }
            })?;
        }
        self.take_memory(kept_bytes)?;
        self.add_conditions(part)?;
        let reservations = &self.session.reservations;
        if part.reservation != 0
            && let Some(reservation) = reservations.remove_handle(self.caller, part.reservation)
        {
            self.transaction.use_reservation(reservation);
        }
        Ok(())
    }

    /// Returns the names of `part` that no earlier part had, each once.
    pub fn list_new_names<'p>(&self, part: &'p api::CommitRequest) -> Result<Vec<&'p String>> {
        let written = part.writes.iter().map(|write| &write.table);
        let names = written
            .chain(part.batches.iter().map(|batch| &batch.table))
            .chain(part.preconditions.iter().map(|precondition| &precondition.table))
            .chain(part.metadata_versions.iter().map(|requirement| &requirement.collection));
        let mut names: Vec<_> = names.collect();
        names.dedup();
        names.retain(|name| !self.collections.contains_key(*name));
        names.sort_unstable();
        names.dedup();
        let collection_count = self.totals.new_name_count + names.len();
        check_limit("collection_count", collection_count, MAX_TRANSACTION_COLLECTIONS)?;
        Ok(names)
    }

    /// Adds `names` to `collections`.
    async fn resolve_names(&mut self, names: Vec<&String>) -> Result<()> {
        let (session, caller) = (self.session, self.caller);
        caller.authorize_collections(&names)?;
        self.take_memory(names.len() * TARGET_OVERHEAD_BYTES)?;
        let mut collections = session.client.resolve_collections(&names).await?;
        // A write to a source is refused without a request, which would evict no stale name.
        let has_source = collections.iter().any(|it| it.kind() == CollectionKind::Source);
        if has_source || !self.is_repeatable {
            collections = session.client.resolve_current_collections(&names).await?;
        }
        self.totals.new_name_count += names.len();
        self.collections.extend(names.into_iter().cloned().zip(collections));
        Ok(())
    }

    fn add_conditions(&mut self, part: &api::CommitRequest) -> Result<()> {
        let totals = &mut self.totals;
        totals.precondition_count += part.preconditions.len();
        totals.metadata_version_count += part.metadata_versions.len();
        check_limit("precondition_count", totals.precondition_count, MAX_PRECONDITIONS)?;
        let version_count = totals.metadata_version_count;
        check_limit("metadata_version_count", version_count, MAX_TRANSACTION_COLLECTIONS)?;
        let mut key_bytes = 0;
        for precondition in &part.preconditions {
            let table = &self.collections[&precondition.table];
            key_bytes += add_precondition(&mut self.transaction, table, precondition)?;
        }
        for api::MetadataVersion { collection, version } in &part.metadata_versions {
            self.transaction.require_metadata_version(&self.collections[collection], *version);
        }
        totals.precondition_key_bytes += key_bytes;
        check_limit("precondition_key_bytes", totals.precondition_key_bytes, MAX_FRAME_BYTES)?;
        let condition_count = part.preconditions.len() + part.metadata_versions.len();
        self.take_memory(key_bytes + condition_count * TARGET_OVERHEAD_BYTES)
    }

    fn take_memory(&mut self, byte_count: usize) -> Result<()> {
        self.session.extend_write_memory(self.caller, &mut self.permit, byte_count)
    }
}

/// Returns the size of the precondition's keys and value.
fn add_precondition(
    transaction: &mut Transaction,
    table: &Collection,
    precondition: &api::Precondition,
) -> Result<usize> {
    let api::Precondition { key, range, read_timestamp, history_version, value, absent, .. } =
        precondition;
    let range = to_key_range(key, range)?;
    let byte_count = count_key_bytes(&range) + value.as_ref().map_or(0, Bytes::len);
    match (read_timestamp, value, absent) {
        // It selects no key, so it would always hold.
        _ if range.end.as_ref().is_some_and(Bytes::is_empty) => {
            return Err(Error::invalid(
                "the end of the range is empty: omit it for no upper bound",
            ));
        }
        (1.., None, false) => {
            let table = table.with_history_version(*history_version);
            transaction.require_unchanged(&table, range, Timestamp(*read_timestamp));
        }
        (0, Some(_), false) | (0, None, true) => {
            let key = key.as_ref().ok_or_else(|| Error::invalid("value and absent need a key"))?;
            transaction.require_value(table, key, value.as_deref());
        }
        _ => {
            return Err(Error::invalid(format!(
                "a precondition takes only one of read_timestamp, value and absent: table={table}"
            )));
        }
    }
    Ok(byte_count)
}
