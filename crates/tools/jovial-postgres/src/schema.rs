//! The published tables, and the encoding of their rows.
//!
//! A value is a JSON object of the columns, in PostgreSQL's text format. A key is a JSON array of
//! the columns of the primary key or the replica identity's index, or else a hash of the value.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use jovial_client::{Client, Collection, CollectionSpec, Error};
use pgwire_replication::{QueryRow, ReplicationClient};
use serde::{Deserialize, Serializer};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Options, get_text};

const MIN_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Limits the share of the time in which PostgreSQL runs `QUERY`.
const POLL_INTERVAL_PER_QUERY_DURATION: u32 = 20;

/// Returns one JSON array of [`Definition`]. pgoutput leaves out generated columns.
///
/// `versions` changes with each command that changes the published rows and logs none of them. A
/// catalog row's `xmin` is the transaction that last wrote it. `LIMIT 1` forces a lookup by index,
/// where a join would scan the catalog once for each table.
const QUERY: &str = "
SELECT coalesce(json_agg(definition ORDER BY name), '[]') FROM (
  SELECT c.oid::int8 AS oid, schemaname || '.' || tablename AS name, relreplident = 'f' AS has_full_identity,
    leaves.logs_old_rows, leaves.identities,
    json_build_array(leaves.files, types.versions, p.xmin,
      (SELECT json_agg(oid ORDER BY oid) FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = c.oid),
      (SELECT json_agg(oid ORDER BY oid) FROM pg_publication_namespace WHERE pnpubid = p.oid)
    ) AS versions,
    format('%s %s WHERE %s', CASE relkind WHEN 'p' THEN '' ELSE 'ONLY' END, c.oid::regclass,
      coalesce(rowfilter, 'true')) AS source,
    (SELECT json_agg(json_build_object('name', attname, 'version', xmin, 'type_id', atttypid::int8, 'is_key', EXISTS (
        SELECT FROM pg_index WHERE indrelid = c.oid AND attnum = ANY (indkey[:indnkeyatts - 1])
          AND indimmediate
          AND CASE relreplident WHEN 'i' THEN indisreplident WHEN 'n' THEN false ELSE indisprimary END
      )) ORDER BY attnum)
      FROM pg_attribute WHERE attrelid = c.oid AND attname = ANY (attnames) AND attgenerated = ''
    ) AS columns
  FROM pg_publication_tables JOIN pg_publication p USING (pubname),
  LATERAL (SELECT * FROM pg_class WHERE oid = format('%I.%I', schemaname, tablename)::regclass LIMIT 1) c,
  LATERAL (
    WITH RECURSIVE tree(id) AS (
      SELECT c.oid UNION SELECT inhrelid FROM pg_inherits, tree WHERE inhparent = id AND c.relkind = 'p'
    )
    SELECT coalesce(bool_and(leaf.relreplident = 'f'), false) AS logs_old_rows,
      coalesce(jsonb_agg(DISTINCT to_jsonb(ARRAY(
        SELECT attname FROM pg_index, pg_attribute
        WHERE indrelid = leaf.oid AND attrelid = leaf.oid AND attnum = ANY (indkey[:indnkeyatts - 1])
          AND CASE leaf.relreplident WHEN 'i' THEN indisreplident WHEN 'd' THEN indisprimary END
        ORDER BY attname
      ))) FILTER (WHERE c.relkind = 'p'), '[]') AS identities,
      json_agg(leaf.relfilenode ORDER BY id) FILTER (WHERE c.relkind = 'p') AS files
    FROM tree, LATERAL (SELECT * FROM pg_class WHERE oid = id LIMIT 1) leaf WHERE leaf.relkind <> 'p'
  ) leaves,
  LATERAL (
    WITH RECURSIVE used(id) AS (
      SELECT atttypid FROM pg_attribute WHERE attrelid = c.oid AND attname = ANY (attnames)
      UNION SELECT unnest(ARRAY[typelem, typbasetype]
          || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid)
          || ARRAY(SELECT rngsubtype FROM pg_range WHERE id IN (rngtypid, rngmultitypid)))
        FROM used, LATERAL (SELECT * FROM pg_type WHERE oid = id LIMIT 1) t
    )
    SELECT json_agg(ARRAY(SELECT xmin FROM pg_enum WHERE enumtypid = id ORDER BY oid)
      || ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = typrelid ORDER BY attnum) ORDER BY id) AS versions
    FROM used, LATERAL (SELECT * FROM pg_type WHERE oid = id LIMIT 1) t
  ) types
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
    /// The replica identity is `FULL`.
    pub has_full_identity: bool,
    /// An update or a delete has the whole old row. That depends on the identity of each partition.
    logs_old_rows: bool,
    /// The columns of each partition's replica identity index, or none if it has no such index.
    identities: Vec<Vec<String>>,
}

pub struct Schema {
    /// By object id.
    pub tables: BTreeMap<u32, (Definition, Collection)>,
    /// Changes with a table's definition, and when its collection is created again.
    pub hash: u64,
    /// The result of `QUERY`.
    text: String,
}

/// Runs `query` with the name of the publication as `$1`.
async fn query_publication(
    session: &mut ReplicationClient,
    query: &str,
    options: &Options,
) -> anyhow::Result<Vec<QueryRow>> {
    let literal = format!("E'{}'", options.publication.replace('\\', r"\\").replace('\'', "''"));
    Ok(session.simple_query(&query.replace("$1", &literal)).await?)
}

impl Schema {
    /// Reads the publication's tables, and creates the collections that are missing.
    pub async fn load(
        session: &mut ReplicationClient,
        client: &Client,
        options: &Options,
    ) -> anyhow::Result<Self> {
        if !query_publication(session, PARTIAL_QUERY, options).await?.is_empty() {
            let message = format!(
                "publication {:?} must publish inserts, updates, deletes and truncations",
                options.publication
            );
            return Err(Error::invalid(message).into());
        }
        let rows = query_publication(session, QUERY, options).await?;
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
        Ok(Self { tables: tables.collect(), hash, text: text.to_owned() })
    }

    /// Polls until the definitions have changed, since the log does not show every such change.
    pub async fn wait_for_change(
        &self,
        session: &mut ReplicationClient,
        options: &Options,
    ) -> anyhow::Result<()> {
        loop {
            let started_at = Instant::now();
            if get_text(&query_publication(session, QUERY, options).await?[0], 0)? != self.text {
                return Ok(());
            }
            let interval = started_at.elapsed() * POLL_INTERVAL_PER_QUERY_DURATION;
            tokio::time::sleep(interval.max(MIN_POLL_INTERVAL)).await;
        }
    }
}

impl Definition {
    /// Returns whether the store must look up the rows that a change replaces, which is slower.
    pub fn needs_upserts(&self) -> bool {
        self.has_key() && !(self.has_full_identity && self.logs_old_rows)
    }

    /// Returns whether an update or a delete tells which row it replaces.
    pub fn identifies_old_rows(&self) -> bool {
        self.logs_old_rows
            || (self.has_key() && self.identities.iter().all(|it| self.is_key_logged(it)))
    }

    /// Returns whether a partition whose replica identity index has the columns `identity` logs the
    /// old key. Without such an index, it logs the whole row or refuses updates and deletes.
    pub fn is_key_logged(&self, identity: &[String]) -> bool {
        identity.is_empty()
            || self.columns.iter().all(|column| !column.is_key || identity.contains(&column.name))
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
