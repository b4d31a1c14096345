//! Turns pgoutput's messages into the writes of a transaction.

use anyhow::Context;
use jovial_client::Transaction;
use pg_walstream::protocol::{ColumnInfo, LogicalReplicationMessage as Message, TupleData};

use crate::schema::{Definition, Schema};

/// A table's replica identity, if it is the whole row.
const FULL_IDENTITY: u8 = b'f';
const INDEX_IDENTITY: u8 = b'i';
/// The memory of a change by key, beyond its row.
const KEYED_OVERHEAD_BYTES: usize = 400;
/// Changes by key are not staged. A transaction with more of them is replaced by a snapshot, which is.
const MAX_KEYED_BYTES: usize = 1 << 30;

/// The writes of one of PostgreSQL's transactions.
pub struct TransactionBuilder {
    pub transaction: Transaction,
    pub byte_count: usize,
    keyed_bytes: usize,
}

impl TransactionBuilder {
    pub fn new(transaction: Transaction) -> Self {
        Self { transaction, byte_count: 0, keyed_bytes: 0 }
    }

    /// Fails if `message` cannot be applied to the rows that the tables have.
    pub fn apply_message(&mut self, schema: &Schema, message: Message) -> anyhow::Result<()> {
        let get_table = |oid| schema.tables.get(&oid).context("the publication has a new table");
        let replaces_row = matches!(message, Message::Update { .. } | Message::Delete { .. });
        let (oid, old, new) = match message {
            Message::Insert { relation_id, tuple } => (relation_id, None, Some(tuple)),
            Message::Update { relation_id, old_tuple, new_tuple, .. } => {
                (relation_id, old_tuple, Some(new_tuple))
            }
            Message::Delete { relation_id, old_tuple, .. } => (relation_id, Some(old_tuple), None),
            Message::Truncate { relation_ids, .. } => {
                for oid in relation_ids {
                    self.transaction.truncate(&get_table(oid)?.1);
                }
                return Ok(());
            }
            Message::Relation {
                relation_id,
                namespace,
                relation_name,
                replica_identity,
                columns,
            } => {
                let name = format!("{namespace}.{relation_name}");
                return check_relation(schema, relation_id, &name, replica_identity, &columns);
            }
            _ => return Ok(()),
        };
        let (definition, table) = get_table(oid)?;
        let (name, needs_upserts) = (&definition.sql_name, definition.needs_upserts());
        anyhow::ensure!(
            !replaces_row || (definition.identifies_old_rows() && (needs_upserts || old.is_some())),
            "a change of {name} lacks the old row; set REPLICA IDENTITY FULL on it or on each partition"
        );
        for (tuple, diff) in [(&old, -1), (&new, 1)] {
            let Some(tuple) = tuple else { continue };
            let (key, value) = encode_tuple(definition, tuple, old.as_ref())
                .with_context(|| format!("a change of {name}"))?;
            let mut byte_count = key.len() + value.len();
            if needs_upserts {
                byte_count += KEYED_OVERHEAD_BYTES;
                self.keyed_bytes += byte_count;
            }
            self.byte_count += byte_count;
            match (needs_upserts, diff) {
                (true, -1) => self.transaction.delete(table, &key),
                (true, _) => self.transaction.upsert(table, &key, &value),
                (false, _) => self.transaction.write(table, &key, &value, diff),
            }
        }
        anyhow::ensure!(
            self.keyed_bytes <= MAX_KEYED_BYTES,
            "a transaction has too many changes by key; set REPLICA IDENTITY FULL on {name}: limit_bytes={MAX_KEYED_BYTES}"
        );
        Ok(())
    }
}

/// Returns the key and the value of `tuple`. `old` has the large values that an update has left out.
fn encode_tuple(
    definition: &Definition,
    tuple: &TupleData,
    old: Option<&TupleData>,
) -> anyhow::Result<(Vec<u8>, Vec<u8>)> {
    let mut values = Vec::new();
    for (index, mut column) in tuple.columns.iter().enumerate() {
        if column.is_unchanged() {
            column = old
                .and_then(|old| old.get_column(index))
                .filter(|it| it.is_text())
                .context("the update lacks a large value; set REPLICA IDENTITY FULL")?;
        }
        values.push(column.is_text().then(|| str::from_utf8(column.as_bytes())).transpose()?);
    }
    definition.encode_row(&values)
}

/// Fails unless the log describes a table as `schema` does. This finds what no version of the catalog
/// shows: a table that was created and dropped, and a replica identity that was changed and restored.
fn check_relation(
    schema: &Schema,
    oid: u32,
    name: &str,
    replica_identity: u8,
    columns: &[ColumnInfo],
) -> anyhow::Result<()> {
    let is_full = replica_identity == FULL_IDENTITY;
    if let Some((definition, _)) = schema.tables.get(&oid) {
        // A full identity marks every column as a key, and version 18 marks a key that is not valid yet.
        let needs_key = definition.needs_upserts() && !is_full;
        let actual = columns.iter().map(|it| (&*it.name, it.type_id, needs_key && it.is_key()));
        let expected = definition
            .columns
            .iter()
            .map(|it| (&*it.name, it.type_id, needs_key && it.is_identity));
        anyhow::ensure!(
            name == definition.name
                && is_full == definition.has_full_identity
                && actual.eq(expected),
            "the definition of {name} has changed"
        );
        return Ok(());
    }
    // A partition is described although its changes name the root.
    let root_id = schema.root_ids.get(&oid);
    let root = &schema.tables[root_id.with_context(|| format!("{name} is a new table"))?].0;
    let identity =
        Vec::from_iter(columns.iter().filter(|it| it.is_key()).map(|it| it.name.to_string()));
    // The message omits generated columns, so an index of only those looks like no identity.
    let has_hidden_identity = replica_identity == INDEX_IDENTITY && identity.is_empty();
    anyhow::ensure!(
        is_full
            || (root.needs_upserts() && root.is_key_logged(&identity) && !has_hidden_identity)
            || !root.identifies_old_rows(),
        "the replica identity of partition {name} has changed"
    );
    Ok(())
}
