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
//! A row has the names and the ids of the tables that its commit wrote. It counts as a commit only
//! while they have it, which `histories` checks. `orphans` and `restores` check that a missing row was not lost.
//!
//! The store replaces the `null` at the end of a new row with the commit timestamp. In a row of
//! release 0.4.0 or earlier, that is only the timestamp of the row's update, which the elected session
//! and a backup copy into the row.

mod age;
mod erasures;
mod expiry;
mod histories;
mod orphans;
mod restores;
mod timestamps;

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_client::{
    Collection, CollectionId, CollectionSpec, Error, ErrorKind, IdRanges, Lease, QueryOptions,
    ReadTarget, ReadTime, Result, Snapshot, Timestamp, Transaction, split_collection_name,
    validate_name,
};
use jovial_reconciler::ensure_table;
use serde::{Deserialize, Serialize};

pub use self::erasures::ErasureTimes;
pub use self::expiry::expire_keys;
pub use self::orphans::OrphanEnds;
pub use self::restores::RestoredEnds;
use crate::access::Caller;
use crate::calls::retry_stale_names;
use crate::session::Session;

/// The name of the table within each tenant.
pub const TABLE_NAME: &str = "_idempotency";

/// The most keys that one transaction of the elected session changes.
const MAX_BATCH_KEYS: usize = 1000;
/// The elected session works on this many tables at once, so that a slow one does not stop the rest.
const MAX_CONCURRENT_TABLES: usize = 8;

/// Keeps a record below the limit of a row.
const MAX_TABLE_NAME_BYTES: usize = 256 << 10;

/// Returns the retention of a table whose keys are kept for `key_retention`.
fn get_history_retention(key_retention: Duration) -> Duration {
    key_retention.saturating_mul(2)
}

/// The id of each table that a commit writes, by the name that its record has.
type WrittenTables = BTreeMap<String, CollectionId>;

/// The value of a key's row. The tag is the format's version.
#[derive(Serialize, Deserialize)]
enum Record {
    #[serde(rename = "v1")]
    V1 {
        is_committed: bool,
        read_timestamp: Timestamp,
        /// The writer's estimate of the commit timestamp.
        written_at: Timestamp,
        /// The attempt that committed, if it had a name.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        attempt_id: Option<String>,
        /// The tables that the commit wrote. One of the key's own tenant is `/NAME`, so that a restore can
        /// rename the tenant. They are unknown in a record of release 0.5.0 or earlier.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        tables: Option<Vec<String>>,
        /// The id of each of `tables`, from release 0.7.0 on.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        table_ids: Vec<CollectionId>,
        /// See [`jovial_client::KeyedCommit::restored_ids`].
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        restored_ids: IdRanges,
        /// A restore has replaced a table that the commit may have written.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_superseded: bool,
        /// The commit timestamp. The store fills it in only if it is the last field, and `null`.
        #[serde(default)]
        committed_at: Option<Timestamp>,
    },
}

impl Record {
    fn decode(value: &[u8]) -> Result<Self> {
        serde_json::from_slice(value)
            .map_err(|error| Error::invalid(format!("unknown idempotency record format: {error}")))
    }

    /// Returns the commit timestamp, to within the duration of the commit.
    fn estimate_commit_timestamp(&self) -> Timestamp {
        let Self::V1 { read_timestamp, written_at, committed_at, .. } = *self;
        committed_at.unwrap_or(written_at.max(read_timestamp.next()))
    }
}

/// The transaction that has committed with a key.
#[derive(Clone, Debug)]
pub struct KeyCommit {
    pub timestamp: Timestamp,
    /// Whether `timestamp` is only a time at which the transaction is visible.
    pub is_timestamp_inexact: bool,
    pub attempt_id: Option<String>,
}

#[derive(Clone, Debug)]
pub enum KeyState {
    /// The key had no row at this timestamp.
    Unused(Timestamp),
    Committed(KeyCommit),
    Aborted,
}

/// Returns `name` as `/NAME`, if it belongs to `tenant`.
fn strip_tenant<'a>(name: &'a str, tenant: &str) -> Option<&'a str> {
    name.strip_prefix(tenant).filter(|rest| rest.starts_with('/'))
}

