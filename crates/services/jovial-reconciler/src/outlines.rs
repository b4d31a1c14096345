//! Reads and changes the table of views without keeping its plans in memory.
//!
//! An *outline* is a [`DefinitionRecord`] whose plans are empty. A row's key starts with its tenant,
//! which no rename changes, so a call that concerns one tenant reads that key range only.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::FutureExt;
use jovial_client::{
    Client, Collection, Error, ErrorKind, KeyRange, Lease, ReadTarget, ReadTime, Result, Row, Scan,
    Timestamp, Transaction,
};
use tokio::time::Instant;

use crate::catalog::{ensure_table, ignore_not_found};
use crate::definition::{DefinitionRecord, decode_records, encode_record, get_views_table_spec};
use crate::retry::RETRY_DELAY;

/// The most bytes of one tenant's rows. Every worker of a cluster has a copy of its views' rows.
const MAX_TENANT_DEFINITION_BYTES: usize = 16 << 20;
/// A longer attempt needs more than the default duration of a lock.
const SLOW_ATTEMPT_DURATION: Duration = Duration::from_millis(60);

/// Returns the tenant of the collection `name`.
pub(crate) fn get_tenant(name: &str) -> &str {
    name.split_once('/').map_or(name, |(tenant, _)| tenant)
}

/// Returns the keys of the views of `tenant`, or all keys.
pub(crate) fn get_key_range(tenant: Option<&str>) -> KeyRange {
    // `0` is the character after `/`.
    tenant.map_or_else(KeyRange::all, |it| KeyRange::new(format!("{it}/"), format!("{it}0")))
}

