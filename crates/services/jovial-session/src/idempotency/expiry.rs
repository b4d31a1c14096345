//! The removal of expired keys, and the other periodic work of one elected session.

use std::collections::HashSet;
use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt;
use jovial_client::{
    Client, Collection, CollectionKind, CollectionSpec, Error, ErrorKind, Lease, ReadTarget,
    ReadTime, Result, Row, Timestamp,
};
use jovial_reconciler::{SYSTEM_TENANT, ensure_table};
use tokio::sync::watch;

use super::age::{AgeIndex, get_tick_interval};
use super::timestamps::copy_timestamps;
use super::{MAX_BATCH_KEYS, MAX_CONCURRENT_TABLES, Record, TABLE_NAME, get_history_retention};

/// The session that wins this role removes the expired keys.
const EXPIRY_ROLE: &str = "session/idempotency";

/// The table of the system tenant, and the row in it, that pass the [`AgeIndex`] to a successor.
const AGE_TABLE_NAME: &str = "idempotency";
const AGE_ROW_KEY: &[u8] = b"ages.v1";

/// Campaigns among the sessions, and while elected removes the keys older than `retention`.
pub async fn expire_keys(lease: &Lease, retention: Duration) -> Result<Infallible> {
    let election = lease.open_election(EXPIRY_ROLE);
    loop {
        let leadership = election.campaign().await?;
        let (cutoff_sender, cutoff_receiver) = watch::channel(Timestamp::MIN);
        tokio::select! {
            () = leadership.wait_until_ended() => {}
            never = advance_cutoff(&leadership, retention, cutoff_sender) => match never {},
            () = retract_keys_at_each_cutoff(&leadership, cutoff_receiver) => {}
            never = write_missing_timestamps(&leadership, retention) => match never {},
        }
    }
}

/// Completes the records of earlier releases, once in each table.
async fn write_missing_timestamps(lease: &Lease, retention: Duration) -> Infallible {
    let mut remaining = None;
    loop {
        let tables = match remaining {
            None => list_key_tables(lease.client()).await,
            tables => tables,
        };
        remaining = match tables {
            Some(tables) if tables.is_empty() => return std::future::pending().await,
            Some(tables) => Some(copy_timestamps(lease, tables, retention).await),
            None => None,
        };
        tokio::time::sleep(get_tick_interval(retention)).await;
    }
}

/// Sends the highest timestamp that is older than `retention`, whenever it rises.
async fn advance_cutoff(
    lease: &Lease,
    retention: Duration,
    cutoffs: watch::Sender<Timestamp>,
) -> Infallible {
    let (mut previous_tick, mut has_key_tables) = (None, false);
    let mut has_raised_retentions = false;
    loop {
        has_raised_retentions = has_raised_retentions
            || (raise_retentions(lease.client(), get_history_retention(retention)).await)
                .inspect_err(|error| tracing::warn!(%error, "cannot raise the retention of idempotency tables"))
                .is_ok();
        tokio::time::sleep(get_tick_interval(retention)).await;
        has_key_tables = has_key_tables
            || list_key_tables(lease.client()).await.is_some_and(|it| !it.is_empty());
        if !has_key_tables {
            continue;
        }
        match record_tick(lease, previous_tick.take(), retention).await {
            Ok((timestamp, cutoff)) => {
                previous_tick = Some(timestamp);
                if let Some(cutoff) = cutoff.filter(|cutoff| *cutoff > *cutoffs.borrow()) {
                    cutoffs.send_replace(cutoff);
                }
            }
            Err(error) => tracing::warn!(%error, "cannot record the ages of idempotency keys"),
        }
    }
}

/// Gives at least `retention` to the tables that were created while keys had a shorter one.
async fn raise_retentions(client: &Client, retention: Duration) -> Result<()> {
    let entries = client.list_catalog_entries(None).await?.into_iter();
    let entries = entries.filter(|entry| is_key_table(&entry.name) && entry.retention < retention);
    let ids: Vec<_> = entries.map(|entry| entry.id).collect();
    for table in client.find_collections(&ids).await?.into_iter().flatten() {
        client.set_retention(&table, retention).await?;
    }
    Ok(())
}

fn is_key_table(name: &str) -> bool {
    name.split_once('/').is_some_and(|(_, name)| name == TABLE_NAME)
}

/// Returns the highest timestamp whose keys may have expired, or `MIN`.
pub(super) async fn read_cutoff(client: &Client, retention: Duration) -> Result<Timestamp> {
    let read_row = async {
        let table = client.resolve_collection(&format!("{SYSTEM_TENANT}/{AGE_TABLE_NAME}")).await?;
        client.read(&[ReadTarget::key(&table, AGE_ROW_KEY)], ReadTime::Latest).await
    };
    let snapshot = match read_row.await {
        Err(error) if error.kind == ErrorKind::NotFound => return Ok(Timestamp::MIN),
        result => result?,
    };
    let index = snapshot.rows(0).find_map(|row| serde_json::from_slice::<AgeIndex>(row.value).ok());
    Ok(index.and_then(|it| it.get_cutoff(retention)).unwrap_or_default())
}