fn build_superseded_error(record: &Record, cause: &str) -> Error {
    let message = format!(
        "the idempotency_key has committed, but {cause}. Read the rows, and repeat the missing ones \
         with a new key: commit_timestamp={}",
        record.estimate_commit_timestamp()
    );
    Error::new(ErrorKind::Compacted, message)
}

pub struct IdempotencyKey<'a> {
    session: &'a Session,
    caller: &'a Caller,
    lease: Lease,
    /// The key's row, and then the attempt's if there is one.
    targets: Vec<ReadTarget>,
    attempt_id: Option<String>,
    tenant: String,
    /// The collections that the caller's commit names.
    repeated_names: Vec<String>,
}

impl<'a> IdempotencyKey<'a> {
    /// Parses `TENANT/KEY`, and creates the tenant's table if needed. It fails instead unless the
    /// collections `required_names` exist, so that a refused commit creates no table or tenant.
    /// Nor does a key create an erased tenant again, since it may be that of a late call.
    pub async fn resolve(
        session: &'a Session,
        caller: &'a Caller,
        text: &str,
        attempt_id: Option<&str>,
        required_names: &[&String],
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
        match session.client.resolve_collection(&spec.name).await {
            Err(error) if error.kind == ErrorKind::NotFound => {
                caller.authorize_collections(required_names)?;
                session.client.resolve_current_collections(required_names).await?;
                let details = session.client.get_tenant_details(tenant).await?;
                if details.description.is_none()
                    && details.erasures.is_some_and(|it| !it.is_empty())
                {
                    let message =
                        format!("the idempotency_key's tenant is erased: tenant={tenant:?}");
                    return Err(Error::new(ErrorKind::NotFound, message));
                }
            }
            result => drop(result?),
        }
        let table = ensure_table(&session.client, spec).await?;
        let row_keys = [Some(key.to_owned()), attempt_id.map(|id| format!("{key}\0{id}"))];
        let targets = row_keys.iter().flatten().map(|key| ReadTarget::key(&table, key.as_bytes()));
        let (lease, attempt_id) = (session.get_lease().await?, attempt_id.map(str::to_owned));
        let repeated_names = required_names.iter().map(|name| name.to_string()).collect();
        let (targets, tenant) = (targets.collect(), tenant.to_owned());
        Ok(Self { session, caller, targets, lease, attempt_id, tenant, repeated_names })
    }

    pub async fn read_state(&self) -> Result<KeyState> {
        let snapshot = self.lease.client().read(&self.targets, ReadTime::Latest).await?;
        match self.find_record(&snapshot)? {
            None => Ok(KeyState::Unused(snapshot.timestamp())),
            Some(Record::V1 { is_committed: false, .. }) => Ok(KeyState::Aborted),
            Some(record @ Record::V1 { is_superseded: true, .. }) => {
                let cause = "a restore has since replaced tables that it may have written";
                Err(build_superseded_error(&record, cause))
            }
            Some(record) => {
                retry_stale_names(|| self.check_histories(&record)).await?;
                self.find_commit(record, snapshot.timestamp()).await.map(KeyState::Committed)
            }
        }
    }

    /// Like [`Self::read_state`], for a commit in flight that read the key as unused at
    /// `read_timestamp`. A record that has been written and has expired since then still aborts it.
    pub async fn read_state_since(&self, read_timestamp: Timestamp) -> Result<KeyState> {
        let state = self.read_state().await?;
        let KeyState::Unused(timestamp) = state else { return Ok(state) };
        let read_first_chunk = async {
            let (client, time) = (self.lease.client(), ReadTime::At(timestamp));
            client.scan_updates(&self.targets, read_timestamp, time).await?.next_chunk().await
        };
        match read_first_chunk.await {
            Ok(None) => Ok(state),
            Ok(Some(_)) => Ok(KeyState::Aborted),
            Err(error) if error.kind == ErrorKind::Compacted => Err(Error::new(
                ErrorKind::Unavailable,
                format!("the commit has outlasted the history of its key: {}", error.message),
            )),
            Err(error) => Err(error),
        }
    }

