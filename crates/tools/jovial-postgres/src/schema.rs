//! The published tables, and the encoding of their rows.
//!
//! A value is a JSON object of the columns, in PostgreSQL's text format. A key is a JSON array of
//! the columns of the primary key or the replica identity's index, or else a hash of the value.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Context;
use jovial_client::{Client, Collection, CollectionSpec, Row, validate_name};
use serde::{Deserialize, Serializer};
use xxhash_rust::xxh3::xxh3_64;

use crate::origin::Origin;
use crate::session::{Session, get_text, quote_identifier, quote_literal};
use crate::{Options, build_refusal, require_continuation};

const DEFINITIONS_QUERY: &str = include_str!("definitions.sql");
/// Returns a row if the publication leaves out a kind of change, so that the tables would diverge.
const PARTIAL_QUERY: &str = "
SELECT 1 FROM pg_publication
WHERE pubname = $1 AND NOT (pubinsert AND pubupdate AND pubdelete AND pubtruncate)";
const COLLECTION_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The longest part of a key in an error.
const MAX_REPORTED_KEY_BYTES: usize = 100;

#[derive(Deserialize)]
pub struct Column {
    pub name: String,
    pub type_id: u32,
    /// It is in the primary key, or in the index that is the replica identity.
    pub is_identity: bool,
}

#[derive(Deserialize)]
pub struct Definition {
    oid: u32,
    /// `SCHEMA.TABLE`.
    pub name: String,
    /// The name with the quotes that SQL needs.
    pub sql_name: String,
    is_partitioned: bool,
    row_filter: String,
    pub columns: Vec<Column>,
    /// The table has an identity, and all its columns are published. A part of it is not unique.
    has_key: bool,
    /// The replica identity is `FULL`.
    pub has_full_identity: bool,
    /// The object ids of the partitions that have rows, or of the table itself.
    pub leaf_ids: Vec<u32>,
    /// An update or a delete has the whole old row. That depends on the identity of each partition.
    logs_old_rows: bool,
    /// The columns of each partition's replica identity index, or none if it has no such index.
    identities: Vec<Vec<String>>,
    /// One of `leaf_ids` that is unlogged or foreign.
    unlogged_table: Option<String>,
    /// Describes a column whose text can change with any object of the database.
    unstable_column: Option<String>,
}

pub struct Schema {
    /// By object id.
    pub tables: BTreeMap<u32, (Definition, Collection)>,
    /// The published table of each of the definitions' `leaf_ids`.
    pub root_ids: BTreeMap<u32, u32>,
    /// Changes with a table's definition, and when another collection takes its name.
    pub hash: u64,
}

impl Schema {
    /// Reads the publication's tables on `session`, and creates the collections that are missing.
    /// Refuses a publication that cannot be replicated exactly.
    pub async fn load(
        origin: &mut Origin,
        session: &mut Session,
        client: &Client,
        options: &Options,
    ) -> anyhow::Result<Self> {
        let publication = quote_literal(&options.publication);
        if !session.run_query(&PARTIAL_QUERY.replace("$1", &publication)).await?.is_empty() {
            return Err(build_refusal(format!(
                "publication {:?} must publish inserts, updates, deletes and truncations",
                options.publication
            )));
        }
        let query = DEFINITIONS_QUERY.replace("= $1", &format!("= {publication}"));
        let rows = origin.supervise_query(session, &query).await?;
        let text = get_text(&rows, 0)?;
        let definitions: Vec<Definition> = serde_json::from_str(text)?;
        check_definitions(&definitions)?;
        let names = definitions.iter().map(|it| it.get_collection_name(options));
        let collections =
            client.ensure_collections(&Vec::from_iter(names.map(CollectionSpec::table))).await?;
        let ids = Vec::from_iter(collections.iter().map(Collection::id));
        let hash = xxh3_64(format!("{text}{ids:?}").as_bytes());
        let root_ids = BTreeMap::from_iter(
            definitions.iter().flat_map(|it| it.leaf_ids.iter().map(|id| (*id, it.oid))),
        );
        let tables = definitions.into_iter().zip(collections).map(|table| (table.0.oid, table));
        Ok(Self { tables: tables.collect(), root_ids, hash })
    }