/// Calls `visit` with each row of `scan`. Only one page is in memory.
async fn visit_rows(mut scan: Scan, mut visit: impl FnMut(Row<'_>)) -> Result<Timestamp> {
    while let Some(chunk) = scan.next_chunk().await? {
        chunk.rows.iter().for_each(&mut visit);
    }
    Ok(scan.timestamp())
}

/// Calls `visit` with each current row in `range` of the table `table_name`, if that exists.
pub(crate) async fn scan_table(
    client: &Client,
    table_name: &str,
    range: KeyRange,
    visit: impl FnMut(Row<'_>) + Send,
) -> Result<()> {
    let Some(table) = ignore_not_found(client.resolve_collection(table_name).await)? else {
        return Ok(());
    };
    let targets = [ReadTarget::range(&table, range)];
    // The boxing keeps the futures of the callers within the compiler's recursion limit.
    visit_rows(client.scan(&targets, ReadTime::Latest).boxed().await?, visit).await.map(drop)
}

fn decode_outline(row: Row<'_>) -> Option<DefinitionRecord> {
    let mut record: DefinitionRecord = decode_records([row]).pop()?;
    record.iter_definitions_mut().for_each(|view| view.plan = String::new());
    Some(record)
}

/// Returns the records of `tenant` with their plans, or all records, in order of key.
pub(crate) async fn read_definitions(
    client: &Client,
    tenant: Option<&str>,
) -> Result<Vec<DefinitionRecord>> {
    let mut records = Vec::new();
    let visit = |row: Row<'_>| records.extend(decode_records([row]));
    scan_table(client, &get_views_table_spec().name, get_key_range(tenant), visit).await?;
    Ok(records)
}

/// Returns the outlines of `tenant`, or all, in order of key.
pub(crate) async fn read_outlines(
    client: &Client,
    tenant: Option<&str>,
) -> Result<Vec<DefinitionRecord>> {
    let mut outlines = Vec::new();
    let visit = |row: Row<'_>| outlines.extend(decode_outline(row));
    scan_table(client, &get_views_table_spec().name, get_key_range(tenant), visit).await?;
    Ok(outlines)
}

/// Returns the outlines of the tenants of the collections `names`, and of those that their views read.
pub(crate) async fn read_upstream_outlines(
    client: &Client,
    names: &[&str],
) -> Result<Vec<DefinitionRecord>> {
    let tenants = names.iter().map(|name| get_tenant(name).to_owned()).collect();
    extend_upstream(client, Vec::new(), tenants).await
}

/// Adds the outlines of the tenants `pending`, and of every other tenant that a record reads, to
/// `records`. A tenant that has a record in `records` must have all there.
pub(crate) async fn extend_upstream(
    client: &Client,
    mut records: Vec<DefinitionRecord>,
    mut pending: BTreeSet<String>,
) -> Result<Vec<DefinitionRecord>> {
    let outputs = records.iter().map(|record| get_tenant(&record.view.output.name).to_owned());
    let (mut visited, mut visited_count) = (BTreeSet::from_iter(outputs), 0);
    loop {
        let inputs = records[visited_count..].iter().flat_map(DefinitionRecord::iter_inputs);
        let tenants = inputs.map(|input| get_tenant(&input.name));
        pending.extend(tenants.filter(|tenant| !visited.contains(*tenant)).map(str::to_owned));
        visited_count = records.len();
        let Some(tenant) = pending.pop_first() else { return Ok(records) };
        records.extend(read_outlines(client, Some(&tenant)).await?);
        visited.insert(tenant);
    }
}

/// Fails with `invalid` if the rows of `tenant` and `added_bytes` exceed the tenant's share.
pub(crate) async fn check_definition_bytes(
    client: &Client,
    tenant: &str,
    added_bytes: usize,
) -> Result<()> {
    let mut definition_bytes = added_bytes;
    let visit = |row: Row<'_>| definition_bytes += row.value.len();
    scan_table(client, &get_views_table_spec().name, get_key_range(Some(tenant)), visit).await?;
    if definition_bytes <= MAX_TENANT_DEFINITION_BYTES {
        return Ok(());
    }
    Err(Error::invalid(format!(
        "the tenant's view definitions would be too large, so drop some views: tenant={tenant:?}, \
         definition_bytes={definition_bytes}, limit={MAX_TENANT_DEFINITION_BYTES}"
    )))
}

/// The outlines of a key range at one timestamp.
pub(crate) struct OutlineSnapshot {
    target: ReadTarget,
    timestamp: Timestamp,
    /// In order of key.
    outlines: Vec<DefinitionRecord>,
}

impl OutlineSnapshot {
    pub async fn read(client: &Client, range: KeyRange) -> Result<Self> {
        let target = ReadTarget::range(&ensure_table(client, get_views_table_spec()).await?, range);
        let scan = client.scan(std::slice::from_ref(&target), ReadTime::Latest).boxed().await?;
        let mut outlines = Vec::new();
        let timestamp = visit_rows(scan, |row| outlines.extend(decode_outline(row))).await?;
        Ok(Self { target, timestamp, outlines })
    }

    pub fn outlines(&self) -> &[DefinitionRecord] {
        &self.outlines
    }

    /// Moves to the latest timestamp, at the cost of the rows that have changed.
    async fn refresh(&mut self, client: &Client) -> Result<()> {
        let (targets, mut keys) = (std::slice::from_ref(&self.target), BTreeSet::new());
        let scan =
            match client.scan_updates(targets, self.timestamp, ReadTime::Latest).boxed().await {
                Err(error) if error.kind == ErrorKind::Compacted => {
                    *self = Self::read(client, self.target.range.clone()).await?;
                    return Ok(());
                }
                scan => scan?,
            };
        let timestamp = visit_rows(scan, |row| _ = keys.insert(row.key.to_vec())).await?;
        let mut changed = Vec::new();
        self.visit_keys(client, &keys, timestamp, |row| changed.extend(decode_outline(row)))
            .await?;
        self.outlines.retain(|it| !keys.contains(it.view.output.name.as_bytes()));
        self.outlines.append(&mut changed);
        self.outlines.sort_by(|left, right| left.view.output.name.cmp(&right.view.output.name));
        self.timestamp = timestamp;
        Ok(())
    }

    async fn visit_keys(
        &self,
        client: &Client,
        keys: &BTreeSet<Vec<u8>>,
        timestamp: Timestamp,
        visit: impl FnMut(Row<'_>),
    ) -> Result<()> {
        let table = &self.target.collection;
        let targets = Vec::from_iter(keys.iter().map(|key| ReadTarget::key(table, key)));
        if !targets.is_empty() {
            visit_rows(client.scan(&targets, ReadTime::At(timestamp)).boxed().await?, visit)
                .await?;
        }
        Ok(())
    }

    /// Calls `plan` with the outlines, and replaces the records of those that it returns, if no row of
    /// the range has changed meanwhile. Otherwise it repeats under a lock, until the timeout.
    ///
    /// Each returned record needs its stored name. A definition that the row already has keeps its plan.
    pub async fn update_records<T: Send>(
        mut self,
        lease: &Lease,
        plan: impl Fn(&[DefinitionRecord]) -> Result<(Vec<DefinitionRecord>, T)> + Sync,
    ) -> Result<T> {
        let client = lease.client();
        let deadline = Instant::now() + client.timeout();
        let (mut transaction, mut started_at) = (lease.begin_transaction(), Instant::now());
        loop {
            let (changed, value) = plan(&self.outlines)?;
            if changed.is_empty() {
                return Ok(value);
            }
            self.write_records(client, &mut transaction, changed).await?;
            let (result, attempt_duration) =
                (transaction.commit().boxed().await, started_at.elapsed());
            match result {
                Ok(_) => return Ok(value),
                Err(error) if Instant::now() >= deadline => return Err(error),
                Err(error) if error.kind == ErrorKind::Conflict => {}
                Err(error) if error.kind == ErrorKind::Overloaded => {
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                Err(error) => return Err(error),
            }
            // The lock then covers only the updates that arrive during its wait.
            Box::pin(self.refresh(client)).await?;
            let mut reservation = lease.reserve(std::slice::from_ref(&self.target)).boxed().await?;
            started_at = Instant::now();
            if attempt_duration > SLOW_ATTEMPT_DURATION {
                reservation.extend_turn(4 * attempt_duration).await;
            }
            transaction = lease.begin_transaction();
            transaction.use_reservation(reservation);
            Box::pin(self.refresh(client)).await?;
        }
    }

    async fn write_records(
        &self,
        client: &Client,
        transaction: &mut Transaction,
        changed: Vec<DefinitionRecord>,
    ) -> Result<()> {
        let table: &Collection = &self.target.collection;
        let keys = changed.iter().map(|it| it.view.output.name.as_bytes().to_vec()).collect();
        let changed = BTreeMap::from_iter(changed.into_iter().map(|it| (it.view.output.id, it)));
        let replace_row = |row: Row<'_>| {
            let Some(stored) = decode_records::<DefinitionRecord>([row]).pop() else { return };
            let Some(mut record) = changed.get(&stored.view.output.id).cloned() else { return };
            for view in record.iter_definitions_mut() {
                if let Some(it) = stored.iter_definitions().find(|it| it.revision == view.revision)
                {
                    view.plan.clone_from(&it.plan);
                }
            }
            // Only a row with a positive count is decoded, so its negation cannot overflow.
            transaction.write(table, row.key, row.value, -row.diff);
            transaction.write(table, row.key, &encode_record(&record), 1);
        };
        Box::pin(self.visit_keys(client, &keys, self.timestamp, replace_row)).await?;
        transaction.require_unchanged(table, self.target.range.clone(), self.timestamp);
        Ok(())
    }
}
