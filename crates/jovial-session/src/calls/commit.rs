//! `Commit`, `CommitStream` and `GetOutcome`.

use std::collections::HashMap;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use jovial_api as api;
use jovial_client::limits::{MAX_FRAME_BYTES, MAX_PRECONDITIONS, MAX_TRANSACTION_COLLECTIONS};
use jovial_client::{Collection, CollectionKind, Error, ErrorKind, Result, Timestamp, Transaction};
use tokio::time::Instant;

use super::{count_key_bytes, retry_stale_names, to_key_range};
use crate::access::Caller;
use crate::budget::Permit;
use crate::idempotency::{IdempotencyKey, KeyState};
use crate::limits::{MAX_WRITE_STATE_BYTES, TARGET_OVERHEAD_BYTES, TENANT_SHARE_DIVISOR};
use crate::session::{Session, translate_fenced};

const KEY_CONFLICT_DELAY: Duration = Duration::from_millis(10);

impl Session {
    pub async fn commit(
        &self,
        caller: &Caller,
        request: api::CommitRequest,
    ) -> Result<api::CommitResponse> {
        let _permit = self.take_part_memory(caller, &request)?;
        let attempt_commit = || async {
            let mut commit = PendingCommit::begin(self, caller, true).await?;
            match commit.add_part(&request).await? {
                Some(duplicate) => Ok(duplicate),
                None => commit.finish().await,
            }
        };
        let has_conditions =
            !(request.preconditions.is_empty() && request.metadata_versions.is_empty());
        let started_at = Instant::now();
        loop {
            match retry_stale_names(attempt_commit).await {
                Err(error)
                    if is_key_conflict(&error, has_conditions)
                        && started_at.elapsed() < self.client.timeout() =>
                {
                    tokio::time::sleep(KEY_CONFLICT_DELAY).await
                }
                result => {
                    return result.map_err(|error| translate_key_conflict(error, has_conditions));
                }
            }
        }
    }

    /// Stages each part as it arrives, so the session buffers one chunk whatever the total size.
    pub async fn commit_stream(
        &self,
        caller: &Caller,
        requests: impl Stream<Item = Result<api::CommitStreamRequest>>,
    ) -> Result<api::CommitResponse> {
        let mut requests = pin!(requests);
        let mut commit = PendingCommit::begin(self, caller, false).await?;
        // The stream may outlast the history in which its key is checked, so the check follows it.
        let key_check_interval = self.options.idempotency_retention / 2;
        let mut key_check = pin!(tokio::time::sleep(key_check_interval));
        loop {
            let request = tokio::select! {
                biased;
                () = &mut key_check => {
                    if let Some(duplicate) = commit.read_key_state().await? {
                        return Ok(duplicate);
                    }
                    key_check.set(tokio::time::sleep(key_check_interval));
                    continue;
                }
                request = requests.try_next() => request?,
            };
            let Some(api::CommitStreamRequest { part, is_last }) = request else { break };
            if let Some(part) = part {
                let _permit = self.take_part_memory(caller, &part)?;
                if let Some(duplicate) = commit.add_part(&part).await? {
                    return Ok(duplicate);
                }
            }
            if is_last {
                let has_conditions = commit.precondition_count + commit.metadata_version_count > 0;
                return match commit.read_key_state().await? {
                    Some(duplicate) => Ok(duplicate),
                    None => commit
                        .finish()
                        .await
                        .map_err(|error| translate_key_conflict(error, has_conditions)),
                };
            }
            commit.transaction.stage().await.map_err(translate_fenced)?;
        }
        // A cancelled gRPC stream is indistinguishable from one that ended, hence the marker.
        Err(Error::invalid("the stream ended before a message with is_last: nothing was committed"))
    }

