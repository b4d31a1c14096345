//! Checks that the tables of a key's commit still have it.

use std::collections::{BTreeMap, BTreeSet};

use jovial_client::{Collection, CollectionKind, ErrorKind, KeyedCommit, Result, TableOrigin};

use super::{IdempotencyKey, Record, build_superseded_error};

impl IdempotencyKey<'_> {
    /// Fails with `Compacted` if a table may lack the commit of `record`.
    pub(super) async fn check_histories(&self, record: &Record) -> Result<()> {
        let Record::V1 { tables: names, table_ids: ids, restored_ids, .. } = record;
        let (tenant, timestamp) = (&self.tenant, record.estimate_commit_timestamp());
        let commit = KeyedCommit { tenant, timestamp, names: names.as_deref(), ids, restored_ids };
        let written_names = commit.list_names();
        let checked_names = if names.is_some() { &written_names } else { &self.repeated_names };
        let mut tables = self.find_tables(checked_names).await?;
        let found_names = BTreeSet::from_iter(tables.iter().map(Collection::name));
        let missing = written_names.iter().filter(|name| !found_names.contains(name.as_str()));
        let mut tenants = BTreeSet::from_iter(missing.filter_map(|name| name.split('/').next()));
        tenants.extend(names.is_none().then_some(tenant.as_str()));
        for tenant in tenants {
            tables.extend(self.list_tables(Some(tenant)).await?);
        }
        let (key_table, tables) = self.read_origins(tables).await?;
        match commit.find_loss(&key_table, &tables, &self.repeated_names) {
            Some((name, loss)) => {
                // A caller of all tenants may have used the key for any table.
                let is_visible = self.caller.authorize_collection(name).is_ok();
                let name = if is_visible { name } else { "a table of another tenant" };
                Err(build_superseded_error(record, &format!("{name} {loss}")))
            }
            None => Ok(()),
        }
    }

    /// Returns the origin of the key's table, and those of `tables` by name.
    pub(super) async fn read_origins(
        &self,
        mut tables: Vec<Collection>,
    ) -> Result<(TableOrigin, BTreeMap<String, TableOrigin>)> {
        tables.push(self.targets[0].collection.clone());
        let mut origins = self.lease.client().read_origins(&tables).await?;
        let key_table = origins.pop().expect("each table has an origin");
        Ok((key_table, tables.iter().map(|it| it.name().to_owned()).zip(origins).collect()))
    }

    /// Lists the tables of `tenant`, or all, in the caller's share of the session's listings.
    pub(super) async fn list_tables(&self, tenant: Option<&str>) -> Result<Vec<Collection>> {
        let (slots, client) = (&self.session.listing_slots, self.lease.client());
        let _slot = slots.wait_for_slot(self.caller, client.timeout()).await?;
        let mut collections = client.list_collections(tenant).await?;
        collections.retain(|it| it.kind() == CollectionKind::Table);
        Ok(collections)
    }

    /// Resolves `names`, and omits those that no collection has.
    async fn find_tables(&self, names: &[String]) -> Result<Vec<Collection>> {
        let (mut tables, mut batches) = (Vec::new(), vec![names]);
        // A batch is all or none, so one with a dropped table is bisected.
        while let Some(batch) = batches.pop() {
            match self.lease.client().resolve_current_collections(batch).await {
                Ok(resolved) => tables.extend(resolved),
                Err(error) if error.kind != ErrorKind::NotFound => return Err(error),
                Err(_) if batch.len() > 1 => batches.extend(batch.chunks(batch.len().div_ceil(2))),
                Err(_) => {}
            }
        }
        Ok(tables)
    }
}
