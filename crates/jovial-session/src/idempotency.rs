//! Idempotency keys that outlive the session.
//!
//! The key `TENANT/KEY` is a row of the table `TENANT/_idempotency`, so it normally shares the
//! transaction's partition. The transaction itself writes the row, on the precondition that the key
//! is unchanged since it was read as absent. At most one writer of a key therefore commits.
//!
//! To make "not committed" final, a query for the outcome writes the row too, as an abort record.
//! It races with a commit in flight in the same way, and exactly one of the two wins.
//!
//! The row cannot contain its own commit timestamp. That is the timestamp of the row's update, and
//! the table retains its history for longer than its keys.

use std::convert::Infallible;
use std::time::Duration;

use jovial_client::{
    Client, Collection, CollectionSpec, Error, ErrorKind, KeyRange, Lease, ReadTarget, ReadTime,
    Result, Snapshot, Timestamp, Transaction, split_collection_name,
};
use jovial_reconciler::ensure_table;
use serde::{Deserialize, Serialize};

use crate::access::Caller;
use crate::session::Session;

/// The name of the table within each tenant.
pub const TABLE_NAME: &str = "_idempotency";

/// The session that wins this role removes the expired keys.
const EXPIRY_ROLE: &str = "session/idempotency";

const MAX_EXPIRY_BATCH: usize = 1000;

/// The value of a key's row. The tag is the format's version.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Record {
    #[serde(rename = "v1")]
    V1 { is_committed: bool, read_timestamp: Timestamp, written_at: Timestamp },
}

impl Record {
    fn decode(value: &[u8]) -> Result<Self> {
        serde_json::from_slice(value)
            .map_err(|error| Error::invalid(format!("unknown idempotency record format: {error}")))
    }
}

#[derive(Clone, Copy, Debug)]
pub enum KeyState {
    /// The key had no row at this timestamp.
    Unused(Timestamp),
    Committed(Timestamp),
    Aborted,
}

pub struct IdempotencyKey {
    lease: Lease,
    target: ReadTarget,
}

impl IdempotencyKey {
    /// Parses `TENANT/KEY`, and creates the tenant's table if needed.
    pub async fn resolve(session: &Session, caller: &Caller, text: &str) -> Result<Self> {
        let (tenant, key) = split_collection_name(text).map_err(|error| {
            Error::invalid(format!(
                "idempotency_key must be TENANT/KEY, by the rules of names: {}",
                error.message
            ))
        })?;
        caller.authorize_tenant(tenant)?;
        let history = session.options.idempotency_retention.saturating_mul(2);
        let spec = CollectionSpec::table(format!("{tenant}/{TABLE_NAME}")).with_retention(history);
        let table = ensure_table(&session.client, spec).await?;
        Ok(Self {
            lease: session.get_lease().await?,
            target: ReadTarget::key(&table, key.as_bytes()),
        })
    }

    pub async fn read_state(&self) -> Result<KeyState> {
        let targets = std::slice::from_ref(&self.target);
        let snapshot = self.lease.client().read(targets, ReadTime::Latest).await?;
        match decode_snapshot(&snapshot)? {
            None => Ok(KeyState::Unused(snapshot.timestamp())),
            Some(Record::V1 { is_committed: false, .. }) => Ok(KeyState::Aborted),
            Some(Record::V1 { read_timestamp, .. }) => {
                let timestamp = self.find_commit_timestamp(read_timestamp, snapshot.timestamp());
                timestamp.await.map(KeyState::Committed)
            }
        }
    }

    /// Returns the timestamp of the key's first update in `after < timestamp <= through`. Returns
    /// `through`, at which the transaction is visible too, if an expired key's history is gone.
    async fn find_commit_timestamp(
        &self,
        after: Timestamp,
        through: Timestamp,
    ) -> Result<Timestamp> {
        let targets = std::slice::from_ref(&self.target);
        let read_first_chunk = async {
            let client = self.lease.client();
            client.scan_updates(targets, after, ReadTime::At(through)).await?.next_chunk().await
        };
        match read_first_chunk.await {
            Err(error) if error.kind == ErrorKind::Compacted => Ok(through),
            result => Ok(result?.map_or(through, |chunk| chunk.timestamp)),
        }
    }

