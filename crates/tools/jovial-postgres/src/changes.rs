//! Turns pgoutput's messages into the transactions of the stream.

use std::time::Duration;

use anyhow::Context;
use futures::stream::FuturesOrdered;
use futures::{StreamExt, TryFutureExt};
use jovial_client::{Lease, OrderedStream, Transaction};
use pg_walstream::protocol::{
    LogicalReplicationMessage as Message, LogicalReplicationParser, TupleData,
};
use pgwire_replication::{Lsn, ReplicationClient, ReplicationEvent};
use tokio::time::Instant;

use crate::Position;
use crate::schema::{Definition, Schema};

/// How often the position advances while only other tables change, so that the slot frees the log.
const IDLE_INTERVAL: Duration = Duration::from_secs(10);
/// A table's replica identity, if it is the whole row.
const FULL_IDENTITY: u8 = b'f';

/// Submits the transactions after `lsn`, until one needs a snapshot. Returns why it does.
pub async fn apply_changes(
    mut changes: ReplicationClient,
    lease: &Lease,
    stream: &mut OrderedStream,
    schema: &Schema,
    mut lsn: Lsn,
) -> anyhow::Result<anyhow::Error> {
    let mut parser = LogicalReplicationParser::with_protocol_version(1);
    let (mut open, mut pending, mut submitted_at) = (None, FuturesOrdered::new(), Instant::now());
    let mut described_table = None;
    loop {
        let event = tokio::select! {
            biased;
            // PostgreSQL may discard only what a successor will not ask for.
            Some(committed) = pending.next() => {
                changes.update_applied_lsn(committed?);
                continue;
            }
            event = changes.recv() => event?.context("PostgreSQL has ended the replication")?,
            () = lease.wait_until_ended() => anyhow::bail!("the lease has ended"),
        };
        let (transaction, end_lsn) = match (event, &mut open) {
            (ReplicationEvent::Begin { .. }, _) => {
                open = Some(lease.begin_transaction());
                continue;
            }
            (ReplicationEvent::XLogData { data, .. }, Some(transaction)) => {
                let message = parser.parse_wal_message_bytes(data)?.message;
                if let Err(cause) =
                    apply_message(transaction, schema, message, &mut described_table)
                {
                    return Ok(cause);
                }
                transaction.stage().await?;
                continue;
            }
            (ReplicationEvent::Commit { end_lsn, .. }, _) => {
                (open.take().context("a commit has no begin")?, end_lsn)
            }
            (ReplicationEvent::KeepAlive { wal_end, .. }, None)
                if wal_end > lsn && submitted_at.elapsed() >= IDLE_INTERVAL =>
            {
                (lease.begin_transaction(), wal_end)
            }
            _ => continue,
        };
        (lsn, submitted_at) = (end_lsn, Instant::now());
        let token = Position { lsn, schema_hash: schema.hash }.encode();
        pending
            .push_back(stream.submit_with_token(transaction, token).await.map_ok(move |_| end_lsn));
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
                .with_context(|| {
                    format!(
                        "an update of {} lacks a large value; set REPLICA IDENTITY FULL",
                        definition.name
                    )
                })?;
        }
        values.push(column.is_text().then(|| str::from_utf8(column.as_bytes())).transpose()?);
    }
    Ok(definition.encode_row(&values)?)
}

/// Fails if `message` cannot be applied to the rows that the tables have. `described_table` is the
/// published table that the previous message described, if any.
fn apply_message(
    transaction: &mut Transaction,
    schema: &Schema,
    message: Message,
    described_table: &mut Option<u32>,
) -> anyhow::Result<()> {
    let root = described_table.take();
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
                transaction.truncate(&get_table(oid)?.1);
            }
            return Ok(());
        }
        // A partition is described directly after its root, although its changes name the root.
        Message::Relation { relation_id, relation_name, replica_identity, columns, .. }
            if !schema.tables.contains_key(&relation_id) =>
        {
            if let Some(root) = root
                && replica_identity != FULL_IDENTITY
            {
                let definition = &get_table(root)?.0;
                let identity = Vec::from_iter(
                    columns.iter().filter(|it| it.is_key()).map(|it| it.name.to_string()),
                );
                let is_sufficient =
                    definition.needs_upserts() && definition.is_key_logged(&identity);
                anyhow::ensure!(
                    is_sufficient || !definition.identifies_old_rows(),
                    "the replica identity of partition {relation_name} has changed"
                );
            }
            return Ok(());
        }
        Message::Relation { relation_id, namespace, relation_name, replica_identity, columns } => {
            let (definition, name) =
                (&get_table(relation_id)?.0, format!("{namespace}.{relation_name}"));
            let is_full = replica_identity == FULL_IDENTITY;
            // With a full identity, every column is marked as a key.
            let actual = columns.iter().map(|it| (&*it.name, it.type_id, it.is_key()));
            let expected =
                definition.columns.iter().map(|it| (&*it.name, it.type_id, it.is_key || is_full));
            let is_unchanged = name == definition.name
                && is_full == definition.has_full_identity
                && actual.eq(expected);
            anyhow::ensure!(is_unchanged, "the definition of {name} has changed");
            *described_table = Some(relation_id);
            return Ok(());
        }
        _ => return Ok(()),
    };
    let (definition, table) = get_table(oid)?;
    anyhow::ensure!(
        !replaces_row || definition.identifies_old_rows(),
        "a change of {} lacks the old row; set REPLICA IDENTITY FULL on each partition",
        definition.name
    );
    if let Some(old) = &old {
        let (key, value) = encode_tuple(definition, old, None)?;
        match definition.needs_upserts() {
            true => transaction.delete(table, &key),
            false => transaction.write(table, &key, &value, -1),
        }
    }
    if let Some(new) = &new {
        let (key, value) = encode_tuple(definition, new, old.as_ref())?;
        match definition.needs_upserts() {
            true => transaction.upsert(table, &key, &value),
            false => transaction.write(table, &key, &value, 1),
        }
    }
    Ok(())
}