    /// Fails once a table was dropped, renamed or swapped in the store, which an idle stream would not notice.
    pub async fn watch_collections(
        &self,
        client: &Client,
        options: &Options,
    ) -> anyhow::Result<std::convert::Infallible> {
        let names =
            Vec::from_iter(self.tables.values().map(|it| it.0.get_collection_name(options)));
        loop {
            tokio::time::sleep(COLLECTION_POLL_INTERVAL).await;
            let current = client.resolve_current_collections(&names).await?;
            for ((name, current), (_, table)) in names.iter().zip(current).zip(self.tables.values())
            {
                let describe = || format!("another collection has taken the name {name}");
                require_continuation(current.id() == table.id(), describe)?;
            }
        }
    }
}

/// `definitions` are in the order of their names.
fn check_definitions(definitions: &[Definition]) -> anyhow::Result<()> {
    for (index, definition) in definitions.iter().enumerate() {
        let namesake = definitions.get(index + 1).filter(|next| next.name == definition.name);
        let cause = if let Some(other) = namesake {
            format!("it would have the same name as {}; rename one of them", other.sql_name)
        } else if let Err(error) = validate_name("collection", &definition.name) {
            error.message
        } else if let Some(table) = &definition.unlogged_table {
            format!("{table} is unlogged or foreign, so the log has none of its changes")
        } else if let Some(column) = &definition.unstable_column {
            format!(
                "{column}, whose text changes when another object is renamed; omit it with a column list"
            )
        } else {
            continue;
        };
        return Err(definition.build_refusal(cause));
    }
    Ok(())
}

impl Definition {
    pub fn build_refusal(&self, cause: impl std::fmt::Display) -> anyhow::Error {
        build_refusal(format!("table {} cannot be replicated: {cause:#}", self.sql_name))
    }

    pub fn get_collection_name(&self, options: &Options) -> String {
        format!("{}/{}", options.tenant, self.name)
    }

    /// Returns the query for the published rows.
    pub fn build_query(&self) -> String {
        let names = Vec::from_iter(self.columns.iter().map(|it| quote_identifier(&it.name)));
        let only = if self.is_partitioned { "" } else { "ONLY" };
        format!(
            "SELECT {} FROM {only} {} WHERE {}",
            names.join(", "),
            self.sql_name,
            self.row_filter
        )
    }

    /// Returns whether the store must look up the rows that a change replaces, which is slower.
    pub fn needs_upserts(&self) -> bool {
        self.has_key && !(self.has_full_identity && self.logs_old_rows)
    }

    /// Returns whether an update or a delete tells which row it replaces.
    pub fn identifies_old_rows(&self) -> bool {
        self.logs_old_rows
            || (self.has_key && self.identities.iter().all(|it| self.is_key_logged(it)))
    }

    /// Returns whether a partition whose replica identity index has the columns `identity` logs the
    /// old key. Without such an index, it logs the whole row or refuses updates and deletes.
    pub fn is_key_logged(&self, identity: &[String]) -> bool {
        identity.is_empty()
            || self.columns.iter().all(|it| !it.is_identity || identity.contains(&it.name))
    }

    /// Returns the key and the value of a row. Fails if the store would refuse them.
    pub fn encode_row(&self, values: &[Option<&str>]) -> anyhow::Result<(Vec<u8>, Vec<u8>)> {
        anyhow::ensure!(
            values.len() == self.columns.len(),
            "a row has other columns: column_count={}, expected_count={}",
            values.len(),
            self.columns.len()
        );
        let (columns, mut key, mut value) =
            (self.columns.iter().zip(values), Vec::new(), Vec::new());
        serde_json::Serializer::new(&mut value)
            .collect_map(columns.clone().map(|(it, value)| (&it.name, value)))?;
        if self.has_key {
            let key_values = columns.filter(|(it, _)| it.is_identity).map(|(_, value)| value);
            serde_json::Serializer::new(&mut key).collect_seq(key_values)?;
        } else {
            key = format!("{:016x}", xxh3_64(&value)).into();
        }
        Row { key: &key, value: &value, diff: 1 }.validate().with_context(|| {
            let prefix = &key[..key.len().min(MAX_REPORTED_KEY_BYTES)];
            format!("the row with the key {}", String::from_utf8_lossy(prefix))
        })?;
        Ok((key, value))
    }
}
