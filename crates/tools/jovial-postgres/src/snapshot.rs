//! Replaces the tables with a snapshot, from which a new slot continues.

use anyhow::Context;
use jovial_client::{Collection, ErrorKind, Lease, Transaction};
use pg_walstream::protocol::{LogicalReplicationMessage as Message, LogicalReplicationParser};
use pgwire_replication::Lsn;

use crate::origin::Origin;
use crate::position::{CommitRecord, Position};
use crate::schema::{Definition, Schema};
use crate::session::{Session, get_sql_state, get_text, quote_identifier, quote_literal};
use crate::{Options, catalog, claims, get_error_kind};

/// The size at which a fetch aims, and the bounds of its number of rows.
const FETCH_BYTES: usize = 4 << 20;
const MIN_FETCH_COUNT: usize = 16;
const MAX_FETCH_COUNT: usize = 2000;
/// The locks that the snapshot has would block users' commands while it waits for another.
const LOCK_TIMEOUT_QUERY: &str = "SET LOCAL lock_timeout = '10s'";

pub async fn replace_tables(
    origin: &mut Origin,
    lease: &Lease,
    options: &Options,
) -> anyhow::Result<()> {
    // Without the slot, any later start takes a snapshot too, so no loss is accepted in vain.
    origin.drop_slot().await?;
    anyhow::ensure!(
        origin.read_catalog().await?.has_publication,
        "publication {:?} does not exist in database {:?}",
        options.publication,
        options.database
    );
    let result = copy_snapshot(origin, lease, options).await;
    if let Err(error) = &result
        && matches!(get_error_kind(error), Some(ErrorKind::Invalid | ErrorKind::Denied))
        // The replicator exits, and the slot would keep the server's log for ever.
        && let Err(error) = origin.drop_slot().await
    {
        eprintln!("cannot drop slot {}: {error:#}", options.slot);
    }
    result
}

async fn copy_snapshot(
    origin: &mut Origin,
    lease: &Lease,
    options: &Options,
) -> anyhow::Result<()> {
    let session = &mut origin.open_session(Lsn::ZERO).await?;
    catalog::prepare_query(session).await?;
    session.run_query("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ").await?;
    let slot = quote_identifier(&options.slot);
    let query = format!("CREATE_REPLICATION_SLOT {slot} LOGICAL pgoutput USE_SNAPSHOT");
    let rows = origin.supervise_query(session, &query).await;
    let lsn =
        Lsn::parse(get_text(&rows.with_context(|| format!("cannot create slot {slot}"))?, 1)?)?;
    eprintln!("copying a snapshot at {lsn}");
    let catalog_version = catalog::read_state(session, options).await?.version;
    let schema = open_cursors(origin, session, lease, options).await;
    // PostgreSQL parses and plans with its latest catalog, and not with that of the snapshot. So a
    // change would also explain an error.
    anyhow::ensure!(
        origin.read_catalog().await?.version == catalog_version,
        "the publication or one of its tables has changed since the snapshot at {lsn}"
    );
    let schema = schema?;
    let mut transaction = lease.begin_transaction();
    claims::replace_claims(&mut transaction, lease.client(), session, &schema, options).await?;
    let mut stream = options.open_stream(lease, true).await?;
    for (oid, (definition, table)) in &schema.tables {
        let result = copy_rows(origin, session, *oid, (definition, table), &mut transaction).await;
        result.map_err(|error| name_table(definition, error))?;
    }
    anyhow::ensure!(
        origin.read_catalog().await?.version.types == catalog_version.types,
        "the type of a published column has changed since the snapshot at {lsn}"
    );
    session.run_query("COMMIT").await?;
    let commit = peek_first_commit(origin, session, options).await?;
    let confirmed_lsn = origin.get_slot().await?.and_then(|slot| slot.get_confirmed_lsn());
    anyhow::ensure!(confirmed_lsn == Some(lsn), "another process has changed slot {slot}");
    let position =
        Position { commit, is_applied: false, catalog_version, schema_hash: schema.hash };
    let outcome = stream.submit_with_token(transaction, position.encode()?).await.await;
    outcome.with_context(|| format!("cannot commit the snapshot of {:?}", options.publication))?;
    Ok(())
}