    /// Makes `transaction` use the key, which was unused at `read_timestamp`.
    pub fn claim_for_commit(&self, transaction: &mut Transaction, read_timestamp: Timestamp) {
        let ReadTarget { collection, range, .. } = &self.target;
        transaction.require_unchanged(collection, range.clone(), read_timestamp);
        self.write_record(transaction, true, read_timestamp);
    }

    fn write_record(&self, transaction: &mut Transaction, is_committed: bool, read: Timestamp) {
        let written_at = self.lease.client().estimate_timestamp();
        let record = Record::V1 { is_committed, read_timestamp: read, written_at };
        let value = serde_json::to_vec(&record).expect("a record has only integers");
        transaction.write(&self.target.collection, &self.target.range.start, &value, 1);
    }

    /// Aborts the key unless it is used. Returns the commit timestamp if it has committed.
    pub async fn decide_outcome(&self) -> Result<Option<Timestamp>> {
        let targets = std::slice::from_ref(&self.target);
        loop {
            match self.read_state().await? {
                KeyState::Committed(timestamp) => return Ok(Some(timestamp)),
                KeyState::Aborted => return Ok(None),
                KeyState::Unused(_) => {}
            }
            let abort = self.lease.read_then_write(targets, |snapshot, transaction| {
                if decode_snapshot(snapshot)?.is_none() {
                    self.write_record(transaction, false, snapshot.timestamp());
                }
                Ok(())
            });
            abort.await?;
        }
    }
}

fn decode_snapshot(snapshot: &Snapshot) -> Result<Option<Record>> {
    snapshot.rows(0).find(|row| row.diff > 0).map(|row| Record::decode(row.value)).transpose()
}

/// Campaigns among the sessions, and while elected removes the keys older than `retention`.
pub async fn expire_keys(lease: &Lease, retention: Duration) -> Result<Infallible> {
    let election = lease.open_election(EXPIRY_ROLE);
    loop {
        let leadership = election.campaign().await?;
        while tokio::time::timeout(retention / 4, leadership.wait_until_ended()).await.is_err() {
            let cutoff = lease.client().estimate_timestamp() - retention;
            for table in list_key_tables(lease.client()).await {
                if let Err(error) = retract_old_keys(&leadership, &table, cutoff).await {
                    tracing::warn!(table = table.name(), %error, "cannot expire idempotency keys");
                }
            }
        }
    }
}

async fn list_key_tables(client: &Client) -> Vec<Collection> {
    let mut collections = client.list_collections(None).await.unwrap_or_else(|error| {
        tracing::warn!(%error, "cannot list the tables of idempotency keys");
        Vec::new()
    });
    collections
        .retain(|table| table.name().split_once('/').is_some_and(|name| name.1 == TABLE_NAME));
    collections
}

async fn retract_old_keys(lease: &Lease, table: &Collection, cutoff: Timestamp) -> Result<()> {
    let mut scan = lease.client().scan(&[ReadTarget::all(table)], ReadTime::Latest).await?;
    while let Some(chunk) = scan.next_chunk().await? {
        let expired = chunk.rows.iter().filter(|row| {
            Record::decode(row.value).is_ok_and(|Record::V1 { written_at, .. }| written_at < cutoff)
        });
        for rows in expired.collect::<Vec<_>>().chunks(MAX_EXPIRY_BATCH) {
            let mut transaction = lease.begin_transaction();
            for row in rows {
                // An earlier retraction with an unknown outcome must not be repeated.
                let range = KeyRange::single(row.key.to_vec());
                transaction.require_unchanged(table, range, scan.timestamp());
                transaction.write(table, row.key, row.value, row.diff.wrapping_neg());
            }
            transaction.commit().await?;
        }
    }
    Ok(())
}
