//! Records which slot replicates each of a tenant's tables, in `TENANT/postgres-tables`.
//!
//! So a snapshot can empty the tables that have left its publication, and two slots never write one table.

use std::collections::BTreeMap;

use jovial_client::{Client, Collection};
use jovial_client::{CollectionSpec, ErrorKind, ReadTarget, ReadTime, Transaction};
use serde::{Deserialize, Serialize};

use crate::Options;
use crate::schema::Schema;
use crate::session::{Session, quote_literal};

/// The value of a row, whose key is the name of a collection.
#[derive(Deserialize, Serialize, PartialEq)]
struct Claim {
    slot: String,
    collection_id: u32,
    /// The slot's publication.
    #[serde(default)]
    publication: String,
    /// The object id of PostgreSQL's table.
    #[serde(default)]
    table_id: u32,
}

/// Returns whether the table `table_id` has left the publication of `claim`, whose slot will release it.
async fn has_left_publication(
    session: &mut Session,
    claim: &Claim,
    table_id: u32,
) -> anyhow::Result<bool> {
    let query = format!(
        "SELECT FROM pg_publication WHERE pubname = {}
          AND {table_id} NOT IN (SELECT relid FROM pg_get_publication_tables(pubname))",
        quote_literal(&claim.publication)
    );
    Ok(claim.table_id == table_id && !session.run_query(&query).await?.is_empty())
}

async fn find_collection(client: &Client, name: &str) -> anyhow::Result<Option<Collection>> {
    match client.resolve_current_collections(&[name]).await {
        Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
        result => Ok(result?.pop()),
    }
}

/// Returns each claim with its encoding, by the name of its collection.
async fn read_claims(
    client: &Client,
    table: &Collection,
) -> anyhow::Result<BTreeMap<String, (Claim, Vec<u8>)>> {
    let mut scan = client.scan(&[ReadTarget::all(table)], ReadTime::Latest).await?;
    let mut claims = BTreeMap::new();
    while let Some(chunk) = scan.next_chunk().await? {
        for row in chunk.rows.iter() {
            let Ok(claim) = serde_json::from_slice(row.value) else {
                let message =
                    format!("{table} has a row that no replicator wrote; drop that table");
                return Err(crate::build_refusal(message));
            };
            claims.insert(String::from_utf8_lossy(row.key).into(), (claim, row.value.to_vec()));
        }
    }
    Ok(claims)
}

fn get_table_name(options: &Options) -> String {
    format!("{}/postgres-tables", options.tenant)
}

/// Returns whether the tenant's replicator may have created the slot. It opens its stream before that.
pub async fn is_slot_known(client: &Client, options: &Options) -> anyhow::Result<bool> {
    if find_collection(client, &options.get_stream_name(&options.slot)).await?.is_some() {
        return Ok(true);
    }
    let Some(table) = find_collection(client, &get_table_name(options)).await? else {
        return Ok(false);
    };
    Ok(read_claims(client, &table).await?.values().any(|(claim, _)| claim.slot == options.slot))
}

/// Makes `transaction` claim the tables of `schema`, and empty and release the slot's other tables.
/// Refuses a table that another slot replicates.
pub async fn replace_claims(
    transaction: &mut Transaction,
    client: &Client,
    session: &mut Session,
    schema: &Schema,
    options: &Options,
) -> anyhow::Result<()> {
    let spec = CollectionSpec::table(get_table_name(options));
    let claims_table = client.ensure_collections(&[spec]).await?.swap_remove(0);
    let mut claims = read_claims(client, &claims_table).await?;
    for (&table_id, (definition, table)) in &schema.tables {
        let name = definition.get_collection_name(options);
        let (slot, publication) = (options.slot.clone(), options.publication.clone());
        let new = Claim { slot, collection_id: table.id().0, publication, table_id };
        let old = claims.remove(&name);
        match &old {
            Some((old, _)) if *old == new => continue,
            Some((claim @ Claim { slot, .. }, _)) if *slot != options.slot => {
                let stream = options.get_stream_name(slot);
                if find_collection(client, &stream).await?.is_some() {
                    let cause = format!(
                        "slot {slot} replicates into {name}; if that replicator is retired, drop {stream}"
                    );
                    return Err(match has_left_publication(session, claim, table_id).await? {
                        true => anyhow::anyhow!("waiting for the release of a table: {cause}"),
                        false => definition.build_refusal(cause),
                    });
                }
            }
            _ => {}
        }
        transaction.require_value(&claims_table, name.as_bytes(), old.as_ref().map(|it| &*it.1));
        transaction.upsert(&claims_table, name.as_bytes(), &serde_json::to_vec(&new)?);
    }
    for (name, (claim, _)) in claims.iter().filter(|(_, it)| it.0.slot == options.slot) {
        transaction.delete(&claims_table, name.as_bytes());
        let Some(table) = find_collection(client, name).await? else { continue };
        // A user may have created another table with that name. A restore changes the ids.
        if table.id().0 == claim.collection_id
            || client.read_origins(std::slice::from_ref(&table)).await?[0].is_restored
        {
            eprintln!("emptying {name}, which has left the publication");
            transaction.truncate(&table);
        }
    }
    Ok(())
}
