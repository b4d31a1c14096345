//! The published tables, and the encoding of their rows.
//!
//! A value is a JSON object of the columns, in PostgreSQL's text format. A key is a JSON array of
//! the columns of the primary key or the replica identity's index, or else a hash of the value.

use std::collections::BTreeMap;

use jovial_client::{Client, Collection, CollectionSpec, Error};
use pgwire_replication::ReplicationClient;
use serde::{Deserialize, Serializer};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Options, get_text};

/// Returns one JSON array of [`Definition`]. pgoutput leaves out generated columns.
const QUERY: &str = "
SELECT coalesce(json_agg(definition ORDER BY name), '[]') FROM (
  SELECT c.oid::int8 AS oid, schemaname || '.' || tablename AS name, relreplident = 'f' AS logs_old_rows,
    format('%s %s WHERE %s', CASE relkind WHEN 'p' THEN '' ELSE 'ONLY' END, c.oid::regclass,
      coalesce(rowfilter, 'true')) AS source,
    (SELECT json_agg(json_build_object('name', attname, 'type_id', atttypid::int8, 'is_key', EXISTS (
        SELECT FROM pg_index WHERE indrelid = c.oid AND attnum = ANY (indkey[:indnkeyatts - 1])
          AND indimmediate
          AND CASE relreplident WHEN 'i' THEN indisreplident WHEN 'n' THEN false ELSE indisprimary END
      )) ORDER BY attnum)
      FROM pg_attribute WHERE attrelid = c.oid AND attname = ANY (attnames) AND attgenerated = ''
    ) AS columns
  FROM pg_publication_tables JOIN pg_class c ON c.oid = format('%I.%I', schemaname, tablename)::regclass
  WHERE pubname = $1
) definition";

/// Returns a row if the publication leaves out a kind of change, so that the tables would diverge.
const PARTIAL_QUERY: &str = "
SELECT 1 FROM pg_publication
WHERE pubname = $1 AND NOT (pubinsert AND pubupdate AND pubdelete AND pubtruncate)";

#[derive(Deserialize)]
pub struct Column {
    pub name: String,
    pub type_id: u32,
    pub is_key: bool,
}

#[derive(Deserialize)]
pub struct Definition {
    oid: u32,
    /// `SCHEMA.TABLE`.
    pub name: String,
    /// What follows `FROM` in a query for the published rows.
    pub source: String,
    pub columns: Vec<Column>,
    /// The replica identity is `FULL`, so an update or a delete has the whole old row.
    pub logs_old_rows: bool,
}

pub struct Schema {
    /// By object id.
    pub tables: BTreeMap<u32, (Definition, Collection)>,
    /// Changes with a table's definition, and when its collection is created again.
    pub hash: u64,
}

impl Schema {
    /// Reads the publication's tables, and creates the collections that are missing.
    pub async fn load(
        session: &mut ReplicationClient,
        client: &Client,
        options: &Options,
    ) -> anyhow::Result<Self> {
        let literal =
            format!("E'{}'", options.publication.replace('\\', r"\\").replace('\'', "''"));
        let partial = session.simple_query(&PARTIAL_QUERY.replace("$1", &literal)).await?;
        if !partial.is_empty() {
            let message = format!(
                "publication {:?} must publish inserts, updates, deletes and truncations",
                options.publication
            );
            return Err(Error::invalid(message).into());
        }
        let rows = session.simple_query(&QUERY.replace("$1", &literal)).await?;
        let text = get_text(&rows[0], 0)?;
        let definitions: Vec<Definition> = serde_json::from_str(text)?;
        anyhow::ensure!(
            !definitions.is_empty(),
            "publication {:?} has no table",
            options.publication
        );
        let to_spec =
            |it: &Definition| CollectionSpec::table(format!("{}/{}", options.tenant, it.name));
        let collections =
            client.ensure_collections(&Vec::from_iter(definitions.iter().map(to_spec))).await?;
        let ids = Vec::from_iter(collections.iter().map(Collection::id));
        let hash = xxh3_64(format!("{text}{ids:?}").as_bytes());
        let tables = definitions.into_iter().zip(collections).map(|table| (table.0.oid, table));
        Ok(Self { tables: tables.collect(), hash })
    }
}

impl Definition {
    /// Returns whether the store must look up the rows that a change replaces, which is slower.
    pub fn needs_upserts(&self) -> bool {
        self.has_key() && !self.logs_old_rows
    }

    fn has_key(&self) -> bool {
        self.columns.iter().any(|column| column.is_key)
    }

    /// Returns the key and the value of a row.
    pub fn encode_row(&self, values: &[Option<&str>]) -> serde_json::Result<(Vec<u8>, Vec<u8>)> {
        let (columns, mut key, mut value) =
            (self.columns.iter().zip(values), Vec::new(), Vec::new());
        serde_json::Serializer::new(&mut value)
            .collect_map(columns.clone().map(|(it, value)| (&it.name, value)))?;
        if self.has_key() {
            let key_values = columns.filter(|(column, _)| column.is_key).map(|(_, value)| value);
            serde_json::Serializer::new(&mut key).collect_seq(key_values)?;
        } else {
            key = format!("{:016x}", xxh3_64(&value)).into();
        }
        Ok((key, value))
    }
}