    pub async fn get_outcome(
        &self,
        caller: &Caller,
        request: api::GetOutcomeRequest,
    ) -> Result<api::GetOutcomeResponse> {
        let decide = retry_stale_names(|| async {
            let (text, attempt_id) = (&request.idempotency_key, request.attempt_id.as_deref());
            IdempotencyKey::resolve(self, caller, text, attempt_id, &[])
                .await?
                .decide_outcome()
                .await
        });
        let commit = decide.await.map_err(translate_fenced)?;
        Ok(commit.map_or_else(Default::default, |commit| api::GetOutcomeResponse {
            is_committed: true,
            timestamp: commit.timestamp.0,
            attempt_id: commit.attempt_id,
            is_timestamp_inexact: commit.is_timestamp_inexact.then_some(true),
        }))
    }

    /// Takes the memory of the decoded entries of `part`, which is far above their encoded size.
    fn take_part_memory(&self, caller: &Caller, part: &api::CommitRequest) -> Result<Permit> {
        let batch_bytes = part.batches.iter().map(|batch| {
            (batch.keys.len() + batch.values.len()) * size_of::<Bytes>()
                + size_of_val(&batch.diffs[..])
        });
        let byte_count = size_of_val(&part.writes[..])
            + size_of_val(&part.batches[..])
            + size_of_val(&part.preconditions[..])
            + size_of_val(&part.metadata_versions[..])
            + batch_bytes.sum::<usize>();
        // A larger request would be `overloaded` for ever.
        let limit_bytes = MAX_WRITE_STATE_BYTES / TENANT_SHARE_DIVISOR * 3 / 4;
        check_limit("decoded_bytes", byte_count, limit_bytes)?;
        self.write_state.take_units(caller, byte_count)
    }
}

struct PendingCommit<'a> {
    session: &'a Session,
    caller: &'a Caller,
    /// Whether the call can start again after it has used a stale name.
    is_repeatable: bool,
    transaction: Transaction,
    /// What each name means in all parts.
    collections: HashMap<String, Collection>,
    /// Whether no part has had a row or a condition.
    is_empty: bool,
    precondition_count: usize,
    precondition_key_bytes: usize,
    metadata_version_count: usize,
    /// The memory of the collections and the conditions, which stay until the commit.
    permit: Permit,
    /// The idempotency key, and a timestamp at which it was unused.
    key: Option<(IdempotencyKey, Timestamp)>,
}

impl<'a> PendingCommit<'a> {
    async fn begin(session: &'a Session, caller: &'a Caller, is_repeatable: bool) -> Result<Self> {
        Ok(Self {
            session,
            caller,
            is_repeatable,
            transaction: session.get_lease().await?.begin_transaction(),
            collections: HashMap::new(),
            is_empty: true,
            precondition_count: 0,
            precondition_key_bytes: 0,
            metadata_version_count: 0,
            permit: session.write_state.take_units(caller, 0)?,
            key: None,
        })
    }

    /// Returns the earlier commit if the part's idempotency key has one. The key is checked first,
    /// because that commit may be the reason why the rest of the part no longer applies.
    async fn add_part(&mut self, part: &api::CommitRequest) -> Result<Option<api::CommitResponse>> {
        let names = self.list_new_names(part)?;
        let key_text = Some(&part.idempotency_key).filter(|text| !text.is_empty());
        match (key_text, part.attempt_id.as_deref()) {
            (None, None) => {}
            (None, Some(_)) => return Err(Error::invalid("attempt_id needs an idempotency_key")),
            (Some(_), _) if self.key.is_some() => {
                return Err(Error::invalid("more than one part has an idempotency_key"));
            }
            (Some(text), attempt_id) => {
                let (session, caller) = (self.session, self.caller);
                let read_key = retry_stale_names(|| async {
                    let key =
                        IdempotencyKey::resolve(session, caller, text, attempt_id, &names).await?;
                    Ok((key.read_state().await?, key))
                });
                match read_key.await? {
                    (KeyState::Unused(timestamp), key) => self.key = Some((key, timestamp)),
                    (state, _) => return get_earlier_commit(state),
                }
            }
        }
        self.resolve_names(names).await?;
        for writes in part.writes.chunk_by(|left, right| left.table == right.table) {
            let table = &self.collections[&writes[0].table];
            for write in writes {
                self.transaction.write(table, &write.key, &write.value, write.diff.unwrap_or(1));
            }
        }
        for batch in &part.batches {
            write_batch(&mut self.transaction, &self.collections[&batch.table], batch)?;
        }
        self.add_conditions(part)?;
        self.is_empty &= part.writes.is_empty()
            && part.batches.iter().all(|batch| batch.keys.is_empty())
            && self.precondition_count + self.metadata_version_count == 0;
        let reservations = &self.session.reservations;
        if let Some(reservation) = reservations.remove_handle(self.caller, part.reservation) {
            self.transaction.use_reservation(reservation);
        }
        Ok(None)
    }