/// Adds the table to `error`, and makes it a refusal if reading the table again would end alike.
fn name_table(definition: &Definition, error: anyhow::Error) -> anyhow::Error {
    // A value that cannot be converted, a missing privilege or a policy, and a value above a limit.
    let is_permanent = |code: &str| ["22", "42501", "54"].iter().any(|it| code.starts_with(it));
    if get_sql_state(&error).is_some_and(is_permanent)
        || get_error_kind(&error) == Some(ErrorKind::Invalid)
    {
        return definition.build_refusal(error);
    }
    error.context(format!("cannot copy table {}", definition.sql_name))
}

/// Loads the schema, and declares the cursor `rows_OID` for each table. That locks the table and
/// fixes its partitions.
async fn open_cursors(
    origin: &mut Origin,
    session: &mut Session,
    lease: &Lease,
    options: &Options,
) -> anyhow::Result<Schema> {
    let schema = Schema::load(origin, session, lease.client(), options).await?;
    session.run_query(LOCK_TIMEOUT_QUERY).await?;
    for (oid, (definition, _)) in &schema.tables {
        // A truncation or a rewrite makes a table look empty to an older snapshot. It replaces the
        // file, and pg_relation_filenode returns the latest one.
        let query = format!(
            "DECLARE rows_{oid} NO SCROLL CURSOR FOR {};
            SELECT FROM pg_class WHERE oid = ANY (ARRAY{:?}::oid[])
              AND relfilenode IS DISTINCT FROM pg_relation_filenode(oid)",
            definition.build_query(),
            definition.leaf_ids
        );
        let result = origin.supervise_query(session, &query).await;
        anyhow::ensure!(
            result.map_err(|error| name_table(definition, error))?.is_empty(),
            "table {} was truncated or rewritten before the snapshot could lock it",
            definition.sql_name
        );
    }
    Ok(schema)
}

async fn copy_rows(
    origin: &mut Origin,
    session: &mut Session,
    oid: u32,
    (definition, table): (&Definition, &Collection),
    transaction: &mut Transaction,
) -> anyhow::Result<()> {
    transaction.truncate(table);
    let mut fetch_count = MIN_FETCH_COUNT;
    loop {
        let query = format!("FETCH {fetch_count} FROM rows_{oid}");
        let (rows, mut byte_count) = (origin.supervise_query(session, &query).await?, 1);
        for row in &rows {
            let values = row.iter().map(|it| it.as_deref().map(str::from_utf8).transpose());
            let (key, value) = definition.encode_row(&values.collect::<Result<Vec<_>, _>>()?)?;
            byte_count += value.len();
            transaction.write(table, &key, &value, 1);
        }
        transaction.stage().await?;
        if rows.len() < fetch_count {
            return session.run_query(&format!("CLOSE rows_{oid}")).await.map(drop);
        }
        fetch_count =
            (fetch_count * FETCH_BYTES / byte_count).clamp(MIN_FETCH_COUNT, MAX_FETCH_COUNT);
    }
}

/// Returns the first transaction of the slot, which is a heartbeat if there was no other.
async fn peek_first_commit(
    origin: &mut Origin,
    session: &mut Session,
    options: &Options,
) -> anyhow::Result<CommitRecord> {
    origin.write_heartbeat().await?;
    let mut parser = LogicalReplicationParser::with_protocol_version(1);
    // Decoding stops after `message_count` messages or the end of their transaction. Users' messages
    // outside of transactions count too.
    for message_count in (0..31).step_by(3).map(|exponent| 1 << exponent) {
        let query = format!(
            "SELECT encode(data, 'hex') FROM pg_logical_slot_peek_binary_changes({}, NULL, {message_count},
              'proto_version', '1', 'publication_names', {}, 'messages', 'true')
            WHERE get_byte(data, 0) = ascii('B') LIMIT 1",
            quote_literal(&options.slot),
            quote_literal(&quote_identifier(&options.publication))
        );
        let rows = origin.supervise_query(session, &query).await?;
        if !rows.is_empty()
            && let Message::Begin { final_lsn, timestamp: time_micros, xid: transaction_id } =
                parser.parse_wal_message_bytes(hex::decode(get_text(&rows, 0)?)?.into())?.message
        {
            return Ok(CommitRecord { lsn: Lsn::from_u64(final_lsn), transaction_id, time_micros });
        }
    }
    anyhow::bail!("slot {} lacks the heartbeat", options.slot)
}
