//! Idempotency keys that outlive the session.
//!
//! The key `TENANT/KEY` is a row of the table `TENANT/_idempotency`, so it normally shares the
//! transaction's partition. The transaction itself writes the row, on the precondition that the key
//! is unchanged since it was read as absent. At most one writer of a key therefore commits.
//!
//! To make "not committed" final, a query for the outcome writes the row too, as an abort record.
//! It races with a commit in flight in the same way, and exactly one of the two wins. A query for
//! one attempt writes its abort record under `KEY \0 ATTEMPT_ID` instead. Only the commits of that
//! attempt depend on that row, so the key stays usable.
//!
//! The row cannot contain its own commit timestamp. That is the timestamp of the row's update, and
//! the table retains its history for longer than its keys. A backup copies it into the row.

mod age;
mod expiry;

use std::time::Duration;

use jovial_client::{
    CollectionSpec, Error, ErrorKind, Lease, QueryOptions, ReadTarget, ReadTime, Result, Snapshot,
    Timestamp, Transaction, split_collection_name, validate_name,
};
use jovial_reconciler::ensure_table;
use serde::{Deserialize, Serialize};

pub use self::expiry::expire_keys;
use crate::access::Caller;
use crate::session::Session;

/// The name of the table within each tenant.
pub const TABLE_NAME: &str = "_idempotency";

/// Returns the retention of a table whose keys are kept for `key_retention`.
fn get_history_retention(key_retention: Duration) -> Duration {
    key_retention.saturating_mul(2)
}

/// The value of a key's row. The tag is the format's version.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Record {
    #[serde(rename = "v1")]
    V1 {
        is_committed: bool,
        read_timestamp: Timestamp,
        /// The writer's estimate of the commit timestamp.
        written_at: Timestamp,
        /// The commit timestamp, in a row that was restored from a backup.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        committed_at: Option<Timestamp>,
    },
}

impl Record {
    fn decode(value: &[u8]) -> Result<Self> {
        serde_json::from_slice(value)
            .map_err(|error| Error::invalid(format!("unknown idempotency record format: {error}")))
    }

    /// Returns the commit timestamp, to within the duration of the commit.
    fn estimate_commit_timestamp(self) -> Timestamp {
        let Self::V1 { read_timestamp, written_at, committed_at, .. } = self;
        committed_at.unwrap_or(written_at.max(read_timestamp.next()))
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
    /// The key's row, and then the attempt's if there is one.
    targets: Vec<ReadTarget>,
}

impl IdempotencyKey {
    /// Parses `TENANT/KEY`, and creates the tenant's table if needed.
    pub async fn resolve(
        session: &Session,
        caller: &Caller,
        text: &str,
        attempt_id: Option<&str>,
    ) -> Result<Self> {
        let (tenant, key) = split_collection_name(text).map_err(|error| {
            Error::invalid(format!(
                "idempotency_key must be TENANT/KEY, by the rules of names: {}",
                error.message
            ))
        })?;
        attempt_id.map_or(Ok(()), |attempt_id| validate_name("attempt_id", attempt_id))?;
        caller.authorize_tenant(tenant)?;
        let history = get_history_retention(session.options.idempotency_retention);
        let spec = CollectionSpec::table(format!("{tenant}/{TABLE_NAME}")).with_retention(history);
        let table = ensure_table(&session.client, spec).await?;
        let row_keys = [Some(key.to_owned()), attempt_id.map(|id| format!("{key}\0{id}"))];
        let targets = row_keys.iter().flatten().map(|key| ReadTarget::key(&table, key.as_bytes()));
        Ok(Self { targets: targets.collect(), lease: session.get_lease().await? })
    }

    pub async fn read_state(&self) -> Result<KeyState> {
        let snapshot = self.lease.client().read(&self.targets, ReadTime::Latest).await?;
        match self.find_record(&snapshot)? {
            None => Ok(KeyState::Unused(snapshot.timestamp())),
            Some(Record::V1 { is_committed: false, .. }) => Ok(KeyState::Aborted),
            Some(record) => {
                let timestamp = self.find_commit_timestamp(record, snapshot.timestamp());
                timestamp.await.map(KeyState::Committed)
            }
        }
    }

    /// Returns the key's record, or else the attempt's.
    fn find_record(&self, snapshot: &Snapshot) -> Result<Option<Record>> {
        let mut rows = (0..self.targets.len()).flat_map(|index| snapshot.rows(index));
        rows.find(|row| row.diff > 0).map(|row| Record::decode(row.value)).transpose()
    }

    /// Returns the timestamp of the update that wrote `record`, which is present at `through`.
    ///
    /// If that history is gone, a key of this store is far past its retention, and the result is
    /// `through`, at which the transaction is visible too. For a key from a backup that has no
    /// `committed_at`, it is an estimate, at which nothing restored is readable.
    async fn find_commit_timestamp(&self, record: Record, through: Timestamp) -> Result<Timestamp> {
        let Record::V1 { read_timestamp, committed_at: None, .. } = record else {
            return Ok(record.estimate_commit_timestamp());
        };
        let read_first_chunk = async {
            let (client, targets) = (self.lease.client(), &self.targets[..1]);
            // The update is intact even if a forced recovery has lost later ones.
            let options = QueryOptions { can_read_gaps: true, ..QueryOptions::default() };
            let mut scan = client
                .scan_updates_with(targets, read_timestamp, ReadTime::At(through), options)
                .await?;
            scan.next_chunk().await
        };
        match read_first_chunk.await {
            Ok(Some(chunk)) => Ok(chunk.timestamp),
            Err(error) if error.kind != ErrorKind::Compacted => Err(error),
            _ => {
                let table = &self.targets[0].collection;
                let description = self.lease.client().describe_collection(table).await?;
                let is_restored = read_timestamp < description.created_at;
                Ok(if is_restored { record.estimate_commit_timestamp() } else { through })
            }
        }
    }

    /// Makes `transaction` use the key, which was unused at `read_timestamp`.
    pub fn claim_for_commit(&self, transaction: &mut Transaction, read_timestamp: Timestamp) {
        for ReadTarget { collection, range, .. } in &self.targets {
            transaction.require_unchanged(collection, range.clone(), read_timestamp);
        }
        self.write_record(transaction, true, read_timestamp);
    }

    fn write_record(
        &self,
        transaction: &mut Transaction,
        is_committed: bool,
        read_timestamp: Timestamp,
    ) {
        let target = &self.targets[if is_committed { 0 } else { self.targets.len() - 1 }];
        let written_at = self.lease.client().estimate_timestamp();
        let record = Record::V1 { is_committed, read_timestamp, written_at, committed_at: None };
        let value = serde_json::to_vec(&record).expect("a record has only integers");
        transaction.write(&target.collection, &target.range.start, &value, 1);
    }

    /// Returns the commit timestamp if the key has committed. Otherwise aborts the attempt, or the
    /// key if there is no attempt.
    pub async fn decide_outcome(&self) -> Result<Option<Timestamp>> {
        loop {
            match self.read_state().await? {
                KeyState::Committed(timestamp) => return Ok(Some(timestamp)),
                KeyState::Aborted => return Ok(None),
                KeyState::Unused(_) => {}
            }
            let abort = self.lease.read_then_write(&self.targets, |snapshot, transaction| {
                if self.find_record(snapshot)?.is_none() {
                    self.write_record(transaction, false, snapshot.timestamp());
                }
                Ok(())
            });
            abort.await?;
        }
    }
}
