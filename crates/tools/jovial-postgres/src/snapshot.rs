//! Replaces the tables with a snapshot, from which a new slot continues.

use jovial_client::{Lease, OrderedStream};
use pgwire_replication::{Lsn, ReplicationClient};

use crate::schema::Schema;
use crate::{Options, Position, get_text};

const FETCH_QUERY: &str = "FETCH 2000 FROM published_rows";

pub async fn copy_snapshot(
    session: &mut ReplicationClient,
    lease: &Lease,
    options: &Options,
) -> anyhow::Result<(OrderedStream, Schema, Position)> {
    session.simple_query(&options.select_from_slot("pg_drop_replication_slot(slot_name)")).await?;
    // Without the slot, any later start takes a snapshot too, so no loss is accepted in vain.
    let mut stream = options.open_stream(lease, true).await?;
    session.simple_query("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ").await?;
    let create =
        format!("CREATE_REPLICATION_SLOT \"{}\" LOGICAL pgoutput USE_SNAPSHOT", options.slot);
    let lsn = Lsn::parse(get_text(&session.simple_query(&create).await?[0], 1)?)?;
    eprintln!("copying a snapshot at {lsn}");
    let schema = Schema::load(session, lease.client(), options).await?;
    let mut transaction = lease.begin_transaction();
    for (definition, table) in schema.tables.values() {
        transaction.truncate(table);
        let names =
            definition.columns.iter().map(|it| format!("\"{}\"", it.name.replace('"', "\"\"")));
        let (names, source) = (Vec::from_iter(names).join(", "), &definition.source);
        session
            .simple_query(&format!(
                "DECLARE published_rows CURSOR FOR SELECT {names} FROM {source}"
            ))
            .await?;
        loop {
            let rows = session.simple_query(FETCH_QUERY).await?;
            if rows.is_empty() {
                break;
            }
            for row in rows {
                let values = row.iter().map(|it| it.as_deref().map(str::from_utf8).transpose());
                let (key, value) =
                    definition.encode_row(&values.collect::<Result<Vec<_>, _>>()?)?;
                transaction.write(table, &key, &value, 1);
            }
            transaction.stage().await?;
        }
        session.simple_query("CLOSE published_rows").await?;
    }
    session.simple_query("COMMIT").await?;
    let position = Position { lsn, schema_hash: schema.hash };
    stream.submit_with_token(transaction, position.encode()).await.await?;
    Ok((stream, schema, position))
}
