//! The rows that may use the reserve of nearly full disks.
//!
//! The drop of a view, its move to another worker and the abort of an idempotency key each write a
//! row. No tenant can repeat these without bound: new views are refused, and key records are counted.

use std::collections::BTreeMap;

use jovial_proto::data::{DataRequest, Mutation};
use jovial_types::{CollectionId, GroupId, Rows, TenantId};

use super::authorization::{
    ASSIGNMENTS_TABLE_PREFIX, COPIES_TABLE, REPLICAS_TABLE_PREFIX, SYSTEM_TENANT,
};
use crate::catalog::{CatalogView, strip_tenant};
use crate::partition::KEY_TABLE_SUFFIX;

/// Exceeds the size of an abort record with the longest key and attempt id.
const MAX_KEY_RECORD_BYTES: usize = 1 << 10;
const MAX_TENANT_KEY_RECORDS: usize = 1000;
const MAX_NODE_KEY_RECORDS: usize = 8 * MAX_TENANT_KEY_RECORDS;

pub(super) enum Exemption {
    SystemTable,
    KeyRecord(TenantId),
}

/// Returns the rows of `request`, if it writes one table of one partition.
fn get_table_write(request: &DataRequest) -> Option<(CollectionId, &Rows)> {
    match request {
        DataRequest::Commit { parts, .. } => {
            let [part] = &parts[..] else { return None };
            let [(table, rows)] = &part.writes[..] else { return None };
            part.staged_writes.iter().all(|(id, _)| id == table).then_some((*table, rows))
        }
        DataRequest::Mutate { mutation: Mutation::Stage { collection, rows, .. }, .. } => {
            Some((*collection, rows))
        }
        _ => None,
    }
}

/// Returns why the rows of `request` may use the reserve, if they may.
pub(super) fn find_exemption(catalog: &CatalogView, request: &DataRequest) -> Option<Exemption> {
    let (table, rows) = get_table_write(request)?;
    let table = catalog.get_collection(table)?;
    if let Some((SYSTEM_TENANT, name)) = table.name.split_once('/') {
        // Assignments and reports are retracted with their worker, and number one per replica.
        // A view has one record of copies for each tenant that it has read.
        let is_bounded = name.starts_with(ASSIGNMENTS_TABLE_PREFIX)
            || name.starts_with(REPLICAS_TABLE_PREFIX)
            || name == COPIES_TABLE
            || rows.iter().map(|row| i128::from(row.diff)).sum::<i128>() <= 0;
        return is_bounded.then_some(Exemption::SystemTable);
    }
    let is_key_record = strip_tenant(&table.name) == KEY_TABLE_SUFFIX
        && rows.byte_count() <= MAX_KEY_RECORD_BYTES
        && rows.iter().map(|row| row.diff).eq([1]);
    is_key_record.then_some(Exemption::KeyRecord(table.tenant))
}

#[derive(Default)]
pub struct DiskReserve {
    /// The key records that this node has admitted since it last found space in each partition.
    key_record_counts: BTreeMap<(GroupId, TenantId), usize>,
}

impl DiskReserve {
    /// Returns whether `request` may add its rows to `partition`, which lacks disk space.
    pub fn admit_rows(
        &mut self,
        catalog: &CatalogView,
        partition: GroupId,
        request: &DataRequest,
    ) -> bool {
        let tenant = match find_exemption(catalog, request) {
            None => return false,
            Some(Exemption::SystemTable) => return true,
            Some(Exemption::KeyRecord(tenant)) => tenant,
        };
        if self.key_record_counts.values().sum::<usize>() >= MAX_NODE_KEY_RECORDS {
            return false;
        }
        let record_count = self.key_record_counts.entry((partition, tenant)).or_default();
        let is_admitted = *record_count < MAX_TENANT_KEY_RECORDS;
        *record_count += usize::from(is_admitted);
        is_admitted
    }

    /// Resets the counts of each partition for which `has_space` returns true.
    pub fn reset_counts(&mut self, has_space: impl Fn(GroupId) -> bool) {
        self.key_record_counts.retain(|(partition, _), _| !has_space(*partition));
    }
}