    /// Returns the key's record, or else the attempt's.
    fn find_record(&self, snapshot: &Snapshot) -> Result<Option<Record>> {
        let mut rows = (0..self.targets.len()).flat_map(|index| snapshot.rows(index));
        rows.find(|row| row.diff > 0).map(|row| Record::decode(row.value)).transpose()
    }

    /// Returns the commit that wrote `record`, which is present at `through`.
    ///
    /// An earlier release's record may have lost its timestamp with the history. The timestamp is then
    /// inexact: `through` for a key of this store, and for a key from a backup an estimate, at which
    /// nothing restored is readable.
    async fn find_commit(&self, record: Record, through: Timestamp) -> Result<KeyCommit> {
        let estimate = record.estimate_commit_timestamp();
        let Record::V1 { read_timestamp, committed_at, attempt_id, .. } = record;
        let build_commit = |timestamp, is_timestamp_inexact| KeyCommit {
            timestamp,
            is_timestamp_inexact,
            attempt_id,
        };
        if let Some(timestamp) = committed_at {
            return Ok(build_commit(timestamp, false));
        }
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
            Ok(Some(chunk)) => Ok(build_commit(chunk.timestamp, false)),
            Err(error) if error.kind != ErrorKind::Compacted => Err(error),
            _ => {
                let table = &self.targets[0].collection;
                let description = self.lease.client().describe_collection(table).await?;
                let is_restored = read_timestamp < description.created_at;
                Ok(build_commit(if is_restored { estimate } else { through }, true))
            }
        }
    }

    /// Returns `tables` as a record has them, or `None` if their names exceed `MAX_TABLE_NAME_BYTES`.
    pub fn encode_tables<'t>(
        &self,
        tables: impl Iterator<Item = (&'t str, &'t Collection)>,
    ) -> Option<WrittenTables> {
        let encode_name = |name| strip_tenant(name, &self.tenant).unwrap_or(name).to_owned();
        let tables =
            WrittenTables::from_iter(tables.map(|(name, it)| (encode_name(name), it.id())));
        Some(tables).filter(|it| it.keys().map(String::len).sum::<usize>() <= MAX_TABLE_NAME_BYTES)
    }

    /// Makes `transaction`, which writes `tables`, use the key, which was unused at `read_timestamp`.
    pub fn claim_for_commit(
        &self,
        transaction: &mut Transaction,
        read_timestamp: Timestamp,
        tables: Option<WrittenTables>,
    ) {
        transaction.allow_idempotency_key();
        for ReadTarget { collection, range, .. } in &self.targets {
            transaction.require_unchanged(collection, range.clone(), read_timestamp);
        }
        self.write_record(transaction, true, read_timestamp, tables);
    }

    fn write_record(
        &self,
        transaction: &mut Transaction,
        is_committed: bool,
        read_timestamp: Timestamp,
        tables: Option<WrittenTables>,
    ) {
        let target = &self.targets[if is_committed { 0 } else { self.targets.len() - 1 }];
        let written_at = self.lease.client().estimate_timestamp();
        let attempt_id = self.attempt_id.clone().filter(|_| is_committed);
        let record = Record::V1 {
            is_committed,
            read_timestamp,
            written_at,
            committed_at: None,
            attempt_id,
            table_ids: tables.iter().flat_map(|it| it.values().copied()).collect(),
            tables: tables.map(|it| it.into_keys().collect()),
            restored_ids: IdRanges::new(),
            is_superseded: false,
        };
        let value = serde_json::to_vec(&record).expect("a record has no map");
        transaction.write_key_record(&target.collection, &target.range.start, &value);
    }

    /// Returns the key's commit if it has one. Otherwise aborts the attempt, or the
    /// key if there is no attempt.
    pub async fn decide_outcome(&self) -> Result<Option<KeyCommit>> {
        loop {
            match self.read_state().await? {
                KeyState::Committed(commit) => return Ok(Some(commit)),
                KeyState::Aborted => return Ok(None),
                KeyState::Unused(_) => {
                    self.check_unused(self.lease.id(), None, Timestamp::MIN).await?
                }
            }
            let abort = self.lease.read_then_write(&self.targets, |snapshot, transaction| {
                if self.find_record(snapshot)?.is_none() {
                    self.write_record(transaction, false, snapshot.timestamp(), None);
                }
                Ok(())
            });
            abort.await?;
        }
    }
}