    /// Returns the names of `part` that no earlier part had, each once.
    fn list_new_names<'p>(&self, part: &'p api::CommitRequest) -> Result<Vec<&'p String>> {
        let written = part.writes.iter().map(|write| &write.table);
        let names = written
            .chain(part.batches.iter().map(|batch| &batch.table))
            .chain(part.preconditions.iter().map(|precondition| &precondition.table))
            .chain(part.metadata_versions.iter().map(|requirement| &requirement.collection));
        let mut names: Vec<_> = names.collect();
        names.dedup();
        names.retain(|name| !self.collections.contains_key(*name));
        names.sort_unstable();
        names.dedup();
        let collection_count = self.collections.len() + names.len();
        check_limit("collection_count", collection_count, MAX_TRANSACTION_COLLECTIONS)?;
        Ok(names)
    }

    /// Adds `names` to `collections`.
    async fn resolve_names(&mut self, names: Vec<&String>) -> Result<()> {
        let (session, caller) = (self.session, self.caller);
        caller.authorize_collections(&names)?;
        self.take_memory(names.len() * TARGET_OVERHEAD_BYTES)?;
        let mut collections = session.client.resolve_collections(&names).await?;
        // A write to a source is refused without a request, which would evict no stale name.
        let has_source = collections.iter().any(|it| it.kind() == CollectionKind::Source);
        if has_source || !(self.is_repeatable || names.is_empty()) {
            collections = session.client.resolve_current_collections(&names).await?;
        }
        self.collections.extend(names.into_iter().cloned().zip(collections));
        Ok(())
    }

    fn add_conditions(&mut self, part: &api::CommitRequest) -> Result<()> {
        self.precondition_count += part.preconditions.len();
        self.metadata_version_count += part.metadata_versions.len();
        check_limit("precondition_count", self.precondition_count, MAX_PRECONDITIONS)?;
        let version_count = self.metadata_version_count;
        check_limit("metadata_version_count", version_count, MAX_TRANSACTION_COLLECTIONS)?;
        let mut key_bytes = 0;
        for api::Precondition { table, key, range, read_timestamp, history_version } in
            &part.preconditions
        {
            if *read_timestamp == 0 {
                let message = format!("a precondition has no read_timestamp: table={table:?}");
                return Err(Error::invalid(message));
            }
            let range = to_key_range(key, range)?;
            // It selects no key, so it would always hold.
            if range.end.as_ref().is_some_and(Bytes::is_empty) {
                return Err(Error::invalid(
                    "the end of the range is empty: omit it for no upper bound",
                ));
            }
            key_bytes += count_key_bytes(&range);
            let table = self.collections[table].with_history_version(*history_version);
            self.transaction.require_unchanged(&table, range, Timestamp(*read_timestamp));
        }
        for api::MetadataVersion { collection, version } in &part.metadata_versions {
            self.transaction.require_metadata_version(&self.collections[collection], *version);
        }
        self.precondition_key_bytes += key_bytes;
        check_limit("precondition_key_bytes", self.precondition_key_bytes, MAX_FRAME_BYTES)?;
        let condition_count = part.preconditions.len() + part.metadata_versions.len();
        self.take_memory(key_bytes + condition_count * TARGET_OVERHEAD_BYTES)
    }

    fn take_memory(&mut self, byte_count: usize) -> Result<()> {
        self.permit.merge(self.session.write_state.take_units(self.caller, byte_count)?);
        Ok(())
    }

    /// Reads the idempotency key again, if there is one. Returns its earlier commit.
    async fn read_key_state(&mut self) -> Result<Option<api::CommitResponse>> {
        let Some((key, read_timestamp)) = &mut self.key else { return Ok(None) };
        let state = key.read_state_since(*read_timestamp).await?;
        if let KeyState::Unused(timestamp) = state {
            *read_timestamp = timestamp;
        }
        get_earlier_commit(state)
    }

    async fn finish(mut self) -> Result<api::CommitResponse> {
        if let Some((key, read_timestamp)) = &self.key {
            key.claim_for_commit(&mut self.transaction, *read_timestamp);
        }
        let result = if self.is_empty && self.key.is_none() {
            self.session.client.get_timestamp().await
        } else {
            self.transaction.commit().await
        };
        match (result, self.key) {
            (Ok(timestamp), _) => {
                Ok(api::CommitResponse { timestamp: timestamp.0, ..Default::default() })
            }
            (Err(error), Some((key, _)))
                if matches!(error.kind, ErrorKind::Conflict | ErrorKind::Compacted) =>
            {
                get_earlier_commit(key.read_state().await?)?.ok_or(error)
            }
            (Err(error), _) => Err(translate_fenced(error)),
        }
    }
}

