//! Which views may have copies of another tenant's rows.
//!
//! A view's files keep the rows of an input after a replacement has removed that input, and after
//! the view's drop until its holds are gone. Its definition does not last that long. So before a definition
//! ends, the copies of all definitions are recorded in `system/copies`, where a row lasts as long as its view's data.

use std::collections::{BTreeMap, BTreeSet};

use jovial_client::{
    Client, CollectionId, CollectionSpec, ErrorKind, Lease, ReadTarget, Result, Snapshot,
    Transaction,
};
use serde::{Deserialize, Serialize};

use crate::catalog::{ensure_table, read_records};
use crate::definition::{DefinitionRecord, encode_record};
use crate::outlines::{get_tenant, read_outlines};
use crate::{CollectionReference, SYSTEM_TENANT};

/// A view that reads or has read a collection of another tenant, directly or through other views.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyRecord {
    /// The view's output.
    pub view: CollectionReference,
    /// One of those collections, which stands for all of its tenant.
    pub origin: CollectionReference,
}

impl CopyRecord {
    fn get_key(&self) -> String {
        format!("{}/{}", get_tenant(&self.origin.name), self.view.id)
    }
}

fn get_copies_table_spec() -> CollectionSpec {
    CollectionSpec::table(format!("{SYSTEM_TENANT}/copies"))
}

/// Returns the `recorded` copies and the direct ones of the definitions in `records`, and then those of their readers.
fn derive_copies(records: &[DefinitionRecord], recorded: &[CopyRecord]) -> Vec<CopyRecord> {
    let edges =
        records.iter().flat_map(|it| it.iter_inputs().map(|input| (&it.view.output, input)));
    let edges = Vec::from_iter(edges);
    let foreign = edges
        .iter()
        .copied()
        .filter(|(view, input)| get_tenant(&view.name) != get_tenant(&input.name));
    let mut copies =
        Vec::from_iter(recorded.iter().map(|it| (&it.view, &it.origin)).chain(foreign));
    if copies.is_empty() {
        return Vec::new();
    }
    let mut readers = BTreeMap::<CollectionId, Vec<_>>::new();
    edges.into_iter().for_each(|(view, input)| readers.entry(input.id).or_default().push(view));
    let mut visited = BTreeSet::new();
    copies.retain(|(view, origin)| visited.insert((view.id, get_tenant(&origin.name))));
    let mut index = 0;
    while let Some(&(view, origin)) = copies.get(index) {
        let readers = readers.get(&view.id).into_iter().flatten();
        let new_readers = readers.filter(|it| visited.insert((it.id, get_tenant(&origin.name))));
        copies.extend(new_readers.map(|reader| (*reader, origin)));
        index += 1;
    }
    copies.retain(|(view, origin)| get_tenant(&view.name) != get_tenant(&origin.name));
    let create_record = |(view, origin): (&CollectionReference, &CollectionReference)| CopyRecord {
        view: view.clone(),
        origin: origin.clone(),
    };
    copies.into_iter().map(create_record).collect()
}

/// Records the copies of all definitions, and retracts those of deleted views. It does not create the table
/// unless a view reads another tenant.
pub(crate) async fn record_copies(lease: &Lease) -> Result<()> {
    match Box::pin(update_copies(lease)).await {
        // A node of release 0.6.0 denies the table to a session.
        Err(error) if error.kind == ErrorKind::Denied => {
            tracing::warn!(%error, "cannot record which views have read another tenant");
            Ok(())
        }
        result => result,
    }
}

