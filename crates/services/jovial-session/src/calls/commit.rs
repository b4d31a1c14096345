//! `Commit`, `CommitStream` and `GetOutcome`.

use std::pin::pin;
use std::time::Duration;

use futures::{Stream, StreamExt, TryStreamExt};
use jovial_api as api;
use jovial_client::{Error, ErrorKind, Result, Timestamp};
use tokio::time::Instant;

use super::control::WriteLease;
use super::retry_stale_names;
use super::transaction::{TransactionBuilder, count_decoded_bytes};
use crate::access::Caller;
use crate::budget::Permit;
use crate::idempotency::{IdempotencyKey, KeyState};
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
            let mut commit = PendingCommit::begin(self, caller, request.lease, true).await?;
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
        let mut requests = pin!(requests.fuse());
        let first = requests.try_next().await?;
        let handle = first.as_ref().and_then(|request| request.part.as_ref()?.lease);
        let mut requests = futures::stream::iter(first.map(Ok)).chain(requests);
        let mut commit = PendingCommit::begin(self, caller, handle, false).await?;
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
                let has_conditions = commit.builder.has_conditions();
                return match commit.read_key_state().await? {
                    Some(duplicate) => Ok(duplicate),
                    None => commit
                        .finish()
                        .await
                        .map_err(|error| translate_key_conflict(error, has_conditions)),
                };
            }
            let staged = commit.builder.transaction.stage().await;
            staged.map_err(|error| commit.lease.translate_error(error))?;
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
        self.take_decoded_memory(caller, count_decoded_bytes(part))
    }
}

struct PendingCommit<'a> {
    session: &'a Session,
    caller: &'a Caller,
    lease: WriteLease,
    builder: TransactionBuilder<'a>,
    /// The idempotency key, and a timestamp at which it was unused.
    key: Option<(IdempotencyKey<'a>, Timestamp)>,
    key_created_at: Timestamp,
}

impl<'a> PendingCommit<'a> {
    async fn begin(
        session: &'a Session,
        caller: &'a Caller,
        lease_handle: Option<u64>,
        is_repeatable: bool,
    ) -> Result<Self> {
        let lease = session.choose_lease(caller, lease_handle).await?;
        let builder = TransactionBuilder::new(session, caller, &lease.lease, is_repeatable)?;
        Ok(Self { session, caller, lease, builder, key: None, key_created_at: Timestamp::MIN })
    }

    /// Returns the earlier commit if the part's idempotency key has one. The key is checked first,
    /// because that commit may be the reason why the rest of the part no longer applies.
    async fn add_part(&mut self, part: &api::CommitRequest) -> Result<Option<api::CommitResponse>> {
        if part.token.is_some() || part.is_continued {
            return Err(Error::invalid("token and is_continued are only for CommitOrdered"));
        }
        if part.lease.is_some() && part.lease != self.lease.handle {
            return Err(Error::invalid("a lease must be in the first part: nothing was committed"));
        }
        let names = self.builder.list_new_names(part)?;
        let key_text = Some(&part.idempotency_key).filter(|text| !text.is_empty());
        match (key_text, part.attempt_id.as_deref()) {
            (None, None) => {}
            (None, Some(_)) => return Err(Error::invalid("attempt_id needs an idempotency_key")),
            (Some(_), _) if self.key.is_some() => {
                return Err(Error::invalid("more than one part has an idempotency_key"));
            }
            (Some(text), attempt_id) => {
                let (session, caller) = (self.session, self.caller);
                self.key_created_at = Timestamp(part.key_created_at);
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
        self.builder.add_part(part, names).await?;
        Ok(None)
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
            let written = Vec::from_iter(self.builder.iter_written_tables().map(|(_, it)| it));
            key.check_tenant_life(self.key_created_at).await?;
            key.check_unused(self.lease.lease.id(), Some(&written), self.key_created_at).await?;
            let tables = key.encode_tables(self.builder.iter_written_tables());
            key.claim_for_commit(&mut self.builder.transaction, *read_timestamp, tables);
        }
        let result = if self.builder.is_empty() && self.key.is_none() {
            self.session.client.get_timestamp().await
        } else {
            self.builder.transaction.commit().await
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
            (Err(error), _) => Err(self.lease.translate_error(error)),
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