/// Applies [`AgeIndex::record_tick`] to the stored index. Returns the tick and the cutoff.
async fn record_tick(
    lease: &Lease,
    previous: Option<Timestamp>,
    retention: Duration,
) -> Result<(Timestamp, Option<Timestamp>)> {
    let spec = CollectionSpec::table(format!("{SYSTEM_TENANT}/{AGE_TABLE_NAME}"));
    let table = ensure_table(lease.client(), spec).await?;
    let targets = [ReadTarget::key(&table, AGE_ROW_KEY)];
    // The snapshot's timestamp may lag, which would shorten the tick.
    let present = lease.client().get_timestamp().await?;
    let update = lease.read_then_write(&targets, |snapshot, transaction| {
        // An index that cannot be decoded starts again, which only delays the expiry.
        let mut index = AgeIndex::default();
        for row in snapshot.rows(0) {
            index = serde_json::from_slice(row.value).unwrap_or_default();
            transaction.write(&table, row.key, row.value, row.diff.wrapping_neg());
        }
        let cutoff = index.record_tick(previous, present.max(snapshot.timestamp()), retention);
        let value = serde_json::to_vec(&index).expect("an index has only integers");
        transaction.write(&table, AGE_ROW_KEY, &value, 1);
        Ok(cutoff)
    });
    update.await
}

async fn retract_keys_at_each_cutoff(lease: &Lease, mut cutoffs: watch::Receiver<Timestamp>) {
    while cutoffs.changed().await.is_ok() {
        let cutoff = *cutoffs.borrow_and_update();
        let tables =
            futures::stream::iter(list_key_tables(lease.client()).await.unwrap_or_default());
        let retract = |table: Collection| async move {
            if let Err(error) = retract_old_keys(lease, &table, cutoff).await {
                tracing::warn!(table = table.name(), %error, "cannot expire idempotency keys");
            }
        };
        tables.for_each_concurrent(MAX_CONCURRENT_TABLES, retract).await;
    }
}

async fn list_key_tables(client: &Client) -> Option<Vec<Collection>> {
    let mut collections = (client.list_collections(None).await)
        .inspect_err(|error| tracing::warn!(%error, "cannot list the tables of idempotency keys"))
        .ok()?;
    collections.retain(|table| table.kind() == CollectionKind::Table && is_key_table(table.name()));
    Some(collections)
}

/// Retracts the rows that were committed at or below `cutoff`.
async fn retract_old_keys(lease: &Lease, table: &Collection, cutoff: Timestamp) -> Result<()> {
    let created_at = lease.client().describe_collection(table).await?.created_at;
    // The retention of a restored key begins again, and its table has no history at `cutoff`.
    if cutoff < created_at {
        return Ok(());
    }
    // The update that adds `committed_at` does not make a key more recent. That of a restore does.
    let has_own_timestamp = |record: &Record| matches!(record, Record::V1 { committed_at: Some(time), .. } if *time > created_at);
    let is_old = |record: &Record| record.estimate_commit_timestamp() <= cutoff;
    let mut updated_keys = None;
    let mut scan = lease.client().scan(&[ReadTarget::all(table)], ReadTime::Latest).await?;
    while let Some(chunk) = scan.next_chunk().await? {
        let mut expired_rows = Vec::new();
        for row in chunk.rows.iter() {
            let Some(record) = Record::decode(row.value).ok().filter(is_old) else { continue };
            if !has_own_timestamp(&record) {
                if updated_keys.is_none() {
                    let is_match = |record: &Record| is_old(record) && !has_own_timestamp(record);
                    updated_keys =
                        Some(find_updated_keys(lease.client(), table, cutoff, is_match).await?);
                }
                if updated_keys.as_ref().is_some_and(|keys| keys.contains(row.key)) {
                    continue;
                }
            }
            expired_rows.push(row);
        }
        for rows in expired_rows.chunks(MAX_BATCH_KEYS) {
            retract_rows(lease, table, rows).await?;
        }
    }
    Ok(())
}

/// Reads `rows` again, so that an earlier retraction with an unknown outcome is not repeated, and
/// the preconditions cover only a short history however long the scan has taken.
async fn retract_rows(lease: &Lease, table: &Collection, rows: &[Row<'_>]) -> Result<()> {
    let targets: Vec<_> = rows.iter().map(|row| ReadTarget::key(table, row.key)).collect();
    let retract = lease.read_then_write(&targets, |snapshot, transaction| {
        for (index, expired) in rows.iter().enumerate() {
            for row in snapshot.rows(index).filter(|row| row.value == expired.value) {
                transaction.write(table, row.key, row.value, row.diff.wrapping_neg());
            }
        }
        Ok(())
    });
    retract.await.map(drop)
}

/// Returns the keys that a record with `is_match` was added to in the retained history above
/// `cutoff`. A record's estimated timestamp was taken before its commit, which may have been slow.
async fn find_updated_keys(
    client: &Client,
    table: &Collection,
    cutoff: Timestamp,
    is_match: impl Fn(&Record) -> bool,
) -> Result<HashSet<Vec<u8>>> {
    let mut keys = HashSet::new();
    let collect_keys = async {
        let targets = [ReadTarget::all(table)];
        let mut scan = client.scan_updates(&targets, cutoff, ReadTime::Latest).await?;
        while let Some(chunk) = scan.next_chunk().await? {
            let rows = chunk.rows.iter().filter(|row| {
                row.diff > 0 && Record::decode(row.value).is_ok_and(|record| is_match(&record))
            });
            keys.extend(rows.map(|row| row.key.to_vec()));
        }
        Ok::<_, Error>(())
    };
    match collect_keys.await {
        Err(error) if error.kind != ErrorKind::Compacted => Err(error),
        _ => Ok(keys),
    }
}