async fn update_copies(lease: &Lease) -> Result<()> {
    let (client, spec) = (lease.client(), get_copies_table_spec());
    let records = read_outlines(client, None).await?;
    let mut former: Vec<CopyRecord> = read_records(client, &spec.name).await?;
    let copies = derive_copies(&records, &former).into_iter();
    let mut missing = BTreeMap::from_iter(copies.map(|it| (it.get_key(), it)));
    former.iter().for_each(|it| drop(missing.remove(&it.get_key())));
    let defined_ids = BTreeSet::from_iter(records.iter().map(|record| record.view.output.id));
    former.retain(|it| !defined_ids.contains(&it.view.id));
    let ids = Vec::from_iter(former.iter().map(|it| it.view.id));
    let former = former.iter().zip(client.get_catalog_entries(&ids).await?);
    let deleted = former.filter(|(_, entry)| entry.is_none());
    let deleted_keys = BTreeSet::from_iter(deleted.map(|(it, _)| it.get_key().into_bytes()));
    if missing.is_empty() && deleted_keys.is_empty() {
        return Ok(());
    }
    let table = ensure_table(client, spec).await?;
    let plan = |snapshot: &Snapshot, transaction: &mut Transaction| {
        let keys = BTreeSet::from_iter(snapshot.rows(0).map(|row| row.key));
        for (key, copy) in missing.iter().filter(|(key, _)| !keys.contains(key.as_bytes())) {
            transaction.write(&table, key.as_bytes(), &encode_record(copy), 1);
        }
        for row in snapshot.rows(0).filter(|row| row.diff > 0 && deleted_keys.contains(row.key)) {
            transaction.write(&table, row.key, row.value, -row.diff);
        }
        Ok(())
    };
    lease.read_then_write(&[ReadTarget::all(&table)], plan).await.map(drop)
}

/// Returns the names of the origins of each view that has any, for a backup.
pub async fn read_view_origins(
    client: &Client,
) -> Result<BTreeMap<CollectionId, BTreeSet<String>>> {
    let mut origins = BTreeMap::<_, BTreeSet<_>>::new();
    for CopyRecord { view, origin } in list_all_copies(client).await? {
        origins.entry(view.id).or_default().insert(origin.name);
    }
    Ok(origins)
}

/// Records those of a restore's `copies` that are missing.
pub async fn add_copies(lease: &Lease, copies: &[CopyRecord]) -> Result<()> {
    if copies.is_empty() {
        return Ok(());
    }
    let table = ensure_table(lease.client(), get_copies_table_spec()).await?;
    let plan = |snapshot: &Snapshot, transaction: &mut Transaction| {
        let keys = BTreeSet::from_iter(snapshot.rows(0).map(|row| row.key));
        for copy in copies.iter().filter(|it| !keys.contains(it.get_key().as_bytes())) {
            transaction.write(&table, copy.get_key().as_bytes(), &encode_record(copy), 1);
        }
        Ok(())
    };
    lease.read_then_write(&[ReadTarget::all(&table)], plan).await.map(drop)
}

/// Lists the copies of the rows of `tenant`. Their views may be hidden, dropped or deleted.
pub(crate) async fn list_copies(client: &Client, tenant: &str) -> Result<Vec<CopyRecord>> {
    let mut copies = list_all_copies(client).await?;
    copies.retain(|it| get_tenant(&it.origin.name) == tenant);
    Ok(copies)
}

async fn list_all_copies(client: &Client) -> Result<Vec<CopyRecord>> {
    // A copy is recorded before its definition ends, so this order misses none.
    let records = read_outlines(client, None).await?;
    let recorded = read_records(client, &get_copies_table_spec().name).await?;
    Ok(derive_copies(&records, &recorded))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::definition::tests::create_definition;

    #[test]
    fn derive_copies_through_chains_of_views() {
        let tenants = ["a", "b", "b", "a", "c", "c"];
        let create_record = |(output, inputs): (u32, &[u32])| {
            let mut view = create_definition(output, inputs);
            for it in view.inputs.iter_mut().chain([&mut view.output]) {
                it.name = format!("{}/{}", tenants[it.id.0 as usize], it.id);
            }
            DefinitionRecord::new(view)
        };
        let records = [(1, &[0, 0][..]), (2, &[1]), (3, &[2]), (5, &[4])].map(create_record);
        let keys = Vec::from_iter(derive_copies(&records, &[]).iter().map(CopyRecord::get_key));
        assert_eq!(keys, ["a/1", "b/3", "a/2"]);
        // The definition by which collection 4 has read tenant `a` has ended.
        let (view, origin) = (records[3].view.inputs[0].clone(), records[0].view.inputs[0].clone());
        let copies = derive_copies(&records[3..], &[CopyRecord { view, origin }]);
        assert_eq!(Vec::from_iter(copies.iter().map(CopyRecord::get_key)), ["a/4", "a/5"]);
    }
}