/// Returns whether only the precondition on an unused idempotency key can have caused `error`. It
/// can conflict with an attempt that is later aborted, such as the commit's own before a move.
fn is_key_conflict(error: &Error, has_conditions: bool) -> bool {
    error.kind == ErrorKind::Conflict && !has_conditions
}

/// A caller that gave no condition has nothing to read again, and only needs to retry.
fn translate_key_conflict(error: Error, has_conditions: bool) -> Error {
    match is_key_conflict(&error, has_conditions) {
        true => Error { kind: ErrorKind::Unavailable, ..error },
        false => error,
    }
}

fn check_limit(subject: &str, actual: usize, limit: usize) -> Result<()> {
    if actual > limit {
        let message = format!("transaction is too large: {subject}={actual}, limit={limit}");
        return Err(Error::invalid(message));
    }
    Ok(())
}

fn write_batch(
    transaction: &mut Transaction,
    table: &Collection,
    batch: &api::WriteBatch,
) -> Result<()> {
    let (key_count, value_count, diff_count) =
        (batch.keys.len(), batch.values.len(), batch.diffs.len());
    if key_count != value_count || key_count != diff_count {
        return Err(Error::invalid(format!(
            "the columns of a batch differ in length: key_count={key_count}, \
             value_count={value_count}, diff_count={diff_count}"
        )));
    }
    for ((key, value), diff) in batch.keys.iter().zip(&batch.values).zip(&batch.diffs) {
        transaction.write(table, key, value, *diff);
    }
    Ok(())
}

fn get_earlier_commit(state: KeyState) -> Result<Option<api::CommitResponse>> {
    match state {
        KeyState::Unused(_) => Ok(None),
        KeyState::Committed(commit) => Ok(Some(api::CommitResponse {
            timestamp: commit.timestamp.0,
            is_duplicate: true,
            attempt_id: commit.attempt_id,
            is_timestamp_inexact: commit.is_timestamp_inexact.then_some(true),
        })),
        KeyState::Aborted => Err(Error::new(
            ErrorKind::Fenced,
            "GetOutcome has reported the idempotency_key, or its attempt_id, as not committed: \
             use a new one",
        )),
    }
}
